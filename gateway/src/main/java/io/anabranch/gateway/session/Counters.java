package io.anabranch.gateway.session;

import com.google.common.cache.CacheBuilder;
import io.anabranch.base.Scheduler;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.model.schema.Sequence;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.protocol.client.ClusterClient;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentMap;

/**
 * Hands out the values of sequences and of serial and identity columns, from blocks leased from a
 * shard.
 */
public final class Counters {
  private static final long SMALLEST_BLOCK = 32;
  private static final long LARGEST_BLOCK = 1 << 16;
  private static final long BUSY_NANOS = Duration.ofSeconds(1).toNanos();

  /** The whole counter is part of the key, so that a new definition gets a new block. */
  private record Key(DatabaseId database, Counter counter) {}

  /** A counter under any of its definitions. */
  private record Id(DatabaseId database, long counter) {}

  /** Where this gateway left a counter, and how far that is at least from the value before. */
  private record Mark(long position, long distance) {}

  /** A run of positions. */
  private static final class Block {
    CompletableFuture<?> lease = CompletableFuture.completedFuture(null);
    long next;
    long end;
    long size;
    long leasedAtNanos;
  }

  private final ClusterClient cluster;
  private final Scheduler scheduler;
  private final ConcurrentMap<Key, Block> blocks =
      CacheBuilder.newBuilder().maximumSize(100_000).<Key, Block>build().asMap();
  private final ConcurrentMap<Id, Mark> marks =
      CacheBuilder.newBuilder().maximumSize(100_000).<Id, Mark>build().asMap();

  public Counters(ClusterClient cluster, Scheduler scheduler) {
    this.cluster = cluster;
    this.scheduler = scheduler;
  }

  long next(DatabaseId database, Counter counter, Cancellation cancellation) {
    return counter.valueAt(nextPosition(new Key(database, counter), cancellation));
  }

  /**
   * Moves a counter on. It never goes back, and other gateways finish the blocks that they hold.
   *
   * @param afterValue whether the position is one step after a value that counts as given
   */
  void skipTo(DatabaseId database, Counter counter, long position, boolean afterValue) {
    if (position > counter.floor()) {
      cluster.database(database).lease(counter.id(), position, 0);
      marks.put(
          new Id(database, counter.id()),
          new Mark(position, afterValue ? counter.stride() : Long.MAX_VALUE));
    }
    if (afterValue) {
      noteHighest(database, counter, position - counter.stride());
    }
    // An earlier definition may come back, and must not find its block.
    blocks
        .keySet()
        .removeIf(key -> key.counter().id() == counter.id() && key.database().equals(database));
  }

  private void noteHighest(DatabaseId database, Counter counter, long position) {
    if (counter.isSequence()) {
      long highest = Math.min(position, counter.range().maximum());
      cluster.database(database).lease(Sequence.idOfHighest(counter.id()), highest + 1, 0);
    }
  }

  private long nextPosition(Key key, Cancellation cancellation) {
    Block block = blocks.computeIfAbsent(key, _ -> new Block());
    while (true) {
      CompletableFuture<?> lease;
      synchronized (block) {
        if (block.next < block.end) {
          long position = block.next;
          block.next += key.counter().stride();
          return position;
        }
        if (block.lease.isDone()) {
          block.lease = lease(key, block);
        }
        lease = block.lease;
      }
      cancellation.await(lease.copy());
    }
  }

  /** Fills a block on a thread of its own, so that each statement that waits can be cancelled. */
  private CompletableFuture<?> lease(Key key, Block block) {
    boolean busy = block.size > 0 && scheduler.nanos() - block.leasedAtNanos < BUSY_NANOS;
    long size =
        Math.min(
            key.counter().largestBlock(),
            busy
                ? Math.min(4 * block.size, LARGEST_BLOCK)
                : Math.max(block.size / 2, SMALLEST_BLOCK));
    return scheduler.spawnVirtual("counter-lease", () -> fill(key, block, size));
  }

  private long fill(Key key, Block block, long size) {
    long stride = key.counter().stride();
    long positions = size * stride;
    long first;
    try {
      first = cluster.database(key.database()).lease(key.counter().id(), floorOf(key), positions);
    } catch (SqlException e) {
      // Near the end of bigint, a smaller block may still fit.
      if (size > 1 && e.state() == SqlState.SEQUENCE_GENERATOR_LIMIT_EXCEEDED) {
        return fill(key, block, size / 2);
      }
      throw e;
    }
    noteHighest(key.database(), key.counter(), first + positions - stride);
    Mark left =
        marks.put(new Id(key.database(), key.counter().id()), new Mark(first + positions, stride));
    // The counter may have been left under a smaller step. Clients such as Hibernate take the whole
    // step below a value as theirs, so a value that may lie too near the last is left out.
    long distance = left != null && left.position() == first ? left.distance() : 1;
    boolean tooNear = first > key.counter().floor() && distance < stride;
    synchronized (block) {
      // Gateways that take turns at single values would use them all up.
      block.next = tooNear && (size > 1 || block.size == 0) ? first + stride : first;
      block.end = first + positions;
      block.size = size;
      block.leasedAtNanos = scheduler.nanos();
    }
    return first;
  }

  /**
   * The statement may be planned on a stale schema. A counter never goes back, so the start of a
   * type that the column no longer has could leave it no value.
   */
  private long floorOf(Key key) {
    long floor = key.counter().floor();
    return key.database().equals(DatabaseId.PRODUCTION)
        ? floor
        : Counter.find(
                key.database(),
                key.counter().id(),
                cluster.database(key.database()).refreshSchema())
            .map(now -> Math.min(floor, now.floor()))
            .orElse(floor);
  }
}
