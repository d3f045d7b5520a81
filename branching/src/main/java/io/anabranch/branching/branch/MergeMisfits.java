package io.anabranch.branching.branch;

import io.anabranch.base.Bytes;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.branching.read.TableMisfits;
import io.anabranch.branching.read.TableMisfits.Found;
import io.anabranch.model.change.Masking;
import io.anabranch.model.change.SchemaChange;
import io.anabranch.model.change.TableChange;
import io.anabranch.model.change.Translator;
import io.anabranch.model.schema.Hidden;
import io.anabranch.model.schema.Index;
import io.anabranch.protocol.Misfit;
import io.anabranch.shard.query.TableRules;
import io.anabranch.store.StoreReader;
import io.anabranch.store.TreeReader;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Finds those of a branch's misfits that would block its merge. The others only break what
 * production has since loosened, such as a type that gained values or a check that was dropped, or
 * share a unique value with an own row, which no merge carries.
 */
public final class MergeMisfits {
  /** Each costs a read, so the count is a lower bound past this. */
  private static final int MOST_ROWS_TRIED = 50_000;

  private MergeMisfits() {}

  /** Counts them and describes the first, given the change that the merge makes to production. */
  public static Misfit.Listing list(
      Branch branch, SchemaChange merge, StoreReader store, int limit) {
    boolean undoesNothing =
        branch.base().productionVersion() <= branch.anchor().productionVersion();
    long count = 0;
    List<Misfit> first = new ArrayList<>();
    for (TableMisfits all : branch.misfits(store, _ -> TableMisfits.Others.NONE)) {
      if (!(merge.find(all.table().id()).orElse(null) instanceof TableChange.Altered change)) {
        continue;
      }
      BaseTable base = Objects.requireNonNull(branch.base().tables().get(change.id()));
      // Trying a masked table's real rows would let a request test guesses.
      if (undoesNothing || all.table().equals(change.after()) || Masking.isIn(base.mapping())) {
        Misfit.Listing listing = TableMisfits.list(List.of(all), limit - first.size());
        count += listing.count();
        first.addAll(listing.first());
      } else if (Hidden.strip(all.source()).layout().equals(change.before().layout())) {
        List<Found> unfit = stillUnfit(all, change, all.trees().open(base.sourceRows()));
        count += unfit.size();
        unfit.stream().limit(limit - first.size()).map(all::describe).forEach(first::add);
      }
    }
    return new Misfit.Listing(count, first);
  }

  private static List<Found> stillUnfit(
      TableMisfits all, TableChange.Altered change, TreeReader sourceRows) {
    var translator = new Translator(change.rows().reading(all.source().layout()));
    var rules = new TableRules(change.after());
    List<Found> tried = new ArrayList<>();
    all.visit(found -> tried.add(found) && tried.size() < MOST_ROWS_TRIED);
    Map<Bytes, Found> unfit = new LinkedHashMap<>();
    for (Found found : tried) {
      Bytes key = found.sourceKey();
      try {
        rules.validate(translator.translate(Objects.requireNonNull(sourceRows.get(key))).row());
        if (isStillDuplicate(found, change)) {
          unfit.putIfAbsent(key, found);
        }
      } catch (SqlException e) {
        unfit.putIfAbsent(key, new Found(key, null, e.state(), e.getMessage(), null));
      }
    }
    return List.copyOf(unfit.values());
  }

  private static boolean isStillDuplicate(Found found, TableChange.Altered change) {
    Index index = found.index();
    return index == null
        ? found.state() == SqlState.UNIQUE_VIOLATION && !Translator.keepsKey(change.rows())
        : change.after().findIndex(index.id()).filter(Index::unique).isPresent();
  }
}
