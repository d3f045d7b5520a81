package io.anabranch.query.place;

import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.query.algebra.Node;
import io.anabranch.query.run.Execution;
import io.anabranch.query.run.Relation;
import io.anabranch.query.run.RowSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.UnaryOperator;

/** A placed node: what gives its rows, and how EXPLAIN shows it. */
public final class Step implements Relation {
  private static final int MOST_LINES = 10_000;

  private final String label;
  private final Relation rows;
  private final List<Step> inputs;
  private final Object tallyKey = new Object();

  private static final class Tally {
    long rows;
    long runs;
    long nanos;
  }

  public Step(String label, Relation rows, List<Step> inputs) {
    this.label = label;
    this.rows = rows;
    this.inputs = inputs;
  }

  /** Returns a step that reads this one. */
  public Step under(String otherLabel, Relation otherRows) {
    return new Step(otherLabel, otherRows, List.of(this));
  }

  /** Returns the same step, shown with more under it. */
  public Step with(List<Step> more) {
    return more.isEmpty() ? this : new Step(label, rows, Node.concat(inputs, more));
  }

  public Step map(UnaryOperator<Relation> change) {
    return new Step(label, change.apply(rows), inputs);
  }

  @Override
  public RowSource open(Execution execution) {
    if (!execution.isMeasured()) {
      return rows.open(execution);
    }
    Tally tally = execution.once(tallyKey, Tally.class, Tally::new);
    tally.runs++;
    long began = execution.host().nanos();
    RowSource source = rows.open(execution);
    tally.nanos += execution.host().nanos() - began;
    return source.feeding(() -> {
      long asked = execution.host().nanos();
      List<Object> row = source.next();
      tally.nanos += execution.host().nanos() - asked;
      tally.rows += row == null ? 0 : 1;
      return row;
    });
  }

  /** Returns the lines of its tree, with what a measured execution has done so far. */
  public List<String> explain(Execution execution) {
    List<String> lines = new ArrayList<>();
    explain(execution, 0, lines);
    return lines;
  }

  private void explain(Execution execution, int depth, List<String> lines) {
    if (lines.size() == MOST_LINES) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED, "the plan has more than " + MOST_LINES + " lines");
    }
    Tally tally = execution.once(tallyKey, Tally.class, Tally::new);
    String measured =
        !execution.isMeasured()
            ? ""
            : tally.runs == 0
                ? " (never executed)"
                : String.format(
                    Locale.ROOT,
                    " (rows=%d runs=%d time=%.3f ms)",
                    tally.rows,
                    tally.runs,
                    tally.nanos / 1e6);
    lines.add((depth == 0 ? "" : "    ".repeat(depth - 1) + " -> ") + label + measured);
    inputs.forEach(input -> input.explain(execution, depth + 1, lines));
  }
}
