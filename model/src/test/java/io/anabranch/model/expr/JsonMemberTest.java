package io.anabranch.model.expr;

import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.base.Bytes;
import io.anabranch.model.row.RowCodec;
import io.anabranch.model.schema.ColumnId;
import io.anabranch.model.schema.Layout;
import io.anabranch.model.type.Json;
import io.anabranch.model.type.Type;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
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

  @Test
  void soIsEachMemberOfARandomDocument() {
    var random = new SplittableRandom(1);
    for (int round = 0; round < 3000; round++) {
      Json.Members value = object(random, 3);
      Bytes row = new RowCodec(LAYOUT).encode(List.of(1L, value));
      for (String key :
          Stream.concat(value.members().keySet().stream(), Stream.of(text(random))).toList()) {
        assertThat(member(DOCUMENT.reference(), "->", key, row))
            .as("%s of %s", key, value)
            .isEqualTo(value.members().get(key));
      }
    }
  }

  private static Json.Members object(RandomGenerator random, int depth) {
    Map<String, Json> members = new HashMap<>();
    for (int left = random.nextInt(5); left > 0; left--) {
      members.put(text(random), value(random, depth - 1));
    }
    return new Json.Members(members);
  }

  private static Json value(RandomGenerator random, int depth) {
    return switch (random.nextInt(depth == 0 ? 4 : 6)) {
      case 0 -> new Json.Null();
      case 1 -> new Json.Bool(random.nextBoolean());
      case 2 -> Json.Decimal.of(BigDecimal.valueOf(random.nextInt(), random.nextInt(4)));
      case 3 -> new Json.Text(text(random));
      case 4 -> object(random, depth);
      default ->
          new Json.Array(
              Stream.generate(() -> value(random, depth - 1)).limit(random.nextInt(3)).toList());
    };
  }

  private static String text(RandomGenerator random) {
    int[] points = "ab\"\\{}[],: /\n\001é😀".codePoints().toArray();
    int length = random.nextInt(4);
    return new String(
        random.ints(length, 0, points.length).map(i -> points[i]).toArray(), 0, length);
  }

  private static @Nullable Object member(Expr object, String operator, String key, Bytes row) {
    Expr call = Typing.operator(operator, List.of(object, Exprs.constant(Type.TEXT, key)));
    return Evaluator.compile(call, LAYOUT).evaluate(row);
  }
}
