package io.anabranch.node.warm;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.anabranch.base.Scheduler;
import io.anabranch.base.SystemScheduler;
import io.anabranch.raft.RaftGroup;
import io.anabranch.raft.RaftStatus;
import io.anabranch.raft.RaftStatus.Role;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class WarmUpTest {
  private final Scheduler scheduler = new SystemScheduler();
  private final AtomicLong lastIndex = new AtomicLong();
  private final CompletableFuture<CompletableFuture<?>> coldUntil = new CompletableFuture<>();
  private volatile Role role = Role.FOLLOWER;
  private volatile int entriesPerLook;
  @TempDir Path folder;

  private final RaftGroup<?> replica =
      Reflection.newProxy(
          RaftGroup.class,
          (_, method, arguments) -> {
            if (method.getName().equals("coldUntil")) {
              return coldUntil.complete((CompletableFuture<?>) arguments[0]);
            }
            long last = lastIndex.addAndGet(entriesPerLook);
            return new RaftStatus(role, 1, null, last, last, last, 0, true, false, null, null);
          });

  @Test
  void idleFollowerIsColdOnlyFromWhenItGetsBusyUntilItLeads() throws InterruptedException {
    try (var warmUp = new WarmUp(folder.resolve("stage"), scheduler)) {
      warmUp.compileOnceBusy(List.of(replica));
      awaitEnd(warmUp);
      assertThat(coldUntil).isNotDone();

      entriesPerLook = 1000;
      CompletableFuture<?> warm = coldUntil.join();
      assertThat(warmUp.underWay()).isTrue();

      role = Role.LEADER;
      warm.join();
      assertThat(warmUp.underWay()).isFalse();
      assertThat(folder).isEmptyDirectory();
    }
  }

  @Test
  void nodeThatHasLedMuchRehearsesNothing() throws InterruptedException {
    role = Role.LEADER;
    entriesPerLook = 100_000;
    try (var warmUp = new WarmUp(folder.resolve("stage"), scheduler)) {
      warmUp.compileOnceBusy(List.of(replica));
      awaitEnd(warmUp);
      role = Role.FOLLOWER;
      Thread.sleep(Duration.ofSeconds(2));
      assertThat(coldUntil).isNotDone();
    }
  }

  private static void awaitEnd(WarmUp warmUp) throws InterruptedException {
    while (warmUp.underWay()) {
      Thread.sleep(Duration.ofMillis(10));
    }
  }
}
