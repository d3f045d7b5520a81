package io.anabranch.shard;

import io.anabranch.base.Bytes;
import io.anabranch.base.Failpoints;
import io.anabranch.base.LargeWork;
import io.anabranch.base.Scheduler;
import io.anabranch.base.Wire;
import io.anabranch.base.budget.Priority;
import io.anabranch.raft.DamagedStateException;
import io.anabranch.raft.StateMachine;
import io.anabranch.raft.StateMachine.HandoverCause;
import io.anabranch.shard.leader.Leader;
import io.anabranch.shard.query.MemoryAccount;
import io.anabranch.shard.role.BuildQuorum;
import io.anabranch.shard.state.ShardCommand;
import io.anabranch.shard.state.ShardCommand.Transactional;
import io.anabranch.shard.state.Trees;
import io.anabranch.shard.switching.DigestComparison;
import io.anabranch.shard.term.DiskWatch;
import io.anabranch.shard.term.ShardTerm;
import io.anabranch.store.Batch;
import io.anabranch.store.Storage;
import io.anabranch.store.Store;
import io.anabranch.store.StoreException;
import io.anabranch.store.TreeId;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Applies a shard's log to its store, in as few batches as it can, and takes and installs copies.
 */
final class ShardMachine implements StateMachine<Long> {
  private static final Logger LOG = LoggerFactory.getLogger(ShardMachine.class);
  private static final Duration DISK_RETRY = Duration.ofSeconds(1);

  /** A replica that is behind stops after so much, to bound a batch and to let other tasks run. */
  private static final long BYTES_PER_TASK = 2 << 20;

  private static final long NANOS_PER_TASK = Duration.ofMillis(10).toNanos();

  /** A longer command holds very large rows, and is applied in the node's turn for those. */
  private static final int LARGE_COMMAND_BYTES = 4 << 20;

  private record Proposal(Bytes encoded, ShardCommand command) {}

  private final Replica replica;
  private final StoreFolders folders;
  private final Deque<Proposal> proposals = new ArrayDeque<>();
  private final EarlyPieces earlyPieces;
  private final FetchAhead fetchAhead;
  private volatile boolean stalled;
  private boolean lacksBuild;

  ShardMachine(Replica replica, StoreFolders folders) {
    this.replica = replica;
    this.folders = folders;
    this.earlyPieces = new EarlyPieces(replica);
    this.fetchAhead = new FetchAhead(replica);
  }

  void proposing(Bytes encoded, ShardCommand command) {
    proposals.add(new Proposal(encoded, command));
    replica
        .applier()
        .drafts()
        .proposing(command, encoded.length(), replica.stagingLimits().sliceCost());
  }

  boolean stalled() {
    return stalled;
  }

  boolean waitsForBuild() {
    return stalled && lacksBuild;
  }

  /** Looks again at a command that was waiting for trees. */
  void retry() {
    if (stalled) {
      stalled = false;
      replica.raft().resume();
    }
  }

  @Override
  public long appliedIndex() {
    return replica.store().appliedIndex();
  }

  @Override
  public @Nullable CompletableFuture<?> workAhead(List<Command> commands) {
    Command next = commands.getFirst();
    if (!replica.loaded() || next.data().length() > LARGE_COMMAND_BYTES) {
      return null;
    }
    CompletableFuture<?> written =
        earlyPieces.mayTake(next) ? earlyPieces.write(next.index(), peek(next.data())) : null;
    return written == null && fetchAhead.isDue(next)
        ? fetchAhead.start(commands, this::peek)
        : written;
  }

  @Override
  public boolean isCold() {
    return replica.isCold();
  }

  @Override
  public long readDelayNanos() {
    return replica.store().reads().delayNanos();
  }

  @Override
  public Backlog backlog() {
    Leader leader = replica.leader();
    return leader == null ? Backlog.NONE : leader.term().intake().backlog();
  }

  @Override
  public List<Long> apply(List<Command> commands) {
    if (!replica.loaded()) {
      return List.of();
    }
    var results = new ArrayList<Long>(commands.size());
    try {
      MemoryAccount.LARGE_ROWS.run(() -> {
        applyWhileAble(commands, results);
        return results;
      });
    } catch (StoreException e) {
      // What the failed batch did in memory must go with it.
      replica.store().discardBatch();
      replica.report(e);
      replica.reload();
      replica.loop().schedule(DISK_RETRY, () -> replica.raft().resume());
      results
          .subList(
              (int) commands.stream().filter(command -> command.index() <= appliedIndex()).count(),
              results.size())
          .clear();
    }
    if (!results.isEmpty()) {
      replica.role().applied();
    }
    return results;
  }

  private void applyWhileAble(List<Command> commands, List<Long> results) {
    Store store = replica.store();
    Batch shared = null;
    long lastIndex = 0;
    long bytes = 0;
    long start = replica.scheduler().nanos();
    for (Command logged : commands) {
      if (!results.isEmpty()
          && (bytes > BYTES_PER_TASK
              || earlyPieces.mayTake(logged)
              || fetchAhead.isDue(logged)
              || replica.scheduler().nanos() - start > NANOS_PER_TASK)) {
        break;
      }
      bytes += logged.data().length();
      if (logged.data().length() > LARGE_COMMAND_BYTES) {
        LargeWork.expect(logged.data().length());
      }
      ShardCommand command = earlyPieces.restOf(logged.index(), decode(logged.data()));
      boolean drafted = replica.applier().drafts().mayServe(command);
      if ((drafted || command instanceof ShardCommand.Advance) && shared != null) {
        shared.commit(lastIndex);
        shared = null;
      }
      if (command instanceof Transactional) {
        shared = shared == null ? store.batch() : shared;
        results.add(replica.applier().apply(store, shared, logged.index(), command));
        lastIndex = logged.index();
        if (drafted) {
          shared.commit(lastIndex);
          shared = null;
        }
        continue;
      }
      if (shared != null) {
        shared.commit(lastIndex);
        shared = null;
      }
      Set<TreeId> required = replica.applier().requires(command);
      if (!hasTrees(required)) {
        return;
      }
      replica.buildMarks().note(logged.index(), required);
      boolean noted = replica.digests().note(logged.index(), required, store, replica.role());
      Batch own = store.batch();
      results.add(replica.applier().apply(store, own, logged.index(), command));
      own.commit(logged.index());
      if (command instanceof ShardCommand.Switching) {
        replica.pauseBuilds();
      }
      replica.treesChanged();
      if (noted) {
        DigestComparison.afterUse(replica, logged.index(), this::term);
      } else if (command instanceof ShardCommand.Agreed agreed) {
        DigestComparison.against(replica, agreed);
      }
    }
    if (shared != null) {
      shared.commit(lastIndex);
    }
  }

  private Optional<ShardTerm> term() {
    return Optional.ofNullable(replica.leader()).map(Leader::term);
  }

  private boolean hasTrees(Set<TreeId> trees) {
    stalled = !Trees.ready(replica.store(), trees);
    if (stalled) {
      LOG.debug("Shard {} waits for trees {}", replica.shard(), trees);
      Failpoints.reach("switch.stalled");
      replica.unfinished().changed();
      lacksBuild = replica.store().forest().trees().keySet().containsAll(trees);
      replica.backlogWatch().stalled(trees);
      Trees.failure(replica.store(), trees).ifPresent(replica::refetch);
    }
    return !stalled;
  }

  private ShardCommand peek(Bytes data) {
    Proposal own = proposals.peek();
    return own != null && own.encoded().equals(data)
        ? own.command()
        : Wire.decode(ShardCommand.class, data);
  }

  private ShardCommand decode(Bytes data) {
    Proposal own = proposals.peek();
    if (own != null && own.encoded().equals(data)) {
      return proposals.remove().command();
    }
    return Wire.decode(ShardCommand.class, data);
  }

  @Override
  public void startLeading(long term) {
    replica.startLeading(term);
  }

  @Override
  public CompletableFuture<Boolean> beforeHandOver(HandoverCause cause) {
    Leader leader = replica.leader();
    return leader == null ? CompletableFuture.completedFuture(true) : leader.beforeHandOver(cause);
  }

  @Override
  public void stopLeading() {
    replica.stopLeading();
    proposals.clear();
    replica.applier().drafts().clear();
  }

  @Override
  public boolean allowsSharedReads() {
    Leader leader = replica.leader();
    return leader != null && leader.term().agreement().allowsProduction();
  }

  @Override
  public boolean shortOfDisk() {
    return replica.disks().isShort();
  }

  @Override
  public int unfinishedWork() {
    return replica.unfinished().count() + replica.versions().arrival().unfinishedWork();
  }

  @Override
  public boolean onlyBuilds() {
    return replica.unfinished().onlyBuilds() && replica.versions().arrival().unfinishedWork() == 0;
  }

  @Override
  public boolean needsWorkToServe() {
    return replica.role().switchQuorum() == BuildQuorum.SERVING_REPLICA;
  }

  @Override
  public boolean awaitsFirstCopy() {
    return replica.role().awaitsFirstCopy();
  }

  @Override
  public boolean wantsSnapshot() {
    return replica.role().wantsSnapshot() || replica.catchUp().wantsSnapshot();
  }

  @Override
  public Priority snapshotPriority() {
    return replica.catchUp().wantsSnapshot() ? Priority.AWAITED : replica.role().snapshotPriority();
  }

  @Override
  public @Nullable String waiting() {
    return replica.role().waiting();
  }

  @Override
  public long durableIndex() {
    try {
      return replica.store().durableIndex();
    } catch (StoreException e) {
      replica.report(e);
      return 0;
    }
  }

  @Override
  public void flush() {
    replica.store().flush();
  }

  @Override
  public long checkpoint(Path folder) {
    try {
      return replica.store().checkpoint(folder);
    } catch (StoreException e) {
      throw forRaft(e);
    }
  }

  @Override
  public long salvage(Path folder) {
    try {
      return replica.store().salvage(folder);
    } catch (StoreException e) {
      throw forRaft(e);
    }
  }

  @Override
  public void verify(Path checkpoint, Supplier<Priority> priority) {
    try {
      Storage.verify(checkpoint, replica.scheduler().budget(), priority);
    } catch (StoreException e) {
      throw forRaft(e);
    }
  }

  private static RuntimeException forRaft(StoreException fault) {
    return StoreException.isDamage(fault)
        ? new DamagedStateException(String.valueOf(fault.getMessage()), fault)
        : fault;
  }

  /** A longer log takes longer to send than the store, and must not be what fills the disk. */
  @Override
  public long logBytesForAbsentPeer() {
    return Math.min(
        folders.bytes(), (replica.store().freeDiskBytes() - DiskWatch.RESERVE_BYTES) / 4);
  }

  @Override
  public Room roomFor(long bytes) {
    // Only a voter's repair is worth the reserve, without which the node's other shards take no
    // write.
    long spared = replica.isVoter() ? 0 : DiskWatch.RESERVE_BYTES;
    return DiskWatch.roomFor(bytes, replica.store().freeDiskBytes() - spared, folders.bytes());
  }

  @Override
  public CompletableFuture<Void> clear() {
    return replaceStore(() -> {
      folders.deleteDamaged();
      return folders.adoptEmpty();
    });
  }

  @Override
  public CompletableFuture<Void> install(Path folder) {
    return replaceStore(() -> folders.adopt(folder));
  }

  private CompletableFuture<Void> replaceStore(Supplier<Store> opening) {
    Scheduler scheduler = replica.scheduler();
    return scheduler
        .offload(opening)
        .thenApplyAsync(
            installed -> {
              // The command that waited is in the past of the new store.
              stalled = false;
              return replica.replaceStore(installed);
            },
            replica.loop())
        .thenCompose(old ->
            scheduler.offload(() -> {
              old.abandon();
              folders.deleteOld();
              return old;
            }))
        .thenRunAsync(
            () ->
                LOG.info(
                    "Shard {} installed a snapshot at index {}", replica.shard(), appliedIndex()),
            replica.loop());
  }
}
