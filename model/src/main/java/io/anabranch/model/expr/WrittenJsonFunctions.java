package io.anabranch.model.expr;

import static io.anabranch.model.expr.Library.ANY;
import static io.anabranch.model.type.Type.Kind.INTEGER;
import static io.anabranch.model.type.Type.Kind.JSON;
import static io.anabranch.model.type.Type.Kind.TEXT;

import com.google.common.collect.Iterables;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.model.type.ArrayText;
import io.anabranch.model.type.ArrayValue;
import io.anabranch.model.type.Json;
import io.anabranch.model.type.TextFormat;
import io.anabranch.model.type.Type;
import io.anabranch.model.type.WrittenJson;
import java.util.List;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The operators and functions of json. They space their results as PostgreSQL does. */
final class WrittenJsonFunctions {
  private WrittenJsonFunctions() {}

  static void defineIn(Library library) {
    defineGetter(
        library.define("->", JSON, JSON, TEXT),
        library.define("->>", TEXT, JSON, TEXT),
        a -> member(first(a), a.text(1)));
    defineGetter(
        library.define("->", JSON, JSON, INTEGER),
        library.define("->>", TEXT, JSON, INTEGER),
        a -> element(first(a), (int) a.integer(1)));
    defineGetter(
        library.define("#>", JSON, JSON, TEXT),
        library.define("#>>", TEXT, JSON, TEXT),
        a -> follow(a, ArrayText.parse(a.text(1)).elements()));
    defineGetter(
        library.define("json_extract_path", JSON, JSON, TEXT, TEXT).variadic(),
        library.define("json_extract_path_text", TEXT, JSON, TEXT, TEXT).variadic(),
        a -> follow(a, a.notNull(1).mapToObj(a::text).toList()));
    library.define("json_typeof", TEXT, JSON).as(a -> first(a).typeName());
    library.define("json_array_length", INTEGER, JSON).as(a -> length(first(a)));
    library.define("to_json", JSON, ANY).stable().as(a -> toJson(a, 0));
    library
        .define("json_build_array", JSON, ANY)
        .variadic()
        .stable()
        .calledOnNull()
        .as(a -> join("[", IntStream.range(0, a.count()).mapToObj(i -> toJson(a, i)), ", ", "]"));
    library
        .define("json_build_object", JSON, ANY)
        .variadic()
        .stable()
        .calledOnNull()
        .as(WrittenJsonFunctions::buildObject);
  }

  private static void defineGetter(
      Library.Definition asJson,
      Library.Definition asText,
      Function<Arguments, @Nullable WrittenJson> getter) {
    asJson.as(a -> Optional.ofNullable(getter.apply(a)).map(WrittenJson::text).orElse(null));
    asText.as(a -> Optional.ofNullable(getter.apply(a)).map(WrittenJson::asText).orElse(null));
  }

  private static WrittenJson first(Arguments a) {
    return new WrittenJson(a.text(0).trim());
  }

  /** Of members with one key, the last counts. */
  private static @Nullable WrittenJson member(WrittenJson object, String key) {
    WrittenJson found = null;
    if (object.isObject()) {
      for (WrittenJson.Part part : object.parts()) {
        found = part.key().equals(key) ? part.value() : found;
      }
    }
    return found;
  }

  private static @Nullable WrittenJson element(WrittenJson array, @Nullable Integer index) {
    if (index == null || !array.isArray()) {
      return null;
    }
    int place = index < 0 ? index + Iterables.size(array.parts()) : index;
    WrittenJson.Part part = place < 0 ? null : Iterables.get(array.parts(), place, null);
    return part == null ? null : part.value();
  }

  private static @Nullable WrittenJson follow(Arguments a, List<? extends @Nullable Object> path) {
    WrittenJson found = first(a);
    for (Object step : path) {
      if (found == null || step == null) {
        return null;
      }
      a.take(found.text().length());
      found =
          found.isObject()
              ? member(found, step.toString())
              : element(found, JsonPaths.index(step.toString()));
    }
    return found;
  }

  private static long length(WrittenJson array) {
    if (!array.isArray()) {
      throw invalid("cannot get array length of a " + (array.isObject() ? "non-array" : "scalar"));
    }
    return Iterables.size(array.parts());
  }

  private static String toJson(Arguments a, int index) {
    return toJson(a, a.type(index), a.nullable(index));
  }

  private static String toJson(Arguments a, Type type, @Nullable Object value) {
    return switch (value) {
      case null -> "null";
      case String written when type.kind() == JSON -> written;
      case ArrayValue array ->
          join(
              "[", array.elements().stream().map(each -> toJson(a, type.scalar(), each)), ",", "]");
      default -> {
        Json json = JsonFunctions.toJson(a, type, value);
        // Unlike in jsonb, 1e+20 keeps its exponent.
        yield json instanceof Json.Decimal
            ? TextFormat.format(type, value, a.zone())
            : json.toString();
      }
    };
  }

  private static String buildObject(Arguments a) {
    if (a.count() % 2 != 0) {
      throw invalid("argument list must have even number of elements");
    }
    return join(
        "{",
        IntStream.range(0, a.count() / 2)
            .mapToObj(i -> key(a, 2 * i) + " : " + toJson(a, 2 * i + 1)),
        ", ",
        "}");
  }

  private static String key(Arguments a, int index) {
    if (a.nullable(index) == null) {
      throw invalid("argument " + (index + 1) + " cannot be null");
    }
    if (a.type(index).isJson() || a.type(index).isArray()) {
      throw invalid("key value must be scalar, not array, composite, or json");
    }
    String key = toJson(a, index);
    return key.startsWith("\"") ? key : '"' + key + '"';
  }

  private static String join(String open, Stream<String> parts, String between, String close) {
    var whole = new StringJoiner(between, open, close);
    parts.forEach(part -> TextFunctions.checkLength(whole.add(part).length()));
    return whole.toString();
  }

  private static SqlException invalid(String message) {
    return new SqlException(SqlState.INVALID_PARAMETER_VALUE, message);
  }
}
