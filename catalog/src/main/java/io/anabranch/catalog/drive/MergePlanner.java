package io.anabranch.catalog.drive;

import com.google.common.math.Quantiles;
import com.google.common.primitives.Doubles;
import io.anabranch.api.Diff;
import io.anabranch.api.MergeStatus;
import io.anabranch.api.Problem;
import io.anabranch.base.SqlState;
import io.anabranch.catalog.state.Branch;
import io.anabranch.catalog.state.CatalogState;
import io.anabranch.catalog.state.Failure;
import io.anabranch.catalog.state.HistoryScript;
import io.anabranch.catalog.state.Masks;
import io.anabranch.catalog.state.Merge;
import io.anabranch.merge.MergeResult;
import io.anabranch.model.change.OnRead;
import io.anabranch.model.change.RowMapping;
import io.anabranch.model.change.SchemaChange;
import io.anabranch.model.change.TableChange;
import io.anabranch.model.change.TableWork;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Exprs;
import io.anabranch.model.schema.ColumnId;
import io.anabranch.model.schema.TableId;
import io.anabranch.net.NodeId;
import io.anabranch.protocol.BranchRequests;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.protocol.SwitchRequests;
import io.anabranch.protocol.SwitchRequests.Sizes;
import io.anabranch.protocol.SwitchRequests.TableSize;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.function.ToDoubleBiFunction;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Works out what a merge would do to production as it is now, and refuses one that cannot succeed.
 */
public final class MergePlanner {
  /** What a merge that reads no rows is taken to last, until some have been timed. */
  private static final double FIRST_SWITCH_SECONDS = 0.15;

  /** A node runs at most about so many builder threads. */
  private static final int MOST_PROCESSORS_OF_A_NODE = 16;

  /** A shorter build is mostly fixed cost, and says little about a longer one. */
  private static final double LEAST_SECONDS_TO_LEARN_FROM = 1;

  private static final int MERGES_TO_LEARN_FROM = 3;
  private static final Duration RATE_PATIENCE = Duration.ofSeconds(1);

  /** A clean merge, and its description. */
  public record Plan(MergeResult diff, Merge.Proposal proposal) {}

  private MergePlanner() {}

  /** Returns the plan, or throws {@link Stopped} for a conflict or a lack of disk. */
  public static Plan plan(Leader leader, CatalogState state, Branch branch) {
    return plan(leader, state, branch, state.diff(branch));
  }

  /** Does the same for the branch's diff. */
  public static Plan plan(Leader leader, CatalogState state, Branch branch, MergeResult diff) {
    return forecast(leader, state, branch, diff, requirePossible(leader, state, branch, diff, 1));
  }

  public static void requireClean(Branch branch, MergeResult diff) {
    if (!diff.obstacles().isEmpty()) {
      throw new Stopped(Refusals.conflict(branch.name(), diff));
    }
  }

  /** What a merge does to each table, and how large each shard's tables are. */
  record Extent(Map<TableId, TableCost> costs, List<Sizes> sizes) {}

  /**
   * Makes a plan's checks, and asks only production. The disks must have room for so many times
   * what the merge needs.
   */
  static Extent requirePossible(
      Leader leader, CatalogState state, Branch branch, MergeResult diff, int room) {
    requireClean(branch, diff);
    ImportGuard.requireMergeable(state, branch, diff, HistoryScript.NONE);
    CounterRoom.require(leader, diff.forProduction());
    SchemaChange foreseen = Keeping.foreseen(state, branch, diff.forProduction());
    Overlapping.requireFree(state, foreseen);
    Map<TableId, TableCost> costs = costsOf(foreseen);
    // Until it is applied, the estimate must not tell how real values make the rows grow.
    boolean applied = state.latestMerge(branch.id()).filter(Merge::isUnderWay).isPresent();
    List<Sizes> sizes = measure(leader, costs, applied ? Masks.NONE : state.masks());
    requireRoom(leader, sizes, costs, room);
    return new Extent(costs, sizes);
  }

  private static Plan forecast(
      Leader leader, CatalogState state, Branch branch, MergeResult diff, Extent extent) {
    Map<TableId, TableCost> costs = extent.costs();
    List<Sizes> sizes = extent.sizes();
    double forecast =
        Math.max(
            modelledSeconds(leader, sizes, costs), measuredSeconds(leader, branch, sizes, costs));
    // Starting a build, verifying it and comparing the replicas take about as long as the switches.
    double fixed = switchSeconds(state) * (costs.isEmpty() ? 1 : 2);
    return new Plan(
        diff,
        proposal(
            state,
            branch,
            diff,
            estimate(sizes, costs, fixed + forecast * correction(state)),
            new Merge.Timing(forecast, null)));
  }

  /** Throws {@link Stopped} unless production's disks have room to build a change. */
  static void requireDisk(Leader leader, SchemaChange change) {
    Map<TableId, TableCost> costs = costsOf(Keeping.stored(leader.term().state(), change));
    requireRoom(leader, measure(leader, costs, Masks.NONE), costs, 1);
  }

  private static Map<TableId, TableCost> costsOf(SchemaChange stored) {
    Map<TableId, TableCost> costs = new LinkedHashMap<>();
    for (TableChange change : stored.tables()) {
      if (change instanceof TableChange.Altered altered && TableWork.of(change) != TableWork.NONE) {
        costs.put(change.id(), TableCost.of(altered));
      }
    }
    return costs;
  }

  private static List<Sizes> measure(Leader leader, Map<TableId, TableCost> costs, Masks masks) {
    Map<TableId, RowMapping> copies = new LinkedHashMap<>();
    costs.forEach((table, cost) -> {
      if (cost.work() == TableWork.COPY) {
        Map<ColumnId, Expr> standIns = masks.standIns(cost.change().before());
        copies.put(
            table,
            cost.change()
                .rows()
                .map(
                    value -> OnRead.isComputed(value) ? Exprs.substitute(value, standIns) : value));
      }
    });
    return costs.isEmpty()
        ? List.of()
        : leader.production().askAll(new SwitchRequests.Measure(DatabaseId.PRODUCTION, copies));
  }

  static Merge.Proposal proposal(
      CatalogState state,
      Branch branch,
      MergeResult diff,
      MergeStatus.Estimate estimate,
      Merge.@Nullable Timing timing) {
    return new Merge.Proposal(
        changesOf(diff),
        Approvals.warnings(state, branch, diff),
        estimate,
        Rewrites.of(diff.forProduction()),
        timing);
  }

  private static MergeStatus.Estimate estimate(
      List<Sizes> sizes, Map<TableId, TableCost> costs, double seconds) {
    Map<TableId, List<TableSize>> parts =
        sizes.stream()
            .flatMap(shard -> shard.tables().stream())
            .collect(Collectors.groupingBy(TableSize::table));
    List<MergeStatus.Rebuild> copied = new ArrayList<>();
    List<String> scanned = new ArrayList<>();
    long allRows = 0;
    long allBytes = 0;
    for (TableCost cost : costs.values()) {
      List<TableSize> own = parts.getOrDefault(cost.change().id(), List.of());
      long rows = own.stream().mapToLong(TableSize::rows).sum();
      long bytes = own.stream().mapToLong(cost::diskBytes).sum();
      allRows += rows;
      allBytes += bytes;
      if (cost.work() == TableWork.COPY) {
        copied.add(new MergeStatus.Rebuild(cost.change().before().name(), rows, bytes));
      } else {
        scanned.add(cost.change().before().name());
      }
    }
    MergeStatus.Work withoutCopy =
        scanned.isEmpty() ? MergeStatus.Work.NONE : MergeStatus.Work.SCAN;
    return new MergeStatus.Estimate(
        copied,
        allRows,
        allBytes,
        Math.round(100 * seconds) / 100.0,
        scanned.isEmpty() ? null : scanned,
        copied.isEmpty() ? withoutCopy : MergeStatus.Work.COPY);
  }

  /** Goes by the machine whose replicas have the most work for each of its processors. */
  private static double modelledSeconds(
      Leader leader, List<Sizes> sizes, Map<TableId, TableCost> costs) {
    Map<NodeId, Double> byNode = new HashMap<>();
    for (int shard = 0; shard < sizes.size(); shard++) {
      double seconds = sum(sizes.get(shard), costs, TableCost::processorSeconds);
      leader
          .topology()
          .production()
          .get(shard)
          .forEach(node -> byNode.merge(node, seconds, Double::sum));
    }
    int processors = sizes.stream().mapToInt(Sizes::processors).min().orElse(1);
    Map<String, Double> byMachine = new HashMap<>();
    double longest = 0;
    for (var node : byNode.entrySet()) {
      String machine = leader.machines().getOrDefault(node.getKey(), node.getKey().name());
      double ofMachine = byMachine.merge(machine, node.getValue(), Double::sum);
      longest =
          Doubles.max(longest, ofMachine / processors, node.getValue() / MOST_PROCESSORS_OF_A_NODE);
    }
    return longest;
  }

  /**
   * Goes by the slowest shard that has timed the branch's own copy, if any has. Only that knows
   * what the change's expressions cost.
   */
  private static double measuredSeconds(
      Leader leader, Branch branch, List<Sizes> sizes, Map<TableId, TableCost> costs) {
    double rows =
        sizes.stream()
            .mapToDouble(shard ->
                sum(
                    shard,
                    costs,
                    (cost, size) ->
                        cost.work() == TableWork.COPY ? size.rows() * cost.shareOfBranchCopy() : 0))
            .max()
            .orElse(0);
    if (rows == 0) {
      return 0;
    }
    return leader.branches().askWhoever(new BranchRequests.Inspect(), RATE_PATIENCE).stream()
        .flatMap(shard -> shard.branches().stream())
        .filter(report -> report.branch().equals(branch.id()))
        .mapToLong(report -> report.building().rowsPerSecond())
        .filter(rate -> rate > 0)
        .mapToDouble(rate -> rows / rate)
        .max()
        .orElse(0);
  }

  /**
   * Returns how many times longer than forecast production's last builds took. That stands for its
   * machines, and for how far builds must yield to its writes.
   */
  private static double correction(CatalogState state) {
    return learned(
        state,
        timing -> timing.forecastSeconds() >= LEAST_SECONDS_TO_LEARN_FROM,
        timing -> Objects.requireNonNull(timing.actualSeconds()) / timing.forecastSeconds(),
        1);
  }

  /** Returns how long the last merges that read no rows took, which depends on the cluster. */
  private static double switchSeconds(CatalogState state) {
    return learned(
        state,
        timing -> timing.forecastSeconds() == 0,
        timing -> Objects.requireNonNull(timing.actualSeconds()),
        FIRST_SWITCH_SECONDS);
  }

  private static double learned(
      CatalogState state,
      Predicate<Merge.Timing> counts,
      ToDoubleFunction<Merge.Timing> figure,
      double otherwise) {
    double[] figures =
        state.merges().sequencedValues().reversed().stream()
            .flatMap(merge -> Stream.ofNullable(merge.proposal().timing()))
            .filter(timing -> timing.actualSeconds() != null && counts.test(timing))
            .limit(MERGES_TO_LEARN_FROM)
            .mapToDouble(figure)
            .toArray();
    return figures.length == 0 ? otherwise : Quantiles.median().compute(figures);
  }

  private static double sum(
      Sizes shard,
      Map<TableId, TableCost> costs,
      ToDoubleBiFunction<TableCost, TableSize> measure) {
    double sum = 0;
    for (TableSize size : shard.tables()) {
      TableCost cost = costs.get(size.table());
      sum += cost == null ? 0 : measure.applyAsDouble(cost, size);
    }
    return sum;
  }

  public static List<Diff.Change> changesOf(MergeResult diff) {
    return diff.changes().stream()
        .map(change -> new Diff.Change(change.object(), change.sql()))
        .toList();
  }

  /** A leader reports its node's free space, which all the replicas on that node must share. */
  private static void requireRoom(
      Leader leader, List<Sizes> sizes, Map<TableId, TableCost> costs, int times) {
    for (int shard = 0; shard < sizes.size(); shard++) {
      NodeId node = leader.production().leader(shard);
      long needed =
          IntStream.range(0, sizes.size())
              .filter(other -> leader.topology().production().get(other).contains(node))
              .mapToLong(other -> (long) sum(sizes.get(other), costs, TableCost::diskBytes))
              .sum();
      long free = sizes.get(shard).freeDiskBytes();
      if (needed * times > free) {
        throw new Stopped(
            new Failure(
                Problem.Kind.REFUSED,
                SqlState.DISK_FULL,
                "node %s needs about %d MB of disk for this merge, and has %d MB free"
                    .formatted(node, Math.ceilDiv(needed, 1_000_000), free / 1_000_000)));
      }
    }
  }
}
