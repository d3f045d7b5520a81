package io.anabranch.branching.branch;

import io.anabranch.base.Bytes;
import io.anabranch.branching.read.TableMisfits;
import io.anabranch.branching.read.Trees;
import io.anabranch.model.change.UnprovenKeys;
import io.anabranch.model.schema.ForeignKey;
import io.anabranch.model.schema.Reference;
import io.anabranch.model.schema.Table;
import io.anabranch.model.schema.TableId;
import io.anabranch.protocol.Misfit;
import io.anabranch.shard.keys.OrphanScan;
import io.anabranch.shard.role.TableReader;
import io.anabranch.store.StoreReader;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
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

  /**
   * Returns a branch's other misfits with the orphans among about so many rows. Each row counts
   * once.
   *
   * @param seeded gives the values that seed rows offer, which merge with the key
   */
  public static Misfit.Listing addTo(
      Misfit.Listing others,
      Branch branch,
      StoreReader store,
      int limit,
      Function<ForeignKey, Set<Bytes>> seeded,
      int mostRows) {
    List<Reference> keys =
        UnprovenKeys.of(branch.schema(), branch.anchor().edits()).stream()
            .filter(key -> branch.base().tables().containsKey(key.child().id()))
            .sorted(Comparator.comparingLong(key -> key.child().id().value()))
            .toList();
    long count = others.count();
    List<Misfit> first = new ArrayList<>(others.first());
    List<Predicate<Bytes>> counted = new ArrayList<>();
    TableId child = null;
    for (Reference key : keys) {
      if (!key.child().id().equals(child)) {
        child = key.child().id();
        counted.clear();
        if (others.count() > 0) {
          counted.add(inTrees(branch, key.child(), store));
        }
      }
      var scan = new OrphanScan(key, seeded.apply(key.key()));
      TableReader children = Objects.requireNonNull(fedRows(branch, key.child(), store));
      TableReader parents = fedRows(branch, key.parent(), store);
      while (scan.hasMore() && scan.rowsRead() < mostRows / keys.size()) {
        List<Bytes> orphans =
            scan.slice(children, parents).stream()
                .filter(row -> counted.stream().noneMatch(test -> test.test(row)))
                .toList();
        count += orphans.size();
        orphans.stream().limit(limit - first.size()).map(scan.link()::misfit).forEach(first::add);
      }
      counted.add(row -> scan.isOrphan(children.get(row), parents));
    }
    return new Misfit.Listing(count, first);
  }

  private static Predicate<Bytes> inTrees(Branch branch, Table table, StoreReader store) {
    BaseTable base = Objects.requireNonNull(branch.base().tables().get(table.id()));
    Trees trees = branch.baseTrees(store);
    TableMisfits misfits = base.misfits(table, trees);
    return misfits.any()
        ? row -> misfits.contains(base.sourceKeys(row, trees).getFirst(), () -> Optional.of(row))
        : _ -> false;
  }

  /** Returns null for a new table, which a merge brings with seed rows alone. */
  private static @Nullable TableReader fedRows(Branch branch, Table table, StoreReader store) {
    BaseTable base = branch.base().tables().get(table.id());
    return base == null ? null : base.reader(table, branch.baseTrees(store));
  }
}
