package io.anabranch.shard.txn;

import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.ListMultimap;
import io.anabranch.base.Bytes;
import io.anabranch.model.schema.TableId;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.shard.state.LockKey;
import io.anabranch.shard.txn.Moves.Departed;
import io.anabranch.shard.txn.Moves.Move;
import io.anabranch.shard.txn.Moves.Rekeyed;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The moves that were committed lately, by the log index at which they became visible. It knows
 * what it has forgotten, so a statement that cannot be sure of its rows is started again.
 */
public final class MoveHistory {
  static final long MAX_BYTES = 4 << 20;
  private static final long MOVE_BYTES = 256;
  private static final int MAX_TABLES_WITH_GAPS = 4096;

  /** What has become of a row. */
  public sealed interface Fate {}

  /** The row has this key, unless it was deleted. */
  public record At(Bytes key) implements Fate {}

  /** The row is no longer on this shard. */
  public enum Gone implements Fate {
    /** Another row has taken its key. */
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
  }

  private record Table(DatabaseId database, TableId table) {}

  private record Committed(long number, long index, long stamp, DatabaseId database, Move move) {}

  private final Deque<Committed> inOrder = new ArrayDeque<>();
  private final ListMultimap<LockKey, Committed> byKey = LinkedListMultimap.create();
  private final Map<Table, Long> gaps = new HashMap<>();
  private long gapInAllTables;
  private long numbers;
  private long bytes;

  /** Starts a history that knows nothing up to and including a log index. */
  MoveHistory(long startIndex) {
    this.gapInAllTables = startIndex;
  }

  /** Returns whether it holds every move in the table that came after the index. */
  public boolean isCompleteSince(long index, DatabaseId database, TableId table) {
    return index >= gapInAllTables
        && (gaps.isEmpty() || index >= gaps.getOrDefault(new Table(database, table), 0L));
  }

  /** Follows the row that had a key then. */
  public Fate fate(Since since, DatabaseId database, TableId table, Bytes key) {
    if (inOrder.isEmpty() || inOrder.getLast().index() <= since.index()) {
      return new At(key);
    }
    Bytes at = key;
    long followed = 0;
    while (true) {
      Committed next = firstAfter(since, followed, LockKey.row(database, table, at));
      if (next == null) {
        return new At(at);
      }
      if (!next.move().from().equals(at)) {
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
    for (Iterator<Committed> newestFirst = inOrder.descendingIterator(); newestFirst.hasNext(); ) {
      Committed each = newestFirst.next();
      if (each.index() <= index) {
        break;
      }
      if (each.move() instanceof Departed departed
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
      inOrder.add(committed);
      keysOf(committed).forEach(key -> byKey.put(key, committed));
      bytes += weight(move);
    }
    moves.unlisted().forEach(table -> noteGap(new Table(database, table), index));
    while (bytes > MAX_BYTES) {
      Committed oldest = inOrder.remove();
      keysOf(oldest).forEach(key -> byKey.get(key).removeFirst());
      bytes -= weight(oldest.move());
      noteGap(new Table(oldest.database(), oldest.move().table()), oldest.index());
    }
  }

  private @Nullable Committed firstAfter(Since since, long number, LockKey key) {
    Committed first = null;
    for (Committed each : byKey.get(key).reversed()) {
      if (each.index() <= since.index()
          || each.stamp() <= since.stamp()
          || each.number() <= number) {
        break;
      }
      first = each;
    }
    return first;
  }

  private void noteGap(Table table, long index) {
    gaps.merge(table, index, Math::max);
    if (gaps.size() > MAX_TABLES_WITH_GAPS) {
      gapInAllTables = gaps.values().stream().reduce(gapInAllTables, Math::max);
      gaps.clear();
    }
  }

  private static List<LockKey> keysOf(Committed committed) {
    Move move = committed.move();
    LockKey from = LockKey.row(committed.database(), move.table(), move.from());
    return move instanceof Rekeyed rekeyed
        ? List.of(from, LockKey.row(committed.database(), move.table(), rekeyed.to()))
        : List.of(from);
  }

  private static long weight(Move move) {
    Bytes more =
        switch (move) {
          case Rekeyed rekeyed -> rekeyed.to();
          case Departed departed -> departed.row();
        };
    return MOVE_BYTES + move.from().length() + (more == null ? 0 : more.length());
  }
}
