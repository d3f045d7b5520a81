package io.anabranch.branching.feed;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import com.google.common.util.concurrent.RateLimiter;
import io.anabranch.base.Loop;
import io.anabranch.base.QuietDisk;
import io.anabranch.base.Scheduler;
import io.anabranch.base.SystemScheduler;
import io.anabranch.branching.log.FeedRequests;
import io.anabranch.branching.log.LogTail;
import io.anabranch.branching.mirror.MirrorState;
import io.anabranch.branching.placement.ProductionTables;
import io.anabranch.branching.placement.Tables;
import io.anabranch.net.NodeId;
import io.anabranch.net.NodeKind;
import io.anabranch.net.files.FileManifest;
import io.anabranch.net.files.FileTransfer;
import io.anabranch.net.memory.MemoryNetwork;
import io.anabranch.shard.role.ShardHost;
import io.anabranch.store.Store;
import io.anabranch.store.TreeDef;
import io.anabranch.store.TreeId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Three copiers, whose stores take any files, and a production replica that sends slowly. */
class SeedChainTest {
  private static final NodeId PRODUCTION = new NodeId("p");
  private static final List<NodeId> REPLICAS =
      List.of(new NodeId("b1"), new NodeId("b2"), new NodeId("b3"));
  private static final int PIECES = 112;
  private static final int SECONDS_FOR_ONE_COPY = 7;

  private final Scheduler scheduler = new SystemScheduler();
  private final Loop loop = scheduler.loop("shard");
  private final CountDownLatch staged = new CountDownLatch(REPLICAS.size());
  @TempDir Path folder;

  @Test
  void productionSendsOnceThoughAFileTakesLong() throws IOException, InterruptedException {
    Path lent = Files.createDirectory(folder.resolve("lent"));
    Files.write(lent.resolve("large"), new byte[PIECES * QuietDisk.PIECE_BYTES]);
    var sent = new AtomicInteger();
    var pace = RateLimiter.create((double) PIECES / SECONDS_FOR_ONE_COPY);
    try (loop;
        var network = new MemoryNetwork(scheduler)) {
      new FileTransfer(
              network.join(PRODUCTION, NodeKind.PRODUCTION_SHARD),
              scheduler,
              FileTransfer.Purpose.SEED,
              0)
          .serve(
              Set.of(NodeKind.BRANCH_SHARD),
              _ -> {
                pace.acquire();
                sent.incrementAndGet();
                return Optional.of(lent);
              });
      List<SeedCopier> copiers =
          REPLICAS.stream()
              .map(
                  id -> new SeedCopier(host(id), network.join(id, NodeKind.BRANCH_SHARD), REPLICAS))
              .toList();
      var seed =
          new MirrorState.Seed(
              1,
              new FeedRequests.Checkpoint(
                  PRODUCTION, FileManifest.of("a", lent), LogTail.START, ProductionTables.NONE),
              Tables.NONE,
              Collections.<TreeId, TreeDef>singletonMap(new TreeId(1), null),
              Map.of());
      loop.execute(() -> copiers.forEach(copier -> copier.follow(seed)));
      assertThat(staged.await(2, TimeUnit.MINUTES)).isTrue();
      copiers.forEach(SeedCopier::close);
    }
    assertThat(sent).hasValueBetween(PIECES, PIECES * 3 / 2);
  }

  private ShardHost host(NodeId id) {
    Store store =
        answering(
            Store.class,
            Map.of(
                "equals",
                true,
                "staged",
                Set.of(),
                "openDonor",
                answering(Store.Donor.class, Map.of())));
    return answering(
        ShardHost.class,
        Map.of(
            "shard", 0,
            "loop", loop,
            "scheduler", scheduler,
            "store", store,
            "folder", folder.resolve(id.name())));
  }

  private <T> T answering(Class<T> type, Map<String, Object> answers) {
    return Reflection.newProxy(
        type,
        (self, method, arguments) -> {
          if (method.getName().equals("retryApply")) {
            staged.countDown();
          }
          return answers.get(method.getName());
        });
  }
}
