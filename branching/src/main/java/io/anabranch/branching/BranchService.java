package io.anabranch.branching;

import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.branching.branch.Branch;
import io.anabranch.branching.branch.ClashWatch;
import io.anabranch.branching.branch.FedOrphans;
import io.anabranch.branching.branch.MergeMisfits;
import io.anabranch.branching.feed.Feeder;
import io.anabranch.branching.feed.Freshness;
import io.anabranch.branching.feed.MirrorHost;
import io.anabranch.branching.log.LogTail;
import io.anabranch.branching.mirror.BranchEntry;
import io.anabranch.branching.mirror.MirrorCommand;
import io.anabranch.branching.mirror.MirrorData;
import io.anabranch.branching.mirror.MirrorState;
import io.anabranch.branching.placement.ProductionTables;
import io.anabranch.branching.read.TableMisfits;
import io.anabranch.branching.seed.SeedCopier;
import io.anabranch.branching.support.Handlers;
import io.anabranch.branching.support.SharedWork;
import io.anabranch.model.change.SchemaChange;
import io.anabranch.net.Done;
import io.anabranch.net.NodeKind;
import io.anabranch.protocol.BranchRequests;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.protocol.Misfit;
import io.anabranch.protocol.sql.LostMirror;
import io.anabranch.store.Snapshot;
import io.anabranch.store.Store;
import io.anabranch.store.StoreReader;
import io.anabranch.store.TreeId;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Answers the catalog and the gateways on a branch shard's leader. */
final class BranchService {
  private static final Set<NodeKind> CATALOG = Set.of(NodeKind.CATALOG);
  private static final Set<NodeKind> CATALOG_AND_GATEWAYS =
      Set.of(NodeKind.CATALOG, NodeKind.BRANCH_GATEWAY);
  private static final int MAX_MISFITS_LISTED = 10_000;
  private static final Duration COMMIT_WAIT = Duration.ofMillis(100);

  /** A report on all branches is waited for only a second. */
  private static final int VALUES_SEARCHED_FOR_A_REPORT = 20_000;

  private final MirrorHost host;
  private final SeedCopier copier;
  private final ClashWatch clashes;
  private final Supplier<BranchRole.Leadership> leadership;

  BranchService(
      MirrorHost host,
      SeedCopier copier,
      ClashWatch clashes,
      Supplier<BranchRole.Leadership> leadership) {
    this.host = host;
    this.copier = copier;
    this.clashes = clashes;
    this.leadership = leadership;
  }

  void register(Handlers handlers) {
    handlers.serve(BranchRequests.KeepMirror.class, CATALOG, this::keepMirror);
    handlers.serveAsLeader(BranchRequests.SecureMirror.class, CATALOG, this::secureMirror);
    handlers.serve(
        BranchRequests.ReleaseMirror.class,
        CATALOG,
        release -> log(new MirrorCommand.Want(release.step(), false)));
    handlers.serve(
        BranchRequests.CreateAt.class,
        CATALOG,
        create ->
            log(
                new MirrorCommand.Order(
                    create.branch(),
                    create.step(),
                    create.name(),
                    new BranchEntry.CutOrder(create.cutId(), true, create.paused()),
                    true)));
    handlers.serve(
        BranchRequests.Open.class, CATALOG, open -> log(new MirrorCommand.Open(open.branch())));
    handlers.serve(
        BranchRequests.Rename.class,
        CATALOG,
        rename -> log(new MirrorCommand.Rename(rename.names())));
    handlers.serve(
        BranchRequests.PauseAt.class,
        CATALOG,
        pause ->
            log(
                new MirrorCommand.Order(
                    pause.branch(),
                    pause.step(),
                    null,
                    new BranchEntry.CutOrder(pause.cutId(), false, true),
                    null)));
    handlers.serve(
        BranchRequests.Resume.class,
        CATALOG,
        resume -> log(new MirrorCommand.Resume(resume.branch(), resume.step())));

    handlers.serve(
        BranchRequests.Drop.class, CATALOG, drop -> log(new MirrorCommand.Drop(drop.branch())));
    handlers.serve(BranchRequests.Lock.class, CATALOG, this::lock);
    handlers.serveAsLeader(
        BranchRequests.Rewind.class, CATALOG, order -> leadership.get().rewinder().serve(order));
    handlers.serveAsLeader(BranchRequests.Await.class, CATALOG, this::await);
    var inspections = new SharedWork<>(host.shard().loop(), this::inspect);
    handlers.serveAsLeader(BranchRequests.Inspect.class, CATALOG, _ -> inspections.ask());
    handlers.serve(
        BranchRequests.Explain.class, CATALOG, _ -> CompletableFuture.completedFuture(explain()));
    handlers.serveAsLeader(BranchRequests.ListMisfits.class, CATALOG, this::misfits);
    handlers.serveAsLeader(BranchRequests.CountMisfits.class, CATALOG, this::countMisfits);
    handlers.serveAsLeader(
        BranchRequests.Verify.class, CATALOG, verify -> leadership.get().verifier().watch(verify));
    handlers.serveAsLeader(
        BranchRequests.Resolve.class,
        CATALOG_AND_GATEWAYS,
        resolve -> CompletableFuture.completedFuture(resolve(resolve.name())));
    handlers.serveAsLeader(
        BranchRequests.ListNames.class,
        CATALOG_AND_GATEWAYS,
        _ ->
            CompletableFuture.completedFuture(
                new BranchRequests.Names(started().map(BranchEntry::name).sorted().toList())));
  }

  private CompletableFuture<Done> log(MirrorCommand command) {
    return host.shard().propose(command.encode()).thenApply(_ -> Done.DONE);
  }

  /** Commits are logged until the lock is applied. The second entry comes after all of them. */
  private CompletableFuture<Boolean> lock(BranchRequests.Lock lock) {
    var command = new MirrorCommand.Lock(lock.branch(), lock.step(), lock.locked());
    BooleanSupplier settled = () -> !lock.locked() || !isCommitting(lock.branch());
    return log(command)
        .thenCompose(_ -> log(command))
        .thenCompose(_ -> host.waiters().until(settled, COMMIT_WAIT))
        .thenApply(_ -> settled.getAsBoolean());
  }

  private boolean isCommitting(DatabaseId id) {
    Branch branch = host.data().branch(id);
    return branch != null
        && branch.schema().tables().stream()
            .anyMatch(table -> host.shard().isCommitting(id, table.id()));
  }

  private Stream<BranchEntry> started() {
    return host.data().entries().stream().filter(BranchEntry::isOpen);
  }

  private DatabaseId resolve(String name) {
    return started()
        .filter(entry -> entry.name().equals(name))
        .map(BranchEntry::id)
        .max(Comparator.comparingLong(DatabaseId::value))
        .orElseThrow(() ->
            new SqlException(
                SqlState.INVALID_CATALOG_NAME, "database \"%s\" does not exist".formatted(name)));
  }

  private CompletableFuture<BranchRequests.MirrorReport> keepMirror(
      BranchRequests.KeepMirror keep) {
    CompletableFuture<?> kept =
        keep.step() > host.data().mirror().step()
            ? log(new MirrorCommand.Want(keep.step(), true))
            : host.shard().confirmLeadership();
    return kept.thenCompose(
            _ -> host.waiters().until(this::seeded, Duration.ofMillis(keep.waitMillis())))
        .thenApply(_ -> {
          leadership.get().feeder().requireSoundProduction();
          return mirrorReport();
        });
  }

  private CompletableFuture<Boolean> secureMirror(BranchRequests.SecureMirror secure) {
    leadership.get().feeder().hurrySeed();
    return host.waiters()
        .until(() -> host.data().isSecured(), Duration.ofMillis(secure.waitMillis()))
        .thenApply(_ -> host.data().isSecured());
  }

  private boolean seeded() {
    MirrorState mirror = host.data().mirror();
    return mirror.tables() != null && mirror.seed() == null && !host.data().lost().mirror();
  }

  private BranchRequests.MirrorReport mirrorReport() {
    Feeder feeder = leadership.get().feeder();
    MirrorState.Seed seed = copier.seed();
    LogTail applied = host.data().feed().applied();
    long bytes =
        seed != null
            ? seed.checkpoint().bytesOfTables()
            : seeded() ? diskBytes(host.data().tables().current().trees()) : 0;
    return new BranchRequests.MirrorReport(
        seeded(),
        seed == null ? bytes : copier.bytesCopied(),
        bytes,
        applied.position(),
        feeder.freshness().productionPosition(applied),
        Stream.of(
                feeder.problem(),
                copier.failure(),
                host.data().lost().mirror() && !host.data().lost().isOfSomeTables()
                    ? LostMirror.REASON
                    : null)
            .filter(Objects::nonNull)
            .findFirst()
            .orElse(null),
        copier.toCome());
  }

  private CompletableFuture<BranchRequests.BranchReport> await(BranchRequests.Await await) {
    BooleanSupplier reached =
        () -> {
          BranchEntry entry = host.data().entry(await.branch());
          return entry == null
              || (entry.order() == null
                  && (entry.branch() == null
                      || host.data().applied(entry.branch()).position() >= await.position()));
        };
    if (!reached.getAsBoolean()) {
      leadership.get().feeder().hurry();
    }
    return host.waiters()
        .until(reached, Duration.ofMillis(await.waitMillis()))
        .thenCompose(_ -> {
          // A replica that lost the lead meanwhile may have gone back to before the branch.
          BranchRole.Leadership leading = leadership.get();
          BranchEntry entry = host.data().entry(await.branch());
          if (entry == null) {
            throw MirrorData.noSuchBranch();
          }
          leading.feeder().requireSameHistory();
          return offLoop(reporter(entry, new ClashWatch.Allowance(0)));
        });
  }

  private BranchRequests.Outage explain() {
    return new BranchRequests.Outage(
        copier.noneCanServe()
            ? "branch shard %d has lost its only complete replica; another %s"
                .formatted(host.shard().shard(), copier.waiting())
            : null);
  }

  private CompletableFuture<BranchRequests.ShardReport> inspect() {
    BranchRequests.MirrorReport mirror = mirrorReport();
    Set<TreeId> trees = new HashSet<>(host.data().store().forest().trees().keySet());
    host.data().store().forest().freezes().values().forEach(trees::addAll);
    Store sized = host.data().store();
    var searches = new ClashWatch.Allowance(VALUES_SEARCHED_FOR_A_REPORT);
    var reporters = host.data().entries().stream().map(entry -> reporter(entry, searches)).toList();
    // Sizing the trees of many branches takes seconds. The open snapshot keeps their files.
    return offLoop(store ->
        new BranchRequests.ShardReport(
            mirror,
            reporters.stream().map(reporter -> reporter.apply(store)).toList(),
            trees.stream().mapToLong(sized::diskBytes).sum()));
  }

  /** Reads positions now, and leaves the counting of rows for a snapshot. */
  private java.util.function.Function<StoreReader, BranchRequests.BranchReport> reporter(
      BranchEntry entry, ClashWatch.Allowance searches) {
    Freshness freshness = leadership.get().feeder().freshness();
    Branch branch = entry.branch();
    long production = freshness.productionPosition(host.data().feed().applied());
    ProductionTables mirror = host.data().mirror().tables();
    long mirrorVersion = mirror == null ? 0 : mirror.version();
    if (branch == null) {
      return _ ->
          new BranchRequests.BranchReport(
              entry.id(),
              entry.order() != null
                  ? BranchRequests.Feeding.AWAITING_CUT
                  : BranchRequests.Feeding.CATCHING_UP,
              0,
              0,
              mirrorVersion,
              0,
              0,
              production,
              0,
              0,
              false,
              0,
              BranchRequests.Building.NONE,
              null);
    }
    LogTail applied = host.data().applied(branch);
    BranchRequests.Building building = leadership.get().builds().report(entry.id(), branch);
    long lagMillis = freshness.lagMillis(applied, branch.hold() == null);
    return store -> {
      BranchRequests.MisfitCount misfits = clashes.count(branch, store, searches);
      return new BranchRequests.BranchReport(
          entry.id(),
          entry.order() != null ? BranchRequests.Feeding.AWAITING_CUT : branch.feeding(),
          branch.cutId(),
          branch.schema().version(),
          mirrorVersion,
          branch.startPosition(),
          applied.position(),
          production,
          lagMillis,
          misfits.rows(),
          misfits.trails(),
          branch.ownRows(store),
          building,
          branch.overdraft() == null ? null : branch.overdraft().describe(branch.schema()));
    };
  }

  private CompletableFuture<BranchRequests.MisfitCount> countMisfits(
      BranchRequests.CountMisfits request) {
    Branch branch = host.data().started(request.branch());
    host.data().lost().requireRowsOf(branch);
    return offLoop(store -> clashes.count(branch, store));
  }

  private CompletableFuture<Misfit.Listing> misfits(BranchRequests.ListMisfits list) {
    Branch branch = host.data().started(list.branch());
    host.data().lost().requireRowsOf(branch);
    int limit = Math.min(list.limit(), MAX_MISFITS_LISTED);
    SchemaChange merge = list.merge();
    return offLoop(store ->
        merge != null
            ? FedOrphans.addTo(
                MergeMisfits.list(branch, merge, store, limit),
                branch,
                store,
                limit,
                list::seededUnder,
                FedOrphans.ROWS_FOR_A_REVIEW)
            : FedOrphans.addTo(
                TableMisfits.list(
                    branch.misfits(store, table -> clashes.search(branch, table, store, limit)),
                    limit,
                    list.bytes()),
                branch,
                store,
                limit,
                list::seededUnder,
                FedOrphans.ROWS_FOR_A_LISTING));
  }

  private long diskBytes(Set<TreeId> trees) {
    return trees.stream().mapToLong(host.data().store()::diskBytes).sum();
  }

  private <T> CompletableFuture<T> offLoop(java.util.function.Function<StoreReader, T> read) {
    Snapshot snapshot = host.data().store().snapshot();
    return host.scheduler()
        .offload(() -> read.apply(snapshot))
        .whenComplete((_, _) -> snapshot.close());
  }
}
