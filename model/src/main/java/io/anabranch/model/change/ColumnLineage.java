package io.anabranch.model.change;

import com.google.common.collect.ImmutableSet;
import com.google.common.graph.Traverser;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Exprs;
import io.anabranch.model.schema.Column;
import io.anabranch.model.schema.ColumnId;
import io.anabranch.model.schema.Table;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * How a table's columns got their values, one assignment after another. A {@link RowMapping} is the
 * same with every assignment substituted into the next. That is enough to translate a row, but not
 * to repeat the edits on a table that has some of them already and has been written since.
 *
 * <p>A column has a <em>version</em> before the first fill, named by the column's id, and one more
 * for each fill, named by {@link #versionOf}. A fill's value reads versions.
 *
 * @param flattened whether the steps are unknown, so that each fill is a column's net value
 */
public record ColumnLineage(List<Fill> fills, boolean flattened) {
  public static final ColumnLineage NONE = new ColumnLineage(List.of(), false);

  /** A longer lineage is forgotten, which can only turn a clean merge into a conflict. */
  static final int MAX_FILLS = 10_000;

  /**
   * One assignment to a column in every row. A new column's first fill adds it.
   *
   * @param column as the statement left it
   */
  public record Fill(Column column, Expr value) {}

  /** Returns what a change's mapping tells of its lineage. */
  static ColumnLineage flattened(TableChange.Altered change) {
    Map<ColumnId, Expr> values = change.rows().valuesById();
    return new ColumnLineage(
        change.after().columns().stream()
            .map(column -> new Fill(column, Objects.requireNonNull(values.get(column.id()))))
            .filter(fill -> !fill.value().equals(fill.column().reference()))
            .toList(),
        true);
  }

  /** Returns the version that the fill at an index makes. No column has such an id. */
  public static ColumnId versionOf(int index) {
    return new ColumnId(Long.MIN_VALUE + index);
  }

  private static boolean isFilled(ColumnId version) {
    return version.value() < Long.MIN_VALUE + Integer.MAX_VALUE;
  }

  /** Returns the column that a version is of. */
  public ColumnId columnOf(ColumnId version) {
    return isFilled(version)
        ? fills.get((int) (version.value() - Long.MIN_VALUE)).column().id()
        : version;
  }

  /** Finds a column that was filled, even if it has been dropped since. */
  public Optional<Column> findColumn(ColumnId id) {
    return fills.stream().map(Fill::column).filter(column -> column.id().equals(id)).findFirst();
  }

  /** Returns this lineage and then the next, less what no column of the final table came from. */
  ColumnLineage then(ColumnLineage next, Table after) {
    Builder both = new Builder();
    fills.forEach(fill -> both.fill(fill.column(), fill.value()));
    both.append(next, _ -> true);
    return both.build(flattened || next.flattened, after);
  }

  /**
   * Returns the wanted columns, and those whose fills they read, directly or not.
   *
   * @param given the columns whose values are at hand, so that their fills are not needed
   */
  public Set<ColumnId> sources(Collection<ColumnId> wanted, Predicate<ColumnId> given) {
    Map<ColumnId, Set<ColumnId>> inputs = new HashMap<>();
    for (Fill fill : fills) {
      Exprs.columns(fill.value()).stream()
          .filter(ColumnLineage::isFilled)
          .map(this::columnOf)
          .filter(given.negate())
          .forEach(inputs.computeIfAbsent(fill.column().id(), _ -> new HashSet<>())::add);
    }
    return ImmutableSet.copyOf(
        Traverser.<ColumnId>forGraph(column -> inputs.getOrDefault(column, Set.of()))
            .breadthFirst(wanted.stream().filter(given.negate()).toList()));
  }

  /** Takes fills one at a time, and knows each column's latest version. */
  public static final class Builder {
    private final List<Fill> fills = new ArrayList<>();
    private final Map<ColumnId, Expr.ColumnRef> latest = new HashMap<>();

    /** The value of each of the first fills, over the columns before any. */
    private final Map<ColumnId, Expr> netValues = new HashMap<>();

    /** Returns the latest version of each column that has been filled. */
    public Map<ColumnId, Expr.ColumnRef> latest() {
      return Collections.unmodifiableMap(latest);
    }

    public int size() {
      return fills.size();
    }

    /** Restates an expression over the columns as one over their latest versions. */
    public Expr now(Expr value) {
      return Exprs.substitute(value, latest);
    }

    /** Gives a column a value that reads versions, and returns the new version. */
    public Expr.ColumnRef fill(Column column, Expr value) {
      var version = new Expr.ColumnRef(column.type(), versionOf(fills.size()));
      fills.add(new Fill(column, value));
      latest.put(column.id(), version);
      return version;
    }

    /** Computes a generated column from the latest versions of its inputs. */
    public void generate(Column column) {
      fill(column, now(Objects.requireNonNull(column.generated())));
    }

    /** Restates a value that reads versions as one over the columns before any fill. */
    public Expr net(Expr value) {
      for (int index = netValues.size(); index < fills.size(); index++) {
        netValues.put(
            versionOf(index),
            RowMapping.bounded(Exprs.substitute(fills.get(index).value(), netValues)));
      }
      return Exprs.substitute(value, netValues);
    }

    /** Returns the mapping that all the fills add up to. */
    public RowMapping mapping(Table before, Table after) {
      return RowMapping.of(
          before.layout(),
          after.layout(),
          after.columns().stream()
              .collect(Collectors.toMap(Column::id, column -> net(now(column.reference())))));
    }

    /** Returns the fills that a table's columns came from. */
    public ColumnLineage build(boolean flattened, Table after) {
      ColumnLineage all = new ColumnLineage(fills, flattened);
      Builder needed = new Builder();
      needed.append(
          all,
          all.sources(after.columns().stream().map(Column::id).toList(), _ -> false)::contains);
      return new ColumnLineage(List.copyOf(needed.fills), flattened);
    }

    private void append(ColumnLineage next, Predicate<ColumnId> keep) {
      Map<ColumnId, Expr.ColumnRef> versions = new HashMap<>(latest);
      for (int index = 0; index < next.fills.size(); index++) {
        Fill fill = next.fills.get(index);
        if (keep.test(fill.column().id())) {
          versions.put(
              versionOf(index), fill(fill.column(), Exprs.substitute(fill.value(), versions)));
        }
      }
    }
  }
}
