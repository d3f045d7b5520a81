package io.anabranch.system.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.protocol.SwitchRequests.Outcome;
import io.anabranch.protocol.SwitchRequests.Phase;
import io.anabranch.protocol.client.RejectedRowException;
import io.anabranch.protocol.client.ShardSession;
import io.anabranch.protocol.client.StaleSchemaException;
import io.anabranch.protocol.client.Transaction;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Adds and drops a unique index again and again, while writers fight over a few rows and keep
 * making and mending duplicates. Whenever the index exists, no duplicate may.
 */
class ContendedSwitchTest extends ShardsFixture {
  private static final int ROUNDS = Integer.getInteger("rounds", 40);
  private static final int IDS = 5;
  private static final int VALUES = 12;
  private static final Set<SqlState> EXPECTED =
      EnumSet.of(
          SqlState.UNIQUE_VIOLATION, SqlState.DEADLOCK_DETECTED, SqlState.SERIALIZATION_FAILURE);

  private final AtomicBoolean stop = new AtomicBoolean();

  @Test
  void noDuplicateSlipsPastArmingOrASwap() {
    List<CompletableFuture<Long>> writers =
        IntStream.range(0, 6)
            .mapToObj(seed -> shards.spawn(() -> write(new SplittableRandom(seed))))
            .toList();
    try {
      for (int round = 0; round < ROUNDS; round++) {
        shards.build("CREATE UNIQUE INDEX one_v ON t (k, v)");
        var attempts = new AtomicLong();
        shards.until(() -> swaps(attempts.incrementAndGet()));
        TestTable table = shards.table("t");
        for (int look = 0; look < 20; look++) {
          assertThat(table.scan(look % Shards.COUNT).rows(session))
              .map(row -> row.substring(row.indexOf('|')))
              .doesNotHaveDuplicates();
        }
        shards.alterBesideWrites("DROP INDEX one_v");
      }
    } finally {
      stop.set(true);
    }
    assertThat(writers.stream().map(CompletableFuture::join)).allMatch(commits -> commits > 0);
  }

  private boolean swaps(long attempt) {
    boolean armed = shards.arm(attempt).stream().allMatch(phase -> phase == Phase.ARMED);
    Outcome outcome = shards.decide(attempt, armed ? Outcome.COMMIT : Outcome.ABORT);
    IntStream.range(0, Shards.COUNT).forEach(shard -> shards.finish(shard, attempt, outcome));
    return outcome == Outcome.COMMIT;
  }

  private long write(RandomGenerator random) {
    ShardSession own = shards.session();
    long commits = 0;
    while (!stop.get()) {
      Transaction transaction = own.begin();
      try {
        if (random.nextBoolean()) {
          anyWrite(random, random.nextInt(Shards.COUNT)).count(own);
        } else {
          anyWrite(random, 0).count(transaction);
          anyWrite(random, 1).count(transaction);
          transaction.commit();
        }
        commits++;
      } catch (StaleSchemaException e) {
        assertThat(e.schema().version()).isGreaterThan(1);
      } catch (SqlException | RejectedRowException e) {
        assertThat(
                stateOf(() -> {
                  throw e;
                }))
            .as(e.getMessage())
            .isIn(EXPECTED);
      } finally {
        transaction.rollback();
      }
    }
    return commits;
  }

  private TestTable.Statement anyWrite(RandomGenerator random, int shard) {
    var table = new TestTable(shards.client.database(Shards.DATABASE).schema(), "t");
    int id = random.nextInt(IDS);
    return switch (random.nextInt(5)) {
      case 0 -> table.delete(shard, id);
      case 1 -> table.set(shard, id, "id", "" + random.nextInt(IDS));
      case 2 -> table.set(shard, id, "v", "" + random.nextInt(VALUES));
      default -> table.insert(shard, id, random.nextInt(VALUES));
    };
  }
}
