package io.anabranch.branching.branch;

import io.anabranch.base.Bytes;
import io.anabranch.base.SqlState;
import io.anabranch.branching.read.PlacedReader;
import io.anabranch.branching.read.TableMisfits;
import io.anabranch.branching.read.Trees;
import io.anabranch.model.change.TableChange;
import io.anabranch.model.change.Translator;
import io.anabranch.model.row.EntryEncoder;
import io.anabranch.model.row.KeyCodec;
import io.anabranch.model.row.KeyRange;
import io.anabranch.model.row.RowCursor;
import io.anabranch.model.schema.Column;
import io.anabranch.model.schema.Index;
import io.anabranch.model.schema.Table;
import io.anabranch.model.schema.TableId;
import io.anabranch.model.schema.Violation;
import io.anabranch.protocol.Misfit;
import io.anabranch.shard.role.TableReader;
import io.anabranch.store.StoreReader;
import io.anabranch.store.TreeReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * A branch as its pending switch will leave it, and the rows that stop the switch. As in
 * PostgreSQL, those are rows that users can see and that do not fit. A production row that the
 * branch has replaced stops nothing, and neither does a misfit that it is already.
 */
final class PendingView {
  private static final Misfit UNPLANNED =
      new Misfit(
          "",
          List.of(),
          SqlState.STATEMENT_TOO_COMPLEX,
          "the branch's schema could not be computed from production's rows, since its conversions"
              + " and those of later merges add up to too large an expression, or its"
              + " primary key needs a column that production has dropped; rebase the branch first");

  private final Branch branch;
  private final Branch.Pending pending;
  private final Base base;
  private final Trees trees;
  private final StoreReader store;

  PendingView(Branch branch, StoreReader store) {
    this.branch = branch;
    this.store = store;
    pending = Objects.requireNonNull(branch.pending(), "no switch is under way");
    base = Objects.requireNonNull(pending.base(), "the switch is not planned yet");
    trees = pending.live() ? Trees.live(store) : branch.baseTrees(store);
  }

  TableReader table(TableId table) {
    BaseTable after = base.tables().get(table);
    return after == null
        ? PlacedReader.of(pending.overlay().rows(), table, store)
        : overlaid(table, after);
  }

  private OverlaidReader overlaid(TableId table, BaseTable after) {
    return new OverlaidReader(table, pending.overlay(), after, trees, store);
  }

  /** Lists the first misfits, each once. The count stops at the limit too. */
  Misfit.Listing misfits(int limit) {
    if (pending.isRefused()) {
      return new Misfit.Listing(1, List.of(UNPLANNED));
    }
    for (Table table : branch.rekeyedTables()) {
      if (HiddenKeys.hideRows(branch, table, store)) {
        return new Misfit.Listing(1, List.of(Misfit.ofHiddenRows(table.name())));
      }
    }
    List<Misfit> found = new ArrayList<>();
    for (TableChange change : pending.change().tables()) {
      if (found.size() < limit && change instanceof TableChange.Altered altered) {
        Set<List<Misfit.KeyPart>> rows = new HashSet<>();
        search(
            altered,
            misfit -> {
              if (found.size() < limit && rows.add(misfit.key())) {
                found.add(misfit);
              }
              return found.size() < limit;
            });
      }
    }
    return new Misfit.Listing(found.size(), found);
  }

  /** Reports a row for each rule that it breaks, for as long as more are wanted. */
  private void search(TableChange.Altered change, Predicate<Misfit> report) {
    Table table = change.after();
    TableMisfits own =
        new TableMisfits(
            change.before(),
            table,
            pending.overlay().rows().placement(table.id()),
            Translator.keepsKey(change.rows()),
            Trees.live(store));
    BaseTable after = base.tables().get(table.id());
    var stopped = new AtomicBoolean();
    Set<Bytes> ownMisfits = new HashSet<>();
    if (own.any()) {
      // Updates make own rows of production's rows that share a unique value.
      BiPredicate<Index, Bytes> known = knownDuplicates(change.before());
      own.visit(misfit -> {
        if (misfit.index() == null || !known.test(misfit.index(), misfit.sourceKey())) {
          Optional.ofNullable(misfit.key()).ifPresent(ownMisfits::add);
          stopped.set(!report.test(own.describe(misfit)));
        }
        return !stopped.get();
      });
    }
    if (stopped.get() || after == null) {
      return;
    }
    OverlaidReader reader = overlaid(table.id(), after);
    TableMisfits production = after.misfits(table, trees);
    if (production.any()) {
      Predicate<TableMisfits.Found> known = knownMisfits(change, after);
      Function<Bytes, Optional<Bytes>> keys = BaseTable.keysBy(after.mapping());
      production.visit(misfit ->
          known.test(misfit)
              || !shows(misfit, table, reader, keys)
              || report.test(production.describe(misfit)));
    }
    searchCollisions(change, reader, ownMisfits, report);
  }

  /** A misfit that shows must fit what the switch adds, like any other row that shows. */
  private Predicate<TableMisfits.Found> knownMisfits(TableChange.Altered change, BaseTable after) {
    Table before = change.before();
    BaseTable present = branch.base().tables().get(before.id());
    if (present == null) {
      return _ -> false;
    }
    Trees presentTrees = branch.baseTrees(store);
    TableMisfits misfits = present.misfits(before, presentTrees);
    if (!misfits.any()) {
      return _ -> false;
    }
    TreeReader sourceRows = presentTrees.open(present.sourceRows());
    Function<Bytes, Optional<Bytes>> keys = BaseTable.keysBy(present.mapping());
    // Where the rows are production's own, each has its key there, even one that cannot be
    // converted.
    Function<Bytes, Optional<Bytes>> keyOf =
        present.placement().rows().equals(present.sourceRows())
            ? Optional::of
            : source -> Optional.ofNullable(sourceRows.get(source)).flatMap(keys);
    TreeReader storedRows = presentTrees.open(present.placement().rows());
    TableReader shownBefore = present.ownReader(before, presentTrees);
    TableReader shownAfter = after.ownReader(change.after(), trees);
    return misfit -> {
      Bytes source = misfit.sourceKey();
      if (!misfits.contains(source, () -> keyOf.apply(source))) {
        return false;
      }
      boolean showed =
          !storedRows.isMisfit(source) && keyOf.apply(source).map(shownBefore::get).isPresent();
      return !showed
          || (misfit.key() != null
              && shownAfter.get(misfit.key()) != null
              && !breaksNewRule(misfit, change));
    };
  }

  private static boolean breaksNewRule(TableMisfits.Found misfit, TableChange.Altered change) {
    Table before = change.before();
    Table after = change.after();
    if (misfit.index() != null) {
      return before.findIndex(misfit.index().id()).isEmpty();
    }
    return Stream.concat(
            after.columns().stream()
                .filter(column -> before.findColumn(column.id()).filter(Column::notNull).isEmpty())
                .map(column -> Violation.byOldRow(after, column).message()),
            after.validChecks().stream()
                .filter(
                    check -> before.validChecks().stream().noneMatch(old -> old.id() == check.id()))
                .map(check -> Violation.byOldRow(after, check).message()))
        .anyMatch(misfit.reason()::equals);
  }

  private static boolean shows(
      TableMisfits.Found misfit,
      Table table,
      OverlaidReader reader,
      Function<Bytes, Optional<Bytes>> keyOfSourceRow) {
    // Of rows that collide on the key only one can show, even if the branch has deleted it.
    if (misfit.key() == null && misfit.state() == SqlState.UNIQUE_VIOLATION) {
      return true;
    }
    Optional<Bytes> key =
        Optional.ofNullable(misfit.key())
            .or(() ->
                Optional.ofNullable(reader.sourceRow(misfit.sourceKey())).flatMap(keyOfSourceRow));
    if (key.isPresent() && !reader.showsProductionAt(key.get())) {
      return false;
    }
    Index index = misfit.index();
    Bytes row = misfit.key() == null ? null : reader.productionRow(misfit.key());
    return index == null
        || (row != null
            && isDuplicate(
                reader, index, encoder(table, index), Objects.requireNonNull(misfit.key()), row));
  }

  /**
   * Finds own rows that share a new key, or a new unique value, with a production row.
   *
   * @param reported the keys of own rows that are misfits already, and may have no such value
   */
  private void searchCollisions(
      TableChange.Altered change,
      OverlaidReader reader,
      Set<Bytes> reported,
      Predicate<Misfit> report) {
    Table table = change.after();
    boolean newKey = !Translator.keepsKey(change.rows());
    boolean sameRows = change.rows().isIdentity();
    Map<Index, EntryEncoder> uniques = new LinkedHashMap<>();
    table.indexes().stream()
        .filter(index -> index.unique() && !(sameRows && change.before().indexes().contains(index)))
        .forEach(index -> uniques.put(index, encoder(table, index)));
    if (!newKey && uniques.isEmpty()) {
      return;
    }
    BiPredicate<Index, Bytes> known = newKey ? (_, _) -> false : knownDuplicates(change.before());
    try (RowCursor rows =
        PlacedReader.of(pending.overlay().rows(), table.id(), store).scan(KeyRange.ALL, false)) {
      while (rows.next()) {
        if (reported.contains(rows.key())) {
          continue;
        }
        Optional<String> broken =
            newKey && reader.productionRow(rows.key()) != null
                ? Optional.of(table.primaryKey().name())
                : uniques.entrySet().stream()
                    .filter(unique ->
                        isDuplicate(
                            reader, unique.getKey(), unique.getValue(), rows.key(), rows.value()))
                    .filter(unique -> !known.test(unique.getKey(), rows.key()))
                    .map(unique -> unique.getKey().name())
                    .findFirst();
        if (broken.isPresent()
            && !report.test(
                new Misfit(
                    table.name(),
                    Misfit.keyOf(table, rows.key()),
                    SqlState.UNIQUE_VIOLATION,
                    Violation.duplicateOf(broken.get())))) {
          return;
        }
      }
    }
  }

  /** Tells whether an own row shared its value in a unique index before the switch too. */
  private BiPredicate<Index, Bytes> knownDuplicates(Table before) {
    TableReader present = branch.table(before.id(), store);
    return (next, key) -> {
      Bytes row = present.get(key);
      return row != null
          && before.indexes().stream()
              .filter(index -> index.unique() && index.id().equals(next.id()))
              .anyMatch(index -> isDuplicate(present, index, encoder(before, index), key, row));
    };
  }

  private static boolean isDuplicate(
      TableReader reader, Index index, EntryEncoder encoder, Bytes key, Bytes row) {
    EntryEncoder.Entry entry = encoder.encode(key, row);
    if (entry == null || entry.hasNull()) {
      return false;
    }
    try (RowCursor same =
        reader.scanIndex(
            index.id(),
            KeyCodec.startingWith(
                Bytes.wrap(Arrays.copyOf(entry.bytes().array(), entry.prefixLength()))),
            false)) {
      int rows = 0;
      while (rows < 2 && same.next()) {
        rows++;
      }
      return rows == 2;
    }
  }

  private static EntryEncoder encoder(Table table, Index index) {
    return new EntryEncoder(table.layout(), index.parts(), index.predicate());
  }
}
