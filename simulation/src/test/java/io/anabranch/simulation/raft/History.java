package io.anabranch.simulation.raft;

import io.anabranch.net.NodeId;
import io.anabranch.simulation.World;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;

/** What the replicas of one group have applied and told their clients, checked as it happens. */
final class History {
  /** A state machine's whole state: a hash of its commands. */
  record State(long applied, long count, long hash) {
    static final State EMPTY = new State(0, 0, 0);
  }

  private final World world;
  private final Map<Long, State> byCount = new HashMap<>();
  private final Map<Long, NodeId> leaders = new HashMap<>();
  private final Map<Long, Long> committedAt = new HashMap<>();
  private final Set<Long> refused = new HashSet<>();
  private final NavigableMap<Long, Long> acknowledgedBefore = new TreeMap<>();
  private long lastId;
  private long acknowledged;
  private boolean lostAny;

  History(World world) {
    this.world = world;
  }

  long nextId() {
    return ++lastId;
  }

  /** Returns how many commands any replica has applied. */
  long length() {
    return byCount.size();
  }

  /** Returns the length of the longest history that a client has been shown. */
  long acknowledged() {
    return acknowledged;
  }

  void applied(NodeId node, long id, State state) {
    State first = byCount.computeIfAbsent(state.count(), _ -> state);
    world.check(first.equals(state), "replicas apply the same commands", node, first, state);
    world.check(
        committedAt.computeIfAbsent(id, _ -> state.count()) == state.count(),
        "a command applies once",
        id);
    world.check(!refused.contains(id), "a refused command never applies", id);
  }

  void leads(NodeId node, long term, State state) {
    world.count("leader");
    world.check(leaders.putIfAbsent(term, node) == null, "a term has one leader", term, node);
    world.check(
        state.count()
            >= acknowledgedBefore.headMap(term).values().stream()
                .mapToLong(count -> count)
                .max()
                .orElse(0),
        "a new leader has applied what earlier leaders acknowledged",
        node,
        term,
        state);
  }

  /** Returns the highest term in which a leader has served. */
  long servedTerm() {
    return leaders.keySet().stream().mapToLong(term -> term).max().orElse(0);
  }

  void acknowledge(long term, long id, long count) {
    world.count("write");
    world.check(
        Objects.equals(committedAt.get(id), count),
        "a proposer gets its own command's result",
        id,
        count);
    acknowledged = Math.max(acknowledged, count);
    acknowledgedBefore.merge(term, count, Math::max);
  }

  /** An operator gives up every command after the first so many. */
  void loseAllAfter(long count) {
    byCount.keySet().removeIf(later -> later > count);
    committedAt.values().removeIf(later -> later > count);
    acknowledged = Math.min(acknowledged, count);
    acknowledgedBefore.clear();
    lostAny = true;
  }

  /** Returns false for a state that the operator's override or a restore has left behind. */
  boolean holds(State state) {
    return !lostAny || state.equals(byCount.get(state.count()));
  }

  /** The same machines become a new cluster. */
  void startOver() {
    goBackTo(0);
  }

  /** The same machines are put back from copies that hold so many commands. */
  void goBackTo(long count) {
    loseAllAfter(count);
    leaders.clear();
  }

  void refuse(long id) {
    refused.add(id);
    world.check(!committedAt.containsKey(id), "a refused command never applies", id);
  }

  void read(long acknowledgedAtStart, State seen) {
    world.count("read");
    world.check(
        seen.count() >= acknowledgedAtStart,
        "a read sees all that was acknowledged before it",
        acknowledgedAtStart,
        seen);
    acknowledged = Math.max(acknowledged, seen.count());
  }
}
