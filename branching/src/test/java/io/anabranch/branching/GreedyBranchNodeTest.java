package io.anabranch.branching;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.anabranch.base.Folders;
import io.anabranch.base.Futures;
import io.anabranch.base.Scheduler;
import io.anabranch.base.SystemScheduler;
import io.anabranch.branching.log.FeedRequests;
import io.anabranch.branching.production.LogRetention;
import io.anabranch.branching.production.ProductionRole;
import io.anabranch.net.NodeId;
import io.anabranch.net.NodeKind;
import io.anabranch.net.Request;
import io.anabranch.net.Transport;
import io.anabranch.net.memory.MemoryNetwork;
import io.anabranch.shard.role.ShardHost;
import io.anabranch.store.Storage;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** However often a branch node asks, production does a bounded amount of work for it. */
class GreedyBranchNodeTest {
  private static final NodeId PRODUCTION = new NodeId("p");

  private final Scheduler scheduler = new SystemScheduler();
  private final MemoryNetwork network = new MemoryNetwork(scheduler);
  private final Storage storage = Storage.start(64L << 20, scheduler);
  private final Transport branchNode = network.join(new NodeId("b"), NodeKind.BRANCH_SHARD);
  private final AtomicInteger inspections = new AtomicInteger();
  @TempDir Path folder;
  private LoneShard production;

  @BeforeEach
  void start() {
    production =
        new LoneShard(
            scheduler,
            storage,
            folder,
            host ->
                new ProductionRole(
                    countingInspections(host),
                    network.join(PRODUCTION, NodeKind.PRODUCTION_SHARD),
                    new LogRetention(1L << 30, Duration.ofDays(1))));
    production.step(batch -> production.role.mark(batch, 1, System.currentTimeMillis()));
  }

  private ShardHost countingInspections(ShardHost host) {
    return Reflection.newProxy(
        ShardHost.class,
        (_, method, arguments) ->
            method.getName().equals("inspect")
                ? inspections.incrementAndGet()
                : method.invoke(host, arguments));
  }

  @AfterEach
  void stop() {
    production.close();
    storage.close();
  }

  /** Sends a request many times at once, and returns the messages of those that failed. */
  private List<String> flood(int times, Request<?> request) {
    List<CompletableFuture<String>> outcomes =
        Stream.generate(() -> branchNode.call(PRODUCTION, 0, request, Duration.ofSeconds(60)))
            .limit(times)
            .map(call -> call.handle((_, e) -> e == null ? null : Futures.cause(e).getMessage()))
            .toList();
    return outcomes.stream().map(CompletableFuture::join).filter(Objects::nonNull).toList();
  }

  @Test
  @Timeout(60)
  void onlyAFewSeedsAreMadeAtOnce() {
    assertThat(flood(50, new FeedRequests.LeaseCheckpoint(0)))
        .hasSize(45)
        .allMatch(message -> message.contains("has just made several seeds"));
    while (Folders.list(folder.resolve("lent")).size() > 2) {
      scheduler.sleep(Duration.ofMillis(10));
    }
  }

  @Test
  void aReplicaThatItsGroupKeepsOutLendsNothing() {
    production.inGroup = false;
    assertThat(flood(1, new FeedRequests.LeaseCheckpoint(0))).hasSize(1);
    production.inGroup = true;
    assertThat(flood(1, new FeedRequests.LeaseCheckpoint(0))).isEmpty();
  }

  @Test
  void complaintsStartOneInspectionAndOnlyAfterALoan() {
    assertThat(flood(20, new FeedRequests.InspectFiles())).isEmpty();
    assertThat(inspections).hasValue(0);
    assertThat(flood(1, new FeedRequests.LeaseCheckpoint(0))).isEmpty();
    assertThat(flood(20, new FeedRequests.InspectFiles())).isEmpty();
    assertThat(inspections).hasValue(1);
  }

  @Test
  void repeatedReadsOfTheLogWaitInAShortQueue() {
    assertThat(flood(3000, new FeedRequests.ReadLog(1, 0, 0)))
        .isNotEmpty()
        .allMatch(message -> message.contains("too many reads"));
  }
}
