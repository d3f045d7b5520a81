package io.anabranch.branching.branch;

import io.anabranch.base.Bytes;
import io.anabranch.model.change.UnprovenKeys;
import io.anabranch.model.schema.Reference;
import io.anabranch.model.schema.Table;
import io.anabranch.protocol.Misfit;
import io.anabranch.shard.keys.OrphanScan;
import io.anabranch.shard.role.TableReader;
import io.anabranch.store.StoreReader;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Finds production's rows that break a foreign key which a branch adds, validates or gives new
 * values. No tree lists them, so each search reads the child table, and only so far.
 */
public final class FedOrphans {
  /** It takes a few seconds. */
  public static final int ROWS_FOR_A_LISTING = 2_000_000;

  /** A review is repeated often, and waits a second for its answer. */
  public static final int ROWS_FOR_A_REVIEW = 100_000;

  private FedOrphans() {}

  /** Returns a branch's other misfits with the orphans among about so many rows. */
  public static Misfit.Listing addTo(
      Misfit.Listing others, Branch branch, StoreReader store, int limit, int mostRows) {
    List<Reference> keys =
        UnprovenKeys.of(branch.schema(), branch.anchor().edits()).stream()
            .filter(key -> branch.base().tables().containsKey(key.child().id()))
            .toList();
    long count = others.count();
    List<Misfit> first = new ArrayList<>(others.first());
    for (Reference key : keys) {
      var scan = new OrphanScan(key);
      while (scan.hasMore() && scan.rowsRead() < mostRows / keys.size()) {
        List<Bytes> orphans =
            scan.slice(
                Objects.requireNonNull(fedRows(branch, key.child(), store)),
                fedRows(branch, key.parent(), store));
        count += orphans.size();
        orphans.stream().limit(limit - first.size()).map(scan.link()::misfit).forEach(first::add);
      }
    }
    return new Misfit.Listing(count, first);
  }

  /** Returns null for a new table, which a merge brings without its rows. */
  private static @Nullable TableReader fedRows(Branch branch, Table table, StoreReader store) {
    BaseTable base = branch.base().tables().get(table.id());
    return base == null ? null : base.reader(table, branch.baseTrees(store));
  }
}
