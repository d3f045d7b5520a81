package io.anabranch.bench.report;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.anabranch.bench.cycle.ClusterWatch.Change;
import io.anabranch.bench.cycle.ClusterWatch.Replicas;
import io.anabranch.bench.cycle.Timeline.Phase;
import io.anabranch.bench.cycle.Timeline.Role;
import io.anabranch.bench.workload.SlowWriteLog.Kind;
import io.anabranch.bench.workload.SlowWriteLog.Write;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Slow writes are traced to a shard and its leader, or to the machine that sent them. */
class StallTest {
  private static final List<Phase> PHASES =
      List.of(
          new Phase("alter", Role.CYCLE, 0, 10_000, 0),
          new Phase("merge", Role.CYCLE, 10_000, 60_000, 0));

  @Test
  void namesTheShardThatTransfersShareAndWhoLedItThen() {
    List<Stall> stalls =
        Stall.of(
            List.of(
                write(20_000, 0, 400, 7), write(20_100, 1, 310, 2, 7), write(20_200, 2, 200, 7, 9)),
            PHASES,
            List.of(led(0, 7, "a"), led(5_000, 7, "b"), led(21_000, 7, "c"), led(50_000, 7, "d")));
    assertThat(stalls)
        .containsExactly(
            new Stall(
                20_000,
                List.of("merge"),
                7,
                List.of("b", "c"),
                List.of(),
                null,
                1,
                2,
                2,
                0,
                0,
                400));
  }

  @Test
  void tellsAStalledGatewayFromAShardThatStallsAtTheSameTime() {
    List<Stall> stalls =
        Stall.of(
            List.of(
                write(1_000, 3, 500, 0),
                write(1_010, 3, 490, 1),
                write(1_020, 3, 480, 2),
                write(1_100, 0, 150, 5),
                write(1_110, 1, 140, 5),
                write(9_000, 1, 120, 5)),
            PHASES,
            List.of());
    assertThat(stalls)
        .extracting(Stall::shard, Stall::slice, Stall::singleRows)
        .containsExactly(tuple(null, 3, 3), tuple(5, null, 2), tuple(5, 1, 1));
  }

  private static Write write(long due, int slice, long millis, Integer... shards) {
    Kind kind = shards.length > 1 ? Kind.TRANSFER : Kind.UPDATE;
    return new Write(due, slice, kind, List.of(shards), millis, 0, false);
  }

  private static Change led(long millis, int shard, String leader) {
    return new Change(millis, new Replicas(shard, List.of(leader), List.of()));
  }
}
