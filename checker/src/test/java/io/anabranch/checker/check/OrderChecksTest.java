package io.anabranch.checker.check;

import static io.anabranch.checker.history.Event.OrderChange.NO_KEY;
import static io.anabranch.checker.history.Event.OrderChange.RENAMED;
import static io.anabranch.checker.history.Event.Outcome.ACKNOWLEDGED;
import static io.anabranch.checker.history.Event.Outcome.FAILED;
import static io.anabranch.checker.history.Event.Outcome.UNKNOWN;
import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.checker.history.Event;
import io.anabranch.checker.history.Event.Order;
import io.anabranch.checker.history.Event.OrderChange;
import io.anabranch.checker.history.Event.Outcome;
import io.anabranch.checker.history.Span;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The short suite has no orders, so their bugs are planted here. */
class OrderChecksTest {
  private static final Order FIRST = new Order(1, 1, 0, RENAMED, 1, 0);
  private static final Order FIRST_MERGED = new Order(1, 1, 100, "mid", -1, 1);
  private static final Order MOVED = new Order(1, 7, 101, "mid", 2, 1);
  private static final Order MOVED_REVERTED = new Order(1, 7, 1, RENAMED, 1, 0);
  private static final Order SECOND = new Order(2, 1, 100, "low", 1, 1);
  private static final Order SECOND_REVERTED = new Order(2, 1, 0, "low", 0, 0);

  /**
   * An insert; a merge; a new key, an insert under the old one and a failed delete; a revert; and a
   * delete in doubt.
   */
  private static final List<Event> HISTORY =
      List.of(
          new Event.OrderSchema(0, 0, List.of("low", RENAMED), RENAMED),
          new Event.OrderSchema(1, 100, List.of("mid", "low"), "mid"),
          write(10, ACKNOWLEDGED, new OrderChange(1, 1, 0, RENAMED), FIRST),
          new Event.Edition(Order.TABLE, 1, new Span(20, 25), false),
          write(30, ACKNOWLEDGED, new OrderChange(1, 7, 1, RENAMED), MOVED),
          write(32, ACKNOWLEDGED, new OrderChange(2, 1, 0, "low"), SECOND),
          write(35, FAILED, new OrderChange(1, NO_KEY, 2, "low")),
          new Event.Edition(Order.TABLE, 0, new Span(40, 45), true),
          write(50, UNKNOWN, new OrderChange(2, NO_KEY, 1, "low")));

  @Test
  void rightAnswersBreakNothing() {
    assertThat(
            broken(
                read(5),
                read(15, FIRST),
                read(22, FIRST),
                read(27, FIRST_MERGED),
                read(38, MOVED, SECOND),
                read(47, SECOND_REVERTED, MOVED_REVERTED),
                read(60, SECOND_REVERTED, MOVED_REVERTED),
                read(60, MOVED_REVERTED),
                onBranch(1, false, new Order(1, 7, 101, "mid", -1, 1), SECOND),
                onBranch(0, true, SECOND_REVERTED, MOVED_REVERTED)))
        .isEmpty();
  }

  @Test
  void noRowIsLostRepeatedOrLeftInTheOtherUnit() {
    assertBreak(
        Rule.REVERT_KEEPS_ROWS,
        read(47, MOVED_REVERTED),
        read(47, SECOND_REVERTED),
        read(47, SECOND_REVERTED, FIRST),
        read(47, SECOND_REVERTED, MOVED_REVERTED, MOVED_REVERTED),
        read(47, SECOND_REVERTED, new Order(1, 7, 101, RENAMED, 1, 0)),
        read(47, SECOND_REVERTED, new Order(1, 7, 1, "low", 1, 0)),
        read(5, FIRST),
        onBranch(0, true, MOVED_REVERTED),
        write(60, ACKNOWLEDGED, new OrderChange(1, 7, 2, RENAMED)),
        write(60, ACKNOWLEDGED, new OrderChange(1, 7, 2, RENAMED), MOVED_REVERTED));
  }

  @Test
  void statesSortAsTheirEditionDeclares() {
    assertBreak(
        Rule.ENUM_AS_DECLARED, read(38, SECOND, MOVED), read(47, MOVED_REVERTED, SECOND_REVERTED));
  }

  @Test
  void aDroppedValueFollowsItsRowAndNotItsKey() {
    assertBreak(
        Rule.COLUMN_HAS_ITS_OWN_VALUES,
        read(47, new Order(2, 1, 0, "low", 1, 0), MOVED_REVERTED),
        read(47, SECOND_REVERTED, new Order(1, 7, 1, RENAMED, 0, 0)),
        onBranch(0, true, SECOND_REVERTED, new Order(1, 7, 1, RENAMED, 2, 0)));
  }

  @Test
  void anEditionShowsOnlyWhereItWasCommanded() {
    assertBreak(
        Rule.EDITION_AS_COMMANDED,
        read(15, FIRST_MERGED),
        read(42, SECOND_REVERTED, MOVED),
        onBranch(0, false, MOVED, SECOND),
        write(
            60, ACKNOWLEDGED, new OrderChange(3, 3, 0, "low"), new Order(3, 3, 100, "low", 1, 1)));
  }

  private static void assertBreak(Rule rule, Event... bugs) {
    assertThat(bugs).allSatisfy(bug -> assertThat(broken(bug)).containsExactly(rule));
  }

  private static Set<Rule> broken(Event... events) {
    var findings = new Findings();
    OrderChecks.check(
        new Events(Stream.concat(HISTORY.stream(), Stream.of(events)).toList()), findings);
    return findings.broken();
  }

  private static Event write(long time, Outcome outcome, OrderChange change, Order... returned) {
    return new Event.OrderWrite(
        new Event.Attempt(0, new Span(time, time + 1), outcome, null),
        List.of(change),
        List.of(returned));
  }

  private static Event read(long time, Order... rows) {
    return new Event.OrderRead(new Span(time, time + 1), List.of(rows));
  }

  private static Event onBranch(int edition, boolean likeProduction, Order... rows) {
    return new Event.BranchOrders("b", new Span(47, 48), edition, likeProduction, List.of(rows));
  }
}
