package io.anabranch.gateway.session;

import com.google.common.cache.CacheBuilder;
import io.anabranch.base.Scheduler;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.model.schema.Column;
import io.anabranch.model.schema.ColumnId;
import io.anabranch.model.type.Type;
import io.anabranch.model.type.Values;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.protocol.client.ClusterClient;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentMap;

/**
 * Hands out the values of serial and identity columns, from blocks leased from a shard.
 *
 * <p>A branch keeps receiving production's rows, so its own values start near the far end of the
 * column's type, where production's will not meet them.
 */
public final class Counters {
  private static final long SMALLEST_BLOCK = 32;
  private static final long LARGEST_BLOCK = 1 << 16;
  private static final long BUSY_NANOS = Duration.ofSeconds(1).toNanos();

  /** The type is part of the key so that widening moves a branch's values along. */
  private record Key(DatabaseId database, ColumnId column, Type type) {}

  /** A run of ordinals: the nth value of a column is start + n * increment. */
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

  public Counters(ClusterClient cluster, Scheduler scheduler) {
    this.cluster = cluster;
    this.scheduler = scheduler;
  }

  public long next(DatabaseId database, Column column, Cancellation cancellation) {
    Column.Identity identity = Objects.requireNonNull(column.identity());
    Key key = new Key(database, column.id(), column.type());
    return value(column, identity, nextOrdinal(key, identity, cancellation));
  }

  /** Returns the nth value, from 0, that a counter gives if nothing is skipped. */
  static long nthValue(DatabaseId database, Column column, int n) {
    Column.Identity identity = Objects.requireNonNull(column.identity());
    Key key = new Key(database, column.id(), column.type());
    return value(column, identity, firstOrdinal(key, identity) + n);
  }

  private static long value(Column column, Column.Identity identity, long ordinal) {
    try {
      long value =
          Math.addExact(identity.start(), Math.multiplyExact(ordinal, identity.increment()));
      return (Long) Values.fit(column.type(), value, false);
    } catch (ArithmeticException | SqlException e) {
      throw new SqlException(
          SqlState.SEQUENCE_GENERATOR_LIMIT_EXCEEDED,
          "the counter of column \""
              + column.name()
              + "\" has reached the end of type "
              + column.type().sqlName());
    }
  }

  /**
   * Moves a counter on to a value, or just past it if it is taken. A counter never goes back, and
   * other gateways finish the blocks that they hold.
   */
  public void skipTo(DatabaseId database, Column column, long value, boolean taken) {
    Column.Identity identity = Objects.requireNonNull(column.identity());
    long distance =
        com.google.common.math.LongMath.saturatedSubtract(
            Values.fitInteger(column.type(), value), identity.start());
    long ordinal =
        taken
            ? Math.floorDiv(distance, identity.increment())
            : Math.ceilDiv(distance, identity.increment()) - 1;
    if (ordinal >= 0) {
      cluster
          .database(database)
          .lease(column.id().value(), Math.min(ordinal, Long.MAX_VALUE / 2), 1);
    }
    blocks.remove(new Key(database, column.id(), column.type()));
  }

  private long nextOrdinal(Key key, Column.Identity identity, Cancellation cancellation) {
    Block block = blocks.computeIfAbsent(key, _ -> new Block());
    while (true) {
      CompletableFuture<?> lease;
      synchronized (block) {
        if (block.next < block.end) {
          return block.next++;
        }
        if (block.lease.isDone()) {
          block.lease = lease(key, identity, block);
        }
        lease = block.lease;
      }
      cancellation.await(lease.copy());
    }
  }

  /** Fills a block on a thread of its own, so that each statement that waits can be cancelled. */
  private CompletableFuture<?> lease(Key key, Column.Identity identity, Block block) {
    boolean busy =
        block.size > 0
            && scheduler.nanos() - block.leasedAtNanos < BUSY_NANOS
            && key.type().kind() != Type.Kind.SMALLINT;
    long size =
        busy ? Math.min(4 * block.size, LARGEST_BLOCK) : Math.max(block.size / 2, SMALLEST_BLOCK);
    return scheduler.spawnVirtual(
        "counter-lease",
        () -> {
          long first =
              cluster
                  .database(key.database())
                  .lease(key.column().value(), firstOrdinal(asItIs(key), identity), size);
          synchronized (block) {
            block.next = first;
            block.end = first + size;
            block.size = size;
            block.leasedAtNanos = scheduler.nanos();
          }
          return first;
        });
  }

  /**
   * The statement may be planned on a stale schema. A counter never goes back, so the start of a
   * type that the column no longer has could leave it no value.
   */
  private Key asItIs(Key key) {
    if (key.database().equals(DatabaseId.PRODUCTION)) {
      return key;
    }
    return cluster.database(key.database()).refreshSchema().tables().stream()
        .flatMap(table -> table.findColumn(key.column()).stream())
        .filter(column -> column.type().isInteger() && column.type().size() < key.type().size())
        .findFirst()
        .map(column -> new Key(key.database(), key.column(), column.type()))
        .orElse(key);
  }

  private static long firstOrdinal(Key key, Column.Identity identity) {
    if (key.database().equals(DatabaseId.PRODUCTION)) {
      return 0;
    }
    // The bigint start is below 2^53, so that JavaScript clients read the values exactly.
    long branchStart =
        switch (key.type().kind()) {
          case SMALLINT -> 30_000L;
          case INTEGER -> 2_000_000_000L;
          default -> 8_000_000_000_000_000L;
        };
    return Math.max(
        0,
        (Long.signum(identity.increment()) * branchStart - identity.start()) / identity.increment()
            + 1);
  }
}
