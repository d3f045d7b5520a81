package io.anabranch.model.expr;

import com.google.common.base.CharMatcher;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.model.type.ArrayValue;
import io.anabranch.model.type.Type;
import io.anabranch.model.type.Type.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Types the calls that take arrays of any element. SQL's own forms for arrays are calls too, under
 * the names here.
 */
public final class ArrayTyping {
  /** {@code ARRAY[a, b]}. */
  public static final String CONSTRUCTOR = "anabranch_array";

  /** {@code array[subscript]}. */
  public static final String ELEMENT = "anabranch_element";

  /** {@code array[from:to]}. */
  public static final String SLICE = "anabranch_slice";

  /** {@code value op ANY (array)}, whose third argument is the operator's symbol. */
  public static final String ANY = "anabranch_any";

  /** Likewise {@code value op ALL (array)}. */
  public static final String ALL = "anabranch_all";

  /** These take a path or a list of keys as the text of an array, which stored expressions hold. */
  private static final Set<String> WITH_PATH = Set.of("?|", "?&", "#>", "#>>", "#-", "jsonb_set");

  /** In these, a bare literal or a parameter is an array of the other arguments' type. */
  private static final Set<String> WITH_ELEMENT =
      Set.of(
          "array_append",
          "array_prepend",
          "array_position",
          "array_positions",
          "array_remove",
          "array_replace");

  private static final Set<String> COMPARING =
      Set.of(
          "@>", "<@", "&&", "array_position", "array_positions", "array_remove", "array_replace");

  private ArrayTyping() {}

  /** Builds an array of values that have this type. Constants make a constant. */
  public static Expr construct(Type element, List<Expr> values) {
    List<@Nullable Object> constants = new ArrayList<>();
    for (Expr value : values) {
      if (!(value instanceof Expr.Constant constant)) {
        return new Expr.Call(element.array(), CONSTRUCTOR, values);
      }
      constants.add(Exprs.value(constant));
    }
    return Exprs.constant(element.array(), new ArrayValue(constants, 1));
  }

  /** Types a function or an operator, or returns null if it is none of arrays. */
  static @Nullable Expr call(String name, List<Expr> arguments) {
    if (name.equals(CONSTRUCTOR)) {
      if (arguments.isEmpty()) {
        throw new SqlException(
            SqlState.INDETERMINATE_DATATYPE,
            "cannot determine type of empty array",
            null,
            "Cast it, as in ARRAY[]::integer[].");
      }
      Type element = Typing.commonType(arguments, "ARRAY");
      return construct(element, Typing.coerceAll(arguments, element));
    }
    if ((name.equals(ANY) || name.equals(ALL)) && arguments.size() == 3) {
      return quantified(name, arguments);
    }
    if (arguments.size() > 1
        && WITH_PATH.contains(name)
        && (isTextArray(arguments.get(1)) || isUntypedParameter(arguments.get(1)))) {
      List<Expr> withText = new ArrayList<>(arguments);
      withText.set(1, Typing.cast(Typing.cast(arguments.get(1), Type.TEXT.array()), Type.TEXT));
      return Typing.function(name, withText);
    }
    if (!WITH_ELEMENT.contains(name)
        && arguments.stream().noneMatch(argument -> argument.type().isArray())) {
      if ((name.equals(ELEMENT) || name.equals(SLICE)) && !arguments.isEmpty()) {
        throw notSubscriptable(arguments.getFirst().type());
      }
      return null;
    }
    if (name.equals("-") && !isTextArray(arguments.getLast())) {
      throw Typing.noFunction(name, arguments, false);
    }
    String function = name.equals("||") ? concatenation(arguments) : name;
    List<Signature> matches = Functions.best(function, Typing.kinds(arguments), false);
    return matches.size() == 1 && matches.getFirst().parameters().contains(Kind.ARRAY)
        ? withOneElementType(matches.getFirst(), arguments)
        : null;
  }

  /** Returns a call's operands, with a path as the array that was written for it. */
  public static List<Expr> withPathAsArray(String function, List<Expr> operands) {
    if (!(WITH_PATH.contains(function)
        && operands.get(1) instanceof Expr.Cast text
        && isTextArray(text.operand()))) {
      return operands;
    }
    List<Expr> written = new ArrayList<>(operands);
    written.set(1, text.operand());
    return written;
  }

  private static boolean isUntypedParameter(Expr value) {
    return value instanceof Expr.Parameter && value.type().equals(Type.UNKNOWN);
  }

  private static boolean isTextArray(Expr value) {
    return value.type().isArray() && value.type().scalar().isText();
  }

  public static SqlException notSubscriptable(Type type) {
    return type.equals(Type.JSONB) || type.equals(Type.NAME)
        ? SqlException.unsupported("a subscript of " + type)
        : new SqlException(
            SqlState.DATATYPE_MISMATCH,
            "cannot subscript type "
                + type.baseName()
                + " because it does not support subscripting");
  }

  /** Beside an array, a bare literal is one too. */
  private static String concatenation(List<Expr> operands) {
    return isScalar(operands.getFirst())
        ? "array_prepend"
        : isScalar(operands.getLast()) ? "array_append" : "array_cat";
  }

  private static boolean isScalar(Expr value) {
    return !value.type().isArray() && !Typing.isUnknown(value);
  }

  /**
   * Gives the arrays, and the arguments of any type, the type of element that they have in common.
   */
  private static Expr withOneElementType(Signature signature, List<Expr> arguments) {
    List<Expr> samples =
        IntStream.range(0, arguments.size())
            .filter(
                i -> signature.parameter(i) == Kind.ARRAY || signature.parameter(i) == Library.ANY)
            .mapToObj(i ->
                signature.parameter(i) == Kind.ARRAY ? sample(arguments.get(i)) : arguments.get(i))
            .toList();
    Type element =
        commonElement(samples)
            .orElseThrow(() -> Typing.noFunction(signature.name(), arguments, false))
            .unlimited();
    if (COMPARING.contains(signature.name())) {
      Typing.requireComparable(element);
    }
    Function<Kind, Type> typeOf =
        kind ->
            kind == Kind.ARRAY ? element.array() : kind == Library.ANY ? element : Type.of(kind);
    List<Expr> coerced =
        IntStream.range(0, arguments.size())
            .mapToObj(i -> widened(arguments.get(i), typeOf.apply(signature.parameter(i))))
            .toList();
    return new Expr.Call(
        signature.name().equals("array_positions")
            ? Type.INTEGER.array()
            : typeOf.apply(signature.result()),
        signature.name(),
        coerced);
  }

  private static Expr widened(Expr value, Type type) {
    return value.type().unlimited().equals(type.unlimited())
        ? value
        : Typing.coerce(value, type, false);
  }

  /** Returns the type that two arrays can both take. */
  static Optional<Type> commonArray(Expr first, Expr second) {
    return first.type().equals(second.type())
        ? Optional.of(first.type())
        : commonElement(List.of(sample(first), sample(second))).map(Type::array);
  }

  private static Optional<Type> commonElement(List<Expr> samples) {
    try {
      return Optional.of(Typing.commonType(samples, "ARRAY")).filter(type -> !type.isArray());
    } catch (SqlException _) {
      return Optional.empty();
    }
  }

  /** Stands for any element of an array. */
  private static Expr sample(Expr array) {
    return new Expr.Parameter(array.type().scalar(), 0);
  }

  /** Returns the test that ANY or ALL with these arguments makes of each element. */
  static Expr elementTest(List<Expr> arguments) {
    if (!(arguments.getLast() instanceof Expr.Constant constant
        && Exprs.value(constant) instanceof String symbol
        && CharMatcher.anyOf("+-*/<>=~!@#%^&|`?").matchesAllOf(symbol))) {
      throw Typing.noFunction(ANY, arguments, false);
    }
    return Typing.operator(symbol, List.of(arguments.getFirst(), sample(arguments.get(1))));
  }

  /** Converts the value and the whole array first, so that the test of an element needs no cast. */
  private static Expr quantified(String name, List<Expr> arguments) {
    if (isScalar(arguments.get(1))) {
      throw new SqlException(
          SqlState.WRONG_OBJECT_TYPE, "op ANY/ALL (array) requires array on right side");
    }
    Expr test = elementTest(arguments);
    if (!test.type().equals(Type.BOOLEAN)) {
      throw new SqlException(
          SqlState.WRONG_OBJECT_TYPE, "op ANY/ALL (array) requires operator to yield boolean");
    }
    List<Expr> operands = Exprs.children(test instanceof Expr.Not(Expr positive) ? positive : test);
    return new Expr.Call(
        Type.BOOLEAN,
        name,
        List.of(
            operands.getFirst(),
            widened(arguments.get(1), operands.getLast().type().array()),
            Typing.resolved(arguments.getLast())));
  }
}
