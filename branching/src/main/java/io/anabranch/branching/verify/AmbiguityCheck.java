package io.anabranch.branching.verify;

import io.anabranch.base.Bytes;
import io.anabranch.branching.branch.BaseTable;
import io.anabranch.branching.branch.History;
import io.anabranch.branching.read.Trees;
import io.anabranch.model.change.Lookalikes;
import io.anabranch.model.change.RowMapping;
import io.anabranch.model.change.Translator;
import io.anabranch.model.expr.Exprs;
import io.anabranch.model.row.KeyRange;
import io.anabranch.model.row.RowCodec;
import io.anabranch.model.schema.ColumnId;
import io.anabranch.model.schema.Hidden;
import io.anabranch.model.schema.Table;
import io.anabranch.protocol.BranchRequests;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Finds the rows whose old values a branch only guesses. The branch undoes the merges since its
 * base, and translating again would repeat any mistake in that. So this converts the values next to
 * each undone one, and none of them may give what production holds.
 *
 * @param undone the merges of this table that the branch has gone on across, newest first
 */
record AmbiguityCheck(
    Table table, BaseTable base, List<History.Undone> undone, Scanner scanner, Findings findings) {
  void run(Trees trees) {
    Set<ColumnId> read =
        base.mapping().values().stream()
            .flatMap(value -> Exprs.columns(value).stream())
            .collect(Collectors.toSet());
    List<Step> steps = undone.stream().map(merge -> Step.of(merge, read)).toList();
    if (steps.stream().allMatch(step -> step.columns().isEmpty())) {
      return;
    }
    Translator shown = new Translator(base.mapping());
    Translator visible =
        new Translator(
            RowMapping.identity(Hidden.strip(base.source()).layout())
                .reading(base.source().layout()));
    scanner.each(
        trees.open(base.sourceRows()).scan(KeyRange.ALL, false),
        row -> {
          if (isAmbiguous(steps, visible.translate(row.value()).row())) {
            DerivationCheck.translate(shown, row.value())
                .ifPresent(guess ->
                    findings.add(table, guess.key(), BranchRequests.Difference.Kind.CHANGED));
          }
        });
  }

  private static boolean isAmbiguous(List<Step> steps, Bytes newest) {
    Optional<Bytes> row = Optional.of(newest);
    for (Step step : steps) {
      row =
          row.flatMap(later -> DerivationCheck.translate(step.back(), later))
              .map(Translator.Translated::row);
      if (row.filter(step::isAmbiguous).isPresent()) {
        return true;
      }
    }
    return false;
  }

  /**
   * One merge, backwards.
   *
   * @param columns the converted ones that the branch reads, by their place in the old row
   */
  private record Step(Translator back, RowCodec oldRows, Map<Integer, Lookalikes> columns) {
    static Step of(History.Undone merge, Set<ColumnId> read) {
      Table before = merge.change().before();
      Map<Integer, Lookalikes> columns = new HashMap<>();
      merge
          .change()
          .rows()
          .valuesById()
          .forEach((id, value) -> {
            if (!merge.isRevert()
                && read.contains(id)
                && before.findColumn(id).filter(old -> old.generated() == null).isPresent()
                && Exprs.storedColumn(value).isEmpty()) {
              columns.put(before.position(id), new Lookalikes(before.column(id), value));
            }
          });
      return new Step(new Translator(merge.back()), new RowCodec(before.layout()), columns);
    }

    boolean isAmbiguous(Bytes oldRow) {
      return columns.entrySet().stream()
          .anyMatch(column -> column.getValue().existFor(oldRows.get(oldRow, column.getKey())));
    }
  }
}
