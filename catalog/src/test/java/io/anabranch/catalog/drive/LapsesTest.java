package io.anabranch.catalog.drive;

import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.protocol.Moment;
import io.anabranch.protocol.MomentRequests;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A moment at second 0 is followed by writes, and the time that is wanted is second 50. */
class LapsesTest {
  private static final Moment FIRST = moment(0, 1);
  private static final long HOUR_AHEAD = 3600;

  @Test
  void writesInAnOutageAreMissedWhateverTheShardsClockSaid() {
    assertThat(misses(5, moment(60, 9))).isTrue();
    assertThat(misses(HOUR_AHEAD, moment(60, 9))).isTrue();
    assertThat(misses(HOUR_AHEAD)).isTrue();
  }

  /** It looks the same as an early write by a clock that was ahead only then. */
  @Test
  void aWriteThatClaimsToBeLateInAnOutageIsNotBelieved() {
    assertThat(misses(55, moment(60, 9))).isTrue();
    assertThat(misses(55)).isTrue();
  }

  @Test
  void aMomentStandsForTheFewSecondsOfAFailover() {
    assertThat(misses(moment(42, 1), 43, moment(51, 9))).isFalse();
  }

  @Test
  void anIdleSpellThatTheCatalogSawMissesNothingWhateverTheShardsClockSaid() {
    for (long written : List.of(-HOUR_AHEAD, 61L, HOUR_AHEAD)) {
      assertThat(misses(written, FIRST.at(second(60)), moment(61, 2), moment(90, 3))).isFalse();
    }
  }

  @Test
  void aLeadThatAnEarlierReleaseNotedExcusesNothing() {
    assertThat(misses(FIRST, 5 + 40, moment(60, 9, 40))).isTrue();
    assertThat(misses(moment(0, 1, 40), 5 + 40, moment(60, 9))).isTrue();
    assertThat(misses(moment(0, 1, 40), 5 + 40)).isTrue();
    assertThat(misses(moment(0, 1, 8), 45 + 8, moment(60, 9, 8))).isTrue();
  }

  private static boolean misses(long writtenAt, Moment... later) {
    return misses(FIRST, writtenAt, later);
  }

  private static boolean misses(Moment first, long writtenAt, Moment... later) {
    var kept = new TreeMap<Instant, Moment>();
    Stream.concat(Stream.of(first), Stream.of(later)).forEach(one -> kept.put(one.time(), one));
    return new Lapses(time -> kept.floorEntry(time).getValue(), second(100))
        .missesWrites(
            first, List.of(new MomentRequests.Traced(true, second(writtenAt))), second(50));
  }

  private static Moment moment(long second, long position) {
    return moment(second, position, 0);
  }

  private static Moment moment(long second, long position, long secondsAhead) {
    return new Moment(
        position,
        second(second),
        1,
        List.of(position),
        List.of(position),
        List.of(position),
        Map.of(),
        List.of(1000 * secondsAhead));
  }

  private static Instant second(long second) {
    return Instant.ofEpochSecond(1_000_000 + second);
  }
}
