package io.anabranch.simulation.story.model;

import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.pcollections.PSet;
import org.pcollections.TreePMap;

/** Judges one statement that locks rows: by the constraints, and by what others hold. */
final class Write {
  private final Query query;
  private final Transaction transaction;
  private final Table table;
  private final List<Row> visible;
  private final Dml.Effect effect;
  private final State before;
  private final Set<Key> locks = new LinkedHashSet<>();
  private final Set<Key> taken = new LinkedHashSet<>();
  private final Set<Key> marks = new LinkedHashSet<>();
  private final Set<String> errors = new TreeSet<>();
  private Writes writes = Writes.NONE;
  private boolean mustFail;

  Write(Query query, State state, Transaction transaction, List<Row> visible, Dml.Effect effect) {
    this.query = query;
    this.transaction = transaction;
    this.visible = visible;
    this.effect = effect;
    before = state;
    table = query.table(state);
  }

  List<Outcome> outcomes(Answer success) {
    effect.found().forEach(row -> locks.add(table.keyOf(row)));
    if (!(query.dml() instanceof Dml.Select)) {
      collectWrites();
      checkConstraints();
    }
    if (transaction.stale().contains(table.id())) {
      fail(Answer.OVERTAKEN, false);
    }
    if (before.shaken().contains(query.connection().database())) {
      fail(Answer.LOCKED, false);
    }
    State locked = takeLocks();
    var outcomes = new ArrayList<Outcome>();
    if (!mustFail) {
      outcomes.add(new Outcome(success, succeed(locked)));
    }
    errors.forEach(error -> outcomes.add(query.failure(error, before)));
    return outcomes;
  }

  private void fail(String sqlState, boolean certainly) {
    errors.add(sqlState);
    mustFail |= certainly;
  }

  private void collectWrites() {
    effect.found().forEach(row -> writes = writes.delete(table.keyOf(row)));
    effect.written().forEach(row -> writes = writes.put(table, row));
    writes.byKey().keySet().stream()
        .filter(
            key -> !locks.contains(key) && !transaction.work().writes().byKey().containsKey(key))
        .forEach(key -> marks.add(key.unused()));
    for (int i = 0; i < Math.max(effect.found().size(), effect.written().size()); i++) {
      Set<Key> old = claims(effect.found(), i);
      Set<Key> now = claims(effect.written(), i);
      if (Sets.difference(old, now).stream().anyMatch(key -> key.index() == Key.PRIMARY)) {
        marks.add(Key.removerOf(table.id()));
      }
      taken.addAll(Sets.difference(now, old));
      locks.addAll(Sets.symmetricDifference(now, old));
    }
  }

  /** A row that is found where the transaction has undone its insert is production's. */
  private List<Key> usedByOthers(Transaction.Work work) {
    return effect.found().stream()
        .map(table::keyOf)
        .filter(key -> writes.byKey().containsKey(key) && !work.net().byKey().containsKey(key))
        .map(Key::unused)
        .toList();
  }

  private Set<Key> claims(List<Row> rows, int index) {
    return new LinkedHashSet<>(index < rows.size() ? table.claims(rows.get(index)) : List.of());
  }

  /** Rows are checked one by one, so a value that another row gives up may still be in the way. */
  private void checkConstraints() {
    if (!query.dml().constants().stream().allMatch(table::holdsValuesOf)) {
      fail(Answer.OUT_OF_RANGE, false);
    }
    for (Row row : effect.written()) {
      table.violations(List.of(row)).forEach(violation -> fail(violation.state(), true));
    }
    var parents = new Parents(table);
    if (parents.any()) {
      marks.add(Key.sharerOf(table.id()));
    }
    if (parents.refuse(visible, effect)) {
      fail(Parents.VIOLATION, true);
    }
    Multiset<Key> old = table.claims(visible);
    Multiset<Key> written = table.claims(effect.written());
    Multiset<Key> now =
        Multisets.sum(Multisets.difference(old, table.claims(effect.found())), written);
    for (Key key : written.elementSet()) {
      if (now.count(key) > 1 || old.count(key) > (taken.contains(key) ? 0 : 1)) {
        fail(Answer.DUPLICATE, now.count(key) > 1 && taken.contains(key));
      }
    }
  }

  /** If it gets past the lock of a transaction that may have failed, that one has. */
  private State takeLocks() {
    State state = before;
    Key named = table.keyOf(new Row(TreePMap.from(query.dml().filter().values()), null));
    var passed =
        Sets.union(
            table.claims(effect.found()).elementSet(), table.claims(effect.written()).elementSet());
    for (Connection other : before.open().minus(query.connection()).keySet()) {
      Transaction rival = before.transaction(other);
      if (!other.database().equals(query.connection().database())) {
        continue;
      }
      PSet<Key> held = rival.work().locks();
      boolean swapped = held.contains(Key.anyValueOf(table.id()));
      if (rival.fate() == Transaction.Fate.DOOMED) {
        fail(Answer.LOCKED, false);
      } else if (locks.stream()
              .anyMatch(lock -> held.contains(lock) && (lock.index() == Key.PRIMARY || !swapped))
          || (swapped
              && !Collections.disjoint(
                  taken, table.claims(rival.work().writes().rows(table.id()))))) {
        fail(Answer.LOCKED, rival.fate() == Transaction.Fate.SOUND);
        state = state.with(other, rival.atLeast(Transaction.Fate.DOOMED));
      } else if (held.contains(named)
          || held.contains(Key.sharerOf(table.id()))
          || (new Parents(table).any() && rival.work().touches(table.id()))
          || (swapped && passed.stream().anyMatch(key -> key.index() != Key.PRIMARY))
          || !Collections.disjoint(passed, table.claims(rival.work().writes().rows(table.id())))) {
        fail(Answer.LOCKED, false);
      }
    }
    return state;
  }

  private State succeed(State locked) {
    Connection connection = query.connection();
    String name = connection.database();
    State state =
        connection.onBranch() && !(query.dml() instanceof Dml.Select)
            ? locked.with(name, locked.branch(name).guarded(Guard::afterWrite))
            : locked;
    if (!state.open().containsKey(connection)) {
      return state.commit(connection.database(), writes);
    }
    Transaction.Work work = transaction.work();
    Transaction.Cursor cursor = transaction.cursor();
    if (cursor != null && cursor.locking()) {
      Table read = cursor.table();
      cursor =
          new Transaction.Cursor(
              read,
              cursor.rows().stream()
                  .filter(row -> !writes.byKey().containsKey(read.keyOf(row)))
                  .toList(),
              true);
    }
    boolean misled = transaction.stale().contains(table.id());
    return state.with(
        connection,
        transaction
            .having(
                new Transaction.Work(
                    work.writes().plus(writes),
                    work.locks()
                        .minusAll(usedByOthers(work))
                        .plusAll(locks)
                        .plusAll(marks)
                        .plus(Key.writerOf(table.id()))))
            .reading(null, cursor)
            .atLeast(
                !misled
                    ? Transaction.Fate.SOUND
                    : writes.equals(Writes.NONE)
                        ? Transaction.Fate.SHAKEN
                        : Transaction.Fate.DOOMED));
  }
}
