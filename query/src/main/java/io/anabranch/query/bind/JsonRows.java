package io.anabranch.query.bind;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.model.type.Json;
import io.anabranch.model.type.Type;
import io.anabranch.model.type.WrittenJson;
import io.anabranch.query.run.Formula;
import io.anabranch.query.run.RowSource;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The functions that give a row for each element or member of a json or jsonb value. */
final class JsonRows {
  static final ImmutableSet<String> NAMES =
      Stream.of("array_elements", "array_elements_text", "each", "each_text", "object_keys")
          .flatMap(name -> Stream.of("json_" + name, "jsonb_" + name))
          .collect(ImmutableSet.toImmutableSet());

  private final boolean asText;
  private final boolean ofArray;
  private final boolean keysOnly;
  private final String function;

  JsonRows(String function) {
    this.function = function;
    asText = function.endsWith("_text");
    ofArray = function.contains("_array_");
    keysOnly = function.endsWith("_keys");
  }

  Type argumentType() {
    return function.startsWith("jsonb") ? Type.JSONB : Type.JSON;
  }

  Listing of(Formula argument, String alias) {
    return new Listing(
        row(
            new ResultColumn(keysOnly ? alias : "key", Type.TEXT),
            () -> new ResultColumn("value", asText ? Type.TEXT : argumentType())),
        execution -> {
          Object value = argument.evaluate(execution);
          return execution.holding(Collections.singletonList(value), RowSource.of(rows(value)));
        });
  }

  private Iterable<List<Object>> rows(@Nullable Object value) {
    return switch (value) {
      case null -> List.of();
      case Json.Array(List<Json> elements) when ofArray ->
          Iterables.transform(elements, element -> row("", () -> shown(element)));
      case Json.Members(Map<String, Json> members) when !ofArray ->
          Iterables.transform(
              members.entrySet(), member -> row(member.getKey(), () -> shown(member.getValue())));
      case String text when new WrittenJson(text).typeName().equals(container()) ->
          Iterables.transform(
              new WrittenJson(text).parts(),
              part -> row(part.key(), () -> asText ? part.value().asText() : part.value().text()));
      default ->
          throw new SqlException(
              SqlState.INVALID_PARAMETER_VALUE,
              "cannot call " + function + " on a non-" + container());
    };
  }

  private String container() {
    return ofArray ? "array" : "object";
  }

  private <T> List<T> row(T key, Supplier<@Nullable T> value) {
    return keysOnly
        ? List.of(key)
        : ofArray ? Collections.singletonList(value.get()) : Arrays.asList(key, value.get());
  }

  private @Nullable Object shown(Json value) {
    return !asText
        ? value
        : switch (value) {
          case Json.Null _ -> null;
          case Json.Text(String text) -> text;
          default -> value.toString();
        };
  }
}
