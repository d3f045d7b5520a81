package io.anabranch.checker.check;

import io.anabranch.checker.history.Event;
import io.anabranch.checker.history.Event.Write;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The model of one account: the write that made each version, and what follows from them. */
final class Timeline {
  private final long account;
  private final int shard;
  private final NavigableMap<Long, Write> writers = new TreeMap<>();
  private final Map<Long, Long> versions = new HashMap<>();
  private final Map<Long, Long> firstSeen = new HashMap<>();
  private final Map<Long, State> states = new HashMap<>();

  /**
   * One version, and when it may be seen.
   *
   * @param earliest when the last of the writes up to it began
   * @param replaced when production first showed a later version
   * @param lowest a position at or below its own
   * @param next a position at or above the next version's
   */
  record State(long balance, long amount, long earliest, long replaced, long lowest, long next) {}

  Timeline(long account, int shard) {
    this.account = account;
    this.shard = shard;
  }

  int shard() {
    return shard;
  }

  /** Returns the version that a write made, if any read showed it. */
  @Nullable Long versionOf(Write write) {
    return versions.get(write.id());
  }

  @Nullable State state(long version) {
    return states.get(version);
  }

  void learn(long version, Write write, Findings findings) {
    Write other = writers.putIfAbsent(version, write);
    findings.require(
        other == null || other.id() == write.id(),
        Rule.NO_WRITE_LOST,
        "version",
        version,
        "of account",
        account,
        "was made by both",
        write,
        "and",
        Objects.requireNonNullElse(other, write));
    Long earlier = versions.putIfAbsent(write.id(), version);
    findings.require(
        earlier == null || earlier == version, Rule.NO_WRITE_LOST, "applied twice:", write);
  }

  void seenInProduction(long version, long time) {
    firstSeen.merge(version, time, Math::min);
  }

  long firstSeen(Write write) {
    return firstSeen.getOrDefault(versions.getOrDefault(write.id(), -1L), Long.MAX_VALUE);
  }

  /** Replays the writes, once all are known. */
  void replay(Findings findings) {
    long newest = writers.isEmpty() ? 0 : writers.lastKey();
    findings.require(
        newest == writers.size(),
        Rule.NO_ROW_CHANGED,
        "account",
        account,
        "has versions that no write explains");
    var replaced = new HashMap<Long, Long>();
    var next = new HashMap<Long, Long>();
    long time = Long.MAX_VALUE;
    long position = Long.MAX_VALUE;
    for (var later : writers.descendingMap().entrySet()) {
      Write write = later.getValue();
      findings.require(
          write.span().start() <= time,
          Rule.LINEARIZABLE,
          "a later version was seen before this began:",
          write);
      long own = write.positions().getOrDefault(shard, Long.MAX_VALUE);
      findings.require(
          own == Long.MAX_VALUE || own < position,
          Rule.POSITIONS_ORDERED,
          "the next version is at",
          position,
          "after",
          write);
      time = Math.min(time, firstSeen.getOrDefault(later.getKey(), Long.MAX_VALUE));
      position = Math.min(position, own);
      replaced.put(later.getKey() - 1, time);
      next.put(later.getKey() - 1, position);
    }
    var state =
        new State(
            0,
            0,
            0,
            replaced.getOrDefault(0L, Long.MAX_VALUE),
            0,
            next.getOrDefault(0L, Long.MAX_VALUE));
    states.put(0L, state);
    for (var entry : writers.entrySet()) {
      Write write = entry.getValue();
      Event.Leg leg =
          write.legs().stream()
              .filter(candidate -> candidate.account() == account)
              .findFirst()
              .orElseThrow();
      state =
          new State(
              state.balance() + leg.delta(),
              leg.amount(),
              Math.max(state.earliest(), write.span().start()),
              replaced.getOrDefault(entry.getKey(), Long.MAX_VALUE),
              write.positions().getOrDefault(shard, state.lowest()),
              next.getOrDefault(entry.getKey(), Long.MAX_VALUE));
      states.put(entry.getKey(), state);
    }
  }
}
