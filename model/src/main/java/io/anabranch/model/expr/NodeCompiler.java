package io.anabranch.model.expr;

import com.google.common.hash.Hashing;
import io.anabranch.base.Bytes;
import io.anabranch.base.SqlException;
import io.anabranch.model.expr.Expr.And;
import io.anabranch.model.expr.Expr.Call;
import io.anabranch.model.expr.Expr.Case;
import io.anabranch.model.expr.Expr.Cast;
import io.anabranch.model.expr.Expr.Coalesce;
import io.anabranch.model.expr.Expr.ColumnRef;
import io.anabranch.model.expr.Expr.Compare;
import io.anabranch.model.expr.Expr.Comparison;
import io.anabranch.model.expr.Expr.Constant;
import io.anabranch.model.expr.Expr.ExactCast;
import io.anabranch.model.expr.Expr.In;
import io.anabranch.model.expr.Expr.IsNull;
import io.anabranch.model.expr.Expr.Not;
import io.anabranch.model.expr.Expr.OnError;
import io.anabranch.model.expr.Expr.Or;
import io.anabranch.model.expr.Expr.Parameter;
import io.anabranch.model.expr.Expr.Pinned;
import io.anabranch.model.expr.Expr.Seeded;
import io.anabranch.model.expr.Expr.When;
import io.anabranch.model.row.KeyCodec;
import io.anabranch.model.row.RowCodec;
import io.anabranch.model.schema.ColumnId;
import io.anabranch.model.schema.Layout;
import io.anabranch.model.type.ArrayValue;
import io.anabranch.model.type.Casts;
import io.anabranch.model.type.Numerics;
import io.anabranch.model.type.Type;
import io.anabranch.model.type.Values;
import io.anabranch.model.type.Zone;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.LongBinaryOperator;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Turns an expression into a tree of closures, with columns and functions looked up once. */
final class NodeCompiler {
  private static final String DATA_EXCEPTION_CLASS = "22";

  private final Layout layout;

  NodeCompiler(Layout layout) {
    this.layout = layout;
  }

  Node compile(Expr expr) {
    return switch (expr) {
      case Constant constant -> constant(Exprs.value(constant));
      case ColumnRef column -> column(column.type(), RowCodec.fieldOf(layout, column.column()));
      case Parameter parameter -> frame -> frame.parameter(parameter.index());
      case Cast cast -> cast(cast);
      case ExactCast cast -> exactCast(cast);
      case Call call -> call(call);
      case Compare compare -> compare(compare);
      case And and -> connective(compileAll(and.operands()), false);
      case Or or -> connective(compileAll(or.operands()), true);
      case Not not -> not(compile(not.operand()));
      case IsNull isNull -> isNull(isNull.operand());
      case In in -> in(in);
      case Case choice -> choice(choice);
      case Coalesce coalesce -> coalesce(compileAll(coalesce.operands()));
      case OnError onError -> onError(compile(onError.attempt()), compile(onError.fallback()));
      case Pinned pinned -> pinned(pinned.environment(), compile(pinned.operand()));
      case Seeded seeded -> seeded(seeded);
      case Expr.Bounded bounded -> bounded(compile(bounded.operand()));
      case Expr.Updated update -> new UpdateNode(update, this);
      case Expr.Input(Type _, int index) -> frame -> frame.inputs[index];
    };
  }

  private static Node bounded(Node operand) {
    return frame -> frame.bounded(operand);
  }

  Node[] compileAll(List<Expr> exprs) {
    return exprs.stream().map(this::compile).toArray(Node[]::new);
  }

  private static Node constant(@Nullable Object value) {
    if (value instanceof Long boxed) {
      long number = boxed;
      return (Node.OfLong)
          frame -> {
            frame.wasNull = false;
            return number;
          };
    }
    return _ -> value;
  }

  private static Node column(Type type, int field) {
    if (type.isLong()) {
      return (Node.OfLong)
          frame -> {
            frame.wasNull = frame.view().isNull(field);
            return frame.wasNull ? 0 : frame.view().getLong(field);
          };
    }
    return frame -> frame.view().get(field, type);
  }

  private Node cast(Cast cast) {
    Type from = cast.operand().type();
    Type to = cast.type();
    Node operand = compile(cast.operand());
    // An enum's value carries its text, which another version may have changed.
    if (Casts.keepsBytes(from, to) && !to.scalar().isEnum()) {
      return operand;
    }
    if (from.isInteger() && to.isInteger() && from.alias() == to.alias()) {
      return (Node.OfLong) frame -> Values.fitInteger(to, operand.unboxed(frame));
    }
    boolean zoned = Casts.dependsOnSession(from, to);
    Zone fixed = Revisions.zoneOfCast(from, to, cast.revision());
    if ((from.isArray() || from.kind() == Type.Kind.JSONB)
        && (to.isText() || to.kind() == Type.Kind.JSON)) {
      return printing(
          operand,
          (frame, value) ->
              Casts.convert(from, to, value, cast.explicit(), zoned ? frame.zone() : fixed));
    }
    boolean ofArrays = from.isArray() && to.isArray();
    return frame -> {
      Object value = frame.counted(operand.value(frame));
      if (value == null) {
        return null;
      }
      Zone zone = zoned ? frame.zone() : fixed;
      return frame.counted(
          ofArrays
              ? Casts.convertArray(
                  from, to, (ArrayValue) value, cast.explicit(), zone, frame::passElement)
              : Casts.convert(from, to, value, cast.explicit(), zone));
    };
  }

  /** Converts a value to a text that escapes can make far longer. */
  private static Node printing(Node operand, BiFunction<Frame, Object, @Nullable Object> convert) {
    return frame -> {
      Object value = frame.counted(operand.value(frame));
      long earlier = frame.heldSoFar();
      try {
        frame.makeRoomToPrint(value);
        return value == null ? null : frame.counted(convert.apply(frame, value));
      } finally {
        frame.releaseTo(earlier);
      }
    };
  }

  private Node exactCast(ExactCast cast) {
    Type from = cast.operand().type();
    Node operand = compile(cast.operand());
    boolean zoned = Casts.dependsOnSession(from, cast.type());
    if (cast.revision() != null
        && from.scalar().kind() == Type.Kind.INTERVAL
        && cast.type().scalar().kind() == Type.Kind.TIME) {
      return frame -> {
        Object value = operand.value(frame);
        return value == null ? null : Casts.timeOfInterval(from, cast.type(), value);
      };
    }
    Zone fixed = Revisions.zoneOfCast(cast.type(), from, cast.revision());
    return frame -> {
      Object value = operand.value(frame);
      return value == null
          ? null
          : Casts.convertExactly(from, cast.type(), value, zoned ? frame.zone() : fixed);
    };
  }

  private Node call(Call call) {
    Node[] arguments = arguments(call);
    Signature signature = Functions.of(call);
    return switch (signature.implementation()) {
      case Signature.OnLongs(LongBinaryOperator operator) ->
          arithmetic(call.type(), operator, arguments[0], arguments[1]);
      case Signature.OnValues(Signature.Body body, boolean strict) ->
          onValues(call, body, strict, arguments);
      case Signature.ForCall(Function<Call, Signature.Body> body) ->
          onValues(call, body.apply(call), false, arguments);
    };
  }

  private static Node onValues(Call call, Signature.Body body, boolean strict, Node[] arguments) {
    boolean[] computed = new boolean[arguments.length];
    for (int i = 0; i < computed.length; i++) {
      computed[i] = isComputed(call.arguments().get(i));
    }
    return frame -> {
      long earlier = frame.heldSoFar();
      try {
        @Nullable Object[] values = new Object[arguments.length];
        boolean anyNull = false;
        for (int i = 0; i < values.length; i++) {
          Object value = arguments[i].value(frame);
          values[i] = computed[i] ? frame.held(value) : frame.counted(value);
          anyNull |= value == null;
        }
        return (strict && anyNull)
            ? null
            : frame.counted(body.apply(new Arguments(call, values, frame)));
      } finally {
        frame.releaseTo(earlier);
      }
    };
  }

  /** Constants and parameters are on the heap in any case, so keeping them takes no room. */
  private static boolean isComputed(Expr expr) {
    return !(expr instanceof Constant || expr instanceof Parameter);
  }

  /** A call that takes one member of a jsonb column is given only that member. */
  private Node[] arguments(Call call) {
    Node[] arguments = compileAll(call.arguments());
    if ((call.function().equals("->") || call.function().equals("->>"))
        && call.arguments().getFirst() instanceof ColumnRef column
        && column.type().equals(Type.JSONB)
        && call.arguments().getLast() instanceof Constant constant
        && Exprs.value(constant) instanceof String key) {
      int field = RowCodec.fieldOf(layout, column.column());
      arguments[0] = frame -> frame.view().getOnly(field, key);
    }
    return arguments;
  }

  private static Node.OfLong arithmetic(
      Type type, LongBinaryOperator operator, Node left, Node right) {
    return frame -> {
      long first = left.unboxed(frame);
      boolean firstIsNull = frame.wasNull;
      long second = right.unboxed(frame);
      frame.wasNull |= firstIsNull;
      try {
        return frame.wasNull ? 0 : Values.fitInteger(type, operator.applyAsLong(first, second));
      } catch (ArithmeticException e) {
        throw second == 0 ? Numerics.divisionByZero() : Values.outOfRange(type);
      }
    };
  }

  private Node compare(Compare compare) {
    Comparison comparison = compare.comparison();
    Type type = compare.left().type();
    Node left = compile(compare.left());
    Node right = compile(compare.right());
    if (type.isLong()) {
      return frame -> {
        long first = left.unboxed(frame);
        boolean firstIsNull = frame.wasNull;
        long second = right.unboxed(frame);
        return (firstIsNull || frame.wasNull)
            ? withNull(comparison, firstIsNull && frame.wasNull)
            : Boolean.valueOf(comparison.holds(Long.compare(first, second)));
      };
    }
    boolean nested = isComputed(compare.left()) && isComputed(compare.right());
    return frame -> {
      Object first = frame.counted(left.value(frame));
      Object second = frame.counted(nested ? frame.keeping(first, right) : right.value(frame));
      return (first == null || second == null)
          ? withNull(comparison, first == null && second == null)
          : Boolean.valueOf(comparison.holds(Values.compare(type, first, second)));
    };
  }

  private static @Nullable Boolean withNull(Comparison comparison, boolean bothNull) {
    return comparison == Comparison.DISTINCT ? !bothNull : null;
  }

  /** AND is decided by the first false operand, and OR by the first true one. */
  private static Node connective(Node[] operands, boolean decisive) {
    return frame -> {
      boolean anyNull = false;
      for (Node operand : operands) {
        Object value = operand.value(frame);
        if (value == null) {
          anyNull = true;
        } else if (value.equals(decisive)) {
          return decisive;
        }
      }
      return anyNull ? null : !decisive;
    };
  }

  private static Node not(Node operand) {
    return frame -> operand.value(frame) instanceof Boolean truth ? !truth : null;
  }

  private Node isNull(Expr operand) {
    Optional<ColumnId> column = Exprs.storedColumn(operand);
    if (column.isPresent()) {
      int field = RowCodec.fieldOf(layout, column.get());
      return frame -> frame.view().isNull(field);
    }
    Node node = compile(operand);
    return frame -> frame.counted(node.value(frame)) == null;
  }

  private Node in(In in) {
    Type type = in.operand().type();
    Node operand = compile(in.operand());
    Node[] candidates = compileAll(in.candidates());
    boolean nested =
        isComputed(in.operand()) && in.candidates().stream().anyMatch(NodeCompiler::isComputed);
    return frame -> {
      Object value = frame.counted(operand.value(frame));
      if (value == null) {
        return null;
      }
      boolean anyNull = false;
      for (Node candidate : candidates) {
        Object other =
            frame.counted(nested ? frame.keeping(value, candidate) : candidate.value(frame));
        if (other == null) {
          anyNull = true;
        } else if (Values.compare(type, value, other) == 0) {
          return true;
        }
      }
      return anyNull ? null : false;
    };
  }

  private Node choice(Case choice) {
    Node[] conditions = compileAll(choice.branches().stream().map(When::condition).toList());
    Node[] results = compileAll(choice.branches().stream().map(When::result).toList());
    Node otherwise = compile(choice.otherwise());
    return frame -> {
      for (int i = 0; i < conditions.length; i++) {
        if (conditions[i].value(frame) instanceof Boolean truth && truth) {
          return results[i].value(frame);
        }
      }
      return otherwise.value(frame);
    };
  }

  private static Node coalesce(Node[] operands) {
    return frame -> {
      for (Node operand : operands) {
        Object value = operand.value(frame);
        if (value != null) {
          return value;
        }
      }
      return null;
    };
  }

  private static Node onError(Node attempt, Node fallback) {
    return frame -> {
      try {
        return attempt.value(frame);
      } catch (SqlException failure) {
        if (!failure.state().code().startsWith(DATA_EXCEPTION_CLASS)) {
          throw failure;
        }
        return fallback.value(frame);
      }
    };
  }

  private static Node pinned(Environment environment, Node operand) {
    return frame -> {
      Environment outer = frame.environment;
      frame.environment = environment;
      try {
        return operand.value(frame);
      } finally {
        frame.environment = outer;
      }
    };
  }

  private Node seeded(Seeded seeded) {
    KeyCodec codec = KeyCodec.forTypes(seeded.key().stream().map(Expr::type).toList());
    Node[] key = compileAll(seeded.key());
    Node operand = compile(seeded.operand());
    return frame -> {
      List<@Nullable Object> values = new ArrayList<>(key.length);
      for (Node part : key) {
        values.add(part.value(frame));
      }
      RandomGenerator outer = frame.seeded;
      frame.seeded = new KeyedRandom(seeded.seed(), codec.encode(values));
      try {
        return operand.value(frame);
      } finally {
        frame.seeded = outer;
      }
    };
  }

  /**
   * Hashes the whole key for each number. A generator seeded by one 64-bit hash of it would repeat
   * a UUID in about one of sixteen tables of 1.5 billion rows.
   */
  private static final class KeyedRandom implements RandomGenerator {
    private final long seed;
    private final Bytes key;
    private int drawn;

    KeyedRandom(long seed, Bytes key) {
      this.seed = seed;
      this.key = key;
    }

    @Override
    public long nextLong() {
      return Hashing.sipHash24(seed, drawn++).hashBytes(key.array()).asLong();
    }
  }
}
