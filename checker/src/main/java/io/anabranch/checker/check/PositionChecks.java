package io.anabranch.checker.check;

import io.anabranch.checker.history.Event.Positions;
import io.anabranch.checker.history.Event.Write;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Checks the positions of commits, and those that databases reported. */
final class PositionChecks {
  private PositionChecks() {}

  /** The highest position that was known on one shard by each time. */
  private static final class HighWater {
    private final NavigableMap<Long, Long> byTime = new TreeMap<>(Map.of(0L, 0L));

    /** Takes positions in the order of their times. */
    void raise(long time, long position) {
      byTime.put(time, Math.max(position, byTime.lastEntry().getValue()));
    }

    long before(long time) {
      return byTime.lowerEntry(Math.max(1, time)).getValue();
    }
  }

  static void check(Events events, Model model, Findings findings) {
    var committed = new HashMap<Integer, HighWater>();
    var taken = new HashSet<Map.Entry<Integer, Long>>();
    for (Write write :
        events.acknowledged().stream()
            .sorted(Comparator.comparingLong(write -> write.span().end()))
            .toList()) {
      Set<Integer> shards =
          write.legs().stream()
              .map(leg -> model.timeline(leg.account()).shard())
              .collect(Collectors.toSet());
      findings.require(
          write.positions().isEmpty() || write.positions().keySet().equals(shards),
          Rule.POSITIONS_ORDERED,
          "wrote on",
          shards,
          write);
      write
          .positions()
          .forEach((shard, position) -> {
            HighWater water = committed.computeIfAbsent(shard, _ -> new HighWater());
            findings.require(
                taken.add(Map.entry(shard, position))
                    && position > water.before(write.span().start()),
                Rule.POSITIONS_ORDERED,
                "an earlier commit has this position or a higher one:",
                write);
            water.raise(write.span().end(), position);
          });
    }
    var reported = new HashMap<Map.Entry<String, Integer>, HighWater>();
    for (Positions report :
        events.all(Positions.class).stream()
            .sorted(Comparator.comparingLong(report -> report.span().end()))
            .toList()) {
      for (int shard = 0; shard < report.positions().size(); shard++) {
        long position = report.positions().get(shard);
        HighWater water =
            reported.computeIfAbsent(Map.entry(report.database(), shard), _ -> new HighWater());
        long earlier = water.before(report.span().start());
        findings.require(
            position >= earlier,
            Rule.P_NEVER_GOES_BACK,
            "shard",
            shard,
            "was at",
            earlier,
            "before",
            report);
        water.raise(report.span().end(), position);
        long due = committed.computeIfAbsent(shard, _ -> new HighWater()).before(report.covers());
        findings.require(
            position >= due,
            Rule.P_CATCHES_UP,
            "shard",
            shard,
            "had acknowledged",
            due,
            "before",
            report);
      }
    }
  }
}
