package io.anabranch.model.expr;

import static io.anabranch.model.expr.Library.ANY;
import static io.anabranch.model.type.Type.Kind.BOOLEAN;
import static io.anabranch.model.type.Type.Kind.INTEGER;
import static io.anabranch.model.type.Type.Kind.JSONB;
import static io.anabranch.model.type.Type.Kind.TEXT;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.primitives.Ints;
import io.anabranch.base.Bytes;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.model.type.ArrayValue;
import io.anabranch.model.type.Casts;
import io.anabranch.model.type.Json;
import io.anabranch.model.type.Json.Array;
import io.anabranch.model.type.Json.Members;
import io.anabranch.model.type.TextFormat;
import io.anabranch.model.type.Type;
import java.math.BigDecimal;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The operators and functions of jsonb. */
final class JsonFunctions {
  private static final int COMPARISON_STEPS = 50;

  private JsonFunctions() {}

  static void defineIn(Library library) {
    defineGetter(
        library.define("->", JSONB, JSONB, TEXT),
        library.define("->>", TEXT, JSONB, TEXT),
        a -> a.json(0) instanceof Members object ? object.members().get(a.text(1)) : null);
    defineGetter(
        library.define("->", JSONB, JSONB, INTEGER),
        library.define("->>", TEXT, JSONB, INTEGER),
        a ->
            a.json(0) instanceof Members
                ? null
                : child(new Array(elements(a.json(0))), a.printed(1), Ints::tryParse));
    defineGetter(
        JsonPaths.takingPath(library.define("#>", JSONB, JSONB, TEXT)),
        JsonPaths.takingPath(library.define("#>>", TEXT, JSONB, TEXT)),
        a -> follow(a.json(0), JsonPaths.of(a), JsonPaths.indexes(a)));
    defineGetter(
        library
            .define("jsonb_extract_path", JSONB, JSONB, TEXT, TEXT)
            .variadic()
            .revised(Revisions.SECOND, JsonPaths.MAY_PAD_AN_INDEX),
        library
            .define("jsonb_extract_path_text", TEXT, JSONB, TEXT, TEXT)
            .variadic()
            .revised(Revisions.SECOND, JsonPaths.MAY_PAD_AN_INDEX),
        a -> follow(a.json(0), a.notNull(1).mapToObj(a::text).toList(), JsonPaths.indexes(a)));
    library.define("@>", BOOLEAN, JSONB, JSONB).as(a -> containsAtTop(a, a.json(0), a.json(1)));
    library.define("<@", BOOLEAN, JSONB, JSONB).as(a -> containsAtTop(a, a.json(1), a.json(0)));
    library.define("? jsonb_exists", BOOLEAN, JSONB, TEXT).as(a -> has(a.json(0), a.text(1)));
    JsonPaths.takingKeys(library.define("?|", BOOLEAN, JSONB, TEXT))
        .as(a -> {
          Set<String> keys = keys(a);
          return removeHeld(keys, a.json(0));
        });
    JsonPaths.takingKeys(library.define("?&", BOOLEAN, JSONB, TEXT))
        .as(a -> {
          Set<String> keys = keys(a);
          removeHeld(keys, a.json(0));
          return keys.isEmpty();
        });
    library.define("||", JSONB, JSONB, JSONB).as(a -> concatenate(a.json(0), a.json(1)));
    library.define("-", JSONB, JSONB, TEXT).as(a -> withoutKey(container(a.json(0)), a.text(1)));
    library.define("-", JSONB, JSONB, Type.Kind.ARRAY).as(JsonFunctions::withoutKeys);
    library
        .define("-", JSONB, JSONB, INTEGER)
        .as(a ->
            edit(
                array(a.json(0), "cannot delete by position from"),
                List.of(a.printed(1)),
                Ints::tryParse,
                null,
                false));
    JsonPaths.takingPath(library.define("#-", JSONB, JSONB, TEXT))
        .as(a -> editAtPath(a, null, false));
    JsonPaths.takingPath(library.define("jsonb_set", JSONB, JSONB, TEXT, JSONB))
        .as(a -> editAtPath(a, a.json(2), true));
    JsonPaths.takingPath(library.define("jsonb_set", JSONB, JSONB, TEXT, JSONB, BOOLEAN))
        .as(a -> editAtPath(a, a.json(2), a.bool(3)));
    library.define("jsonb_typeof", TEXT, JSONB).as(a -> a.json(0).typeName());
    library
        .define("jsonb_array_length", INTEGER, JSONB)
        .as(a -> (long) array(a.json(0), "cannot get array length of").elements().size());
    library.define("jsonb_strip_nulls", JSONB, JSONB).as(a -> stripNulls(a.json(0)));
    library.define("to_jsonb", JSONB, ANY).stable().as(a -> toJson(a, 0));
    library
        .define("jsonb_build_array", JSONB, ANY)
        .variadic()
        .stable()
        .calledOnNull()
        .as(a -> new Array(IntStream.range(0, a.count()).mapToObj(i -> toJson(a, i)).toList()));
    library
        .define("jsonb_build_object", JSONB, ANY)
        .variadic()
        .stable()
        .calledOnNull()
        .revised(arguments ->
            IntStream.range(0, arguments.size())
                .anyMatch(i -> i % 2 == 0 && isFloat(arguments.get(i).type())))
        .as(JsonFunctions::buildObject);
  }

  private static void defineGetter(
      Library.Definition asJson, Library.Definition asText, Signature.Body getter) {
    asJson.as(getter);
    asText.as(a ->
        switch (getter.apply(a)) {
          case null -> null;
          case Json.Null _ -> null;
          case Json.Text(String text) -> text;
          case Object other -> other.toString();
        });
  }

  /** Returns the keys that are asked for, of which a NULL is left out. */
  private static Set<String> keys(Arguments a) {
    return JsonPaths.of(a).stream()
        .filter(Objects::nonNull)
        .collect(Collectors.toCollection(HashSet::new));
  }

  /** Removes the keys that a value has, in one pass, and returns whether there were any. */
  private static boolean removeHeld(Set<String> keys, Json value) {
    if (value instanceof Members object) {
      return keys.removeIf(object.members()::containsKey);
    }
    boolean found = false;
    for (Json element : elements(value)) {
      found |= element instanceof Json.Text(String text) && keys.remove(text);
    }
    return found;
  }

  /** Returns an array's elements. Any other value counts as an array of itself. */
  private static List<Json> elements(Json value) {
    return value instanceof Array array ? array.elements() : List.of(value);
  }

  private static @Nullable Json child(
      @Nullable Json value, String step, JsonPaths.Indexes indexes) {
    if (value instanceof Array(List<Json> elements)) {
      Integer index = indexes.read(step);
      return (index == null || index >= elements.size() || index < -elements.size())
          ? null
          : elements.get(Math.floorMod(index, elements.size()));
    }
    return value instanceof Members object ? object.members().get(step) : null;
  }

  private static @Nullable Json follow(
      Json value, List<? extends @Nullable String> path, JsonPaths.Indexes indexes) {
    Json found = value;
    for (String step : path) {
      found = step == null ? null : child(found, step, indexes);
    }
    return found;
  }

  private static boolean has(Json value, String key) {
    return value instanceof Members object
        ? object.members().containsKey(key)
        : elements(value).contains(new Json.Text(key));
  }

  private static boolean containsAtTop(Arguments a, Json whole, Json part) {
    return contains(
        a,
        whole,
        (whole instanceof Array && !(part instanceof Members)) ? new Array(elements(part)) : part);
  }

  private static boolean contains(Arguments a, @Nullable Json whole, Json part) {
    // Arrays of containers are compared each with each.
    a.take(COMPARISON_STEPS + (part instanceof Members ? 0 : Steps.of(whole) + Steps.of(part)));
    return switch (part) {
      case Members wanted ->
          whole instanceof Members object
              && wanted.members().entrySet().stream()
                  .allMatch(member ->
                      contains(a, object.members().get(member.getKey()), member.getValue()));
      case Array wanted ->
          whole instanceof Array array && containsAll(a, array.elements(), wanted.elements());
      default -> whole != null && whole.sortKey().equals(part.sortKey());
    };
  }

  private static boolean containsAll(Arguments a, List<Json> held, List<Json> wanted) {
    Set<Bytes> missing =
        wanted.stream().map(Json::sortKey).collect(Collectors.toCollection(HashSet::new));
    for (Iterator<Json> each = held.iterator(); each.hasNext() && !missing.isEmpty(); ) {
      missing.remove(each.next().sortKey());
    }
    return wanted.stream()
        .allMatch(part ->
            !missing.contains(part.sortKey())
                || ((part instanceof Array || part instanceof Members)
                    && held.stream().anyMatch(element -> contains(a, element, part))));
  }

  private static Json concatenate(Json left, Json right) {
    if (left instanceof Members first && right instanceof Members second) {
      Map<String, Json> members = new HashMap<>(first.members());
      members.putAll(second.members());
      return new Members(members);
    }
    return Json.arrayOf(Iterables.concat(elements(left), elements(right)));
  }

  private static Json withoutKeys(Arguments a) {
    Json value = container(a.json(0));
    a.take(Steps.of(value) * a.array(1).size());
    for (Object key : a.array(1).elements()) {
      value = key == null ? value : withoutKey(value, key.toString());
    }
    return value;
  }

  private static Json withoutKey(Json value, String key) {
    return value instanceof Array array
        ? Json.arrayOf(
            Iterables.filter(array.elements(), element -> !element.equals(new Json.Text(key))))
        : edit(value, List.of(key), Ints::tryParse, null, false);
  }

  private static Json editAtPath(Arguments a, @Nullable Json replacement, boolean create) {
    List<@Nullable String> path = JsonPaths.of(a);
    if (!create && a.json(0) instanceof Members object && object.members().isEmpty()) {
      return object;
    }
    return edit(container(a.json(0)), path, JsonPaths.indexes(a), replacement, create);
  }

  /** Replaces what a path leads to, or removes it if the replacement is null. */
  private static Json edit(
      Json value,
      List<? extends @Nullable String> path,
      JsonPaths.Indexes indexes,
      @Nullable Json replacement,
      boolean create) {
    if (path.isEmpty() || (!create && elements(value).isEmpty())) {
      return value;
    }
    String step = path.getFirst();
    if (step == null) {
      throw new SqlException(SqlState.NULL_VALUE_NOT_ALLOWED, "a path element is null");
    }
    Integer index = indexes.read(step);
    if (value instanceof Array && index == null) {
      throw new SqlException(
          SqlState.INVALID_TEXT_REPRESENTATION, "path element is not an integer: \"" + step + "\"");
    }
    Json old = child(value, step, indexes);
    if (old == null && !(create && path.size() == 1)) {
      return value;
    }
    Json changed =
        (old == null || path.size() == 1)
            ? replacement
            : edit(old, path.subList(1, path.size()), indexes, replacement, create);
    if (value instanceof Members object) {
      Map<String, Json> members = new HashMap<>(object.members());
      members.compute(step, (_, _) -> changed);
      return new Members(members);
    }
    if (value instanceof Array array && index != null) {
      List<Json> elements = array.elements();
      int at = Math.clamp(index < 0 ? index + elements.size() : index, 0, elements.size());
      return Json.arrayOf(
          Iterables.concat(
              elements.subList(0, at),
              changed == null ? List.of() : List.of(changed),
              elements.subList(old == null ? at : at + 1, elements.size())));
    }
    return value;
  }

  private static Json stripNulls(Json value) {
    return switch (value) {
      case Members object ->
          new Members(
              Maps.transformValues(
                  Maps.filterValues(object.members(), member -> !(member instanceof Json.Null)),
                  JsonFunctions::stripNulls));
      case Array array ->
          Json.arrayOf(Iterables.transform(array.elements(), JsonFunctions::stripNulls));
      default -> value;
    };
  }

  private static Json toJson(Arguments a, int index) {
    return toJson(a, a.type(index), a.nullable(index));
  }

  static Json toJson(Arguments a, Type type, @Nullable Object value) {
    if (value == null) {
      return new Json.Null();
    }
    if (value instanceof BigDecimal) {
      a.passElement(value);
    }
    Supplier<String> printed = () -> TextFormat.format(type, value, a.zone());
    return switch (value) {
      case Json json -> json;
      case String written when type.isJson() -> Json.parse(written);
      case Boolean truth -> new Json.Bool(truth);
      case ArrayValue array ->
          new Array(
              array.elements().stream().map(element -> toJson(a, type.scalar(), element)).toList());
      case Number number
          when Casts.Category.of(type.kind()) == Casts.Category.NUMBER
              && (number instanceof BigDecimal || Double.isFinite(number.doubleValue())) ->
          Json.parse(printed.get());
      // Timestamps take ISO 8601's form: a T before the time, and minutes in the offset.
      case Long _ when type.isTimestamp() ->
          new Json.Text(
              printed.get().replaceFirst(" ", "T").replaceFirst("[+-]\\d\\d(?=$| BC)", "$0:00"));
      default -> {
        var text = new Json.Text(printed.get());
        a.willPrint(text);
        yield text;
      }
    };
  }

  private static Json buildObject(Arguments a) {
    if (a.count() % 2 != 0) {
      throw invalid("argument list must have even number of elements");
    }
    Map<String, Json> members = new HashMap<>();
    for (int i = 0; i < a.count(); i += 2) {
      if (a.nullable(i) == null) {
        throw invalid("argument " + (i + 1) + ": key must not be null");
      }
      if ((a.type(i).isJson() || a.type(i).isArray()) && a.sessionRevised()) {
        throw invalid("key value must be scalar, not array, composite, or json");
      }
      Json key = a.revised() && isFloat(a.type(i)) ? new Json.Text(a.printed(i)) : toJson(a, i);
      members.put(key instanceof Json.Text text ? text.value() : key.toString(), toJson(a, i + 1));
    }
    return new Members(members);
  }

  private static boolean isFloat(Type type) {
    return type.kind() == Type.Kind.REAL || type.kind() == Type.Kind.DOUBLE;
  }

  private static Json container(Json value) {
    return value instanceof Members ? value : array(value, "cannot change a part of");
  }

  private static Array array(Json value, String refusal) {
    if (value instanceof Array array) {
      return array;
    }
    throw invalid(refusal + (value instanceof Members ? " an object" : " a scalar"));
  }

  private static SqlException invalid(String message) {
    return new SqlException(SqlState.INVALID_PARAMETER_VALUE, message);
  }
}
