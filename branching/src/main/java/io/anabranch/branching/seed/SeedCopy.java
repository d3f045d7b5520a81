package io.anabranch.branching.seed;

import io.anabranch.base.Failpoints;
import io.anabranch.base.Scheduler;
import io.anabranch.base.budget.Priority;
import io.anabranch.base.worker.WorkerTask;
import io.anabranch.branching.log.FeedRequests;
import io.anabranch.branching.mirror.MirrorState;
import io.anabranch.branching.support.Checkpoints;
import io.anabranch.net.CallException;
import io.anabranch.net.Done;
import io.anabranch.net.NodeId;
import io.anabranch.net.Transport;
import io.anabranch.net.files.FetchListener;
import io.anabranch.net.files.FileTransfer;
import io.anabranch.shard.role.BuildQuorum;
import io.anabranch.shard.role.ShardHost;
import io.anabranch.store.FileCheck;
import io.anabranch.store.Store;
import io.anabranch.store.StoreException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gets one seed into one store. Until the log adopts the seed, only the leader copies, from
 * production. The others fill in behind it: after the adoption of a mirror's first seed, and before
 * that of a later one. A first seed is staged once its head has come, and its {@link LaterTables}
 * follow. Any thread may ask how it stands.
 */
final class SeedCopy {
  private static final Logger LOG = LoggerFactory.getLogger(SeedCopy.class);
  private static final Duration POLL = Duration.ofMillis(100);
  static final Duration RETRY = Duration.ofMillis(500);
  private static final Duration REPORT_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration LANDING_POLL = Duration.ofMillis(10);

  /** These take about two seconds, and leaving a lender loses the piece under way. */
  private static final int FAILURES_OF_A_LENDER = 3;

  /** If so many checkpoints do not fit, only a new seed will. */
  private static final int MOST_MISMATCHES = 2;

  /** What the copies of one replica share. */
  record Means(
      ShardHost host,
      Transport transport,
      SeedFiles files,
      SeedPeers peers,
      Lenders lenders,
      Demand demand,
      BooleanSupplier awaited) {}

  final MirrorState.Seed seed;
  final Store store;
  private final ShardHost host;
  private final Scheduler scheduler;
  private final Transport transport;
  private final SeedFiles files;
  private final SeedPeers peers;
  private final BooleanSupplier awaited;
  private final boolean needsMajority;
  private final SeedSources sources;
  private final Progress progress;
  private final Lenders lenders;
  private final Loan first;
  private final LaterTables later;
  private final TimeLeft timeLeft;
  private final AtomicReference<@Nullable Loan> faster = new AtomicReference<>();
  private volatile boolean whole;
  private volatile boolean wanted = true;
  private volatile boolean building;
  private volatile boolean staged;
  private volatile CompletableFuture<Void> woken = new CompletableFuture<>();
  private volatile CompletableFuture<Void> fetch = CompletableFuture.completedFuture(null);
  private volatile SeedSources.@Nullable Step step;
  private volatile @Nullable RuntimeException failure;
  private volatile boolean leading;
  private volatile boolean adopted;
  private volatile boolean stopped;
  private volatile boolean onlyHope;
  private volatile boolean wantsSnapshot;
  private boolean recalled;
  private boolean lenderSpoiled;
  private int lenderFailures;
  private int mismatches;

  SeedCopy(MirrorState.Seed seed, BuildQuorum quorum, boolean isMirror, Means means) {
    awaited = means.awaited();
    needsMajority = quorum == BuildQuorum.MAJORITY;
    this.seed = seed;
    host = means.host();
    transport = means.transport();
    files = means.files();
    peers = means.peers();
    lenders = means.lenders();
    store = host.store();
    scheduler = host.scheduler();
    progress = new Progress(scheduler);
    sources = new SeedSources(scheduler, peers.all(), peers.before(), lender());
    first = Loan.of(seed, files);
    later = new LaterTables(seed, first, host, means.demand());
    timeLeft = new TimeLeft(scheduler::nanos, this::bytesLeft);
    adopted = isMirror;
    staged = isMirror || store.staged().containsAll(seed.localTrees());
  }

  String id() {
    return seed.checkpoint().manifest().id();
  }

  private NodeId lender() {
    return seed.checkpoint().holder();
  }

  /** Returns whether all of the seed's rows are durably in the store. */
  boolean isWhole() {
    return whole || (staged && seed.checkpoint().parts() == null);
  }

  /** Returns whether only some of its tables are. */
  boolean lacksTables() {
    return staged && !isWhole();
  }

  /** Returns whether it could answer from those, as far as the log has come. */
  boolean servesSome() {
    return lacksTables() && !host.stalled();
  }

  LaterTables later() {
    return later;
  }

  long bytesCopied() {
    return Math.max(0, seed.checkpoint().manifest().totalBytes() - bytesLeft());
  }

  boolean isFetching() {
    return !fetch.isDone();
  }

  private long bytesLeft() {
    return (staged ? 0 : first.head().bytesLeft()) + later.bytesLeft(later.loan());
  }

  @Nullable Long secondsLeft() {
    return timeLeft.seconds();
  }

  /**
   * Says whether a branch or production is building, to which tables that nobody wants give way.
   */
  void setBuilding(boolean now) {
    building = now;
  }

  /** Takes the remaining tables from another checkpoint. */
  void changeLender(Loan next) {
    faster.set(next);
    fetch.cancel(false);
  }

  @Nullable RuntimeException failure() {
    return failure;
  }

  /** Returns what the replica is doing to get a seed that was adopted without it. */
  SeedSources.@Nullable Step step() {
    return isWhole() ? null : step;
  }

  /** Returns whether the shard stands still for this copy, since no peer that answers has rows. */
  boolean isOnlyHope() {
    return onlyHope && !servesSome();
  }

  boolean wantsSnapshot() {
    return wantsSnapshot && !isWhole() && !(step instanceof SeedSources.GoWithout);
  }

  void setLeading(boolean now) {
    leading = now;
    if (!isNeeded()) {
      fetch.cancel(false);
    }
    woken.complete(null);
  }

  void setAdopted() {
    adopted = true;
    woken.complete(null);
  }

  void stop() {
    stopped = true;
    later.stop();
    fetch.cancel(false);
    woken.complete(null);
  }

  private boolean isNeeded() {
    return !stopped && (leading || adopted || needsMajority);
  }

  Done run() {
    boolean flushed = false;
    while (!stopped && !isWhole() && !(step instanceof SeedSources.GoWithout)) {
      try {
        woken = new CompletableFuture<>();
        reviewLanding();
        if (staged && later.haveCome()) {
          whole = true;
        } else if (!flushed) {
          inTurn(this::flush);
          flushed = true;
        } else if (staged && leading) {
          fetchAsLeader();
        } else if (adopted) {
          fillIn();
        } else if (leading && !lenderSpoiled) {
          copyFrom(lender());
        } else if (needsMajority && !leading) {
          followLeader();
        } else if (!stopped) {
          scheduler.await(woken);
        }
      } catch (CancellationException _) {
        // The copy is no longer wanted. What has arrived stays, in case it is wanted again.
      } catch (RuntimeException e) {
        failed(e);
        scheduler.sleep(RETRY);
      }
    }
    borrow(first);
    failure = null;
    return Done.DONE;
  }

  /**
   * Keeps the seed in the state that a crash returns to, so that neither its files nor its trees
   * are swept.
   */
  private Done flush() {
    store.flush();
    store.expectCopy(seed.checkpoint().manifest().totalBytes());
    return Done.DONE;
  }

  /** Every shard of a node is seeded at the same moment. */
  private void inTurn(Supplier<Done> step) {
    scheduler.budget().turns().run(this::priority, () -> scheduler.await(scheduler.offload(step)));
  }

  private void fetchAsLeader() {
    wantsSnapshot = false;
    if (!recalled) {
      recalled = true;
      scheduler
          .await(scheduler.offload(() -> files.recall(id())))
          .map(checkpoint -> Loan.later(seed, files, checkpoint))
          .filter(loan -> loan.covers(later.lacking()))
          .ifPresent(this::borrow);
    }
    Optional.ofNullable(faster.getAndSet(null)).ifPresent(this::borrow);
    if (lenderFailures >= FAILURES_OF_A_LENDER) {
      borrow(Loan.later(seed, files, lenders.leaseCheckpoint(later.loan().checkpoint().holder())));
      if (mismatches >= MOST_MISMATCHES || !later.loan().covers(later.lacking())) {
        giveUp("lost");
        return;
      }
    }
    NodeId holder = later.loan().checkpoint().holder();
    step = new SeedSources.Copy(holder);
    long left = bytesLeft();
    try {
      copyFrom(holder);
    } catch (CallException | FileTransfer.SourceGoneException e) {
      lenderFailures = bytesLeft() < left ? 1 : lenderFailures + 1;
      throw e;
    }
  }

  /** Leaves the present checkpoint, with whatever had not been copied whole. */
  private void borrow(Loan next) {
    Loan old = later.loan();
    if (!old.equals(next)) {
      lenderFailures = 0;
      // Peers copy the first checkpoint's whole pieces, and a landing reads its own.
      boolean keepsWhole = old.equals(first) || later.isLanding();
      old.pieces().forEach(keepsWhole ? files::deletePartial : files::delete);
      if (!old.equals(first)) {
        lenders.release(old.checkpoint());
      }
      scheduler.await(
          scheduler.offload(() -> {
            files.remember(id(), next.equals(first) ? null : next.checkpoint());
            return Done.DONE;
          }));
      later.use(next);
    }
  }

  private void giveUp(String fate) {
    LOG.info("Shard {} goes on without the rows of a seed that is {}", host.shard(), fate);
    step = new SeedSources.GoWithout();
    Failpoints.reach("seed.given-up");
    host.loop().execute(host::retryApply);
  }

  /** A follower may be anywhere in the log, so only the checkpoint that the log names will do. */
  private void fillIn() {
    borrow(first);
    Map<NodeId, SeedRequests.Answer> answers =
        scheduler.await(peers.ask(new SeedRequests.Seek(seed.generation())));
    noteHolders(answers);
    if ((servesSome() || (staged && wantsSnapshot))
        && answers.values().stream().noneMatch(SeedRequests.Answer::hasRows)) {
      // It may come to lead, and then takes its tables from any checkpoint.
      step = new SeedSources.AwaitTurn();
      Duration pause = wantsSnapshot ? RETRY.multipliedBy(2) : POLL;
      wantsSnapshot = false;
      scheduler.sleep(pause);
      return;
    }
    SeedSources.Step next = sources.next(answers);
    if (next instanceof SeedSources.AwaitPeers
        && !needsMajority
        && sources.losesPatience()
        && wasNeverSecured(answers.keySet())) {
      next = new SeedSources.GoWithout();
    }
    step = next;
    // Tries at a source that stays silent must not call off a snapshot that is on its way.
    wantsSnapshot = next instanceof SeedSources.TakeSnapshot || (wantsSnapshot && !onlyHope);
    switch (next) {
      case SeedSources.Copy(NodeId source) -> fillFrom(source);
      case SeedSources.AwaitTurn _ -> scheduler.sleep(POLL);
      case SeedSources.TakeSnapshot _, SeedSources.AwaitPeers _ -> scheduler.sleep(RETRY);
      case SeedSources.GoWithout _ -> giveUp(SeedSources.isDeleted(answers) ? "deleted" : "lost");
    }
  }

  /** Until a first seed is secured, nothing is logged that a later one could not make again. */
  private boolean wasNeverSecured(Set<NodeId> reached) {
    CompletableFuture<Boolean> here =
        CompletableFuture.completedFuture(seed.generation())
            .thenComposeAsync(
                generation -> SeedWitness.logsNoSecuring(host, generation), host.loop());
    return scheduler.await(here)
        && peers.isMajorityWith(scheduler.await(peers.countWitnesses(reached, seed.generation())));
  }

  /** Copies once a peer has the seed, so that production lends it only once. */
  private void followLeader() {
    Map<NodeId, SeedRequests.Answer> answers =
        scheduler.await(peers.ask(new SeedRequests.Seek(seed.generation())));
    if (answers.values().stream().anyMatch(SeedRequests.Answer::hasRows)
        && sources.next(answers) instanceof SeedSources.Copy(NodeId source)) {
      fillFrom(source);
    } else {
      scheduler.sleep(POLL);
    }
  }

  private void fillFrom(NodeId source) {
    Failpoints.reach("seed.filling");
    try {
      while (!staged || !later.haveCome()) {
        if (stopped || (staged && leading)) {
          return;
        }
        copyFrom(source);
        reviewLanding();
      }
      Failpoints.reach("seed.filled");
    } catch (CallException | FileTransfer.SourceGoneException _) {
      sources.failed(source);
    }
  }

  private void reviewLanding() {
    later
        .takeEnded()
        .ifPresent(landing ->
            takingIn(landing.piece(), landing.source(), () -> scheduler.await(landing.done())));
  }

  /** Copies one piece. */
  private void copyFrom(NodeId source) {
    if (staged) {
      later
          .next()
          .ifPresentOrElse(next -> copyLater(source, next), () -> scheduler.sleep(LANDING_POLL));
      return;
    }
    download(source, first.head(), () -> false);
    takingIn(
        first.head(),
        source,
        () -> {
          scheduler.await(SeedCopier.discardStaged(host, store));
          inTurn(this::stage);
        });
    staged = true;
    host.loop().execute(host::retryApply);
  }

  private void copyLater(NodeId source, LaterTables.Next next) {
    download(source, later.loan().head(), () -> false);
    Failpoints.reach("seed.part-begun");
    download(source, next.piece(), () -> isOvertaken(next.piece()));
    Failpoints.reach("seed.part-copied");
    later.land(next.piece(), source);
  }

  private boolean isOvertaken(Piece piece) {
    Optional<LaterTables.Next> urgent =
        later.next().filter(next -> next.demand() != Demand.Level.UNASKED);
    wanted = urgent.isPresent();
    return urgent.filter(next -> !next.piece().equals(piece)).isPresent();
  }

  /** Runs a step that reads a piece's files, and deletes them if they turn out to be of no use. */
  private void takingIn(Piece piece, NodeId source, Runnable work) {
    try {
      work.run();
    } catch (StoreException | LaterTables.MismatchException e) {
      scheduler.await(files.delete(piece));
      if (StoreException.isDamage(e) || e instanceof LaterTables.MismatchException) {
        spoil(piece, source, e);
      }
      throw e;
    }
  }

  private void download(NodeId source, Piece piece, BooleanSupplier overtaken) {
    progress.touch();
    CompletableFuture<Void> running =
        files.fetch(source, piece, this::priority, new Arrivals(piece));
    fetch = running;
    boolean asLeader = leading && (staged || !adopted);
    for (long askedAtNanos = scheduler.nanos(); !running.isDone(); ) {
      boolean leads = leading && (staged || !adopted);
      if (!isNeeded() || (staged && leads != asLeader) || overtaken.getAsBoolean()) {
        running.cancel(false);
      } else if (!leads && !progress.moving()) {
        running.cancel(false);
        throw new CallException.NotDelivered(source + " has stopped sending");
      }
      timeLeft.look();
      CompletableFuture<Void> timer = scheduler.after(POLL);
      scheduler.await(CompletableFuture.anyOf(running.exceptionally(_ -> null), timer));
      timer.cancel(false);
      if (adopted
          && !leads
          && !running.isDone()
          && scheduler.nanos() - askedAtNanos >= RETRY.toNanos()) {
        askedAtNanos = scheduler.nanos();
        askPeers(source, running);
      }
    }
    takingIn(piece, source, () -> scheduler.await(running));
  }

  /**
   * A stalled replica does not see the later command that deletes the mirror, but its peers do. And
   * a copy that gives way to other work can stand still for seconds while its source is well.
   */
  private void askPeers(NodeId source, CompletableFuture<Void> running) {
    peers
        .ask(new SeedRequests.Seek(seed.generation()))
        .thenAccept(answers -> {
          if (SeedSources.isDeleted(answers)) {
            running.cancel(false);
          } else if (!running.isDone()) {
            noteHolders(answers);
            if (priority() == Priority.BEHIND
                && (source.equals(lender()) || answers.containsKey(source))) {
              progress.touch();
            }
          }
        });
  }

  private void noteHolders(Map<NodeId, SeedRequests.Answer> answers) {
    onlyHope = answers.values().stream().noneMatch(SeedRequests.Answer::canServe);
  }

  /** Says who waits for this replica to have the seed, however it comes. */
  Priority priority() {
    if (staged && leading) {
      return wanted || !building ? Priority.AWAITED : Priority.BEHIND;
    }
    return !adopted || onlyHope || awaited.getAsBoolean() ? Priority.AWAITED : Priority.BEHIND;
  }

  /**
   * Checks each file as it arrives, so that the seed is not read a second time at the end. The
   * copy's pace limits this work too.
   */
  private final class Arrivals implements FetchListener {
    private final Piece piece;

    Arrivals(Piece piece) {
      this.piece = piece;
    }

    @Override
    public void holds(long bytes) {
      progress.touch();
      if (piece.reach(bytes)) {
        failure = null;
        wantsSnapshot = false;
      }
    }

    @Override
    public void arrived(Path file) {
      check(file, FileCheck::runHere);
    }

    @Override
    public void streamed(Path file, Consumer<WorkerTask<?>> worker) {
      check(file, worker);
    }

    private void check(Path file, Consumer<? super FileCheck> run) {
      piece.check(file, seed.checkpoint().manifest().totalBytes(), run);
      progress.touch();
    }
  }

  private Done stage() {
    Failpoints.reach("seed.copied");
    Piece head = first.head();
    if (seed.checkpoint().parts() == null) {
      Checkpoints.stage(store, head.folder, head.verifiedFiles(), seed.trees());
    } else {
      head.checkRest(head.bytes);
      try (Store.Donor donor = store.openPartialDonor(List.of(head.folder))) {
        donor.stage(seed.trees(), first.laterTrees().keySet());
      }
    }
    Failpoints.reach("seed.staged");
    return Done.DONE;
  }

  /** Damaged files are not copied twice. A leader takes another checkpoint instead. */
  private void spoil(Piece piece, NodeId source, RuntimeException cause) {
    Loan loan = later.loan();
    if (!loan.pieces().contains(piece)) {
      return;
    }
    if (staged) {
      // The fault may be in the records, which every piece is read with.
      scheduler.await(files.delete(loan.head()));
    }
    mismatches += cause instanceof LaterTables.MismatchException ? 1 : 0;
    sources.spoiled(source);
    if (source.equals(loan.checkpoint().holder())) {
      lenderSpoiled = true;
      lenderFailures = FAILURES_OF_A_LENDER;
      transport.call(source, host.shard(), new FeedRequests.InspectFiles(), REPORT_TIMEOUT);
    }
  }

  private void failed(RuntimeException cause) {
    if (failure == null && !stopped) {
      LOG.warn("Shard {} cannot copy its seed: {}", host.shard(), cause.toString());
    }
    failure = cause;
  }
}
