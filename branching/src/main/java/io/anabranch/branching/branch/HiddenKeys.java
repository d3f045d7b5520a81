package io.anabranch.branching.branch;

import io.anabranch.base.Bytes;
import io.anabranch.base.SqlException;
import io.anabranch.model.change.TableChange;
import io.anabranch.model.change.Translator;
import io.anabranch.model.row.KeyRange;
import io.anabranch.model.row.RowCursor;
import io.anabranch.store.TreeId;
import io.anabranch.store.TreeReader;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Keeps a branch's replaced and deleted rows hidden when production's key for them changes. */
final class HiddenKeys {
  private HiddenKeys() {}

  static void carryOver(Workbench bench, Branch before, Branch after) {
    long from = before.base().productionVersion();
    long to = after.base().productionVersion();
    if (from >= to) {
      return;
    }
    for (TableChange change : bench.history().between(from, to).tables()) {
      BaseTable base = before.base().tables().get(change.id());
      TreeId hidden = after.overlay().hidden().get(change.id());
      if (base != null
          && hidden != null
          && change instanceof TableChange.Altered altered
          && !altered.rows().keepsKey()) {
        rekey(
            bench,
            hidden,
            before.baseTrees(bench.store()).open(base.sourceRows()),
            new Translator(altered.rows()));
      }
    }
  }

  private static void rekey(
      Workbench bench, TreeId hidden, TreeReader oldRows, Translator translator) {
    List<Bytes> newKeys = new ArrayList<>();
    try (RowCursor keys = bench.store().tree(hidden, null).scan(KeyRange.ALL, false)) {
      while (keys.next()) {
        bench.batch().write(hidden, keys.key(), keys.value(), null);
        Bytes row = oldRows.get(keys.key());
        if (row != null) {
          newKey(translator, row).ifPresent(newKeys::add);
        }
      }
    }
    newKeys.forEach(key -> Branch.hide(bench.batch(), hidden, key));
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
