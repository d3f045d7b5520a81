package io.anabranch.checker.check;

import io.anabranch.checker.history.Event;
import io.anabranch.checker.history.Event.Outcome;
import io.anabranch.checker.history.Event.SideRead;
import io.anabranch.checker.history.Event.SideRow;
import io.anabranch.checker.history.Event.SideWrite;
import io.anabranch.checker.history.Span;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/** Checks the side tables across their merges and reverts, and the hot row's writers. */
final class SideChecks {
  private final Findings findings;
  private final Editions editions;
  private final Map<Key, Writes> writes = new HashMap<>();

  private record Key(String table, int id) {}

  /** The writes of one row, which one client made in turn. */
  private static final class Writes {
    /** By each time, how many had been sent that may have committed. */
    private final NavigableMap<Long, Integer> sent = new TreeMap<>(Map.of(0L, 0));

    /** By each time, the last version that was acknowledged. */
    private final NavigableMap<Long, Integer> acknowledged = new TreeMap<>(Map.of(0L, 0));

    /** The edition in which each acknowledged version was written. */
    private final NavigableMap<Integer, Integer> editions = new TreeMap<>();
  }

  private SideChecks(Events events, Findings findings) {
    this.findings = findings;
    editions = new Editions(events);
  }

  static void check(Events events, Findings findings) {
    var checks = new SideChecks(events, findings);
    events.all(SideWrite.class).forEach(checks::add);
    events.all(SideRead.class).forEach(checks::check);
    events.all(Event.HotNumbers.class).forEach(found -> checkHotRow(events, found, findings));
  }

  static String summary(Events events) {
    return events.all(SideWrite.class).isEmpty()
        ? ""
        : "side tables: %s, read %d times, after %s, pauses: %d%nhot row: %s%n"
            .formatted(
                BulkChecks.outcomes(events.all(SideWrite.class).stream().map(SideWrite::attempt)),
                events.all(SideRead.class).size(),
                Editions.tally(events),
                events.all(Event.Command.class).stream()
                    .filter(run -> run.exitCode() == 0 && run.arguments().contains("resume"))
                    .filter(run -> run.arguments().getFirst().equals("merge"))
                    .count(),
                BulkChecks.outcomes(
                    events.all(Event.HotWrite.class).stream().map(Event.HotWrite::attempt)));
  }

  private static void checkHotRow(Events events, Event.HotNumbers found, Findings findings) {
    Set<Integer> left = new HashSet<>(found.numbers());
    for (var write : events.all(Event.HotWrite.class)) {
      Outcome impossible =
          left.remove(write.attempt().number()) ? Outcome.FAILED : Outcome.ACKNOWLEDGED;
      findings.require(write.attempt().outcome() != impossible, Rule.HOT_ROW_KEEPS_WRITES, write);
    }
    findings.require(left.isEmpty(), Rule.HOT_ROW_KEEPS_WRITES, "never sent:", left);
  }

  private void add(SideWrite write) {
    Span span = write.attempt().span();
    if (write.attempt().outcome() != Outcome.FAILED) {
      for (int id : write.ids()) {
        NavigableMap<Long, Integer> sent = writesOf(write.table(), id).sent;
        sent.put(span.start(), sent.lastEntry().getValue() + 1);
      }
    }
    if (write.attempt().outcome() == Outcome.ACKNOWLEDGED) {
      findings.require(
          write.returned().stream().map(SideRow::id).toList().equals(write.ids()),
          Rule.SIDE_TABLE_KEEPS_WRITES,
          write);
      for (SideRow row : write.returned()) {
        Writes earlier = writesOf(write.table(), row.id());
        findings.require(
            earlier.acknowledged.lastEntry().getValue() < row.version()
                && row.version() <= earlier.sent.lastEntry().getValue(),
            Rule.SIDE_TABLE_KEEPS_WRITES,
            write);
        findings.require(
            editions.allow(write.table(), row.edition(), span), Rule.EDITION_AS_COMMANDED, write);
        earlier.acknowledged.put(span.end(), row.version());
        earlier.editions.put(row.version(), row.edition());
      }
    }
  }

  private void check(SideRead read) {
    String where = read.table() + " at " + read.span();
    List<SideRow> rows = read.rows();
    findings.require(
        rows.size() == read.expectedRows()
            && rows.stream().map(SideRow::id).distinct().count() == rows.size(),
        Rule.SIDE_TABLE_KEEPS_WRITES,
        rows.size(),
        "rows in",
        where);
    findings.require(
        rows.stream().map(SideRow::edition).distinct().count() <= 1,
        Rule.EDITION_AS_COMMANDED,
        "two editions in",
        where);
    for (SideRow row : rows) {
      Writes made = writesOf(read.table(), row.id());
      findings.require(
          made.acknowledged.lowerEntry(read.span().start()).getValue() <= row.version()
              && row.version() <= made.sent.floorEntry(read.span().end()).getValue(),
          Rule.SIDE_TABLE_KEEPS_WRITES,
          row,
          where);
      findings.require(
          editions.allow(read.table(), row.edition(), read.span()),
          Rule.EDITION_AS_COMMANDED,
          row,
          where);
      findings.require(hasItsNote(row, made), Rule.COLUMN_HAS_ITS_OWN_VALUES, row, where);
    }
  }

  /**
   * Each edition's note holds the last version that was written in that edition, or else its
   * default. The edition of a write in doubt is not known, so such a version may be there too.
   */
  private static boolean hasItsNote(SideRow row, Writes made) {
    int last =
        made.editions.headMap(row.version(), true).descendingMap().entrySet().stream()
            .filter(write -> write.getValue() == row.edition())
            .map(Map.Entry::getKey)
            .findFirst()
            .orElse(-row.edition());
    return row.note() == last
        || (Math.max(last, 0) < row.note()
            && row.note() <= row.version()
            && !made.editions.containsKey(row.note()));
  }

  private Writes writesOf(String table, int id) {
    return writes.computeIfAbsent(new Key(table, id), _ -> new Writes());
  }
}
