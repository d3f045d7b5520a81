package io.anabranch.gateway.plan;

import io.anabranch.query.bind.ResultColumn;
import io.anabranch.query.place.Step;
import java.util.List;

/**
 * A planned write.
 *
 * @param atOnce whether it is one step on the shards
 * @param label its line in EXPLAIN, above the inputs
 */
record WritePlan(
    String verb,
    List<ResultColumn> returning,
    boolean atOnce,
    String label,
    List<Step> inputs,
    Planned.Command command) {
  Step step() {
    return new Step(label, execution -> command.run(execution).rows(), inputs);
  }
}
