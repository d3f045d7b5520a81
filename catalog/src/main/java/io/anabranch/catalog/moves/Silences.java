package io.anabranch.catalog.moves;

import com.google.common.collect.Comparators;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.ImmutableSet;
import io.anabranch.net.NodeId;
import io.anabranch.net.NodeKind;
import io.anabranch.net.layout.Machine;
import io.anabranch.protocol.control.LayoutRequests.Room;
import java.time.Duration;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * How long shard nodes have been silent. Only the time between two looks of one leader counts, so
 * the next leader can go on from the sum, whatever its clock says.
 *
 * @param counted leaves out nodes with no count. A count stops at the limit.
 * @param silent those that did not answer this leader's last look
 * @param lost those at the limit that also missed its look before
 */
record Silences(
    Duration limit, Map<NodeId, Duration> counted, Set<NodeId> silent, Set<NodeId> lost) {
  static Silences inherited(Duration limit, Map<NodeId, Duration> counted) {
    return new Silences(limit, counted, Set.of(), Set.of());
  }

  /** Adds a look that came a step after the last. */
  Silences after(Duration step, List<Machine> machines, Map<Machine, Room> answers) {
    var uptimes = new EnumMap<NodeKind, Duration>(NodeKind.class);
    answers.forEach((node, room) -> uptimes.merge(node.kind(), room.uptime(), Comparators::max));
    var nowCounted = ImmutableMap.<NodeId, Duration>builder();
    var nowSilent = ImmutableSet.<NodeId>builder();
    var nowLost = ImmutableSet.<NodeId>builder();
    for (Machine machine : machines) {
      if (answers.containsKey(machine)) {
        continue;
      }
      NodeId node = machine.id();
      boolean again = silent.contains(node);
      Duration count = counted.getOrDefault(node, Duration.ZERO);
      // A node is missed only while its cluster answers, and for no longer than that has run.
      Duration uptime = uptimes.get(machine.kind());
      if (uptime != null) {
        count = Collections.min(List.of(again ? count.plus(step) : count, uptime, limit));
      }
      nowSilent.add(node);
      if (count.isPositive()) {
        nowCounted.put(node, count);
      }
      if (again && count.compareTo(limit) >= 0) {
        nowLost.add(node);
      }
    }
    return new Silences(limit, nowCounted.buildOrThrow(), nowSilent.build(), nowLost.build());
  }
}
