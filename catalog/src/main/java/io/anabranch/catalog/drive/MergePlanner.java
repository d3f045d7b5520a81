package io.anabranch.catalog.drive;

import io.anabranch.api.Diff;
import io.anabranch.api.MergeStatus;
import io.anabranch.api.Problem;
import io.anabranch.base.SqlState;
import io.anabranch.catalog.state.Branch;
import io.anabranch.catalog.state.CatalogState;
import io.anabranch.catalog.state.Failure;
import io.anabranch.catalog.state.Merge;
import io.anabranch.merge.MergeResult;
import io.anabranch.model.change.TableChange;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.schema.Check;
import io.anabranch.model.schema.Column;
import io.anabranch.model.schema.Table;
import io.anabranch.model.schema.TableId;
import io.anabranch.net.NodeId;
import io.anabranch.protocol.BranchRequests;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.protocol.SwitchRequests;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Works out what a merge would do to production as it is now, and refuses one that cannot succeed.
 */
public final class MergePlanner {
  /**
   * A shadow is about as large as its table; the rest is for sorting its indexes, and for the log.
   */
  private static final double ROOM_FACTOR = 1.5;

  /** Assumed for each shard when the branch has not rehearsed a large rebuild. */
  private static final long ASSUMED_ROWS_PER_SECOND = 250_000;

  private static final double FIXED_SECONDS = 0.5;
  private static final Duration RATE_PATIENCE = Duration.ofSeconds(1);

  /** A clean merge, and its description. */
  public record Plan(MergeResult diff, Merge.Proposal proposal) {}

  private MergePlanner() {}

  /** Returns the plan, or throws {@link Stopped} for a conflict or a lack of disk. */
  public static Plan plan(Leader leader, CatalogState state, Branch branch) {
    MergeResult diff = state.diff(branch);
    if (!diff.isClean()) {
      throw new Stopped(Refusals.conflict(branch.name(), diff));
    }
    List<SwitchRequests.Sizes> sizes =
        diff.rebuilt().isEmpty()
            ? List.of()
            : leader.production().askAll(new SwitchRequests.Measure(DatabaseId.PRODUCTION));
    requireRoom(leader, sizes, diff.rebuilt());

    List<MergeStatus.Rebuild> rebuilds =
        diff.rebuilt().stream()
            .map(id -> {
              List<SwitchRequests.TableSize> parts =
                  sizes.stream()
                      .flatMap(shard -> shard.tables().stream())
                      .filter(size -> size.table().equals(id))
                      .toList();
              return new MergeStatus.Rebuild(
                  state.production().current().table(id).name(),
                  parts.stream().mapToLong(SwitchRequests.TableSize::rows).sum(),
                  room(parts.stream()));
            })
            .toList();
    long rows = rebuilds.stream().mapToLong(MergeStatus.Rebuild::rows).sum();
    long rate = rows == 0 ? ASSUMED_ROWS_PER_SECOND : rowsPerSecond(leader, branch);
    List<String> scanned = scanned(diff);
    var estimate =
        new MergeStatus.Estimate(
            rebuilds,
            rows,
            rebuilds.stream().mapToLong(MergeStatus.Rebuild::diskBytes).sum(),
            FIXED_SECONDS + Math.round(10.0 * rows / rate) / 10.0,
            scanned.isEmpty() ? null : scanned);
    return new Plan(
        diff,
        new Merge.Proposal(
            changesOf(diff),
            Stream.concat(
                    diff.warnings().stream(),
                    Keeping.warnings(state, diff.forProduction()).stream())
                .toList(),
            estimate,
            Rewrites.of(diff.forProduction())));
  }

  /** Goes by the slowest shard that has timed one of the branch's own builds. */
  private static long rowsPerSecond(Leader leader, Branch branch) {
    OptionalLong slowest =
        leader.branches().askWhoever(new BranchRequests.Inspect(), RATE_PATIENCE).stream()
            .flatMap(shard -> shard.branches().stream())
            .filter(report -> report.branch().equals(branch.id()))
            .mapToLong(report -> report.building().rowsPerSecond())
            .filter(rate -> rate > 0)
            .min();
    return slowest.isEmpty() && branch.rowsPerSecond() > 0
        ? branch.rowsPerSecond()
        : slowest.orElse(ASSUMED_ROWS_PER_SECOND) * leader.production().count();
  }

  /** Names the tables that keep their rows, each of which must pass a new constraint. */
  private static List<String> scanned(MergeResult diff) {
    List<String> names = new ArrayList<>();
    for (TableChange change : diff.forProduction().tables()) {
      if (change instanceof TableChange.Altered altered
          && !diff.rebuilt().contains(change.id())
          && !rules(altered.before()).containsAll(rules(altered.after()))) {
        names.add(altered.before().name());
      }
    }
    return names;
  }

  private static Set<Expr> rules(Table table) {
    return Stream.concat(
            table.checks().stream().map(Check::condition),
            table.columns().stream()
                .filter(Column::notNull)
                .map(column -> new Expr.Not(new Expr.IsNull(column.reference()))))
        .collect(Collectors.toSet());
  }

  public static List<Diff.Change> changesOf(MergeResult diff) {
    return diff.changes().stream()
        .map(change -> new Diff.Change(change.object(), change.sql()))
        .toList();
  }

  /** A leader reports its node's free space, which all the replicas on that node must share. */
  private static void requireRoom(
      Leader leader, List<SwitchRequests.Sizes> sizes, List<TableId> rebuilt) {
    for (int shard = 0; shard < sizes.size(); shard++) {
      NodeId node = leader.production().leader(shard);
      long needed =
          room(
              IntStream.range(0, sizes.size())
                  .filter(other -> leader.topology().production().get(other).contains(node))
                  .boxed()
                  .flatMap(other -> sizes.get(other).tables().stream())
                  .filter(size -> rebuilt.contains(size.table())));
      long free = sizes.get(shard).freeDiskBytes();
      if (needed > free) {
        throw new Stopped(
            new Failure(
                Problem.Kind.REFUSED,
                SqlState.DISK_FULL,
                "node %s needs about %d MB of disk for this merge, and has %d MB free"
                    .formatted(node, Math.ceilDiv(needed, 1_000_000), free / 1_000_000)));
      }
    }
  }

  private static long room(Stream<SwitchRequests.TableSize> tables) {
    return Math.round(ROOM_FACTOR * tables.mapToLong(SwitchRequests.TableSize::diskBytes).sum());
  }
}
