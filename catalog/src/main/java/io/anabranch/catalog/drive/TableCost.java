package io.anabranch.catalog.drive;

import io.anabranch.model.change.InPlace;
import io.anabranch.model.change.TableChange;
import io.anabranch.model.change.TableWork;
import io.anabranch.model.change.Translator;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.schema.ColumnId;
import io.anabranch.model.schema.Index;
import io.anabranch.protocol.SwitchRequests.TableSize;
import java.util.List;

/**
 * What a replica spends on one table's change. The figures are wall time on one processor, as
 * measured in journal/merges-side-by-side.md.
 *
 * @param indexes those that are built
 */
record TableCost(TableChange.Altered change, TableWork work, List<Index> indexes) {
  private static final double SCAN_MICROS = 0.85;
  private static final double COPY_MICROS = 1.8;
  private static final double REKEY_MICROS = 8;
  private static final double INDEX_MICROS = 1.6;

  /** An index that does not start as the key does has runs that overlap, and must be merged. */
  private static final double SCATTERED_INDEX_MICROS = 2.6;

  /** A table whose rows take more disk than this costs as if it had more of them. */
  private static final int BYTES_OF_A_USUAL_ROW = 100;

  /** Beyond the copy itself, this is for sorting its indexes, and for the log. */
  private static final double ROOM_OF_A_COPY = 1.5;

  private static final double ROOM_OF_AN_INDEX = 0.3;

  static TableCost of(TableChange.Altered change) {
    // This also says which indexes a copy keeps, since that depends only on their own columns.
    var overOldRows = new InPlace(change.before(), change.after(), change.rows());
    boolean keepsKey = Translator.keepsKey(change.rows());
    List<Index> built =
        change.after().indexes().stream()
            .filter(index -> !keepsKey || overOldRows.equalIndexes(index).isEmpty())
            .toList();
    return new TableCost(change, TableWork.of(change), built);
  }

  double processorSeconds(TableSize size) {
    double rows = Math.max((double) size.rows(), (double) size.diskBytes() / BYTES_OF_A_USUAL_ROW);
    double pass =
        switch (work) {
          case NONE -> 0;
          case SCAN -> SCAN_MICROS;
          case COPY -> Translator.keepsKey(change.rows()) ? COPY_MICROS : REKEY_MICROS;
        };
    return rows * (pass + micros(indexes)) / 1e6;
  }

  /** A branch that copies a table builds all its indexes, where production keeps some. */
  double shareOfBranchCopy() {
    return (COPY_MICROS + micros(indexes)) / (COPY_MICROS + micros(change.after().indexes()));
  }

  private double micros(List<Index> built) {
    ColumnId first = change.after().primaryKey().columns().getFirst();
    Expr leading = change.after().column(first).reference();
    return built.stream()
        .mapToDouble(index ->
            index.parts().getFirst().value().equals(leading)
                ? INDEX_MICROS
                : SCATTERED_INDEX_MICROS)
        .sum();
  }

  long diskBytes(TableSize size) {
    return Math.round(
        work == TableWork.COPY
            ? size.diskBytesOfCopy() * ROOM_OF_A_COPY
            : size.diskBytes() * (indexes.size() * ROOM_OF_AN_INDEX));
  }
}
