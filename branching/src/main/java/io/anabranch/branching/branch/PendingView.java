package io.anabranch.branching.branch;

import io.anabranch.base.Bytes;
import io.anabranch.base.SqlState;
import io.anabranch.branching.read.PlacedReader;
import io.anabranch.branching.read.TableMisfits;
import io.anabranch.branching.read.Trees;
import io.anabranch.model.change.RowMapping;
import io.anabranch.model.change.TableChange;
import io.anabranch.model.change.Translator;
import io.anabranch.model.row.EntryEncoder;
import io.anabranch.model.row.KeyCodec;
import io.anabranch.model.row.KeyRange;
import io.anabranch.model.row.RowCursor;
import io.anabranch.model.schema.Index;
import io.anabranch.model.schema.Table;
import io.anabranch.model.schema.TableId;
import io.anabranch.protocol.Misfit;
import io.anabranch.shard.role.TableReader;
import io.anabranch.store.StoreReader;
import io.anabranch.store.TreeReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Predicate;

/**
 * A branch as its pending switch will leave it, and the rows that stop the switch. As in
 * PostgreSQL, those are rows that users can see and that do not fit. A production row that the
 * branch has replaced, or that is a misfit already, stops nothing.
 */
final class PendingView {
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

  /** The swap translates the hidden keys to a new production key; until then it is done here. */
  private OverlaidReader overlaid(TableId table, BaseTable after) {
    RowMapping newKey = pending.newKeys().get(table);
    Set<Bytes> rekeyed = newKey == null ? null : HiddenKeys.translate(branch, table, newKey, store);
    return new OverlaidReader(table, pending.overlay(), after, trees, store, rekeyed);
  }

  /** Lists the first misfits. The count stops at the limit too. */
  Misfit.Listing misfits(int limit) {
    List<Misfit> found = new ArrayList<>();
    Predicate<Misfit> report = misfit -> found.add(misfit) && found.size() < limit;
    for (TableChange change : pending.change().tables()) {
      if (found.isEmpty() && change instanceof TableChange.Altered altered) {
        search(altered, report);
      }
    }
    return new Misfit.Listing(found.size(), found);
  }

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
    if (own.any() || after == null) {
      own.visit(misfit -> report.test(own.describe(misfit)));
      return;
    }
    OverlaidReader reader = overlaid(table.id(), after);
    TableMisfits production = after.misfits(table, trees);
    if (production.any()) {
      Predicate<Bytes> known = knownMisfits(change.before());
      production.visit(misfit ->
          known.test(misfit.sourceKey())
              || !shows(misfit, table, reader)
              || report.test(production.describe(misfit)));
    }
    searchCollisions(change, reader, report);
  }

  private Predicate<Bytes> knownMisfits(Table before) {
    BaseTable present = branch.base().tables().get(before.id());
    if (present == null) {
      return _ -> false;
    }
    Trees presentTrees = branch.baseTrees(store);
    TableMisfits misfits = present.misfits(before, presentTrees);
    if (!misfits.any()) {
      return _ -> false;
    }
    if (present.placement().rows().equals(present.sourceRows())) {
      // The rows are production's own, so each has its key there, even one that cannot be
      // converted.
      return key -> misfits.contains(key, () -> Optional.of(key));
    }
    TreeReader sourceRows = presentTrees.open(present.sourceRows());
    Translator translator = new Translator(present.mapping());
    return key ->
        misfits.contains(
            key,
            () ->
                Optional.ofNullable(sourceRows.get(key))
                    .map(row -> translator.translate(row).key()));
  }

  private static boolean shows(TableMisfits.Found misfit, Table table, OverlaidReader reader) {
    if (reader.hidesSource(misfit.sourceKey())) {
      return false;
    }
    Index index = misfit.index();
    Bytes row = misfit.key() == null ? null : reader.productionRow(misfit.key());
    return index == null
        || (row != null
            && isDuplicate(
                reader, index, encoder(table, index), Objects.requireNonNull(misfit.key()), row));
  }

  /** Finds own rows that share a new key, or a new unique value, with a production row. */
  private void searchCollisions(
      TableChange.Altered change, OverlaidReader reader, Predicate<Misfit> report) {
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
                    TableMisfits.keyParts(table, rows.key()),
                    SqlState.UNIQUE_VIOLATION,
                    TableMisfits.duplicate(broken.get())))) {
          return;
        }
      }
    }
  }

  /** Tells whether an own row shared its value in a unique index before the switch too. */
  private BiPredicate<Index, Bytes> knownDuplicates(Table before) {
    TableReader present =
        OverlaidReader.open(
            before.id(), branch.overlay(), branch.base(), branch.baseTrees(store), store);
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
