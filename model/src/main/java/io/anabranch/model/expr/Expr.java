package io.anabranch.model.expr;

import io.anabranch.base.Bytes;
import io.anabranch.base.SqlState;
import io.anabranch.base.WireTag;
import io.anabranch.model.schema.ColumnId;
import io.anabranch.model.type.RecordedZones;
import io.anabranch.model.type.Type;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A typed expression whose columns are named by id. Equal expressions give equal values. {@link
 * Typing} builds them from SQL's loosely typed operands, and {@link Exprs} walks and rewrites them.
 */
public sealed interface Expr {
  Type type();

  /** A value in its stored encoding, or NULL. */
  @WireTag(0xe696c5)
  record Constant(Type type, @Nullable Bytes value) implements Expr {}

  /** A column of the row at hand. */
  @WireTag(0xcedb43)
  record ColumnRef(Type type, ColumnId column) implements Expr {}

  /** A value given with each execution, counted from 0. */
  @WireTag(0x7cafb2)
  record Parameter(Type type, int index) implements Expr {}

  /**
   * A conversion. Only an explicit one may cut text short.
   *
   * @param revision set if it prints a floating-point number as today; see {@link Revisions}
   */
  @WireTag(0xfebf39)
  record Cast(Type type, Expr operand, boolean explicit, @Nullable Integer revision)
      implements Expr {
    public Cast(Type type, Expr operand, boolean explicit) {
      this(type, operand, explicit, Revisions.ofCast(operand.type(), type));
    }
  }

  /**
   * A conversion that fails where it would round or cut: the result must convert back to the
   * operand. SQL has no way to write one.
   *
   * @param revision that of the cast which it undoes. One to a time has one if it takes 24 hours to
   *     24:00
   * @param explicit from version 7, that of the plain cast which it stands for in a stored change
   */
  @WireTag(0x7e5dfc)
  record ExactCast(Type type, Expr operand, @Nullable Integer revision, @Nullable Boolean explicit)
      implements Expr {
    public ExactCast(Type type, Expr operand, @Nullable Integer revision) {
      this(type, operand, revision, null);
    }

    public ExactCast revised() {
      return new ExactCast(type, operand, Revisions.CURRENT, explicit);
    }
  }

  /**
   * A function or operator, found by its name and the types of its arguments.
   *
   * @param revision which of the function's corrections apply; see {@link Revisions}
   * @param zones the rules that stand in for the JDK's; see {@link IndexZones}
   */
  @WireTag(0x8affa3)
  record Call(
      Type type,
      String function,
      List<Expr> arguments,
      @Nullable Integer revision,
      @Nullable RecordedZones zones)
      implements Expr {
    public Call(Type type, String function, List<Expr> arguments) {
      this(type, function, arguments, null);
    }

    public Call(Type type, String function, List<Expr> arguments, @Nullable Integer revision) {
      this(type, function, arguments, revision, null);
    }

    public Call withZones(@Nullable RecordedZones recorded) {
      return new Call(type, function, arguments, revision, recorded);
    }
  }

  /** A comparison of two values of one kind, of two integers, or of text and varchar. */
  @WireTag(0x672cf0)
  record Compare(Comparison comparison, Expr left, Expr right) implements Expr {
    @Override
    public Type type() {
      return Type.BOOLEAN;
    }
  }

  /** Three-valued AND. */
  @WireTag(0x2316dd)
  record And(List<Expr> operands) implements Expr {
    @Override
    public Type type() {
      return Type.BOOLEAN;
    }
  }

  /** Three-valued OR. */
  @WireTag(0xbc7106)
  record Or(List<Expr> operands) implements Expr {
    @Override
    public Type type() {
      return Type.BOOLEAN;
    }
  }

  /** Three-valued NOT. */
  @WireTag(0xa902ab)
  record Not(Expr operand) implements Expr {
    @Override
    public Type type() {
      return Type.BOOLEAN;
    }
  }

  /** IS NULL. */
  @WireTag(0x7a8b93)
  record IsNull(Expr operand) implements Expr {
    @Override
    public Type type() {
      return Type.BOOLEAN;
    }
  }

  /** IN, with a list of values. */
  @WireTag(0xc4a47c)
  record In(Expr operand, List<Expr> candidates) implements Expr {
    @Override
    public Type type() {
      return Type.BOOLEAN;
    }
  }

  /** The result of the first branch whose condition is true. */
  @WireTag(0x66b752)
  record Case(Type type, List<When> branches, Expr otherwise) implements Expr {}

  /** One branch of a CASE. */
  record When(Expr condition, Expr result) {}

  /** The first operand that is not NULL. */
  @WireTag(0x5b455c)
  record Coalesce(Type type, List<Expr> operands) implements Expr {}

  /**
   * The value of {@code attempt}, or that of {@code fallback} where the attempt fails on its data.
   * SQL has no way to write one.
   */
  @WireTag(0x7e4a41)
  record OnError(Expr attempt, Expr fallback) implements Expr {
    @Override
    public Type type() {
      return attempt.type();
    }
  }

  /** An operand that sees a fixed time and time zone, wherever and whenever it runs. */
  @WireTag(0xfbaf42)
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
  @WireTag(0x87c144)
  record Seeded(long seed, List<Expr> key, Expr operand) implements Expr {
    @Override
    public Type type() {
      return operand.type();
    }
  }

  /**
   * An operand that fails on a row for which it takes too many {@link Steps} or holds too much. A
   * stored expression from an earlier release has no such bound, since its results must stay.
   */
  @WireTag(0x3b9e17)
  record Bounded(Expr operand) implements Expr {
    @Override
    public Type type() {
      return operand.type();
    }
  }

  /**
   * A column after a migration's UPDATE. Each input is computed once, and the other parts read only
   * {@link Input}s, so a series of updates grows by addition where substitution would double it.
   *
   * @param statement as it was written
   * @param names of the inputs, as the statement knew them
   * @param inputs columns of the row before the statement. The first is the one that it sets
   * @param guards what a row that meets the condition must not break
   */
  @WireTag(0x5d31c8)
  record Updated(
      String statement,
      List<String> names,
      List<Expr> inputs,
      Expr condition,
      Expr value,
      List<Guard> guards)
      implements Expr {
    @Override
    public Type type() {
      return value.type();
    }
  }

  /** An input of the {@link Updated} around it. One past the last is that update's new value. */
  @WireTag(0x9a47e2)
  record Input(Type type, int index) implements Expr {}

  /** A constraint as it stood at an update, and the error where its condition is false. */
  record Guard(Expr condition, SqlState state, String message) {
    public Guard map(UnaryOperator<Expr> change) {
      return new Guard(change.apply(condition), state, message);
    }
  }

  /** The ways to compare two values. */
  enum Comparison {
    @WireTag(0xbb668a)
    EQUAL("="),
    @WireTag(0x7f9164)
    NOT_EQUAL("<>"),
    @WireTag(0x276edc)
    LESS("<"),
    @WireTag(0xe390f8)
    LESS_OR_EQUAL("<="),
    @WireTag(0xa1d00a)
    GREATER(">"),
    @WireTag(0x134e1a)
    GREATER_OR_EQUAL(">="),
    @WireTag(0xb0ddd6)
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
