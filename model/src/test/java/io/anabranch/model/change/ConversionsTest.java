package io.anabranch.model.change;

import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.base.SqlException;
import io.anabranch.model.expr.Environment;
import io.anabranch.model.expr.Evaluator;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Exprs;
import io.anabranch.model.schema.Column;
import io.anabranch.model.schema.ColumnId;
import io.anabranch.model.type.Casts;
import io.anabranch.model.type.Type;
import io.anabranch.model.type.Values;
import io.anabranch.model.type.Zone;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Tries every cast between the column types on hard values. One that older branches undo must give
 * each value back byte for byte, and {@link Lookalikes} must notice those that cannot.
 */
class ConversionsTest {
  private static final ColumnId ID = new ColumnId(1);
  private static final List<Type> TYPES =
      List.of(
          Type.BOOLEAN,
          Type.SMALLINT,
          Type.INTEGER,
          Type.BIGINT,
          Type.NUMERIC,
          Type.named("numeric", List.of(6, 2)),
          Type.named("numeric", List.of(5, 2)),
          Type.named("numeric", List.of(30, 4)),
          Type.REAL,
          Type.DOUBLE,
          Type.TEXT,
          Type.named("varchar", List.of(3)),
          Type.named("varchar", List.of(40)),
          Type.named("char", List.of(3)),
          Type.named("char", List.of(40)),
          Type.of(Type.Kind.CHAR),
          Type.BYTEA,
          Type.UUID,
          Type.DATE,
          Type.TIMESTAMP,
          Type.named("timestamp", List.of(0)),
          Type.TIMESTAMPTZ,
          Type.named("timestamptz", List.of(3)),
          Type.JSONB);

  /** Each type takes those of these that it can read. */
  private static final List<String> TEXTS =
      List.of(
          "true",
          "0",
          "-0",
          "1",
          "1.50",
          "0.1",
          "-32768",
          "16777217",
          "2147483647",
          "9007199254740993",
          "-9223372036854775808",
          "1e-40",
          "1.7976931348623157e308",
          "NaN",
          "infinity",
          "-infinity",
          "",
          " ",
          "a",
          "a ",
          "abc",
          "abc  ",
          "\\x00ff",
          "{\"a\": 1.50}",
          "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11",
          "2024-03-10 02:30:00",
          "2024-03-10 03:30:00",
          "2024-11-03 05:30:00",
          "2024-11-03 06:30:00",
          "2011-12-30",
          "2011-12-31",
          "1883-11-18 16:58:00",
          "2024-01-01 00:00:00.123456",
          "0044-03-15 BC",
          "200000-01-01");

  @ParameterizedTest
  @ValueSource(strings = {"UTC", "Etc/GMT-9", "America/New_York", "Pacific/Apia"})
  void undoesOnlyWhatComesBackExactly(String zone) {
    int undone = 0;
    for (Type from : TYPES) {
      for (Expr cast : casts(from, zone)) {
        Optional<Expr> back = Conversions.undo(cast, ID);
        if (back.isPresent()) {
          undone++;
          assertThat(changedBy(cast, back.get(), from)).as("%s", cast).isEmpty();
          assertThat(values(from)).as("%s", cast).noneMatch(lookalikes(from, cast)::existFor);
        }
      }
    }
    assertThat(undone).isGreaterThan(200);
  }

  @ParameterizedTest
  @ValueSource(strings = {"UTC", "America/New_York", "Pacific/Apia"})
  void findsALookalikeOfEveryValueThatComesBackChanged(String zone) {
    int changed = 0;
    for (Type from : TYPES) {
      for (Expr cast : casts(from, zone)) {
        Expr back = Conversions.undoMostValues(cast, ID).orElse(null);
        for (Object guess : back == null ? List.of() : changedBy(cast, back, from)) {
          changed++;
          assertThat(lookalikes(from, cast).existFor(guess)).as("%s of %s", cast, guess).isTrue();
        }
      }
    }
    assertThat(changed).isPositive();
  }

  private static List<Expr> casts(Type from, String zone) {
    return TYPES.stream()
        .filter(to -> Casts.allowed(from.kind(), to.kind(), Casts.Context.EXPLICIT))
        .flatMap(to ->
            Stream.of(true, false)
                .map(explicit -> new Expr.Cast(to, new Expr.ColumnRef(from, ID), explicit)))
        .map(cast -> Exprs.pin(cast, new Environment(0, zone), 0, List.of()))
        .toList();
  }

  /** Returns what comes back for the values that convert, where it is not the same. */
  private static List<Object> changedBy(Expr cast, Expr back, Type from) {
    List<Object> guesses = new ArrayList<>();
    for (Object value : values(from)) {
      Object converted;
      try {
        converted = evaluate(cast, from, value);
      } catch (SqlException _) {
        continue;
      }
      Object guess = evaluate(back, cast.type(), converted);
      if (!Values.encode(from, guess).equals(Values.encode(from, value))) {
        guesses.add(guess);
      }
    }
    return guesses;
  }

  private static List<Object> values(Type type) {
    List<Object> values = new ArrayList<>();
    for (String text : TEXTS) {
      try {
        values.add(Casts.convert(Type.TEXT, type, text, false, Zone.UTC));
      } catch (SqlException _) {
        // This text is meant for another type.
      }
    }
    return values;
  }

  private static Object evaluate(Expr expr, Type type, Object value) {
    return Objects.requireNonNull(
        Evaluator.constant(
            Exprs.substitute(expr, Map.of(ID, Exprs.constant(type, value))),
            List.of(),
            Environment.DEFAULT));
  }

  private static Lookalikes lookalikes(Type from, Expr cast) {
    return new Lookalikes(new Column(ID, "c", from, false, null, null, null), cast);
  }
}
