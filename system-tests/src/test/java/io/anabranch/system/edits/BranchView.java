package io.anabranch.system.edits;

import io.anabranch.model.change.RowMapping;
import io.anabranch.model.change.SchemaChange;
import io.anabranch.model.change.TableChange;
import io.anabranch.model.schema.Schema;
import io.anabranch.model.schema.Table;
import io.anabranch.model.schema.TableId;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** A branch's tables as functions of the tables of one version of production. */
final class BranchView {
  private final Map<TableId, RowMapping> mappings = new HashMap<>();
  private final Set<TableId> withLostColumns = new HashSet<>();
  private final Set<TableId> rewritten = new HashSet<>();
  private Schema production;
  private StoredRows rows = new StoredRows(Map.of());

  BranchView(Schema production) {
    this.production = production;
    production
        .tables()
        .forEach(table -> mappings.put(table.id(), RowMapping.identity(table.layout())));
  }

  /** Returns a view that later writes and merges do not reach. */
  BranchView frozen() {
    BranchView copy = new BranchView(production);
    copy.mappings.clear();
    copy.mappings.putAll(mappings);
    copy.withLostColumns.addAll(withLostColumns);
    copy.rows = rows;
    return copy;
  }

  void read(Session session) {
    rows = StoredRows.read(session, production);
  }

  Optional<Table> source(Table table) {
    return production.findTable(table.id());
  }

  boolean canBeFed() {
    return rewritten.isEmpty();
  }

  boolean hasLostColumns(Table table) {
    return withLostColumns.contains(table.id());
  }

  Fit fit(Table table) {
    return mappings.containsKey(table.id())
        ? Fit.of(rows.of(table.id()), mappings.get(table.id()), table)
        : new Fit(Map.of(), Set.of(), List.of());
  }

  void followBranch(SchemaChange edits) {
    for (TableChange edit : edits.tables()) {
      if (edit instanceof TableChange.Dropped) {
        rewritten.remove(edit.id());
      }
      mappings.computeIfPresent(
          edit.id(),
          (_, mapping) ->
              edit instanceof TableChange.Altered altered ? mapping.then(altered.rows()) : null);
    }
  }

  /**
   * Follows another branch's merge, and returns whether all that it did to this branch's tables can
   * be undone.
   */
  boolean followProduction(SchemaChange merged) {
    production = merged.applyTo(production);
    boolean undone = true;
    for (TableChange change : merged.tables()) {
      RowMapping mapping = mappings.remove(change.id());
      if (mapping != null && change instanceof TableChange.Altered altered) {
        Optional<RowMapping.Inverse> inverse = altered.rows().inverse(altered.before());
        inverse.ifPresent(back -> mappings.put(change.id(), back.rows().then(mapping)));
        inverse
            .filter(back -> !back.lost().isEmpty())
            .ifPresent(_ -> withLostColumns.add(change.id()));
        if (inverse.isEmpty()) {
          rewritten.add(change.id());
          undone = false;
        }
      }
    }
    return undone;
  }
}
