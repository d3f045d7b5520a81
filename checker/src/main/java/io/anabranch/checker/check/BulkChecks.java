package io.anabranch.checker.check;

import io.anabranch.checker.history.Event;
import io.anabranch.checker.history.Event.Attempt;
import io.anabranch.checker.history.Event.BulkRead;
import io.anabranch.checker.history.Event.BulkWrite;
import io.anabranch.checker.history.Event.Group;
import io.anabranch.checker.history.Event.Outcome;
import java.util.HashMap;
import java.util.List;
import java.util.stream.Stream;

/** Checks large commits, DDL with rows, and sums over several shards. */
final class BulkChecks {
  private BulkChecks() {}

  static void check(Events events, Findings findings) {
    checkLargeCommits(events, findings);
    for (var reset : events.all(Event.Reset.class)) {
      findings.require(
          reset.rowsLeft() == 0 || reset.write().outcome() == Outcome.UNKNOWN,
          Rule.RESET_DISCARDS_WRITES,
          reset);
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
                + outcomes(events.all(BulkWrite.class).stream().map(BulkWrite::attempt))
                + ", counted "
                + events.all(BulkRead.class).size()
                + " times",
            "DDL with rows: "
                + outcomes(
                    events.all(Event.Definition.class).stream().map(Event.Definition::attempt)),
            "transfers under sums: "
                + outcomes(events.all(Event.Transfer.class).stream().map(Event.Transfer::attempt)),
            "resets: " + events.all(Event.Reset.class).size(),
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

  private static void checkLargeCommits(Events events, Findings findings) {
    List<BulkWrite> writes =
        events.all(BulkWrite.class).stream()
            .filter(write -> write.attempt().outcome() != Outcome.FAILED)
            .toList();
    // A database has one reader, so the history has its reads in the order of time.
    var seen = new HashMap<List<Object>, Integer>();
    for (BulkRead read : events.all(BulkRead.class)) {
      boolean holds = isWhole(read);
      for (Group group : read.groups()) {
        int most = seen.merge(List.of(read.database(), group.shard()), group.writes(), Math::max);
        holds &= group.writes() == most && isPossible(read, group, writes);
      }
      findings.require(holds, Rule.LARGE_COMMIT_WHOLE_OR_ABSENT, read);
    }
  }

  /** Production's shards must agree with each other. A live branch's shards advance apart. */
  private static boolean isWhole(BulkRead read) {
    List<Group> groups = read.groups();
    return groups.stream().mapToLong(Group::rows).sum() == read.rows()
        && groups.stream().map(Group::shard).distinct().count() == groups.size()
        && (!read.database().equals(Event.PRODUCTION)
            || groups.stream()
                    .map(group -> List.of(group.last(), group.writes()))
                    .distinct()
                    .count()
                == 1);
  }

  /** Each acknowledged write counts once, a failed one never, and one in doubt at most once. */
  private static boolean isPossible(BulkRead read, Group group, List<BulkWrite> writes) {
    List<BulkWrite> possible =
        writes.stream().filter(write -> mayShow(write, read, group.shard())).toList();
    long due = writes.stream().filter(write -> mustShow(write, read, group)).count();
    return due <= group.writes()
        && group.writes() <= possible.size()
        && (group.writes() == 0
            ? group.last() == 0
            : possible.stream().anyMatch(write -> write.attempt().number() == group.last()));
  }

  private static boolean mayShow(BulkWrite write, BulkRead read, int shard) {
    return write.attempt().span().start() <= read.span().end()
        && (read.after().isEmpty()
            || write.positions().getOrDefault(shard, 0L) <= read.after().get(shard));
  }

  private static boolean mustShow(BulkWrite write, BulkRead read, Group group) {
    Attempt attempt = write.attempt();
    boolean beforeTheRead =
        read.before().isEmpty()
            ? attempt.span().end() < read.span().start()
            : write.positions().getOrDefault(group.shard(), Long.MAX_VALUE)
                <= read.before().get(group.shard());
    return attempt.outcome() == Outcome.ACKNOWLEDGED
        && (beforeTheRead || attempt.number() <= group.last());
  }

  static String outcomes(Stream<Attempt> attempts) {
    return Verdict.tally(
        attempts.map(attempt ->
            attempt.outcome()
                + (attempt.failure() == null ? "" : " " + attempt.failure().sqlState())));
  }
}
