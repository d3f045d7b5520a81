package io.anabranch.protocol.sql;

import io.anabranch.base.Bytes;
import io.anabranch.model.expr.Expr;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One read of an {@link Operation.Linked}. Its expressions see the statement's parameters, and
 * after them a row of the parent. They are evaluated for each such row, and for one of NULLs, which
 * an outer join may make. The read runs once for each different list of parameters, over all the
 * prefixes that came with it.
 *
 * @param plan an encoded {@link Plan} that takes no locks
 * @param parent the place of an earlier link, or {@link #NO_PARENT}
 * @param parameters the values of the plan's parameters
 * @param prefixes the values that the first parts of the key or the index may equal
 * @param lower a bound on the part after them, as is {@code upper}
 * @param limit gives {@link Arguments#limit}
 */
public record Link(
    Bytes plan,
    int parent,
    List<Expr> parameters,
    List<List<Expr>> prefixes,
    @Nullable Edge lower,
    @Nullable Edge upper,
    Expr limit) {
  public static final int NO_PARENT = -1;

  /** One end of a range. */
  public record Edge(Expr value, boolean inclusive) {}
}
