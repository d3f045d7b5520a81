package io.anabranch.cli.migrations;

import static io.anabranch.cli.migrations.HistoryTable.RANK;
import static io.anabranch.cli.migrations.HistoryTable.SCRIPT;
import static io.anabranch.cli.migrations.HistoryTable.VERSION;
import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Maps;
import io.anabranch.cli.migrations.HistoryTable.Row;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Flyway gives each migration the next rank, so a branch's own row may hide another migration of
 * production's. This gives the statements, for the branch, that show it again.
 *
 * @param seen the branch's rows
 */
record HiddenRanks(HistoryTable table, List<Row> production, List<Row> seen) {
  /**
   * Lists the hidden migrations after all others, which is when a rebase gave them to the branch. A
   * repeatable one is left out, since Flyway just runs it, and so is one that a later row undoes.
   */
  List<String> afterRebase() {
    if (!table.isRanked() || !table.columns().contains(VERSION)) {
      return List.of();
    }
    Map<Long, Row> shown = byRank(seen);
    Set<List<String>> listed = names(seen);
    Map<String, Row> latest = new HashMap<>();
    production.forEach(row -> latest.put(row.get(VERSION), row));
    latest.remove("NULL");
    long rank =
        Stream.concat(production.stream(), seen.stream())
            .mapToLong(row -> row.number(RANK))
            .max()
            .orElse(0);
    List<String> statements = new ArrayList<>();
    for (Row row : production) {
      Row own = shown.get(row.number(RANK));
      if (own != null
          && hides(own, row)
          && row.equals(latest.get(row.get(VERSION)))
          && !listed.contains(MigrationNames.of(table, row))) {
        statements.add(table.insert(row.with(RANK, "'" + ++rank + "'")));
      }
    }
    return statements;
  }

  /**
   * An own row that production lists under another rank is not needed any more. Deleting it would
   * hide production's still, so it is made equal to that.
   */
  List<String> afterRecording() {
    Map<Long, Row> recorded = byRank(production);
    Set<List<String>> listed = names(production);
    List<String> statements = new ArrayList<>();
    for (Row own : seen) {
      Row hidden = recorded.get(own.number(RANK));
      if (hidden != null && hides(own, hidden) && listed.contains(MigrationNames.of(table, own))) {
        statements.add(table.update(own, hidden));
      }
    }
    return statements;
  }

  private static boolean hides(Row own, Row ofSameRank) {
    return !own.get(SCRIPT).equals(ofSameRank.get(SCRIPT));
  }

  private static Map<Long, Row> byRank(List<Row> rows) {
    return Maps.uniqueIndex(rows, row -> row.number(RANK));
  }

  private Set<List<String>> names(List<Row> rows) {
    return rows.stream().map(row -> MigrationNames.of(table, row)).collect(toSet());
  }
}
