package io.anabranch.sql.bind;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.base.version.Release;
import io.anabranch.base.version.VersionGate;
import io.anabranch.model.expr.Environment;
import io.anabranch.model.expr.Evaluator;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Exprs;
import io.anabranch.model.expr.MaskCalls;
import io.anabranch.model.schema.Column;
import io.anabranch.model.schema.ColumnId;
import io.anabranch.model.type.Type;
import io.anabranch.sql.parse.Parser;
import io.anabranch.sql.syntax.Term;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BinderTest {
  private static final Scope SCOPE =
      Scope.of(List.of(column(1, "i", Type.INTEGER), column(2, "s", Type.TEXT)), "t");

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          (1, 2) < (1, 3) | true
          (1, 2) >= (1, 3) | false
          (2, NULL::int) > (1, 3) | true
          (1, NULL::int) > (1, 3) |
          (1, 'a') IN ((2, 'a'), (1, 'a')) | true
          2 = ANY ('{1, "2", NULL}') | true
          3 = ANY ('{1, NULL}'::int[]) |
          3 > ALL (ARRAY[1, 2]) | true
          3 = ANY ('{}') | false
          NULL IS NOT TRUE | true
          2 NOT BETWEEN 1 AND 3 | false
          """)
  void writesOutRowsAndArrays(String sql, Boolean expected) {
    Expr bound = new Binder(Scope.EMPTY, Parameters.none()).bind(Parser.parseTerm(sql));
    assertThat(Evaluator.constant(bound, List.of(), Environment.DEFAULT)).isEqualTo(expected);
  }

  @Test
  void infersParametersFromTheirUse() {
    Parameters parameters = new Parameters(Arrays.asList(null, null, null, null, Type.BIGINT));
    new Binder(SCOPE, parameters)
        .condition(
            Parser.parseTerm(
                "($1 IS NULL OR t.i = $1) AND s IN ($2, 'a') AND $3 AND $4::date IS NULL AND i < $5"),
            "WHERE");
    assertThat(parameters.types())
        .containsExactly(Type.INTEGER, Type.TEXT, Type.BOOLEAN, Type.DATE, Type.BIGINT);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          missing = 1 | UNDEFINED_COLUMN
          u.i = 1 | UNDEFINED_TABLE
          i | DATATYPE_MISMATCH
          i = s | UNDEFINED_FUNCTION
          i = 'x' | INVALID_TEXT_REPRESENTATION
          i = $1 | UNDEFINED_PARAMETER
          sum(i) > 0 | GROUPING_ERROR
          abs(DISTINCT i) > 0 | WRONG_OBJECT_TYPE
          i IN (SELECT 1) | FEATURE_NOT_SUPPORTED
          """)
  void refuses(String sql, SqlState state) {
    assertThatThrownBy(
            () -> new Binder(SCOPE, Parameters.none()).condition(Parser.parseTerm(sql), "WHERE"))
        .isInstanceOfSatisfying(
            SqlException.class, error -> assertThat(error.state()).isEqualTo(state));
  }

  @Test
  void refusesFewKeysUntilVersion7IsUsed() {
    VersionGate gate = VersionGate.unsaved(Release.VERSIONS);
    gate.install();
    try {
      gate.raise(new VersionGate.Level(7, 6));
      refuses("anabranch_few_keys(i < 5)", SqlState.FEATURE_NOT_SUPPORTED);
      gate.raise(VersionGate.Level.of(7));
      Term term = Parser.parseTerm("anabranch_few_keys(i < 5)");
      assertThat(new Binder(SCOPE, Parameters.none()).bind(term).type()).isEqualTo(Type.BOOLEAN);
    } finally {
      VersionGate.unsaved(Release.VERSIONS).install();
    }
  }

  @Test
  void noNameReachesTheFunctionOfMasks() {
    refuses("\"%s\"(s, 'HASH', 'key') = s".formatted(MaskCalls.FUNCTION), SqlState.SYNTAX_ERROR);
  }

  private static Column column(long id, String name, Type type) {
    return new Column(new ColumnId(id), name, type, false, null, null, null);
  }

  @Test
  void refusesAnExpressionThatDoublesWhenWrittenOut() {
    Term term = Parser.parseTerm("(".repeat(40) + "true" + " > ALL ('{t,f}'))".repeat(40));
    assertThatThrownBy(() -> new Binder(SCOPE, Parameters.none()).bind(term))
        .hasMessageContaining("too large");
  }

  @Test
  void aCheckStopsTheBindingOfRepeatedOperands() {
    Term nested = Parser.parseTerm("(".repeat(12) + "true" + " BETWEEN false AND true)".repeat(12));
    var checks = new AtomicInteger();
    Runnable third =
        () -> {
          if (checks.incrementAndGet() == 3) {
            throw new CancellationException();
          }
        };
    var binder = new Binder(_ -> Exprs.NULL, Parameters.none());
    assertThatThrownBy(() -> Binder.checkedBy(third, () -> binder.bind(nested)))
        .isInstanceOf(CancellationException.class);
  }
}
