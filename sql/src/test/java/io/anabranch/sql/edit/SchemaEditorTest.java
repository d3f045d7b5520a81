package io.anabranch.sql.edit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.base.Wire;
import io.anabranch.model.change.RowMapping;
import io.anabranch.model.change.SchemaChange;
import io.anabranch.model.change.TableChange;
import io.anabranch.model.change.Translator;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.row.RowCodec;
import io.anabranch.model.schema.Schema;
import io.anabranch.model.schema.Table;
import io.anabranch.sql.bind.Retyping;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What is Anabranch's own in DDL. The system tests compare the rest with PostgreSQL. */
class SchemaEditorTest {
  private final EditContext context =
      new EditContext(new AtomicLong()::incrementAndGet, Instant.parse("2030-01-02T03:04:05Z"), 9);
  private final Schema schema =
      SchemaEditor.apply(
              Schema.EMPTY,
              "CREATE TABLE t (k int, n int, cents int, price numeric(6,2) DEFAULT 1, tag text, PRIMARY KEY (k, n))",
              context)
          .change()
          .applyTo(Schema.EMPTY);
  private final List<Object> row = List.of(1L, 2L, 2_000_000_000L, new BigDecimal("2.75"), "x");

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          CREATE TABLE u (a int, b int UNIQUE) | without the shard key
          CREATE TABLE u (a int PRIMARY KEY, b int) WITH (shard_key = 'b') | without the shard key
          ALTER TABLE t DROP CONSTRAINT t_pkey, DROP k | dropping the shard key
          ALTER TABLE t DROP CONSTRAINT t_pkey, ADD PRIMARY KEY (n) | without the shard key
          ALTER TABLE t ADD UNIQUE (tag) | without the shard key
          CREATE UNIQUE INDEX ON t ((k + 1)) | without the shard key
          ALTER TABLE t DROP k | dropping the shard key
          ALTER TABLE t ALTER k TYPE smallint | shard key's type
          ALTER TABLE t ALTER k TYPE bigint USING k + 1 | shard key's type
          ALTER TABLE t ADD s serial USING k | serial
          ALTER TABLE t ADD CHECK (random() < 2) | chance
          """)
  void refusesByName(String sql, String construct) {
    assertThatThrownBy(() -> change(schema, sql))
        .isInstanceOfSatisfying(
            SqlException.class,
            error -> assertThat(error.state()).isEqualTo(SqlState.FEATURE_NOT_SUPPORTED))
        .hasMessageContaining(construct);
  }

  @Test
  void takesTheKeyLaterInTheSameScript() {
    Table table =
        change(schema, "CREATE TABLE u (a int, b int); ALTER TABLE u ADD PRIMARY KEY (b, a)")
            .applyTo(schema)
            .table("u");
    assertThat(table.shardKey()).isEqualTo(table.column("b").id());
  }

  @Test
  void widensAndGeneratesInEitherOrder() {
    String widen = "ALTER TABLE t ALTER cents TYPE bigint;";
    String generate = "ALTER TABLE t ADD twice bigint GENERATED ALWAYS AS (cents * 2) STORED;";
    assertThat(translate(mapping(widen + generate), row)).endsWith(4_000_000_000L);
    assertThat(translate(mapping(generate + widen), row)).endsWith(4_000_000_000L);
  }

  @Test
  void composesConversionsInOrder() {
    SchemaChange first = change(schema, "ALTER TABLE t ALTER price TYPE int");
    SchemaChange both =
        first.then(change(first.applyTo(schema), "ALTER TABLE t ALTER price TYPE numeric(6,2)"));
    assertThat(translate(((TableChange.Altered) both.tables().getFirst()).rows(), row))
        .contains(new BigDecimal("3.00"));
  }

  @Test
  void keepsTheDigitsOfADefaultForAWiderType() {
    Table table =
        change(
                schema,
                "ALTER TABLE t ADD a numeric(6,2) DEFAULT 0.125, ADD b timestamptz(0) DEFAULT '2030-01-01 00:00:00.6'; ALTER TABLE t ALTER a TYPE numeric(8,4), ALTER b TYPE timestamptz")
            .applyTo(schema)
            .table("t");
    assertThat(
            Stream.of("a", "b")
                .map(name ->
                    Retyping.text((Expr.Constant) Retyping.valueOfDefault(table.column(name)))))
        .containsExactly("0.1250", "2030-01-01 00:00:00.6+00");
  }

  @Test
  void leavesNoTraceOfEditsThatCancel() {
    assertThat(
            change(
                schema,
                "ALTER TABLE t ALTER cents TYPE bigint, ADD x int; ALTER TABLE t ALTER cents TYPE int, DROP x; CREATE TABLE u (a int); DROP TABLE u"))
        .isEqualTo(SchemaChange.NONE);
  }

  @Test
  void letsEveryUsingReadTheOldRow() {
    assertThat(
            translate(
                mapping(
                    "ALTER TABLE t DROP tag, ALTER cents TYPE int USING 7, ADD a text USING tag || cents, ADD b text USING a || '!'"),
                row))
        .endsWith("x2000000000", "x2000000000!");
  }

  @Test
  void fillsRowsTheSameWayEachTime() {
    RowMapping mapping =
        mapping(
            "ALTER TABLE t ADD a uuid DEFAULT gen_random_uuid(), ADD b uuid DEFAULT gen_random_uuid(), ADD c text DEFAULT now()");
    List<Object> filled = translate(mapping, row);
    assertThat(filled)
        .isEqualTo(translate(mapping, row))
        .doesNotHaveDuplicates()
        .endsWith("2030-01-02 03:04:05+00");
    assertThat(translate(mapping, List.of(1L, 3L, 0L, BigDecimal.ONE, "x")))
        .doesNotContain(filled.get(5));
  }

  @Test
  void undoesWideningsAdditionsAndDrops() {
    RowMapping forward =
        mapping(
            "ALTER TABLE t ALTER k TYPE bigint, ALTER cents TYPE text, DROP price, DROP tag, ADD x int DEFAULT 4");
    Table table = schema.table("t");
    RowMapping.Inverse inverse = forward.inverse(table).orElseThrow();
    assertThat(translate(inverse.rows(), translate(forward, row)))
        .containsExactly(1L, 2L, 2_000_000_000L, new BigDecimal("1.00"), null);
    assertThat(inverse.lost())
        .containsExactly(table.column("price").id(), table.column("tag").id());
  }

  @Test
  void doesNotGuessAGeneratedColumnThatOutlivesItsInput() {
    Schema generating =
        change(schema, "ALTER TABLE t ADD tax numeric GENERATED ALWAYS AS (price / 5) STORED")
            .applyTo(schema);
    var edit =
        (TableChange.Altered)
            change(
                    generating,
                    "ALTER TABLE t ALTER price TYPE numeric; ALTER TABLE t ALTER tax DROP EXPRESSION, DROP price")
                .tables()
                .getFirst();
    assertThat(edit.rows().inverse(edit.before())).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          ALTER k TYPE bigint, DROP tag, ADD x int DEFAULT 1 | true | true | true
          ADD x timestamptz DEFAULT now() | true | true | true
          ADD x float8 DEFAULT random() | false | true | true
          ALTER cents TYPE smallint | false | true | true
          ALTER cents TYPE bigint USING cents * 100 | false | true | false
          ALTER tag TYPE varchar(9) | false | true | false
          ALTER price TYPE int | false | true | false
          ALTER tag TYPE varchar(1) USING tag::varchar(1) | false | true | false
          DROP CONSTRAINT t_pkey, ADD PRIMARY KEY (n, k) | true | false | true
          DROP n, ADD PRIMARY KEY (k) | true | false | false
          """)
  void classifiesMappings(
      String actions, boolean projection, boolean keepsKey, boolean invertible) {
    RowMapping mapping = mapping("ALTER TABLE t " + actions);
    assertThat(
            List.of(
                mapping.isProjection(),
                mapping.keepsKey(),
                mapping.inverse(schema.table("t")).isPresent()))
        .containsExactly(projection, keepsKey, invertible);
  }

  @Test
  void keepsEveryChangeSmallEnoughToSend() {
    for (String using : List.of("cents + cents", "CASE WHEN true THEN cents END")) {
      String edit = "ALTER TABLE t ALTER cents TYPE int USING " + using + ";";
      assertThatThrownBy(
              () -> {
                for (int count = 1; count < 1000; count++) {
                  SchemaChange change = change(schema, edit.repeat(count));
                  assertThat(
                          Wire.decode(SchemaChange.class, Wire.encode(SchemaChange.class, change)))
                      .isEqualTo(change);
                }
              })
          .isInstanceOf(SqlException.class)
          .hasMessageContaining("too large an expression");
    }
  }

  private SchemaChange change(Schema from, String sql) {
    return SchemaEditor.apply(from, sql, context).change();
  }

  private RowMapping mapping(String sql) {
    return ((TableChange.Altered) change(schema, sql).tables().getFirst()).rows();
  }

  private static List<Object> translate(RowMapping mapping, List<Object> values) {
    return new RowCodec(mapping.to())
        .decode(
            new Translator(mapping).translate(new RowCodec(mapping.from()).encode(values)).row());
  }
}
