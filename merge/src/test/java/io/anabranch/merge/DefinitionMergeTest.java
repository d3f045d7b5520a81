package io.anabranch.merge;

import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.model.change.SchemaChange;
import io.anabranch.model.schema.Schema;
import io.anabranch.sql.edit.EditContext;
import io.anabranch.sql.edit.SchemaEditor;
import io.anabranch.sql.print.SqlPrinter;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** How sequences and domains merge. Each pair of edits is tried both ways round. */
class DefinitionMergeTest {
  private final EditContext context =
      new EditContext(new AtomicLong()::incrementAndGet, Instant.EPOCH, 1);
  private final Schema base =
      after(
          Schema.EMPTY,
          """
          CREATE SEQUENCE free; CREATE SEQUENCE ids; CREATE DOMAIN unused AS int; CREATE DOMAIN positive AS int CHECK (VALUE > 0);
          CREATE TABLE t (k int PRIMARY KEY DEFAULT nextval('ids'), v int NOT NULL, p positive); ALTER SEQUENCE ids OWNED BY t.k
          """);

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          CREATE SEQUENCE a | CREATE SCHEMA s; CREATE SEQUENCE s.b START 5; COMMENT ON SEQUENCE s.b IS 'c' | COMMENT ON SEQUENCE s.b IS 'c'
          ALTER SEQUENCE free RENAME TO a | ALTER SEQUENCE free INCREMENT 5 RESTART 90 | ALTER SEQUENCE a RESTART WITH 90
          ALTER SEQUENCE ids RENAME TO a | ALTER TABLE t ADD w int | DEFAULT nextval('a'::regclass)
          DROP SEQUENCE ids CASCADE | ALTER TABLE t ADD w int; ALTER TABLE t ALTER w SET DEFAULT nextval('free') | w integer DEFAULT nextval('free'::regclass)
          DROP TABLE t | DROP SEQUENCE free; CREATE SEQUENCE free START 9 | START WITH 9
          CREATE SEQUENCE a; CREATE TABLE u (k int DEFAULT nextval('a') PRIMARY KEY); ALTER SEQUENCE a OWNED BY u.k | = | OWNED BY u.k
          CREATE DOMAIN d text NOT NULL DEFAULT 'x' CHECK (VALUE <> ''); ALTER TABLE t ADD a d, ADD b d | = | b d NOT NULL
          ALTER TABLE t ADD a positive | ALTER TABLE t ALTER v TYPE positive, ALTER p TYPE int | v positive
          ALTER DOMAIN positive ADD CHECK (VALUE < 9); ALTER DOMAIN positive DROP CONSTRAINT positive_check | ALTER TABLE t RENAME p TO q | CHECK (value < 9)
          ALTER TABLE t ALTER v ADD GENERATED ALWAYS AS IDENTITY (SEQUENCE NAME odd) | DROP DOMAIN unused | SEQUENCE NAME odd
          DROP SEQUENCE ids CASCADE; CREATE SEQUENCE ids START 9 | DROP DOMAIN unused | START WITH 9
          DROP SEQUENCE ids CASCADE; CREATE SEQUENCE ids START 9; ALTER TABLE t ALTER k SET DEFAULT nextval('ids') | DROP DOMAIN unused | nextval('ids'::regclass)
          ALTER TABLE t ALTER p TYPE int; DROP DOMAIN positive; CREATE DOMAIN positive bigint; ALTER TABLE t ALTER p TYPE positive | ALTER TABLE t RENAME p TO q | q positive
          ALTER TABLE t ALTER p TYPE int; DROP DOMAIN positive; CREATE DOMAIN positive int CHECK (VALUE > 0); ALTER TABLE t ALTER p TYPE positive | DROP DOMAIN unused | p positive
          ALTER TABLE t DROP p; DROP DOMAIN positive; CREATE TYPE positive AS ENUM ('yes') | DROP DOMAIN unused | CREATE TYPE positive
          """)
  void bothSidesAndTheScriptsAgree(String one, String other, String expected) {
    String second = other.equals("=") ? one : other;
    assertThat(merged(edit(one), edit(second))).contains(expected);
    assertThat(merged(edit(second), edit(one))).contains(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          CREATE SEQUENCE a | CREATE SEQUENCE a START 2 | sequence a
          CREATE SEQUENCE a | CREATE TABLE a (k int) | name a
          CREATE DOMAIN a int | CREATE TYPE a AS ENUM () | type a
          ALTER SEQUENCE free INCREMENT 2 | ALTER SEQUENCE free INCREMENT 3 | sequence free
          DROP SEQUENCE free | ALTER SEQUENCE free INCREMENT 3 | sequence free
          DROP SEQUENCE free | ALTER TABLE t ALTER v SET DEFAULT nextval('free') | column t.v
          ALTER TABLE t DROP v | ALTER SEQUENCE free OWNED BY t.v | sequence free
          DROP SEQUENCE free; CREATE SEQUENCE free | ALTER TABLE t ALTER v SET DEFAULT nextval('free') | column t.v
          ALTER SEQUENCE free RENAME TO a; CREATE SEQUENCE free | CREATE TABLE u (k int DEFAULT nextval('free')) | column u.k
          DROP DOMAIN unused | ALTER TABLE t ADD w unused | column t.w
          ALTER DOMAIN unused ADD CHECK (VALUE > 1) | ALTER TABLE t ADD w unused | column t.w
          ALTER TABLE t ALTER v TYPE bigint | ALTER TABLE t ALTER v TYPE unused | column t.v
          ALTER TABLE t ALTER v SET DEFAULT 1 | ALTER TABLE t ALTER v ADD GENERATED ALWAYS AS IDENTITY | column t.v
          """)
  void conflicts(String one, String other, String object) {
    for (MergeResult result :
        List.of(
            ThreeWayMerge.merge(base, edit(one), edit(other)),
            ThreeWayMerge.merge(base, edit(other), edit(one)))) {
      assertThat(result.conflicts())
          .extracting(MergeResult.Conflict::object)
          .containsExactly(object);
    }
  }

  @Test
  void theDiffShowsAMoveToASequenceOfTheSameName() {
    SchemaChange move =
        edit(
            "ALTER SEQUENCE ids RENAME TO a; CREATE SEQUENCE ids; ALTER TABLE t ALTER k SET DEFAULT nextval('ids')");
    assertThat(ThreeWayMerge.merge(base, SchemaChange.NONE, move).changes())
        .extracting(MergeResult.Change::sql)
        .contains("ALTER TABLE t ALTER COLUMN k SET DEFAULT nextval('ids'::regclass)");
  }

  private String merged(SchemaChange production, SchemaChange branch) {
    MergeResult result = ThreeWayMerge.merge(base, production, branch);
    String printed = SqlPrinter.schema(result.forProduction().applyTo(production.applyTo(base)));
    String script =
        result.changes().stream().map(MergeResult.Change::sql).collect(Collectors.joining(";"));

    assertThat(result.conflicts()).isEmpty();
    assertThat(SqlPrinter.schema(result.forBranch().applyTo(branch.applyTo(base))))
        .isEqualTo(printed);
    assertThat(SqlPrinter.schema(after(production.applyTo(base), script))).isEqualTo(printed);
    assertThat(SqlPrinter.schema(after(Schema.EMPTY, printed))).isEqualTo(printed);
    return printed;
  }

  private SchemaChange edit(String script) {
    return SchemaEditor.apply(base, script, context).change();
  }

  private Schema after(Schema schema, String script) {
    return SchemaEditor.apply(schema, script, context).change().applyTo(schema);
  }
}
