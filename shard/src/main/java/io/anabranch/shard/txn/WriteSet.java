package io.anabranch.shard.txn;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import io.anabranch.base.Bytes;
import io.anabranch.base.Heap;
import io.anabranch.model.row.RowChange;
import io.anabranch.model.schema.TableId;
import io.anabranch.shard.query.MemoryAccount;
import io.anabranch.shard.query.TableRules.UniqueValue;
import io.anabranch.shard.state.SavedTransaction;
import io.anabranch.shard.term.StagingLimits;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The uncommitted writes that a transaction has in memory, with every version that a savepoint may
 * bring back. {@link Stager} keeps them few.
 */
public final class WriteSet {

  /** The heap that a write takes beyond its bytes, and the copies of those that a commit makes. */
  private static final int OVERHEAD_BYTES = 320;

  private static final int COPIES = 3;

  /** The log cuts a large entry into fragments and joins them again, which makes two more. */
  private static final int COPIES_OF_LARGE = 5;

  private static final int LARGE_BYTES = 1 << 20;

  /** One version of a row. The before image is the committed row, not the previous version. */
  public record Write(int step, RowChange change, int cost, @Nullable Write previous) {}

  private record Taker(int step, Bytes key, int heapBytes) {}

  private final Map<TableId, TableWrites> latest = new LinkedHashMap<>();
  private final List<Write> journal = new ArrayList<>();
  private final Deque<Write> untranslated = new ArrayDeque<>(0);
  private final MemoryAccount memory;
  private @Nullable ListMultimap<UniqueValue, Taker> takers;
  private long bytes;
  private long cost;
  private int highestStep;

  WriteSet(MemoryAccount memory) {
    this.memory = memory;
  }

  public @Nullable Write find(TableId table, Bytes key) {
    TableWrites rows = latest.get(table);
    return rows == null ? null : rows.find(key);
  }

  public NavigableMap<Bytes, Write> of(TableId table) {
    TableWrites rows = latest.get(table);
    return rows == null ? Collections.emptyNavigableMap() : rows.byKey();
  }

  public boolean isEmpty() {
    return journal.isEmpty() && untranslated.isEmpty();
  }

  public boolean wroteIn(int step) {
    return !journal.isEmpty() && journal.getLast().step() == step;
  }

  public List<Write> inOrderMade() {
    return Collections.unmodifiableList(journal);
  }

  /** Returns the cost of applying them, in the units of {@link StagingLimits}. */
  long cost() {
    return cost;
  }

  List<SavedTransaction.Write> savedThrough(int step) {
    return journal.stream()
        .filter(write -> write.step() <= step)
        .map(write ->
            new SavedTransaction.Write(
                write.step(),
                write.change().table(),
                write.change().key(),
                write.change().after(),
                write.change().source()))
        .toList();
  }

  public long bytes() {
    return bytes;
  }

  /**
   * Adds a version, whose before image is the row as the transaction saw it.
   *
   * @param trees how many trees its commit will write
   */
  void put(int step, RowChange written, int trees) {
    Write previous = find(written.table(), written.key());
    RowChange change =
        previous == null || previous.change().isUndoneInsert()
            ? written
            : new RowChange(
                written.table(),
                written.key(),
                previous.change().before(),
                written.after(),
                previous.change().source());
    memory.add(heapOf(change));
    add(
        new Write(
            step, change, trees + (int) (sizeOf(change) / StagingLimits.BYTES_PER_UNIT), previous));
  }

  /** Adds a write that is already logged, and so cannot be refused. */
  void restore(RowChange change) {
    memory.addRegardless(heapOf(change));
    add(new Write(0, change, 0, null));
  }

  /** Replaces a row's only version, because the row that it was made from has changed. */
  void replace(RowChange change) {
    Write old = Objects.requireNonNull(find(change.table(), change.key()));
    var write = new Write(old.step(), change, old.cost(), null);
    journal.set(journal.indexOf(old), write);
    Objects.requireNonNull(latest.get(change.table())).byKey().put(change.key(), write);
    bytes += sizeOf(change) - sizeOf(old.change());
    memory.addRegardless(heapOf(change) - heapOf(old.change()));
  }

  private void add(Write write) {
    journal.add(write);
    bytes += sizeOf(write.change());
    cost += write.cost();
    highestStep = Math.max(highestStep, write.step());
    latest.computeIfAbsent(write.change().table(), _ -> new TableWrites()).put(write);
  }

  /** Notes that a row took a unique value. It may have given the value up since. */
  void took(int step, UniqueValue value, Bytes key) {
    memory.add(value.value().length());
    highestStep = Math.max(highestStep, step);
    if (takers == null) {
      takers = ArrayListMultimap.create(1, 1);
    }
    takers.put(value, new Taker(step, key, value.value().length()));
  }

  List<Bytes> takersOf(UniqueValue value) {
    return takers == null ? List.of() : Lists.transform(takers.get(value), Taker::key);
  }

  /**
   * A translation makes writes again in the order of their keys, so any write may be of any step.
   */
  void undoAfter(int step) {
    if (highestStep <= step) {
      return;
    }
    highestStep = step;
    for (Write write : journal.reversed()) {
      if (write.step() > step) {
        of(write.change().table()).compute(write.change().key(), (_, _) -> write.previous());
        cost -= write.cost();
        uncount(write.change());
      }
    }
    untranslated.stream()
        .filter(write -> write.step() > step)
        .forEach(write -> uncount(write.change()));
    journal.removeIf(write -> write.step() > step);
    untranslated.removeIf(write -> write.step() > step);
    if (takers != null) {
      takers.values().stream().filter(taker -> taker.step() > step).forEach(this::uncount);
      takers.values().removeIf(taker -> taker.step() > step);
    }
  }

  /** Returns the net change of each row. */
  public List<RowChange> changes() {
    var changes = new ArrayList<RowChange>(journal.size());
    for (TableWrites rows : latest.values()) {
      for (Write write : rows.inKeyOrder()) {
        if (write.change().hasEffect()) {
          changes.add(write.change());
        }
      }
    }
    return changes;
  }

  /** Sets every write aside, to be made again one by one in a new schema. */
  void startTranslating() {
    journal.reversed().forEach(untranslated::addFirst);
    clearTranslated();
  }

  Iterable<Write> untranslated() {
    return Iterables.unmodifiableIterable(untranslated);
  }

  @Nullable Write nextUntranslated() {
    Write next = untranslated.poll();
    if (next != null) {
      uncount(next.change());
    }
    return next;
  }

  /** Forgets the writes that are now staged, which are all but those that await translation. */
  void clearMoved() {
    journal.forEach(write -> uncount(write.change()));
    clearTranslated();
  }

  void clear() {
    untranslated.forEach(write -> uncount(write.change()));
    untranslated.clear();
    clearMoved();
  }

  private void clearTranslated() {
    journal.clear();
    latest.clear();
    if (takers != null) {
      takers.values().forEach(this::uncount);
      takers = null;
    }
    cost = 0;
  }

  private void uncount(Taker taker) {
    memory.add(-taker.heapBytes());
  }

  private void uncount(RowChange change) {
    bytes -= sizeOf(change);
    memory.add(-heapOf(change));
  }

  private static long heapOf(RowChange change) {
    long size = sizeOf(change);
    long rows = Heap.ofArray(lengthOf(change.before())) + Heap.ofArray(lengthOf(change.after()));
    return OVERHEAD_BYTES
        + Math.max((size < LARGE_BYTES ? COPIES : COPIES_OF_LARGE) * size, 2 * rows);
  }

  private static long sizeOf(RowChange change) {
    return change.key().length()
        + lengthOf(change.before())
        + lengthOf(change.after())
        + lengthOf(change.source());
  }

  private static long lengthOf(@Nullable Bytes row) {
    return row == null ? 0 : row.length();
  }
}
