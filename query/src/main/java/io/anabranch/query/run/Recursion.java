package io.anabranch.query.run;

import io.anabranch.model.expr.Expr;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Runs WITH RECURSIVE: a first query, and then a step over the last round's rows until it gives
 * none.
 */
public final class Recursion implements RowSource {
  private final Execution execution;
  private final Input step;
  private final Expr.Parameter working;
  private final boolean keepsDuplicates;
  private final Set<List<Object>> seen;
  private final Room room;
  private RowSource round;
  private RowStore previous;
  private RowStore found;

  public Recursion(
      Execution execution,
      Relation first,
      Input step,
      Expr.Parameter working,
      boolean keepsDuplicates) {
    this.execution = execution;
    this.step = step;
    this.working = working;
    this.keepsDuplicates = keepsDuplicates;
    this.seen = new TreeSet<>(RowOrder.ofAll(step.types()));
    this.room = new Room(execution);
    this.previous = new RowStore(execution, step.types());
    this.found = new RowStore(execution, step.types());
    this.round = first.open(execution);
  }

  /** Returns what the step reads: the last round's rows, which the register holds. */
  public static Relation lastRound(Expr.Parameter working) {
    return execution -> ((RowStore) Objects.requireNonNull(execution.get(working.index()))).rows();
  }

  @Override
  public @Nullable List<Object> next() {
    while (true) {
      execution.checkCancelled();
      List<Object> row = round.next();
      if (row == null) {
        if (found.size() == 0) {
          return null;
        }
        beginRound();
      } else if (keepsDuplicates || isNew(row)) {
        found.add(row);
        return row;
      }
    }
  }

  @Override
  public void close() {
    round.close();
    previous.close();
    found.close();
    room.close();
  }

  private boolean isNew(List<Object> row) {
    boolean added = seen.add(row);
    if (added) {
      room.hold(row, "a recursive UNION");
    }
    return added;
  }

  private void beginRound() {
    round.close();
    previous.close();
    previous = found;
    found = new RowStore(execution, step.types());
    execution.load(List.of(working), List.of(previous));
    round = step.rows().open(execution);
  }
}
