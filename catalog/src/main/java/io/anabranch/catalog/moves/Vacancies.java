package io.anabranch.catalog.moves;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Table;
import io.anabranch.catalog.drive.HeapShares;
import io.anabranch.net.NodeId;
import io.anabranch.net.NodeKind;
import io.anabranch.net.layout.Machine;
import io.anabranch.protocol.control.LayoutRequests.Room;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;

/** What the shard nodes that have answered can still take, as replicas are promised to them. */
final class Vacancies {
  /** How much of a disk one purpose leaves free, and how much it allows for a replica. */
  enum Margin {
    /** Writes stop at 256 MB, and the log and a compaction take room while the copy arrives. */
    MOVE(384L << 20, 125),

    /** Nobody has chosen the node, so a merge that rewrites the tables must fit too. */
    HEALING(1L << 30, 200);

    private final long reserveBytes;
    private final int percent;

    Margin(long reserveBytes, int percent) {
      this.reserveBytes = reserveBytes;
      this.percent = percent;
    }
  }

  private final Margin margin;
  private final Map<NodeId, Room> rooms = new HashMap<>();
  private final Map<NodeId, NodeKind> kinds = new HashMap<>();
  private final Map<NodeId, Long> promisedBytes = new HashMap<>();
  private final Set<NodeId> full = new HashSet<>();
  private final Table<NodeKind, Integer, Long> sizes = HashBasedTable.create();

  Vacancies(Map<Machine, Room> answers, Margin margin) {
    this.margin = margin;
    answers.forEach((machine, room) -> {
      rooms.put(machine.id(), room);
      kinds.put(machine.id(), machine.kind());
      room.replicaBytes()
          .forEach((shard, bytes) -> sizes.row(machine.kind()).merge(shard, bytes, Math::max));
    });
  }

  boolean hasAnswered(NodeId node) {
    return rooms.containsKey(node);
  }

  /** Returns whether a node is known to lack the disk for one more replica. */
  boolean lacksDisk(NodeId node, int shard) {
    Room room = rooms.get(node);
    return room != null
        && room.freeBytes() - promisedBytes.getOrDefault(node, 0L) - needs(node, shard)
            < margin.reserveBytes;
  }

  /** Returns whether a node may be promised a replica, and otherwise notes it as {@link #full}. */
  boolean admits(NodeId node, int shard) {
    boolean lacks = lacksDisk(node, shard);
    if (lacks) {
      full.add(node);
    }
    return !lacks;
  }

  Set<NodeId> full() {
    return Set.copyOf(full);
  }

  /** Returns the heap that each of so many replicas would have on a node, if it has said. */
  Optional<HeapShares> heap(NodeId node, int replicas) {
    return Optional.ofNullable(rooms.get(node))
        .map(Room::heapBytes)
        .map(bytes -> HeapShares.ofNode(Objects.requireNonNull(kinds.get(node)), bytes, replicas));
  }

  void promise(NodeId node, int shard) {
    promisedBytes.merge(node, needs(node, shard), Long::sum);
  }

  /** Promises a replica of which the node may have a part already. */
  void promiseRest(NodeId node, int shard) {
    Room room = rooms.get(node);
    promise(node, shard);
    promisedBytes.merge(
        node, room == null ? 0 : -room.replicaBytes().getOrDefault(shard, 0L), Long::sum);
  }

  private long needs(NodeId node, int shard) {
    NodeKind kind = kinds.get(node);
    return kind == null ? 0 : sizes.row(kind).getOrDefault(shard, 0L) * margin.percent / 100;
  }
}
