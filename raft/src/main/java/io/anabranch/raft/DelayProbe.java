package io.anabranch.raft;

import io.anabranch.net.NodeId;
import io.anabranch.raft.RaftMessage.Timing;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Samples a replica's {@link Delays} while its group takes writes or serves reads. The samples fall
 * at random times, because ticks could keep missing a pause that comes as regularly as a processor
 * quota's.
 */
final class DelayProbe {
  private static final long LONGEST_GAP_NANOS = Ticks.LENGTH.toNanos();
  private static final int SAMPLES_PER_MESSAGE = 4;

  /** An occasional entry, such as one that opens a term, is no reason to start. */
  private static final int FEWEST_ENTRIES_A_SECOND = 5;

  /** Gateways and the catalog read a few times a second from a group that no client uses. */
  private static final int FEWEST_READS_A_SECOND = 20;

  private static final int IDLE_SECONDS = 3;

  private final Replica replica;
  private final Delays delays;

  /** For each peer with a message to answer, its clock at sending less this one's at receipt. */
  private final Map<NodeId, Long> offsets = new HashMap<>();

  private long ticks;
  private long lastIndex;
  private long reads;
  private int quietSeconds = IDLE_SECONDS;
  private boolean sampling;
  private long samples;

  DelayProbe(Replica replica, Delays delays) {
    this.replica = replica;
    this.delays = delays;

    lastIndex = replica.log.last().index();
  }

  void tick() {
    if (++ticks % Ticks.SECOND == 0) {
      long index = replica.log.last().index();
      quietSeconds =
          index - lastIndex >= FEWEST_ENTRIES_A_SECOND || reads >= FEWEST_READS_A_SECOND
              ? 0
              : Math.min(quietSeconds + 1, IDLE_SECONDS);
      lastIndex = index;
      reads = 0;
    }
    if (sampling) {
      if (replica.leads()) {
        delays.sentAsLeader(replica.transport.packets());
      } else {
        delays.forgetLosses();
      }
      delays.tick();
    } else if (quietSeconds == 0 && !replica.roster.peers().isEmpty()) {
      sampling = true;
      sampleLater();
    }
  }

  void noteRead() {
    reads++;
  }

  void hear(NodeId peer, Timing timing) {
    if (peer.equals(replica.liveLeader())) {
      // At a few writes a second, a follower might otherwise rest while its leader samples.
      quietSeconds = 0;
    }
    if (sampling) {
      long now = replica.scheduler.nanos();
      offsets.put(peer, timing.sentNanos() - now);
      if (timing.echoNanos() != null) {
        delays.roundTrip(peer, now - timing.echoNanos());
      }
    }
  }

  private void sampleLater() {
    long gap = replica.scheduler.random().nextLong(LONGEST_GAP_NANOS);
    long due = replica.scheduler.nanos() + gap;
    replica
        .scheduler
        .after(Duration.ofNanos(gap))
        .thenApply(_ -> replica.scheduler.nanos() - due)
        .thenAcceptAsync(this::sample, replica.strand);
  }

  private void sample(long lateNanos) {
    List<NodeId> peers = replica.roster.peers();
    if (quietSeconds == IDLE_SECONDS || peers.isEmpty()) {
      sampling = false;
      offsets.clear();
      delays.clear();
      return;
    }
    delays.wokeLate(lateNanos);
    delays.reading(replica.applier.readDelayNanos());
    replica.log.takeSyncNanos().ifPresent(delays::synced);
    if (++samples % SAMPLES_PER_MESSAGE == 0) {
      NodeId peer = peers.get((int) (samples / SAMPLES_PER_MESSAGE % peers.size()));
      long now = replica.scheduler.nanos();
      Long offset = offsets.remove(peer);
      replica.send(peer, new Timing(now, offset == null ? null : now + offset));
    }
    sampleLater();
  }
}
