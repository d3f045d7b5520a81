package io.anabranch.raft;

import java.time.Duration;
import java.util.Comparator;
import java.util.List;

/**
 * Picks the quickest followers that make a majority with their leader. The others are spares, which
 * get few and large messages until one of that majority is late. Only speed depends on it: an entry
 * commits once any majority has synced it.
 */
final class Spares {
  /** What was late once is likely to be so again. */
  private static final long CALLED_UP_NANOS = Duration.ofMillis(50).toNanos();

  private List<Pipeline> needed = List.of();
  private List<Pipeline> spare = List.of();
  private long patienceNanos;
  private long calledUpUntilNanos;

  Spares(long nowNanos) {
    calledUpUntilNanos = nowNanos;
  }

  /** Picks anew. */
  void choose(List<Pipeline> voters, int majority) {
    List<Pipeline> ranked =
        voters.stream()
            .filter(Pipeline::flowing)
            .sorted(Comparator.comparingLong(this::handicappedTrip))
            .toList();
    needed = ranked.subList(0, Math.min(majority - 1, ranked.size()));
    // If the leader is lost, only a follower with the longest log can be elected.
    spare =
        ranked.stream()
            .skip(needed.size())
            .filter(other -> needed.stream().allMatch(one -> one.wouldLeadAsWellAs(other)))
            .toList();
    patienceNanos = spare.isEmpty() ? 0 : spare.getFirst().pacing().longTripNanos();
  }

  /** Calls the spares up if they would have answered by now, and one of the majority has not. */
  void watch(long ownSyncNanos, long nowNanos) {
    long longest = ownSyncNanos;
    for (Pipeline pipeline : needed) {
      longest = Math.max(longest, pipeline.pacing().owedNanos(nowNanos));
    }
    if (longest > patienceNanos && !spare.isEmpty()) {
      calledUpUntilNanos = nowNanos + CALLED_UP_NANOS;
    }
  }

  boolean includes(Pipeline pipeline, long nowNanos) {
    return nowNanos - calledUpUntilNanos >= 0 && spare.contains(pipeline);
  }

  /** Equals keep their places, so that the code and caches of the busier one stay warm. */
  private long handicappedTrip(Pipeline pipeline) {
    long trip = pipeline.pacing().tripNanos();
    return needed.contains(pipeline) ? trip : trip + trip / 4;
  }
}
