package io.anabranch.raft;

import io.anabranch.base.version.VersionGate;
import io.anabranch.net.NodeId;
import io.anabranch.raft.RaftMessage.ReadAnswer;
import io.anabranch.raft.RaftMessage.ReadQuestion;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A leader's half of reads on followers: it decides who shares them, and answers their questions.
 */
final class SharedReads {
  private static final int FIRST_VERSION = 7;

  /** Below this, a question serves so few reads that it costs the leader as much as they would. */
  private static final double READS_A_SECOND_TO_START = 1500;

  private static final double READS_A_SECOND_TO_STOP = 1000;

  /** The rate is an average over about so many ticks. */
  private static final int TICKS_AVERAGED = Ticks.SECOND / 2;

  private record Asked(Pipeline by, long nonce, long index) {}

  private final Replica replica;
  private final Deque<Asked> unapplied = new ArrayDeque<>();
  private long readsInTick;
  private double readsASecond;
  private boolean loaded;
  private List<NodeId> readers = List.of();

  SharedReads(Replica replica) {
    this.replica = replica;
  }

  /** Returns the followers to which reads should go now. */
  List<NodeId> readers() {
    return readers;
  }

  void countOwnRead() {
    readsInTick++;
  }

  void tick(List<Pipeline> voters, boolean hasProcessorsToSpare) {
    readsASecond += (readsInTick * Ticks.SECOND - readsASecond) / TICKS_AVERAGED;
    readsInTick = 0;
    // Reads from the disk fill the loop and the disk, which writes need, long before the machine.
    boolean strained = !hasProcessorsToSpare || replica.applier.isCold();
    // Sharing relieves it, so only the rate can end that.
    loaded =
        loaded
            ? readsASecond > READS_A_SECOND_TO_STOP
            : readsASecond > READS_A_SECOND_TO_START && strained;
    boolean wanted =
        switch (replica.config.tuning().readSharing()) {
          case UNDER_LOAD -> loaded;
          case ALWAYS -> true;
          case NEVER -> false;
        };
    readers =
        wanted && VersionGate.allows(FIRST_VERSION) && twoMakeAMajority(voters)
            ? voters.stream().filter(Pipeline::sound).map(voter -> voter.peer).toList()
            : List.of();
  }

  private static boolean twoMakeAMajority(List<Pipeline> otherVoters) {
    return otherVoters.size() <= 2;
  }

  void hear(Pipeline from, ReadQuestion question, List<Pipeline> voters) {
    readsInTick += question.reads();
    if (voters.contains(from)
        && twoMakeAMajority(voters)
        && from.sound()
        && replica.applier.serving()
        && replica.applier.allowsSharedReads()) {
      unapplied.add(new Asked(from, question.nonce(), replica.commitIndex()));
      applied();
    } else {
      answer(from, question.nonce(), null);
    }
  }

  /**
   * A follower shows only what is applied here. So work that waits for no barrier still finds in
   * the state all that any client has read.
   */
  void applied() {
    while (!unapplied.isEmpty() && replica.applier.reached(unapplied.element().index())) {
      Asked asked = unapplied.remove();
      asked.by().sendThrough(asked.index());
      answer(asked.by(), asked.nonce(), asked.index());
    }
  }

  private void answer(Pipeline to, long nonce, @Nullable Long index) {
    replica.send(to.peer, new ReadAnswer(replica.term(), nonce, index));
  }
}
