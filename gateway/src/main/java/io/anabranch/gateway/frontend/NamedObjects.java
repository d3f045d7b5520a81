package io.anabranch.gateway.frontend;

import com.google.common.collect.Maps;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.gateway.limits.Limits;
import io.anabranch.gateway.session.Work;
import io.anabranch.query.run.MemoryBudget;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A connection's prepared statements and portals, and the memory that they hold. Those with the
 * empty name are replaced freely.
 *
 * <p>A portal belongs to the savepoint that was newest at its Bind. It ends when that one is rolled
 * back, and passes to the one before when that one is released.
 */
final class NamedObjects implements AutoCloseable {
  /** The depth is how many savepoints were open when a portal was made, or remain of those. */
  private record Entry<T>(T object, long bytes, int depth) {}

  /** The depth of a cursor WITH HOLD whose transaction has committed. */
  private static final int LASTING = -1;

  private final Map<String, Entry<PreparedStatement>> statements = new HashMap<>();
  private final Map<String, Entry<Portal>> portals = new HashMap<>();
  private final MemoryBudget.Account memory;

  NamedObjects(MemoryBudget budget) {
    this.memory = budget.open();
  }

  /** Makes a statement and keeps the memory that was set aside for parsing it. */
  void prepare(String name, Function<StatementMemory, PreparedStatement> statement) {
    if (name.isEmpty()) {
      closeStatement(name);
    }
    var parsing = new StatementMemory(memory, "prepared statements");
    try {
      PreparedStatement made = statement.apply(parsing);
      checkFree(statements, name, SqlState.DUPLICATE_PREPARED_STATEMENT, "prepared statement");
      statements.put(name, new Entry<>(made, parsing.reserved(), 0));
    } catch (RuntimeException | StackOverflowError e) {
      memory.release(parsing.reserved());
      throw e;
    }
  }

  void add(String name, Portal portal, int depth) {
    checkFree(portals, name, SqlState.DUPLICATE_CURSOR, "portal");
    closePortal(name);
    // A named portal keeps its statement after that is replaced or closed.
    SharedStatement kept = name.isEmpty() ? null : portal.statement.shared;
    long bytes =
        portal.parameters.bytes() + (kept == null ? 0 : StatementMemory.bytesOf(kept.parsed()));
    memory.reserve(bytes, "portals");
    portals.put(name, new Entry<>(portal, bytes, depth));
  }

  boolean hasNamedPortal() {
    return portals.size() > (portals.containsKey("") ? 1 : 0);
  }

  PreparedStatement statement(String name) {
    return find(statements, name, SqlState.INVALID_SQL_STATEMENT_NAME, "prepared statement");
  }

  Optional<PreparedStatement> findStatement(String name) {
    return Optional.ofNullable(statements.get(name)).map(Entry::object);
  }

  Portal portal(String name) {
    return find(portals, name, SqlState.INVALID_CURSOR_NAME, "portal");
  }

  Optional<Portal> findPortal(String name) {
    return Optional.ofNullable(portals.get(name)).map(Entry::object);
  }

  /** Commits, which ends all portals but the cursors WITH HOLD. */
  void commit(Work work) {
    closePortal("");
    if (!portals.isEmpty()) {
      closePortalsIf(entry -> !entry.object().isHeld());
    }
    work.commit();
    releasePortalsTo(LASTING);
  }

  void closeStatement(String name) {
    remove(statements, name);
  }

  void closeStatements() {
    statements.keySet().stream()
        .filter(name -> !name.isEmpty())
        .toList()
        .forEach(this::closeStatement);
  }

  void closePortal(String name) {
    Portal portal = remove(portals, name);
    if (portal != null) {
      portal.close();
    }
  }

  void closePortals() {
    while (!portals.isEmpty()) {
      closePortal(portals.keySet().iterator().next());
    }
  }

  void shieldPortalsFromWrite() {
    portals.values().forEach(entry -> entry.object().shieldFromWrite());
  }

  void closePortalsBut(Portal running) {
    closePortalsIf(entry -> !entry.object().equals(running));
  }

  /** Closes the portals of the savepoint at this depth, and of later ones. */
  void closePortalsFrom(int depth) {
    closePortalsIf(entry -> entry.depth() >= depth);
  }

  /** Frees what those portals hold. Their names stay taken until the client rolls back. */
  void abortPortalsFrom(int depth) {
    for (Entry<Portal> entry : portals.values()) {
      if (entry.depth() >= depth) {
        entry.object().end(Portal.State.ABORTED);
      }
    }
  }

  /** Hands the portals of released savepoints to the newest that remains. */
  void releasePortalsTo(int depth) {
    portals.replaceAll((_, entry) ->
        entry.depth() > depth ? new Entry<>(entry.object(), entry.bytes(), depth) : entry);
  }

  @Override
  public void close() {
    closePortals();
    memory.close();
  }

  private void closePortalsIf(Predicate<Entry<Portal>> test) {
    List.copyOf(Maps.filterValues(portals, test::test).keySet()).forEach(this::closePortal);
  }

  private <T> @Nullable T remove(Map<String, Entry<T>> objects, String name) {
    Entry<T> entry = objects.remove(name);
    if (entry == null) {
      return null;
    }
    memory.release(entry.bytes());
    return entry.object();
  }

  private static <T> T find(
      Map<String, Entry<T>> objects, String name, SqlState state, String kind) {
    Entry<T> found = objects.get(name);
    if (found == null) {
      throw new SqlException(state, kind + " \"" + name + "\" does not exist");
    }
    return found.object();
  }

  private static void checkFree(Map<String, ?> objects, String name, SqlState state, String kind) {
    if (name.isEmpty()) {
      return;
    }
    if (objects.containsKey(name)) {
      throw new SqlException(state, kind + " \"" + name + "\" already exists");
    }
    if (objects.size() >= Limits.NAMED_OBJECTS) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a connection may hold at most " + Limits.NAMED_OBJECTS + " " + kind + "s");
    }
  }
}
