package io.anabranch.model.expr;

import io.anabranch.base.Bytes;
import io.anabranch.model.schema.ColumnId;
import io.anabranch.model.type.Type;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A typed expression whose columns are named by id. Equal expressions give equal values. {@link
 * Typing} builds them from SQL's loosely typed operands, and {@link Exprs} walks and rewrites them.
 */
public sealed interface Expr {
  Type type();

  /** A value in its stored encoding, or NULL. */
  record Constant(Type type, @Nullable Bytes value) implements Expr {}

  /** A column of the row at hand. */
  record ColumnRef(Type type, ColumnId column) implements Expr {}

  /** A value given with each execution, counted from 0. */
  record Parameter(Type type, int index) implements Expr {}

  /** A conversion. Only an explicit one may cut text short. */
  record Cast(Type type, Expr operand, boolean explicit) implements Expr {}

  /**
   * A conversion that fails where it would round or cut: the result must convert back to the
   * operand. SQL has no way to write one.
   */
  record ExactCast(Type type, Expr operand) implements Expr {}

  /** A function or operator, found by its name and the types of its arguments. */
  record Call(Type type, String function, List<Expr> arguments) implements Expr {}

  /** A comparison of two values of one kind, of two integers, or of text and varchar. */
  record Compare(Comparison comparison, Expr left, Expr right) implements Expr {
    @Override
    public Type type() {
      return Type.BOOLEAN;
    }
  }

  /** Three-valued AND. */
  record And(List<Expr> operands) implements Expr {
    @Override
    public Type type() {
      return Type.BOOLEAN;
    }
  }

  /** Three-valued OR. */
  record Or(List<Expr> operands) implements Expr {
    @Override
    public Type type() {
      return Type.BOOLEAN;
    }
  }

  /** Three-valued NOT. */
  record Not(Expr operand) implements Expr {
    @Override
    public Type type() {
      return Type.BOOLEAN;
    }
  }

  /** IS NULL. */
  record IsNull(Expr operand) implements Expr {
    @Override
    public Type type() {
      return Type.BOOLEAN;
    }
  }

  /** IN, with a list of values. */
  record In(Expr operand, List<Expr> candidates) implements Expr {
    @Override
    public Type type() {
      return Type.BOOLEAN;
    }
  }

  /** The result of the first branch whose condition is true. */
  record Case(Type type, List<When> branches, Expr otherwise) implements Expr {}

  /** One branch of a CASE. */
  record When(Expr condition, Expr result) {}

  /** The first operand that is not NULL. */
  record Coalesce(Type type, List<Expr> operands) implements Expr {}

  /** An operand that sees a fixed time and time zone, wherever and whenever it runs. */
  record Pinned(Environment environment, Expr operand) implements Expr {
    @Override
    public Type type() {
      return operand.type();
    }
  }

  /**
   * An operand whose random numbers derive from a seed and the row's key. The key is given as
   * expressions so that it stays the same when later edits are substituted in.
   */
  record Seeded(long seed, List<Expr> key, Expr operand) implements Expr {
    @Override
    public Type type() {
      return operand.type();
    }
  }

  /** The ways to compare two values. */
  enum Comparison {
    EQUAL("="),
    NOT_EQUAL("<>"),
    LESS("<"),
    LESS_OR_EQUAL("<="),
    GREATER(">"),
    GREATER_OR_EQUAL(">="),
    DISTINCT("IS DISTINCT FROM");

    private final String symbol;

    Comparison(String symbol) {
      this.symbol = symbol;
    }

    public String symbol() {
      return symbol;
    }

    /** Returns the comparison that means the same with its operands swapped. */
    public Comparison mirrored() {
      return switch (this) {
        case LESS -> GREATER;
        case LESS_OR_EQUAL -> GREATER_OR_EQUAL;
        case GREATER -> LESS;
        case GREATER_OR_EQUAL -> LESS_OR_EQUAL;
        case EQUAL, NOT_EQUAL, DISTINCT -> this;
      };
    }

    boolean holds(int order) {
      return switch (this) {
        case EQUAL -> order == 0;
        case NOT_EQUAL, DISTINCT -> order != 0;
        case LESS -> order < 0;
        case LESS_OR_EQUAL -> order <= 0;
        case GREATER -> order > 0;
        case GREATER_OR_EQUAL -> order >= 0;
      };
    }
  }
}
