package io.anabranch.merge;

import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.model.change.SchemaChange;
import io.anabranch.model.change.TableChange;
import io.anabranch.model.change.TableWork;
import io.anabranch.model.schema.Column;
import io.anabranch.model.schema.Schema;
import io.anabranch.sql.edit.EditContext;
import io.anabranch.sql.edit.SchemaEditor;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * What merges and what conflicts. In the tables, {@code items: X} stands for ALTER TABLE items X.
 */
class MergeCasesTest {
  private static final String BASE =
      """
      CREATE TABLE people (id bigint PRIMARY KEY, mail text, years int);
      CREATE TABLE items (id bigint PRIMARY KEY, owner bigint NOT NULL, amount int DEFAULT 1,
        cents int, tag text, remark text, CONSTRAINT positive CHECK (amount > 0));
      CREATE INDEX by_owner ON items (owner);
      CREATE TABLE shares (id int PRIMARY KEY, part int, total int, CONSTRAINT whole CHECK (part / total <= 1));
      COMMENT ON CONSTRAINT whole ON shares IS 'why';
      CREATE TABLE kinds (id int PRIMARY KEY, net int, tax int GENERATED ALWAYS AS (net / 5) STORED,
        code varchar(3), rate numeric(6,2) DEFAULT 0.125, number serial, at timestamptz)
      """;

  private final EditContext context =
      new EditContext(new AtomicLong()::incrementAndGet, Instant.EPOCH, 1);
  private final Map<String, SchemaChange> edits = new HashMap<>();
  private final Schema base =
      SchemaEditor.apply(Schema.EMPTY, BASE, context).change().applyTo(Schema.EMPTY);

  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          two new columns | items: ADD x int | items: ADD y int | items: ADD COLUMN y integer
          an index on a column that both added | items: ADD x int | items: ADD x int; CREATE INDEX n ON items (x) | CREATE INDEX n ON items (x)
          a rename and a widening | items: RENAME amount TO units | items: ALTER amount TYPE bigint | items: ALTER COLUMN units TYPE bigint
          an index follows a rename | items: RENAME cents TO fee | CREATE INDEX n ON items (cents) | CREATE INDEX n ON items (fee)
          an edit follows swapped names | SWAP | items: ALTER tag SET NOT NULL | items: ALTER COLUMN remark SET NOT NULL
          a swap takes a spare name | CREATE INDEX n ON items (tag) | SWAP | items: RENAME COLUMN tag TO spare_1; items: RENAME COLUMN remark TO tag; items: RENAME COLUMN spare_1 TO remark
          an edit follows a renamed table | items: RENAME TO goods | items: ADD x int | goods: ADD COLUMN x integer
          a column dropped and added again | `` | items: DROP remark; items: ADD remark text | items: DROP COLUMN remark; items: ADD COLUMN remark text
          a widening keeps a new default | items: ALTER amount SET DEFAULT 5 | items: ALTER amount TYPE bigint | items: ALTER COLUMN amount TYPE bigint
          nullability and default are apart | items: ALTER amount SET NOT NULL | items: ALTER amount SET DEFAULT 2 | items: ALTER COLUMN amount SET DEFAULT 2
          equal indexes under two names | CREATE INDEX n ON items (tag) | CREATE INDEX m ON items (tag) | CREATE INDEX m ON items (tag)
          two checks on one column | people: ADD CONSTRAINT low CHECK (years > 0) | people: ADD CONSTRAINT high CHECK (years < 150) | people: ADD CONSTRAINT high CHECK (years < 150)
          a new key beside another table's edit | REKEY | people: ADD x int | people: ADD COLUMN x integer
          a generated column over a widened one | items: ALTER cents TYPE bigint | items: ADD tax bigint GENERATED ALWAYS AS (cents / 5) STORED | items: ADD COLUMN tax bigint GENERATED ALWAYS AS (cents / 5) STORED
          a widening under a generated column | items: ADD tax bigint GENERATED ALWAYS AS (cents / 5) STORED | items: ALTER cents TYPE bigint | items: ALTER COLUMN cents TYPE bigint
          a plain index on a converted column | items: ALTER cents TYPE text | CREATE INDEX n ON items (cents) | CREATE INDEX n ON items (cents)
          a backfill on top of a shared conversion | items: ALTER cents TYPE bigint USING cents * 100 | items: ALTER cents TYPE bigint USING cents * 100; items: ADD x bigint USING cents + 1 | items: ADD COLUMN x bigint USING cents + 1
          a backfill from inputs, not from a shared copy | items: ADD x text USING lower(tag) | items: ADD x text USING lower(tag); items: ADD y text USING lower(tag) | items: ADD COLUMN y text USING lower(tag)
          a backfill from a shared copy whose input is gone | items: ADD x text USING tag, DROP tag | items: ADD x text USING tag, DROP tag; items: ADD y text USING x | items: ADD COLUMN y text USING x
          an index on a table that both created | CREATE TABLE fresh (k int PRIMARY KEY, v text) | CREATE TABLE fresh (k int PRIMARY KEY, v text); CREATE INDEX n ON fresh (v) | CREATE INDEX n ON fresh (v)
          a rewrite reads a shared new column | items: ADD fee int DEFAULT 0 | items: ADD fee int DEFAULT 0; items: ALTER cents TYPE int USING cents + fee | items: ALTER COLUMN cents TYPE integer USING cents + fee
          a backfill reads a shared copy | items: ADD x text USING lower(tag) | items: ADD x text USING lower(tag); items: ADD y text USING x | items: ADD COLUMN y text USING x
          a backfill reads a shared random fill | items: ADD x uuid DEFAULT gen_random_uuid() | items: ADD x uuid DEFAULT gen_random_uuid(); items: ADD y uuid USING x | items: ADD COLUMN y uuid USING x
          a shared end of generation keeps written values | kinds: ALTER tax DROP EXPRESSION | kinds: ALTER net TYPE bigint; kinds: ALTER tax DROP EXPRESSION | kinds: ALTER COLUMN net TYPE bigint
          a cast to the old length still cuts | kinds: ALTER code TYPE varchar(10) | kinds: ADD short text USING code::varchar(3) | kinds: ADD COLUMN short text USING code::character varying(3)
          a default keeps its digits for a wider type | kinds: ALTER rate TYPE numeric(8,4) | kinds: ADD x numeric(6,2) DEFAULT 0.125 | kinds: ADD COLUMN x numeric(6,2) DEFAULT 0.125
          a check keeps the casts of a type in between | `` | shares: ALTER part TYPE numeric; shares: ALTER part TYPE bigint | shares: DROP CONSTRAINT whole; shares: ALTER COLUMN part TYPE bigint USING part::numeric; shares: ADD CONSTRAINT whole CHECK ((part / total::numeric) <= 1); COMMENT ON CONSTRAINT whole ON shares IS 'why'
          a backfill from a column that goes | `` | items: ADD x text USING upper(tag); items: DROP tag | items: DROP COLUMN tag, ADD COLUMN x text USING upper(tag)
          """)
  void merges(String name, String production, String branch, String expected) {
    MergeResult result = merge(production, branch);
    assertThat(result.conflicts()).isEmpty();
    assertThat(result.changes())
        .extracting(MergeResult.Change::sql)
        .containsExactly(spelledOut(expected).split("; "));
    assertSidesMeet(production, branch, result);
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          a column, spelled two ways | items: ADD x int | items: ADD x integer
          a table | CREATE TABLE fresh (k int PRIMARY KEY) | CREATE TABLE fresh (k int PRIMARY KEY)
          a rename | items: RENAME remark TO words | items: RENAME remark TO words
          a drop | items: DROP remark | items: DROP remark
          a widening | items: ALTER cents TYPE bigint | items: ALTER cents TYPE bigint USING cents::bigint
          an index, under the column's new name | items: RENAME tag TO label; CREATE INDEX n ON items (label) | CREATE INDEX n ON items (tag)
          a column filled with the time | items: ADD x timestamptz DEFAULT now() | items: ADD x timestamptz DEFAULT now()
          a new key | REKEY | REKEY
          a rewrite through a temporary column | items: ADD a int USING cents * 2; items: ALTER cents TYPE int USING a; items: DROP a | items: ADD b int USING cents * 2; items: ALTER cents TYPE int USING b; items: DROP b
          a default, spelled two ways | items: ADD x numeric(6,2) DEFAULT 1 | items: ADD x numeric(6,2) DEFAULT 1.00
          """)
  void findsApplied(String name, String production, String branch) {
    MergeResult result = merge(production, branch);
    assertThat(result.conflicts()).isEmpty();
    assertThat(result.changes()).isEmpty();
    assertThat(result.forProduction()).isEqualTo(SchemaChange.NONE);
    assertSidesMeet(production, branch, result);
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          one new name, two types | items: ADD x int | items: ADD x text | column items.x
          one new name, two defaults | items: ADD x int DEFAULT 0 | items: ADD x int DEFAULT 1 | column items.x
          one new name, two tables | CREATE TABLE fresh (k int PRIMARY KEY) | CREATE TABLE fresh (k text PRIMARY KEY) | table fresh
          one column, two names | items: RENAME remark TO words | items: RENAME remark TO x | column items.remark
          two columns, one name | items: RENAME remark TO x | items: RENAME tag TO x | column items.x
          a rename to a new column's name | items: ADD words text | items: RENAME remark TO words | column items.words
          a drop of a renamed column | items: RENAME remark TO words | items: DROP remark | column items.remark
          a widening of a dropped column | items: DROP cents | items: ALTER cents TYPE bigint | column items.cents
          an index on a dropped column | items: DROP cents | CREATE INDEX n ON items (cents) | index n
          a drop under a new unique index | CREATE UNIQUE INDEX n ON items (id, tag) | items: DROP tag | index n
          a drop under a new check | items: ADD CONSTRAINT c CHECK (cents > amount) | items: DROP cents | constraint items.c
          a generated column without its input | items: DROP cents | items: ADD x int GENERATED ALWAYS AS (amount * cents) STORED | column items.x
          a USING without its input | items: DROP tag | items: ALTER remark TYPE text USING coalesce(remark, tag) | column items.remark
          an edit of a replaced column | items: DROP remark; items: ADD remark text | items: ALTER remark SET DEFAULT '' | column items.remark
          an edit of a dropped table | DROP TABLE people | people: ADD x int | table people
          one column, two types | items: ALTER amount TYPE bigint | items: ALTER amount TYPE numeric | column items.amount
          one type, two conversions | items: ALTER cents TYPE bigint | items: ALTER cents TYPE bigint USING cents * 100 | column items.cents
          a default of the old type | items: ALTER tag SET DEFAULT 'none' | items: ALTER tag TYPE int USING tag::int | column items.tag
          a default in the old unit | items: ALTER cents SET DEFAULT 5 | items: ALTER cents TYPE bigint USING cents * 100 | column items.cents
          a default set and dropped | items: ALTER amount SET DEFAULT 2 | items: ALTER amount DROP DEFAULT | column items.amount
          one index name on two tables | CREATE INDEX n ON people (mail) | CREATE INDEX n ON items (tag) | name n
          a new key beside a new column | REKEY | items: ADD x int | table items
          a check in the old unit | items: ALTER cents TYPE bigint USING cents * 100 | items: ADD CONSTRAINT c CHECK (cents < 1000) | constraint items.c
          a backfill in the old unit | items: ALTER cents TYPE bigint USING cents * 100 | items: ADD x int USING cents | column items.x
          a serial's default set and dropped | kinds: ALTER number SET DEFAULT 42 | kinds: ALTER number DROP DEFAULT | column kinds.number
          equal net values by other steps | items: ADD fee int DEFAULT 0; items: ALTER cents TYPE int USING cents + 0 | items: ADD fee int DEFAULT 0; items: ALTER cents TYPE int USING cents + fee | column items.cents
          a shared new column, read and dropped | items: ADD fee int DEFAULT 0 | items: ADD fee int DEFAULT 0; items: ALTER cents TYPE int USING cents + fee; items: DROP fee | table items
          a shared new column, renamed | items: ADD fee int | items: ADD fee int; items: RENAME fee TO charge | table items
          a backfill from before a shared conversion | items: ALTER cents TYPE int USING cents * 100 | items: ADD x int USING cents; items: ALTER cents TYPE int USING cents * 100 | column items.x
          a shared new table, rewritten | CREATE TABLE fresh (k int PRIMARY KEY, v int) | CREATE TABLE fresh (k int PRIMARY KEY, v int); fresh: ALTER v TYPE int USING v * 100 | table fresh
          a rename of a dropped index | DROP INDEX by_owner | ALTER INDEX by_owner RENAME TO n | index by_owner
          """)
  void conflictsWhicheverSideDidWhat(String name, String one, String other, String object) {
    for (MergeResult result : List.of(merge(one, other), merge(other, one))) {
      assertThat(result.conflicts())
          .extracting(MergeResult.Conflict::object)
          .containsExactly(object);
      assertThat(result.changes()).isEmpty();
      assertThat(result.forProduction()).isEqualTo(SchemaChange.NONE);
    }
  }

  @Test
  void anUpdateConflictsWithANewConstraintOfAnOldName() {
    String replaced =
        "items: DROP CONSTRAINT positive, ADD CONSTRAINT positive CHECK (owner > 0) NOT VALID";
    assertThat(merge(replaced, "UPDATE items SET cents = 0").conflicts())
        .extracting(MergeResult.Conflict::object)
        .containsExactly("table items");
  }

  @Test
  void aRenumberedParentConflictsWithANewChild() {
    String child =
        "CREATE TABLE pets (id bigint PRIMARY KEY, years int, FOREIGN KEY (id, years) REFERENCES people (id, years))";
    assertThat(
            conflictsAfter(
                "people: ADD UNIQUE (id, years)",
                child,
                "people: ALTER years TYPE int USING years + 1"))
        .containsExactly("table pets");
  }

  @Test
  void aValidationConflictsWithAReplacement() {
    String add = "people: ADD CONSTRAINT c CHECK (years > 0) NOT VALID";
    assertThat(
            conflictsAfter(
                add, "people: DROP CONSTRAINT c; " + add, "people: VALIDATE CONSTRAINT c"))
        .containsExactly("table people");
  }

  private List<String> conflictsAfter(String shared, String production, String branch) {
    Schema start = SchemaEditor.apply(base, spelledOut(shared), context).change().applyTo(base);
    return ThreeWayMerge.merge(
            start,
            SchemaEditor.apply(start, spelledOut(production), context).change(),
            SchemaEditor.apply(start, spelledOut(branch), context).change())
        .conflicts()
        .stream()
        .map(MergeResult.Conflict::object)
        .toList();
  }

  @Test
  void showsAllThreeSidesOfAConflict() {
    MergeResult.Conflict conflict =
        merge("items: ALTER cents TYPE bigint", "items: ALTER cents TYPE bigint USING cents * 100")
            .conflicts()
            .getFirst();
    assertThat(List.of(conflict.base(), conflict.production(), conflict.branch()))
        .containsExactly("cents integer", "cents bigint", "cents bigint USING cents * 100");
    assertThat(conflict.advice()).contains("new branch");
  }

  @Test
  void warnsOfDestroyedValuesAndDuplicateIndexes() {
    assertThat(merge("", "items: DROP remark; items: ADD remark text").warnings())
        .singleElement()
        .asString()
        .contains("items.remark", "added again", "destroyed");
    assertThat(merge("", "DROP TABLE people").warnings())
        .singleElement()
        .asString()
        .contains("people", "destroyed");
    assertThat(merge("", "items: ALTER cents TYPE int USING cents / 10").warnings())
        .singleElement()
        .asString()
        .contains("cents / 10");
    assertThat(merge("CREATE INDEX n ON items (tag)", "CREATE INDEX m ON items (tag)").warnings())
        .singleElement()
        .asString()
        .contains("m duplicates n");
    assertThat(merge("", "items: ALTER cents TYPE bigint; items: RENAME tag TO x").warnings())
        .containsExactly(
            "Column items.tag is renamed to x. Statements that use the old name will fail.");
    assertThat(
            merge("", "items: ADD a int NOT NULL DEFAULT 0, ADD b int NOT NULL USING 1").warnings())
        .containsExactly(
            "Column items.b is new, NOT NULL and without a default. Inserts that omit it will fail.");
  }

  @Test
  void namesTheTimeZoneInWhichRowsAreConverted() {
    String script =
        "ALTER TABLE items ADD due timestamptz USING timestamp '2024-01-01' + cents * interval '1 day'";
    assertThat(merge("", script).warnings()).isEmpty();
    var abroad = new EditContext(context.ids(), Instant.EPOCH, 1, "America/New_York");
    assertThat(Warnings.about(SchemaEditor.apply(base, script, abroad).change()))
        .containsExactly("Column items.due is computed in time zone America/New_York, not UTC.");
  }

  @Test
  void warnsOfConversionsThatConfuseAFewValues() {
    String script = "ALTER TABLE kinds ALTER at TYPE timestamp";
    assertThat(merge("", script).warnings()).isEmpty();
    var abroad = new EditContext(context.ids(), Instant.EPOCH, 1, "America/New_York");
    assertThat(Warnings.about(SchemaEditor.apply(base, script, abroad).change()).getFirst())
        .contains("kinds.at", "destroyed", "change of the clocks");
    assertThat(merge("", "items: ALTER tag TYPE varchar(5)").warnings())
        .singleElement()
        .asString()
        .contains("items.tag", "destroyed", "spaces");
  }

  @Test
  void mergesEditsThatWereStoredWithoutTheirStepsUnlessThoseMatter() {
    String fee = "items: ADD fee int DEFAULT 0";
    String rewrite = "items: ALTER cents TYPE int USING cents + 1";
    assertThat(mergeStored(fee, rewrite).changes()).isEqualTo(merge(fee, rewrite).changes());
    assertThat(
            mergeStored(fee + "; " + rewrite, fee + "; " + rewrite + "; items: ADD x int")
                .changes())
        .extracting(MergeResult.Change::object)
        .containsExactly("column items.x");
    for (MergeResult result :
        List.of(
            mergeStored(fee, fee + "; items: ALTER cents TYPE int USING cents + fee"),
            mergeStored(
                "kinds: ALTER code TYPE varchar(10)", "kinds: ADD x text USING code::varchar(3)"),
            mergeStored(
                "kinds: ALTER tax DROP EXPRESSION",
                "kinds: ALTER net TYPE bigint; kinds: ALTER tax DROP EXPRESSION"))) {
      assertThat(result.conflicts())
          .singleElement()
          .extracting(MergeResult.Conflict::reason)
          .asString()
          .contains("without their order");
    }
  }

  @Test
  void copiesOnlyTablesWhoseRowsChange() {
    MergeResult result =
        merge(
            "",
            "people: RENAME mail TO x; people: ALTER years SET DEFAULT 1; items: ADD x uuid DEFAULT gen_random_uuid()");
    assertThat(result.forProduction().tables())
        .filteredOn(table -> TableWork.of(table) != TableWork.NONE)
        .extracting(TableChange::id)
        .containsExactly(base.table("items").id());
  }

  @Test
  void putsProductionsNewColumnsFirst() {
    Schema merged = mergedSchema("items: ADD x int", merge("items: ADD x int", "items: ADD y int"));
    assertThat(merged.table("items").columns()).extracting(Column::name).endsWith("x", "y");
  }

  /** The two changes of a result must lead to one schema, ids included. */
  private void assertSidesMeet(String production, String branch, MergeResult result) {
    assertThat(result.forBranch().applyTo(edit("branch", branch).applyTo(base)).tables())
        .containsExactlyInAnyOrderElementsOf(mergedSchema(production, result).tables());
  }

  private Schema mergedSchema(String production, MergeResult result) {
    return result.forProduction().applyTo(edit("production", production).applyTo(base));
  }

  private MergeResult merge(String production, String branch) {
    return ThreeWayMerge.merge(base, edit("production", production), edit("branch", branch));
  }

  private MergeResult mergeStored(String production, String branch) {
    return ThreeWayMerge.merge(
        base,
        new SchemaChange(edit("production", production).tables()),
        new SchemaChange(edit("branch", branch).tables()));
  }

  /** Runs a script once for each side, since a second run would draw other ids. */
  private SchemaChange edit(String side, String script) {
    return edits.computeIfAbsent(
        side + script, _ -> SchemaEditor.apply(base, spelledOut(script), context).change());
  }

  private static String spelledOut(String script) {
    return script
        .replace(
            "SWAP",
            "items: RENAME tag TO t; items: RENAME remark TO tag; items: RENAME t TO remark")
        .replace("REKEY", "items: DROP CONSTRAINT items_pkey, ADD PRIMARY KEY (owner, id)")
        .replaceAll("(\\w+): ", "ALTER TABLE $1 ");
  }
}
