package io.anabranch.checker.check;

import io.anabranch.checker.history.Event;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The broken rules of one history, with the first few cases of each. */
public final class Findings {
  private static final int EXAMPLES = 5;
  private final Map<Rule, Integer> counts = new EnumMap<>(Rule.class);
  private final Map<Rule, List<String>> examples = new EnumMap<>(Rule.class);

  /** Notes a case against the rule unless it {@code holds}. The evidence is printed in order. */
  void require(boolean holds, Rule rule, Object... evidence) {
    if (!holds) {
      note(rule, evidence);
    }
  }

  private synchronized void note(Rule rule, Object... evidence) {
    if (counts.merge(rule, 1, Integer::sum) <= EXAMPLES) {
      examples
          .computeIfAbsent(rule, _ -> new ArrayList<>())
          .add(Stream.of(evidence).map(Findings::describe).collect(Collectors.joining(" ")));
    }
  }

  public int count(Rule rule) {
    return counts.getOrDefault(rule, 0);
  }

  public Set<Rule> broken() {
    return Set.copyOf(counts.keySet());
  }

  private static String describe(Object evidence) {
    return evidence instanceof Event.Read read
        ? "[%s of %s at %s, P %s to %s]"
            .formatted(read.extent(), read.database(), read.span(), read.before(), read.after())
        : String.valueOf(evidence);
  }

  @Override
  public String toString() {
    var text = new StringBuilder();
    examples.forEach((rule, cases) ->
        text.append(
            "BROKEN %s, %d times:%n  %s%n"
                .formatted(rule, counts.get(rule), String.join("\n  ", cases))));
    return text.isEmpty() ? "Every rule held.\n" : text.toString();
  }
}
