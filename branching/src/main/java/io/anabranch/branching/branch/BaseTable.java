package io.anabranch.branching.branch;

import io.anabranch.base.Bytes;
import io.anabranch.branching.placement.Placement;
import io.anabranch.branching.read.PlacedReader;
import io.anabranch.branching.read.TableMisfits;
import io.anabranch.branching.read.Trees;
import io.anabranch.model.change.RowMapping;
import io.anabranch.model.change.Translator;
import io.anabranch.model.schema.Table;
import io.anabranch.store.TreeId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Production's rows of one table, in a branch's schema.
 *
 * @param source production's table at the version that these rows come from
 * @param mapping from the source's rows to the branch's
 * @param projection what runs on each read, if the rows tree is not in the branch's layout
 */
public record BaseTable(
    Table source,
    TreeId sourceRows,
    RowMapping mapping,
    @Nullable RowMapping projection,
    Placement placement) {
  public PlacedReader reader(Table table, Trees trees) {
    return new PlacedReader(table, placement, trees, projection);
  }

  public TableMisfits misfits(Table table, Trees trees) {
    return new TableMisfits(source, table, placement, keepsKey(), trees);
  }

  public boolean keepsKey() {
    return Translator.keepsKey(mapping);
  }

  /** Returns the keys of the production rows that have, or would have, this key on the branch. */
  public List<Bytes> sourceKeys(Bytes key, Trees trees) {
    return keepsKey() ? List.of(key) : trees.open(placement.rows()).sourceKeys(key);
  }
}
