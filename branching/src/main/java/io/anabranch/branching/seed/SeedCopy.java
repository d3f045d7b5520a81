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
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gets one seed into one store. Until the log adopts the seed, only the leader copies, from
 * production. The others fill in behind it: after the adoption of a mirror's first seed, and before
 * that of a later one. Any thread may ask how it stands.
 */
final class SeedCopy {
  private static final Logger LOG = LoggerFactory.getLogger(SeedCopy.class);
  private static final Duration POLL = Duration.ofMillis(100);
  private static final Duration RETRY = Duration.ofMillis(500);
  private static final Duration REPORT_TIMEOUT = Duration.ofSeconds(5);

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
  private final Set<String> verified = ConcurrentHashMap.newKeySet();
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

  SeedCopy(
      MirrorState.Seed seed,
      BuildQuorum quorum,
      ShardHost host,
      Transport transport,
      SeedFiles files,
      SeedPeers peers,
      BooleanSupplier awaited) {
    this.awaited = awaited;
    needsMajority = quorum == BuildQuorum.MAJORITY;
    this.seed = seed;
    this.host = host;
    this.transport = transport;
    this.files = files;
    this.peers = peers;
    store = host.store();
    scheduler = host.scheduler();
    progress = new Progress(scheduler);
    sources = new SeedSources(scheduler, peers.all(), peers.before(), lender());
    staged = store.staged().containsAll(seed.localTrees());
  }

  String id() {
    return seed.checkpoint().manifest().id();
  }

  private NodeId lender() {
    return seed.checkpoint().holder();
  }

  /** Returns whether the seed's trees are durably in the store. */
  boolean isStaged() {
    return staged;
  }

  long bytesCopied() {
    return staged ? seed.checkpoint().manifest().totalBytes() : progress.bytes();
  }

  @Nullable RuntimeException failure() {
    return failure;
  }

  /** Returns what the replica is doing to get a seed that was adopted without it. */
  SeedSources.@Nullable Step step() {
    return staged ? null : step;
  }

  /** Returns whether the shard stands still for this copy, since no peer that answers has rows. */
  boolean isOnlyHope() {
    return onlyHope;
  }

  boolean wantsSnapshot() {
    return wantsSnapshot && !staged && !(step instanceof SeedSources.GoWithout);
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
    fetch.cancel(false);
    woken.complete(null);
  }

  private boolean isNeeded() {
    return !stopped && (leading || adopted || needsMajority);
  }

  Done run() {
    boolean flushed = false;
    while (!stopped && !staged && !(step instanceof SeedSources.GoWithout)) {
      try {
        woken = new CompletableFuture<>();
        if (!flushed) {
          inTurn(this::flush);
          flushed = true;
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

  private void fillIn() {
    Map<NodeId, SeedRequests.Answer> answers =
        scheduler.await(peers.ask(new SeedRequests.Seek(seed.generation())));
    noteHolders(answers);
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
      case SeedSources.GoWithout _ -> {
        LOG.info(
            "Shard {} goes on without the rows of a seed that is {}",
            host.shard(),
            SeedSources.isDeleted(answers) ? "deleted" : "lost");
        Failpoints.reach("seed.given-up");
        host.loop().execute(host::retryApply);
      }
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
      copyFrom(source);
      Failpoints.reach("seed.filled");
    } catch (CallException | FileTransfer.SourceGoneException _) {
      sources.failed(source);
    }
  }

  private void copyFrom(NodeId source) {
    try {
      download(source);
      scheduler.await(SeedCopier.discardStaged(host, store));
      inTurn(this::stage);
    } catch (StoreException e) {
      verified.clear();
      scheduler.await(files.delete(id()));
      if (StoreException.isDamage(e)) {
        spoil(source);
      }
      throw e;
    }
    staged = true;
    host.loop().execute(host::retryApply);
  }

  private void download(NodeId source) {
    progress.touch();
    CompletableFuture<Void> running =
        files.fetch(source, seed.checkpoint().manifest(), this::priority, new Arrivals());
    fetch = running;
    while (!running.isDone()) {
      if (!isNeeded()) {
        running.cancel(false);
      } else if ((adopted || !leading) && !progress.moving()) {
        running.cancel(false);
        throw new CallException.NotDelivered(source + " has stopped sending");
      }
      CompletableFuture<Void> timer = scheduler.after(RETRY);
      scheduler.await(CompletableFuture.anyOf(running.exceptionally(_ -> null), timer));
      timer.cancel(false);
      if (adopted && !running.isDone()) {
        askPeers(source, running);
      }
    }
    scheduler.await(running);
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
    onlyHope = answers.values().stream().noneMatch(SeedRequests.Answer::hasRows);
  }

  /** Says who waits for this replica to have the seed, however it comes. */
  Priority priority() {
    return !adopted || onlyHope || awaited.getAsBoolean() ? Priority.AWAITED : Priority.BEHIND;
  }

  /**
   * Checks each file as it arrives, so that the seed is not read a second time at the end. The
   * copy's pace limits this work too.
   */
  private final class Arrivals implements FetchListener {
    @Override
    public void holds(long bytes) {
      progress.touch();
      if (progress.reach(bytes)) {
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
      String name = file.getFileName().toString();
      if (!verified.contains(name)) {
        run.accept(
            new FileCheck(
                file.toAbsolutePath().toString(), seed.checkpoint().manifest().totalBytes()));
        verified.add(name);
      }
      progress.touch();
    }
  }

  private Done stage() {
    Failpoints.reach("seed.copied");
    Checkpoints.stage(store, files.folder(id()), verified, seed.trees());
    Failpoints.reach("seed.staged");
    return Done.DONE;
  }

  /** Damaged files are not copied twice. A leader begins another seed instead. */
  private void spoil(NodeId source) {
    sources.spoiled(source);
    if (source.equals(lender())) {
      lenderSpoiled = true;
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
