package io.anabranch.branching.seed;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.anabranch.base.Scheduler;
import io.anabranch.branching.seed.SeedRequests.Answer;
import io.anabranch.branching.seed.SeedRequests.Holding;
import io.anabranch.net.NodeId;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

/** The choices of the third replica of a shard. */
class SeedSourcesTest {
  private static final NodeId PRODUCTION = new NodeId("p");
  private static final NodeId FIRST = new NodeId("b1");
  private static final NodeId SECOND = new NodeId("b2");
  private static final Answer FILES = new Answer(Holding.FILES, 0);
  private static final Answer NOTHING = new Answer(Holding.NOTHING, 0);

  private final AtomicLong nanos = new AtomicLong();
  private final SeedSources sources =
      new SeedSources(
          Reflection.newProxy(Scheduler.class, (_, _, _) -> nanos.get()),
          List.of(FIRST, SECOND),
          List.of(FIRST, SECOND),
          PRODUCTION);

  /** Returns the step once the peers have stood still for a while. */
  private SeedSources.Step settled(Map<NodeId, Answer> answers) {
    sources.next(answers);
    nanos.addAndGet(Duration.ofSeconds(5).toNanos());
    return sources.next(answers);
  }

  @Test
  void productionSendsOnceHoweverLongAPeerTakes() {
    for (long bytes = 0; bytes < 1000; bytes++) {
      assertThat(sources.next(Map.of(FIRST, FILES, SECOND, new Answer(Holding.NOTHING, bytes))))
          .isEqualTo(new SeedSources.AwaitTurn());
      nanos.addAndGet(Duration.ofSeconds(1).toNanos());
    }
    assertThat(sources.next(Map.of(FIRST, FILES, SECOND, FILES)))
        .isEqualTo(new SeedSources.Copy(SECOND));
  }

  @Test
  void aPeersTurnBeginsOnlyWhenTheLeaderHasCopied() {
    sources.next(Map.of(FIRST, NOTHING, SECOND, NOTHING));
    settled(Map.of(FIRST, new Answer(Holding.SOME_TABLES, 1), SECOND, NOTHING));
    assertThat(sources.next(Map.of(FIRST, new Answer(Holding.ROWS, 2), SECOND, NOTHING)))
        .isEqualTo(new SeedSources.AwaitTurn());
  }

  @Test
  void aPeerThatHasStoppedHoldsNobodyUp() {
    assertThat(settled(Map.of(FIRST, FILES, SECOND, NOTHING)))
        .isEqualTo(new SeedSources.Copy(FIRST));
  }

  @Test
  void productionSendsAgainOnlyIfNoSnapshotComes() {
    var answers = Map.of(FIRST, new Answer(Holding.ROWS, 0), SECOND, NOTHING);
    for (int i = 0; i < 1000; i++) {
      sources.snapshotComes();
      assertThat(settled(answers)).isEqualTo(new SeedSources.TakeSnapshot());
    }
    for (int i = 0; i < 1000; i++) {
      sources.next(answers);
    }
    assertThat(sources.next(answers)).isEqualTo(new SeedSources.Copy(PRODUCTION));
  }

  @Test
  void aLaterSeedDoesNotWaitForASnapshotThatWouldLackIt() {
    var answers = Map.of(FIRST, new Answer(Holding.ROWS, 0), SECOND, NOTHING);
    settled(answers);
    assertThat(sources.nextOfFiles(answers)).isEqualTo(new SeedSources.Copy(PRODUCTION));
  }

  @Test
  void damagedFilesAreNotCopiedTwice() {
    var answers = Map.of(FIRST, FILES, SECOND, NOTHING);
    sources.spoiled(FIRST);
    assertThat(settled(answers)).isEqualTo(new SeedSources.Copy(PRODUCTION));
    sources.spoiled(PRODUCTION);
    assertThat(settled(answers)).isEqualTo(new SeedSources.TakeSnapshot());
  }

  @Test
  void theRowsAreGivenUpOnlyWhenEveryReplicaLacksThem() {
    assertThat(settled(Map.of(SECOND, NOTHING))).isEqualTo(new SeedSources.Copy(PRODUCTION));
    sources.failed(PRODUCTION);
    assertThat(sources.next(Map.of(SECOND, NOTHING)))
        .isEqualTo(new SeedSources.AwaitPeers(List.of(FIRST)));

    var all = Map.of(FIRST, NOTHING, SECOND, NOTHING);
    assertThat(settled(all)).isEqualTo(new SeedSources.Copy(PRODUCTION));
    sources.failed(PRODUCTION);
    assertThat(sources.next(all)).isEqualTo(new SeedSources.GoWithout());
  }

  @Test
  void nobodyCopiesAMirrorThatWasDeleted() {
    assertThat(sources.next(Map.of(FIRST, new Answer(Holding.DELETED, 0))))
        .isEqualTo(new SeedSources.GoWithout());
  }
}
