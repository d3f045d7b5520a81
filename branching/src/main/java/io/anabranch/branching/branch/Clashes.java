package io.anabranch.branching.branch;

import io.anabranch.base.Bytes;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.branching.placement.Placement;
import io.anabranch.branching.read.TableMisfits;
import io.anabranch.branching.read.Trees;
import io.anabranch.model.row.EntryEncoder;
import io.anabranch.model.row.KeyCodec;
import io.anabranch.model.row.KeyRange;
import io.anabranch.model.row.RowCursor;
import io.anabranch.model.schema.Index;
import io.anabranch.model.schema.Table;
import io.anabranch.model.schema.Violation;
import io.anabranch.shard.role.TableReader;
import io.anabranch.store.StoreReader;
import io.anabranch.store.TreeId;
import io.anabranch.store.TreeReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds the production rows that show in a branch's table and share a unique value with an own row,
 * and those that an own insert hides by its serial key. No tree can hold these misfits, since
 * branches share production's trees and each has its own rows.
 */
final class Clashes {
  private final Branch branch;
  private final Overlay overlay;
  private final Table table;
  private final BaseTable base;
  private final Placement own;
  private final Trees trees;
  private final TableMisfits listed;
  private final StoreReader store;
  private final List<Index> uniques;
  private final boolean hasSerialKey;

  Clashes(Branch branch, Table table, BaseTable base, StoreReader store) {
    this.branch = branch;
    this.table = table;
    this.base = base;
    this.store = store;
    overlay = branch.overlay();
    own = overlay.rows().placement(table.id());
    trees = branch.baseTrees(store);
    listed = base.misfits(table, trees);
    uniques = table.indexes().stream().filter(Index::unique).toList();
    hasSerialKey = HiddenKeys.hasSerialKey(table);
  }

  /** Returns the number of own unique values, which is what the time of a search grows with. */
  long ownValues() {
    return uniques.stream().mapToLong(index -> live(own.index(index.id())).count()).sum()
        + (hasSerialKey ? overlay.entries(table.id(), store) : 0);
  }

  /** Returns how many more rows than own values a search may meet, since they repeat a value. */
  long duplicates() {
    return uniques.stream()
        .mapToLong(index -> trees.open(base.placement().index(index.id())).misfitCount())
        .sum();
  }

  /** Returns a value that stays equal for only as long as a search would find the same rows. */
  List<Object> fingerprint() {
    List<Object> parts = new ArrayList<>();
    parts.add(live(overlay.hidden(table.id())).digest());
    parts.add(overlay.hidden(table.id()));
    for (Index index : uniques) {
      parts.add(index);
      parts.add(live(own.index(index.id())).digest());
      parts.add(trees.open(base.placement().index(index.id())).digest());
    }
    if (base.interim() != null || base.projection() != null) {
      // A row that is set aside on each read is still in the indexes.
      base.placement().guards().forEach(guard -> parts.add(trees.open(guard.tree()).misfitCount()));
    }
    if (hasSerialKey) {
      parts.add(trees.open(base.sourceRows()).digest());
    }
    if (listed.any()) {
      // A change of any column may make a clashing row one that a tree lists, or end that.
      parts.add(trees.open(base.placement().rows()).digest());
      base.placement().trees().forEach(tree -> parts.add(trees.open(tree).misfitCount()));
    }
    if (!base.keepsKey()) {
      // Under a new key, the rows themselves decide which of production's show.
      parts.add(live(own.rows()).digest());
      parts.add(trees.open(base.placement().rows()).digest());
    }
    return parts;
  }

  /** Counts the rows that are misfits for no other reason, and keeps the first few. */
  TableMisfits.Others search(int limit) {
    var count = new AtomicLong();
    List<TableMisfits.Found> first = new ArrayList<>();
    boolean othersListed = listed.any();
    Consumer<TableMisfits.Found> note =
        found -> {
          boolean isListed =
              othersListed
                  && listed.contains(found.sourceKey(), () -> Optional.ofNullable(found.key()));
          if (!isListed && count.incrementAndGet() <= limit) {
            first.add(found);
          }
        };
    List<OwnValues> searched = new ArrayList<>();
    for (Index index : uniques) {
      search(index, searched, note);
      searched.add(
          new OwnValues(
              new EntryEncoder(table.layout(), index.parts(), index.predicate()),
              live(own.index(index.id()))));
    }
    if (hasSerialKey) {
      searchInserts(note);
    }
    return new TableMisfits.Others(count.get(), first);
  }

  private void searchInserts(Consumer<TableMisfits.Found> found) {
    TableReader production = base.reader(table, trees);
    try (RowCursor held = HiddenKeys.scan(overlay, table, store)) {
      while (held.next()) {
        if (held.value().equals(HiddenKeys.INSERTED_SERIAL) && production.get(held.key()) != null) {
          found.accept(
              new TableMisfits.Found(
                  base.sourceKeys(held.key(), trees).getFirst(),
                  held.key(),
                  SqlState.UNIQUE_VIOLATION,
                  Violation.duplicateOf(table.primaryKey().name())
                      + " with a row inserted on the branch",
                  null));
        }
      }
    }
  }

  /** Leaves out the rows that clash in an index that was searched before, so none comes twice. */
  private void search(Index index, List<OwnValues> searched, Consumer<TableMisfits.Found> found) {
    var reader = new OverlaidReader(branch, table.id(), base, store);
    var encoder = new EntryEncoder(table.layout(), index.parts(), null);
    TreeReader ownRows = live(own.rows());
    try (RowCursor mine = live(own.index(index.id())).scan(KeyRange.ALL, false);
        var production = new Holders(trees.open(base.placement().index(index.id())))) {
      while (mine.next()) {
        Bytes ownKey = mine.value();
        byte[] entry = mine.key().array();
        Bytes value = Bytes.wrap(Arrays.copyOf(entry, entry.length - ownKey.length()));
        if (!production.skipTo(value)
            || Objects.requireNonNull(
                    encoder.encode(ownKey, Objects.requireNonNull(ownRows.get(ownKey))))
                .hasNull()) {
          continue;
        }
        production.take(
            value,
            key -> {
              Bytes row = reader.showsProductionAt(key) ? reader.productionRow(key) : null;
              if (row != null && searched.stream().noneMatch(values -> values.clashWith(row))) {
                found.accept(
                    new TableMisfits.Found(
                        base.sourceKeys(key, trees).getFirst(),
                        key,
                        SqlState.UNIQUE_VIOLATION,
                        Violation.duplicateOf(index.name()) + " with a row written on the branch",
                        index));
              }
            });
      }
    }
  }

  /** The values that the own rows have in one unique index. */
  private record OwnValues(EntryEncoder encoder, TreeReader entries) {
    boolean clashWith(Bytes row) {
      EntryEncoder.Entry entry;
      try {
        entry = encoder.encode(Bytes.EMPTY, row);
      } catch (SqlException _) {
        // A row on which the expression fails is not in the index.
        return false;
      }
      if (entry == null || entry.hasNull()) {
        return false;
      }
      try (RowCursor same = entries.scan(KeyCodec.startingWith(entry.bytes()), false)) {
        return same.next();
      }
    }
  }

  private TreeReader live(TreeId tree) {
    return store.tree(tree, null);
  }

  /** Looks up rising values in an index, by steps while they are close and by seeks otherwise. */
  private static final class Holders implements AutoCloseable {
    private static final int STEPS_PER_SEEK = 8;
    private final TreeReader index;
    private RowCursor cursor;

    /** It starts below all values. A read in the constructor could miss, and leave it open. */
    private @Nullable Bytes entry = Bytes.EMPTY;

    Holders(TreeReader index) {
      this.index = index;
      cursor = index.scan(KeyRange.ALL, false);
    }

    /** Passes all lower values, and returns whether a row holds this one. */
    boolean skipTo(Bytes value) {
      for (int steps = 0; entry != null && entry.compareTo(value) < 0; steps++) {
        if (steps == STEPS_PER_SEEK) {
          RowCursor passed = cursor;
          cursor = index.scan(new KeyRange(value, null), false);
          passed.close();
        }
        step();
      }
      return isAt(value);
    }

    /** Gives out the keys of the rows that hold the value just skipped to. */
    void take(Bytes value, Consumer<Bytes> keys) {
      for (; isAt(value); step()) {
        keys.accept(cursor.value());
      }
    }

    private boolean isAt(Bytes value) {
      Bytes end = KeyCodec.startingWith(value).to();
      return entry != null
          && entry.compareTo(value) >= 0
          && (end == null || entry.compareTo(end) < 0);
    }

    private void step() {
      entry = cursor.next() ? cursor.key() : null;
    }

    @Override
    public void close() {
      cursor.close();
    }
  }
}
