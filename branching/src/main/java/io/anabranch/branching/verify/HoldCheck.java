package io.anabranch.branching.verify;

import io.anabranch.base.Bytes;
import io.anabranch.branching.branch.BaseTable;
import io.anabranch.branching.branch.Branch;
import io.anabranch.branching.branch.HoldTree;
import io.anabranch.branching.read.Trees;
import io.anabranch.model.change.RowMapping;
import io.anabranch.model.change.Translator;
import io.anabranch.model.row.KeyRange;
import io.anabranch.model.schema.Table;
import io.anabranch.protocol.BranchRequests;
import io.anabranch.shard.role.TableReader;
import io.anabranch.store.StoreReader;
import io.anabranch.store.TreeReader;
import java.util.Optional;

/**
 * Checks the own writes' hold on one table: each own row shows and holds its key, and a row of
 * production's shows exactly if the branch has neither replaced nor deleted it.
 *
 * @param identity how a production row gives the key by which it is hidden
 */
record HoldCheck(
    Branch branch,
    Table table,
    BaseTable base,
    RowMapping identity,
    StoreReader store,
    Scanner scanner,
    Findings findings) {

  void run() {
    HoldTree.Reader hidden = branch.holds(table.id()).open(store);
    TreeReader own = store.tree(branch.overlay().rows().placement(table.id()).rows(), null);
    if (!hidden.mayHold() && own.count() == 0) {
      return;
    }
    Trees trees = branch.baseTrees(store);
    TableReader shown = branch.table(table.id(), store);
    boolean hidesOwnKeys = branch.overlay().identity(table.id(), base).isOwnKey();
    Translator toBranch = new Translator(base.mapping());
    Translator toIdentity = new Translator(identity);
    scanner.each(
        trees.open(base.sourceRows()).scan(KeyRange.ALL, false),
        source -> {
          Translator.Translated row =
              DerivationCheck.translate(toBranch, source.value()).orElse(null);
          if (row == null) {
            return;
          }
          boolean isHidden =
              DerivationCheck.translate(toIdentity, source.value())
                  // Only the branch's own types may hold the key, as with a value added to an enum.
                  .or(() -> Optional.of(row).filter(_ -> hidesOwnKeys))
                  .map(named -> hidden.get(named.key()))
                  .isPresent();
          Bytes replacement = own.get(row.key());
          if (replacement != null && hidesOwnKeys && !isHidden) {
            findings.add(table, row.key(), BranchRequests.Difference.Kind.EXTRA);
          } else if (replacement != null) {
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
