package io.anabranch.raft;

import io.anabranch.base.DurableFiles;
import io.anabranch.base.Futures;
import io.anabranch.base.budget.Priority;
import io.anabranch.net.Done;
import io.anabranch.net.NodeId;
import io.anabranch.net.files.FileTransfer;
import io.anabranch.raft.SnapshotLender.Borrow;
import io.anabranch.raft.SnapshotLender.Offer;
import io.anabranch.raft.StateMachine.Room;
import io.anabranch.raft.log.Position;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fetches the leader's checkpoint, checks it and installs it, whenever the log cannot bring a
 * replica on or its own files are damaged.
 */
final class SnapshotFetcher {
  private static final Logger LOG = LoggerFactory.getLogger(SnapshotFetcher.class);
  private static final Duration CHECKPOINT_TIMEOUT = Duration.ofSeconds(10);
  private static final int RENEWALS_PER_LEASE = 6;

  private final Replica replica;
  private final StateMachine<?> machine;
  private final FileTransfer files;
  private final Path folder;
  private CompletableFuture<?> copying = CompletableFuture.completedFuture(null);
  private CompletableFuture<?> installing = CompletableFuture.completedFuture(null);
  private CompletableFuture<?> preparing = CompletableFuture.completedFuture(null);
  private @Nullable NodeId checkingFrom;
  private int checkingTicks;
  private boolean running;
  private boolean closed;
  private boolean beganWithRoom;
  private @Nullable String lackOfRoom;
  private int restTicks;
  private long unwantedTicks;
  private volatile @Nullable AtomicLong held;
  private volatile Priority priority = Priority.AWAITED;

  SnapshotFetcher(Replica replica, StateMachine<?> machine, FileTransfer files) {
    this.replica = replica;
    this.machine = machine;
    this.files = files;
    folder = replica.config.folder().resolve("incoming");
  }

  boolean running() {
    return running;
  }

  /** Any thread. */
  OptionalLong bytesHeld() {
    AtomicLong bytes = held;
    return bytes == null ? OptionalLong.empty() : OptionalLong.of(bytes.get());
  }

  /** Returns why the last snapshot on offer was not fetched, if the disk was the reason. */
  @Nullable String lackOfRoom() {
    return lackOfRoom;
  }

  void tick(@Nullable NodeId leader) {
    if (checkingFrom != null
        && ++checkingTicks % (Ticks.SNAPSHOT_LEASE / RENEWALS_PER_LEASE) == 0) {
      replica.send(checkingFrom, new RaftMessage.SnapshotInUse());
    }
    boolean wanted = replica.wantsSnapshot() || replica.inspection.damage() != null;
    unwantedTicks = leader == null || wanted ? 0 : unwantedTicks + 1;
    priority = replica.snapshotPriority();
    // The node's other shards may have taken the room. The next try resumes, and counts it again.
    if (unwantedTicks >= Ticks.SECOND || (beganWithRoom && machine.shortOfDisk())) {
      copying.cancel(false);
    }
    if (!running && unwantedTicks == Ticks.SNAPSHOT_LEASE) {
      // An unfinished copy is kept for resuming, until the log has served in its place.
      running = true;
      files.delete(folder).whenCompleteAsync((_, _) -> running = false, replica.strand);
    }
    if (!running && --restTicks < 0 && leader != null && wanted) {
      running = true;
      restTicks = 0;
      files
          .deleteWhole(folder)
          .thenComposeAsync(
              _ ->
                  replica.transport.call(
                      leader,
                      replica.config.group(),
                      new Borrow(oldestOfUse()),
                      CHECKPOINT_TIMEOUT),
              replica.strand)
          .thenComposeAsync(offer -> copy(leader, offer), replica.strand)
          .whenCompleteAsync(
              (_, failure) -> {
                running = false;
                held = null;
                if (failure != null) {
                  LOG.info(
                      "Group {} got no snapshot from {}: {}",
                      replica.config.group(),
                      leader,
                      Futures.cause(failure).toString());
                  restTicks = Ticks.SECOND / 2;
                }
              },
              replica.strand);
    }
  }

  private long oldestOfUse() {
    return Math.max(
        replica.log.oldestIndex(),
        replica.log.ballot().diverged() ? 0 : replica.applier.furthestIndex());
  }

  private CompletableFuture<?> copy(NodeId leader, Offer offer) {
    String damage = replica.inspection.damage();
    if (damage != null && !replica.applier.needsSnapshot() && leader.equals(replica.liveLeader())) {
      replica.refetch(damage);
    }
    if (closed || !isOfUse(offer.position())) {
      replica.send(leader, new RaftMessage.SnapshotDone());
      return CompletableFuture.completedFuture(null);
    }
    return (replica.needsSnapshot() ? makeRoom(offer) : CompletableFuture.completedFuture(null))
        .thenComposeAsync(_ -> fetch(leader, offer), replica.strand);
  }

  /** The state is of no more use, and the leader has offered another, so it may go first. */
  private CompletableFuture<?> makeRoom(Offer offer) {
    long bytes = offer.manifest().totalBytes();
    return replica
        .scheduler
        .offload(() -> machine.roomFor(bytes - FileTransfer.partialBytes(folder)))
        .thenComposeAsync(
            room -> {
              lackOfRoom =
                  room == Room.NONE
                      ? "its disk has no room for the " + Math.ceilDiv(bytes, 1 << 20) + " MB"
                      : null;
              return switch (room) {
                case BESIDE_THE_STATE -> CompletableFuture.completedFuture(null);
                case IN_PLACE_OF_THE_STATE -> clearState();
                case NONE ->
                    files
                        .deletePartial(folder)
                        .thenRun(() -> {
                          throw new UncheckedIOException(new IOException("the disk has no room"));
                        });
              };
            },
            replica.strand);
  }

  private CompletableFuture<Void> clearState() {
    if (closed || !replica.needsSnapshot() || replica.liveLeader() == null) {
      return CompletableFuture.failedFuture(new CancellationException("it is no longer on offer"));
    }
    replica.refetch("a snapshot does not fit beside it");
    CompletableFuture<Void> clearing =
        replica.quiet().thenComposeAsync(_ -> replica.applier.clear(), replica.strand);
    installing = clearing;
    return clearing;
  }

  private CompletableFuture<?> fetch(NodeId leader, Offer offer) {
    if (closed) {
      return CompletableFuture.completedFuture(null);
    }
    beganWithRoom = !machine.shortOfDisk();
    LOG.info(
        "Group {} fetches a snapshot of {} bytes from {}",
        replica.config.group(),
        offer.manifest().totalBytes(),
        leader);
    var bytes = new AtomicLong();
    held = bytes;
    copying = files.fetch(List.of(leader), offer.manifest(), folder, () -> priority, bytes::set);
    return copying
        .thenComposeAsync(_ -> check(leader), replica.strand)
        .thenComposeAsync(_ -> install(leader, offer), replica.strand)
        .thenRun(() -> replica.send(leader, new RaftMessage.SnapshotDone()));
  }

  /** A transfer's checksums cover only the wire, so the lender's bad block arrives intact. */
  private CompletableFuture<?> check(NodeId lender) {
    checkingFrom = lender;
    checkingTicks = 0;
    return replica
        .inspection
        .verify(folder, () -> priority)
        .whenCompleteAsync(
            (_, failure) -> {
              checkingFrom = null;
              if (failure != null && Futures.cause(failure) instanceof DamagedStateException) {
                replica.send(lender, new RaftMessage.SnapshotDamaged());
              }
            },
            replica.strand);
  }

  private boolean isOfUse(Position position) {
    return replica.wantsSnapshot() && position.index() >= oldestOfUse();
  }

  private CompletableFuture<?> install(NodeId lender, Offer offer) {
    Position position = offer.position();
    if (closed || !isOfUse(position)) {
      return files.deleteWhole(folder);
    }
    // From here on nothing new touches the old state: no flush, no checkpoint and no command.
    replica.applier.discard();
    var saved = new CompletableFuture<Void>();
    preparing = saved;
    replica.log.save(replica.log.ballot().withSnapshot(position));
    replica.log.whenDurable(() -> saved.complete(null));
    installing =
        CompletableFuture.allOf(saved, replica.quiet())
            .thenComposeAsync(
                _ ->
                    replica.applier.install(
                        folder, position.index(), () -> installed(lender, offer)),
                replica.strand);
    return installing;
  }

  /** The copy has shown the lender's files sound. After a lost disk, the others check theirs. */
  private void installed(NodeId lender, Offer offer) {
    boolean lostDisk = replica.roster.isVoter() && replica.log.last().index() == 0;
    replica.installed(offer.position(), offer.landmarks());
    if (lostDisk) {
      replica.roster.peers().stream()
          .filter(peer -> !peer.equals(lender))
          .forEach(peer -> replica.send(peer, new RaftMessage.Refilled()));
    }
  }

  /** Completes when no install is under way. */
  CompletableFuture<?> close() {
    closed = true;
    copying.cancel(false);
    preparing.cancel(false);
    return installing.exceptionally(_ -> null);
  }

  static Done delete(Path path) {
    try {
      DurableFiles.delete(path);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return Done.DONE;
  }
}
