package io.anabranch.model.change;

import io.anabranch.model.expr.Expr;
import io.anabranch.model.schema.Layout;
import java.util.List;

/**
 * A pure function from rows of one layout to rows of another.
 *
 * @param values for each field of {@code to}, an expression over the fields of {@code from}
 */
public record RowMapping(Layout from, Layout to, List<Expr> values) {}
