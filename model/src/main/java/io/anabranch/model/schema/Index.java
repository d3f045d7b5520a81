package io.anabranch.model.schema;

import io.anabranch.model.expr.Expr;
import java.util.List;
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
}
