package io.anabranch.raft.log;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LandmarksTest {
  @Test
  void aForkShowsAfterBothLogsHaveLostIt() {
    Landmarks original = trimmedAsItGrows(7, 100, 8, 50);
    Landmarks copy = trimmedAsItGrows(7, 90, 5_000, 900, 5_001, 10);

    assertThat(original.contradict(copy)).isTrue();
    assertThat(copy.contradict(original)).isTrue();
    assertThat(copy.contradict(trimmedAsItGrows(7, 90))).isFalse();
    assertThat(copy.contradict(trimmedAsItGrows(7, 90, 5_000, 1))).isFalse();
  }

  @Test
  void whatAnOverrideDroppedIsForgotten() {
    EntryTerms overridden = new EntryTerms(new Position(7, 50));
    overridden.append(1L << 50);

    assertThat(trimmedAsItGrows(7, 100).through(overridden, 51).positions())
        .endsWith(new Position(7, 50), new Position(1L << 50, 51))
        .doesNotContain(new Position(7, 100));
  }

  @Test
  void anyNumberOfJumpsFitsIntoTheBallot() throws Exception {
    var terms = new EntryTerms(new Position(Long.MAX_VALUE / 2, Long.MAX_VALUE / 2));
    for (int i = 0; i < 1_000; i++) {
      terms.append(terms.last().term() + (i % 3 == 0 ? 9L : 0L));
    }
    Ballot ballot = Ballot.BLANK.withLandmarks(Landmarks.NONE.through(terms, terms.lastIndex()));

    assertThat(Frames.read(Ballot.class, Frames.write(Ballot.class, ballot, 3_500)))
        .isEqualTo(ballot);
  }

  /** Takes each term, followed by its number of entries. */
  private static Landmarks trimmedAsItGrows(long... runs) {
    var terms = new EntryTerms(Position.START);
    Landmarks landmarks = Landmarks.NONE;
    for (int run = 0; run < runs.length; run += 2) {
      for (int entry = 0; entry < runs[run + 1]; entry++) {
        terms.append(runs[run]);
        landmarks = landmarks.through(terms, terms.lastIndex());
        terms.trimThrough(terms.lastIndex());
      }
    }
    return landmarks;
  }
}
