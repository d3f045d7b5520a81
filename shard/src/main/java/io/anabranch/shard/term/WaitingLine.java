package io.anabranch.shard.term;

import io.anabranch.net.NodeId;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Queue;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * The new work that waits for a busy loop, with roughly the oldest first. Any thread.
 *
 * <p>After a failover each gateway sends all that it has held, in one burst and oldest first. By
 * arrival, the last gateway's oldest write would come after the others' youngest. So the gateways
 * take turns, ahead of what is sent for the first time.
 */
final class WaitingLine<T> {
  private final SequencedMap<NodeId, Queue<T>> resent = new LinkedHashMap<>();
  private final Queue<T> fresh = new ArrayDeque<>();

  synchronized void add(T work, @Nullable NodeId resentBy) {
    if (resentBy == null) {
      fresh.add(work);
    } else {
      resent.computeIfAbsent(resentBy, _ -> new ArrayDeque<>()).add(work);
    }
  }

  /** Takes the next, of which there must be one. */
  synchronized T remove() {
    var turn = resent.pollFirstEntry();
    if (turn == null) {
      return fresh.remove();
    }
    T work = turn.getValue().remove();
    if (!turn.getValue().isEmpty()) {
      resent.putLast(turn.getKey(), turn.getValue());
    }
    return work;
  }
}
