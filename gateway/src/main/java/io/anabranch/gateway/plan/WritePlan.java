package io.anabranch.gateway.plan;

import io.anabranch.gateway.exec.ResultColumn;
import java.util.List;

/**
 * A planned write.
 *
 * @param atOnce whether it is one step on the shards
 */
record WritePlan(
    String verb, List<ResultColumn> returning, boolean atOnce, Planned.Command command) {}
