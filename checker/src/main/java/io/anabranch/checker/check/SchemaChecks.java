package io.anabranch.checker.check;

import io.anabranch.checker.history.Event;
import io.anabranch.checker.history.Event.MergeEnded;
import io.anabranch.checker.history.Event.Reshape;
import io.anabranch.checker.history.Row;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Checks which generation of the schema each row was in, and computes its translation anew. */
final class SchemaChecks {
  private final Findings findings;
  private final Map<Integer, Event.Generation> generations = new HashMap<>();
  private final Map<Integer, Long> allowedFrom = new HashMap<>(Map.of(0, 0L));
  private final NavigableMap<Long, Integer> mergedBy = new TreeMap<>(Map.of(0L, 0));
  private final Map<Integer, Integer> newestByConnection = new HashMap<>();
  private final Map<String, List<Reshape>> reshapes;

  SchemaChecks(Events events, Findings findings) {
    this.findings = findings;
    events
        .all(Event.Generation.class)
        .forEach(generation -> generations.put(generation.number(), generation));
    for (Event.PrimaryKey key : events.all(Event.PrimaryKey.class)) {
      findings.require(
          holds(
              key.generation(),
              schema ->
                  key.columns()
                      .equals(
                          schema.rekeyed() ? List.of("account", "region") : List.of("account"))),
          Rule.NEW_KEY_APPLIED,
          key);
    }
    events
        .all(Event.SwapAllowed.class)
        .forEach(swap -> allowedFrom.put(swap.generation(), swap.time()));
    reshapes = events.all(Reshape.class).stream().collect(Collectors.groupingBy(Reshape::database));
    for (MergeEnded merge : events.all(MergeEnded.class)) {
      findings.require(
          !merge.conflicting() || merge.state().equals("refused"), Rule.CONFLICT_REFUSED, merge);
      if (merge.state().equals("merged")) {
        mergedBy.put(merge.time(), merge.generation());
      } else {
        allowedFrom.remove(merge.generation());
      }
    }
  }

  void check(Events.Sighting sighting) {
    for (Row row : sighting.rows()) {
      int generation = row.generation();
      findings.require(
          row.stamp() == row.basis() * Row.GENERATIONS + generation,
          Rule.ROWS_TRANSLATED,
          "a wrong stamp:",
          row,
          sighting.source());
      if (row instanceof Row.Idle idle) {
        findings.require(
            holds(generation, schema -> schema.epoch() == idle.epoch()),
            Rule.ROWS_TRANSLATED,
            "a wrong epoch:",
            row,
            sighting.source());
      }
      if (row instanceof Row.Account account) {
        findings.require(
            holds(generation, schema -> account.heads() == (schema.renamed() ? 1 : 0)),
            Rule.RENAMES_APPLIED,
            row,
            sighting.source());
        findings.require(
            holds(generation, schema -> schema.epoch() == account.epoch()),
            Rule.ROWS_TRANSLATED,
            "a wrong epoch:",
            row,
            sighting.source());
        findings.require(
            !sighting.inProduction() || generation == 0 || account.amount() != -generation,
            Rule.ROWS_TRANSLATED,
            "it breaks the constraint:",
            row,
            sighting.source());
      }
      if (sighting.inProduction()) {
        checkProduction(row, sighting);
      } else {
        checkBranch(row, sighting);
      }
    }
    findings.require(
        sighting.source() instanceof Event.Write
            || sighting.accounts().stream().map(Row::generation).distinct().count() <= 1,
        Rule.MERGE_WHOLE_OR_ABSENT,
        "one statement saw two schemas:",
        sighting.source());
  }

  private boolean holds(int generation, Predicate<Event.Generation> test) {
    Event.Generation schema = generations.get(generation);
    return schema != null && test.test(schema);
  }

  private void checkProduction(Row row, Events.Sighting sighting) {
    int generation = row.generation();
    findings.require(
        allowedFrom.getOrDefault(generation, Long.MAX_VALUE) <= sighting.span().end(),
        Rule.MERGE_WHOLE_OR_ABSENT,
        "a schema that was not merged:",
        row,
        sighting.source());
    findings.require(
        generation >= mergedBy.lowerEntry(sighting.span().start()).getValue(),
        Rule.MERGE_WHOLE_OR_ABSENT,
        "the old schema after the merge returned:",
        row,
        sighting.source());
    findings.require(
        generation == newestByConnection.merge(sighting.connection(), generation, Math::max),
        Rule.NEVER_OLD_AFTER_NEW,
        row,
        sighting.source());
  }

  private void checkBranch(Row row, Events.Sighting sighting) {
    boolean possible = false;
    for (Reshape reshape : reshapes.getOrDefault(sighting.database(), List.of())) {
      boolean same = reshape.generation() == row.generation();
      if (reshape.span().end() < sighting.span().start()) {
        possible = same;
      } else {
        possible |= same && reshape.span().overlaps(sighting.span());
      }
    }
    findings.require(possible, Rule.BRANCH_KEEPS_ITS_SCHEMA, row, sighting.source());
  }
}
