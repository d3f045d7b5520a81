package io.anabranch.model.schema;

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
 */
public record Index(
    IndexId id,
    String name,
    List<Part> parts,
    @Nullable Expr predicate,
    boolean unique,
    boolean constraint) {
  /** One column or expression of the index key. */
  public record Part(Expr value, boolean descending, boolean nullsFirst) {}

  public Index withName(String newName) {
    return new Index(id, newName, parts, predicate, unique, constraint);
  }

  /** Returns the index with each of its expressions replaced. */
  public Index map(UnaryOperator<Expr> change) {
    // PostgreSQL too reports a mistake in the predicate before one in a part.
    Expr condition = predicate == null ? null : change.apply(predicate);
    List<Part> changed =
        parts.stream()
            .map(part -> new Part(change.apply(part.value()), part.descending(), part.nullsFirst()))
            .toList();
    return new Index(id, name, changed, condition, unique, constraint);
  }

  /** Returns the parts' values, then the predicate. */
  public List<Expr> expressions() {
    return Stream.concat(parts.stream().map(Part::value), Stream.ofNullable(predicate)).toList();
  }

  /** Returns the columns that the index reads. */
  public List<ColumnId> columns() {
    return expressions().stream().flatMap(expr -> Exprs.columns(expr).stream()).distinct().toList();
  }
}
