package io.anabranch.store.tree;

import java.util.function.Function;
import java.util.List;
import io.anabranch.model.row.Buffer;
import io.anabranch.model.row.RowStep;
import io.anabranch.base.Bytes;
import io.anabranch.base.SqlException;
import io.anabranch.model.expr.Evaluator;
import io.anabranch.model.expr.Frame;
import io.anabranch.model.expr.Steps;
import io.anabranch.model.schema.Layout;
import io.anabranch.store.TreeDef;
import io.anabranch.store.rocks.Span;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Tests rows against a rule, for one thread. */
public final class RuleTest {
  /** Appends the reason, if the condition is false. */
  private final RowStep test;

  private final Buffer reason = new Buffer();
  private final Frame frame;

  public RuleTest(TreeDef.Rule rule, Layout layout) {
    this(rule, layout, RowStep.Joining.LOOPED);
  }

  public RuleTest(TreeDef.Rule rule, Layout layout, RowStep.Joining joining) {
    Function<Frame, @Nullable Object> condition =
        Evaluator.ofStored(rule.condition(), layout).asFunction();
    RowStep step =
        (row, out, _) -> {
          if (condition.apply(row) instanceof Boolean holds && !holds) {
            out.put(Reason.FALSE_RULE.array());
          }
        };
    test = joining.join(List.of(layout, rule.condition()), List.of(step));
    frame = new Frame(layout);
  }

  /** Counts the work of its condition. */
  public RuleTest counting(Steps counter) {
    frame.counting(counter);
    return this;
  }

  /** Returns the stored {@link Reason} why a row does not fit, or null if it does. */
  public @Nullable Bytes misfit(Span row) {
    try {
      test.append(frame.row(row.array(), row.from(), row.length()), reason.clear(), 0);
      return reason.length() == 0 ? null : reason.toBytes();
    } catch (SqlException e) {
      return Reason.of(e);
    }
  }
}
