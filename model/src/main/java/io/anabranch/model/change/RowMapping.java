package io.anabranch.model.change;

import io.anabranch.model.expr.Expr;
import io.anabranch.model.schema.ColumnId;
import io.anabranch.model.schema.Layout;
import io.anabranch.model.schema.Table;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * A pure function from rows of one layout to rows of another.
 *
 * @param values for each field of {@code to}, an expression over the fields of {@code from}
 */
public record RowMapping(Layout from, Layout to, List<Expr> values) {
  /**
   * The way back from a mapping's new rows to its old ones.
   *
   * @param lost the old columns whose values are gone, and which read as a constant
   */
  public record Inverse(RowMapping rows, Set<ColumnId> lost) {}

  public static RowMapping identity(Layout layout) {
    return new RowMapping(
        layout, layout, layout.fields().stream().<Expr>map(Layout.Field::reference).toList());
  }

  public boolean isIdentity() {
    return equals(identity(from));
  }

  public RowMapping then(RowMapping next) {
    return pending();
  }

  public boolean keepsKey() {
    return pending();
  }

  public boolean isProjection() {
    return pending();
  }

  public Optional<Inverse> inverse(Table before) {
    return pending();
  }

  @SuppressWarnings("TypeParameterUnusedInFormals")
  private static <T> T pending() {
    throw new UnsupportedOperationException();
  }
}
