package io.anabranch.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.shard.term.PeerRequests.Backlog;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

/** A follower waits for a build of 100 bytes, and its leader holds 300. */
class CatchUpTest {
  private static final long ROOMY = 1000;

  private final AtomicLong nanos = new AtomicLong();
  private final CatchUp catchUp = new CatchUp(nanos::get);

  private void hear(long laterBytes, long freeDiskBytes) {
    catchUp.heard(new Backlog(100, laterBytes, 300), 0, freeDiskBytes);
  }

  @Test
  void oneBuildAndSomeSmallOnesAreNoHurry() {
    hear(10, ROOMY);
    assertThat(catchUp.hurries()).isFalse();
    assertThat(catchUp.wantsSnapshot()).isFalse();
  }

  @Test
  void aQueueIsWorkedOffToItsEndAndAMinuteBeyond() {
    hear(100, ROOMY);
    assertThat(catchUp.wantsSnapshot()).isFalse();
    nanos.addAndGet(Duration.ofSeconds(50).toNanos());
    hear(0, ROOMY);
    assertThat(catchUp.hurries()).isTrue();
    nanos.addAndGet(Duration.ofSeconds(11).toNanos());
    assertThat(catchUp.hurries()).isFalse();
  }

  @Test
  void aSnapshotIsWantedUntilOnlyOneBuildIsLeft() {
    hear(700, ROOMY);
    hear(100, 400);
    assertThat(catchUp.wantsSnapshot()).isTrue();
    hear(0, 400);
    assertThat(catchUp.wantsSnapshot()).isFalse();
  }

  @Test
  void aLongLogHurriesTheBuildAndThenGivesWayToASmallerSnapshot() {
    var oneBuild = new Backlog(100, 0, 1L << 30);
    catchUp.heard(oneBuild, 200L << 20, Long.MAX_VALUE);
    assertThat(catchUp.hurries()).isFalse();
    catchUp.heard(oneBuild, 300L << 20, Long.MAX_VALUE);
    assertThat(catchUp.hurries()).isTrue();
    assertThat(catchUp.wantsSnapshot()).isFalse();
    catchUp.heard(Backlog.NONE, 2L << 30, Long.MAX_VALUE);
    catchUp.heard(oneBuild, 2L << 30, 1L << 30);
    assertThat(catchUp.wantsSnapshot()).isFalse();
    catchUp.heard(oneBuild, 2L << 30, Long.MAX_VALUE);
    catchUp.heard(oneBuild, 2L << 30, 1L << 30);
    assertThat(catchUp.wantsSnapshot()).isTrue();
    catchUp.heard(oneBuild, 0, Long.MAX_VALUE);
    assertThat(catchUp.wantsSnapshot()).isFalse();
  }

  @Test
  void aLargeBuildThatCrawlsGivesWayToASnapshotUntilItHasEnded() {
    var build = new Backlog(2L << 30, 0, 2L << 30);
    catchUp.crawls(build, 0.5, Long.MAX_VALUE);
    catchUp.crawls(build, 0.1, 3L << 30);
    catchUp.crawls(new Backlog(2L << 30, 0, 20L << 30), 0.1, Long.MAX_VALUE);
    catchUp.crawls(new Backlog(100, 0, 100), 0.1, Long.MAX_VALUE);
    assertThat(catchUp.wantsSnapshot()).isFalse();

    catchUp.crawls(build, 0.1, Long.MAX_VALUE);
    catchUp.heard(build, 0, Long.MAX_VALUE);
    assertThat(catchUp.wantsSnapshot()).isTrue();
    catchUp.heard(Backlog.NONE, 0, Long.MAX_VALUE);
    assertThat(catchUp.wantsSnapshot()).isFalse();
  }

  @Test
  void aBuildIsJudgedOnlyByTheTimeInWhichItWasNotPutOff() {
    var pace = new BuildPace(nanos::get);
    for (int second = 0; second < 60; second++) {
      assertThat(pace.crawls(0, true)).isFalse();
      nanos.addAndGet(Duration.ofSeconds(1).toNanos());
    }
    nanos.addAndGet(Duration.ofSeconds(3).toNanos());
    assertThat(pace.crawls(0.25, false)).isFalse();
    assertThat(pace.crawls(0.1, false)).isTrue();
  }

  @Test
  void noSnapshotFillsTheDisk() {
    hear(700, 400);
    assertThat(catchUp.wantsSnapshot()).isFalse();
    assertThat(catchUp.hurries()).isTrue();
  }
}
