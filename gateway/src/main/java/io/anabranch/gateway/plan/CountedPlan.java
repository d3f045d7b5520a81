package io.anabranch.gateway.plan;

import io.anabranch.gateway.exec.Outcome;
import io.anabranch.query.run.Execution;
import io.anabranch.query.run.MemoryBudget;
import io.anabranch.query.run.RowSource;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A plan that takes more heap than its statement's text was charged. That is counted once while any
 * executions have it, since no cache can free it then. Any thread.
 */
final class CountedPlan implements Planned.Command {
  private static final long LEAST_BYTES = 64 << 10;

  private final Planned.Command command;
  private final long bytes;
  private MemoryBudget.@Nullable Account memory;
  private int executions;

  private CountedPlan(Planned.Command command, long bytes) {
    this.command = command;
    this.bytes = bytes;
  }

  static Planned.Command of(Planned.Command command, long bytes) {
    return bytes < LEAST_BYTES ? command : new CountedPlan(command, bytes);
  }

  @Override
  public Outcome run(Execution execution) {
    enter(execution.host().memory());
    var _ = execution.owning(RowSource.EMPTY, this::leave);
    return command.run(execution);
  }

  private synchronized void enter(MemoryBudget budget) {
    if (executions == 0) {
      memory = budget.open();
      memory.reserve(bytes, "the plan of a statement's views");
    }
    executions++;
  }

  private synchronized void leave() {
    if (--executions == 0) {
      Objects.requireNonNull(memory).close();
    }
  }
}
