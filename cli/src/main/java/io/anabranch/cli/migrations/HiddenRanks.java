package io.anabranch.cli.migrations;

import static io.anabranch.cli.migrations.HistoryTable.RANK;
import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Maps;
import io.anabranch.cli.migrations.HistoryTable.Row;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Flyway gives each migration the next rank, so a branch's own row may hide another migration of
 * production's. This gives the statements, for the branch, that show it again.
 *
 * @param seen the branch's rows
 */
record HiddenRanks(HistoryTable table, List<Row> production, List<Row> seen) {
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
      if (hidden != null
          && !HistoryTable.isSameScript(own, hidden)
          && listed.contains(MigrationNames.of(table, own))) {
        statements.add(table.update(own, hidden));
      }
    }
    return statements;
  }

  private static Map<Long, Row> byRank(List<Row> rows) {
    return Maps.uniqueIndex(rows, row -> row.number(RANK));
  }

  private Set<List<String>> names(List<Row> rows) {
    return rows.stream().map(row -> MigrationNames.of(table, row)).collect(toSet());
  }
}
