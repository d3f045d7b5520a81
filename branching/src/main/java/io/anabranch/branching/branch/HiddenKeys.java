package io.anabranch.branching.branch;

import io.anabranch.base.Bytes;
import io.anabranch.base.SqlException;
import io.anabranch.model.change.RowMapping;
import io.anabranch.model.change.TableChange;
import io.anabranch.model.change.Translator;
import io.anabranch.model.row.KeyRange;
import io.anabranch.model.row.MappedCursor;
import io.anabranch.model.row.RowCursor;
import io.anabranch.model.schema.TableId;
import io.anabranch.store.StoreReader;
import io.anabranch.store.TreeId;
import io.anabranch.store.TreeReader;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;

/** Keeps a branch's replaced and deleted rows hidden when production's key for them changes. */
final class HiddenKeys {
  private HiddenKeys() {}

  /** Returns the mappings of the tables whose keys production changed between two bases. */
  static Map<TableId, RowMapping> newKeys(History history, Base before, Base after) {
    Map<TableId, RowMapping> mappings = new HashMap<>();
    if (before.productionVersion() < after.productionVersion()) {
      for (TableChange change :
          history.between(before.productionVersion(), after.productionVersion()).tables()) {
        if (before.tables().containsKey(change.id())
            && change instanceof TableChange.Altered altered
            && !altered.rows().keepsKey()) {
          mappings.put(change.id(), altered.rows());
        }
      }
    }
    return mappings;
  }

  static void carryOver(ChangeContext context, Branch before, Branch after) {
    newKeys(context.history(), before.base(), after.base())
        .forEach((table, mapping) -> {
          TreeId hidden = after.overlay().hidden().get(table);
          if (hidden != null) {
            // Both cursors are opened before the first write, so both give the old keys.
            try (RowCursor keys = context.store().tree(hidden, null).scan(KeyRange.ALL, false);
                RowCursor translated = translating(before, table, mapping, context.store())) {
              while (keys.next()) {
                context.batch().write(hidden, keys.key(), keys.value(), null);
              }
              while (translated.next()) {
                Branch.hide(context.batch(), hidden, translated.value());
              }
            }
          }
        });
  }

  /** Returns the keys that a table's hidden rows have after a change in production. */
  static Set<Bytes> translate(Branch branch, TableId table, RowMapping mapping, StoreReader store) {
    Set<Bytes> newKeys = new HashSet<>();
    try (RowCursor keys = translating(branch, table, mapping, store)) {
      while (keys.next()) {
        newKeys.add(keys.value());
      }
    }
    return newKeys;
  }

  /** Returns a cursor over the hidden keys whose values are their new keys. */
  private static RowCursor translating(
      Branch branch, TableId table, RowMapping mapping, StoreReader store) {
    BaseTable base = Objects.requireNonNull(branch.base().tables().get(table));
    TreeReader oldRows = branch.baseTrees(store).open(base.sourceRows());
    Translator translator = new Translator(mapping.reading(base.source().layout()));
    return new MappedCursor(
        store.tree(branch.overlay().hidden(table), null).scan(KeyRange.ALL, false),
        hidden ->
            Optional.ofNullable(oldRows.get(hidden.key()))
                .flatMap(row -> newKey(translator, row))
                .orElse(null));
  }

  /**
   * A row that does not translate was fixed or deleted before production's swap, under an unknown
   * key.
   */
  private static Optional<Bytes> newKey(Translator translator, Bytes row) {
    try {
      return Optional.of(translator.translate(row).key());
    } catch (SqlException _) {
      return Optional.empty();
    }
  }
}
