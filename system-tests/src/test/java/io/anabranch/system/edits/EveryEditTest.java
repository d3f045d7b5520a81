package io.anabranch.system.edits;

import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.testkit.cluster.TestCluster;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Makes every kind of edit, alone and in sequences, each on a table of its own, and merges them all
 * at once.
 */
class EveryEditTest {
  /**
   * One table's edits on each line. {@code @} is the table, and {@code :} stands for ALTER TABLE on
   * it.
   */
  private static final String EDITS =
      """
      : ADD COLUMN x integer
      : ADD COLUMN x text NOT NULL DEFAULT 'filled'
      : ADD COLUMN x bigint NOT NULL DEFAULT 0 USING cents * 100
      : ADD COLUMN x bigint GENERATED ALWAYS AS (cents / 5) STORED
      : DROP COLUMN note
      : DROP COLUMN code
      : RENAME COLUMN note TO memo
      : RENAME COLUMN k TO account
      : RENAME TO @_renamed
      : ALTER COLUMN cents TYPE bigint
      : ALTER COLUMN k TYPE bigint
      : ALTER COLUMN id TYPE text
      : ALTER COLUMN code TYPE integer USING code::integer
      : ALTER COLUMN cents TYPE bigint USING cents * 100
      : ALTER COLUMN Code TYPE varchar(99)
      : ALTER COLUMN price TYPE integer; : ALTER COLUMN price TYPE numeric(8,2)
      : ALTER COLUMN code SET NOT NULL
      : ALTER COLUMN cents DROP NOT NULL
      : ALTER COLUMN note SET DEFAULT 'none'
      : ALTER COLUMN price DROP DEFAULT
      : ADD CHECK (price >= 0)
      : DROP CONSTRAINT @_cents_check
      : ADD UNIQUE (k, code)
      : DROP CONSTRAINT @_pkey, ADD PRIMARY KEY (id, k)
      : DROP CONSTRAINT @_pkey, ADD PRIMARY KEY (code, k, id)
      CREATE INDEX ON @ (cents DESC, note)
      CREATE UNIQUE INDEX ON @ (code, k) WHERE cents > 40
      CREATE INDEX CONCURRENTLY ON @ (upper(note))
      ALTER INDEX @_code_idx RENAME TO @_by_code
      DROP INDEX @_code_idx
      DROP TABLE @
      DROP TABLE @; CREATE TABLE @ (k bigint, id integer, v text, PRIMARY KEY (k, id)); CREATE INDEX ON @ (v)
      : RENAME code TO x; : RENAME note TO code; : RENAME x TO note
      : DROP COLUMN note; : ADD COLUMN note text
      : ADD COLUMN x text USING code || note; : DROP COLUMN code; : DROP COLUMN note; CREATE INDEX ON @ (x)
      : ALTER COLUMN cents TYPE bigint; : ADD COLUMN tax bigint GENERATED ALWAYS AS (cents / 5) STORED; DROP INDEX @_code_idx; CREATE INDEX ON @ (k, code, tax)
      : ALTER COLUMN k TYPE bigint; : DROP CONSTRAINT @_pkey, ADD PRIMARY KEY (id, k); : ALTER COLUMN price TYPE text; : RENAME TO @_renamed
      """;

  @Test
  void feedsAndMergesThemAll() throws Exception {
    List<String> lines = EDITS.lines().toList();
    List<String> tables = IntStream.range(0, lines.size()).mapToObj(n -> "t" + n).toList();
    try (var cluster = TestCluster.start(2, 3);
        var oracle = new Oracle();
        var model = new Model(cluster, oracle)) {
      model.define(
          forEach(
              tables,
              """
              CREATE TABLE @ (k integer, id integer, cents integer NOT NULL CHECK (cents >= 0),
                price numeric(8,2) DEFAULT 1, code varchar(8), note text, PRIMARY KEY (k, id));
              CREATE INDEX ON @ (code)\
              """));
      assertThat(model.write(forEach(tables, insert(1, 20)))).isTrue();
      model.createBranch();
      model.editAll(
          IntStream.range(0, lines.size())
              .boxed()
              .flatMap(n ->
                  Stream.of(
                      lines
                          .get(n)
                          .replaceAll("(^|; ): ", "$1ALTER TABLE @ ")
                          .replace("@", tables.get(n))
                          .split("; ", -1)))
              .toList());
      assertThat(
              model.write(
                  forEach(
                      tables,
                      insert(21, 30)
                          + "; UPDATE @ SET cents = cents + 1, code = code || '0', note = 'żółć' WHERE k = 2; UPDATE @ SET k = 6, id = 99 WHERE id = 5; DELETE FROM @ WHERE id < 3")))
          .isTrue();
      model.checkBranch();
      model.checkProduction();
      model.mergeBranch();
      model.checkProduction();
      model.checkBranch();
    }
  }

  private static String insert(int first, int last) {
    return "INSERT INTO @ VALUES "
        + IntStream.rangeClosed(first, last)
            .mapToObj(id ->
                "(%d, %d, %d, %d.5, '%d', %s)"
                    .formatted(id % 5, id, id * 7, id, id, id % 4 == 0 ? "NULL" : "'n" + id + "'"))
            .collect(Collectors.joining(", "));
  }

  private static String forEach(List<String> tables, String sql) {
    return tables.stream().map(table -> sql.replace("@", table)).collect(Collectors.joining(";\n"));
  }
}
