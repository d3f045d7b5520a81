package io.anabranch.catalog.state;

import io.anabranch.model.change.Reversal;
import io.anabranch.model.change.SchemaChange;
import io.anabranch.model.change.StoredChanges;
import io.anabranch.model.change.TableChange;
import io.anabranch.model.schema.Table;
import io.anabranch.model.schema.TableId;
import io.anabranch.protocol.DatabaseId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;

/**
 * A branch, as production's changes affect it. One that cannot follow a rewrite is rebased unasked,
 * provided that nothing of its own depends on the old values.
 */
public final class Bystander {
  public static final String SYSTEM_USER = "(merge)";

  private final CatalogState state;
  private final Branch branch;

  public Bystander(CatalogState state, Branch branch) {
    this.state = state;
    this.branch = branch;
  }

  /** Returns whether a change of production's calls for a rebase that may be tried. */
  boolean isRebasedBy(SchemaChange change) {
    if (change.tables().stream().noneMatch(table -> rewrites(change, table))) {
      return false;
    }
    List<Table> rewritten = tables(List.of(change), Bystander::rewrites);
    return !rewritten.isEmpty() && (isQueued(Task.Adopt.class) || mayBeRebased(rewritten));
  }

  /** Returns whether an earlier change calls for such a rebase, and none is queued. */
  boolean lacksRebase() {
    List<Table> rewritten = rewritten();
    return !rewritten.isEmpty() && mayBeRebased(rewritten) && !isQueued(Task.Follow.class);
  }

  /** Returns whether such a rebase is waiting or running, or comes with a swap under way. */
  public boolean awaitsRebase() {
    return isQueued(Task.Follow.class)
        || state.switches().values().stream()
            .filter(
                swap -> swap.database().equals(DatabaseId.PRODUCTION) && swap.openAttempt() != 0)
            .anyMatch(swap -> isRebasedBy(StoredChanges.visible(swap.plan().change())));
  }

  /**
   * Returns whether a revert may yet end the hold on a shard whose mirror has come to a version. A
   * shard that has seen every revert knows better than the catalog what holds the branch.
   */
  public boolean awaitsRevert(long mirrorVersion) {
    long seen = Math.max(mirrorVersion, branch.definition().baseVersion());
    return seen < state.production().current().version()
        && state.production().changesSince(seen).stream()
            .anyMatch(change -> change.reversal() != null)
        && rewritten().isEmpty();
  }

  /** Returns the tables, as the branch has them, whose rewrites hold it. */
  public List<Table> rewritten() {
    return tables(missed(), Bystander::rewrites);
  }

  /**
   * Returns whether the branch may be rebased now. Its own rows are safe from that only if the
   * rebase takes no value from them.
   */
  public boolean mayBeRebased(Map<String, Long> ownRowsByTable) {
    return mayBeRebased(rewritten())
        && tables(missed(), Bystander::losesValues).stream()
            .noneMatch(table -> ownRowsByTable.containsKey(table.name()));
  }

  /** Returns the tables in which a rebase would take values from own rows. */
  public Set<TableId> losingValues() {
    return tables(missed(), Bystander::losesValues).stream()
        .map(Table::id)
        .collect(Collectors.toSet());
  }

  /** A merge under way ends by giving its branch production's schema anyway. */
  private boolean mayBeRebased(List<Table> rewritten) {
    SchemaChange edits = branch.definition().edits();
    return (branch.phase() == Branch.Phase.LIVE || branch.phase() == Branch.Phase.SEEDING)
        && state.latestMerge(branch.id()).filter(Merge::isUnderWay).isEmpty()
        && !branch.isForgotten()
        && !branch.isLocked()
        && !isQueued(Task.Adopt.class)
        && rewritten.stream().allMatch(table -> edits.find(table.id()).isEmpty());
  }

  private boolean isQueued(Class<? extends Task.Command> kind) {
    return state.queue(branch.id()).stream().map(Task::command).anyMatch(kind::isInstance);
  }

  private List<SchemaChange> missed() {
    return Reversal.cancelPairs(state.production().changesSince(branch.definition().baseVersion()));
  }

  private static boolean rewrites(SchemaChange change, TableChange table) {
    return table instanceof TableChange.Altered altered && change.inverseOf(altered).isEmpty();
  }

  private static boolean losesValues(SchemaChange change, TableChange table) {
    return table instanceof TableChange.Dropped
        || (table instanceof TableChange.Altered altered
            && change.inverseOf(altered).filter(back -> back.lost().isEmpty()).isEmpty());
  }

  private List<Table> tables(
      List<SchemaChange> changes, BiPredicate<SchemaChange, TableChange> test) {
    List<Table> found = new ArrayList<>();
    for (Table table : state.schema(branch.id()).tables()) {
      if (changes.stream()
          .anyMatch(change ->
              change.find(table.id()).filter(own -> test.test(change, own)).isPresent())) {
        found.add(table);
      }
    }
    return found;
  }
}
