package io.anabranch.query.algebra;

import io.anabranch.model.expr.Expr;
import java.util.List;

/**
 * A query inside an expression, where a computed slot stands for it. It runs when that is read.
 *
 * @param correlated whether it reads variables from outside, and so cannot run just once
 */
public record Subquery(Use use, Node query, boolean correlated) {
  /** What the expression takes from the rows. */
  public sealed interface Use {}

  /** The uses that need nothing but the rows. */
  public enum Whole implements Use {
    SCALAR,
    EXISTS,
    ARRAY
  }

  /** Whether a row equals these values, which compare with its own without a conversion. */
  public record In(List<Expr> values) implements Use {}

  /** Whether a test of the query's columns, and of a value that is computed once, is ever true. */
  public record Any(Definition value, Expr test) implements Use {}
}
