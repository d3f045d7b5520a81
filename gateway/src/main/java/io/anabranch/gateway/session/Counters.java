package io.anabranch.gateway.session;

import com.google.common.cache.CacheBuilder;
import io.anabranch.base.Scheduler;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.model.schema.Sequence;
import io.anabranch.protocol.Counter;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.protocol.client.ClusterClient;
import io.anabranch.protocol.control.SessionRequests.CounterSet;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentMap;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * Hands out the values of sequences and of serial and identity columns, from blocks leased from a
 * shard.
 *
 * <p>A setval must reach the blocks of every gateway. So it notes its position on the shard, and a
 * block is good only for a while after a look at that note. The setval tells those that the shard
 * has lately served to look again. If one does not answer, it waits until that one must have.
 */
public final class Counters {
  private static final Duration GOOD_FOR = Duration.ofSeconds(2);

  /** It allows for timers that run at different rates. */
  private static final Duration SURELY_EXPIRED = GOOD_FOR.plusMillis(200);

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
    long lookedAtNanos;

    /** How many setvals of the counter this gateway had heard of before that look. */
    long heardAtLook;
  }

  private final ClusterClient cluster;
  private final Scheduler scheduler;
  private final CounterNews news;
  private final ConcurrentMap<Key, Block> blocks =
      CacheBuilder.newBuilder().maximumSize(100_000).<Key, Block>build().asMap();
  private final ConcurrentMap<Id, Mark> marks =
      CacheBuilder.newBuilder().maximumSize(100_000).<Id, Mark>build().asMap();

  /**
   * Counts the setvals heard of. Counters that share a place only look more often, and a column's
   * two parts share theirs.
   */
  private final AtomicLongArray heard = new AtomicLongArray(1024);

  public Counters(ClusterClient cluster, Scheduler scheduler, CounterNews news) {
    this.cluster = cluster;
    this.scheduler = scheduler;
    this.news = news;
    news.deliverTo(set -> heard.incrementAndGet(placeOf(set.counterId())));
  }

  long next(DatabaseId database, Counter counter, Cancellation cancellation) {
    var key = new Key(database, counter);
    Counter early = counter.early();
    if (early != null && mayDrawEarly(key, early, cancellation)) {
      long value = nextPosition(new Key(database, early), cancellation);
      if (value < counter.origin()) {
        return early.valueAt(value);
      }
    }
    return counter.valueAt(nextPosition(key, cancellation));
  }

  /**
   * A column that has reached its origin does not go back below it. The two parts share no value,
   * so none repeats if the answer is out of date.
   */
  private boolean mayDrawEarly(Key key, Counter early, Cancellation cancellation) {
    if (blocks.containsKey(key)) {
      return false;
    }
    return blocks.containsKey(new Key(key.database(), early))
        || cancellation.await(
            scheduler.spawnVirtual(
                "counter-look",
                () -> cluster.database(key.database()).counter(key.counter().id()) == 0));
  }

  /** Fails on a locked branch. A draw from a block, or a setval that moves nothing, would not. */
  void requireUnlocked(DatabaseId database, Counter counter, Cancellation cancellation) {
    if (!database.equals(DatabaseId.PRODUCTION)) {
      cancellation.await(
          scheduler.spawnVirtual(
              "counter-look", () -> cluster.database(database).lease(counter.id(), 0, 0)));
    }
  }

  /** Like {@link #skipTo}, for a counter of which gateways may hold blocks. */
  void set(
      DatabaseId database,
      Counter counter,
      long position,
      boolean afterValue,
      Cancellation cancellation) {
    Counter early = counter.anyEarly();
    boolean noted = false;
    if (early != null) {
      long value = position >= 0 ? counter.origin() : counter.valueAt(position);
      noted = skipAndNote(database, early, value, afterValue);
    }
    if (counter.early() == null || position > 0) {
      noted |= skipAndNote(database, counter, position, afterValue);
    }
    if (noted) {
      reachBlocks(new CounterSet(database, counter.id()), cancellation);
    }
  }

  private boolean skipAndNote(
      DatabaseId database, Counter counter, long position, boolean afterValue) {
    // Production's floor is only in its schema, where a revert may lower it.
    long floor =
        database.equals(DatabaseId.PRODUCTION) ? Math.min(0, counter.floor()) : counter.floor();
    skipTo(database, counter, position, afterValue, floor);
    if (position <= floor) {
      return false;
    }
    cluster.database(database).lease(counter.idOfNote(), counter.countPast(position), 0);
    return true;
  }

  private void reachBlocks(CounterSet set, Cancellation cancellation) {
    CompletableFuture<Void> expired = scheduler.after(SURELY_EXPIRED);
    try {
      cancellation.await(
          cluster
              .database(set.database())
              .counterUsers(SURELY_EXPIRED)
              .map(
                  users -> news.tell(users, set, SURELY_EXPIRED).exceptionallyCompose(_ -> expired))
              .orElse(expired));
    } finally {
      expired.cancel(false);
    }
  }

  /** Returns whether this gateway has drawn by this definition, and by no other since. */
  boolean isInUse(DatabaseId database, Counter counter) {
    Counter early = counter.early();
    return hasLeased(new Key(database, counter))
        || (early != null && hasLeased(new Key(database, early)));
  }

  private boolean hasLeased(Key key) {
    Block block = blocks.get(key);
    if (block == null) {
      return false;
    }
    synchronized (block) {
      return block.size > 0;
    }
  }

  /**
   * Moves a counter on. It never goes back.
   *
   * @param afterValue whether the position is one step after a value that counts as given
   */
  void skipTo(DatabaseId database, Counter counter, long position, boolean afterValue) {
    skipTo(database, counter, position, afterValue, counter.floor());
  }

  private void skipTo(
      DatabaseId database, Counter counter, long position, boolean afterValue, long floor) {
    if (position > floor) {
      cluster.database(database).lease(counter.id(), counter.countPast(position), 0);
      marks.put(
          new Id(database, counter.id()),
          new Mark(position, afterValue ? counter.stride() : Long.MAX_VALUE));
    }
    if (afterValue) {
      noteHighest(database, counter, position - counter.stride());
    }
    dropBlocks(database, counter);
  }

  /** An earlier definition may come back, and must not find its block. */
  private void dropBlocks(DatabaseId database, Counter counter) {
    blocks
        .keySet()
        .removeIf(key -> counter.includes(key.counter()) && key.database().equals(database));
  }

  private synchronized Block newBlock(Key key) {
    if (!blocks.containsKey(key)) {
      dropBlocks(key.database(), key.counter());
    }
    return blocks.computeIfAbsent(key, _ -> new Block());
  }

  private void noteHighest(DatabaseId database, Counter counter, long position) {
    if (counter.isSequence()) {
      long highest = Math.min(position, counter.range().maximum());
      cluster.database(database).lease(Sequence.idOfHighest(counter.id()), highest + 1, 0);
    }
  }

  private long nextPosition(Key key, Cancellation cancellation) {
    Block known = blocks.get(key);
    Block block = known == null ? newBlock(key) : known;
    long askedAtNanos = scheduler.nanos();
    long heardBefore = heardOf(key);
    while (true) {
      CompletableFuture<?> lease;
      synchronized (block) {
        boolean hasValues = block.next < block.end;
        if (hasValues
            && block.heardAtLook >= heardBefore
            && askedAtNanos - block.lookedAtNanos < GOOD_FOR.toNanos()) {
          long position = block.next;
          block.next += key.counter().stride();
          return position;
        }
        if (block.lease.isDone()) {
          block.lease =
              hasValues
                  ? scheduler.spawnVirtual("counter-look", () -> look(key, block))
                  : lease(key, block);
        }
        lease = block.lease;
      }
      cancellation.await(lease.copy());
    }
  }

  /** Leaves out those values of a block that a setval has passed, and returns where it was set. */
  private long look(Key key, Block block) {
    long startNanos = scheduler.nanos();
    long heardBefore = heardOf(key);
    long set =
        key.counter()
            .positionOf(cluster.database(key.database()).counter(key.counter().idOfNote()));
    long stride = key.counter().stride();
    synchronized (block) {
      if (set > block.next) {
        block.next += Math.ceilDiv(Math.min(set, block.end) - block.next, stride) * stride;
      }
      block.lookedAtNanos = startNanos;
      block.heardAtLook = heardBefore;
    }
    return set;
  }

  private long heardOf(Key key) {
    return heard.get(placeOf(key.counter().id()));
  }

  private int placeOf(long counterId) {
    return Math.floorMod(counterId, heard.length());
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
    long startNanos = scheduler.nanos();
    long heardBefore = heardOf(key);
    Counter counter = key.counter();
    long stride = counter.stride();
    long count = counter.countPast(size * stride);
    long leased;
    try {
      leased = cluster.database(key.database()).lease(counter.id(), counter.leastCount(), count);
    } catch (SqlException e) {
      // Near the end of bigint, a smaller block may still fit.
      if (size > 1 && e.state() == SqlState.SEQUENCE_GENERATOR_LIMIT_EXCEEDED) {
        return fill(key, block, size / 2);
      }
      throw e;
    }
    long start = counter.positionOf(leased);
    long end = counter.positionOf(leased + count);
    long first = leased == counter.leastCount() ? counter.floor() : counter.aligned(start);
    noteHighest(key.database(), counter, end - stride);
    Mark left = marks.put(new Id(key.database(), counter.id()), new Mark(end, stride));
    // The counter may have been left under a smaller step. Clients such as Hibernate take the whole
    // step below a value as theirs, so a value that may lie too near the last is left out.
    long distance = left != null && left.position() == start ? left.distance() : 1;
    boolean tooNear = first > counter.floor() && distance < stride;
    synchronized (block) {
      // Gateways that take turns at single values would use them all up.
      block.next = tooNear && (size > 1 || block.size == 0) ? first + stride : first;
      block.end = end;
      block.size = size;
      block.leasedAtNanos = scheduler.nanos();
      // A new block lies above every earlier setval.
      block.lookedAtNanos = startNanos;
      block.heardAtLook = heardBefore;
    }
    return first;
  }
}
