package io.anabranch.gateway.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.base.SystemScheduler;
import io.anabranch.gateway.statements.StatementStatistics;
import io.anabranch.model.schema.Schema;
import io.anabranch.protocol.control.TrafficRequests.Check;
import io.anabranch.protocol.control.TrafficRequests.Checked;
import io.anabranch.sql.edit.EditContext;
import io.anabranch.sql.edit.SchemaEditor;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StatementCheckTest {
  private static final String BASE =
      """
      CREATE TYPE state AS ENUM ('new', 'paid');
      CREATE SEQUENCE tickets;
      CREATE TABLE t (id int PRIMARY KEY, number serial, made date DEFAULT current_date,
        dollars int DEFAULT 5, note text, state state, past state[])
      """;

  @AutoClose("shutDown")
  private final SystemScheduler scheduler = new SystemScheduler();

  private final StatementStatistics statistics = new StatementStatistics(scheduler, null);
  private final StatementCheck check = new StatementCheck(statistics, scheduler, 2);
  private final EditContext context =
      new EditContext(new AtomicLong()::incrementAndGet, Instant.EPOCH, 1);
  private final Schema schema =
      SchemaEditor.apply(Schema.EMPTY, BASE, context).change().applyTo(Schema.EMPTY);

  @ParameterizedTest(name = "{0}: {1}")
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          ALTER TABLE t ADD due date USING made + 30 | INSERT INTO t (id) VALUES (1) | STALE
          ALTER TABLE t ADD due date USING made + 30 | COPY t (id) FROM STDIN | STALE
          ALTER TABLE t ADD due date USING made + 30 | UPDATE t SET note = 'x' | ``
          ALTER TABLE t ADD due date DEFAULT current_date + 30 USING made + 30 | INSERT INTO t (id) VALUES (1) | ``
          ALTER TABLE t ADD code text DEFAULT '' USING number::text | INSERT INTO t (id) VALUES (1) | STALE
          ALTER TABLE t ADD cents int USING dollars * 100 | INSERT INTO t (id) VALUES (1) | STALE
          ALTER TABLE t ADD cents int DEFAULT 500 USING dollars * 100 | INSERT INTO t (id) VALUES (1) | ``
          ALTER TABLE t ADD size int USING length(note) | INSERT INTO t (id) VALUES (1) | ``
          ALTER TABLE t DROP note | SELECT string_agg(note, '; ' ORDER BY id) FROM t | BREAKS
          ALTER TYPE state RENAME VALUE 'paid' TO 'settled' | SELECT id FROM t WHERE state = ANY ('{paid, new}') | BREAKS
          ALTER TYPE state RENAME VALUE 'paid' TO 'settled' | UPDATE t SET past = '{"paid"}' | BREAKS
          ALTER TYPE state RENAME VALUE 'paid' TO 'settled' | UPDATE t SET past = '{new}' | ``
          ALTER TABLE t RENAME TO u | SELECT nextval(pg_get_serial_sequence('t', 'number')) | BREAKS
          ALTER TABLE t RENAME TO u | SELECT 'public."t"'::regclass | BREAKS
          ALTER TABLE t RENAME TO u | SELECT to_regclass('t'), nextval('t_number_seq') | ``
          ALTER TABLE t DROP number | SELECT nextval('t_number_seq') | BREAKS
          ALTER TABLE t DROP note | SELECT nextval('tickets'::regclass), 't'::regclass FROM t | ``
          ALTER TABLE t RENAME note TO memo | SELECT count(*) FROM t NATURAL JOIN (SELECT id, id::text AS note FROM t) u | BREAKS
          ALTER TABLE t ADD extra int | SELECT count(*) FROM t NATURAL JOIN t u | BREAKS
          ALTER TABLE t RENAME note TO memo | SELECT count(*) FROM t NATURAL JOIN t u | ``
          ALTER TABLE t RENAME note TO memo | SELECT count(*) FROM t NATURAL JOIN (SELECT id FROM t) u | ``
          DROP SEQUENCE tickets | SELECT nextval(CAST('tickets' AS regclass)) | BREAKS
          """)
  void finds(String migration, String statement, String harms) {
    run(statement, 1);
    Check request = request(migration);
    Checked checked = check.check(request);
    while (checked.pending() > 0) {
      checked = check.check(request);
    }
    assertThat(checked.unplanned()).isZero();
    assertThat(
            checked.findings().stream()
                .map(found -> found.harm().name())
                .collect(Collectors.joining(" ")))
        .isEqualTo(harms);
  }

  @Test
  void theFirstAnswerHasTheBusiestOfManyStatements() {
    for (int i = 0; i < 20_000; i++) {
      run("SELECT count(*) AS n%d FROM t JOIN t u USING (id) GROUP BY t.dollars".formatted(i), 1);
    }
    for (int i = 0; i < 5; i++) {
      run("SELECT note AS n%d FROM t".formatted(i), 100);
    }
    Checked checked = check.check(request("ALTER TABLE t DROP note"));
    int planned = statistics.tallies().size() - checked.pending();
    assertThat(checked.findings()).hasSize(Math.min(5, planned));
  }

  private void run(String sql, int times) {
    var meter = statistics.meter("app", sql, List.of(), schema, List.of());
    for (int i = 0; i < times; i++) {
      meter.count(true, 0, 0, scheduler.epochMillis());
    }
  }

  private Check request(String migration) {
    return new Check(schema, SchemaEditor.apply(schema, migration, context).change(), false, null);
  }
}
