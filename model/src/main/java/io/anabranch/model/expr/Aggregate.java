package io.anabranch.model.expr;

import io.anabranch.base.SqlException;
import io.anabranch.base.WireTag;
import io.anabranch.model.type.Casts;
import io.anabranch.model.type.Type;
import io.anabranch.model.type.Type.Kind;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * An aggregate function over an expression.
 *
 * @param argument null for count(*)
 * @param separator what string_agg puts between values
 */
public record Aggregate(
    Function function, @Nullable Expr argument, boolean distinct, Type type, String separator) {
  public Aggregate(Function function, @Nullable Expr argument, boolean distinct, Type type) {
    this(function, argument, distinct, type, "");
  }

  /** The aggregate functions. */
  public enum Function {
    @WireTag(0x0ca728)
    COUNT,
    @WireTag(0xb6d5e2)
    SUM,
    @WireTag(0xa4a335)
    AVG,
    @WireTag(0xb55c6f)
    MIN,
    @WireTag(0xb8cb1a)
    MAX,
    @WireTag(0x081047)
    BOOL_AND,
    @WireTag(0x2e185e)
    BOOL_OR,
    @WireTag(0xa30cdb)
    STRING_AGG
  }

  public static boolean isAggregate(String name) {
    return named(name).isPresent();
  }

  private static Optional<Function> named(String name) {
    return Arrays.stream(Function.values())
        .filter(function ->
            function
                .name()
                .toLowerCase(Locale.ROOT)
                .equals(name.equals("every") ? "bool_and" : name))
        .findFirst();
  }

  /** Types a call. An empty list of arguments stands for {@code *}. */
  public static Aggregate resolve(String name, List<Expr> arguments, boolean distinct) {
    Function function = named(name).orElseThrow(() -> Typing.noFunction(name, arguments, false));
    if (function == Function.COUNT && arguments.isEmpty()) {
      return new Aggregate(function, null, false, Type.BIGINT);
    }
    if (function == Function.STRING_AGG && arguments.size() == 2) {
      return stringAgg(arguments, distinct);
    }
    if (arguments.size() != 1) {
      throw Typing.noFunction(name, arguments, false);
    }
    Expr argument = Typing.resolved(arguments.getFirst());
    if (distinct) {
      Typing.requireComparable(argument.type());
    }
    if (argument.type().kind() == Kind.TIME
        && (function == Function.SUM || function == Function.AVG)) {
      argument = Typing.toKind(argument, Kind.INTERVAL);
    }
    Kind result = resultKind(function, argument.type().kind());
    if (result == null) {
      throw Typing.noFunction(name, arguments, false);
    }
    return new Aggregate(
        function,
        argument,
        distinct,
        result == argument.type().kind() ? argument.type().unlimited() : Type.of(result));
  }

  private static Aggregate stringAgg(List<Expr> arguments, boolean distinct) {
    if (!Casts.allowed(arguments.getFirst().type().kind(), Kind.TEXT, Casts.Context.IMPLICIT)) {
      throw Typing.noFunction("string_agg", arguments, false);
    }
    if (!(Typing.cast(arguments.getLast(), Type.TEXT) instanceof Expr.Constant separator)) {
      throw SqlException.unsupported("string_agg with a separator that is not a constant");
    }
    return new Aggregate(
        Function.STRING_AGG,
        Typing.toKind(arguments.getFirst(), Kind.TEXT),
        distinct,
        Type.TEXT,
        Objects.toString(Exprs.value(separator), ""));
  }

  public Aggregate withArgument(@Nullable Expr other) {
    return new Aggregate(function, other, distinct, type, separator);
  }

  /** Returns the same without DISTINCT. */
  public Aggregate ofAllValues() {
    return new Aggregate(function, argument, false, type, separator);
  }

  private static @Nullable Kind resultKind(Function function, Kind argument) {
    return switch (function) {
      case COUNT -> Kind.BIGINT;
      case SUM, AVG ->
          switch (argument) {
            case SMALLINT, INTEGER -> function == Function.SUM ? Kind.BIGINT : Kind.NUMERIC;
            case BIGINT, NUMERIC -> Kind.NUMERIC;
            case REAL -> function == Function.SUM ? Kind.REAL : Kind.DOUBLE;
            case DOUBLE, INTERVAL -> argument;
            default -> null;
          };
      case MIN, MAX ->
          switch (argument) {
            case BOOLEAN, BYTEA, UUID, JSON, JSONB -> null;
            case VARCHAR -> Kind.TEXT;
            default -> argument;
          };
      case STRING_AGG -> null;
      case BOOL_AND, BOOL_OR -> argument == Kind.BOOLEAN ? argument : null;
    };
  }

  public Accumulator newAccumulator() {
    return Accumulators.of(this);
  }
}
