package io.anabranch.shard.txn;

import io.anabranch.base.Bytes;
import io.anabranch.model.schema.TableId;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The rows to which one transaction has given another primary key. Its writes show such a row only
 * as a delete and an insert, which does not tell a statement that found the row where it went.
 */
public final class Moves {
  /** Past this many, a transaction only remembers in which tables it moved rows. */
  static final int MAX_LISTED = 1024;

  private static final int MAX_ROW_BYTES = 1024;

  /** A row that no longer has the key {@code from}. */
  public sealed interface Move {
    TableId table();

    Bytes from();
  }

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

  private boolean inherited;

  void add(int step, Move move) {
    if (listed.size() < MAX_LISTED) {
      listed.add(new InStep(step, move));
    } else {
      unlisted.add(move.table());
    }
  }

  /** Notes that any row of the table may have moved. */
  void addUnlisted(TableId table) {
    unlisted.add(table);
  }

  /** Returns whether it is certain that no row has moved. */
  public boolean isEmpty() {
    return listed.isEmpty() && unlisted.isEmpty() && !inherited;
  }

  /** Notes that the transaction began under an earlier leader, whose list is gone. */
  void inherit() {
    inherited = true;
  }

  boolean isInherited() {
    return inherited;
  }

  void undoAfter(int step) {
    listed.removeIf(each -> each.step() > step);
  }

  List<Move> listed() {
    return listed.stream().map(InStep::move).toList();
  }

  Set<TableId> unlisted() {
    return unlisted;
  }
}
