package io.anabranch.checker.check;

import static io.anabranch.checker.history.Event.Outcome.ACKNOWLEDGED;
import static io.anabranch.checker.history.Event.Outcome.FAILED;
import static io.anabranch.checker.history.Event.Outcome.UNKNOWN;
import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.checker.history.Event;
import io.anabranch.checker.history.Event.Attempt;
import io.anabranch.checker.history.Event.Outcome;
import io.anabranch.checker.history.Event.SideRow;
import io.anabranch.checker.history.Span;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The short suite has no side table and no hot row, so their bugs are planted here. */
class SideChecksTest {
  private static final String TABLE = "side";

  /** A write, a merge, a write, a failed write, a revert, and a write in doubt. */
  private static final List<Event> HISTORY =
      List.of(
          write(10, ACKNOWLEDGED, new SideRow(1, 1, 0, 1)),
          new Event.Edition(TABLE, 1, new Span(20, 25), false),
          write(30, ACKNOWLEDGED, new SideRow(1, 2, 1, 2)),
          write(35, FAILED),
          new Event.Edition(TABLE, 0, new Span(40, 45), true),
          write(50, UNKNOWN),
          hot(1, ACKNOWLEDGED),
          hot(2, FAILED),
          hot(3, UNKNOWN));

  @Test
  void rightAnswersBreakNothing() {
    assertThat(
            broken(
                read(15, 1, 0, 1),
                read(22, 1, 0, 1),
                read(23, 1, 1, -1),
                read(38, 2, 1, 2),
                read(48, 2, 0, 1),
                read(60, 2, 0, 1),
                read(70, 3, 0, 3),
                new Event.HotNumbers(List.of(1)),
                new Event.HotNumbers(List.of(1, 3))))
        .isEmpty();
  }

  @Test
  void noWriteIsLostOrRepeated() {
    assertBreak(
        Rule.SIDE_TABLE_KEEPS_WRITES,
        read(48, 1, 0, 1),
        read(48, 3, 0, 1),
        write(60, ACKNOWLEDGED, new SideRow(1, 2, 0, 2)),
        write(60, ACKNOWLEDGED, new SideRow(1, 5, 0, 5)),
        write(60, ACKNOWLEDGED),
        new Event.SideRead(TABLE, new Span(60, 61), 1, List.of()));
  }

  @Test
  void anEditionShowsOnlyFromItsMergeUntilItsRevert() {
    assertBreak(
        Rule.EDITION_AS_COMMANDED,
        read(15, 1, 1, -1),
        read(27, 1, 0, 1),
        read(48, 2, 1, 2),
        new Event.SideRead(
            TABLE,
            new Span(22, 23),
            2,
            List.of(new SideRow(1, 1, 0, 1), new SideRow(2, 0, 1, -1))));
  }

  @Test
  void aColumnNeverShowsTheValuesOfItsNamesake() {
    assertBreak(
        Rule.COLUMN_HAS_ITS_OWN_VALUES, read(27, 1, 1, 1), read(48, 2, 0, 2), read(48, 2, 0, 0));
  }

  @Test
  void theHotRowHasEachAcknowledgedWriterAndNoFailedOne() {
    assertBreak(
        Rule.HOT_ROW_KEEPS_WRITES,
        new Event.HotNumbers(List.of(3)),
        new Event.HotNumbers(List.of(1, 2)),
        new Event.HotNumbers(List.of(1, 4)));
  }

  private static void assertBreak(Rule rule, Event... bugs) {
    assertThat(bugs).allSatisfy(bug -> assertThat(broken(bug)).containsExactly(rule));
  }

  private static Set<Rule> broken(Event... events) {
    var findings = new Findings();
    SideChecks.check(
        new Events(Stream.concat(HISTORY.stream(), Stream.of(events)).toList()), findings);
    return findings.broken();
  }

  private static Event write(long time, Outcome outcome, SideRow... returned) {
    return new Event.SideWrite(
        TABLE,
        new Attempt(0, new Span(time, time + 1), outcome, null),
        List.of(1),
        List.of(returned));
  }

  private static Event read(long time, int version, int edition, int note) {
    return new Event.SideRead(
        TABLE, new Span(time, time + 1), 1, List.of(new SideRow(1, version, edition, note)));
  }

  private static Event hot(int number, Outcome outcome) {
    return new Event.HotWrite(new Attempt(number, new Span(0, 1), outcome, null));
  }
}
