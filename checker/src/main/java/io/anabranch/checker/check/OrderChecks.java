package io.anabranch.checker.check;

import com.google.common.collect.Comparators;
import com.google.common.collect.Maps;
import io.anabranch.checker.history.Event;
import io.anabranch.checker.history.Event.Order;
import io.anabranch.checker.history.Event.OrderChange;
import io.anabranch.checker.history.Event.OrderSchema;
import io.anabranch.checker.history.Event.OrderWrite;
import io.anabranch.checker.history.Event.Outcome;
import io.anabranch.checker.history.Span;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** Checks the orders across merges and reverts that rewrite their prices and change their enum. */
final class OrderChecks {
  private static final int UNBORN = -1;

  private final Findings findings;
  private final Editions editions;
  private final Map<Integer, OrderSchema> schemas;

  /** The writes of each order that may have committed. One client made them, in turn. */
  private final Map<Integer, List<Step>> lives = new HashMap<>();

  /** Only an acknowledged write that leaves a row tells its edition. */
  private record Step(OrderChange change, Event.Attempt attempt, OptionalInt edition) {}

  private OrderChecks(Events events, Findings findings) {
    this.findings = findings;
    editions = new Editions(events);
    schemas = Maps.uniqueIndex(events.all(OrderSchema.class), OrderSchema::edition);
  }

  static void check(Events events, Findings findings) {
    var checks = new OrderChecks(events, findings);
    events.all(OrderWrite.class).forEach(checks::add);
    for (var read : events.all(Event.OrderRead.class)) {
      checks.checkRead(
          Event.PRODUCTION,
          read.span(),
          read.rows(),
          edition -> checks.editions.allow(Order.TABLE, edition, read.span()),
          true);
    }
    for (var read : events.all(Event.BranchOrders.class)) {
      checks.checkRead(
          read.database(),
          read.cut(),
          read.rows(),
          edition -> edition == read.edition(),
          read.likeProduction());
    }
    for (var revert : events.all(Event.RevertAgainstMisfit.class)) {
      findings.require(revert.refused(), Rule.MISFIT_BLOCKS_REVERT, revert);
    }
  }

  static String summary(Events events) {
    return events.all(OrderWrite.class).isEmpty()
        ? ""
        : "orders: %s, read %d times and %d on branches, after %s, blocked reverts: %d%n"
            .formatted(
                BulkChecks.outcomes(events.all(OrderWrite.class).stream().map(OrderWrite::attempt)),
                events.all(Event.OrderRead.class).size(),
                events.all(Event.BranchOrders.class).size(),
                Editions.tally(events),
                events.all(Event.RevertAgainstMisfit.class).size());
  }

  private void add(OrderWrite write) {
    Event.Attempt attempt = write.attempt();
    if (attempt.outcome() == Outcome.FAILED) {
      return;
    }
    boolean acknowledged = attempt.outcome() == Outcome.ACKNOWLEDGED;
    for (OrderChange change : write.changes()) {
      Optional<Order> returned =
          write.returned().stream()
              .filter(row -> acknowledged && row.born() == change.born())
              .findFirst();
      findings.require(
          !acknowledged
              || change.deletes()
              || returned.filter(row -> shows(row, change)).isPresent(),
          Rule.REVERT_KEEPS_ROWS,
          write);
      findings.require(
          returned.stream()
              .allMatch(row -> editions.allow(Order.TABLE, row.edition(), attempt.span())),
          Rule.EDITION_AS_COMMANDED,
          write);
      lives
          .computeIfAbsent(change.born(), _ -> new ArrayList<>())
          .add(new Step(change, attempt, returned.stream().mapToInt(Order::edition).findFirst()));
    }
  }

  private void checkRead(
      String database, Span span, List<Order> rows, IntPredicate allowed, boolean withNotes) {
    String where = "in " + database + " at " + span;
    List<Integer> shown = rows.stream().map(Order::edition).distinct().toList();
    if (shown.size() > 1 || !shown.stream().allMatch(allowed::test)) {
      findings.require(false, Rule.EDITION_AS_COMMANDED, "editions", shown, where);
      return;
    }
    List<Integer> places = rows.stream().map(this::place).toList();
    findings.require(
        !places.contains(-1) && Comparators.isInOrder(places, Comparator.naturalOrder()),
        Rule.ENUM_AS_DECLARED,
        rows.stream().map(Order::state).distinct().toList(),
        where);

    var seen = new HashSet<Integer>();
    for (Order row : rows) {
      List<Step> life = lives.getOrDefault(row.born(), List.of());
      OptionalInt step =
          possibleSteps(life, span)
              .filter(i -> i != UNBORN && shows(row, life.get(i).change()))
              .findFirst();
      findings.require(
          seen.add(row.born()) && step.isPresent(), Rule.REVERT_KEEPS_ROWS, row, where);
      step.ifPresent(i ->
          findings.require(
              !withNotes || hasItsNote(row, life.subList(0, i + 1)),
              Rule.COLUMN_HAS_ITS_OWN_VALUES,
              row,
              where));
    }
    lives.forEach((born, life) ->
        findings.require(
            seen.contains(born)
                || possibleSteps(life, span)
                    .anyMatch(i -> i == UNBORN || life.get(i).change().deletes()),
            Rule.REVERT_KEEPS_ROWS,
            "order",
            born,
            "is missing",
            where));
  }

  /**
   * From the last write that was acknowledged before the span, to the last that began by its end.
   */
  private static IntStream possibleSteps(List<Step> life, Span span) {
    int due = UNBORN;
    int sent = UNBORN;
    while (sent + 1 < life.size() && life.get(sent + 1).attempt().span().start() <= span.end()) {
      Event.Attempt attempt = life.get(++sent).attempt();
      if (attempt.outcome() == Outcome.ACKNOWLEDGED && attempt.span().end() < span.start()) {
        due = sent;
      }
    }
    return IntStream.rangeClosed(due, sent);
  }

  private boolean shows(Order row, OrderChange change) {
    OrderSchema schema = schemas.get(row.edition());
    return schema != null
        && !change.deletes()
        && row.id() == change.id()
        && row.price() == schema.surcharge() + change.version()
        && row.state()
            .equals(change.state().equals(OrderChange.RENAMED) ? schema.renamed() : change.state());
  }

  private int place(Order row) {
    OrderSchema schema = schemas.get(row.edition());
    return schema == null ? -1 : schema.states().indexOf(row.state());
  }

  /** Each edition's note is the last that was written in that edition, or else its default. */
  private static boolean hasItsNote(Order row, List<Step> steps) {
    for (Step step : steps.reversed()) {
      boolean same = row.note() == step.change().note();
      if (step.edition().equals(OptionalInt.of(row.edition()))
          || (same && step.edition().isEmpty())) {
        return same;
      }
    }
    return row.note() == -row.edition();
  }
}
