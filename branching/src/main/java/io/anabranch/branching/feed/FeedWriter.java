package io.anabranch.branching.feed;

import io.anabranch.base.Bytes;
import io.anabranch.base.Failpoints;
import io.anabranch.base.budget.Priority;
import io.anabranch.base.budget.Turns;
import io.anabranch.base.version.VersionGate;
import io.anabranch.branching.branch.Branch;
import io.anabranch.branching.log.LogEntry;
import io.anabranch.branching.log.LogEvent;
import io.anabranch.branching.log.LogRun;
import io.anabranch.branching.log.LogTail;
import io.anabranch.branching.mirror.BranchEntry;
import io.anabranch.branching.mirror.MirrorCommand;
import io.anabranch.branching.mirror.MirrorData;
import io.anabranch.branching.placement.ProductionTables;
import io.anabranch.branching.seed.SeedWatch;
import io.anabranch.model.row.RowChange;
import io.anabranch.net.CallException;
import io.anabranch.shard.role.BuildQuorum;
import io.anabranch.shard.state.Trees;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Turns production's entries into commands of the branch shard's log, each short enough for one
 * task of the loop. It is for the feeder's thread, during one term.
 */
final class FeedWriter {
  /** How long the mirror stays whole for a branch's switch that waited, so that it can swap. */
  private static final Duration TURN_OF_A_SWITCH = Duration.ofSeconds(2);

  private static final Duration SWITCH_POLL = Duration.ofMillis(5);

  private final MirrorHost host;
  private final SeedWatch watch;
  private final FeedCosts costs;
  private volatile boolean stopped;
  private CompletableFuture<Void> inFlight = CompletableFuture.completedFuture(null);
  private @Nullable CompletableFuture<Void> shadowsBuilt;
  private long turnEndsAtNanos;

  FeedWriter(MirrorHost host, SeedWatch watch, FeedCosts costs) {
    this.watch = watch;
    this.costs = costs;
    this.host = host;
    turnEndsAtNanos = host.scheduler().nanos();
  }

  /** Logs nothing from now on. Any thread. */
  void stop() {
    stopped = true;
  }

  /** Forgets the wait for shadows that a new seed replaces. */
  void reseeded() {
    shadowsBuilt = null;
  }

  /** Logs a command and waits until it is applied here. */
  void log(MirrorCommand command) {
    send(command);
    settle();
  }

  /** Logs a command, and waits only for the one before it. */
  void send(MirrorCommand command) {
    Bytes bytes = command.encode();
    CompletableFuture<Void> previous = inFlight;
    inFlight =
        CompletableFuture.completedFuture(bytes)
            .thenComposeAsync(this::propose, host.shard().loop());
    host.scheduler().await(previous);
  }

  /** Waits until all that was sent is applied here. */
  void settle() {
    CompletableFuture<Void> last = inFlight;
    inFlight = CompletableFuture.completedFuture(null);
    host.scheduler().await(last);
  }

  private CompletableFuture<Void> propose(Bytes command) {
    watch.logged(command.length());
    return stopped
        ? CompletableFuture.failedFuture(new CallException.NotLeader(null))
        : host.shard().propose(command);
  }

  /**
   * Applies the entries at the head of a list, and returns how many. That is none if the first must
   * wait.
   */
  int applySome(List<LogEntry> entries, CommitSizer sizer) {
    LogEntry first = entries.getFirst();
    if (!first.isCommit()) {
      // All of production's shards log such an event at once, and it changes every branch.
      Turns turns = host.scheduler().budget().turns();
      return turns.run(() -> Priority.AWAITED, () -> applyEvent(first)) ? 1 : 0;
    }
    MirrorData.Parts parts =
        host.onLoop(() -> Optional.ofNullable(host.data().parts())).orElse(null);
    int count = parts == null ? sendCommits(entries, sizer) : 0;
    if (count == 0) {
      return applyInParts(first, parts, sizer) ? 1 : 0;
    }
    settle();
    return count;
  }

  /** Sends the commits at the head of a list that fit one command, and returns how many. */
  int sendCommits(List<LogEntry> entries, CommitSizer sizer) {
    List<List<RowChange>> commits = sizer.fittingCommits(entries);
    if (!commits.isEmpty()) {
      shedFor(commits.stream().flatMap(List::stream).toList());
      send(new MirrorCommand.ApplyCommits(LogRun.of(entries.subList(0, commits.size()))));
    }
    return commits.size();
  }

  /** Sheds the branches that cannot pay for these changes. */
  private void shedFor(List<RowChange> changes) {
    for (MirrorCommand.Shed shed : costs.charge(changes)) {
      Failpoints.reach("feed.shedding");
      while (!logBetweenSwitches(shed, () -> true) && !stopped) {
        host.scheduler().sleep(SWITCH_POLL);
      }
    }
  }

  /** Has the branches rebuilt that were shed and can pay again. */
  void readmit() {
    for (MirrorCommand.Readmit readmit : costs.readmissions()) {
      Failpoints.reach("feed.readmitting");
      logBetweenSwitches(readmit, () -> true);
    }
  }

  /** Goes on from where an earlier try, or an earlier leader, left the commit. */
  private boolean applyInParts(
      LogEntry entry, MirrorData.@Nullable Parts begun, CommitSizer sizer) {
    LogTail commit = entry.tail();
    if (begun == null
        && !logBetweenSwitches(
            new MirrorCommand.BeginParts(commit, entry.previousChecksum()),
            this::mayHoldBranches)) {
      return false;
    }
    List<RowChange> changes = CommitSizer.changes(entry);
    for (int from = begun == null ? 0 : begun.changesApplied(); from < changes.size(); ) {
      int to = from + sizer.fittingChanges(changes.subList(from, changes.size()));
      shedFor(changes.subList(from, to));
      send(new MirrorCommand.ApplyPart(commit, from, changes.subList(from, to)));
      Failpoints.reach("feed.part-sent");
      from = to;
    }
    settle();
    return logBetweenSwitches(new MirrorCommand.EndParts(commit, changes.size()), this::beginTurn);
  }

  private boolean applyEvent(LogEntry entry) {
    Failpoints.reach("feed.at-event");
    BooleanSupplier due =
        switch (entry.event()) {
          case LogEvent.Marker(long cutId) -> () -> !pausesAt(cutId) || awaitSecured();
          case LogEvent.Swapped swapped -> () -> watch.allows(swapped) && takeBuiltShadows(swapped);
          case LogEvent.LargeBegun _ -> this::mayHoldBranches;
          case LogEvent.LargeEnded _ -> this::beginTurn;
          default -> () -> true;
        };
    // The last branch may have been dropped since the entry was read, and the mirror with it.
    return logBetweenSwitches(
        new MirrorCommand.ApplyEvent(entry.bytes(), VersionGate.allows(7) ? true : null),
        () -> host.data().mirror().tables() != null && due.getAsBoolean());
  }

  /**
   * Logs a command that may replace or hold a branch's trees, unless a switch is armed or the
   * condition fails. One task of the loop looks and proposes, so no switch arms in between.
   */
  private boolean logBetweenSwitches(MirrorCommand command, BooleanSupplier due) {
    Bytes bytes = command.encode();
    Optional<CompletableFuture<Void>> logged =
        host.onLoop(() ->
            !host.shard().switching() && due.getAsBoolean()
                ? Optional.of(propose(bytes))
                : Optional.empty());
    logged.ifPresent(host.scheduler()::await);
    return logged.isPresent();
  }

  private boolean pausesAt(long cutId) {
    return host.data().entries().stream()
        .map(BranchEntry::order)
        .anyMatch(order -> order != null && order.pause() && order.cutId() == cutId);
  }

  /** No later seed could bring back the rows of a pause. */
  private boolean awaitSecured() {
    watch.hurry();
    return host.data().isSecured();
  }

  private boolean takeBuiltShadows(LogEvent.Swapped swapped) {
    if (shadowsBuilt == null || shadowsBuilt.isCompletedExceptionally()) {
      ProductionTables tables = host.data().tables();
      shadowsBuilt =
          host.shard()
              .awaitTrees(
                  tables.findPending(swapped.switchId()).map(tables::treesOf).orElse(Set.of()),
                  BuildQuorum.SERVING_REPLICA);
    }
    boolean built = shadowsBuilt.state() == Future.State.SUCCESS;
    if (built) {
      shadowsBuilt = null;
    }
    return built;
  }

  private boolean beginTurn() {
    turnEndsAtNanos = host.scheduler().nanos() + TURN_OF_A_SWITCH.toNanos();
    return true;
  }

  /** Large commits that come back to back would otherwise keep a branch's DDL from ever ending. */
  private boolean mayHoldBranches() {
    return !host.data().isWhole()
        || host.scheduler().nanos() - turnEndsAtNanos >= 0
        || host.data().entries().stream().map(BranchEntry::branch).noneMatch(this::isAboutToSwap);
  }

  private boolean isAboutToSwap(@Nullable Branch branch) {
    return branch != null
        && branch.pending() != null
        && branch.pending().live()
        && Trees.complete(host.data().store(), branch.switchTrees());
  }
}
