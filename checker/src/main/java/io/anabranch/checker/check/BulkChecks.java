package io.anabranch.checker.check;

import io.anabranch.checker.history.Event;
import io.anabranch.checker.history.Event.Attempt;
import io.anabranch.checker.history.Event.BulkRead;
import io.anabranch.checker.history.Event.Outcome;
import java.util.List;
import java.util.stream.Stream;

/** Checks large commits, DDL with rows, and sums over several shards. */
final class BulkChecks {
  private BulkChecks() {}

  static void check(Events events, Findings findings) {
    List<Attempt> writes =
        events.all(Event.BulkWrite.class).stream().map(Event.BulkWrite::attempt).toList();
    List<BulkRead> reads = events.all(BulkRead.class);
    int seen = 0;
    // One client reads after another, so the history has the reads in the order of time.
    for (BulkRead read : reads) {
      boolean whole = read.groups().size() == 1 && read.groups().getFirst().rows() == read.rows();
      findings.require(
          whole && read.groups().getFirst().writes() >= seen && isPossible(read, writes),
          Rule.LARGE_COMMIT_WHOLE_OR_ABSENT,
          read);
      seen = whole ? read.groups().getFirst().writes() : seen;
    }
    for (var sum : events.all(Event.Sum.class)) {
      findings.require(sum.total() == 0, Rule.ONE_INSTANT, sum);
    }
    for (var made : events.all(Event.Definition.class)) {
      boolean whole = made.inOldTable() == made.sent() && made.inNewTable() == made.sent();
      boolean absent = made.inOldTable() == 0 && made.inNewTable() == Event.Definition.NO_TABLE;
      findings.require(
          switch (made.attempt().outcome()) {
            case ACKNOWLEDGED -> whole;
            case FAILED -> absent;
            case UNKNOWN -> whole || absent;
          },
          Rule.DDL_COMMITS_WITH_ROWS,
          made);
    }
  }

  static String summary(Events events) {
    return events.all(BulkRead.class).isEmpty()
        ? ""
        : String.join(
            "\n",
            "large commits: "
                + outcomes(events.all(Event.BulkWrite.class).stream().map(Event.BulkWrite::attempt))
                + ", counted "
                + events.all(BulkRead.class).size()
                + " times",
            "DDL with rows: "
                + outcomes(
                    events.all(Event.Definition.class).stream().map(Event.Definition::attempt)),
            "transfers under sums: "
                + outcomes(events.all(Event.Transfer.class).stream().map(Event.Transfer::attempt)),
            "sums: "
                + Verdict.tally(
                    events.all(Event.Sum.class).stream()
                        .map(sum ->
                            sum.database().equals(Event.PRODUCTION) ? "production" : "branch"))
                + ", errors: "
                + Verdict.tally(
                    events.all(Event.SumFailed.class).stream()
                        .map(failed -> failed.failure().sqlState()))
                + "\n");
  }

  /** Each acknowledged write counts once, a failed one never, and one in doubt at most once. */
  private static boolean isPossible(BulkRead read, List<Attempt> writes) {
    Event.Group group = read.groups().getFirst();
    List<Attempt> begun =
        writes.stream()
            .filter(write -> write.outcome() != Outcome.FAILED)
            .filter(write -> write.span().start() <= read.span().end())
            .toList();
    long due =
        begun.stream()
            .filter(write -> write.outcome() == Outcome.ACKNOWLEDGED)
            .filter(
                write -> write.span().end() < read.span().start() || write.number() <= group.last())
            .count();
    return due <= group.writes()
        && group.writes() <= begun.size()
        && (group.writes() == 0
            ? group.last() == 0
            : begun.stream().anyMatch(write -> write.number() == group.last()));
  }

  private static String outcomes(Stream<Attempt> attempts) {
    return Verdict.tally(
        attempts.map(attempt ->
            attempt.outcome()
                + (attempt.failure() == null ? "" : " " + attempt.failure().sqlState())));
  }
}
