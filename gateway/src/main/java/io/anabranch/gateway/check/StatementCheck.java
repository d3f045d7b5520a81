package io.anabranch.gateway.check;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.MapMaker;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import io.anabranch.base.Scheduler;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.base.Wire;
import io.anabranch.gateway.statements.StatementStatistics;
import io.anabranch.gateway.statements.Tally;
import io.anabranch.protocol.control.TrafficRequests.Check;
import io.anabranch.protocol.control.TrafficRequests.Checked;
import io.anabranch.protocol.control.TrafficRequests.Found;
import io.anabranch.sql.bind.Binder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;

/**
 * Answers the catalog's questions about a change. Plans use no statistics, so a verdict holds for
 * as long as both schemas do, and the check at the swap plans only what is new since the review.
 */
public final class StatementCheck {
  /** Well within the time for which the catalog waits. */
  private static final Duration SLICE = Duration.ofMillis(300);

  private static final Duration LONGEST_PLANNING = Duration.ofSeconds(2);
  private static final int CHANGES_KEPT = 16;
  private static final int MOST_FINDINGS = 500;

  private final StatementStatistics statistics;
  private final Scheduler scheduler;
  private final int shardCount;
  private final Cache<HashCode, Map<Tally, Verdict>> verdicts =
      CacheBuilder.newBuilder().concurrencyLevel(1).maximumSize(CHANGES_KEPT).build();

  public StatementCheck(StatementStatistics statistics, Scheduler scheduler, int shardCount) {
    this.statistics = statistics;
    this.scheduler = scheduler;
    this.shardCount = shardCount;
  }

  public Checked check(Check request) {
    long end = scheduler.nanos() + SLICE.toNanos();
    long now = scheduler.epochMillis();
    Map<Tally, Verdict> known =
        verdicts.asMap().computeIfAbsent(keyOf(request), _ -> new MapMaker().weakKeys().makeMap());
    var judge = new Judge(request.before(), request.change(), request.reverts(), shardCount);
    List<Found> findings = new ArrayList<>();
    int unplanned = 0;
    int pending = 0;
    for (Tally tally : busiestFirst()) {
      Duration age = Duration.ofMillis(Math.max(0, now - tally.lastMillis()));
      if (request.within() != null && age.compareTo(request.within()) >= 0) {
        continue;
      }
      Verdict verdict = known.get(tally);
      if (verdict == null && scheduler.nanos() - end > 0) {
        pending++;
        continue;
      }
      if (verdict == null) {
        verdict = judge(judge, tally);
        known.put(tally, verdict);
      }
      unplanned += verdict.planned() ? 0 : 1;
      for (var harm : verdict.harms().entrySet()) {
        findings.add(
            new Found(
                harm.getKey(),
                verdict.holdsBy(harm.getKey()),
                harm.getValue(),
                tally.counted(),
                age));
      }
    }
    findings.sort(Comparator.comparing((Found found) -> !found.holds()).thenComparing(Found::age));
    return new Checked(
        List.copyOf(findings.subList(0, Math.min(findings.size(), MOST_FINDINGS))),
        statistics.sinceMillis(),
        statistics.forgotten(),
        unplanned,
        pending);
  }

  /** If time runs out, it is the rare statements that stay unchecked. */
  private List<Tally> busiestFirst() {
    record Ranked(Tally tally, long calls) {}
    return statistics.tallies().stream()
        .map(tally -> new Ranked(tally, tally.calls()))
        .sorted(Comparator.comparingLong(Ranked::calls).reversed())
        .map(Ranked::tally)
        .toList();
  }

  private Verdict judge(Judge judge, Tally tally) {
    long end = scheduler.nanos() + LONGEST_PLANNING.toNanos();
    return Binder.checkedBy(
        () -> {
          if (scheduler.nanos() - end > 0) {
            throw new SqlException(SqlState.QUERY_CANCELED, "its planning takes too long");
          }
        },
        () -> judge.of(tally.shape()));
  }

  private static HashCode keyOf(Check request) {
    var whole = new Check(request.before(), request.change(), request.reverts(), null);
    return Hashing.murmur3_128().hashBytes(Wire.encode(Check.class, whole).array());
  }
}
