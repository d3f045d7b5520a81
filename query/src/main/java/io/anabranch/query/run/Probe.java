package io.anabranch.query.run;

import io.anabranch.model.expr.Expr;
import java.util.Collection;
import java.util.List;
import java.util.Objects;

/**
 * How a join tells a scan which keys it wants.
 *
 * @param batch the register that holds the {@link Keys}
 * @param key the registers that stand for one of them
 */
public record Probe(Expr.Parameter batch, List<Expr.Parameter> key) {
  record Keys(Collection<List<Object>> all) {}

  /** Runs the action with each key in the registers. */
  public void forEachKey(Execution execution, Runnable action) {
    for (List<Object> each : ((Keys) Objects.requireNonNull(execution.get(batch.index()))).all()) {
      execution.load(key, each);
      action.run();
    }
  }
}
