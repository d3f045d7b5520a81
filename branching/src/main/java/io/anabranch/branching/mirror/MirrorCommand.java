package io.anabranch.branching.mirror;

import io.anabranch.base.Bytes;
import io.anabranch.base.Wire;
import io.anabranch.base.WireTag;
import io.anabranch.branching.branch.Overdraft;
import io.anabranch.branching.branch.Rules;
import io.anabranch.branching.legacy.NotedUpdates;
import io.anabranch.branching.log.FeedRequests;
import io.anabranch.branching.log.LogRun;
import io.anabranch.branching.log.LogTail;
import io.anabranch.model.change.SchemaChange;
import io.anabranch.model.row.RowChange;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.protocol.KeylessUpdate;
import io.anabranch.protocol.OwnWriteRequests;
import io.anabranch.store.FreezeId;
import io.anabranch.store.TreeId;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What a branch shard logs, besides transactions and switches. Applying one twice does no harm. */
public sealed interface MirrorCommand {
  /** Changes the rules by which all later entries are applied. */
  @WireTag(0x6be25d)
  record Upgrade(Rules rules) implements MirrorCommand {}

  /** Keeps or releases the mirror. */
  @WireTag(0x2523ac)
  record Want(long step, boolean wanted) implements MirrorCommand {}

  /**
   * Starts a new generation, with the schema changes that the old one missed.
   *
   * @param keepsArrived true if an old one that lacks tables goes on answering from the others
   */
  @WireTag(0xa9b497)
  record BeginSeed(
      FeedRequests.Checkpoint checkpoint,
      NavigableMap<Long, SchemaChange> history,
      @Nullable Boolean keepsArrived)
      implements MirrorCommand {}

  /** Makes the copied files the mirror. */
  @WireTag(0x740e87)
  record AdoptSeed(long generation) implements MirrorCommand {}

  /** Notes that a majority of the replicas has the adopted seed. */
  @WireTag(0x5ec4ed)
  record SeedSecured(long generation) implements MirrorCommand {}

  /** Notes that production's log has ceased to continue the mirror, or does so again. */
  @WireTag(0xd1fe26)
  record Diverged(boolean diverged) implements MirrorCommand {}

  /** Notes that the production shard lacks work that it shared with another, or no longer does. */
  @WireTag(0xd1fe27)
  record Torn(boolean torn) implements MirrorCommand {}

  /** Keeps entries that cannot be applied yet, so that production may trim them. */
  @WireTag(0xc811ad)
  record Spool(LogRun run) implements MirrorCommand {}

  /** Applies production's commits. */
  @WireTag(0x9baa56)
  record ApplyCommits(LogRun run) implements MirrorCommand {}

  /** Starts on a commit that is too costly here for one command. It follows the given checksum. */
  @WireTag(0x6d21f3)
  record BeginParts(LogTail commit, long previousChecksum) implements MirrorCommand {}

  /** Applies some of that commit's changes, the first of which has the given index. */
  @WireTag(0x18c7b5)
  record ApplyPart(LogTail commit, int from, List<RowChange> changes) implements MirrorCommand {}

  /** Moves the mirror past that commit, if so many of its changes are applied. */
  @WireTag(0xb4e069)
  record EndParts(LogTail commit, int changes) implements MirrorCommand {}

  /**
   * Applies one of production's events other than a commit.
   *
   * @param computes true from version 7: a new branch computes its rows on each read, and the
   *     mirror's shadows keep indexes
   */
  @WireTag(0x88dc5a)
  record ApplyEvent(Bytes entry, @Nullable Boolean computes) implements MirrorCommand {}

  /** Feeds a held branch from the trees that were built for it. */
  @WireTag(0xa538e3)
  record CaughtUp(DatabaseId branch, Set<TreeId> trees) implements MirrorCommand {}

  /** Replaces each of a branch's interim tables whose built trees are all among these. */
  @WireTag(0x4b17e2)
  record Built(DatabaseId branch, Set<TreeId> trees) implements MirrorCommand {}

  /**
   * Leaves an order for a coming cut. Only one that starts the branch names it.
   *
   * @param closed true if an {@link Open} will follow, which 0.2.0 did not send
   */
  @WireTag(0xfc2471)
  record Order(
      DatabaseId branch,
      long step,
      @Nullable String name,
      BranchEntry.CutOrder order,
      @Nullable Boolean closed)
      implements MirrorCommand {}

  /**
   * Takes a step back in time, unless the branch has left that freeze. This command alone must be
   * logged only once, so no leader goes on from another's steps.
   */
  @WireTag(0xbac047)
  record Rewind(DatabaseId branch, FreezeId freeze, RewindStep step) implements MirrorCommand {}

  /** Lets clients find a branch that has started. */
  @WireTag(0x3e91d4)
  record Open(DatabaseId branch) implements MirrorCommand {}

  /** Changes the names by which clients find branches. */
  @WireTag(0x72c5e8)
  record Rename(Map<DatabaseId, String> names) implements MirrorCommand {}

  /** Moves a slice of a branch's hidden keys. Only logs of 0.3.0 hold it. */
  @WireTag(0x83f1c9)
  record MoveKeys(DatabaseId branch) implements MirrorCommand {}

  /** Makes leaders refuse a branch's writes, or take them again. */
  @WireTag(0x10c4ed)
  record Lock(DatabaseId branch, long step, boolean locked) implements MirrorCommand {}

  /** Says that the shard has had all its locks since it started in this term. From version 7. */
  @WireTag(0x10c4c7)
  record LocksChecked(long startTerm) implements MirrorCommand {}

  /** Holds a branch at its P, and stops feeding the trees that only it needs. */
  @WireTag(0x5bed03)
  record Shed(DatabaseId branch, Overdraft overdraft) implements MirrorCommand {}

  /** Lets a branch that was shed build its trees again. */
  @WireTag(0x5bed04)
  record Readmit(DatabaseId branch) implements MirrorCommand {}

  /** Ends a pause. */
  @WireTag(0x69065b)
  record Resume(DatabaseId branch, long step) implements MirrorCommand {}

  /**
   * Discards a branch's own rows. Only logs of the released version hold it: a reset is a switch.
   */
  @WireTag(0x0989ad)
  record Reset(DatabaseId branch, long step) implements MirrorCommand {}

  /** What the logs of 0.2.0 and 0.3.0 hold in place of {@link NoteKeyless}. */
  @WireTag(0x5c41b7)
  record NoteUpdates(DatabaseId branch, List<NotedUpdates.Update> updates)
      implements MirrorCommand {}

  /** Remembers keyless updates that are about to commit on a branch. */
  @WireTag(0x7a1e11)
  record NoteKeyless(DatabaseId branch, List<KeylessUpdate> updates) implements MirrorCommand {}

  /** Remembers that a row of a migration tool's history is about to commit, on whichever shard. */
  @WireTag(0x7a1e12)
  record NoteHistory(DatabaseId branch, OwnWriteRequests.HistoryWrite write)
      implements MirrorCommand {}

  /**
   * Inserts a row into a branch's history of Flyway, if its rank is free. Only logs of 0.5.0 hold
   * it.
   */
  @WireTag(0x7a1e13)
  record Relist(DatabaseId branch, long schemaVersion, Bytes row) implements MirrorCommand {}

  /** Removes a branch for good. */
  @WireTag(0x7d0e23)
  record Drop(DatabaseId branch) implements MirrorCommand {}

  default Bytes encode() {
    return Wire.encode(MirrorCommand.class, this);
  }

  static MirrorCommand decode(Bytes bytes) {
    return Wire.decode(MirrorCommand.class, bytes);
  }
}
