package io.anabranch.shard;

import io.anabranch.base.Bytes;
import io.anabranch.base.Futures;
import io.anabranch.base.Loop;
import io.anabranch.base.Scheduler;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.base.Wire;
import io.anabranch.model.schema.TableId;
import io.anabranch.net.CallException;
import io.anabranch.net.Membership;
import io.anabranch.net.NodeId;
import io.anabranch.net.NodeKind;
import io.anabranch.net.Transport;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.protocol.Router;
import io.anabranch.protocol.SwitchRequests;
import io.anabranch.raft.RaftConfig;
import io.anabranch.raft.RaftException;
import io.anabranch.raft.RaftGroup;
import io.anabranch.raft.RaftOpener;
import io.anabranch.shard.exec.Cursors;
import io.anabranch.shard.exec.FollowerQueries;
import io.anabranch.shard.exec.ScanQueue;
import io.anabranch.shard.leader.Leader;
import io.anabranch.shard.role.BuildQuorum;
import io.anabranch.shard.role.ShardHost;
import io.anabranch.shard.role.ShardRole;
import io.anabranch.shard.role.Wholeness;
import io.anabranch.shard.state.Applier;
import io.anabranch.shard.state.ShardCommand;
import io.anabranch.shard.state.ShardState;
import io.anabranch.shard.state.SwitchRecord;
import io.anabranch.shard.state.TreeDigests;
import io.anabranch.shard.state.Versions;
import io.anabranch.shard.term.DiskWatch;
import io.anabranch.shard.term.LeadersLimit;
import io.anabranch.shard.term.LocalShard;
import io.anabranch.shard.term.PeerRequests;
import io.anabranch.shard.term.StagingLimits;
import io.anabranch.store.Store;
import io.anabranch.store.StoreException;
import io.anabranch.store.TreeId;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One replica's parts, as its role and its leader reach them. */
final class Replica implements ShardHost, LocalShard {
  static final String RAFT_FOLDER = "raft";
  private static final Logger LOG = LoggerFactory.getLogger(Replica.class);

  private static final int SHORT_COMMAND_BYTES = 256;
  private static final Duration DISK_WATCH_INTERVAL = Duration.ofMillis(500);

  private final ShardConfig config;
  private final Transport transport;
  private final Scheduler scheduler;
  private final Loop loop;
  private final Router router;

  private final ShardState state = new ShardState();
  private final TreeDigests digests;
  private final UnfinishedWork unfinished = new UnfinishedWork(this);
  private final CatchUp catchUp;
  private final BacklogWatch backlogWatch;
  private final Versions versions = new Versions();
  private final LeadersLimit leadersLimit = new LeadersLimit();
  private final ShardMachine machine;
  private final DiskWatch disks;
  private final LeaderQueries leaderQueries;
  private final ScanQueue scans = new ScanQueue(this);
  private final Cursors cursors = new Cursors(this);
  private final FollowerQueries followerQueries = new FollowerQueries(this, scans, this::loaded);
  private final StoreFolders folders;
  private volatile Store store;
  private BuildMarks buildMarks;
  private volatile @Nullable RaftGroup<Long> raft;
  private volatile @Nullable Leader leader;
  private volatile @Nullable String embargo;
  private @Nullable ShardRole role;
  private @Nullable Applier applier;
  private boolean holdsDamaged;
  private boolean loaded;

  Replica(
      ShardConfig config,
      Transport transport,
      Scheduler scheduler,
      Loop loop,
      StoreFolders folders) {
    this.config = config;
    this.transport = transport;
    this.scheduler = scheduler;
    this.loop = loop;
    this.router = new Router(transport, scheduler, config.replicas());

    this.digests =
        new TreeDigests(
            task ->
                scheduler.offload(() -> {
                  task.run();
                  return true;
                }),
            DigestFiles.of(config.folder(), config.kind()));
    this.leaderQueries = new LeaderQueries(scheduler);
    this.disks = new DiskWatch(config.membership().voters().size());
    this.folders = folders;
    if (config.kind() == NodeKind.BRANCH_SHARD) {
      folders.takeBackOutvoted();
    }
    this.store = folders.open();
    this.buildMarks = new BuildMarks(store);
    this.catchUp = new CatchUp(scheduler::nanos);
    this.backlogWatch = new BacklogWatch(this, catchUp);
    this.holdsDamaged = folders.holdsDamaged();
    this.machine = new ShardMachine(this, folders);
  }

  /** Runs on the loop, so that nothing else meets a replica that is half made. */
  void start(Function<ShardHost, ShardRole> roles, RaftOpener opener) {
    ShardRole made = roles.apply(this);
    role = made;
    try {
      open(made, opener);
    } catch (RuntimeException e) {
      made.close();
      throw e;
    }
  }

  private void open(ShardRole role, RaftOpener opener) {
    applier =
        new Applier(
            state,
            role,
            digests,
            versions,
            task ->
                scheduler()
                    .offload(() -> {
                      task.run();
                      return true;
                    }));
    loadOrSetAside();
    watchDisk();
    expireVersions();
    var raftConfig =
        new RaftConfig(
            config.folder().resolve(RAFT_FOLDER),
            config.shard(),
            transport.self(),
            config.membership(),
            config.preference(),
            config.founded(),
            config.notaries(),
            config.tuning());
    raft = opener.open(raftConfig, transport, scheduler, loop, machine);
    if (folders.isDoubted()) {
      raft.doubt("under the last release, its trees differed from those of a majority")
          .thenRun(() -> scheduler.offload(folders::endDoubt));
    }
  }

  /** Opening a store reads only some of its records, so damage to the others shows here. */
  private void loadOrSetAside() {
    try {
      load();
    } catch (StoreException e) {
      if (!StoreException.isDamage(e)) {
        throw e;
      }
      store.abandon();
      adopt(folders.replaceDamaged(e));
      load();
      holdsDamaged = true;
    }
  }

  /** Makes memory agree with the store again, after a batch has failed. */
  void reload() {
    try {
      load();
    } catch (StoreException e) {
      // Memory holds only some of the records, so it must answer nobody until it is loaded again.
      stopLeading();
      report(e);
    }
  }

  /** Returns whether memory holds all of the store's records. */
  boolean loaded() {
    return loaded;
  }

  private void watchStore() {
    if (store.takeSuspicion()) {
      inspect();
    }
    if (disks.isAboveFloor() && (!loaded || storeIsWedged())) {
      raft().rewind("its store stopped when the disk failed");
    }
  }

  /** Going back helps if a read error has passed, and a peer's snapshot helps if it has not. */
  private boolean storeIsWedged() {
    try {
      return store.wedged();
    } catch (StoreException e) {
      if (damage() == null) {
        report(e);
      }
      return true;
    }
  }

  private void watchDisk() {
    disks.look(store.freeDiskBytes());
    if (disks.isShort()) {
      peers().forEach(peer -> transport.send(peer, shard(), new PeerRequests.ShortOfDisk()));
    }
    if (raft != null) {
      watchStore();
    }
    if (holdsDamaged && raft != null && raft.status().caughtUp() && store.appliedIndex() > 0) {
      holdsDamaged = false;
      scheduler.offload(folders::deleteDamaged);
    }
    loop.schedule(DISK_WATCH_INTERVAL, this::watchDisk);
  }

  private void expireVersions() {
    versions.tick(disks.isShort());
    versions.arrival().tick(isVoter(), voters().size());
    loop.schedule(Versions.TICK, this::expireVersions);
  }

  private void load() {
    loaded = false;
    versions.clear();
    store.onProgress(() -> {
      versions().storeChanged();
      treesChanged();
    });
    state.load(store);
    versions.writers().startAt(store.appliedIndex(), state.stamp());
    role().load();
    pauseBuilds();
    unfinished.changed();
    loaded = true;
  }

  /** Returns the store that was replaced. */
  Store replaceStore(Store installed) {
    Store old = store;
    adopt(installed);
    reload();
    if (!isVoter()) {
      versions.arrival().filledAt(state.stamp());
    }
    return old;
  }

  /** Any thread. */
  boolean isVoter() {
    return voters().contains(transport.self());
  }

  private void adopt(Store installed) {
    store = installed;
    digests.clear();
    buildMarks = new BuildMarks(installed);
    catchUp.forgetSnapshot();
  }

  void startLeading(long term) {
    if (!loaded) {
      // The rewind that is due ends this term.
      return;
    }
    leader = new Leader(term, this, scans, cursors);
    if (config.kind() == NodeKind.PRODUCTION_SHARD && !state.logsOrigins()) {
      leader.term().propose(new ShardCommand.LogOrigins());
    }
    leaderQueries.startLeading(term);
    role().startLeading();
    unfinished.changed();
  }

  void stopLeading() {
    Leader ending = leader;
    if (ending != null) {
      leader = null;
      leaderQueries.stopLeading();
      ending.stop();
      role().stopLeading();
      unfinished.changed();
    }
  }

  /** Stops the builds of the switches that are paused, and lets all others go on. */
  void pauseBuilds() {
    Set<TreeId> trees = new HashSet<>();
    state
        .switches()
        .forEach((id, switches) -> {
          for (SwitchRecord record : switches.active()) {
            if (record.phase() == SwitchRequests.Phase.PAUSED) {
              trees.addAll(
                  Objects.requireNonNull(role().database(id)).switchTrees(record.activePlan()));
            }
          }
        });
    store.pauseBuilds(trees);
  }

  void treesChanged() {
    machine.retry();
    unfinished.changed();
    Leader present = leader;
    if (present != null) {
      present.treesChanged();
    }
  }

  @Nullable Leader leader() {
    return leader;
  }

  /** Returns whether the next command waits for trees. */
  @Override
  public boolean stalled() {
    return machine.stalled();
  }

  /** Returns whether it waits for trees that are being built, as opposed to copied. */
  boolean waitsForBuild() {
    return machine.waitsForBuild();
  }

  long storeBytes() {
    return folders.bytes();
  }

  CatchUp catchUp() {
    return catchUp;
  }

  BacklogWatch backlogWatch() {
    return backlogWatch;
  }

  BuildMarks buildMarks() {
    return buildMarks;
  }

  Optional<NodeId> knownLeader() {
    return Optional.ofNullable(raft).map(opened -> opened.status().leader());
  }

  UnfinishedWork unfinished() {
    return unfinished;
  }

  LeaderQueries leaderQueries() {
    return leaderQueries;
  }

  Applier applier() {
    return Objects.requireNonNull(applier);
  }

  void setEmbargo(@Nullable String reason) {
    embargo = reason;
  }

  @Override
  public @Nullable String embargo() {
    return embargo;
  }

  @Override
  public int shard() {
    return config.shard();
  }

  @Override
  public Loop loop() {
    return loop;
  }

  @Override
  public Scheduler scheduler() {
    return scheduler;
  }

  @Override
  public Store store() {
    return store;
  }

  @Override
  public Path folder() {
    return config.folder().resolve("role");
  }

  @Override
  public ShardRole role() {
    return Objects.requireNonNull(role);
  }

  @Override
  public ShardState state() {
    return state;
  }

  FollowerQueries followerQueries() {
    return followerQueries;
  }

  Cursors cursors() {
    return cursors;
  }

  @Override
  public Versions versions() {
    return versions;
  }

  @Override
  public LeadersLimit leadersLimit() {
    return leadersLimit;
  }

  @Override
  public StagingLimits stagingLimits() {
    return config.stagingLimits();
  }

  @Override
  public DiskWatch disks() {
    return disks;
  }

  @Override
  public TreeDigests digests() {
    return digests;
  }

  @Override
  public RaftGroup<Long> raft() {
    return Objects.requireNonNull(raft);
  }

  @Override
  public Router router() {
    return router;
  }

  @Override
  public List<NodeId> peers() {
    return membership().votersBut(transport.self());
  }

  @Override
  public List<NodeId> voters() {
    return membership().voters();
  }

  Membership membership() {
    RaftGroup<Long> opened = raft;
    return opened == null ? config.membership() : opened.membership();
  }

  @Override
  public Transport transport() {
    return transport;
  }

  @Override
  public void proposing(Bytes encoded, ShardCommand command) {
    machine.proposing(encoded, command);
  }

  @Override
  public SqlException report(Throwable failure) {
    Throwable cause = Futures.cause(failure);
    if (cause instanceof SqlException error) {
      return error;
    }
    LOG.error("Shard {} failed", shard(), cause);
    if (!(cause instanceof StoreException fault)) {
      return new SqlException(
          SqlState.INTERNAL_ERROR, "internal error on shard " + shard() + ": " + cause);
    }
    SqlState sqlState =
        switch (fault.kind()) {
          case DAMAGED -> {
            refetch(String.valueOf(fault.getMessage()));
            yield SqlState.DATA_CORRUPTED;
          }
          case DISK_FULL -> SqlState.DISK_FULL;
          case INPUT_OUTPUT -> SqlState.IO_ERROR;
        };
    return new SqlException(
        sqlState, "the disk of shard " + shard() + " failed: " + fault.getMessage());
  }

  @Override
  public CompletableFuture<Void> propose(Bytes command) {
    return asLeader(present -> present.term().proposeForRole(command));
  }

  @Override
  public boolean isCommitting(DatabaseId database, TableId table) {
    return state.isCommitting(database, table);
  }

  @Override
  public OptionalLong snapshotBytes() {
    RaftGroup<Long> opened = raft;
    return opened == null ? OptionalLong.empty() : opened.snapshotBytes();
  }

  @Override
  public CompletableFuture<Boolean> logLacks(Predicate<Bytes> sought) {
    return raft()
        .lacks(data ->
            data.length() <= SHORT_COMMAND_BYTES
                && Wire.decode(ShardCommand.class, data) instanceof ShardCommand.ForRole forRole
                && sought.test(forRole.command()));
  }

  @Override
  public CompletableFuture<Void> confirmLeadership() {
    return asLeader(present -> present.term().confirm());
  }

  @Override
  public CompletableFuture<Void> awaitTrees(Set<TreeId> trees, BuildQuorum quorum) {
    return asLeader(present -> present.awaitTrees(trees, quorum));
  }

  @Override
  public boolean switching() {
    Leader present = leader;
    return present != null
        ? present.switching()
        : state.switches().values().stream().anyMatch(switches -> switches.armed() != null);
  }

  @Override
  public void retryApply() {
    treesChanged();
  }

  @Override
  public void refetch(String reason) {
    raft().damaged(reason);
  }

  @Override
  public void discard(String reason) {
    // Only a replica that could lend its store may outvote another.
    digests.abstain();
    scheduler.offload(() -> folders.markDiscarded(reason)).thenRun(() -> raft().refetch(reason));
  }

  @Override
  public void inspect() {
    raft().inspect();
  }

  @Override
  public @Nullable String damage() {
    return raft().status().damage();
  }

  @Override
  public boolean inGroup() {
    return raft().status().leader() != null;
  }

  @Override
  public long startTerm() {
    return raft().history().startTerm();
  }

  @Override
  public Wholeness wholeness() {
    Leader present = leader;
    return present == null ? Wholeness.UNKNOWN : present.term().agreement().wholeness();
  }

  private CompletableFuture<Void> asLeader(Function<Leader, CompletableFuture<?>> work) {
    Leader present = leader;
    if (present == null) {
      return CompletableFuture.failedFuture(new CallException.NotLeader(raft().status().leader()));
    }
    CompletableFuture<?> working = work.apply(present);
    var result = new CompletableFuture<Void>();
    working.whenComplete((_, failure) -> {
      if (failure == null) {
        result.complete(null);
      } else if (Futures.cause(failure) instanceof RaftException refusal
          && refusal.surelyNotCommitted()) {
        result.completeExceptionally(new CallException.NotLeader(raft().status().leader()));
      } else {
        result.completeExceptionally(
            new CallException.OutcomeUnknown("the replica stopped leading"));
      }
    });
    return result;
  }
}
