package io.anabranch.gateway.statements;

import io.anabranch.protocol.control.TrafficRequests.Totals;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The tallies of all statements, within a limit of memory. Room is taken from the user who holds
 * the most, and from the statements of which most start alike, oldest first. So a flood of one-off
 * statements mostly pushes out its own kind, and not a monthly job.
 */
final class Tallies {
  private record Key(String user, Shape shape) {}

  /** A program that makes up statements gives them the same start. */
  private record Family(String user, String start) {
    private static final int CHARACTERS = 24;

    static Family of(Tally tally) {
      String text = tally.shape().template().shown();
      return new Family(tally.user(), text.substring(0, Math.min(text.length(), CHARACTERS)));
    }
  }

  private final long mostBytes;
  private final Map<Key, Tally> all = new ConcurrentHashMap<>();
  private long bytes;
  private volatile long forgotten;

  Tallies(long mostBytes, long forgotten) {
    this.mostBytes = mostBytes;
    this.forgotten = forgotten;
  }

  Tally of(String user, Shape shape, long nowMillis) {
    Tally known = all.get(new Key(user, shape));
    return known != null ? known : add(user, shape, new Totals(0, 0, 0, 0, nowMillis));
  }

  synchronized Tally add(String user, Shape shape, Totals start) {
    if (bytes > mostBytes) {
      makeRoom();
    }
    return all.computeIfAbsent(
        new Key(user, shape),
        _ -> {
          bytes += shape.heapBytes();
          return new Tally(user, shape, start);
        });
  }

  /** Frees an eighth at once, so that the sorting is seldom paid for. */
  private void makeRoom() {
    record Seen(Tally tally, long lastMillis) {}
    record Ranked(Tally tally, long rank) {}
    List<Seen> newestFirst = new ArrayList<>();
    all.values().forEach(tally -> newestFirst.add(new Seen(tally, tally.lastMillis())));
    newestFirst.sort(Comparator.comparingLong(Seen::lastMillis).reversed());
    Map<String, Long> ofUser = new HashMap<>();
    Map<Family, Long> ofFamily = new HashMap<>();
    List<Ranked> ranked = new ArrayList<>();
    for (Seen seen : newestFirst) {
      Tally tally = seen.tally();
      long size = tally.shape().heapBytes();
      // How much that is newer its user and its family hold. The family weighs more.
      ranked.add(
          new Ranked(
              tally,
              ofUser.merge(tally.user(), size, Long::sum)
                  + 8 * ofFamily.merge(Family.of(tally), size, Long::sum)));
    }
    ranked.sort(Comparator.comparingLong(Ranked::rank));
    long dropped = 0;
    for (; bytes > mostBytes - mostBytes / 8; dropped++) {
      Tally tally = ranked.removeLast().tally();
      all.remove(new Key(tally.user(), tally.shape()));
      bytes -= tally.shape().heapBytes();
    }
    forgotten = forgotten() + dropped;
  }

  List<Tally> list() {
    return List.copyOf(all.values());
  }

  long forgotten() {
    return forgotten;
  }
}
