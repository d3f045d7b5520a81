package io.anabranch.raft;

import io.anabranch.base.DurableFiles;
import io.anabranch.base.Futures;
import io.anabranch.net.CallException;
import io.anabranch.net.Lane;
import io.anabranch.net.NodeId;
import io.anabranch.net.Request;
import io.anabranch.net.files.FileManifest;
import io.anabranch.raft.log.Landmarks;
import io.anabranch.raft.log.Position;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes checkpoints for peers, and keeps each, with the log after it, while it is being fetched.
 */
final class SnapshotLender {
  private static final Logger LOG = LoggerFactory.getLogger(SnapshotLender.class);

  /** Asks for a checkpoint taken at or after an index. */
  record Borrow(long atLeast) implements Request<Offer> {
    @Override
    public Lane lane() {
      return Lane.BULK;
    }
  }

  record Offer(Position position, FileManifest manifest, Landmarks landmarks) {}

  private record Checkpoint(long index, FileManifest manifest) {}

  private static final class Lease {
    final String id;
    final long oldestIndex;
    final CompletableFuture<Offer> offer = new CompletableFuture<>();
    final AtomicInteger idleTicks = new AtomicInteger();

    Lease(String id, long oldestIndex) {
      this.id = id;
      this.oldestIndex = oldestIndex;
    }
  }

  private final Replica replica;
  private final StateMachine<?> machine;
  private final Map<NodeId, Lease> leases = new ConcurrentHashMap<>();

  SnapshotLender(Replica replica, StateMachine<?> machine) {
    this.replica = replica;
    this.machine = machine;
  }

  static Path outgoing(RaftConfig config) {
    return config.folder().resolve("outgoing");
  }

  private Path folder(Lease lease) {
    return outgoing(replica.config).resolve(lease.id);
  }

  /** Finds a checkpoint and renews its lease. Any thread. */
  Optional<Path> find(String id) {
    Optional<Lease> found = leases.values().stream().filter(lease -> lease.id.equals(id)).findAny();
    found.ifPresent(lease -> lease.idleTicks.set(0));
    return found.map(this::folder);
  }

  /**
   * A peer that asks again gets the same checkpoint while it is of use, and so resumes its copy.
   */
  CompletableFuture<Offer> lend(NodeId peer, Borrow request) {
    if (replica.inspection.running() || replica.inspection.damage() != null) {
      throw new CallException.NotDelivered("its files are damaged, or being inspected");
    }
    Lease earlier = leases.get(peer);
    if (earlier != null
        && (!earlier.offer.isDone() || isUseful(earlier.offer.join().position(), request))) {
      earlier.idleTicks.set(0);
      return earlier.offer;
    }
    release(peer);
    if (!replica.leads()
        || replica.applier.needsSnapshot()
        || replica.applier.appliedIndex() < request.atLeast()) {
      throw new CallException.NotDelivered("no state to offer yet");
    }
    var lease =
        new Lease(
            Long.toHexString(replica.scheduler.random().nextLong()),
            replica.log.terms().baseIndex());
    leases.put(peer, lease);
    replica
        .scheduler
        .offload(() ->
            new Checkpoint(
                machine.checkpoint(prepare(folder(lease))),
                FileManifest.of(lease.id, folder(lease))))
        .whenCompleteAsync(
            (checkpoint, failure) -> {
              if (failure == null
                  && checkpoint.index() >= replica.log.terms().baseIndex()
                  && checkpoint.index() <= replica.log.last().index()) {
                lease.offer.complete(
                    new Offer(
                        replica.log.terms().at(checkpoint.index()),
                        checkpoint.manifest(),
                        replica.lineage.landmarks()));
              } else {
                LOG.warn(
                    "Group {} has no checkpoint for {}", replica.config.group(), peer, failure);
                lease.offer.completeExceptionally(
                    new CallException.NotDelivered("the checkpoint failed"));
                release(peer);
                if (failure != null && Futures.cause(failure) instanceof DamagedStateException) {
                  replica.inspection.start();
                }
              }
            },
            replica.strand);
    return lease.offer;
  }

  /** Makes way for a checkpoint in a folder under {@link #outgoing}, and returns that. Blocks. */
  Path prepare(Path folder) {
    try {
      DurableFiles.createFolder(outgoing(replica.config));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return folder;
  }

  private boolean isUseful(Position position, Borrow request) {
    return position.index() >= Math.max(request.atLeast(), replica.log.oldestIndex());
  }

  void renew(NodeId peer) {
    Lease lease = leases.get(peer);
    if (lease != null) {
      lease.idleTicks.set(0);
    }
  }

  void release(NodeId peer) {
    Lease lease = leases.get(peer);
    if (lease != null && lease.offer.isDone()) {
      leases.remove(peer);
      replica.scheduler.offload(() -> SnapshotFetcher.delete(folder(lease)));
    }
  }

  void tick() {
    leases.forEach((peer, lease) -> {
      if (lease.idleTicks.incrementAndGet() > Ticks.SNAPSHOT_LEASE) {
        release(peer);
      }
    });
  }

  boolean lending() {
    return !leases.isEmpty();
  }

  /** Returns the index after which the borrowers will need the log. */
  long pinned() {
    return leases.values().stream()
        .mapToLong(lease ->
            lease.offer.isDone() ? lease.offer.join().position().index() : lease.oldestIndex)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  /** Completes when no checkpoint is being taken. */
  CompletableFuture<?> quiet() {
    return CompletableFuture.allOf(
            leases.values().stream().map(lease -> lease.offer).toArray(CompletableFuture<?>[]::new))
        .exceptionally(_ -> null);
  }
}
