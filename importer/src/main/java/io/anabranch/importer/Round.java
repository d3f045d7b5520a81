package io.anabranch.importer;

import io.anabranch.api.ApiException;
import io.anabranch.api.ImportStatus.State;
import io.anabranch.api.Problem;
import io.anabranch.api.sql.RetryingSession;
import io.anabranch.importer.Item.Kind;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Brings production from whatever it has to the source's schema and rows. Every start, fault and
 * piece of DDL on the source leads to a new round, so there is no other path for recovery.
 */
final class Round {
  private static final Duration SOURCE_SILENCE = Duration.ofMinutes(1);

  private final Source source;
  private final Connection control;
  private final RetryingSession.Login production;
  private final Ledger ledger;
  private final Slot slot;
  private final SourceSchema.Pulse pulse;
  private final Plan plan;
  private final Consumer<String> say;

  Round(
      Source source,
      Connection control,
      RetryingSession.Login production,
      Ledger ledger,
      Slot slot,
      SourceSchema.Pulse pulse,
      Plan plan,
      Consumer<String> say) {
    this.source = source;
    this.control = control;
    this.production = production;
    this.ledger = ledger;
    this.slot = slot;
    this.pulse = pulse;
    this.plan = plan;
    this.say = say;
  }

  Plan plan() {
    return plan;
  }

  /** Drops what the source no longer has. Rows that were copied go only if that is allowed. */
  void dropOutdated(boolean mayRecopy) throws SQLException, InterruptedException {
    Ledger.Head head = ledger.settled();
    Map<String, Ledger.Entry> present = ledger.entries();
    if (present.values().stream().anyMatch(Ledger.Entry::isCopied)
        && !slot.reaches(control, head.position())) {
      if (!mayRecopy) {
        throw needsRecopy(
            "%s no longer has the changes that production lacks: its slot %s is lost or was moved, or either database was restored to an earlier time"
                .formatted(source, slot.name()),
            "every table");
      }
      ledger.drop(
          present.values().stream()
              .sorted(Comparator.comparing(Ledger.Entry::kind).reversed())
              .toList());
      return;
    }
    List<Ledger.Entry> outdated = plan.outdated(present);
    List<String> lost =
        outdated.stream().filter(Ledger.Entry::isCopied).map(Ledger.Entry::table).sorted().toList();
    if (!lost.isEmpty() && !mayRecopy) {
      throw needsRecopy(
          "the import has stopped, since %s cannot be followed: it was altered, dropped, excluded or placed anew, or its rows differ. Production has the source as it was before"
              .formatted(String.join(", ", lost)),
          "just that");
    }
    ledger.drop(outdated);
  }

  private static ApiException needsRecopy(String reason, String what) {
    return new ApiException(
        Problem.Kind.REFUSED,
        "%s. To drop %s in production and copy it anew, run: anabranch import run URL --recopy"
            .formatted(reason, what));
  }

  /** Creates and copies the tables that production lacks. */
  void copy() throws SQLException, InterruptedException {
    Map<String, Ledger.Entry> present = ledger.entries();
    Set<String> copied =
        present.values().stream()
            .filter(Ledger.Entry::isCopied)
            .map(Ledger.Entry::table)
            .collect(Collectors.toSet());
    List<SourceTable> missing =
        plan.tables().stream().filter(table -> !copied.contains(table.name())).toList();
    ledger.noteStorage(
        plan.tables().stream()
            .filter(table -> copied.contains(table.name()))
            .filter(table -> !table.storage().equals(entry(present, table).storage()))
            .toList());
    if (!missing.isEmpty()) {
      ledger.enter(State.COPYING);
    }
    ledger.create(
        plan,
        lacking(present).stream()
            .filter(item ->
                item.table().isEmpty()
                    || (!present.containsKey(plan.table(item.table()).id()) && precedesRows(item)))
            .toList());
    if (copied.isEmpty()) {
      say.accept("Making the slot " + slot.name() + ", once the source's open transactions end.");
      ledger.startAt(slot.recreate(control), pulse.epochMillis());
    }
    if (!missing.isEmpty()) {
      say.accept("Copying " + missing.size() + (missing.size() == 1 ? " table." : " tables."));
      long rows = present.values().stream().mapToLong(Ledger.Entry::rowsCopied).sum();
      new Copier(source, production, ledger, pulse, rows).copy(slot, missing);
    }
  }

  /** An index is cheaper to build afterwards, unless the stream finds its rows by it. */
  private boolean precedesRows(Item item) {
    return switch (item.kind()) {
      case FOREIGN_KEY -> false;
      case INDEX -> item.name().equals(plan.table(item.table()).replicaIdentity());
      case CHECK -> !item.create().endsWith("NOT VALID");
      default -> true;
    };
  }

  /**
   * Follows the source until every table shows the same moment, at which the planned constraints
   * held. Only then can production take those that it lacks.
   */
  void catchUp() throws SQLException, InterruptedException {
    Ledger.Head head = ledger.settled();
    Map<String, Ledger.Entry> present = ledger.entries();
    List<Item> late =
        lacking(present).stream().filter(item -> item.kind() != Kind.FOREIGN_KEY).toList();
    if (head.state() == State.COPYING || !late.isEmpty()) {
      follow(logEnd(), false);
      if (!late.isEmpty()) {
        say.accept("Building indexes and constraints.");
      }
      ledger.create(plan, late);
      ledger.enter(State.FOLLOWING);
    }
  }

  /** Returns a position that the stream is sure to reach, after all that has committed so far. */
  long logEnd() throws SQLException {
    return Long.parseLong(
        Sql.text(control, "SELECT pg_logical_emit_message(true, 'anabranch', '') - '0/0'"));
  }

  /** Returns whether an open or prepared transaction has written a table, and may yet commit. */
  boolean hasOpenWrites() throws SQLException {
    List<Long> written =
        Sql.query(
            control,
            """
            SELECT DISTINCT relation::int8 FROM pg_locks JOIN pg_database d ON d.oid = database
            WHERE datname = current_database() AND granted AND mode IN ('RowExclusiveLock', 'AccessExclusiveLock')
            """,
            row -> row.getLong(1));
    return plan.tables().stream().map(SourceTable::oid).anyMatch(written::contains);
  }

  void follow(long goal, boolean mustRest) throws SQLException, InterruptedException {
    Ledger.Head head = ledger.settled();
    Map<String, Ledger.Entry> present = ledger.entries();
    Map<Long, Follower.Followed> tables = new HashMap<>();
    for (SourceTable table : plan.tables()) {
      if (!entry(present, table).isCopied()) {
        throw new Replan();
      }
      tables.put(table.oid(), new Follower.Followed(table, entry(present, table).copiedAt()));
    }
    try (Connection watch = source.connect();
        Connection replication = source.connectForReplication();
        Connection target = production.connect()) {
      watch.setNetworkTimeout(Runnable::run, (int) SOURCE_SILENCE.toMillis());
      var stream = slot.stream(watch, replication, head.position());
      // Only now can nobody else move the slot, which lies idle throughout a copy.
      if (!slot.reaches(watch, head.position())) {
        throw new Replan();
      }
      new Follower(watch, stream, target, ledger, head, pulse, tables).follow(goal, mustRest);
    } catch (NetChanges.Diverged e) {
      say.accept("A change of " + e.table().name() + " does not apply: " + e.getMessage());
      ledger.spoil(List.of(e.table()));
      throw new Replan();
    }
  }

  /** Moves each counter past the source's, and adds the foreign keys. */
  void prepareForWrites() throws SQLException, InterruptedException {
    for (Item item : plan.items()) {
      if (item.kind() == Kind.SEQUENCE || item.kind() == Kind.IDENTITY) {
        String last =
            Sql.text(control, "SELECT last_value || ', ' || is_called FROM " + item.name());
        ledger.commit(connection ->
            Sql.run(connection, "SELECT setval(%s, %s)".formatted(Sql.literal(item.name()), last)));
      }
    }
    ledger.create(plan, lacking(ledger.entries()));
  }

  private List<Item> lacking(Map<String, Ledger.Entry> present) {
    return plan.items().stream().filter(item -> !present.containsKey(item.id())).toList();
  }

  private static Ledger.Entry entry(Map<String, Ledger.Entry> present, SourceTable table) {
    return Objects.requireNonNull(present.get(table.id()));
  }
}
