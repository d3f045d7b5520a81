package io.anabranch.checker.check;

import com.google.common.math.Quantiles;
import io.anabranch.checker.history.Event;
import io.anabranch.checker.history.Event.Write;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The result of checking a history against every rule, with a summary of what it held. */
public record Verdict(Findings findings, String summary) {
  /** Checks a history. Stalls mean something only on a quiet machine, with every fault recorded. */
  public static Verdict of(List<Event> history, boolean checkStalls) {
    var events = new Events(history);
    var findings = new Findings();
    var model = new Model(events, findings);
    new RowChecks(model, findings).check(events);
    PositionChecks.check(events, model, findings);
    OwnWriteChecks.check(events, findings);
    events.sightings().forEach(new SchemaChecks(events, findings)::check);
    AftermathChecks.check(events, findings);
    BulkChecks.check(events, findings);
    SideChecks.check(events, findings);
    OrderChecks.check(events, findings);
    var service = new ServiceChecks(events, findings);
    service.checkErrors();
    service.checkCopies();
    service.checkBulkErrors();
    service.checkSideErrors();
    if (checkStalls) {
      service.checkStalls();
      service.checkPauses();
      service.checkIdleTransactions();
    }
    return new Verdict(
        findings,
        counts(events, service)
            + BulkChecks.summary(events)
            + SideChecks.summary(events)
            + OrderChecks.summary(events)
            + pauses(events, service)
            + new Stalls(events).describe(service.overLimit()));
  }

  public boolean passed() {
    return findings.broken().isEmpty();
  }

  @Override
  public String toString() {
    return summary + findings;
  }

  private static String counts(Events events, ServiceChecks service) {
    List<Write> writes = events.all(Write.class);
    List<Event.MergeEnded> merges = events.all(Event.MergeEnded.class);
    List<Long> calm = service.calmWrites().stream().map(write -> write.slowest().millis()).toList();
    return String.join(
        "\n",
        "writes: " + tally(writes.stream().map(Write::outcome)),
        "writes a second on each shard: " + rate(events),
        "write errors: "
            + tally(
                writes.stream()
                    .flatMap(write -> Stream.ofNullable(write.failure()))
                    .map(Event.Failure::sqlState)),
        "copies: " + tally(events.all(Event.Copy.class).stream().map(Event.Copy::outcome)),
        "transactions idle at the loss of a leader: "
            + tally(service.idleAtLeaderLoss().stream().map(Write::outcome)),
        "branch writes: "
            + tally(events.all(Event.OwnWrite.class).stream().map(Event.OwnWrite::outcome)),
        "reads: "
            + tally(
                events.all(Event.Read.class).stream()
                    .map(read ->
                        (read.database().equals(Event.PRODUCTION) ? "production " : "branch ")
                            + read.extent())),
        "merges: "
            + tally(merges.stream().map(Event.MergeEnded::state))
            + ", with a repeated swap: "
            + merges.stream().filter(merge -> merge.swapAttempts() > 1).count()
            + ", longest block reported: "
            + merges.stream().mapToDouble(Event.MergeEnded::longestBlockMillis).max().orElse(0)
            + " ms",
        "slowest statement of a write, with no fault in production: "
            + spread(calm)
            + ", over the limit: "
            + calm.stream().filter(millis -> millis > ServiceChecks.LONGEST_BLOCK_MILLIS).count(),
        "stalls of the checker itself: "
            + spread(
                events.all(Event.Hiccup.class).stream()
                    .map(hiccup -> hiccup.span().millis())
                    .toList()),
        "overloads, resumed copies, returned machines, overheard packets: "
            + Stream.of(
                    Event.Overload.class,
                    Event.Resumed.class,
                    Event.Returned.class,
                    Event.Overheard.class)
                .map(kind -> events.all(kind).size())
                .toList(),
        "merges with a new primary key: " + events.all(Event.PrimaryKey.class).size(),
        "faults: " + events.all(Event.Fault.class).size() + "\n");
  }

  /** Returns the median over the run's seconds, which faults hardly move. */
  private static long rate(Events events) {
    Map<Long, Long> bySecond =
        events.acknowledged().stream()
            .collect(
                Collectors.groupingBy(
                    write -> write.span().end() / 1_000_000, Collectors.counting()));
    int shards = Set.copyOf(events.all(Event.Setup.class).getFirst().shards()).size();
    return bySecond.isEmpty()
        ? 0
        : Math.round(Quantiles.median().compute(bySecond.values()) / shards);
  }

  private static String pauses(Events events, ServiceChecks service) {
    var longest = new TreeMap<String, List<Long>>();
    for (Event.Fault fault : events.all(Event.Fault.class)) {
      longest
          .computeIfAbsent(fault.kind(), _ -> new ArrayList<>())
          .add(service.longestWrite(fault).millis());
    }
    return longest.entrySet().stream()
        .map(kind -> "  " + kind.getKey() + ": longest write " + kind.getValue() + " ms\n")
        .collect(Collectors.joining());
  }

  static String tally(Stream<?> values) {
    return values
        .collect(Collectors.groupingBy(String::valueOf, TreeMap::new, Collectors.counting()))
        .toString();
  }

  private static String spread(List<Long> millis) {
    return millis.isEmpty()
        ? "none"
        : "%d, median %.0f ms, p99 %.0f ms, longest %d ms"
            .formatted(
                millis.size(),
                Quantiles.median().compute(millis),
                Quantiles.percentiles().index(99).compute(millis),
                Collections.max(millis));
  }
}
