package io.anabranch.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.base.SqlState;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** DDL that a node could not hold is refused, and the catalog goes on. */
class SchemaLimitsTest extends CatalogFixture {
  private static String each(int count, String form, String separator) {
    return IntStream.range(0, count)
        .mapToObj(form::formatted)
        .collect(Collectors.joining(separator));
  }

  private void assertRefused(String words, String database, String statement) {
    assertSqlError(SqlState.PROGRAM_LIMIT_EXCEEDED, words, () -> catalog.ddl(database, statement));
  }

  @Test
  void shortDdlCannotMakeLargeConstants() {
    catalog.createBranch(admin, "b");
    for (String column :
        List.of("char(10000000) DEFAULT ''", "text DEFAULT repeat('x', 1000000)")) {
      assertRefused("constants", "b", "ALTER TABLE t " + each(20, "ADD c%d " + column, ", "));
    }
    catalog.ddl("b", "ALTER TABLE t ADD a text DEFAULT repeat('x', 5000000)");
    assertRefused("constants", "b", "ALTER TABLE t ADD b text DEFAULT repeat('x', 5000000)");
  }

  @Test
  void aSchemaGrowsOnlyAsFarAsTheNodesCanHoldIt() {
    String table = "%d (id int PRIMARY KEY, " + each(1_000, "c%d int", ", ") + ")";
    catalog.createBranch(admin, "b");
    catalog.ddl("b", each(20, "CREATE TABLE b" + table, ";"));
    catalog.ddl("production", each(20, "CREATE TABLE p" + table, ";"));

    assertRefused("smallest node", "production", each(20, "CREATE TABLE q" + table, ";"));
    assertRefused("smallest node", "b", each(20, "CREATE TABLE q" + table, ";"));
    admin.requestMerge("b");
    admin.approveMerge("b", null);
    assertThat(catalog.merge("b", false).problem().message()).contains("smallest node");
    catalog.ddl("b", "DROP TABLE b0");
  }
}
