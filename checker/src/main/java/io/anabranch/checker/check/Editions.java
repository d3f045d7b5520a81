package io.anabranch.checker.check;

import io.anabranch.checker.history.Event.Edition;
import io.anabranch.checker.history.Span;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** When each table had which edition of its schema in production. */
final class Editions {
  private final Map<String, List<Edition>> byTable;

  Editions(Events events) {
    byTable = events.all(Edition.class).stream().collect(Collectors.groupingBy(Edition::table));
  }

  static String tally(Events events) {
    return Verdict.tally(
        events.all(Edition.class).stream()
            .map(edition -> edition.byRevert() ? "reverts" : "merges"));
  }

  /** Returns whether the table may have had the edition at some time within the span. */
  boolean allow(String table, int number, Span span) {
    boolean possible = number == 0;
    for (Edition edition : byTable.getOrDefault(table, List.of())) {
      boolean same = edition.number() == number;
      possible =
          edition.span().end() < span.start()
              ? same
              : possible || (same && edition.span().overlaps(span));
    }
    return possible;
  }
}
