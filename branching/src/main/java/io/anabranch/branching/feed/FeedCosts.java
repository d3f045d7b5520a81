package io.anabranch.branching.feed;

import com.google.common.collect.Multimaps;
import io.anabranch.base.LargeWork;
import io.anabranch.branching.branch.Branch;
import io.anabranch.branching.branch.Overdraft;
import io.anabranch.branching.mirror.MirrorCommand;
import io.anabranch.branching.mirror.MirrorState;
import io.anabranch.branching.placement.Placement;
import io.anabranch.model.row.RowChange;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.store.TreeCost;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Charges each branch for the trees that it adds, before the changes are logged and off the loop.
 * So no replica ever does the work that a branch cannot pay for. It is for the feeder's thread,
 * during one term; replicas agree because its verdicts are logged.
 */
final class FeedCosts {
  private static final Logger LOG = LoggerFactory.getLogger(FeedCosts.class);

  /** Reading and decoding a change costs the mirror about so many writes. */
  private static final int WRITES_FOR_THE_LOG = 2;

  private static final LargeWork LARGE_ROWS = new LargeWork(1 << 20, 512 << 20);

  private final MirrorHost host;
  private final FeedBudget budget;
  private final Map<DatabaseId, Account> accounts = new HashMap<>();

  /** A branch is still charged for the trees that it was shed for, to see when it could pay. */
  private final Map<DatabaseId, AddedTrees.Group> shedFor = new LinkedHashMap<>();

  private volatile @Nullable AddedTrees latest;
  private @Nullable MirrorState seenOnLoop;

  FeedCosts(MirrorHost host, FeedBudget budget) {
    this.host = host;
    this.budget = budget;
  }

  /** For the loop. Only a batch that may change the forest replaces the mirror's state. */
  @SuppressWarnings("ReferenceEquality")
  void stateChanged() {
    MirrorState mirror = host.data().mirror();
    if (mirror != seenOnLoop) {
      seenOnLoop = mirror;
      latest = mirror.tables() == null ? null : new AddedTrees(host.data());
    }
  }

  /** Returns what must be logged before these changes. */
  List<MirrorCommand.Shed> charge(List<RowChange> changes) {
    AddedTrees added = latest;
    if (added == null) {
      return List.of();
    }
    Map<DatabaseId, MirrorCommand.Shed> verdicts = new LinkedHashMap<>();
    Multimaps.asMap(Multimaps.index(changes, RowChange::table))
        .forEach((table, rows) -> {
          // Nobody pays for these. What is slow in them is then at hand for the loop.
          var _ = added.slowIndexes(table).flatMap(group -> costOf(group, rows, Long.MAX_VALUE));
          Map<AddedTrees.Group, List<DatabaseId>> absent = new LinkedHashMap<>();
          shedFor.forEach((id, group) -> {
            if (isShed(added, id) && added.fits(group, table)) {
              absent.computeIfAbsent(group, _ -> new ArrayList<>()).add(id);
            }
          });
          long free = budget.timesTheMirror() * mirrorCost(added.placement(table), rows);
          absent.forEach((group, users) -> charge(group, users, rows, free, (_, _) -> {}));
          added
              .of(table)
              .forEach((group, users) ->
                  charge(
                      group,
                      users,
                      rows,
                      free,
                      (id, cause) -> {
                        shedFor.put(id, group);
                        verdicts.put(id, new MirrorCommand.Shed(id, new Overdraft(table, cause)));
                      }));
        });
    verdicts.keySet().forEach(id -> account(id).shed());
    return List.copyOf(verdicts.values());
  }

  private void charge(
      AddedTrees.Group group,
      List<DatabaseId> users,
      List<RowChange> rows,
      long free,
      BiConsumer<DatabaseId, Overdraft.Cause> overdrawn) {
    long now = host.scheduler().nanos();
    long most = users.stream().mapToLong(id -> account(id).balance(now)).max().orElseThrow();
    TreeCost cost = costOf(group, rows, free + most).orElse(null);
    if (cost == null) {
      users.forEach(id -> overdrawn.accept(id, Overdraft.Cause.EXPRESSIONS));
      return;
    }
    for (DatabaseId id : users) {
      if (!account(id).pay(Math.max(0, cost.total() - free), now)) {
        overdrawn.accept(
            id,
            2 * cost.computing() > cost.total()
                ? Overdraft.Cause.EXPRESSIONS
                : Overdraft.Cause.WRITES);
      }
    }
  }

  /** Gives nothing for trees that cannot be computed, as when a pattern recurses too deeply. */
  private static Optional<TreeCost> costOf(
      AddedTrees.Group group, List<RowChange> rows, long limit) {
    try {
      var cost = new TreeCost(group.root(), group.layout(), group.trees(), limit);
      var _ =
          LARGE_ROWS.run(
              () -> rows.stream().allMatch(row -> cost.add(row.key(), row.before(), row.after())));
      return Optional.of(cost);
    } catch (RuntimeException | StackOverflowError e) {
      LOG.debug("The trees over {} cannot be computed: {}", group.root(), e.toString());
      return Optional.empty();
    }
  }

  private static long mirrorCost(Placement table, List<RowChange> rows) {
    long besides = (WRITES_FOR_THE_LOG + table.indexes().size()) * TreeCost.PER_WRITE;
    return rows.stream()
        .mapToLong(row -> TreeCost.ofWrite(row.before(), row.after()) + besides)
        .sum();
  }

  /** Returns the commands for the branches that were shed, and can pay again. */
  List<MirrorCommand.Readmit> readmissions() {
    AddedTrees added = latest;
    if (added == null) {
      return List.of();
    }
    accounts.keySet().retainAll(added.branches().keySet());
    shedFor.keySet().removeIf(id -> !isShed(added, id));
    return added.branches().keySet().stream()
        // A switch that builds from the held rows would have to start again.
        .filter(id -> isShed(added, id) && !isSwitching(added, id))
        .filter(id -> account(id).hasWaited(host.scheduler().nanos()))
        .map(MirrorCommand.Readmit::new)
        .toList();
  }

  private static boolean isShed(AddedTrees added, DatabaseId id) {
    Branch branch = added.branches().get(id);
    return branch != null && branch.overdraft() != null;
  }

  private static boolean isSwitching(AddedTrees added, DatabaseId id) {
    return Objects.requireNonNull(added.branches().get(id)).pending() != null;
  }

  private Account account(DatabaseId id) {
    return accounts.computeIfAbsent(id, _ -> new Account(budget, host.scheduler().nanos()));
  }
}
