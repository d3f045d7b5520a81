package io.anabranch.shard.staging;

import com.google.common.collect.Iterables;
import io.anabranch.base.Bytes;
import io.anabranch.model.row.KeyRange;
import io.anabranch.model.schema.TableId;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.protocol.sql.Arguments;
import io.anabranch.protocol.sql.Operation;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Describes the writes and locks that a large transaction has moved from its leader's memory into a
 * scratch of the store. Nothing is ever removed from the scratch: this record says what counts.
 *
 * @param pieces how many pieces have been added; the next has this number
 * @param firstPiece earlier pieces are in a schema that was replaced, and count only as locks
 * @param undone the rollbacks to savepoints, in rising order of both step and piece
 * @param drainedTo null until the transaction commits, and then the stored key of the first row
 *     that is not yet in its table
 */
public record StagedWrites(
    DatabaseId database,
    long scratch,
    int pieces,
    int firstPiece,
    int lowestStep,
    int highestStep,
    List<Undo> undone,
    List<Extent> extents,
    Size size,
    @Nullable Bytes drainedTo) {
  /** Undoes what steps after one wrote in the pieces before another. */
  record Undo(int afterStep, int beforePiece) {}

  /**
   * How much was written, counting every version.
   *
   * @param writtenBytes the keys and the new rows
   * @param replacedBytes the rows that they replace
   */
  public record Size(long writtenBytes, long replacedBytes, boolean onlyDeletes) {
    static final Size NONE = new Size(0, 0, true);

    public long bytes() {
      return writtenBytes + replacedBytes;
    }
  }

  public static StagedWrites empty(DatabaseId database, long scratch) {
    return new StagedWrites(
        database, scratch, 0, 0, Integer.MAX_VALUE, 0, List.of(), List.of(), Size.NONE, null);
  }

  public boolean committed() {
    return drainedTo != null;
  }

  public boolean hasWrites() {
    return size.writtenBytes() > 0;
  }

  public int undoCount() {
    return undone.size();
  }

  /** Returns the tables in which rows are written or locked. */
  public List<TableId> tables() {
    return extents.stream()
        .map(Extent::section)
        .filter(section -> section.kind() == Section.Kind.ROWS)
        .map(section -> new TableId(section.object()))
        .toList();
  }

  public boolean touches(TableId table) {
    return extent(Section.rows(table)) != null;
  }

  /** Returns whether a read may meet any of the rows. */
  public boolean mayMeet(Operation.Source source, Arguments arguments) {
    Extent rows = extent(Section.rows(source.table()));
    return rows != null
        && (source.index() != null
            || arguments.keys().stream().anyMatch(rows::mayHold)
            || arguments.ranges().stream().anyMatch(rows::mayMeet));
  }

  public boolean mayHold(Section section, Bytes key) {
    Extent extent = extent(section);
    return extent != null && extent.mayHold(key);
  }

  boolean mayMeet(Section section, KeyRange range) {
    Extent extent = extent(section);
    return extent != null && extent.mayMeet(range);
  }

  private @Nullable Extent extent(Section section) {
    for (Extent extent : extents) {
      if (extent.section().equals(section)) {
        return extent;
      }
    }
    return null;
  }

  /** Returns this with one more piece, which holds what some steps did. */
  StagedWrites withPiece(int firstStep, int lastStep, Collection<Extent> reach, Size added) {
    var all = new LinkedHashMap<Section, Extent>();
    for (Extent extent : Iterables.concat(extents, reach)) {
      all.merge(
          extent.section(), extent, (one, other) -> one.with(other.lowest()).with(other.highest()));
    }
    return new StagedWrites(
        database,
        scratch,
        pieces + 1,
        firstPiece,
        Math.min(lowestStep, firstStep),
        Math.max(highestStep, lastStep),
        undone,
        List.copyOf(all.values()),
        new Size(
            size.writtenBytes() + added.writtenBytes(),
            size.replacedBytes() + added.replacedBytes(),
            size.onlyDeletes() && added.onlyDeletes()),
        null);
  }

  /** Returns this without what steps after the given one did. */
  public StagedWrites undoneAfter(int step) {
    var kept = new ArrayList<>(undone);
    kept.removeIf(undo -> undo.afterStep() >= step);
    kept.add(new Undo(step, pieces));
    return new StagedWrites(
        database,
        scratch,
        pieces,
        firstPiece,
        lowestStep,
        step,
        List.copyOf(kept),
        extents,
        size,
        null);
  }

  /** Returns this with its writes set aside, to be made again in a new schema. */
  public StagedWrites withWritesSetAside() {
    return new StagedWrites(
        database,
        scratch,
        pieces,
        pieces,
        lowestStep,
        highestStep,
        undone,
        extents,
        Size.NONE,
        null);
  }

  /** Returns this with the writes that were last set aside, which began at the piece. */
  public StagedWrites withWritesFrom(int piece) {
    return new StagedWrites(
        database, scratch, pieces, piece, lowestStep, highestStep, undone, extents, size, null);
  }

  /** Returns this, committed, with its rows below a stored key in their tables. */
  public StagedWrites drainedTo(Bytes key) {
    return new StagedWrites(
        database, scratch, pieces, firstPiece, lowestStep, highestStep, undone, extents, size, key);
  }

  boolean isUndone(RowVersion.Origin origin) {
    // Of the rollbacks since the version's piece, the first goes furthest back.
    int low = 0;
    int high = undone.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (undone.get(middle).beforePiece() > origin.piece()) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low < undone.size() && origin.step() > undone.get(low).afterStep();
  }

  boolean isWrite(RowVersion version) {
    return version.written() && version.origin().piece() >= firstPiece;
  }
}
