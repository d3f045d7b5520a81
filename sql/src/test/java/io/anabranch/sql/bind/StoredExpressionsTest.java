package io.anabranch.sql.bind;

import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.base.Bytes;
import io.anabranch.base.SqlException;
import io.anabranch.base.Wire;
import io.anabranch.model.expr.Environment;
import io.anabranch.model.expr.Evaluator;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Exprs;
import io.anabranch.model.expr.Typing;
import io.anabranch.model.expr.Volatility;
import io.anabranch.model.schema.ColumnId;
import io.anabranch.model.type.TextFormat;
import io.anabranch.model.type.Type;
import io.anabranch.model.type.Zone;
import io.anabranch.sql.parse.Parser;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Expressions that an earlier release stored must go on giving the results that its rows and
 * indexes hold, while the same SQL, written today, gives the right ones.
 */
class StoredExpressionsTest {
  @ParameterizedTest
  @CsvFileSource(resources = "/stored-expressions.csv", delimiter = '|', quoteCharacter = '`')
  void keepTheirResults(String zone, String sql, String before, String today, String base64) {
    Bytes bytes = Bytes.wrap(Base64.getDecoder().decode(base64));
    Expr stored = Wire.decode(Expr.class, bytes);
    assertThat(result(stored)).isEqualTo(before);
    assertThat(Wire.encode(Expr.class, Exprs.rewrite(stored, node -> node))).isEqualTo(bytes);

    Expr bound = new Binder(Scope.EMPTY, Parameters.none()).bind(Parser.parseTerm(sql));
    Expr written = Exprs.pin(bound, new Environment(0, zone), 0, List.of());
    if (today.equals("=")) {
      // Only an equal expression finds the index that was built from the stored one.
      assertThat(written).isEqualTo(stored);
    } else {
      assertThat(result(Wire.decode(Expr.class, Wire.encode(Expr.class, written))))
          .isEqualTo(today);
    }
  }

  @Test
  void aTemplateFromBeforeEscapesKeepsItsBackslashes() {
    var today =
        (Expr.Call)
            new Binder(Scope.EMPTY, Parameters.none())
                .bind(Parser.parseTerm("to_char(timestamp '2021-01-03', '\\\"YYYY\\\"')"));
    assertThat(result(today)).isEqualTo("\"2021\"");
    assertThat(result(new Expr.Call(today.type(), today.function(), today.arguments())))
        .isEqualTo("\\YYYY\\");
  }

  @Test
  void keepTheirMeaningWhenAColumnChangesItsPrecision() {
    ColumnId column = new ColumnId(1);
    Expr stored =
        new Expr.Call(
            Type.TIMESTAMP,
            "timezone",
            List.of(
                Exprs.constant(Type.TEXT, "MSK"), new Expr.ColumnRef(Type.TIMESTAMPTZ, column)));
    Type rounded = Type.named("timestamptz", List.of(3));
    Expr noon = Exprs.constant(rounded, TextFormat.parse(rounded, "2012-07-01 12:00", Zone.UTC));
    assertThat(result(Retyping.rebind(stored, Map.of(column, noon))))
        .isEqualTo("2012-07-01 15:00:00");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '`',
      value = {
        "('1e23'::float8 + 0)::text; 1e+23; 9.999999999999999e+22",
        "concat('1e23'::float8); 1e+23; 9.999999999999999e+22",
        "decode('YQ', 'base64'); \\x61; 22023",
        "make_timestamp(2024, 1, 1, 0, 0, 60.5); 2024-01-01 00:01:00.5; 22008",
        "lower('P1Y')::interval; 1 year; 22007",
        "substring('abcd', '(a|ab)(c|bcd)(d*)'); a; ab",
        "'éa' ~ '\\ya'; t; f"
      })
  void keepTheirResultsWithoutARevision(String sql, String before, String today) {
    Expr bound = new Binder(Scope.EMPTY, Parameters.none()).bind(Parser.parseTerm(sql));
    Expr stored =
        Exprs.rewrite(
            bound,
            node ->
                switch (node) {
                  case Expr.Call call ->
                      new Expr.Call(call.type(), call.function(), call.arguments());
                  case Expr.Cast cast ->
                      new Expr.Cast(cast.type(), cast.operand(), cast.explicit(), null);
                  default -> node;
                });
    assertThat(result(Exprs.pin(stored, new Environment(0, "UTC", null, null, null), 0, List.of())))
        .isEqualTo(before);
    assertThat(result(bound)).isEqualTo(today);
  }

  @Test
  void keepTheirDigitsWhenTheirColumnIsReplaced() {
    ColumnId column = new ColumnId(1);
    Expr stored = new Expr.Cast(Type.TEXT, new Expr.ColumnRef(Type.DOUBLE, column), true, null);
    Expr other = new Expr.ColumnRef(Type.DOUBLE, new ColumnId(2));
    assertThat(Retyping.rebind(stored, Map.of(column, other)))
        .isEqualTo(new Expr.Cast(Type.TEXT, other, true, null));
  }

  @Test
  void stopTheClock() {
    Expr clock = Typing.function("clock_timestamp", List.of());
    assertThat(Exprs.volatility(clock)).isEqualTo(Volatility.VOLATILE);
    Expr pinned = Exprs.pin(clock, new Environment(0, "UTC"), 0, List.of());
    assertThat(Exprs.volatility(pinned)).isEqualTo(Volatility.IMMUTABLE);
    assertThat(Evaluator.constant(pinned, List.of(), Environment.DEFAULT.ofStatement(1L << 40)))
        .isEqualTo(0L);
  }

  @Test
  void nameTheZoneThatTheyReallyUse() {
    assertThat(new Environment(0, "CET", null, null, null).zoneName()).isEqualTo("<+01>-01");
    assertThat(new Environment(0, "PST", null, null, null).zoneName()).isEqualTo("<-08>+08");
    assertThat(new Environment(0, "UTC", null, null, null).zoneName()).isEqualTo("UTC");
    assertThat(new Environment(0, "CET").zoneName()).isEqualTo("CET");
  }

  private static String result(Expr expr) {
    try {
      Object value = Evaluator.constant(expr, List.of(), Environment.DEFAULT);
      return value == null ? "null" : TextFormat.format(expr.type(), value, Zone.UTC);
    } catch (SqlException e) {
      return e.state().code();
    }
  }
}
