package io.anabranch.catalog.drive;

import io.anabranch.api.BranchStatus;
import io.anabranch.api.MergeStatus;
import io.anabranch.protocol.BranchRequests.MirrorReport;
import io.anabranch.protocol.BranchRequests.ToCome;
import io.anabranch.protocol.SwitchRequests.Phase;
import io.anabranch.protocol.SwitchRequests.Progress;
import io.anabranch.protocol.SwitchRequests.Wait;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Finds the shard that will be ready last, and when, from each shard's recent pace. */
public final class Forecast {
  /** Long enough to span a step that shows no progress, such as a flush or a sort's last pass. */
  private static final long WINDOW_NANOS = Duration.ofSeconds(15).toNanos();

  /** The seconds are null while that shard shows no progress. */
  public record Estimate(MergeStatus.SlowestShard slowest, @Nullable Double secondsLeft) {}

  private record Sample(long nanos, Wait awaited) {}

  private final Map<Integer, Deque<Sample>> samples = new TreeMap<>();

  /** Takes the shards' reports, in shard order. Gives nothing if no shard is known to wait. */
  Optional<Estimate> update(List<Progress> reports, long nanos) {
    for (int shard = 0; shard < reports.size(); shard++) {
      Progress report = reports.get(shard);
      if (report.awaited() != null) {
        add(shard, new Sample(nanos, report.awaited()));
      } else if (report.phase() != Phase.BUILDING && report.phase() != Phase.VERIFYING) {
        samples.remove(shard);
      }
    }
    return slowest();
  }

  /** Does the same for the copying of production, and promises nothing while that fails. */
  Optional<Estimate> updateCopies(List<MirrorReport> mirrors, long nanos) {
    if (mirrors.stream().anyMatch(mirror -> mirror.problem() != null)) {
      return Optional.empty();
    }
    for (int shard = 0; shard < mirrors.size(); shard++) {
      MirrorReport mirror = mirrors.get(shard);
      if (mirror.seeded() && mirror.toCome() == null) {
        samples.remove(shard);
      } else {
        double done = (double) mirror.bytesCopied() / Math.max(1, mirror.bytesTotal());
        add(shard, new Sample(nanos, new Wait(done, "production's files")));
      }
    }
    return slowest();
  }

  /** Adds up the tables that shards still lack, if they lack any. The time is the slowest one's. */
  public static Optional<BranchStatus.Copy> tablesToCome(List<MirrorReport> mirrors) {
    List<ToCome> shards =
        mirrors.stream().map(MirrorReport::toCome).filter(Objects::nonNull).toList();
    List<String> tables =
        shards.stream().flatMap(shard -> shard.tables().stream()).distinct().toList();
    if (tables.isEmpty()) {
      return Optional.empty();
    }
    Long seconds =
        Collections.max(
                shards,
                Comparator.comparing(
                    ToCome::secondsLeft, Comparator.nullsLast(Comparator.<Long>naturalOrder())))
            .secondsLeft();
    return Optional.of(
        new BranchStatus.Copy(
            tables,
            mirrors.stream().mapToLong(MirrorReport::bytesCopied).sum(),
            mirrors.stream().mapToLong(MirrorReport::bytesTotal).sum(),
            seconds));
  }

  private Optional<Estimate> slowest() {
    return samples.entrySet().stream()
        .map(entry -> estimate(entry.getKey(), entry.getValue()))
        .max(
            Comparator.comparing(
                    Estimate::secondsLeft, Comparator.nullsLast(Comparator.<Double>naturalOrder()))
                .thenComparingDouble(estimate -> -estimate.slowest().done()));
  }

  private void add(int shard, Sample sample) {
    Deque<Sample> recent = samples.computeIfAbsent(shard, _ -> new ArrayDeque<>());
    // A shard goes back when a replica that counted is lost, and its earlier pace then says
    // nothing.
    if (!recent.isEmpty() && sample.awaited().done() < recent.getLast().awaited().done()) {
      recent.clear();
    }
    recent.add(sample);
    while (sample.nanos() - recent.getFirst().nanos() > WINDOW_NANOS) {
      recent.removeFirst();
    }
  }

  private static Estimate estimate(int shard, Deque<Sample> recent) {
    Wait now = recent.getLast().awaited();
    double gained = now.done() - recent.getFirst().awaited().done();
    double seconds = (recent.getLast().nanos() - recent.getFirst().nanos()) / 1e9;
    return new Estimate(
        new MergeStatus.SlowestShard(shard, now.done(), now.what()),
        gained > 0 ? Double.valueOf(Math.ceil((1 - now.done()) * seconds / gained)) : null);
  }
}
