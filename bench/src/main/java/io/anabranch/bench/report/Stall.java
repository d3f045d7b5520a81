package io.anabranch.bench.report;

import io.anabranch.base.TextTable;
import io.anabranch.bench.cycle.ClusterWatch;
import io.anabranch.bench.cycle.Timeline;
import io.anabranch.bench.workload.SlowWriteLog;
import io.anabranch.bench.workload.SlowWriteLog.Write;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Slow writes that overlap in time and have a shard or a load machine in common.
 *
 * @param during the phases and faults that it falls in
 * @param shard the one that all of them wrote to, if there is one
 * @param leaders who led that shard around then, in turn
 * @param working that shard's nodes that were copying, building or deleting
 * @param slice the load machine, and so the gateway, that sent all of them, if there is one
 * @param queued how many spent most of their time waiting for a free connection
 */
public record Stall(
    long startMillis,
    List<String> during,
    @Nullable Integer shard,
    List<String> leaders,
    List<String> working,
    @Nullable Integer slice,
    int singleRows,
    int transfers,
    int overLimit,
    int queued,
    int failed,
    long slowestMs) {
  /** Quicker writes than this are too many to be told apart by their times. */
  public static final int LEAST_MS = 100;

  private static final int MOST_SHOWN = 20;

  /** A change of leader is seen at the next look, which waits for nodes that do not answer. */
  private static final int SEEN_WITHIN_MILLIS = 3000;

  private static final DateTimeFormatter TIME =
      DateTimeFormatter.ofPattern("HH:mm:ss.SSS").withZone(ZoneOffset.UTC);

  /** Groups slow writes. Returns the stalls that held one too long, and at least the worst few. */
  public static List<Stall> of(
      List<Write> writes, List<Timeline.Phase> phases, List<ClusterWatch.Change> changes) {
    List<Stall> all =
        overlapping(writes).stream()
            .flatMap(together -> byCause(together).stream())
            .map(group -> describe(group, phases, changes))
            .sorted(Comparator.comparingLong(Stall::slowestMs).reversed())
            .toList();
    long tooLong = all.stream().filter(stall -> stall.overLimit > 0).count();
    return all.stream().limit(Math.max(MOST_SHOWN, tooLong)).toList();
  }

  private static List<List<Write>> overlapping(List<Write> writes) {
    List<List<Write>> groups = new ArrayList<>();
    long end = Long.MIN_VALUE;
    for (Write write :
        writes.stream().sorted(Comparator.comparingLong(Write::dueMillis)).toList()) {
      if (write.dueMillis() > end) {
        groups.add(new ArrayList<>());
      }
      groups.getLast().add(write);
      end = Math.max(end, write.endMillis());
    }
    return groups;
  }

  /** Takes out the writes of the shard or the slice that explains the most, until none is left. */
  private static List<List<Write>> byCause(List<Write> writes) {
    List<List<Write>> groups = new ArrayList<>();
    List<Write> left = new ArrayList<>(writes);
    while (!left.isEmpty()) {
      Common shard = commonest(left, Write::shards);
      Common slice = commonest(left, write -> List.of(write.slice()));
      Predicate<Write> explained =
          shard.writes >= slice.writes
              ? write -> write.shards().contains(shard.number)
              : write -> write.slice() == slice.number;
      groups.addAll(overlapping(left.stream().filter(explained).toList()));
      left.removeIf(explained);
    }
    return groups;
  }

  private record Common(int number, long writes) {
    @Nullable Integer ifOfAll(List<Write> all) {
      return writes == all.size() ? number : null;
    }
  }

  private static Common commonest(List<Write> writes, Function<Write, List<Integer>> numbers) {
    return writes.stream()
        .map(numbers)
        .flatMap(Collection::stream)
        .collect(Collectors.groupingBy(number -> number, TreeMap::new, Collectors.counting()))
        .entrySet()
        .stream()
        .max(Map.Entry.comparingByValue())
        .map(entry -> new Common(entry.getKey(), entry.getValue()))
        .orElseThrow();
  }

  private static Stall describe(
      List<Write> writes, List<Timeline.Phase> phases, List<ClusterWatch.Change> changes) {
    long start = writes.getFirst().dueMillis();
    long end = writes.stream().mapToLong(Write::endMillis).max().orElseThrow();
    Integer shard = commonest(writes, Write::shards).ifOfAll(writes);
    List<ClusterWatch.Replicas> seen =
        shard == null ? List.of() : seen(changes, shard, start, end + SEEN_WITHIN_MILLIS);
    int transfers = count(writes, write -> write.kind() == SlowWriteLog.Kind.TRANSFER);
    return new Stall(
        start,
        phases.stream()
            .filter(phase -> phase.startMillis() <= end && phase.endMillis() >= start)
            .map(Timeline.Phase::name)
            .toList(),
        shard,
        seen.stream().flatMap(replicas -> replicas.leaders().stream()).distinct().toList(),
        seen.stream().flatMap(replicas -> replicas.working().stream()).distinct().toList(),
        commonest(writes, write -> List.of(write.slice())).ifOfAll(writes),
        writes.size() - transfers,
        transfers,
        count(writes, write -> write.millis() > Report.BLOCK_LIMIT_MS),
        count(writes, write -> write.queuedMillis() * 2 > write.millis()),
        count(writes, Write::failed),
        writes.stream().mapToLong(Write::millis).max().orElseThrow());
  }

  /** Returns how a shard was at the start, and each way that it was seen until the end. */
  private static List<ClusterWatch.Replicas> seen(
      List<ClusterWatch.Change> changes, int shard, long start, long end) {
    List<ClusterWatch.Replicas> seen = new ArrayList<>();
    for (ClusterWatch.Change change : changes) {
      if (change.replicas().shard() == shard && change.millis() <= end) {
        if (change.millis() <= start) {
          seen.clear();
        }
        seen.add(change.replicas());
      }
    }
    return seen;
  }

  private static int count(List<Write> writes, Predicate<Write> wanted) {
    return (int) writes.stream().filter(wanted).count();
  }

  static String table(List<Stall> stalls) {
    var table =
        new TextTable(
            "stall at, UTC",
            "during",
            "max ms",
            "over 300",
            "single rows",
            "transfers",
            "queued",
            "failed",
            "slice",
            "shard",
            "leader",
            "working");
    stalls.stream()
        .limit(MOST_SHOWN)
        .sorted(Comparator.comparingLong(Stall::startMillis))
        .forEach(stall ->
            table.add(
                TIME.format(Instant.ofEpochMilli(stall.startMillis)),
                String.join(", ", stall.during),
                stall.slowestMs,
                stall.overLimit,
                stall.singleRows,
                stall.transfers,
                stall.queued,
                stall.failed,
                stall.slice == null ? "many" : stall.slice,
                stall.shard == null ? "many" : stall.shard,
                String.join(" then ", stall.leaders),
                String.join(" ", stall.working)));
    return table.toString();
  }
}
