package io.anabranch.branching.seed;

import io.anabranch.base.Failpoints;
import io.anabranch.base.Scheduler;
import io.anabranch.base.budget.Priority;
import io.anabranch.branching.log.FeedRequests;
import io.anabranch.branching.mirror.MirrorState;
import io.anabranch.branching.support.Checkpoints;
import io.anabranch.net.CallException;
import io.anabranch.net.Done;
import io.anabranch.net.NodeId;
import io.anabranch.net.Transport;
import io.anabranch.net.files.FetchListener;
import io.anabranch.net.files.FileManifest;
import io.anabranch.net.files.FileTransfer;
import io.anabranch.shard.role.BuildQuorum;
import io.anabranch.shard.role.ShardHost;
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
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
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
  static final Duration LANDING_POLL = Duration.ofMillis(10);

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
  final long bytesTotal;
  private final ShardHost host;
  private final Scheduler scheduler;
  private final Transport transport;
  private final SeedFiles files;
  private final SeedPeers peers;
  private final BooleanSupplier awaited;
  private final boolean needsMajority;
  private final SeedSources sources;
  private final Progress progress;
  private final Loan first;
  private final LaterTables later;
  private final TimeLeft timeLeft;
  private final Borrowing borrowing;
  private final Overtaking overtaking;
  private final Map<NodeId, Long> bytesBySource = new ConcurrentHashMap<>();
  private volatile long lastBytesAtNanos;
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
  private boolean lenderSpoiled;

  SeedCopy(MirrorState.Seed seed, BuildQuorum quorum, boolean isMirror, Means means) {
    awaited = means.awaited();
    needsMajority = quorum == BuildQuorum.MAJORITY;
    this.seed = seed;
    bytesTotal = seed.checkpoint().bytesOfTables();
    host = means.host();
    transport = means.transport();
    files = means.files();
    peers = means.peers();
    store = host.store();
    scheduler = host.scheduler();
    progress = new Progress(scheduler);
    sources = new SeedSources(scheduler, peers.all(), peers.before(), lender());
    first = Loan.of(seed, files);
    later = new LaterTables(seed, first, host, means.demand());
    borrowing = new Borrowing(seed, first, later, means, new Borrowed());
    timeLeft = new TimeLeft(scheduler::nanos, this::bytesLeft);
    overtaking = new Overtaking(scheduler, bytesTotal, this::bytesCopied);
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
    return Math.max(0, bytesTotal - bytesLeft());
  }

  private long bytesLeft() {
    return (staged ? 0 : first.head().bytesLeft()) + later.bytesLeft();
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
    long startNanos = scheduler.nanos();
    boolean flushed = false;
    while (!stopped && !isWhole() && !(step instanceof SeedSources.GoWithout)) {
      try {
        woken = new CompletableFuture<>();
        scheduler.budget().copies().note(this, leading);
        reviewLanding();
        if (staged && later.haveCome()) {
          offerFilesOnlyIfWhole();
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
    borrowing.end();
    scheduler.budget().copies().note(this, false);
    if (isWhole() && leading && !bytesBySource.isEmpty()) {
      long bytes = bytesBySource.values().stream().mapToLong(Long::longValue).sum();
      scheduler.budget().copies().came(Math.min(bytes, bytesTotal), startNanos, lastBytesAtNanos);
    }
    if (isWhole() && !bytesBySource.isEmpty()) {
      logEnd(Duration.ofNanos(scheduler.nanos() - startNanos));
    }
    failure = null;
    return Done.DONE;
  }

  /** Peers can use only all of the first checkpoint, and take a snapshot if its head is gone. */
  private void offerFilesOnlyIfWhole() {
    if (!scheduler.await(scheduler.offload(first::isWholeOnDisk))) {
      scheduler.await(files.delete(first.head()));
    }
  }

  private void logEnd(Duration took) {
    LOG.info(
        "Shard {} has its whole seed after {} ms, of which the last {} brought no bytes. It took {}",
        host.shard(),
        took.toMillis(),
        Duration.ofNanos(scheduler.nanos() - lastBytesAtNanos).toMillis(),
        bytesBySource.entrySet().stream()
            .map(sent -> "%,d bytes from %s".formatted(sent.getValue(), sent.getKey()))
            .sorted()
            .collect(Collectors.joining(" and ")));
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
    wanted = later.isInDemand();
    step = new SeedSources.Copy(borrowing.lender());
    timeLeft.look();
    if (later.isJoining() && priority() == Priority.AWAITED) {
      scheduler.budget().awaitedWorkRuns();
    }
    if (!borrowing.step()) {
      giveUp("lost");
    }
  }

  private final class Borrowed implements Borrowing.Copy {
    @Override
    public CompletableFuture<Void> fetch(NodeId source, Piece piece) {
      return startFetch(source, piece);
    }

    @Override
    public void conclude(NodeId source, Loan loan, Piece piece, CompletableFuture<Void> ended) {
      takingIn(loan, piece, source, () -> scheduler.await(ended));
    }

    @Override
    public Priority priority() {
      return SeedCopy.this.priority();
    }

    @Override
    public @Nullable Long secondsLeft() {
      return SeedCopy.this.secondsLeft();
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
    borrowing.end();
    Map<NodeId, SeedRequests.Answer> answers =
        scheduler.await(peers.ask(new SeedRequests.Seek(seed.generation())));
    noteHolders(answers);
    if (overtaking.begins(answers)) {
      overtake();
      return;
    }
    if ((servesSome() || (staged && wantsSnapshot))
        && answers.values().stream().noneMatch(SeedRequests.Answer::hasRows)) {
      // It may come to lead, and then takes its tables from any checkpoint.
      step = new SeedSources.AwaitTurn();
      Duration pause = wantsSnapshot ? RETRY.multipliedBy(2) : POLL;
      wantsSnapshot = false;
      scheduler.sleep(pause);
      return;
    }
    if (host.snapshotBytes().isPresent()) {
      sources.snapshotComes();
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

  private void overtake() {
    try {
      LOG.info("Shard {} copies its seed beside its leader, which is far behind", host.shard());
      Failpoints.reach("seed.overtaking");
      step = new SeedSources.Copy(lender());
      fillFrom(lender());
    } finally {
      overtaking.end();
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

  /**
   * Copies once a peer has the seed, so that production lends it only once. No snapshot holds a
   * seed before its adoption.
   */
  private void followLeader() {
    Map<NodeId, SeedRequests.Answer> answers =
        scheduler.await(peers.ask(new SeedRequests.Seek(seed.generation())));
    if (answers.values().stream().anyMatch(SeedRequests.Answer::hasRows)
        && sources.nextOfFiles(answers) instanceof SeedSources.Copy(NodeId source)) {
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
        .ifPresent(landing -> {
          takingIn(
              landing.loan(),
              landing.piece(),
              landing.source(),
              () -> scheduler.await(landing.done()));
          later.sweep(files);
        });
  }

  /** Copies one piece of the checkpoint that the log names. */
  private void copyFrom(NodeId source) {
    if (staged) {
      later
          .next(first, null, List.of())
          .ifPresentOrElse(next -> copyLater(source, next), () -> scheduler.sleep(LANDING_POLL));
      return;
    }
    download(source, first.head(), () -> false);
    takingIn(
        first,
        first.head(),
        source,
        () -> {
          scheduler.await(SeedCopier.discardStaged(host, store));
          inTurn(this::stage);
        });
    staged = true;
    host.loop().execute(host::retryApply);
  }

  private void copyLater(NodeId source, Piece piece) {
    download(source, first.head(), () -> false);
    Failpoints.reach("seed.part-begun");
    download(source, piece, () -> !later.next(first, piece, List.of()).equals(Optional.of(piece)));
    Failpoints.reach("seed.part-copied");
    later.land(first, piece, source);
  }

  /** Runs a step that reads a piece's files, and deletes them if they turn out to be of no use. */
  private void takingIn(Loan loan, Piece piece, NodeId source, Runnable work) {
    try {
      work.run();
    } catch (StoreException | LaterTables.MismatchException e) {
      scheduler.await(files.delete(piece));
      if (StoreException.isDamage(e) || e instanceof LaterTables.MismatchException) {
        spoil(loan, source, e);
      }
      throw e;
    }
  }

  private CompletableFuture<Void> startFetch(NodeId source, Piece piece) {
    return files.fetch(source, piece, this::priority, new Arrivals(source, piece));
  }

  private void download(NodeId source, Piece piece, BooleanSupplier overtaken) {
    progress.touch();
    CompletableFuture<Void> running = startFetch(source, piece);
    fetch = running;
    for (long askedAtNanos = scheduler.nanos(); !running.isDone(); ) {
      boolean leads = leading && !adopted;
      if (!isNeeded() || (staged && leading) || overtaken.getAsBoolean()) {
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
    takingIn(first, piece, source, () -> scheduler.await(running));
  }

  /**
   * A stalled replica does not see the later command that deletes the mirror, but its peers do. And
   * a copy that gives way to other work can stand still for seconds while its source is well.
   */
  private void askPeers(NodeId source, CompletableFuture<Void> running) {
    peers
        .ask(new SeedRequests.Seek(seed.generation()))
        .thenAccept(answers -> {
          if (SeedSources.isDeleted(answers) || overtaking.hinders(answers, peers.before())) {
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
    if (overtaking.isUnderWay() && !building) {
      return Priority.AWAITED;
    }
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
    private final NodeId source;
    private final Piece piece;

    Arrivals(NodeId source, Piece piece) {
      this.source = source;
      this.piece = piece;
    }

    @Override
    public List<FileManifest.Entry> inOrder(FileManifest manifest) {
      return piece.inOrder();
    }

    @Override
    public void holds(long bytes) {
      progress.touch();
      long more = piece.reach(bytes);
      if (more > 0) {
        bytesBySource.merge(source, more, Long::sum);
        lastBytesAtNanos = scheduler.nanos();
        failure = null;
        wantsSnapshot = false;
      }
    }

    @Override
    public void arrived(Path file) {
      piece.check(file, seed.checkpoint().manifest().totalBytes());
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
  private void spoil(Loan loan, NodeId source, RuntimeException cause) {
    if (!later.isInUse(loan)) {
      return;
    }
    if (staged) {
      // The fault may be in the records, which every piece is read with.
      scheduler.await(files.delete(loan.head()));
    }
    sources.spoiled(source);
    if (source.equals(loan.checkpoint().holder())) {
      lenderSpoiled = true;
      borrowing.spoil(loan, cause instanceof LaterTables.MismatchException);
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
