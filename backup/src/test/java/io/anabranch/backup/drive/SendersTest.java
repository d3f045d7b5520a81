package io.anabranch.backup.drive;

import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.backup.BackupRequests;
import io.anabranch.backup.BackupRequests.Report;
import io.anabranch.backup.archive.BackupId;
import io.anabranch.backup.archive.LogEnd;
import io.anabranch.backup.store.Location;
import io.anabranch.base.Scheduler;
import io.anabranch.base.SystemScheduler;
import io.anabranch.net.NodeId;
import io.anabranch.net.NodeKind;
import io.anabranch.net.memory.MemoryNetwork;
import io.anabranch.protocol.Router;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class SendersTest {
  private static final LogEnd END = new LogEnd(1, 1L);
  private static final Report SENT = new BackupRequests.LogSent(END);
  private static final Report STALLED = new BackupRequests.Stalled();

  private final Scheduler scheduler = new SystemScheduler();
  private final MemoryNetwork network = new MemoryNetwork(scheduler);
  private final List<NodeId> members = new ArrayList<>();

  @Test
  void anotherReplicaSendsInPlaceOfOneThatHangs() {
    replicaThatReports(() -> SENT);
    replicaThatReports(() -> STALLED);

    assertThat(carryOut()).isEqualTo(SENT);
  }

  @Test
  void aStoreThatIsSlowForAllIsWaitedFor() {
    var asked = new AtomicInteger();
    replicaThatReports(() -> STALLED);
    replicaThatReports(() -> asked.incrementAndGet() > 3 ? SENT : STALLED);

    assertThat(carryOut()).isEqualTo(SENT);
  }

  /** The first is taken for the leader, and so is asked last. */
  private void replicaThatReports(Supplier<Report> report) {
    members.add(new NodeId("production-" + members.size()));
    network
        .join(members.getLast(), NodeKind.PRODUCTION_SHARD)
        .serve(
            0,
            BackupRequests.SendLog.class,
            Set.of(NodeKind.CATALOG),
            (_, _) -> CompletableFuture.completedFuture(report.get()));
  }

  private Report carryOut() {
    var router =
        new Router(
            network.join(new NodeId("catalog"), NodeKind.CATALOG), scheduler, List.of(members));
    var backup = new BackupId(Location.parse("/unused"), new UUID(0, 0));
    var asked = new AtomicInteger();
    return new Senders(new Replicas(router, scheduler, _ -> members), 1)
        .carryOut(
            0,
            new BackupRequests.SendLog(backup, 1, END, List.of(END), null),
            () -> asked.incrementAndGet() < 100);
  }
}
