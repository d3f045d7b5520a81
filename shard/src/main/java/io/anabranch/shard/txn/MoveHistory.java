package io.anabranch.shard.txn;

import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.SortedMultiset;
import com.google.common.collect.TreeMultiset;
import io.anabranch.base.Bytes;
import io.anabranch.model.schema.TableId;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.shard.query.MemoryAccount;
import io.anabranch.shard.state.LockKey;
import io.anabranch.shard.txn.Moves.Deleted;
import io.anabranch.shard.txn.Moves.Departed;
import io.anabranch.shard.txn.Moves.Move;
import io.anabranch.shard.txn.Moves.Rekeyed;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The moves that were committed lately, by the log index at which they became visible. It knows
 * what it has forgotten, so a statement that cannot be sure of its rows is started again.
 */
public final class MoveHistory {
  /** It keeps this much in any case, and more while a statement may need it and heap is spare. */
  static final long ASSURED_BYTES = 4 << 20;

  private static final long GROWTH_BYTES = 1 << 20;
  private static final long MOVE_BYTES = 256;
  private static final int MAX_TABLES_WITH_GAPS = 4096;
  private static final int MOST_TRIMMED_AT_ONCE = 8192;

  /** What has become of a row. */
  public sealed interface Fate {}

  /** The row has this key. */
  public record At(Bytes key) implements Fate {}

  /** The row has this key, unless it was deleted. A row that has the key may be another. */
  public record Unsure(Bytes key) implements Fate {}

  /** The row is no longer on this shard. */
  public enum Gone implements Fate {
    DELETED,
    DEPARTED
  }

  /**
   * When a row was found. A view at a stamp also shows what concluded after its log index with no
   * higher a stamp.
   */
  public record Since(long index, long stamp) {
    public static Since index(long index) {
      return new Since(index, Long.MIN_VALUE);
    }

    private boolean shows(Entry entry) {
      return entry.index() <= index || entry.stamp() <= stamp;
    }
  }

  private record Table(DatabaseId database, TableId table) {}

  private sealed interface Entry {
    long index();

    long stamp();
  }

  private record Committed(long number, long index, long stamp, DatabaseId database, Move move)
      implements Entry {}

  private record ManyDeleted(long index, long stamp, Table table, DeletedKeys keys)
      implements Entry {}

  private final Deque<Entry> inOrder = new ArrayDeque<>();
  private final ListMultimap<LockKey, Committed> byKey = LinkedListMultimap.create();
  private final ListMultimap<Table, ManyDeleted> manyDeleted = LinkedListMultimap.create();
  private final Map<Table, Long> gaps = new HashMap<>();
  private final Map<Table, Long> gapsInDeletes = new HashMap<>();
  private final SortedMultiset<Long> followedSince = TreeMultiset.create();
  private final LongSupplier oldestVersion;
  private final MemoryAccount spare = new MemoryAccount();
  private long gapInAllTables;
  private long numbers;
  private long bytes;

  /**
   * Starts a history that knows nothing up to and including a log index.
   *
   * @param oldestVersion the lowest log index at which a statement may yet find its rows
   */
  MoveHistory(long startIndex, LongSupplier oldestVersion) {
    this.gapInAllTables = startIndex;
    this.oldestVersion = oldestVersion;
  }

  /** Says that a statement follows rows that it found at the index, until {@link #unfollow}. */
  public void follow(long index) {
    followedSince.add(index);
  }

  public void unfollow(long index) {
    followedSince.remove(index);
  }

  /** Returns whether it holds every change of a key in the table that came after the index. */
  public boolean isCompleteSince(long index, DatabaseId database, TableId table) {
    return index >= gapInAllTables
        && (gaps.isEmpty() || index >= gaps.getOrDefault(new Table(database, table), 0L));
  }

  /** Follows the row that had a key then. */
  public Fate fate(Since since, DatabaseId database, TableId table, Bytes key) {
    boolean unsure = since.index() < gapsInDeletes.getOrDefault(new Table(database, table), 0L);
    if (inOrder.isEmpty() || inOrder.getLast().index() <= since.index()) {
      return unsure ? new Unsure(key) : new At(key);
    }
    Bytes at = key;
    long followed = 0;
    while (true) {
      unsure = unsure || mayBeAmongMany(since, new Table(database, table), at);
      Committed next = firstAfter(since, followed, LockKey.row(database, table, at));
      if (next == null) {
        return unsure ? new Unsure(at) : new At(at);
      }
      if (next.move() instanceof Deleted || !next.move().from().equals(at)) {
        return Gone.DELETED;
      }
      if (!(next.move() instanceof Rekeyed rekeyed)) {
        return Gone.DEPARTED;
      }
      at = rekeyed.to();
      followed = next.number();
    }
  }

  /** Returns whether such a row has left the shard after the index. */
  public boolean anyDepartedSince(
      long index, DatabaseId database, TableId table, Predicate<Departed> test) {
    for (Entry entry : inOrder.reversed()) {
      if (entry.index() <= index) {
        break;
      }
      if (entry instanceof Committed each
          && each.move() instanceof Departed departed
          && each.database().equals(database)
          && departed.table().equals(table)
          && test.test(departed)) {
        return true;
      }
    }
    return false;
  }

  /** Adds the moves of a commit that became visible at the index. */
  void add(long index, long stamp, DatabaseId database, Moves moves) {
    for (Move move : moves.listed()) {
      var committed = new Committed(++numbers, index, stamp, database, move);
      keysOf(committed).forEach(key -> byKey.put(key, committed));
      append(committed);
    }
    moves
        .unlistedDeletes()
        .forEach((table, keys) -> {
          var many = new ManyDeleted(index, stamp, new Table(database, table), keys);
          manyDeleted.put(many.table(), many);
          append(many);
        });
    moves.unlisted().forEach(table -> noteGap(gaps, new Table(database, table), index));
    while (bytes > ASSURED_BYTES + spare.used()) {
      if (!isOldestWanted() || !spare.addIfSpare(GROWTH_BYTES)) {
        forgetOldest();
      }
    }
  }

  /** Gives back some of the spare heap that it took for statements which have ended. */
  public void trim() {
    for (int i = 0; i < MOST_TRIMMED_AT_ONCE && bytes > ASSURED_BYTES && !isOldestWanted(); i++) {
      forgetOldest();
    }
    if (bytes <= ASSURED_BYTES) {
      spare.close();
    }
  }

  void close() {
    spare.close();
  }

  private void append(Entry entry) {
    inOrder.add(entry);
    bytes += weight(entry);
  }

  private boolean isOldestWanted() {
    long index = inOrder.element().index();
    return index > oldestVersion.getAsLong()
        || (!followedSince.isEmpty() && index > followedSince.elementSet().first());
  }

  private void forgetOldest() {
    Entry oldest = inOrder.remove();
    bytes -= weight(oldest);
    switch (oldest) {
      case Committed one -> {
        keysOf(one).forEach(key -> byKey.get(key).removeFirst());
        noteGap(
            one.move() instanceof Deleted ? gapsInDeletes : gaps,
            new Table(one.database(), one.move().table()),
            one.index());
      }
      case ManyDeleted many -> {
        manyDeleted.get(many.table()).removeFirst();
        noteGap(gapsInDeletes, many.table(), many.index());
      }
    }
  }

  private boolean mayBeAmongMany(Since since, Table table, Bytes key) {
    return manyDeleted.containsKey(table)
        && manyDeleted.get(table).stream()
            .anyMatch(many -> !since.shows(many) && many.keys().mayContain(key));
  }

  private @Nullable Committed firstAfter(Since since, long number, LockKey key) {
    Committed first = null;
    for (Committed each : byKey.get(key).reversed()) {
      if (since.shows(each) || each.number() <= number) {
        break;
      }
      first = each;
    }
    return first;
  }

  private void noteGap(Map<Table, Long> kind, Table table, long index) {
    kind.merge(table, index, Math::max);
    if (kind.size() > MAX_TABLES_WITH_GAPS) {
      gapInAllTables = kind.values().stream().reduce(gapInAllTables, Math::max);
      kind.clear();
    }
  }

  private static List<LockKey> keysOf(Committed committed) {
    Move move = committed.move();
    LockKey from = LockKey.row(committed.database(), move.table(), move.from());
    return move instanceof Rekeyed rekeyed
        ? List.of(from, LockKey.row(committed.database(), move.table(), rekeyed.to()))
        : List.of(from);
  }

  private static long weight(Entry entry) {
    return switch (entry) {
      case Committed one -> weight(one.move());
      case ManyDeleted many -> MOVE_BYTES + many.keys().heapBytes();
    };
  }

  private static long weight(Move move) {
    Bytes more =
        switch (move) {
          case Deleted _ -> null;
          case Rekeyed rekeyed -> rekeyed.to();
          case Departed departed -> departed.row();
        };
    return MOVE_BYTES + move.from().length() + (more == null ? 0 : more.length());
  }
}
