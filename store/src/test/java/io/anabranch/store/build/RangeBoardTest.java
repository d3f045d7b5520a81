package io.anabranch.store.build;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class RangeBoardTest {
  private long now;
  private final RangeBoard board = new RangeBoard(List.of(0), () -> now);

  @Test
  void aRangeThatOnePeerComputedOrTwoDifferOnIsBuilt() {
    finished("a", 7);
    assertThat(board.takeToFetch()).isEmpty();
    finished("b", 8);
    assertThat(board.takeToFetch()).isEmpty();
    assertThat(board.takeToBuild(1)).contains(0);
  }

  @Test
  void eachLenderIsTriedOnceAndThenTheRangeIsBuilt() {
    finished("a", 7);
    finished("b", 7);
    for (String lender : List.of("a", "b")) {
      assertThat(board.takeToBuild(1)).isEmpty();
      RangeBoard.Fetch fetch = board.takeToFetch().orElseThrow();
      assertThat(fetch.lender()).isEqualTo(lender);
      board.failed(fetch);
    }
    assertThat(board.takeToFetch()).isEmpty();
    assertThat(board.takeToBuild(1)).contains(0);
    assertThat(board.isDone()).isFalse();
    board.built(0);
    assertThat(board.isDone()).isTrue();
  }

  @Test
  void aPeerAtWorkIsWaitedForOnlyBriefly() {
    finished("a", 7);
    board.heard("b", new Shelf.Listing(Map.of(), Set.of(0)));
    assertThat(board.takeToBuild(1)).isEmpty();
    now += Duration.ofSeconds(1).toNanos();
    board.heard("b", new Shelf.Listing(Map.of(), Set.of(0)));
    assertThat(board.takeToBuild(1)).contains(0);
  }

  @Test
  void buildersDoNotStandIdleBehindASlowFetch() {
    var longer = new RangeBoard(List.of(0, 1, 2, 3), () -> now);
    assertThat(longer.takeToBuild(1)).contains(0);
    now += Duration.ofSeconds(1).toNanos();
    longer.built(0);
    var rest = new Shelf.Listing(Map.of(1, 7L, 2, 7L, 3, 7L), Set.of());
    List.of("a", "b").forEach(peer -> longer.heard(peer, rest));
    assertThat(longer.takeToFetch()).isPresent();
    assertThat(longer.takeToBuild(1)).isEmpty();
    now += Duration.ofSeconds(1).toNanos();
    assertThat(longer.takeToBuild(1)).contains(3);
  }

  private void finished(String peer, long digest) {
    board.heard(peer, new Shelf.Listing(Map.of(0, digest), Set.of()));
  }
}
