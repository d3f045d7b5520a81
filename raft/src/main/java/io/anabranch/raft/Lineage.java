package io.anabranch.raft;

import io.anabranch.net.NodeId;
import io.anabranch.raft.RaftMessage.Report;
import io.anabranch.raft.log.Landmarks;
import io.anabranch.raft.log.Position;
import io.anabranch.raft.log.RaftLog;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Keeps a group apart from its copy, which has the same id but has gone its own way. Neither side
 * can tell that it is the right one, so they do not listen to each other. Only an operator's
 * override, which says what is to be lost, makes one history replace another.
 */
final class Lineage {
  /** After a crash, a replica knows what it had committed this long before. */
  private static final int SAVE_TICKS = 10 * Ticks.SECOND;

  private enum Relation {
    /** Nothing shows that the two are not of one history. */
    COMPATIBLE,
    FORKED,
    /** The peer has missed this replica's history, as only a minority can. */
    LEFT_BEHIND
  }

  private final Replica replica;
  private final RaftLog log;
  private final Map<NodeId, Relation> relations = new HashMap<>();
  private int ticksSinceSave;

  Lineage(Replica replica) {
    this.replica = replica;
    log = replica.log;
  }

  Landmarks landmarks() {
    return landmarksThrough(Math.min(replica.knownCommitted(), log.last().index()));
  }

  Landmarks landmarksThrough(long committed) {
    return log.ballot().savedLandmarks().through(log.terms(), committed);
  }

  /** Runs before the log is trimmed. */
  void tick() {
    Landmarks saved = log.ballot().savedLandmarks();
    Landmarks present = landmarks();
    if (!present.equals(saved)
        && (++ticksSinceSave >= SAVE_TICKS || present.last().term() != saved.last().term())) {
      ticksSinceSave = 0;
      log.save(log.ballot().withLandmarks(present));
    }
  }

  /** Notes a candidate's landmarks, and returns whether to listen to it. */
  boolean hear(NodeId peer, Landmarks theirs) {
    relations.put(peer, compare(theirs));
    return !disputed().contains(peer);
  }

  /**
   * Notes the answer to a probe, and returns whether to listen to it. A majority has been in the
   * term of every entry, and a trusted peer has forgotten no term.
   *
   * @param logUnchanged this replica has logged nothing since it sent the probe
   */
  boolean hear(NodeId peer, Report report, boolean logUnchanged) {
    Relation relation = compare(report.landmarks());
    // Replicas that all came back empty trust each other, and wait for just such a log.
    boolean waits = report.last().index() == 0 && replica.config.founded().getAsBoolean();
    boolean missedTerm =
        logUnchanged && report.trusted() && !waits && report.term() < log.last().term();
    relations.put(
        peer, relation == Relation.COMPATIBLE && missedTerm ? Relation.LEFT_BEHIND : relation);
    return !disputed().contains(peer);
  }

  /** What was heard before is settled, once this replica follows or leads. */
  void joined() {
    relations.clear();
  }

  /** Says in an operator's words which replicas have gone different ways, if any have. */
  Optional<String> problem() {
    return Optional.of(disputed())
        .filter(peers -> !peers.isEmpty())
        .map(peers ->
            "its data folder holds another history than that of "
                + peers
                + ", as if one were from a copy of the cluster; stop the node that has the wrong one, and give it its own or an empty one");
  }

  private Relation compare(Landmarks theirs) {
    Landmarks own = landmarks();
    if (!own.contradict(theirs) || overrides(theirs, own)) {
      return Relation.COMPATIBLE;
    }
    return overrides(own, theirs) ? Relation.LEFT_BEHIND : Relation.FORKED;
  }

  /** Returns whether one history has had an override in a later term than any of the other's. */
  private static boolean overrides(Landmarks one, Landmarks other) {
    Position before = Position.START;
    for (Position position : one.positions()) {
      if (position.term() > other.last().term()
          && TermJumps.overrideLiesBetween(before.term(), position.term())) {
        return true;
      }
      before = position;
    }
    return false;
  }

  private List<NodeId> disputed() {
    List<NodeId> differing =
        replica.roster.peers().stream()
            .filter(
                peer -> relations.getOrDefault(peer, Relation.COMPATIBLE) != Relation.COMPATIBLE)
            .toList();
    return differing.size() >= replica.roster.majority()
        ? differing
        : differing.stream().filter(peer -> relations.get(peer) == Relation.FORKED).toList();
  }
}
