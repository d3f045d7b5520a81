package io.anabranch.shard.term;

import io.anabranch.net.NodeId;
import io.anabranch.raft.StateMachine.Room;
import java.util.HashMap;
import java.util.Map;

/**
 * Knows which replicas of this shard are short of disk. Writes stop when a majority is, so that
 * there is still room to delete; one replica that is short only stops leading.
 */
public final class DiskWatch {
  /** The room that is kept for the log, for compaction, and for deleting. */
  public static final long RESERVE_BYTES = 256 << 20;

  /** Below this a leader refuses even deletes, whatever its peers have. */
  public static final long FLOOR_BYTES = 64 << 20;

  /** A row is written to the Raft log, the change log, its table and some indexes. */
  private static final int AMPLIFICATION = 4;

  /** A peer that is short says so at each look, and is taken to have room once it stops. */
  private static final int REPORT_LIFE_LOOKS = 4;

  /** A leader that still leads after being short for so long has nobody to hand over to. */
  private static final int HANDOVER_LOOKS = 4;

  private final int replicas;
  private final int majority;
  private final Map<NodeId, Long> reportedAtLook = new HashMap<>();
  private volatile long freeBytes = Long.MAX_VALUE;
  private long looks;
  private long lastLookWithRoom;

  public DiskWatch(int replicas) {
    this.replicas = replicas;
    this.majority = replicas / 2 + 1;
  }

  /** Takes a periodic look at this replica's disk. */
  public void look(long presentFreeBytes) {
    freeBytes = presentFreeBytes;
    looks++;
    lastLookWithRoom = isShort() ? lastLookWithRoom : looks;
    reportedAtLook.values().removeIf(look -> looks - look > REPORT_LIFE_LOOKS);
  }

  /**
   * Replicas hold the same data, so their disks fill together. This one learns at once whether it
   * is short too, before the peer takes it for a successor with room.
   */
  public void peerIsShort(NodeId peer, long presentFreeBytes) {
    freeBytes = presentFreeBytes;
    reportedAtLook.put(peer, looks);
  }

  /** Returns whether this replica is short. Any thread. */
  public boolean isShort() {
    return freeBytes < RESERVE_BYTES;
  }

  /** Says how a snapshot fits. It keeps the reserve if it can, and the floor in any case. */
  public static Room roomFor(long snapshotBytes, long freeBytes, long stateBytes) {
    for (long kept : new long[] {RESERVE_BYTES, FLOOR_BYTES}) {
      if (freeBytes - snapshotBytes >= kept) {
        return Room.BESIDE_THE_STATE;
      }
      if (freeBytes + stateBytes - snapshotBytes >= kept) {
        return Room.IN_PLACE_OF_THE_STATE;
      }
    }
    return Room.NONE;
  }

  /** Returns whether there is room to write anything. */
  public boolean isAboveFloor() {
    return freeBytes >= FLOOR_BYTES;
  }

  /** Returns whether there is room for a commit. One that only deletes may use the reserve. */
  public boolean admits(long bytes, boolean onlyDeletes) {
    return freeBytes - AMPLIFICATION * bytes >= FLOOR_BYTES && groupAdmits(onlyDeletes);
  }

  /** Returns whether this leader is about to give way to a replica that would take the commit. */
  public boolean successorAdmits(boolean onlyDeletes) {
    return isShort()
        && looks - lastLookWithRoom <= HANDOVER_LOOKS
        && shortReplicas() < replicas
        && groupAdmits(onlyDeletes);
  }

  private boolean groupAdmits(boolean onlyDeletes) {
    return onlyDeletes || shortReplicas() < majority;
  }

  private int shortReplicas() {
    return reportedAtLook.size() + (isShort() ? 1 : 0);
  }
}
