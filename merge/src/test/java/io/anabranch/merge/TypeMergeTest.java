package io.anabranch.merge;

import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.model.change.EnumVersions;
import io.anabranch.model.change.SchemaChange;
import io.anabranch.model.change.TableChange;
import io.anabranch.model.change.Translator;
import io.anabranch.model.schema.Schema;
import io.anabranch.model.type.EnumType;
import io.anabranch.sql.edit.EditContext;
import io.anabranch.sql.edit.SchemaEditor;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * How enums, comments and INCLUDE merge. {@code e:} is ALTER TYPE e, and {@code t:} ALTER TABLE t.
 */
class TypeMergeTest {
  private static final String BASE =
      """
      CREATE TYPE e AS ENUM ('a', 'b');
      CREATE TYPE unused AS ENUM ('a');
      CREATE TABLE t (k int PRIMARY KEY, x e, y text);
      COMMENT ON COLUMN t.y IS 'base'
      """;

  private final EditContext context =
      new EditContext(new AtomicLong()::incrementAndGet, Instant.EPOCH, 1);
  private final Schema base =
      SchemaEditor.apply(Schema.EMPTY, BASE, context).change().applyTo(Schema.EMPTY);

  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          two new values | e: ADD VALUE 'p' | e: ADD VALUE 'q' | e: ADD VALUE 'q'
          two new values in one gap | e: ADD VALUE 'p' AFTER 'a' | e: ADD VALUE 'q' AFTER 'a' | e: ADD VALUE 'q' BEFORE 'b'
          the same value | e: ADD VALUE 'o'; e: ADD VALUE 'p' | e: ADD VALUE 'p'; e: ADD VALUE 'q' BEFORE 'p' | e: ADD VALUE 'q' BEFORE 'p'
          a default follows a rename | e: RENAME VALUE 'a' TO 'z' | t: ALTER x SET DEFAULT 'a' | t: ALTER COLUMN x SET DEFAULT 'z'
          a new value beside a new name | e: RENAME TO f | e: ADD VALUE 'q' | ALTER TYPE f ADD VALUE 'q'
          a new value beside a conversion | e: ADD VALUE 'p' | t: ALTER x TYPE text | t: ALTER COLUMN x TYPE text
          a new value beside a drop of its column | e: ADD VALUE 'p' | t: DROP x | t: DROP COLUMN x
          a new value for production's new column | t: ADD z e | e: ADD VALUE 'q' | e: ADD VALUE 'q'
          a type that both created | CREATE TYPE n AS ENUM ('a') | CREATE TYPE n AS ENUM ('a', 'b'); t: ADD z n | ALTER TYPE n ADD VALUE 'b'; t: ADD COLUMN z n
          a rename after a conversion | `` | t: ALTER y TYPE e USING y::e; e: RENAME VALUE 'a' TO 'z' | e: RENAME VALUE 'a' TO 'z'; t: ALTER COLUMN y TYPE e USING CASE WHEN y = 'a' THEN 'z' ELSE y::e END
          a type that takes another's name | `` | e: RENAME TO old; CREATE TYPE e AS ENUM ('b'); t: ALTER x TYPE e USING x::text::e; DROP TYPE old | e: RENAME TO e_old; CREATE TYPE e AS ENUM ('b'); t: ALTER COLUMN x TYPE e USING x::text::e; DROP TYPE e_old
          a comment follows a rename | t: RENAME y TO z | COMMENT ON COLUMN t.y IS NULL | COMMENT ON COLUMN t.z IS NULL
          a comment on a column that both added | t: ADD z int | t: ADD z int; COMMENT ON COLUMN t.z IS 'new' | COMMENT ON COLUMN t.z IS 'new'
          a comment goes with its column | COMMENT ON COLUMN t.y IS 'new' | t: DROP y | t: DROP COLUMN y
          INCLUDE follows a rename | t: RENAME y TO z | CREATE INDEX i ON t (x) INCLUDE (y) | CREATE INDEX i ON t (x) INCLUDE (z)
          """)
  void merges(String name, String production, String branch, String expected) {
    MergeResult result = merge(production, branch);

    assertThat(result.conflicts()).isEmpty();
    assertThat(result.changes())
        .extracting(MergeResult.Change::sql)
        .containsExactly(spelledOut(expected).split("; "));
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          one value, two places | e: ADD VALUE 'p' | e: ADD VALUE 'p' BEFORE 'a' | type e
          one value, two names | e: RENAME VALUE 'a' TO 'p' | e: RENAME VALUE 'a' TO 'q' | type e
          two values, one name | e: RENAME VALUE 'a' TO 'p' | e: ADD VALUE 'p' | type e
          a shared new value, renamed | e: ADD VALUE 'p' | e: ADD VALUE 'p'; e: RENAME VALUE 'p' TO 'q' | type e
          a conversion by old names | e: RENAME VALUE 'a' TO 'p' | t: ALTER x TYPE text | type e
          a new value of a dropped type | DROP TYPE unused | ALTER TYPE unused ADD VALUE 'b' | type unused
          a new column of a dropped type | DROP TYPE unused | t: ADD z unused | type unused
          one name, two types | CREATE TYPE n AS ENUM ('a') | CREATE TYPE n AS ENUM ('b') | type n
          a type and a table of one name | CREATE TYPE n AS ENUM ('a') | CREATE TABLE n (k int PRIMARY KEY) | type n
          two comments | COMMENT ON COLUMN t.y IS 'one' | COMMENT ON COLUMN t.y IS NULL | comment on column t.y
          a dropped column in INCLUDE | t: DROP y | CREATE INDEX i ON t (x) INCLUDE (y) | index i
          one index, with and without INCLUDE | CREATE INDEX i ON t (x) | CREATE INDEX i ON t (x) INCLUDE (y) | index i
          """)
  void conflictsWhicheverSideDidWhat(String name, String one, String other, String object) {
    for (MergeResult result : List.of(merge(one, other), merge(other, one))) {
      assertThat(result.conflicts())
          .extracting(MergeResult.Conflict::object)
          .containsExactly(object);
    }
  }

  @Test
  void newValuesAndNamesKeepEveryStoredByteOfProduction() {
    MergeResult result =
        merge(
            "e: ADD VALUE 'p'",
            "e: ADD VALUE 'q'; e: ADD VALUE 'r' BEFORE 'a'; e: RENAME VALUE 'a' TO 'z'");

    var change = (TableChange.Altered) result.forProduction().tables().getFirst();
    assertThat(Translator.isIdentity(change.rows())).isTrue();
    assertThat(change.after().column("x").type().asEnum().labels())
        .extracting(EnumType.Label::text)
        .containsExactly("r", "z", "b", "p", "q");
    assertThat(result.warnings()).isEmpty();
  }

  @Test
  void aValueThatProductionTookBackLeavesTheBranchUnlessItIsUsed() {
    SchemaChange added = edit("e: ADD VALUE 'p'");
    Schema merged = added.applyTo(base);
    SchemaChange back =
        added
            .definitionsReversed()
            .then(
                new EnumVersions(Map.of(base.types().getFirst().id(), base.types().getFirst()))
                    .following(merged));
    SchemaChange more = SchemaEditor.apply(merged, "ALTER TYPE e ADD VALUE 'q'", context).change();
    SchemaChange used =
        SchemaEditor.apply(merged, "ALTER TABLE t ALTER x SET DEFAULT 'p'", context).change();

    assertThat(
            ThreeWayMerge.merge(merged, back, more)
                .forBranch()
                .applyTo(more.applyTo(merged))
                .types()
                .getFirst()
                .labels())
        .extracting(EnumType.Label::text)
        .containsExactly("a", "b", "q");
    assertThat(ThreeWayMerge.merge(merged, back, used).conflicts())
        .extracting(MergeResult.Conflict::object)
        .containsExactly("type e");
  }

  private MergeResult merge(String production, String branch) {
    return ThreeWayMerge.merge(base, edit(production), edit(branch));
  }

  private SchemaChange edit(String script) {
    return SchemaEditor.apply(base, spelledOut(script), context).change();
  }

  private static String spelledOut(String script) {
    return script.replace("e: ", "ALTER TYPE e ").replace("t: ", "ALTER TABLE t ");
  }
}
