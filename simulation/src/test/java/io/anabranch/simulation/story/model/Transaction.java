package io.anabranch.simulation.story.model;

import com.google.common.collect.Comparators;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.pcollections.HashTreePSet;
import org.pcollections.PSet;
import org.pcollections.TreePSet;

/**
 * An open transaction (transactions.md).
 *
 * @param stale the tables that it may no longer write
 * @param snapshot what it reads at REPEATABLE READ, once it has begun to
 */
record Transaction(
    boolean repeatable,
    boolean used,
    Fate fate,
    Work work,
    @Nullable Work savepoint,
    PSet<Integer> stale,
    @Nullable State snapshot,
    @Nullable Cursor cursor) {

  enum Fate {
    SOUND,
    /** It may fail with 40001, and may have lost its locks. If it commits, it has not. */
    SHAKEN,
    /** It will fail, at its commit if not before. */
    DOOMED
  }

  /** What a savepoint goes back to. */
  record Work(Writes writes, PSet<Key> locks) {
    static final Work NONE = new Work(Writes.NONE, HashTreePSet.empty());

    boolean touches(int table) {
      return locks.stream().anyMatch(lock -> lock.table() == table && lock.index() == Key.PRIMARY);
    }

    /** A table still counts as written after a rollback to a savepoint. */
    Work backTo(Work saved) {
      var tables = locks.stream().filter(lock -> lock.equals(Key.writerOf(lock.table()))).toList();
      return new Work(saved.writes, saved.locks.plusAll(tables));
    }

    /** Leaves out the rows that it inserted and deleted again. */
    Writes net() {
      var undone =
          writes.byKey().keySet().stream()
              .filter(key -> writes.byKey().get(key).isEmpty() && locks.contains(key.unused()))
              .toList();
      return new Writes(writes.byKey().minusAll(undone), writes.replacing());
    }

    /** Returns nothing if it cannot go on in the new schema. */
    Optional<Work> across(Swap swap) {
      Writes carried = writes;
      for (int id : swap.tables()) {
        if (touches(id)) {
          Optional<List<Row>> rows =
              swap.keepsKeyOf(id) || swap.narrowsKeyOf(id)
                  ? swap.fitting(id, writes.rows(id))
                  : Optional.empty();
          if (rows.isEmpty()) {
            return Optional.empty();
          }
          carried = carried.translated(swap.to().table(id), rows.get(), true);
        }
      }
      return Optional.of(
          new Work(
              carried,
              locks.plusAll(
                  swap.tables().stream().filter(this::touches).map(Key::anyValueOf).toList())));
    }
  }

  /**
   * The rows that a cursor has yet to give, as they were when it was opened.
   *
   * @param locking whether it skips those that its transaction changes meanwhile
   */
  record Cursor(Table table, List<Row> rows, boolean locking) {}

  static Transaction begin(boolean repeatable) {
    return new Transaction(
        repeatable, false, Fate.SOUND, Work.NONE, null, TreePSet.empty(), null, null);
  }

  Transaction atLeast(Fate other) {
    return new Transaction(
        repeatable, used, Comparators.max(fate, other), work, savepoint, stale, snapshot, cursor);
  }

  Transaction having(Work newWork) {
    return new Transaction(repeatable, true, fate, newWork, savepoint, stale, snapshot, cursor);
  }

  Transaction saving(@Nullable Work saved) {
    return new Transaction(repeatable, used, fate, work, saved, stale, snapshot, cursor);
  }

  Transaction reading(@Nullable State at, @Nullable Cursor open) {
    return new Transaction(repeatable, true, fate, work, savepoint, stale, at, open);
  }

  Transaction barredFrom(Collection<Integer> tables) {
    return new Transaction(
        repeatable, used, fate, work, savepoint, stale.plusAll(tables), snapshot, cursor);
  }

  Transaction across(Swap swap) {
    if (!used || repeatable || fate == Fate.DOOMED) {
      return this;
    }
    Optional<Work> carried = work.across(swap);
    if (carried.isEmpty()) {
      return atLeast(Fate.DOOMED);
    }
    Optional<Work> saved = Optional.ofNullable(savepoint).flatMap(old -> old.across(swap));
    var changed = swap.tables().stream().filter(swap.from()::has).toList();
    boolean doubtful =
        (savepoint != null && saved.isEmpty())
            || changed.stream()
                .anyMatch(id ->
                    (work.locks().contains(Key.writerOf(id)) && !swap.keepsKeyOf(id))
                        || swap.mayChangeMeaningOf(id)
                        || (work.touches(id)
                            && swap.to().has(id)
                            && new Parents(swap.to().table(id)).any()));
    return having(carried.get())
        .saving(saved.orElse(null))
        .barredFrom(changed.stream().filter(swap::changesMeaningOf).toList())
        .atLeast(doubtful ? Fate.SHAKEN : Fate.SOUND);
  }
}
