package io.anabranch.branching.verify;

import io.anabranch.base.Bytes;
import io.anabranch.branching.branch.BaseTable;
import io.anabranch.branching.branch.Branch;
import io.anabranch.branching.read.Trees;
import io.anabranch.model.change.Translator;
import io.anabranch.model.row.KeyRange;
import io.anabranch.model.schema.Table;
import io.anabranch.shard.role.TableReader;
import io.anabranch.store.StoreReader;
import io.anabranch.store.TreeReader;

/**
 * Checks one table's own writes: each own row shows in place of production's, and any other row of
 * production's shows exactly if the branch has neither written nor deleted its key.
 */
record OverlayCheck(
    Branch branch,
    Table table,
    BaseTable base,
    StoreReader store,
    Scanner scanner,
    Findings findings) {

  void run() {
    TreeReader hidden = store.tree(branch.overlay().hidden(table.id()), null);
    TreeReader own = store.tree(branch.overlay().rows().placement(table.id()).rows(), null);
    if (hidden.count() == 0 && own.count() == 0) {
      return;
    }
    Trees trees = branch.baseTrees(store);
    TableReader shown = branch.table(table.id(), store);
    Translator toBranch = new Translator(base.mapping());
    scanner.each(
        trees.open(base.sourceRows()).scan(KeyRange.ALL, false),
        source -> {
          Translator.Translated row =
              DerivationCheck.translate(toBranch, source.value()).orElse(null);
          if (row == null) {
            return;
          }
          boolean isHidden = hidden.get(row.key()) != null;
          Bytes replacement = own.get(row.key());
          if (replacement != null) {
            findings.compare(table, row.key(), replacement, shown.get(row.key()));
          } else if (isFirstClaimant(source.key(), row.key(), trees)) {
            findings.compare(table, row.key(), isHidden ? null : row.row(), shown.get(row.key()));
          }
        });
  }

  private boolean isFirstClaimant(Bytes source, Bytes key, Trees trees) {
    return base.sourceKeys(key, trees).indexOf(source) == 0;
  }
}
