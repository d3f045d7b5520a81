package io.anabranch.branching.seed;

import io.anabranch.base.budget.Priority;
import io.anabranch.branching.log.FeedRequests;
import io.anabranch.branching.mirror.Adoption;
import io.anabranch.branching.mirror.MirrorData;
import io.anabranch.branching.mirror.MirrorState;
import io.anabranch.branching.seed.SeedRequests.Answer;
import io.anabranch.branching.seed.SeedRequests.Holding;
import io.anabranch.branching.support.Handlers;
import io.anabranch.net.NodeId;
import io.anabranch.net.NodeKind;
import io.anabranch.net.Transport;
import io.anabranch.net.files.FetchListener;
import io.anabranch.shard.role.ShardHost;
import io.anabranch.store.Store;
import io.anabranch.store.TreeId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * This replica's part in seeding: it runs the copy that the replicated state calls for, and tells
 * its peers what it has. A replica that lacks an adopted seed stalls at that command, and goes on
 * logging and voting. Methods are for the loop unless they say otherwise.
 */
public final class SeedCopier implements AutoCloseable {
  /** Outlasts a few of the leader's offers. */
  private static final Duration OFFER_STANDS = Duration.ofSeconds(3);

  /** A copy counts in so many steps, so that the lead stays with the one that is furthest. */
  private static final int STEPS_OF_A_COPY = 4;

  /** No number of builds outweighs a step, since a replica that lacks the seed lacks those too. */
  private static final int WORK_OF_A_STEP = 10_000;

  private final ShardHost host;
  private final Transport transport;
  private final Supplier<MirrorData> data;
  private final SeedFiles files;
  private final SeedPeers peers;
  private final Handlers handlers;
  private CompletableFuture<?> lastTask = CompletableFuture.completedFuture(null);
  private boolean swept;
  private boolean leading;
  private volatile @Nullable SeedCopy copy;
  private volatile boolean lost;
  private volatile boolean securedWithoutIt;
  private volatile long offeredUntilNanos;
  private volatile long awaitedUntilNanos;

  public SeedCopier(ShardHost host, Transport transport, Supplier<MirrorData> data) {
    this.host = host;
    this.transport = transport;
    this.data = data;
    files = new SeedFiles(host, transport);
    peers = new SeedPeers(transport, host.shard(), host::voters);
    offeredUntilNanos = host.scheduler().nanos();
    awaitedUntilNanos = offeredUntilNanos;
    handlers = new Handlers(host, transport);
    Set<NodeKind> callers = Set.of(NodeKind.BRANCH_SHARD);
    handlers.serve(SeedRequests.Seek.class, callers, this::sought);
    handlers.serve(SeedRequests.Offer.class, callers, this::offered);
  }

  /** Starts or stops copying, to match the replicated state. */
  public void follow() {
    MirrorState.Seed seed = data.get().mirror().seed();
    lost = data.get().lost().mirror();
    securedWithoutIt &= lost;
    if (!swept) {
      sweep(seed);
    }
    SeedCopy old = copy;
    if (old != null
        && (seed == null
            || seed.generation() != old.seed.generation()
            || !host.store().equals(old.store))) {
      old.stop();
      copy = null;
      files.use(null);
      lastTask = lastTask.thenCompose(_ -> discardStaged(host, old.store));
    }
    if (seed != null && copy == null) {
      SeedCopy next =
          new SeedCopy(
              seed, data.get().seedQuorum(), host, transport, files, peers, this::isAwaited);
      next.setLeading(leading);
      files.use(next.id());
      copy = next;
      lastTask =
          lastTask
              .exceptionally(_ -> null)
              .thenCompose(_ -> host.scheduler().spawn("seed", next::run));
    }
  }

  /** Removes what a crash left behind. The peers may still need the files of the last seed. */
  private void sweep(MirrorState.@Nullable Seed seed) {
    swept = true;
    List<String> kept = new ArrayList<>();
    Adoption adoption = data.get().adoption();
    if (adoption != null) {
      kept.add(adoption.checkpointId());
      files.linger(adoption.checkpointId());
    }
    if (seed == null) {
      discardStaged(host, host.store());
    } else {
      kept.add(seed.checkpoint().manifest().id());
    }
    lastTask = files.sweep(kept);
  }

  static CompletableFuture<Void> discardStaged(ShardHost host, Store store) {
    return CompletableFuture.runAsync(
        () -> {
          if (store.equals(host.store()) && !store.staged().isEmpty()) {
            store.discardStaged();
          }
        },
        host.loop());
  }

  public void setLeading(boolean now) {
    leading = now;
    if (copy != null) {
      copy.setLeading(now);
    }
  }

  /**
   * Notes that the next command adopts the seed under way, and returns whether that must wait for
   * its trees.
   */
  public boolean adoptionDue() {
    // The seed may have begun earlier in the same batch of commands.
    follow();
    if (copy == null) {
      return true;
    }
    copy.setAdopted();
    return !(copy.step() instanceof SeedSources.GoWithout);
  }

  /**
   * Notes that a majority has rows which this replica went on without. What follows in the log may
   * depend on them, so this returns a tree that never comes, to stall the replica until a snapshot
   * does.
   */
  public Set<TreeId> securedElsewhere() {
    securedWithoutIt = true;
    return Set.of(new TreeId(Long.MAX_VALUE));
  }

  /** Starts to copy a checkpoint that may become the seed, until it is cancelled. Any thread. */
  public CompletableFuture<Void> tryOut(
      FeedRequests.Checkpoint checkpoint, FetchListener listener) {
    files.linger(checkpoint.manifest().id());
    return files.fetch(
        checkpoint.holder(), checkpoint.manifest(), () -> Priority.AWAITED, listener);
  }

  /** Returns whether it has no seed's files left. Any thread. */
  public boolean settled() {
    return files.isEmpty();
  }

  /** Any thread. */
  public long bytesCopied() {
    SeedCopy present = copy;
    return present == null ? 0 : present.bytesCopied();
  }

  /** Returns why the files are not arriving, if that is so. */
  public @Nullable String failure() {
    RuntimeException cause = copy == null ? null : copy.failure();
    return cause == null ? null : "cannot copy production's files: " + cause.getMessage();
  }

  /** Returns how much of the mirror this replica lacks, for placing the lead. */
  public int unfinishedWork() {
    SeedCopy present = copy;
    if (present == null) {
      return lost ? STEPS_OF_A_COPY * WORK_OF_A_STEP : 0;
    }
    if (present.isStaged()) {
      return 0;
    }
    long total = Math.max(1, present.seed.checkpoint().manifest().totalBytes());
    long stepsDone = Math.min(STEPS_OF_A_COPY - 1, STEPS_OF_A_COPY * present.bytesCopied() / total);
    return (STEPS_OF_A_COPY - (int) stepsDone) * WORK_OF_A_STEP;
  }

  /** Returns whether a peer has rows that only a snapshot can bring here. Any thread. */
  public boolean wantsSnapshot() {
    SeedCopy present = copy;
    return (present != null && present.wantsSnapshot())
        || (lost && (securedWithoutIt || host.scheduler().nanos() - offeredUntilNanos < 0));
  }

  /** Says who waits for that snapshot. Any thread. */
  public Priority snapshotPriority() {
    SeedCopy present = copy;
    return present != null ? present.priority() : isAwaited() ? Priority.AWAITED : Priority.BEHIND;
  }

  /** Says in an operator's words why this replica cannot serve the mirror, if so. Any thread. */
  public @Nullable String waiting() {
    SeedCopy present = copy;
    SeedSources.Step step = present == null ? null : present.step();
    if (present == null || step == null) {
      return null;
    }
    return switch (step) {
      case SeedSources.Copy(NodeId source) ->
          "is copying the mirror from %s: %,d of %,d bytes"
              .formatted(
                  source, present.bytesCopied(), present.seed.checkpoint().manifest().totalBytes());
      case SeedSources.AwaitTurn _ -> "will copy the mirror once another replica has";
      case SeedSources.TakeSnapshot _ -> "needs the mirror in a snapshot from a peer";
      case SeedSources.AwaitPeers(List<NodeId> silent) ->
          "waits for %s, which may hold the only copy of the mirror; start or replace it"
              .formatted(String.join(" and ", silent.stream().map(NodeId::name).toList()));
      case SeedSources.GoWithout _ -> null;
    };
  }

  /** Returns whether this replica lacks the mirror, and so do all that it can reach. */
  public boolean noneCanServe() {
    return copy != null && waiting() != null && copy.isOnlyHope();
  }

  private boolean isAwaited() {
    return host.scheduler().nanos() - awaitedUntilNanos < 0;
  }

  SeedPeers peers() {
    return peers;
  }

  SeedFiles files() {
    return files;
  }

  private CompletableFuture<Answer> sought(SeedRequests.Seek seek) {
    Holding holding = holding(seek.generation());
    Adoption adoption = data.get().adoption();
    String id =
        isCopying(seek.generation()) && copy != null
            ? copy.id()
            : adoption != null && adoption.generation() == seek.generation()
                ? adoption.checkpointId()
                : null;
    return answer(
        holding == Holding.ROWS && id != null && files.keep(id) ? Holding.FILES : holding);
  }

  private CompletableFuture<Answer> offered(SeedRequests.Offer offer) {
    long until = host.scheduler().nanos() + OFFER_STANDS.toNanos();
    Adoption adoption = data.get().adoption();
    if (adoption != null && adoption.generation() == offer.generation()) {
      offeredUntilNanos = until;
    }
    if (offer.awaited()) {
      awaitedUntilNanos = until;
    }
    return answer(holding(offer.generation()));
  }

  private CompletableFuture<Answer> answer(Holding holding) {
    return CompletableFuture.completedFuture(new Answer(holding, bytesCopied()));
  }

  /** Returns whether that seed is the one under way. Any thread. */
  public boolean isCopying(long generation) {
    SeedCopy present = copy;
    return present != null && present.seed.generation() == generation;
  }

  /** Returns what this replica has of a seed that the log adopts, here or further on. */
  private Holding holding(long generation) {
    MirrorState mirror = data.get().mirror();
    Adoption adoption = data.get().adoption();
    if (mirror.nextId() <= generation || host.damage() != null) {
      return Holding.NOTHING;
    }
    if (mirror.seed() != null && mirror.seed().generation() == generation) {
      return host.store().staged().containsAll(mirror.seed().localTrees())
          ? Holding.ROWS
          : Holding.NOTHING;
    }
    if (mirror.tables() == null || (adoption != null && adoption.firstGeneration() > generation)) {
      return Holding.DELETED;
    }
    return data.get().lost().mirror() ? Holding.NOTHING : Holding.ROWS;
  }

  @Override
  public void close() {
    handlers.close();
    files.close();
    if (copy != null) {
      copy.stop();
    }
  }
}
