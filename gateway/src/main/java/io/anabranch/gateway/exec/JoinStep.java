package io.anabranch.gateway.exec;

import io.anabranch.model.expr.Expr;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Joins one more source to rows that are already in registers.
 *
 * @param streamed whether the source is opened again for each row so far; if not, it is read once
 *     and kept
 * @param optional whether a row with no match is kept, with NULLs
 * @param conditions what a match must meet
 * @param conditionsAfter what any resulting row must meet
 */
public record JoinStep(
    Relation source,
    List<Expr.Parameter> registers,
    boolean streamed,
    boolean optional,
    @Nullable Lookup lookup,
    List<Formula> conditions,
    List<Formula> conditionsAfter) {
  /** A column of the source that must equal a value of the rows so far. */
  public record Lookup(int column, Formula value) {}

  public RowSource join(Execution execution, RowSource left) {
    Supplier<RowSource> candidates = streamed ? () -> source.open(execution) : kept(execution);
    return left.feeding(
        new RowSource() {
          private @Nullable RowSource right;
          private boolean matched;

          @Override
          public @Nullable List<Object> next() {
            while (true) {
              execution.checkCancelled();
              if (right == null) {
                if (left.next() == null) {
                  return null;
                }
                right = candidates.get();
                matched = false;
              }
              if (advance(right) && all(conditionsAfter, execution)) {
                return List.of();
              }
            }
          }

          private boolean advance(RowSource rows) {
            List<Object> row = rows.next();
            if (row == null) {
              close();
              execution.load(registers, Collections.nCopies(registers.size(), null));
              return optional && !matched;
            }
            execution.load(registers, row);
            boolean matches = all(conditions, execution);
            matched |= matches;
            return matches;
          }

          @Override
          public void close() {
            if (right != null) {
              right.close();
              right = null;
            }
          }
        });
  }

  private Supplier<RowSource> kept(Execution execution) {
    Supplier<Map<List<Object>, List<List<Object>>>> rows =
        com.google.common.base.Suppliers.memoize(() -> {
          Map<List<Object>, List<List<Object>>> byKey =
              new TreeMap<>(
                  RowOrder.ofAll(lookup == null ? List.of() : List.of(lookup.value().type())));
          source
              .open(execution)
              .drain(row -> {
                if (!(source instanceof Relation.Resident)) {
                  execution.hold(row, "a join");
                }
                byKey
                    .computeIfAbsent(
                        lookup == null ? row : row.subList(lookup.column(), lookup.column() + 1),
                        _ -> new ArrayList<>())
                    .add(row);
              });
          return byKey;
        });
    return () ->
        RowSource.of(
            rows.get()
                .getOrDefault(
                    Collections.singletonList(
                        lookup == null ? null : lookup.value().evaluate(execution)),
                    List.of()));
  }

  private static boolean all(List<Formula> conditions, Execution execution) {
    for (Formula condition : conditions) {
      if (!condition.holds(execution)) {
        return false;
      }
    }
    return true;
  }
}
