package io.anabranch.branching.branch;

import io.anabranch.base.Bytes;
import io.anabranch.base.Shared;
import io.anabranch.base.SqlException;
import io.anabranch.base.Wire;
import io.anabranch.branching.placement.Placement;
import io.anabranch.branching.read.PlacedReader;
import io.anabranch.branching.read.TableMisfits;
import io.anabranch.branching.read.Trees;
import io.anabranch.model.change.RowMapping;
import io.anabranch.model.change.Translator;
import io.anabranch.model.schema.IndexId;
import io.anabranch.model.schema.Table;
import io.anabranch.store.StoreReader;
import io.anabranch.store.TreeId;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Production's rows of one table, in a branch's schema.
 *
 * @param source production's table at the version that these rows come from
 * @param mapping from the source's rows to the branch's
 * @param projection what runs on each read, if the rows tree is not in the branch's layout
 * @param interim null once every replica must have the built table
 */
@Shared
public record BaseTable(
    Table source,
    TreeId sourceRows,
    RowMapping mapping,
    @Nullable RowMapping projection,
    Placement placement,
    @Nullable Interim interim) {
  /**
   * Marks a table that only answers until it is built. It has the built table's rows and misfits
   * and all its unique indexes, but may lack other indexes.
   *
   * @param target the table that is being built, or null while that is put off
   */
  public record Interim(@Nullable BaseTable target) {}

  /** Every shard works out the same mappings for every branch, so they keep one copy. */
  public BaseTable(
      Table source,
      TreeId sourceRows,
      RowMapping mapping,
      @Nullable RowMapping projection,
      Placement placement) {
    this(
        source,
        sourceRows,
        Wire.shared(RowMapping.class, mapping),
        projection == null ? null : Wire.shared(RowMapping.class, projection),
        placement,
        null);
  }

  /** Returns an interim table for this one. */
  BaseTable interim(@Nullable RowMapping onRead, Placement trees) {
    return new BaseTable(source, sourceRows, mapping, onRead, trees, new Interim(null));
  }

  /** Says what is being built for an interim table. A built one stays as it is. */
  BaseTable building(Function<BaseTable, @Nullable BaseTable> target) {
    return interim == null
        ? this
        : new BaseTable(
            source, sourceRows, mapping, projection, placement, new Interim(target.apply(this)));
  }

  /** Returns this table with readers that give its rows as they are stored. */
  BaseTable untranslated() {
    return new BaseTable(
        source,
        sourceRows,
        mapping,
        null,
        placement,
        interim == null ? null : new Interim(target().map(BaseTable::untranslated).orElse(null)));
  }

  Optional<BaseTable> target() {
    return Optional.ofNullable(interim == null ? null : interim.target());
  }

  /** Returns the built table, if this replica has all of it. */
  public Optional<BaseTable> built(Trees trees) {
    return interim == null
        ? Optional.of(this)
        : target().filter(built -> built.placement.trees().stream().allMatch(trees::isComplete));
  }

  boolean isAbsent(StoreReader store) {
    Set<TreeId> absent = store.absentTrees();
    return !absent.isEmpty()
        && (absent.contains(sourceRows) || placement.trees().stream().anyMatch(absent::contains));
  }

  boolean hasSameRowsAs(BaseTable other) {
    return source.equals(other.source)
        && sourceRows.equals(other.sourceRows)
        && mapping.equals(other.mapping);
  }

  /** Returns whether it reads a copy, and not production's own rows. */
  boolean storesRows() {
    return !placement.rows().equals(sourceRows);
  }

  boolean hasIndex(IndexId index) {
    return placement.indexes().containsKey(index);
  }

  /** Returns this table or its target, whichever can answer from an index on this replica. */
  Optional<BaseTable> withIndex(IndexId index, Trees trees) {
    return target()
        .filter(built -> trees.isComplete(built.placement.index(index)))
        .or(() -> Optional.of(this).filter(table -> table.hasIndex(index)));
  }

  /** Reads the built rows as soon as this replica has them. */
  public PlacedReader reader(Table table, Trees trees) {
    BaseTable best =
        target().filter(built -> trees.isComplete(built.placement.rows())).orElse(this);
    return best.ownReader(table, trees);
  }

  public PlacedReader ownReader(Table table, Trees trees) {
    return new PlacedReader(table, placement, trees, projection);
  }

  public TableMisfits misfits(Table table, Trees trees) {
    return new TableMisfits(source, table, placement, keepsKey(), trees);
  }

  /** Returns a function from a row to its key after a mapping, even if other values fail. */
  public static Function<Bytes, Optional<Bytes>> keysBy(RowMapping mapping) {
    var translator =
        new Translator(mapping.tryThen(RowMapping.keyOf(mapping.to())).orElse(mapping));
    return row -> {
      try {
        return Optional.of(translator.translate(row).key());
      } catch (SqlException _) {
        return Optional.empty();
      }
    };
  }

  public boolean keepsKey() {
    return Translator.keepsKey(mapping);
  }

  /** Returns the keys of the production rows that have, or would have, this key on the branch. */
  public List<Bytes> sourceKeys(Bytes key, Trees trees) {
    return keepsKey() ? List.of(key) : trees.open(placement.rows()).sourceKeys(key);
  }
}
