package io.anabranch.checker.check;

import io.anabranch.checker.history.Event;
import io.anabranch.checker.history.Event.Write;
import io.anabranch.checker.history.Span;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** Says what went on while writes were over a limit. It excuses none of them. */
final class Stalls {
  private static final int LISTED = 50;

  private final Events events;

  Stalls(Events events) {
    this.events = events;
  }

  /** Returns a line for each of the first stretches in which these writes overlap. */
  String describe(List<Write> slow) {
    var stretches = new ArrayList<List<Write>>();
    long end = Long.MIN_VALUE;
    for (Write write :
        slow.stream().sorted(Comparator.comparingLong(one -> one.slowest().start())).toList()) {
      if (write.slowest().start() > end) {
        stretches.add(new ArrayList<>());
      }
      stretches.getLast().add(write);
      end = Math.max(end, write.slowest().end());
    }
    return "stalls over a limit: %d%n".formatted(stretches.size())
        + stretches.stream().limit(LISTED).map(this::line).collect(Collectors.joining());
  }

  private String line(List<Write> writes) {
    var span =
        new Span(
            writes.getFirst().slowest().start(),
            writes.stream().mapToLong(write -> write.slowest().end()).max().orElseThrow());
    List<Integer> shards = events.all(Event.Setup.class).getFirst().shards();
    return "  %s: %d writes of up to %d ms, on shards %s; the checker stood still for %d ms; faults %s; commands %s%n"
        .formatted(
            span,
            writes.size(),
            writes.stream().mapToLong(write -> write.slowest().millis()).max().orElseThrow(),
            writes.stream()
                .flatMap(write -> write.legs().stream())
                .map(leg -> shards.get(Math.toIntExact(leg.account())))
                .collect(Collectors.toCollection(TreeSet::new)),
            events.all(Event.Hiccup.class).stream()
                .mapToLong(hiccup -> hiccup.span().millisWithin(span))
                .sum(),
            events.all(Event.Fault.class).stream()
                .filter(fault -> fault.span().overlaps(span))
                .map(fault -> fault.kind() + " " + fault.target() + " from " + fault.span())
                .toList(),
            events.all(Event.Command.class).stream()
                .filter(command -> command.span().overlaps(span))
                .map(command -> String.join(" ", command.arguments()))
                .toList());
  }
}
