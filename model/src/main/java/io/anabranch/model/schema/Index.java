package io.anabranch.model.schema;

import com.google.common.collect.Streams;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Exprs;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A secondary index.
 *
 * @param constraint whether it was declared as a UNIQUE constraint
 * @param included the columns of INCLUDE. They are only recorded, since a scan reads the row in any
 *     case
 */
public record Index(
    IndexId id,
    String name,
    List<Part> parts,
    @Nullable Expr predicate,
    boolean unique,
    boolean constraint,
    @Nullable List<Expr> included) {
  public Index {
    included = (included == null || included.isEmpty()) ? null : List.copyOf(included);
  }

  public Index(
      IndexId id,
      String name,
      List<Part> parts,
      @Nullable Expr predicate,
      boolean unique,
      boolean constraint) {
    this(id, name, parts, predicate, unique, constraint, null);
  }

  @Override
  public List<Expr> included() {
    return included == null ? List.of() : included;
  }

  /**
   * One column or expression of the index key.
   *
   * @param mostEntryBytes the longest entry that an index with this part may have. It is null in an
   *     index from a release that had no limit, whose stored entries must stay as they are
   * @param nullsEqual true in each part of an index with NULLS NOT DISTINCT; otherwise null
   */
  public record Part(
      Expr value,
      boolean descending,
      boolean nullsFirst,
      @Nullable Integer mostEntryBytes,
      @Nullable Boolean nullsEqual) {
    public static List<Part> ascending(List<Column> columns) {
      return columns.stream().map(column -> new Part(column.reference(), false, false)).toList();
    }

    public Part(Expr value, boolean descending, boolean nullsFirst) {
      this(value, descending, nullsFirst, null, null);
    }

    public Part(Expr value, boolean descending, boolean nullsFirst, int mostEntryBytes) {
      this(value, descending, nullsFirst, mostEntryBytes, null);
    }

    public Part map(UnaryOperator<Expr> change) {
      return new Part(change.apply(value), descending, nullsFirst, mostEntryBytes, nullsEqual);
    }

    public Part withoutLimit() {
      return new Part(value, descending, nullsFirst, null, nullsEqual);
    }
  }

  /** Returns false for an index with NULLS NOT DISTINCT. */
  public boolean nullsDistinct() {
    return parts.stream().allMatch(part -> part.nullsEqual() == null);
  }

  public Index withName(String newName) {
    return new Index(id, newName, parts, predicate, unique, constraint, included);
  }

  /** Returns the index with each of its expressions replaced. */
  public Index map(UnaryOperator<Expr> change) {
    // PostgreSQL too reports a mistake in the predicate before one in a part.
    Expr condition = predicate == null ? null : change.apply(predicate);
    List<Part> changed = parts.stream().map(part -> part.map(change)).toList();
    return new Index(
        id, name, changed, condition, unique, constraint, included().stream().map(change).toList());
  }

  /** Returns the parts' values, the predicate, and the included columns. */
  public List<Expr> expressions() {
    return Streams.concat(
            parts.stream().map(Part::value), Stream.ofNullable(predicate), included().stream())
        .toList();
  }

  /** Returns the columns that the index reads. */
  public List<ColumnId> columns() {
    return expressions().stream().flatMap(expr -> Exprs.columns(expr).stream()).distinct().toList();
  }
}
