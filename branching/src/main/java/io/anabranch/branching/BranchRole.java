package io.anabranch.branching;

import com.google.common.collect.Sets;
import io.anabranch.base.Bytes;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.base.budget.Priority;
import io.anabranch.branching.branch.Branch;
import io.anabranch.branching.branch.BranchDatabase;
import io.anabranch.branching.branch.BranchDraft;
import io.anabranch.branching.branch.ClashWatch;
import io.anabranch.branching.branch.FollowedRows;
import io.anabranch.branching.branch.Quota;
import io.anabranch.branching.branch.Rules;
import io.anabranch.branching.feed.FeedBudget;
import io.anabranch.branching.feed.Feeder;
import io.anabranch.branching.feed.MirrorHost;
import io.anabranch.branching.feed.ProductionLink;
import io.anabranch.branching.legacy.GuessingDatabase;
import io.anabranch.branching.mirror.BranchEntry;
import io.anabranch.branching.mirror.LostRows;
import io.anabranch.branching.mirror.MirrorCommand;
import io.anabranch.branching.mirror.MirrorData;
import io.anabranch.branching.mirror.MirrorMachine;
import io.anabranch.branching.past.Rewinder;
import io.anabranch.branching.seed.GuardedDatabase;
import io.anabranch.branching.seed.SeedCopier;
import io.anabranch.branching.seed.SeedWitness;
import io.anabranch.branching.support.Handlers;
import io.anabranch.branching.support.Waiters;
import io.anabranch.branching.verify.Verifier;
import io.anabranch.model.row.RowChange;
import io.anabranch.model.schema.TableId;
import io.anabranch.net.CallException;
import io.anabranch.net.NodeId;
import io.anabranch.net.Topology;
import io.anabranch.net.Transport;
import io.anabranch.protocol.BranchRequests;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.protocol.SwitchPlan;
import io.anabranch.protocol.sql.LostMirror;
import io.anabranch.shard.role.BuildQuorum;
import io.anabranch.shard.role.Database;
import io.anabranch.shard.role.FedRows;
import io.anabranch.shard.role.ShardHost;
import io.anabranch.shard.role.ShardRole;
import io.anabranch.shard.txn.FeedDeletes;
import io.anabranch.store.Batch;
import io.anabranch.store.RootEditor;
import io.anabranch.store.Snapshot;
import io.anabranch.store.Store;
import io.anabranch.store.TreeId;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A shard of the branch cluster: one mirror of its production shard, and every branch. */
public final class BranchRole implements ShardRole {
  /** What runs while this replica leads. */
  record Leadership(
      Feeder feeder,
      Verifier verifier,
      Quota quota,
      BuildWatch builds,
      FeedDeletes deletes,
      LockCheck locks,
      Rewinder rewinder) {}

  private record Decoded(Bytes bytes, MirrorCommand command) {}

  private static final Duration UPGRADE_RETRY = Duration.ofMillis(100);

  private final MirrorHost host;
  private final Transport transport;
  private final List<NodeId> catalog;
  private final ProductionLink production;
  private final FeedBudget budget;
  private final SeedCopier copier;
  private final Handlers handlers;
  private final ClashWatch clashes;
  private @Nullable MirrorData data;
  private @Nullable Leadership leadership;
  private @Nullable Decoded next;
  private volatile boolean awaitsFirstCopy;

  public BranchRole(ShardHost shard, Transport transport, Topology topology) {
    this(shard, transport, topology, FeedBudget.DEFAULT);
  }

  public BranchRole(ShardHost shard, Transport transport, Topology topology, FeedBudget budget) {
    this.budget = budget;
    this.transport = transport;
    catalog = topology.catalog();
    host = new MirrorHost(shard, this::data, new Waiters(shard.loop()));
    production = new ProductionLink(transport, shard.scheduler(), topology, shard.shard());
    copier = new SeedCopier(shard, transport, this::data, production, this::applied);
    handlers = new Handlers(shard, transport);
    clashes = new ClashWatch(shard.scheduler(), shard.loop(), shard::store, this::ledBranches);
    new BranchService(host, copier, clashes, this::leadership).register(handlers);
    new OwnWriteService(host).register(handlers);

    SeedWitness.register(handlers, shard, this::data);
  }

  private MirrorData data() {
    if (data == null) {
      throw new CallException.NotDelivered("the shard is starting");
    }
    return data;
  }

  private Leadership leadership() {
    if (leadership == null) {
      throw new CallException.NotLeader(null);
    }
    return leadership;
  }

  private List<Branch> ledBranches() {
    return leadership == null ? List.of() : data().branches().toList();
  }

  private MirrorMachine machine() {
    return new MirrorMachine(
        data(), host.shard()::isCommitting, leadership == null ? null : leadership.deletes());
  }

  @Override
  public int unfinishedWork() {
    Store store = data().store();
    return copier.unfinishedWork()
        + (hasLostRows() && !data().lost().isOfSomeTables() ? SeedCopier.WORK_OF_ALL_TABLES : 0)
        + (int)
            data()
                .branches()
                .flatMap(branch -> branch.targetTrees().stream())
                .filter(trees -> !trees.stream().allMatch(store::isComplete))
                .count();
  }

  @Override
  public boolean settled() {
    return copier.settled();
  }

  @Override
  public boolean mayLackTables() {
    return data().seedInParts() != null || data().lost().isOfSomeTables();
  }

  @Override
  public boolean lacksTables() {
    return !data().store().absentTrees().isEmpty() || data().lost().isOfSomeTables();
  }

  @Override
  public boolean hasLostRows() {
    LostRows lost = data().lost();
    return lost.mirror()
        || data().branches().anyMatch(branch -> lost.rowsOf(branch) || lost.hiddenKeysOf(branch));
  }

  @Override
  public boolean awaitsFirstCopy() {
    return awaitsFirstCopy;
  }

  @Override
  public void load() {
    data = new MirrorData(host.shard().store());
    if (leadership != null) {
      leadership.deletes().restart(lastFedPosition());
    }
    followMirror();
  }

  /** Returns the last position of which the mirror has any rows. */
  private long lastFedPosition() {
    MirrorData.Parts parts = data().parts();
    return (parts == null ? data().feed().applied() : parts.commit()).position();
  }

  private void followMirror() {
    copier.follow();
    awaitsFirstCopy = data().mirror().wanted() && data().mirror().tables() == null;
  }

  @Override
  public Map<DatabaseId, String> branchNames() {
    return data().entries().stream().collect(Collectors.toMap(BranchEntry::id, BranchEntry::name));
  }

  @Override
  public Set<DatabaseId> unlockedBranches() {
    return data().entries().stream()
        .filter(entry -> !entry.isLocked())
        .map(BranchEntry::id)
        .collect(Collectors.toSet());
  }

  @Override
  public long lastStep() {
    return data().entries().stream()
        .mapToLong(BranchEntry::step)
        .reduce(data().mirror().step(), Math::max);
  }

  @Override
  public @Nullable Database database(DatabaseId id) {
    Branch branch = data().branch(id);
    return branch == null
        ? null
        : copier.guard(
            GuardedDatabase.of(
                GuessingDatabase.of(
                    new BranchDatabase(branch, data().isWhole(), clashes),
                    branch,
                    data().history()),
                branch,
                data()),
            branch);
  }

  @Override
  public void requireAnswering(DatabaseId id) {
    Branch branch = data().branch(id);
    if (branch == null) {
      return;
    }
    if (data().rules() != Rules.BRANCH_KEYS) {
      throw new CallException.NotDelivered(
          "the branch's own writes are being converted after an upgrade");
    }
    if (data().lost().awaitsRowsOf(branch) && !data().lost().isOfSomeTables()) {
      throw new CallException.NotDelivered(LostMirror.REASON);
    }
    // A pause stands at a cut, and shards make none while one of them is torn.
    if (data().torn() && !branch.paused()) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "production shard %d has lost work that it shared with another shard, so this branch could show half of a transaction. It answers again when production does; run: anabranch status"
              .formatted(host.shard().shard()));
    }
  }

  @Override
  public Map<DatabaseId, Database> databases() {
    var databases = new HashMap<DatabaseId, Database>();
    for (BranchEntry entry : data().entries()) {
      Database database = database(entry.id());
      if (database != null) {
        databases.put(entry.id(), database);
      }
    }
    return databases;
  }

  @Override
  public long position(DatabaseId id) {
    Branch branch = data().branch(id);
    return branch == null ? 0 : data().applied(branch).position();
  }

  @Override
  public @Nullable FedRows followFeed(
      DatabaseId id, Database database, TableId table, Supplier<Snapshot> snapshot) {
    if (!FollowedRows.isFed(database, table)) {
      return null;
    }
    FeedDeletes deletes = leadership().deletes();
    Snapshot rows = snapshot.get();
    try {
      return new FollowedRows(
          database, table, rows, MirrorData.positionIn(rows), () -> present(id), deletes);
    } catch (RuntimeException e) {
      rows.close();
      throw e;
    }
  }

  private FollowedRows.Moment present(DatabaseId id) {
    return new FollowedRows.Moment(data().started(id), data().store(), lastFedPosition());
  }

  @Override
  public boolean doubtsLock(DatabaseId id) {
    return leadership().locks().doubts(id);
  }

  @Override
  public CompletableFuture<Void> learnLock(DatabaseId id) {
    return leadership().locks().learn(id);
  }

  @Override
  public void requireWritable(DatabaseId id) {
    BranchEntry entry = data().entry(id);
    if (entry != null && entry.isLocked()) {
      throw BranchRequests.Lock.refusal(entry.name(), entry.lacksTables());
    }
  }

  @Override
  public void admit(DatabaseId id, long bytes) {
    Branch branch = data().started(id);
    LostRows lost = data().lost();
    // No statement has got into a table that never arrived here.
    if (!lost.isOfSomeTables()) {
      if (lost.awaitsRowsOf(branch)) {
        // The transaction's next run waits for the new copy.
        throw new SqlException(
            SqlState.SERIALIZATION_FAILURE, LostMirror.REASON, null, "Run the transaction again.");
      }
      lost.requireRowsOf(branch);
    }
    leadership().quota().admit(id, bytes, branch, data().store());
  }

  @Override
  public long mostTransactionBytes() {
    return Quota.MAX_BYTES;
  }

  @Override
  public long commit(Batch batch, DatabaseId id, List<RowChange> changes, long epochMillis) {
    machine().commit(batch, id, changes);

    return position(id);
  }

  @Override
  public long beginLargeCommit(Batch batch, DatabaseId id, long epochMillis) {
    return position(id);
  }

  /** Nothing follows a branch's own writes, so they need no marks around them. */
  @Override
  public void endLargeCommit(Batch batch, DatabaseId id, long epochMillis) {}

  @Override
  public long mark(Batch batch, long cutId, long epochMillis) {
    throw new UnsupportedOperationException("cuts are made in production");
  }

  /** A derived table can be built again, and what it is built from is on a majority. */
  @Override
  public BuildQuorum switchQuorum() {
    return BuildQuorum.SERVING_REPLICA;
  }

  @Override
  public void beginSwitch(Batch batch, DatabaseId id, SwitchPlan plan, long epochMillis) {
    machine()
        .edit(
            batch,
            id,
            branch -> {
              if (Boolean.TRUE.equals(plan.keepsRows())) {
                branch.keepRows();
              }
              branch.beginSwitch(plan);
            });

    if (leadership != null) {
      // The switch may be anchored at a swap that the mirror has yet to read.
      leadership.feeder().hurry();
    }
  }

  @Override
  public void cancelSwitch(Batch batch, DatabaseId id, SwitchPlan plan, long epochMillis) {
    machine().edit(batch, id, BranchDraft::cancelSwitch);
  }

  @Override
  public long swap(Batch batch, DatabaseId id, SwitchPlan plan, long epochMillis) {
    machine()
        .swap(
            batch,
            id,
            plan,
            branch -> {
              branch.swap(plan.pinning(), plan.seeds());
              Set<TableId> restored = plan.seeds().restoredTables();
              if (plan.resetTables() != null || !restored.isEmpty()) {
                branch.reset(table -> plan.resetsAny(Set.of(table)) && !restored.contains(table));
              } else if (plan.resets()) {
                branch.reset();
              }
            });
    return position(id);
  }

  @Override
  public Set<TreeId> requires(Bytes bytes) {
    MirrorCommand command = decode(bytes);
    Set<TreeId> trees = machine().requires(command);
    if (command instanceof MirrorCommand.AdoptSeed && !trees.isEmpty()) {
      return copier.adoptionDue() ? trees : Set.of();
    }
    if (command instanceof MirrorCommand.SeedSecured && data().lost().mirror()) {
      return copier.securedElsewhere();
    }
    return Sets.union(trees, copier.awaitedBy(command));
  }

  @Override
  public void apply(Batch batch, Bytes bytes) {
    MirrorCommand command = decode(bytes);
    next = null;
    machine().apply(batch, command);
    if (command instanceof MirrorCommand.Drop(DatabaseId id) && leadership != null) {
      leadership.quota().forget(id);
    }
  }

  @Override
  public void rehearse(RootEditor rows, Bytes bytes) {
    machine().rehearse(rows, decode(bytes));
  }

  @Override
  public void rehearseCommit(RootEditor rows, DatabaseId id, List<RowChange> changes) {
    machine().rehearseCommit(rows, id, changes);
  }

  /** Each command is looked at twice: for what it requires, and to apply it. */
  private MirrorCommand decode(Bytes bytes) {
    if (next == null || !next.bytes().equals(bytes)) {
      next = new Decoded(bytes, MirrorCommand.decode(bytes));
    }
    return next.command();
  }

  @Override
  public void applied() {
    followMirror();
    if (leadership != null) {
      leadership.feeder().stateChanged();
      leadership.builds().stateChanged();
      clashes.stateChanged();
    }
    host.waiters().check();
  }

  @Override
  public boolean wantsSnapshot() {
    return copier.wantsSnapshot();
  }

  @Override
  public Priority snapshotPriority() {
    return copier.snapshotPriority();
  }

  @Override
  public @Nullable String waiting() {
    return copier.waiting();
  }

  @Override
  public void startLeading() {
    upgradeRules();
    copier.setLeading(true);
    Feeder feeder = new Feeder(host, production, copier, budget);
    leadership =
        new Leadership(
            feeder,
            new Verifier(host, production, feeder),
            new Quota(),
            new BuildWatch(host),
            new FeedDeletes(lastFedPosition()),
            new LockCheck(host, transport, catalog),
            new Rewinder(host, production));
    feeder.start();
    leadership.locks().start();
    leadership.builds().stateChanged();
    clashes.stateChanged();
  }

  /** This comes before all else that a term logs. A handover that is given up may refuse it. */
  private void upgradeRules() {
    if (data().rules() != Rules.BRANCH_KEYS) {
      var _ =
          host.shard()
              .propose(new MirrorCommand.Upgrade(Rules.BRANCH_KEYS).encode())
              .whenComplete((_, failure) -> {
                if (failure != null) {
                  host.shard().loop().schedule(UPGRADE_RETRY, this::upgradeRulesIfLeading);
                }
              });
    }
  }

  private void upgradeRulesIfLeading() {
    if (leadership != null) {
      upgradeRules();
    }
  }

  @Override
  public void stopLeading() {
    if (leadership != null) {
      leadership.feeder().stop();
      leadership.builds().stop();
      leadership.locks().stop();
      leadership.rewinder().stop();
      leadership.deletes().close();
      leadership = null;
      copier.setLeading(false);
      host.waiters().check();
    }
  }

  @Override
  public void close() {
    stopLeading();
    handlers.close();
    copier.close();
  }
}
