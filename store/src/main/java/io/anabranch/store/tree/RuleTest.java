package io.anabranch.store.tree;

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
  private final Evaluator condition;
  private final Frame frame;

  public RuleTest(TreeDef.Rule rule, Layout layout) {
    condition = Evaluator.ofStored(rule.condition(), layout);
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
      return Objects.equals(
              condition.evaluate(frame.row(row.array(), row.from(), row.length())), false)
          ? Reason.FALSE_RULE
          : null;
    } catch (SqlException e) {
      return Reason.of(e);
    }
  }
}
