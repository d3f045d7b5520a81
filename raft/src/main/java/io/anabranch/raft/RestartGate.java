package io.anabranch.raft;

import io.anabranch.net.NodeId;
import io.anabranch.raft.RaftMessage.Report;
import io.anabranch.raft.log.Position;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a restarted replica from harming its group, since its disk may be old or empty and so may
 * have forgotten both votes and entries.
 *
 * <p>It asks its peers where they stand. Once all have answered, or a leader has and a majority
 * without this replica confirms its term, the highest term among them covers any forgotten vote,
 * and the best log among them, the floor, covers any forgotten entry. The replica may then take
 * entries. It votes once its own log reaches the floor; if it heard from every peer, it may before
 * that vote for a candidate whose log does.
 *
 * <p>The disk may have forgotten members too. The replica takes any later membership that a peer
 * reports, and then asks the voters of that one.
 */
final class RestartGate {
  private final Roster roster;
  private final RandomGenerator random;
  private final Map<NodeId, Long> lives = new HashMap<>();
  private final Map<NodeId, Report> reports = new HashMap<>();
  private long nonce;
  private long highestTerm;
  private @Nullable Position floor;
  private boolean heardAll;
  private boolean open;

  RestartGate(Roster roster, RandomGenerator random) {
    this.roster = roster;
    this.random = random;
    askAgain();
  }

  long nonce() {
    return nonce;
  }

  List<NodeId> unheard() {
    return roster.peers().stream().filter(peer -> !reports.containsKey(peer)).toList();
  }

  /**
   * Starts over. The floor may rest on a leader that is gone, or on entries that it never synced.
   */
  void askAgain() {
    nonce = random.nextLong();
    reports.clear();
    if (roster.peers().isEmpty()) {
      floor = Position.START;
      heardAll = true;
    }
  }

  void hear(NodeId peer, Report report) {
    if (open || report.nonce() != nonce || !roster.peers().contains(peer)) {
      return;
    }
    highestTerm = Math.max(highestTerm, report.term());
    if (report.vouches()) {
      // Asking anew would void the other peer's word, which it gives only once.
      return;
    }

    if (!Objects.equals(lives.put(peer, report.life()), report.life())) {
      // An entry may have passed from this peer's memory to a peer that has answered already.
      askAgain();
      return;
    }
    reports.put(peer, report);
    if (reports.size() == roster.peers().size() || leaderConfirmed()) {
      floor = Collections.max(reports.values().stream().map(Report::last).toList());
      heardAll = reports.size() == roster.peers().size();
    }
  }

  /** The disk has forgotten nothing, so nobody else need be heard. */
  void vouched() {
    floor = Position.START;
  }

  private boolean leaderConfirmed() {
    return reports.values().stream().filter(Report::trusted).count() >= roster.majority()
        && reports.values().stream()
            .anyMatch(report -> report.leads() && report.term() == highestTerm);
  }

  void closeUntil(Position later) {
    floor = later;
    open = false;
  }

  void override() {
    floor = Position.START;
    open = true;
  }

  long highestTerm() {
    return highestTerm;
  }

  /** Returns whether the replica knows enough to take part in Raft at all. */
  boolean informed() {
    return floor != null;
  }

  /**
   * Returns whether the replica has caught up, given where its log ends and what its state shows to
   * be committed. It stays open.
   */
  boolean isOpen(Position last, long committed) {
    open |= holdsAll(last, committed);
    return open;
  }

  /** Returns whether a replica that has not caught up may vote for a log that ends here. */
  boolean vouchesFor(Position candidate, long committed) {
    return heardAll && holdsAll(candidate, committed);
  }

  private boolean holdsAll(Position last, long committed) {
    return floor != null && last.reaches(floor) && last.index() >= committed;
  }

  boolean heardAll() {
    return heardAll;
  }

  String reason(long committed) {
    if (floor == null) {
      return "restarted, and must hear from "
          + unheard().stream()
              .filter(peer -> !lives.containsKey(peer) || !reports.isEmpty())
              .toList()
          + " before it votes, in case its disk is old";
    }
    return "restarted, and is waiting for the log through index "
        + Math.max(floor.index(), committed);
  }
}
