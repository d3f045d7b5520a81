package io.anabranch.protocol.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.anabranch.base.Bytes;
import io.anabranch.base.Scheduler;
import io.anabranch.base.SystemScheduler;
import io.anabranch.model.expr.Environment;
import io.anabranch.net.CallException;
import io.anabranch.net.NodeId;
import io.anabranch.net.NodeKind;
import io.anabranch.net.Request;
import io.anabranch.net.memory.MemoryNetwork;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.protocol.Router;
import io.anabranch.protocol.sql.Arguments;
import io.anabranch.protocol.sql.Sheddable.Stake;
import io.anabranch.protocol.sql.StatementRequests.Statement;
import io.anabranch.protocol.sql.Tuple;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class ThrottleTest {
  record Ping(Stake stake, boolean repeated) implements Request<Stake> {}

  private static final NodeId SHARD = new NodeId("shard");

  private final Scheduler scheduler = new SystemScheduler();
  private final MemoryNetwork network = new MemoryNetwork(scheduler);
  private final AtomicBoolean shortOfMemory = new AtomicBoolean();
  private final Throttle throttle =
      new Throttle(
          new Router(
              network.join(new NodeId("gateway"), NodeKind.PRODUCTION_GATEWAY),
              scheduler,
              List.of(List.of(SHARD), List.of(SHARD))),
          scheduler,
          0,
          250_000,
          shortOfMemory::get);

  @AfterEach
  void stopNetwork() {
    network.close();
  }

  @Test
  void aRequestThatMayHaveArrivedIsSentAgainAsOneThatCannotBeRefused() {
    network
        .join(SHARD, NodeKind.PRODUCTION_SHARD)
        .serve(
            0,
            Ping.class,
            NodeKind.ANY,
            (_, ping) ->
                ping.repeated()
                    ? CompletableFuture.completedFuture(ping.stake())
                    : CompletableFuture.failedFuture(new CallException.OutcomeUnknown("lost")));

    assertThat(send(10).join()).isEqualTo(Stake.HERE);
  }

  @Test
  void onlyTheLargeStatementsBeyondASilentShardsShareAreGivenUpAndOnlyForWantOfMemory() {
    List<CompletableFuture<Stake>> kept = List.of(send(100_000), send(100_000), send(60_000));
    CompletableFuture<Stake> beyond = send(100_000);

    scheduler.sleep(Duration.ofSeconds(6));
    assertThat(beyond).isNotDone();

    shortOfMemory.set(true);
    assertThatThrownBy(() -> scheduler.await(beyond)).isInstanceOf(CallException.class);
    assertThat(kept).noneMatch(CompletableFuture::isDone);
  }

  private CompletableFuture<Stake> send(int bytes) {
    var arguments =
        new Arguments(
            new Tuple(Bytes.utf8("x".repeat(bytes))),
            Environment.at(0, "UTC"),
            List.of(),
            List.of(),
            List.of(),
            Arguments.NO_LIMIT,
            null,
            0);
    return throttle.send(
        new Statement(DatabaseId.PRODUCTION, 0, Bytes.EMPTY, arguments, null, List.of()),
        Stake.NONE,
        Ping::new,
        () -> false);
  }
}
