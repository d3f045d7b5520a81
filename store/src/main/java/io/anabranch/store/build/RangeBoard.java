package io.anabranch.store.build;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongSupplier;

/**
 * Decides which of a build's ranges this replica builds, and which it fetches. It claims nothing
 * from its peers, so old or false news of them costs only time. Any thread.
 */
final class RangeBoard {
  /** A range is fetched only once so many peers have each computed it, with the same result. */
  static final int WITNESSES = 2;

  private static final long LEAST_PATIENCE_NANOS = Duration.ofMillis(300).toNanos();
  private static final long LEAST_FETCH_LIMIT_NANOS = Duration.ofSeconds(3).toNanos();
  private static final long NANOS_DISTRUSTED = Duration.ofSeconds(30).toNanos();

  record Fetch(int range, String lender, long digest) {}

  private static final class Peer {
    Map<Integer, Long> digests = Map.of();
    final Map<Integer, Long> underWaySince = new HashMap<>();
    long lendsFrom;

    Peer(long now) {
      lendsFrom = now;
    }
  }

  private final LongSupplier clock;
  private final SequencedSet<Integer> open = new LinkedHashSet<>();
  private final Map<Integer, Long> takenAt = new HashMap<>();
  private final Set<Integer> fetching = new HashSet<>();
  private final Map<String, Peer> peers = new TreeMap<>();

  /** How long the last range took here, by either way. */
  private long buildNanos;

  private long fetchNanos;

  /** Makes a board of the ranges that are lacking, in the order in which to build them. */
  RangeBoard(List<Integer> lacking, LongSupplier clock) {
    this.clock = clock;
    open.addAll(lacking);
  }

  synchronized boolean isDone() {
    return open.isEmpty() && takenAt.isEmpty();
  }

  synchronized void heard(String name, Shelf.Listing listing) {
    long now = clock.getAsLong();
    Peer peer = peers.computeIfAbsent(name, _ -> new Peer(now));
    peer.digests = listing.digests();
    peer.underWaySince.keySet().retainAll(listing.underWay());
    listing.underWay().forEach(range -> peer.underWaySince.putIfAbsent(range, now));
  }

  /**
   * Takes a range that the peers will not soon have. Failing that, it takes the last one, if so
   * many fetchers would come to it only after it could be built.
   */
  synchronized Optional<Integer> takeToBuild(int fetchers) {
    Optional<Integer> range = open.stream().filter(next -> !comesFromPeers(next)).findFirst();
    if (range.isEmpty() && open.size() * expectedFetchNanos() > fetchers * buildNanos) {
      range = Optional.of(open.getLast());
    }
    range.ifPresent(this::take);
    return range;
  }

  synchronized Optional<Fetch> takeToFetch() {
    Optional<Fetch> fetch = open.stream().flatMap(range -> offered(range).stream()).findFirst();
    fetch.ifPresent(found -> {
      take(found.range());
      fetching.add(found.range());
    });
    return fetch;
  }

  private long expectedFetchNanos() {
    return fetching.stream().mapToLong(this::age).reduce(fetchNanos, Math::max);
  }

  private void take(int range) {
    open.remove(range);
    takenAt.put(range, clock.getAsLong());
  }

  synchronized void built(int range) {
    buildNanos = age(range);
    takenAt.remove(range);
  }

  synchronized void fetched(Fetch fetch) {
    fetchNanos = age(fetch.range());
    takenAt.remove(fetch.range());
    fetching.remove(fetch.range());
  }

  synchronized boolean isOverdue(Fetch fetch) {
    return buildNanos > 0 && age(fetch.range()) > Math.max(LEAST_FETCH_LIMIT_NANOS, 3 * buildNanos);
  }

  synchronized void failed(Fetch fetch) {
    takenAt.remove(fetch.range());
    fetching.remove(fetch.range());
    open.addFirst(fetch.range());
    Objects.requireNonNull(peers.get(fetch.lender())).lendsFrom =
        clock.getAsLong() + NANOS_DISTRUSTED;
  }

  private long age(int range) {
    return Math.max(1, clock.getAsLong() - Objects.requireNonNull(takenAt.get(range)));
  }

  /** A peer that takes longer over a range than this replica would is not waited for. */
  private boolean comesFromPeers(int range) {
    long earliest = clock.getAsLong() - buildNanos - Math.max(LEAST_PATIENCE_NANOS, buildNanos / 4);
    int finished = 0;
    int expected = 0;
    for (Peer peer : peers.values()) {
      finished += peer.digests.containsKey(range) ? 1 : 0;
      expected += peer.underWaySince.getOrDefault(range, earliest) - earliest > 0 ? 1 : 0;
    }
    return finished < WITNESSES ? finished + expected >= WITNESSES : offered(range).isPresent();
  }

  private Optional<Fetch> offered(int range) {
    List<Fetch> offers = new ArrayList<>();
    peers.forEach((name, peer) -> {
      Long digest = peer.digests.get(range);
      if (digest != null
          && clock.getAsLong() - peer.lendsFrom >= 0
          && witnesses(range, digest) >= WITNESSES) {
        offers.add(new Fetch(range, name, digest));
      }
    });
    return offers.isEmpty() ? Optional.empty() : Optional.of(offers.get(range % offers.size()));
  }

  private long witnesses(int range, Long digest) {
    return peers.values().stream().filter(peer -> digest.equals(peer.digests.get(range))).count();
  }
}
