package io.anabranch.branching.placement;

import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.Multimaps;
import io.anabranch.model.change.Reversal;
import io.anabranch.model.change.SchemaChange;
import io.anabranch.model.change.TableChange;
import io.anabranch.model.schema.Index;
import io.anabranch.model.schema.TableId;
import io.anabranch.store.TreeDef;
import io.anabranch.store.TreeId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The trees that production keeps current after a swap, so that a revert has nothing to build. They
 * are the revert's shadows, made of what the swap would otherwise throw away. The revert finds them
 * by their definitions and builds whatever it does not find, so they decide only its speed.
 */
public record KeptTrees(Map<TableId, Set<TreeId>> byTable) {
  public static final KeptTrees NONE = new KeptTrees(Map.of());

  /**
   * What is kept after a swap.
   *
   * @param emptyRules new rules that every row is known to meet, so that they need no scan
   */
  public record Swap(KeptTrees kept, Set<TreeId> emptyRules) {}

  public Set<TreeId> trees() {
    return byTable.values().stream().flatMap(Set::stream).collect(Collectors.toSet());
  }

  public int countOf(TableId table) {
    return byTable.getOrDefault(table, Set.of()).size();
  }

  /**
   * Lets go of what was kept for the tables of a change that has swapped, and keeps what its own
   * revert needs.
   */
  public Swap after(
      SchemaChange change, SchemaChange revert, Tables old, Tables now, ForestDraft draft) {
    Map<TableId, Set<TreeId>> kept = new HashMap<>(byTable);
    change.tables().forEach(table -> kept.remove(table.id()));
    Set<TreeId> emptyRules = new HashSet<>();
    Map<TableId, TableChange> merges = new HashMap<>();
    change.tables().forEach(table -> merges.putIfAbsent(table.id(), table));
    ImmutableListMultimap<TableId, Reversal.Requirement> requirements =
        Multimaps.index(
            revert.reversal() == null ? List.of() : revert.reversal().requirements(),
            Reversal.Requirement::table);
    for (TableChange table : revert.tables()) {
      if (table instanceof TableChange.Altered back
          && Objects.requireNonNull(merges.get(back.id())) instanceof TableChange.Altered merged) {
        long firstNewId = draft.nextId();
        Placement present = now.placement(back.id());
        Planner planner = new Planner(now, back, requirements.get(back.id()), draft);
        boolean keepsKey = merged.rows().keepsKey();
        Placement shadow = planner.plan();
        Placement before = old.placement(back.id());
        if (!shadow.rows().equals(present.rows()) && before.rows().equals(present.rows())) {
          // A merge that made no copy must not be followed by one.
          continue;
        }
        if (keepsKey) {
          shadow = planner.reusing(before, shadow, firstNewId);
        }
        Set<TreeId> trees = shadow.trees();
        trees.removeAll(present.trees());
        if (!trees.isEmpty()) {
          kept.put(back.id(), trees);
        }
        for (Placement.Guard guard : shadow.guards()) {
          if (keepsKey && guard.tree().value() >= firstNewId) {
            emptyRules.add(guard.tree());
          }
        }
      }
    }
    return new Swap(new KeptTrees(kept), emptyRules);
  }

  /** Adds to a table's shadow a rule that lists the rows with new data. */
  static Placement guard(
      Placement shadow, TreeId rows, Reversal.Requirement required, ForestDraft draft) {
    List<Placement.Guard> guards = new ArrayList<>(shadow.guards());
    guards.add(
        new Placement.Guard(
            draft.derive(new TreeDef.Rule(rows, null, required.condition())),
            Reversal.NEW_DATA,
            required.reason()));
    return new Placement(shadow.rows(), shadow.indexes(), guards, shadow.inPlace());
  }

  /** Places the shadow of one table's revert. */
  private record Planner(
      Tables now,
      TableChange.Altered back,
      List<Reversal.Requirement> requirements,
      ForestDraft draft) {
    Placement plan() {
      return now.shadow(draft, back, requirements);
    }

    /** Every row has just been carried over, so the old trees hold what the new ones would. */
    Placement reusing(Placement old, Placement planned, long firstNewId) {
      Placement shadow = planned;
      if (shadow.rows().value() >= firstNewId) {
        draft.define(old.rows(), draft.definition(shadow.rows()));
        shadow = plan();
      }
      Set<TreeId> taken = now.placement(back.id()).trees();
      taken.addAll(shadow.trees());
      for (Index index : back.after().indexes()) {
        TreeId tree = shadow.index(index.id());
        if (tree.value() >= firstNewId && taken.add(old.index(index.id()))) {
          draft.define(old.index(index.id()), draft.definition(tree));
        }
      }
      return plan();
    }
  }
}
