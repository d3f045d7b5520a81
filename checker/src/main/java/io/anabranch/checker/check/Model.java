package io.anabranch.checker.check;

import com.google.common.base.Preconditions;
import io.anabranch.checker.history.Event;
import io.anabranch.checker.history.Event.Outcome;
import io.anabranch.checker.history.Event.Write;
import io.anabranch.checker.history.Row;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * What production must have held at every moment. The values come from what clients sent; only the
 * order of each account's writes comes from what they got back.
 */
final class Model {
  private final List<Timeline> timelines = new ArrayList<>();
  private final Map<Long, Write> writes = new HashMap<>();
  private final Findings findings;
  private final int idle;

  Model(Events events, Findings findings) {
    this.findings = findings;
    Event.Setup setup = events.all(Event.Setup.class).getFirst();
    Preconditions.checkArgument(
        setup.format() == Event.Setup.FORMAT, "unknown history format %s", setup.format());
    idle = setup.idleAccounts();
    setup.shards().forEach(shard -> timelines.add(new Timeline(timelines.size(), shard)));
    events.all(Write.class).forEach(write -> writes.put(write.id(), write));
    for (Events.Sighting sighting : events.sightings()) {
      sighting.accounts().forEach(row -> learn(row, sighting));
    }
    writes.values().forEach(this::showAllLegsAtOnce);
    timelines.forEach(timeline -> timeline.replay(findings));
    writes.values().forEach(this::checkOutcome);
  }

  int accounts() {
    return timelines.size();
  }

  boolean hasAllIdleAccounts(Row.Idle summary) {
    return summary.count() == idle && summary.sum() == (2L * accounts() + idle - 1) * idle / 2;
  }

  Timeline timeline(long account) {
    return timelines.get(Math.toIntExact(account));
  }

  /** Returns the writes that took effect, in the order in which they were sent. */
  List<Write> committed() {
    return writes.values().stream()
        .filter(write -> visibleLegs(write) > 0)
        .sorted(Comparator.comparingLong(Write::id))
        .toList();
  }

  private void learn(Row.Account row, Events.Sighting sighting) {
    Timeline timeline = timeline(row.account());
    long version = row.version();
    if (sighting.inProduction()) {
      timeline.seenInProduction(version, sighting.span().end());
    }
    findings.require(
        row.trail().length() == Math.min(Row.Account.TRAIL_LENGTH, version * Row.Account.ID_DIGITS),
        Rule.NO_ROW_CHANGED,
        "a trail of the wrong length:",
        row,
        sighting.source());
    for (long id : row.writers()) {
      Write write = writes.get(id);
      boolean sent =
          write != null && write.legs().stream().anyMatch(leg -> leg.account() == row.account());
      findings.require(
          sent, Rule.NO_ROW_CHANGED, "nobody sent write", id, "to", row, sighting.source());
      if (write != null && sent) {
        timeline.learn(version, write, findings);
      }
      version--;
    }
  }

  /** Once any part of a transaction has been seen, later statements must see all of it. */
  private void showAllLegsAtOnce(Write write) {
    long seen =
        write.legs().stream()
            .mapToLong(leg -> timeline(leg.account()).firstSeen(write))
            .min()
            .orElseThrow();
    for (Event.Leg leg : write.legs()) {
      Long version = timeline(leg.account()).versionOf(write);
      if (version != null) {
        timeline(leg.account()).seenInProduction(version, seen);
      }
    }
  }

  private void checkOutcome(Write write) {
    long visible = visibleLegs(write);
    findings.require(
        write.outcome() != Outcome.FAILED || visible == 0, Rule.NO_FAILED_WRITE_PRESENT, write);
    findings.require(
        visible == 0 || visible == write.legs().size(),
        Rule.TRANSACTIONS_ATOMIC,
        "partly applied:",
        write);
    if (write.outcome() == Outcome.ACKNOWLEDGED) {
      long statements =
          write.legs().stream()
              .mapToLong(leg -> 1L + (leg.addsEntry() ? 1 : 0) + (leg.removesEntry() != 0 ? 1 : 0))
              .sum();
      findings.require(
          visible == write.legs().size() && write.returned().size() == statements,
          Rule.NO_WRITE_LOST,
          "a statement found no row, or left no trace:",
          write);
    }
  }

  private long visibleLegs(Write write) {
    return write.legs().stream()
        .filter(leg -> timeline(leg.account()).versionOf(write) != null)
        .count();
  }
}
