package io.anabranch.shard.txn;

import io.anabranch.base.Bytes;
import io.anabranch.model.schema.TableId;
import io.anabranch.shard.query.MemoryAccount;
import io.anabranch.shard.state.LockKey;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The rows that one transaction has taken from their primary keys, by deleting them or by giving
 * them others. Its writes show only what each key holds in the end, which does not tell a statement
 * that found a row whether the key still holds that one.
 */
public final class Moves {
  /** It lists this many deletes, and as many other moves. Past that it remembers less. */
  static final int MAX_LISTED = 1024;

  /** No account is charged for the list, so long keys end it sooner. */
  static final int MAX_KEY_BYTES = 4 << 20;

  private static final int MAX_ROW_BYTES = 1024;

  /** A row that no longer has the key {@code from}. */
  public sealed interface Move {
    TableId table();

    Bytes from();
  }

  /** The row was deleted. Any row that has its key later is another. */
  public record Deleted(TableId table, Bytes from) implements Move {}

  /** The row has another key on this shard. */
  public record Rekeyed(TableId table, Bytes from, Bytes to) implements Move {}

  /**
   * The row went to another shard.
   *
   * @param row the row as others could last see it, in that schema version, or null if not kept
   */
  public record Departed(
      TableId table, Bytes from, int toShard, long schemaVersion, @Nullable Bytes row)
      implements Move {
    public Departed {
      row = row == null || row.length() > MAX_ROW_BYTES ? null : row;
    }
  }

  private record InStep(int step, Move move) {}

  private final List<InStep> listed = new ArrayList<>(0);
  private final Set<TableId> unlisted = new LinkedHashSet<>(0);

  private final Map<TableId, DeletedKeys> unlistedDeletes = new LinkedHashMap<>(0);
  private final MemoryAccount spare = new MemoryAccount();
  private final Set<TableId> withNewKeys = new LinkedHashSet<>(0);
  private int listedDeletes;
  private long keyBytes;
  private boolean inherited;

  void add(int step, Move move) {
    boolean deletes = move instanceof Deleted;
    if ((deletes ? listedDeletes : listed.size() - listedDeletes) < MAX_LISTED
        && keyBytes < MAX_KEY_BYTES) {
      keyBytes += keyBytesOf(move);
      listed.add(new InStep(step, move));
      listedDeletes += deletes ? 1 : 0;
    } else if (deletes) {
      unlistedDeletes
          .computeIfAbsent(move.table(), _ -> new DeletedKeys(move.from()))
          .add(move.from(), spare);
    } else {
      unlisted.add(move.table());
    }
  }

  private static long keyBytesOf(Move move) {
    return move.from().length() + (move instanceof Rekeyed rekeyed ? rekeyed.to().length() : 0L);
  }

  /** Notes that a row took another key on this shard. Returns whether it is the table's first. */
  boolean addNewKey(TableId table) {
    return withNewKeys.add(table);
  }

  boolean mayHaveNewKey(TableId table) {
    return inherited || withNewKeys.contains(table);
  }

  /** Notes that any row of the table may have moved. */
  void addUnlisted(TableId table) {
    unlisted.add(table);
  }

  /** Returns whether it is certain that no row has left its key. */
  boolean isEmpty() {
    return listed.isEmpty() && areListedDeletes();
  }

  /** Returns whether {@link #deleted} names every row that has left its key. */
  public boolean areListedDeletes() {
    return listed.size() == listedDeletes
        && unlisted.isEmpty()
        && unlistedDeletes.isEmpty()
        && !inherited;
  }

  /**
   * Returns whether a listed delete took the row of a lock. That lock is kept until the commit is
   * applied, because only then does the history tell its next holder that the row is gone.
   */
  public boolean deleted(LockKey row) {
    return listedDeletes > 0
        && listed.stream()
            .anyMatch(each ->
                each.move() instanceof Deleted(TableId table, Bytes key)
                    && table.value() == row.object()
                    && key.equals(row.value()));
  }

  /** Notes that the list is of no use, as after a change of leader. */
  void inherit() {
    inherited = true;
  }

  boolean isInherited() {
    return inherited;
  }

  void undoAfter(int step) {
    while (!listed.isEmpty() && listed.getLast().step() > step) {
      Move undone = listed.removeLast().move();
      listedDeletes -= undone instanceof Deleted ? 1 : 0;
      keyBytes -= keyBytesOf(undone);
    }
    if (step == 0) {
      unlistedDeletes.clear();
      spare.close();
    }
  }

  List<Move> listed() {
    return listed.stream().map(InStep::move).toList();
  }

  Set<TableId> unlisted() {
    return unlisted;
  }

  Map<TableId, DeletedKeys> unlistedDeletes() {
    return unlistedDeletes;
  }
}
