package io.anabranch.query.algebra;

import io.anabranch.model.expr.Aggregate;
import io.anabranch.model.expr.Expr;
import io.anabranch.query.run.Fold;
import java.util.List;
import java.util.Optional;

/**
 * An aggregate of a group's rows that pass the filter.
 *
 * @param inParts the same, if shards can each compute a part of it
 */
public record AggregateCall(
    Expr.Parameter result,
    Fold fold,
    Expr filter,
    List<Expr> arguments,
    Optional<Aggregate> inParts) {}
