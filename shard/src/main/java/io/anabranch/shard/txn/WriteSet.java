package io.anabranch.shard.txn;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.anabranch.base.Bytes;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.model.row.RowChange;
import io.anabranch.model.schema.TableId;
import io.anabranch.shard.query.MemoryAccount;
import io.anabranch.shard.query.TableRules.UniqueValue;
import io.anabranch.shard.state.SavedTransaction;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import org.jspecify.annotations.Nullable;

/** A transaction's uncommitted writes, with every version that a savepoint may bring back. */
public final class WriteSet {
  static final long MAX_BYTES = 64 << 20;

  /** The heap that a write takes beyond its bytes, and the copies of those that a commit makes. */
  private static final int OVERHEAD_BYTES = 320;

  private static final int COPIES = 3;

  /** One version of a row. The before image is the committed row, not the previous version. */
  public record Write(int step, RowChange change, @Nullable Write previous) {}

  private final Map<TableId, TableWrites> latest = new LinkedHashMap<>();
  private final List<Write> journal = new ArrayList<>();
  private final Deque<Write> untranslated = new ArrayDeque<>(0);
  private final MemoryAccount memory;
  private @Nullable ListMultimap<UniqueValue, Bytes> takers;
  private long bytes;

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

  int versions() {
    return journal.size();
  }

  List<SavedTransaction.Write> savedThrough(int step) {
    return journal.stream()
        .takeWhile(write -> write.step() <= step)
        .map(write ->
            new SavedTransaction.Write(
                write.step(), write.change().table(), write.change().key(), write.change().after()))
        .toList();
  }

  public long bytes() {
    return bytes;
  }

  /** Adds a version, whose before image is the row as the transaction saw it. */
  void put(int step, RowChange change) {
    long size = sizeOf(change.key(), change.after());
    if (bytes + size > MAX_BYTES) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a transaction may write at most " + (MAX_BYTES >> 20) + " MB on one shard",
          null,
          "Split the work into several transactions.");
    }
    memory.add(heapOf(change));
    bytes += size;
    Write previous = find(change.table(), change.key());
    add(
        new Write(
            step,
            previous == null
                ? change
                : new RowChange(
                    change.table(), change.key(), previous.change().before(), change.after()),
            previous));
  }

  /** Adds a write that is already logged, and so cannot be refused. */
  void restore(RowChange change) {
    add(new Write(0, change, null));
  }

  private void add(Write write) {
    journal.add(write);
    latest.computeIfAbsent(write.change().table(), _ -> new TableWrites()).put(write);
  }

  /** Notes that a row took a unique value. It may have given the value up since. */
  void took(UniqueValue value, Bytes key) {
    if (takers == null) {
      takers = ArrayListMultimap.create(1, 1);
    }
    takers.put(value, key);
  }

  List<Bytes> takersOf(UniqueValue value) {
    return takers == null ? List.of() : takers.get(value);
  }

  void undoAfter(int step) {
    while (!untranslated.isEmpty() && untranslated.getLast().step() > step) {
      uncount(untranslated.removeLast().change());
    }
    while (!journal.isEmpty() && journal.getLast().step() > step) {
      Write undone = journal.removeLast();
      RowChange change = undone.change();
      of(change.table()).compute(change.key(), (_, _) -> undone.previous());
      uncount(change);
    }
  }

  /** Returns the net change of each row. */
  public List<RowChange> changes() {
    var changes = new ArrayList<RowChange>(journal.size());
    for (TableWrites rows : latest.values()) {
      for (Write write : rows.inKeyOrder()) {
        if (write.change().before() != null || write.change().after() != null) {
          changes.add(write.change());
        }
      }
    }
    return changes;
  }

  /** Sets every write aside, to be made again one by one in a new schema. */
  void startTranslating() {
    untranslated.addAll(journal);
    clearTranslated();
  }

  @Nullable Write nextUntranslated() {
    Write next = untranslated.poll();
    if (next != null) {
      uncount(next.change());
    }
    return next;
  }

  void clear() {
    untranslated.clear();
    clearTranslated();
    bytes = 0;
  }

  private void clearTranslated() {
    journal.clear();
    latest.clear();
    takers = null;
  }

  private void uncount(RowChange change) {
    bytes -= sizeOf(change.key(), change.after());
    memory.add(-heapOf(change));
  }

  private static long heapOf(RowChange change) {
    return OVERHEAD_BYTES + COPIES * sizeOf(change.key(), change.after());
  }

  private static long sizeOf(Bytes key, @Nullable Bytes row) {
    return key.length() + (row == null ? 0L : row.length());
  }
}
