package io.anabranch.checker.check;

import static io.anabranch.checker.history.Event.Outcome.ACKNOWLEDGED;
import static io.anabranch.checker.history.Event.Outcome.FAILED;
import static io.anabranch.checker.history.Event.Outcome.UNKNOWN;
import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.checker.history.Event;
import io.anabranch.checker.history.Event.Attempt;
import io.anabranch.checker.history.Event.Group;
import io.anabranch.checker.history.Event.Outcome;
import io.anabranch.checker.history.Span;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The short suite has no large commits, so each way to break their rules is planted here. */
class BulkChecksTest {
  private static final Span LATER = new Span(100, 101);

  /** Write N runs from time 10 N and, if it is acknowledged, has position N on both shards. */
  private static final List<Event> WRITES =
      List.of(write(1, ACKNOWLEDGED), write(2, FAILED), write(3, ACKNOWLEDGED), write(4, UNKNOWN));

  @Test
  void aWriteInDoubtMayBeThereOrNot() {
    assertThat(broken(production(both(3, 2)), production(both(4, 3)))).isEmpty();
  }

  @Test
  void productionShowsEachWriteWholeAndOnce() {
    assertWrong(production(both(1, 1)));
    assertWrong(production(both(3, 1)));
    assertWrong(production(both(2, 2)));
    assertWrong(production(both(-1, 2)));
    assertWrong(production(both(4, 4)));
    assertWrong(production(both(4, 3)), production(both(3, 2)));
    assertWrong(production(List.of(new Group(0, 3, 2, 5), new Group(1, 4, 3, 5))));
    assertWrong(production(List.of(new Group(0, 3, 2, 5), new Group(1, 3, 2, 4))));
  }

  @Test
  void aBranchShowsOnEachShardTheWritesUpToItsPosition() {
    List<Group> apart = List.of(new Group(0, 1, 1, 5), new Group(1, 3, 2, 5));
    assertThat(broken(branch(2, 3, apart))).isEmpty();
    assertWrong(branch(3, 3, apart));
    assertWrong(branch(2, 2, apart));
    assertWrong(
        branch(3, 3, List.of(new Group(0, 3, 2, 5), new Group(1, 3, 2, 2), new Group(1, 4, 3, 3))));
  }

  @Test
  void aSchemaChangeAndItsRowsGoTogether() {
    long none = Event.Definition.NO_TABLE;
    assertThat(broken(definition(UNKNOWN, 16, 16), definition(UNKNOWN, 0, none))).isEmpty();
    assertThat(
            List.of(
                definition(ACKNOWLEDGED, 0, none),
                definition(FAILED, 16, 16),
                definition(UNKNOWN, 16, none),
                definition(UNKNOWN, 0, 0),
                definition(ACKNOWLEDGED, 16, 8)))
        .allSatisfy(made -> assertThat(broken(made)).containsExactly(Rule.DDL_COMMITS_WITH_ROWS));
  }

  private static void assertWrong(Event... reads) {
    assertThat(broken(reads)).containsExactly(Rule.LARGE_COMMIT_WHOLE_OR_ABSENT);
  }

  private static Set<Rule> broken(Event... events) {
    var findings = new Findings();
    BulkChecks.check(
        new Events(Stream.concat(WRITES.stream(), Stream.of(events)).toList()), findings);
    return findings.broken();
  }

  private static Event write(int number, Outcome outcome) {
    long position = number;
    return new Event.BulkWrite(
        new Attempt(number, new Span(10 * position, 10 * position + 1), outcome, null),
        false,
        outcome == ACKNOWLEDGED ? Map.of(0, position, 1, position) : Map.of());
  }

  private static List<Group> both(int last, int writes) {
    return List.of(new Group(0, last, writes, 5), new Group(1, last, writes, 5));
  }

  private static Event production(List<Group> groups) {
    return new Event.BulkRead(Event.PRODUCTION, LATER, List.of(), List.of(), 10, groups);
  }

  private static Event branch(long first, long second, List<Group> groups) {
    List<Long> positions = List.of(first, second);
    return new Event.BulkRead("branch", LATER, positions, positions, 10, groups);
  }

  private static Event definition(Outcome outcome, long inOldTable, long inNewTable) {
    return new Event.Definition(new Attempt(0, LATER, outcome, null), 16, inOldTable, inNewTable);
  }
}
