package io.anabranch.model.expr;

import static io.anabranch.model.expr.Library.ANY;
import static io.anabranch.model.type.Type.Kind.ARRAY;
import static io.anabranch.model.type.Type.Kind.BOOLEAN;
import static io.anabranch.model.type.Type.Kind.INTEGER;
import static io.anabranch.model.type.Type.Kind.TEXT;

import com.google.common.base.Splitter;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.model.type.ArrayValue;
import io.anabranch.model.type.TextFormat;
import io.anabranch.model.type.Type;
import io.anabranch.model.type.Values;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The operators and functions of arrays. {@link ArrayTyping} types those that take any element. */
final class ArrayFunctions {
  private ArrayFunctions() {}

  static void defineIn(Library library) {
    defineSyntax(library);
    defineMeasures(library);
    defineSearches(library);
    defineEdits(library);
    library.define("array_to_string", TEXT, ARRAY, TEXT).stable().as(ArrayFunctions::joined);
    library
        .define("array_to_string", TEXT, ARRAY, TEXT, TEXT)
        .stable()
        .calledOnNull()
        .as(a -> a.nullable(0) == null || a.nullable(1) == null ? null : joined(a));
    library
        .define("string_to_array", ARRAY, TEXT, TEXT)
        .calledOnNull()
        .as(unlessFirstIsNull(ArrayFunctions::split));
    library
        .define("string_to_array", ARRAY, TEXT, TEXT, TEXT)
        .calledOnNull()
        .as(unlessFirstIsNull(ArrayFunctions::split));
  }

  private static void defineSyntax(Library library) {
    library
        .define(ArrayTyping.CONSTRUCTOR, ARRAY, ANY)
        .variadic()
        .calledOnNull()
        .as(a ->
            ArrayValue.of(
                IntStream.range(0, a.count()).<@Nullable Object>mapToObj(a::nullable).toList()));
    library.define(ArrayTyping.ELEMENT, ANY, ARRAY, INTEGER).as(a -> a.array(0).get(a.integer(1)));
    library
        .define(ArrayTyping.SLICE, ARRAY, ARRAY, INTEGER, INTEGER)
        .as(a -> slice(a.array(0), a.integer(1), a.integer(2)));
    library
        .define(ArrayTyping.ANY, BOOLEAN, ANY, ARRAY, TEXT)
        .forCall(call -> quantified(call, true));
    library
        .define(ArrayTyping.ALL, BOOLEAN, ANY, ARRAY, TEXT)
        .forCall(call -> quantified(call, false));
  }

  private static void defineMeasures(Library library) {
    library.define("cardinality", INTEGER, ARRAY).as(a -> (long) a.array(0).size());
    library
        .define("array_length", INTEGER, ARRAY, INTEGER)
        .as(ofDimension(array -> (long) array.size()));
    library
        .define("array_lower", INTEGER, ARRAY, INTEGER)
        .as(ofDimension(array -> (long) array.first()));
    library
        .define("array_upper", INTEGER, ARRAY, INTEGER)
        .as(ofDimension(array -> (long) array.last()));
    library.define("array_ndims", INTEGER, ARRAY).as(ofDimension(_ -> 1L));
    library
        .define("array_dims", TEXT, ARRAY)
        .as(ofDimension(array -> "[" + array.first() + ":" + array.last() + "]"));
  }

  private static void defineSearches(Library library) {
    library.define("@>", BOOLEAN, ARRAY, ARRAY).as(a -> countFound(a, 0, 1) == a.array(1).size());
    library.define("<@", BOOLEAN, ARRAY, ARRAY).as(a -> countFound(a, 1, 0) == a.array(0).size());
    library.define("&&", BOOLEAN, ARRAY, ARRAY).as(a -> countFound(a, 1, 0) > 0);
    library
        .define("array_position", INTEGER, ARRAY, ANY)
        .calledOnNull()
        .as(unlessFirstIsNull(ArrayFunctions::position));
    library
        .define("array_position", INTEGER, ARRAY, ANY, INTEGER)
        .calledOnNull()
        .as(unlessFirstIsNull(ArrayFunctions::position));
    library
        .define("array_positions", ARRAY, ARRAY, ANY)
        .calledOnNull()
        .as(unlessFirstIsNull(a -> ArrayValue.of(positions(a).toList())));
  }

  private static void defineEdits(Library library) {
    library
        .define("array_cat", ARRAY, ARRAY, ARRAY)
        .calledOnNull()
        .as(a ->
            a.nullable(0) == null && a.nullable(1) == null
                ? null
                : concatenated(
                    orEmpty(a, 0).elements(),
                    orEmpty(a, 1).elements(),
                    orEmpty(a, orEmpty(a, 0).size() == 0 ? 1 : 0).first()));
    library
        .define("array_append", ARRAY, ARRAY, ANY)
        .calledOnNull()
        .as(a ->
            concatenated(
                orEmpty(a, 0).elements(),
                Collections.singletonList(a.nullable(1)),
                orEmpty(a, 0).first()));
    library
        .define("array_prepend", ARRAY, ANY, ARRAY)
        .calledOnNull()
        .as(a ->
            concatenated(
                Collections.singletonList(a.nullable(0)),
                orEmpty(a, 1).elements(),
                orEmpty(a, 1).first()));
    library
        .define("array_remove", ARRAY, ARRAY, ANY)
        .calledOnNull()
        .as(unlessFirstIsNull(ArrayFunctions::replaced));
    library
        .define("array_replace", ARRAY, ARRAY, ANY, ANY)
        .calledOnNull()
        .as(unlessFirstIsNull(ArrayFunctions::replaced));
    library.define("trim_array", ARRAY, ARRAY, INTEGER).as(a -> trimmed(a.array(0), a.integer(1)));
  }

  private static Signature.Body unlessFirstIsNull(Signature.Body body) {
    return a -> a.nullable(0) == null ? null : body.apply(a);
  }

  /** An empty array has no dimension, and any other only the first. */
  private static Signature.Body ofDimension(Function<ArrayValue, Object> measure) {
    return a ->
        a.array(0).size() == 0 || (a.count() > 1 && a.integer(1) != 1)
            ? null
            : measure.apply(a.array(0));
  }

  private static ArrayValue orEmpty(Arguments a, int index) {
    return a.nullable(index) == null ? ArrayValue.EMPTY : a.array(index);
  }

  /** ANY is decided by the first test that is true, and ALL by the first that is false. */
  private static Signature.Body quantified(Expr.Call call, boolean decisive) {
    PairTest test = pairTest(ArrayTyping.elementTest(call.arguments()));
    return a -> {
      if (a.nullable(1) == null) {
        return null;
      }
      Object value = a.nullable(0);
      long steps = Steps.of(value);
      boolean anyNull = false;
      for (Object element : a.array(1).elements()) {
        a.take(steps);
        if (value == null || element == null) {
          anyNull = true;
        } else if (test.holds(a, value, element) == decisive) {
          return decisive;
        }
      }
      return anyNull ? null : !decisive;
    };
  }

  private interface PairTest {
    boolean holds(Arguments context, Object left, Object right);
  }

  private static PairTest pairTest(Expr test) {
    return switch (test) {
      case Expr.Compare(Expr.Comparison comparison, Expr first, _) ->
          (_, left, right) -> comparison.holds(Values.compare(first.type(), left, right));
      case Expr.Not(Expr operand) -> {
        PairTest opposite = pairTest(operand);
        yield (a, left, right) -> !opposite.holds(a, left, right);
      }
      case Expr.Call call
          when Functions.of(call).implementation()
              instanceof Signature.OnValues(Signature.Body body, _) ->
          (a, left, right) -> body.apply(a.of(call, left, right)) instanceof Boolean truth && truth;
      default -> throw new IllegalArgumentException("no operator binds to " + test);
    };
  }

  /** Counts the elements of one argument that another holds. NULL is never found. */
  private static int countFound(Arguments a, int holder, int sought) {
    Type type = a.type(holder).scalar();
    Set<Object> held =
        new TreeSet<>((left, right) -> {
          a.passElement(left);
          a.passElement(right);
          return Values.compare(type, left, right);
        });
    for (Object element : a.array(holder).elements()) {
      if (element != null) {
        held.add(element);
      }
    }
    int found = 0;
    for (Object element : a.array(sought).elements()) {
      found += element != null && held.contains(element) ? 1 : 0;
    }
    return found;
  }

  private static boolean isSought(Arguments a, @Nullable Object element) {
    a.passElement(a.nullable(1));
    return Values.compareElements(a.type(0).scalar(), element, a.nullable(1)) == 0;
  }

  private static Stream<Long> positions(Arguments a) {
    ArrayValue array = a.array(0);
    return LongStream.rangeClosed(array.first(), array.last())
        .filter(at -> isSought(a, array.get(at)))
        .boxed();
  }

  private static @Nullable Object position(Arguments a) {
    if (a.count() == 3 && a.nullable(2) == null && a.array(0).size() > 0) {
      throw new SqlException(SqlState.NULL_VALUE_NOT_ALLOWED, "initial position must not be null");
    }
    return positions(a).filter(at -> a.count() == 2 || at >= a.integer(2)).findFirst().orElse(null);
  }

  /** Replaces the second argument by the third, or removes it if there is no third. */
  private static ArrayValue replaced(Arguments a) {
    if (a.count() == 3) {
      a.willMake(positions(a).count() * Values.weight(a.nullable(2)));
    }
    List<@Nullable Object> elements = new ArrayList<>();
    for (Object element : a.array(0).elements()) {
      if (!isSought(a, element)) {
        elements.add(element);
      } else if (a.count() == 3) {
        elements.add(a.nullable(2));
      }
    }
    return new ArrayValue(elements, a.array(0).first());
  }

  private static ArrayValue concatenated(
      List<@Nullable Object> left, List<@Nullable Object> right, int first) {
    List<@Nullable Object> elements = new ArrayList<>(left);
    elements.addAll(right);
    return new ArrayValue(elements, first);
  }

  private static ArrayValue slice(ArrayValue array, long from, long to) {
    long start = Math.max(from, array.first()) - array.first();
    long end = Math.min(to, array.last()) - array.first() + 1;
    return start >= end
        ? ArrayValue.EMPTY
        : ArrayValue.of(array.elements().subList((int) start, (int) end));
  }

  private static ArrayValue trimmed(ArrayValue array, long count) {
    if (count < 0 || count > array.size()) {
      throw new SqlException(
          SqlState.ARRAY_SUBSCRIPT_ERROR,
          "number of elements to trim must be between 0 and " + array.size());
    }
    return slice(array, array.first(), array.last() - count);
  }

  private static String joined(Arguments a) {
    Object forNull = a.count() == 3 ? a.nullable(2) : null;
    List<String> parts = new ArrayList<>();
    for (Object text :
        a.array(0)
            .map(element -> TextFormat.format(a.type(0).scalar(), element, a.zone()))
            .elements()) {
      if ((text == null ? forNull : text) instanceof String part) {
        parts.add(part);
      }
    }
    a.willMake(parts.stream().mapToLong(part -> (long) part.length() + a.text(1).length()).sum());
    return String.join(a.text(1), parts);
  }

  /** A NULL delimiter splits into characters, and an empty one not at all. */
  private static ArrayValue split(Arguments a) {
    String text = a.text(0);
    if (text.isEmpty()) {
      return ArrayValue.EMPTY;
    }
    Stream<String> parts;
    if (a.nullable(1) instanceof String delimiter) {
      a.take((long) text.length() * delimiter.length());
      parts = delimiter.isEmpty() ? Stream.of(text) : Splitter.on(delimiter).splitToStream(text);
    } else {
      parts = text.codePoints().mapToObj(Character::toString);
    }
    Object forNull = a.count() == 3 ? a.nullable(2) : null;
    return ArrayValue.of(
        parts
            .limit(ArrayValue.MAX_ELEMENTS + 1L)
            .<@Nullable Object>map(part -> part.equals(forNull) ? null : part)
            .toList());
  }
}
