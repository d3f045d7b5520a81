package io.anabranch.protocol;

import io.anabranch.base.Scheduler;
import io.anabranch.net.Request;
import io.anabranch.protocol.MomentRequests.Looked;
import io.anabranch.protocol.MomentRequests.Sealed;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Fixes {@linkplain Moment moments}. A swap has no stamp that its shards share, so a moment that
 * one comes near is given up. It is for one thread, and its methods throw what the {@link Router}
 * does.
 */
public final class MomentMaker {
  private static final Duration PATIENCE = Duration.ofSeconds(5);

  /** A large commit keeps every later moment unsealed until it has drained. */
  private static final int MOST_UNSEALED = 3600;

  /** A moment that has been begun. */
  public record Closed(long stamp, Instant time, long schemaVersion, List<Looked> looked) {}

  private final Router production;
  private final Scheduler scheduler;
  private final Deque<Closed> unsealed = new ArrayDeque<>();

  public MomentMaker(Router production, Scheduler scheduler) {
    this.production = production;
    this.scheduler = scheduler;
  }

  /** Returns a stamp that nothing which any shard has logged so far is above. */
  public long highestStamp() {
    return highest(askAll(new MomentRequests.Look()));
  }

  private static long highest(List<Looked> shards) {
    return shards.stream().mapToLong(Looked::stamp).max().orElseThrow();
  }

  /** Begins a moment that holds every commit acknowledged so far, unless a swap is under way. */
  public Optional<Closed> begin() {
    return begin(askAll(new MomentRequests.Look()));
  }

  /** Does the same if any log has changed since an earlier moment was begun, and says whether. */
  public boolean beginIfChanged(Moment since) {
    List<Looked> shards = askAll(new MomentRequests.Look());
    boolean changed =
        !since.starts().equals(since.positions())
            || !since.checksums().equals(shards.stream().map(Looked::checksum).toList());
    if (changed) {
      begin(shards);
    }
    return changed;
  }

  private Optional<Closed> begin(List<Looked> shards) {
    long version = shards.getFirst().schemaVersion();
    if (unsealed.size() < MOST_UNSEALED
        && shards.stream()
            .allMatch(shard -> shard.schemaVersion() == version && !shard.amidSwap())) {
      long stamp = highest(shards);
      askAll(new MomentRequests.Close(stamp));
      unsealed.add(
          new Closed(stamp, Instant.ofEpochMilli(scheduler.epochMillis() + 1), version, shards));
      return Optional.of(unsealed.getLast());
    }
    return Optional.empty();
  }

  public Set<Instant> unsealedTimes() {
    return unsealed.stream().map(Closed::time).collect(Collectors.toSet());
  }

  /** Returns, oldest first and only once, the moments that every shard's log now holds whole. */
  public List<Moment> takeSealed() {
    List<Moment> moments = new ArrayList<>();
    while (!unsealed.isEmpty()) {
      Closed closed = unsealed.getFirst();
      List<Sealed> shards = askAll(new MomentRequests.Seal(closed.stamp(), closed.looked()));
      if (shards.stream()
          .allMatch(shard -> shard.sameLog() && shard.schemaVersion() == closed.schemaVersion())) {
        if (!shards.stream().allMatch(Sealed::complete)) {
          break;
        }
        moments.add(
            new Moment(
                closed.stamp(),
                closed.time(),
                closed.schemaVersion(),
                closed.looked().stream().map(Looked::position).toList(),
                shards.stream().map(Sealed::position).toList(),
                shards.stream().map(Sealed::checksum).toList(),
                shards.get(ShardRequests.Lease.SHARD).counters(),
                null));
      }
      unsealed.removeFirst();
    }
    return moments;
  }

  private <R> List<R> askAll(Request<R> request) {
    return scheduler.await(production.callAll(request, PATIENCE));
  }
}
