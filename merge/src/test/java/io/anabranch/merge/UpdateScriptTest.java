package io.anabranch.merge;

import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.base.Bytes;
import io.anabranch.model.change.SchemaChange;
import io.anabranch.model.change.TableChange;
import io.anabranch.model.change.Translator;
import io.anabranch.model.row.RowCodec;
import io.anabranch.model.schema.Schema;
import io.anabranch.model.type.TextFormat;
import io.anabranch.model.type.Zone;
import io.anabranch.sql.edit.EditContext;
import io.anabranch.sql.edit.SchemaEditor;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A diff's statements, run in UTC, give a row what the merge gives it. */
class UpdateScriptTest {
  private final AtomicLong ids = new AtomicLong();
  private final Schema base =
      edit(
              Schema.EMPTY,
              "CREATE TYPE e AS ENUM ('a', 'b'); CREATE TABLE t (id int PRIMARY KEY, m e, v text, at timestamptz)",
              "UTC")
          .applyTo(Schema.EMPTY);

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SWAP; UPDATE t SET m = 'a'; SWAP",
        "SWAP; UPDATE t SET v = 'hit' WHERE m = 'a'; SWAP",
        "UPDATE t SET m = v::e; SWAP",
        "UPDATE t SET v = m::text; ALTER TYPE e RENAME VALUE 'a' TO 'c'",
        "UPDATE t SET m = 'b'::e; ALTER TYPE e RENAME TO f",
        "UPDATE t SET at = '2027-05-05 00:00'",
        "ALTER TABLE t ADD x int, ADD y int; UPDATE t SET x = 1, y = 2; ALTER TABLE t DROP x",
        "ALTER TABLE t ADD w text; UPDATE t SET v = 'z'; ALTER TABLE t RENAME v TO u; ALTER TABLE t RENAME w TO v; UPDATE t SET v = 'z'"
      })
  void theDiffDoesWhatTheMergeDoes(String migration) {
    String swap =
        "ALTER TYPE e RENAME VALUE 'a' TO 'x'; ALTER TYPE e RENAME VALUE 'b' TO 'a'; ALTER TYPE e RENAME VALUE 'x' TO 'b'";
    MergeResult merge = merge(migration.replace("SWAP", swap));
    String shown =
        merge.changes().stream().map(MergeResult.Change::sql).collect(Collectors.joining("; "));
    assertThat(rowAfter(edit(base, shown, "UTC")))
        .as(shown)
        .isEqualTo(rowAfter(merge.forProduction()));
  }

  @Test
  void anUpdateWhoseWordsStillHoldIsShownAsWritten() {
    String update = "update t set m = 'b', at = '2027-05-05 00:00Z' where v like 'b%'";
    assertThat(merge(update).changes()).extracting(MergeResult.Change::sql).containsExactly(update);
  }

  private MergeResult merge(String migration) {
    return ThreeWayMerge.merge(base, SchemaChange.NONE, edit(base, migration, "America/New_York"));
  }

  private static Bytes rowAfter(SchemaChange change) {
    var table = (TableChange.Altered) change.tables().getFirst();
    Object label = TextFormat.parse(table.before().column("m").type(), "a", Zone.UTC);
    Bytes row = new RowCodec(table.before().layout()).encode(List.of(1L, label, "b", 0L));
    return new Translator(table.rows()).translate(row).row();
  }

  private SchemaChange edit(Schema schema, String sql, String zone) {
    return SchemaEditor.apply(
            schema, sql, new EditContext(ids::incrementAndGet, Instant.EPOCH, 1, zone))
        .change();
  }
}
