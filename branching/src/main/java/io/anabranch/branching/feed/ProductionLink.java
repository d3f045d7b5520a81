package io.anabranch.branching.feed;

import io.anabranch.base.Bytes;
import io.anabranch.base.Scheduler;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.branching.log.FeedRequests;
import io.anabranch.branching.log.LogRun;
import io.anabranch.branching.seed.Lenders;
import io.anabranch.net.CallException;
import io.anabranch.net.Done;
import io.anabranch.net.NodeId;
import io.anabranch.net.Request;
import io.anabranch.net.Topology;
import io.anabranch.net.Transport;
import io.anabranch.protocol.Router;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A branch shard's read-only line to its production shard. Its methods wait, so they are not for a
 * loop.
 */
public final class ProductionLink implements Lenders {
  private static final Duration PAGE_PATIENCE = Duration.ofSeconds(4);
  private static final Duration ANSWER_TIME = Duration.ofMillis(500);
  private static final Duration CHECKPOINT_TIMEOUT = Duration.ofSeconds(30);

  /** More than a commit may put in one entry. Only an earlier release logged larger ones. */
  private static final int MOST_ENTRY_BYTES = 48 << 20;

  private final Transport transport;
  private final Scheduler scheduler;
  private final int shard;
  private final Topology topology;
  private final Router router;

  public ProductionLink(Transport transport, Scheduler scheduler, Topology topology, int shard) {
    this.transport = transport;
    this.scheduler = scheduler;
    this.shard = shard;
    this.topology = topology;
    router = Router.withoutDetours(transport, scheduler, topology.production());
  }

  public <R> R ask(Request<R> request) {
    return router.ask(shard, request);
  }

  /** Sends a request whose loss costs nothing, since what it frees also expires. */
  public void tell(Request<Done> request) {
    router.call(shard, request);
  }

  /** Spares the first branch the handshake, which takes a cold process a tenth of a second. */
  void connect() {
    router.call(shard, new FeedRequests.ReadLog(Long.MAX_VALUE, 0, 0));
  }

  /**
   * Reads the change log, with an oversized entry put together again. One that is too large for the
   * heap reads as trimmed, so the mirror gets its rows with a new seed.
   */
  public FeedRequests.LogPage readLog(long from, Duration wait) {
    FeedRequests.LogPage page = readNow(from);
    if (page.lastPosition() < from && wait.isPositive()) {
      page = awaitEntry(from, wait);
    }
    if (page.bytesLeft() == 0) {
      return page;
    }
    if (page.run().bytes().length() + page.bytesLeft() > MOST_ENTRY_BYTES) {
      return new FeedRequests.LogPage(
          from + 1, page.lastPosition(), 0, new LogRun(Bytes.EMPTY), page.wholeness());
    }
    ByteBuffer run = ByteBuffer.allocate(page.run().bytes().length() + page.bytesLeft());
    while (page.run().bytes().length() > 0) {
      if (!run.put(page.run().bytes().array()).hasRemaining()) {
        return new FeedRequests.LogPage(
            page.firstHeld(),
            page.lastPosition(),
            0,
            new LogRun(Bytes.wrap(run.array())),
            page.wholeness());
      }
      page = ask(new FeedRequests.ReadLog(from, run.position(), 0));
    }
    return page;
  }

  private FeedRequests.LogPage readNow(long from) {
    return scheduler.await(router.call(shard, new FeedRequests.ReadLog(from, 0, 0), PAGE_PATIENCE));
  }

  /**
   * Goes past the router, which takes a slow answer for a lost leader and would ask the followers
   * about it all the while that production is idle.
   */
  private FeedRequests.LogPage awaitEntry(long from, Duration wait) {
    try {
      return scheduler.await(
          transport.call(
              router.leader(shard),
              shard,
              new FeedRequests.ReadLog(from, 0, (int) wait.toMillis()),
              wait.plus(ANSWER_TIME)));
    } catch (CallException _) {
      return readNow(from);
    }
  }

  /**
   * Takes a checkpoint on a follower if one is current, so that the leader does not feel the copy.
   * A replica whose files could not be used before is asked last, since they may be damaged.
   *
   * @throws AllDamagedException if every replica knows that they are
   */
  @Override
  public FeedRequests.Checkpoint leaseCheckpoint(@Nullable NodeId failed) {
    long position = readLog(Long.MAX_VALUE, Duration.ZERO).lastPosition();
    NodeId leader = router.leader(shard);
    List<NodeId> order = shuffledReplicas();
    order.sort(
        Comparator.<NodeId, Boolean>comparing(replica -> replica.equals(failed))
            .thenComparing(leader::equals));
    CallException unavailable = null;
    List<String> damage = new ArrayList<>();
    for (NodeId replica : order) {
      try {
        return lease(replica, position);
      } catch (CallException e) {
        unavailable = e;
      } catch (SqlException e) {
        if (e.state() != SqlState.DATA_CORRUPTED) {
          throw e;
        }
        damage.add(e.getMessage());
      }
    }
    throw unavailable != null ? unavailable : new AllDamagedException(shard, damage);
  }

  @Override
  public Optional<FeedRequests.Checkpoint> leaseOnFollower(Set<NodeId> others) {
    try {
      long position = readLog(Long.MAX_VALUE, Duration.ZERO).lastPosition();
      NodeId leader = router.leader(shard);
      return shuffledReplicas().stream()
          .filter(replica -> !others.contains(replica) && !replica.equals(leader))
          .findFirst()
          .map(replica -> lease(replica, position));
    } catch (CallException | SqlException _) {
      return Optional.empty();
    }
  }

  private List<NodeId> shuffledReplicas() {
    List<NodeId> replicas = new ArrayList<>(topology.production().get(shard));
    Collections.shuffle(replicas, scheduler.random());
    return replicas;
  }

  private FeedRequests.Checkpoint lease(NodeId replica, long position) {
    return scheduler.await(
        transport.call(
            replica, shard, new FeedRequests.LeaseCheckpoint(position), CHECKPOINT_TIMEOUT));
  }

  @Override
  public boolean leads(NodeId replica) {
    return router.leader(shard).equals(replica);
  }

  @Override
  public void release(FeedRequests.Checkpoint checkpoint) {
    tellReplica(
        checkpoint.holder(), new FeedRequests.ReleaseCheckpoint(checkpoint.manifest().id()));
  }

  /** Like {@link #tell}, to one replica. Any thread. */
  void tellReplica(NodeId replica, Request<Done> request) {
    transport.call(replica, shard, request, CHECKPOINT_TIMEOUT);
  }
}
