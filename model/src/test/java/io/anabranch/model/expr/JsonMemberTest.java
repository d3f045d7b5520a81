package io.anabranch.model.expr;

import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.base.Bytes;
import io.anabranch.model.row.RowCodec;
import io.anabranch.model.schema.ColumnId;
import io.anabranch.model.schema.Layout;
import io.anabranch.model.type.Json;
import io.anabranch.model.type.Type;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.NullSource;
import org.junit.jupiter.params.provider.ValueSource;

class JsonMemberTest {
  private static final Layout.Field ID = new Layout.Field(new ColumnId(1), Type.INTEGER);
  private static final Layout.Field DOCUMENT = new Layout.Field(new ColumnId(2), Type.JSONB);
  private static final Layout LAYOUT = new Layout(List.of(ID, DOCUMENT), List.of(ID.id()));

  @ParameterizedTest
  @NullSource
  @ValueSource(
      strings = {
        "1",
        "null",
        "\"a\"",
        "{}",
        "[\"a\", {\"a\": 1}]",
        "{\"a\": null, \"\": 1.50, \"é\\\"😀\": \"\\n😀\"}",
        "{\"b\": {\"a\": [1, {\"last\": 2}]}, \"c\": \"\\\"last\\\": }\", \"last\": {\"a\": [true]}}"
      })
  void aMemberOfAColumnIsThatOfTheWholeValue(@Nullable String text) {
    Json value = text == null ? null : Json.parse(text);
    Bytes row = new RowCodec(LAYOUT).encode(Arrays.asList(1L, value));

    for (String operator : List.of("->", "->>")) {
      for (String key : List.of("a", "b", "c", "", "last", "é\"😀", "0")) {
        assertThat(member(DOCUMENT.reference(), operator, key, row))
            .isEqualTo(member(Exprs.constant(Type.JSONB, value), operator, key, row));
      }
    }
  }

  private static @Nullable Object member(Expr object, String operator, String key, Bytes row) {
    Expr call = Typing.operator(operator, List.of(object, Exprs.constant(Type.TEXT, key)));
    return Evaluator.compile(call, LAYOUT).evaluate(row);
  }
}
