package io.anabranch.shard.exec;

import com.google.common.collect.Lists;
import io.anabranch.base.Bytes;
import io.anabranch.model.row.RowChange;
import io.anabranch.model.schema.ForeignKey;
import io.anabranch.shard.keys.Duties;
import io.anabranch.shard.keys.Duty;
import io.anabranch.shard.keys.Link;
import io.anabranch.shard.staging.RowVersion;
import io.anabranch.shard.staging.StagedRows;
import io.anabranch.shard.staging.StagedWrites;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Works out the duties of unlisted keys anew, from the net change of each row that a transaction
 * has written.
 */
final class WrittenRows {
  private static final int ROWS_PER_SLICE = 256;
  private static final long BYTES_PER_SLICE = 1 << 20;

  private final RunningStep step;
  private final List<Link> links;
  private final Iterator<List<RowChange>> inMemory;
  private @Nullable Bytes nextStaged;

  WrittenRows(RunningStep step, List<Link> links) {
    this.step = step;
    this.links = links;
    this.inMemory = Lists.partition(step.transaction.writes().changes(), ROWS_PER_SLICE).iterator();
    this.nextStaged = step.transaction.staging().writes() == null ? null : Bytes.EMPTY;
  }

  /** Queues the duties of some more rows. Returns false if there are none. */
  boolean queueSome() {
    StagedWrites staged = step.transaction.staging().writes();
    if (inMemory.hasNext()) {
      inMemory.next().forEach(this::queue);
    } else if (staged != null && nextStaged != null) {
      StagedRows.Slice slice =
          new StagedRows(staged, step.term.shard().store())
              .slice(nextStaged, ROWS_PER_SLICE, BYTES_PER_SLICE, false);
      nextStaged = slice.next();
      for (StagedRows.History row : slice.rows()) {
        RowVersion latest = row.versions().getLast();
        queue(new RowChange(row.table(), row.key(), latest.before(), latest.after()));
      }
    } else {
      return false;
    }
    return true;
  }

  private void queue(RowChange change) {
    int number = step.transaction.step();
    Duties duties = step.transaction.duties();
    for (Link link : links) {
      Bytes vacated = link.vacated(change);
      if (vacated != null) {
        duties.add(
            new Duty.Vacated(
                number,
                link.reference(),
                change.key(),
                vacated,
                ForeignKey.Action.NO_ACTION,
                List.of()));
      }
      if (link.newlyWanted(change) != null) {
        duties.add(new Duty.Wanted(number, link.reference(), change.key()));
      }
    }
  }
}
