package io.anabranch.branching.mirror;

import io.anabranch.branching.branch.Branch;
import io.anabranch.branching.branch.BranchDraft;
import io.anabranch.branching.log.LogEntry;
import io.anabranch.branching.log.LogEvent;
import io.anabranch.branching.log.LogTail;
import io.anabranch.branching.placement.ProductionTables;
import io.anabranch.branching.placement.Tables;
import io.anabranch.model.change.OnRead;
import io.anabranch.model.change.SchemaChange;
import io.anabranch.model.change.TableChange;
import io.anabranch.model.row.RowChange;
import io.anabranch.model.schema.Hidden;
import io.anabranch.protocol.SwitchPlan;
import io.anabranch.shard.txn.FeedDeletes;
import io.anabranch.store.Batch;
import io.anabranch.store.LogExtent;
import io.anabranch.store.RootWriter;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Applies the commands that bring production's change log into the mirror. */
final class MirrorFeed {
  private final MirrorData data;
  private final Reshaper reshaper;
  private final @Nullable FeedDeletes deletes;

  MirrorFeed(MirrorData data, Reshaper reshaper, @Nullable FeedDeletes deletes) {
    this.data = data;
    this.reshaper = reshaper;
    this.deletes = deletes;
  }

  void spool(Batch batch, List<LogEntry> entries) {
    LogTail received = data.feed().received();
    for (LogEntry entry : entries) {
      if (data.mirror().wanted() && entry.follows(received)) {
        entry.appendTo(batch);
        received = entry.tail();
      }
    }
    data.put(batch, new MirrorData.FeedPosition(data.feed().applied(), received));
  }

  void clearSpool(Batch batch) {
    LogExtent spool = data.store().logExtent();
    if (spool.first() <= spool.last()) {
      batch.trimLog(spool.last());
    }
  }

  boolean isNext(LogEntry entry) {
    return follows(entry, data.feed().applied());
  }

  private boolean follows(LogEntry entry, LogTail applied) {
    return isFed() && data.parts() == null && entry.follows(applied);
  }

  private boolean isFed() {
    return data.mirror().tables() != null && data.mirror().seed() == null;
  }

  void beginParts(Batch batch, MirrorCommand.BeginParts begin) {
    LogTail applied = data.feed().applied();
    if (!isFed()
        || data.parts() != null
        || begin.commit().position() != applied.position() + 1
        || begin.previousChecksum() != applied.checksum()) {
      return;
    }
    boolean wasWhole = data.isWhole();
    data.put(batch, new MirrorData.Parts(begin.commit(), 0));
    if (wasWhole) {
      reshaper.reshape(batch, reshaping -> reshaping.holdAll(applied, begin.commit()));
    }
  }

  void applyPart(Batch batch, MirrorCommand.ApplyPart part) {
    if (isNext(part)) {
      write(batch, part.commit(), part.changes());
      data.put(batch, new MirrorData.Parts(part.commit(), part.from() + part.changes().size()));
    }
  }

  void rehearsePart(RootWriter rows, MirrorCommand.ApplyPart part) {
    if (isNext(part)) {
      writeRows(rows, part.changes());
    }
  }

  private boolean isNext(MirrorCommand.ApplyPart part) {
    return isFed() && new MirrorData.Parts(part.commit(), part.from()).equals(data.parts());
  }

  void endParts(Batch batch, MirrorCommand.EndParts end) {
    if (isFed() && new MirrorData.Parts(end.commit(), end.changes()).equals(data.parts())) {
      data.forgetParts(batch);
      advance(batch, end.commit());
      if (data.isWhole()) {
        reshaper.reshape(batch, Reshaping::releaseAll);
      }
    }
  }

  void applyCommits(Batch batch, List<LogEntry> entries) {
    advance(batch, forEachNew(entries, (commit, changes) -> write(batch, commit, changes)));
  }

  void rehearseCommits(RootWriter rows, List<LogEntry> entries) {
    forEachNew(entries, (_, changes) -> writeRows(rows, changes));
  }

  /** Gives the commits that come next to a writer, and returns the last of them. */
  private LogTail forEachNew(List<LogEntry> entries, BiConsumer<LogTail, List<RowChange>> writer) {
    LogTail applied = data.feed().applied();
    for (LogEntry entry : entries) {
      if (follows(entry, applied)) {
        writer.accept(entry.tail(), ((LogEvent.Commit) entry.event()).changes());
        applied = entry.tail();
      }
    }
    return applied;
  }

  private void write(Batch batch, LogTail commit, List<RowChange> changes) {
    if (deletes != null) {
      deletes.add(commit.position(), changes);
    }
    writeRows(batch, changes);
  }

  /** A table that was lost stays empty, since a change needs the row that it replaces. */
  private void writeRows(RootWriter rows, List<RowChange> changes) {
    LostRows lost = data.lost();
    data.tables()
        .write(
            rows,
            lost.mirror()
                ? changes.stream().filter(change -> !lost.includes(change.table())).toList()
                : changes);
  }

  private void advance(Batch batch, LogTail applied) {
    MirrorData.FeedPosition feed = data.feed();
    if (applied.equals(feed.applied())) {
      return;
    }
    long received = feed.received().position();
    if (received > feed.applied().position()) {
      batch.trimLog(Math.min(received, applied.position()));
    }
    data.put(
        batch,
        new MirrorData.FeedPosition(
            applied, received > applied.position() ? feed.received() : applied));
  }

  void applyEvent(Batch batch, LogEntry entry, @Nullable Boolean computes) {
    if (!isNext(entry)) {
      return;
    }
    LogEvent event = entry.event();
    ProductionTables old = data.tables();
    LogTail before = data.feed().applied();
    boolean wasWhole = data.isWhole();
    advance(batch, entry.tail());
    reshaper.reshape(
        batch,
        reshaping -> {
          ProductionTables next =
              event instanceof LogEvent.BuildStarted started && computes != null
                  ? old.begin(started, reshaping.draft(), keeping(started.change()))
                  : old.after(event, reshaping.draft());
          reshaping.setTables(next);
          if (event instanceof LogEvent.Marker(long cutId)) {
            for (BranchEntry branch : List.copyOf(data.entries())) {
              // A cut inside a large commit is void, and no branch could stand at it.
              if (wasWhole && branch.order() != null && branch.order().cutId() == cutId) {
                obey(reshaping, branch, branch.order(), entry.tail(), next.current(), computes);
              }
            }
            passOrders(reshaping, cutId);
          } else if (event instanceof LogEvent.Swapped swapped) {
            ProductionTables.Shadow shadow = old.pending(swapped.switchId());
            data.remember(batch, old.version(), shadow.change());
            reshaping.context().claims().take(old.keptBy(shadow, data.store().forest()));
            reshaping.followAll(branch -> branch.follow(old, shadow, before, next.current()));
          } else if (event instanceof LogEvent.LargeBegun && wasWhole) {
            reshaping.holdAll(before, entry.tail());
          } else if (event instanceof LogEvent.LargeEnded && data.isWhole(next)) {
            reshaping.releaseAll();
          }
        });
  }

  /**
   * An index that the shadow keeps is lost to the old rows. So it keeps none while a branch may
   * need a copy of those.
   */
  private Tables.Keeping keeping(SchemaChange change) {
    boolean needsOldRows =
        data.branches().anyMatch(branch -> !branch.anchor().computesOnRead())
            || change.tables().stream().anyMatch(table -> isCostlyToUndo(change, table));
    return needsOldRows ? Tables.Keeping.NO_INDEX : Tables.Keeping.ANY_INDEX;
  }

  /** A table that is hidden or shown again is one that clients see dropped or created. */
  private static boolean isCostlyToUndo(SchemaChange change, TableChange table) {
    return table instanceof TableChange.Altered altered
        && !Hidden.is(altered.before())
        && !Hidden.is(altered.after())
        && change.inverseOf(altered).filter(back -> !OnRead.suits(back.rows())).isPresent();
  }

  /**
   * A branch that started at a void cut is made anew if it no longer stands where a new one would.
   */
  private static void obey(
      Reshaping reshaping,
      BranchEntry entry,
      BranchEntry.CutOrder order,
      LogTail marker,
      Tables mirror,
      @Nullable Boolean computes) {
    Branch branch = entry.branch();
    if (order.start()
        && (branch == null
            || branch.hold() != null
            || (!entry.isOpen() && branch.pending() != null)
            || branch.anchor().productionVersion() != mirror.schema().version())) {
      // The orders that start a branch closed are those of the releases that take shortcuts.
      branch =
          BranchDraft.unedited(
              reshaping.context(),
              mirror,
              SwitchPlan.Anchor.unedited(mirror.schema().version(), entry.closed(), computes));
    }
    reshaping.edit(
        (branch == null ? entry : entry.with(branch)).withoutOrder(),
        draft -> {
          if (order.start()) {
            draft.startAt(order.cutId(), marker);
          }
          if (order.pause()) {
            draft.pauseAt(order.cutId(), marker, mirror);
          }
        });
  }

  /**
   * Drops the orders whose markers can no longer come. The catalog sees that, and makes another
   * cut.
   */
  void passOrders(Reshaping reshaping, long cutId) {
    for (BranchEntry entry : List.copyOf(data.entries())) {
      if (entry.order() != null && entry.order().cutId() <= cutId) {
        reshaping.edit(entry.withoutOrder(), _ -> {});
      }
    }
  }
}
