package io.anabranch.branching.placement;

import com.google.common.collect.Maps;
import io.anabranch.model.change.InPlace;
import io.anabranch.model.change.Reversal;
import io.anabranch.model.change.RowMapping;
import io.anabranch.model.change.SchemaChange;
import io.anabranch.model.change.TableChange;
import io.anabranch.model.schema.Index;
import io.anabranch.model.schema.Schema;
import io.anabranch.model.schema.Table;
import io.anabranch.model.schema.TableId;
import io.anabranch.protocol.SwitchRequests;
import io.anabranch.store.Store;
import io.anabranch.store.TreeDef;
import io.anabranch.store.TreeId;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.UnaryOperator;

/** A schema whose tables are written: production's, a mirror's, or a branch's own rows. */
public record Tables(Schema schema, Map<TableId, Placement> placements) {
  public static final Tables NONE = new Tables(Schema.EMPTY, Map.of());

  /** Which of the indexes over a table's old rows its shadow takes as {@link KeptIndexes}. */
  public enum Keeping {
    NO_INDEX,

    /** The table's own, as production does. */
    OWN_INDEXES,

    /** Also those that branches have built, as a mirror does. */
    ANY_INDEX
  }

  /** Returns new, empty tables. */
  public static Tables create(ForestDraft draft, Schema schema) {
    Map<TableId, Placement> placements = new HashMap<>();
    schema.tables().forEach(table -> placements.put(table.id(), empty(draft, table)));
    return new Tables(schema, placements);
  }

  private static Placement empty(ForestDraft draft, Table table) {
    return new Placer(draft::derive)
        .stored(table, draft.root(table.layout()), table, RowMapping.identity(table.layout()));
  }

  /** Returns these tables with new, empty trees for one of them. */
  public Tables emptied(ForestDraft draft, Table table) {
    Map<TableId, Placement> next = new HashMap<>(placements);
    next.put(table.id(), empty(draft, table));
    return new Tables(schema, next);
  }

  public Placement placement(TableId table) {
    return Objects.requireNonNull(placements.get(table), "unplaced table");
  }

  /** Returns these tables after a change, with shadows for whatever must be built. */
  public Tables shadow(ForestDraft draft, SchemaChange change) {
    return shadow(draft, change, Keeping.NO_INDEX, false);
  }

  /** Does the same, and may keep the {@link KeptIndexes}, or all that is {@link InPlace}. */
  Tables shadow(ForestDraft draft, SchemaChange change, Keeping keeping, boolean keepsRows) {
    Map<TableId, Placement> next = new HashMap<>(placements);
    for (TableChange table : change.tables()) {
      switch (table) {
        case TableChange.Created(Table after) -> next.put(after.id(), empty(draft, after));
        case TableChange.Dropped(Table before) -> next.remove(before.id());
        case TableChange.Altered altered -> {
          next.remove(altered.id());
          next.put(altered.after().id(), placed(draft, altered, keeping, keepsRows));
        }
      }
    }
    // A mirror only follows production's decision, so it need not look for new data.
    if (keeping == Keeping.OWN_INDEXES && change.reversal() != null) {
      for (Reversal.Requirement required : change.reversal().requirements()) {
        next.computeIfPresent(
            required.table(),
            (id, shadow) -> KeptTrees.guard(shadow, placement(id).rows(), required, draft));
      }
    }
    return new Tables(change.applyTo(schema), next);
  }

  private Placement placed(
      ForestDraft draft, TableChange.Altered altered, Keeping keeping, boolean keepsRows) {
    return InPlace.of(altered)
        .filter(_ -> keepsRows && !altered.rows().isIdentity())
        .map(same -> new InPlacePlacer(draft, placement(altered.id()), same).place())
        .orElseGet(() -> stored(draft, altered, keeping));
  }

  private Placement stored(ForestDraft draft, TableChange.Altered change, Keeping keeping) {
    Placement source = placement(change.id());
    RowMapping rows = change.rows();
    return new Placer(
            keeping == Keeping.NO_INDEX
                ? draft::derive
                : new KeptIndexes(draft, candidates(draft, source, keeping), source.rows(), rows)
                    ::derive)
        .stored(change.before(), source.rows(), change.after(), rows);
  }

  private static Collection<TreeId> candidates(
      ForestDraft draft, Placement source, Keeping keeping) {
    return keeping == Keeping.OWN_INDEXES
        ? source.indexes().values()
        : Maps.filterValues(
                draft.definitions(),
                tree ->
                    tree instanceof TreeDef.Entries index
                        && index.at() == null
                        && index.source().equals(source.rows()))
            .keySet()
            .stream()
            .toList();
  }

  /** Returns production's shadow of one table, whose rows must meet some requirements. */
  Placement shadow(
      ForestDraft draft, TableChange.Altered table, List<Reversal.Requirement> requirements) {
    Placement shadow = placed(draft, table, Keeping.OWN_INDEXES, true);
    for (Reversal.Requirement required : requirements) {
      shadow = KeptTrees.guard(shadow, placement(table.id()).rows(), required, draft);
    }
    return shadow;
  }

  /** Turns shadows into roots. Writes enforce the constraints from now on, so the guards go. */
  public Tables promote(ForestDraft draft) {
    Map<TableId, Placement> promoted = new HashMap<>();
    for (Table table : schema.tables()) {
      Placement placement = placement(table.id());
      RowMapping inPlace = placement.inPlace();
      draft.define(
          placement.rows(),
          new TreeDef.Root(table.layout(), inPlace == null ? null : InPlace.added(inPlace)));
      table.indexes().forEach(index -> follow(draft, placement, index));
      promoted.put(table.id(), new Placement(placement.rows(), placement.indexes(), List.of()));
    }
    return new Tables(schema, promoted);
  }

  /** Makes an index that was kept follow the new rows. */
  private static void follow(ForestDraft draft, Placement placement, Index index) {
    TreeId tree = placement.index(index.id());
    TreeDef wanted = Placer.entries(placement.rows(), index, UnaryOperator.identity());
    if (!draft.definition(tree).equals(wanted)) {
      draft.define(tree, wanted);
    }
  }

  /** Returns, for each of these trees, the one that holds the same in a copy of these tables. */
  public Map<TreeId, TreeId> treesIn(Tables copy) {
    return treesIn(copy, schema.tables());
  }

  /** Does the same for some of the tables. */
  public Map<TreeId, TreeId> treesIn(Tables copy, Collection<Table> some) {
    Map<TreeId, TreeId> trees = new HashMap<>();
    for (Table table : some) {
      Placement from = placement(table.id());
      Placement to = copy.placement(table.id());
      trees.put(from.rows(), to.rows());
      table.indexes().forEach(index -> trees.put(from.index(index.id()), to.index(index.id())));
    }
    return trees;
  }

  /** Returns whether a table is among these, and has one of the trees. */
  public boolean hasAny(TableId table, Set<TreeId> trees) {
    Placement placement = placements.get(table);
    return placement != null && placement.trees().stream().anyMatch(trees::contains);
  }

  public Set<TreeId> trees() {
    Set<TreeId> trees = new HashSet<>();
    placements.values().forEach(placement -> trees.addAll(placement.trees()));
    return trees;
  }

  public List<SwitchRequests.TableSize> sizes(Store store) {
    return schema.tables().stream()
        .map(table -> {
          Placement placement = placement(table.id());
          return new SwitchRequests.TableSize(
                  table.id(),
                  store.tree(placement.rows(), null).count(),
                  placement.trees().stream().mapToLong(store::diskBytes).sum())
              .withIndexes(placement.indexBytes(store));
        })
        .toList();
  }
}
