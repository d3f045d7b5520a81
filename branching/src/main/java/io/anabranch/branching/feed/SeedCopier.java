package io.anabranch.branching.feed;

import io.anabranch.base.Failpoints;
import io.anabranch.base.Folders;
import io.anabranch.branching.log.FeedRequests;
import io.anabranch.branching.mirror.MirrorState;
import io.anabranch.branching.support.Checkpoints;
import io.anabranch.branching.support.Leases;
import io.anabranch.net.CallException;
import io.anabranch.net.Done;
import io.anabranch.net.NodeId;
import io.anabranch.net.NodeKind;
import io.anabranch.net.Transport;
import io.anabranch.net.files.FileTransfer;
import io.anabranch.shard.role.ShardHost;
import io.anabranch.store.Store;
import io.anabranch.store.StoreException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gets the files of a seed onto this replica. The replicas form a chain, in which the first copies
 * from production and each other one from the replica before it, file by file as they arrive; so
 * production sends its data once. A replica whose neighbour stalls turns to any source.
 */
public final class SeedCopier implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(SeedCopier.class);
  private static final Duration NEXT_FILE = Duration.ofMillis(20);
  private static final Duration ASK_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration RETRY = Duration.ofMillis(500);
  private static final Duration REPORT_TIMEOUT = Duration.ofSeconds(5);

  /** After the seed, its files stay until no slower replica has read them for this long. */
  private static final Duration LINGER = Duration.ofSeconds(20);

  private static final int MAX_LINGERING = 2;

  private final ShardHost host;
  private final Transport transport;
  private final Path root;
  private final List<NodeId> before;
  private final List<NodeId> peers;
  private final FileTransfer transfer;
  private final Transport.Registration serving;
  private final Transport.Registration answering;
  private final SeedSurvey survey;
  private final Leases<String, Path> lingering;
  private volatile @Nullable Copy copy;
  private CompletableFuture<?> lastTask = CompletableFuture.completedFuture(null);
  private boolean swept;
  private volatile long dueGeneration = -1;

  public SeedCopier(ShardHost host, Transport transport, List<NodeId> replicas) {
    this.host = host;
    this.transport = transport;
    root = host.folder().resolve("seeds");
    Folders.create(root);
    before = replicas.subList(0, replicas.indexOf(transport.self())).reversed();
    peers = replicas.stream().filter(replica -> !replica.equals(transport.self())).toList();
    transfer =
        new FileTransfer(transport, host.scheduler(), FileTransfer.Purpose.SEED, host.shard());
    lingering = new Leases<>(host, LINGER, MAX_LINGERING, this::retire);
    serving =
        transfer.serve(
            Set.of(NodeKind.BRANCH_SHARD),
            id ->
                copying(id)
                    .map(Copy::folder)
                    .or(() -> lingering.use(id))
                    .map(FileTransfer::finishedFiles));
    answering =
        transport.serve(
            host.shard(),
            ChainProgress.AskProgress.class,
            Set.of(NodeKind.BRANCH_SHARD),
            (_, ask) ->
                CompletableFuture.completedFuture(
                    copying(ask.id()).map(present -> present.progress.answer()).orElse(0L)));
    survey =
        new SeedSurvey(host, transport, peers, id -> copying(id).filter(Copy::stuck).isPresent());
  }

  /** Starts or stops copying, to match the replicated state. For the loop. */
  public void follow(MirrorState.@Nullable Seed seed) {
    if (!swept) {
      sweep(seed);
    }
    if (copy != null
        && (seed == null
            || seed.generation() != copy.seed.generation()
            || !host.store().equals(copy.store))) {
      stop(copy);
    }
    if (seed != null && copy == null) {
      Copy next = new Copy(seed);
      copy = next;
      lastTask =
          lastTask
              .exceptionally(_ -> null)
              .thenCompose(_ -> host.scheduler().spawn("seed", next::run));
    }
  }

  public long bytesCopied() {
    return copy == null ? 0 : copy.progress.own();
  }

  /** Returns why no source can give the files, if that is so. */
  public @Nullable String failure() {
    RuntimeException cause = copy == null ? null : copy.failure;
    return cause == null ? null : "cannot copy production's files: " + cause.getMessage();
  }

  /**
   * Returns whether the seed is not reaching this replica, or cannot reach a majority although this
   * replica has it to give. For the leader's loop.
   */
  public boolean failing() {
    return copy != null && (copy.staged ? survey.hopeless(copy.id()) : copy.failure != null);
  }

  /** Notes that the log has adopted the seed, so that this replica must get it or start afresh. */
  public void adoptionDue(long generation) {
    dueGeneration = generation;
  }

  private void stop(Copy old) {
    old.stopped = true;
    old.fetch.cancel(false);
    lingering.grant(old.id(), old.folder());
    copy = null;
    lastTask = lastTask.thenCompose(_ -> discardStaged(old.store));
  }

  /** Returns the present copy, if it has this id. Any thread. */
  private Optional<Copy> copying(String id) {
    return Optional.ofNullable(copy).filter(present -> present.id().equals(id));
  }

  /** A snapshot restarts the copy of the same seed, whose folder must then stay. */
  private void retire(Path folder) {
    if (copy == null || !copy.folder().equals(folder)) {
      Checkpoints.retire(folder, host.scheduler());
      host.scheduler().offload(() -> delete(FileTransfer.partial(folder)));
    }
  }

  /** Removes what a crash left behind. */
  private void sweep(MirrorState.@Nullable Seed seed) {
    swept = true;
    if (seed == null) {
      discardStaged(host.store());
    }
    lastTask =
        host.scheduler()
            .offload(() -> {
              Folders.list(root).stream()
                  .filter(path ->
                      seed == null
                          || !path.getFileName()
                              .toString()
                              .startsWith(seed.checkpoint().manifest().id()))
                  .forEach(Folders::delete);
              return Done.DONE;
            });
  }

  private CompletableFuture<Void> discardStaged(Store store) {
    return CompletableFuture.runAsync(
        () -> {
          if (store.equals(host.store()) && !store.staged().isEmpty()) {
            store.discardStaged();
          }
        },
        host.loop());
  }

  private static Done delete(Path folder) {
    Folders.delete(folder);
    return Done.DONE;
  }

  @Override
  public void close() {
    serving.close();
    answering.close();
    survey.close();
    if (copy != null) {
      copy.stopped = true;
      copy.fetch.cancel(false);
    }
  }

  /** One generation's copy. */
  private final class Copy {
    final MirrorState.Seed seed;
    final Store store = host.store();
    volatile boolean staged;
    volatile CompletableFuture<Void> fetch = CompletableFuture.completedFuture(null);
    final ChainProgress progress = new ChainProgress(host.scheduler());
    volatile @Nullable RuntimeException failure;
    volatile boolean stopped;

    Copy(MirrorState.Seed seed) {
      this.seed = seed;
      staged = store.staged().containsAll(seed.localTrees());
    }

    String id() {
      return seed.checkpoint().manifest().id();
    }

    Path folder() {
      return root.resolve(id());
    }

    /** Another seed would not mend a fault of this replica's own, such as a full disk. */
    boolean stuck() {
      RuntimeException cause = failure;
      return cause != null
          && (StoreException.isDamage(cause)
              || cause instanceof FileTransfer.SourceGoneException
              || cause instanceof CallException);
    }

    Done run() {
      while (!stopped && !staged) {
        try {
          host.scheduler().await(host.scheduler().offload(this::flush));
          copyFromNeighbour();
          List<NodeId> sources = new ArrayList<>(peers);
          sources.addFirst(seed.checkpoint().holder());
          fetchFrom(sources);
          host.scheduler().await(discardStaged(store));
          host.scheduler().await(host.scheduler().offload(this::stage));
          host.loop().execute(host::retryApply);
          staged = true;
        } catch (RuntimeException e) {
          if (!stopped) {
            failed(e);
          }
        }
      }
      failure = null;
      return Done.DONE;
    }

    private void copyFromNeighbour() {
      while (!before.isEmpty() && !stopped && !progress.stalled()) {
        try {
          fetchFrom(before.subList(0, 1));
          return;
        } catch (FileTransfer.SourceGoneException _) {
          askNeighbour();
          host.scheduler().sleep(NEXT_FILE);
        } catch (CallException _) {
          return;
        }
      }
    }

    private void askNeighbour() {
      transport
          .call(before.getFirst(), host.shard(), new ChainProgress.AskProgress(id()), ASK_TIMEOUT)
          .thenAccept(progress::heard);
    }

    private void fetchFrom(List<NodeId> sources) {
      fetch =
          transfer.fetch(
              sources,
              seed.checkpoint().manifest(),
              folder(),
              held -> {
                if (progress.holds(held)) {
                  failure = null;
                }
              });
      host.scheduler().await(fetch);
    }

    /**
     * Keeps the seed in the state that a crash returns to, so that neither its files nor its trees
     * are swept.
     */
    private Done flush() {
      store.flush();
      return Done.DONE;
    }

    private Done stage() {
      Failpoints.reach("seed.copied");
      try {
        Checkpoints.stage(store, folder(), seed.trees());
      } catch (StoreException e) {
        Folders.delete(folder());
        throw e;
      }
      Failpoints.reach("seed.staged");
      return Done.DONE;
    }

    private void failed(RuntimeException cause) {
      if (failure == null) {
        LOG.warn(
            "Shard {} cannot copy its seed from {}: {}",
            host.shard(),
            seed.checkpoint().holder(),
            cause.toString());
      }
      failure = cause;
      boolean damaged = StoreException.isDamage(cause);
      if (damaged) {
        transport.call(
            seed.checkpoint().holder(),
            host.shard(),
            new FeedRequests.InspectFiles(),
            REPORT_TIMEOUT);
      }
      // Damaged files are not copied twice. The leader begins another seed, or adopts this one.
      do {
        if (dueGeneration == seed.generation()) {
          stopped = true;
          host.loop().execute(() -> host.refetch("the files of the mirror's seed are gone"));
        }
        host.scheduler().sleep(RETRY);
      } while (damaged && !stopped);
    }
  }
}
