package io.anabranch.simulation.story.model;

import com.google.common.collect.Multiset;
import com.google.common.collect.Sets;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.pcollections.PMap;
import org.pcollections.TreePMap;
import org.pcollections.TreePVector;

/**
 * All that a story has made so far.
 *
 * @param revertible the last merge of each branch name, while its chance is open
 * @param shaken the databases that a fault may be disturbing
 */
public record State(
    Snapshot production,
    PMap<String, Branch> branches,
    PMap<String, Merge> revertible,
    PMap<Connection, Transaction> open,
    PMap<Connection, Prepared.Parsed> prepared,
    Set<String> shaken) {
  public static final State EMPTY =
      new State(
          Snapshot.EMPTY,
          TreePMap.empty(),
          TreePMap.empty(),
          TreePMap.empty(),
          TreePMap.empty(),
          Set.of());

  public List<String> databases() {
    return TreePVector.singleton(Connection.PRODUCTION).plusAll(branches.keySet());
  }

  public Schema schema(String database) {
    return database.equals(Connection.PRODUCTION) ? production.schema() : branch(database).schema();
  }

  Branch branch(String name) {
    return Unmodelled.ifNull(branches.get(name), "no such branch");
  }

  /** Returns the name, if it is that of a branch which follows production. */
  Optional<String> live(String database) {
    return Optional.of(database)
        .filter(name -> branches.containsKey(name) && branch(name).frozen() == null);
  }

  List<Row> committed(String database, int table) {
    return database.equals(Connection.PRODUCTION)
        ? production.rows(table)
        : branch(database).rows(table, production);
  }

  State commit(String database, Writes writes) {
    return database.equals(Connection.PRODUCTION)
        ? with(production.with(writes), revertible)
        : with(database, branch(database).owning(branch(database).own().plus(writes)));
  }

  State with(Snapshot snapshot, PMap<String, Merge> merges) {
    return new State(snapshot, branches, merges, open, prepared, shaken);
  }

  State with(String name, Branch branch) {
    return new State(production, branches.plus(name, branch), revertible, open, prepared, shaken);
  }

  State with(Connection connection, Transaction transaction) {
    return new State(
        production, branches, revertible, open.plus(connection, transaction), prepared, shaken);
  }

  State preparing(PMap<Connection, Prepared.Parsed> statements) {
    return new State(production, branches, revertible, open, statements, shaken);
  }

  State withoutClients() {
    return new State(production, branches, revertible, EMPTY.open, EMPTY.prepared, EMPTY.shaken);
  }

  List<State> feeding(String name) {
    return branch(name).fedIfItFollows(production).stream().map(each -> with(name, each)).toList();
  }

  State dropped(String name) {
    var state = new State(production, branches.minus(name), revertible, open, prepared, shaken);
    for (Connection connection : Sets.union(open.keySet(), prepared.keySet())) {
      state = connection.database().equals(name) ? state.disconnected(connection) : state;
    }
    return state;
  }

  Transaction transaction(Connection connection) {
    return Unmodelled.ifNull(open.get(connection), "no transaction");
  }

  State ended(Connection connection) {
    return new State(production, branches, revertible, open.minus(connection), prepared, shaken);
  }

  public State disconnected(Connection connection) {
    return ended(connection).preparing(prepared.minus(connection));
  }

  State eachTransaction(String database, UnaryOperator<Transaction> change) {
    State state = this;
    for (Connection connection : open.keySet()) {
      if (connection.database().equals(database)) {
        state = state.with(connection, change.apply(open.get(connection)));
      }
    }
    return state;
  }

  /** Takes the open transactions through a swap that the database has just made. */
  State carrying(String database, Swap swap) {
    return eachTransaction(database, transaction -> transaction.across(swap))
        .withClashesMarked(database, swap);
  }

  /** A new unique index may find a transaction's value in a stored row, or in another's writes. */
  private State withClashesMarked(String database, Swap swap) {
    State state = this;
    for (Connection connection : open.keySet()) {
      Transaction transaction = open.get(connection);
      Writes writes = transaction.work().writes();
      for (int id : swap.tables()) {
        if (connection.database().equals(database)
            && writes.touches(id)
            && transaction.fate() != Transaction.Fate.DOOMED) {
          Table table = swap.to().table(id);
          var mine =
              Sets.filter(
                  table.claims(writes.rows(id)).elementSet(), key -> key.index() != Key.PRIMARY);
          Multiset<Key> all =
              table.claims(
                  mine.isEmpty() ? List.of() : writes.over(table, committed(database, id)));
          rivalsOf(connection)
              .forEach(rival -> all.addAll(table.claims(rival.work().writes().rows(id))));
          if (mine.stream().anyMatch(key -> all.count(key) > 1)) {
            state = state.with(connection, transaction.atLeast(Transaction.Fate.SHAKEN));
          }
        }
      }
    }
    return state;
  }

  List<Transaction> rivalsOf(Connection connection) {
    return open.minus(connection).entrySet().stream()
        .filter(other -> other.getKey().database().equals(connection.database()))
        .map(Map.Entry::getValue)
        .toList();
  }

  public State shaking(Set<String> databases) {
    var state = new State(production, branches, revertible, open, prepared, databases);
    for (String database : databases) {
      state =
          state.eachTransaction(
              database, transaction -> transaction.atLeast(Transaction.Fate.SHAKEN));
    }
    return state;
  }
}
