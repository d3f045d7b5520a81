package io.anabranch.query.bind;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.model.type.Json;
import io.anabranch.model.type.Type;
import io.anabranch.query.run.Formula;
import io.anabranch.query.run.RowSource;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The functions that give a row for each element or member of a jsonb value. */
final class JsonRows {
  static final ImmutableSet<String> NAMES =
      ImmutableSet.of(
          "jsonb_array_elements",
          "jsonb_array_elements_text",
          "jsonb_each",
          "jsonb_each_text",
          "jsonb_object_keys");

  private JsonRows() {}

  static Listing of(String function, Formula argument, String alias) {
    boolean asText = function.endsWith("_text");
    boolean ofArray = function.startsWith("jsonb_array");
    boolean keysOnly = function.endsWith("_keys");
    var value = new ResultColumn("value", asText ? Type.TEXT : Type.JSONB);
    List<ResultColumn> columns =
        ofArray
            ? List.of(value)
            : keysOnly
                ? List.of(new ResultColumn(alias, Type.TEXT))
                : List.of(new ResultColumn("key", Type.TEXT), value);
    return new Listing(
        columns,
        execution ->
            switch (argument.evaluate(execution)) {
              case null -> RowSource.EMPTY;
              case Json.Array(List<Json> elements) when ofArray ->
                  RowSource.of(
                      Iterables.transform(
                          elements, element -> Collections.singletonList(shown(element, asText))));
              case Json.Members(Map<String, Json> members) when !ofArray ->
                  RowSource.of(
                      Iterables.transform(
                          members.entrySet(),
                          member ->
                              keysOnly
                                  ? List.of(member.getKey())
                                  : Arrays.asList(
                                      member.getKey(), shown(member.getValue(), asText))));
              default ->
                  throw new SqlException(
                      SqlState.INVALID_PARAMETER_VALUE,
                      "cannot call " + function + " on a non-" + (ofArray ? "array" : "object"));
            });
  }

  private static @Nullable Object shown(Json value, boolean asText) {
    return !asText
        ? value
        : switch (value) {
          case Json.Null _ -> null;
          case Json.Text(String text) -> text;
          default -> value.toString();
        };
  }
}
