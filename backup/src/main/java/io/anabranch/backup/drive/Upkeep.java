package io.anabranch.backup.drive;

import io.anabranch.backup.archive.Archive;
import io.anabranch.backup.archive.BackupId;
import io.anabranch.backup.archive.IndexFile;
import io.anabranch.backup.archive.Sweep;
import io.anabranch.backup.archive.Timeline;
import io.anabranch.base.Scheduler;
import io.anabranch.base.SqlException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.locks.Lock;
import org.jspecify.annotations.Nullable;

/**
 * Checks that the store still has all that the newest moment needs, and at each new base what the
 * earlier ones need. Only then does it delete what has expired. One thread takes its steps, and any
 * may ask what it found.
 */
final class Upkeep {
  private static final Duration BETWEEN_CHECKS = Duration.ofSeconds(30);

  /** Listing a large backup takes long, and is then done more seldom. */
  private static final int REST_PER_CHECK = 50;

  private record Hole(long run, String finding) {}

  private final BackupId backup;
  private final Scheduler scheduler;
  private final Lock deletions;
  private volatile @Nullable Hole hole;
  private volatile @Nullable String failure;
  private List<IndexFile> checked = List.of();
  private List<IndexFile> swept = List.of();
  private long dueAtNanos;

  Upkeep(BackupId backup, Scheduler scheduler, Lock deletions) {
    this.backup = backup;
    this.scheduler = scheduler;
    this.deletions = deletions;
  }

  /** Returns the missing file that has spoiled a run, if one has. */
  Optional<String> holeIn(long run) {
    return Optional.ofNullable(hole).filter(found -> found.run() == run).map(Hole::finding);
  }

  Optional<String> problem() {
    return Optional.ofNullable(failure);
  }

  void step(Coverage held) {
    long began = scheduler.nanos();
    if (held.beginnings().equals(checked) && began - dueAtNanos < 0) {
      return;
    }
    checked = held.beginnings();
    long rest = BETWEEN_CHECKS.toNanos();
    try {
      Archive archive = Archive.of(backup);
      Optional<SqlException> damage =
          Archive.damageIn(() -> archive.requireRestorable(held.newestFile()));
      rest = Math.max(rest, REST_PER_CHECK * (scheduler.nanos() - began));
      damage
          .or(() -> earlierDamage(archive, held))
          .ifPresentOrElse(
              found -> hole = new Hole(held.newestFile().run(), String.valueOf(found.getMessage())),
              () -> sweep(archive));
      failure = null;
    } catch (SqlException e) {
      failure = checked.equals(swept) ? null : "old files cannot be deleted: " + e.getMessage();
    }
    dueAtNanos = scheduler.nanos() + rest;
  }

  private Optional<SqlException> earlierDamage(Archive archive, Coverage held) {
    return checked.equals(swept)
        ? Optional.empty()
        : Archive.damageIn(
            () -> Timeline.list(archive).requireWhole(held.startOfRun(), held.newestFile()));
  }

  private void sweep(Archive archive) {
    if (checked.equals(swept)) {
      return;
    }
    deletions.lock();
    try {
      new Sweep(archive).keep(checked);
      swept = checked;
    } finally {
      deletions.unlock();
    }
  }
}
