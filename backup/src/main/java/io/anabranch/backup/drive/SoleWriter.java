package io.anabranch.backup.drive;

import com.google.common.collect.EvictingQueue;
import io.anabranch.backup.archive.Archive;
import io.anabranch.backup.archive.IndexFile;
import io.anabranch.backup.store.Location;
import io.anabranch.base.Scheduler;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import java.time.Duration;
import java.util.Optional;
import java.util.Queue;
import java.util.stream.IntStream;

/**
 * Keeps a cluster from writing a backup that another one writes. A copy of a cluster has all that
 * the original has, so only the other's indexes show it, of which a running backup adds one in each
 * round. Whoever comes second stays out. It is for one thread.
 */
final class SoleWriter {
  /** Over two rounds. */
  private static final Duration QUIET = Duration.ofSeconds(5);

  /** A write that has timed out may still arrive, after some later ones. */
  private static final int REMEMBERED = 256;

  private final Location location;
  private final Scheduler scheduler;
  private final Queue<IndexFile> own = EvictingQueue.create(REMEMBERED);
  private long lastExcused = 1;
  private volatile boolean rivalled;

  SoleWriter(Location location, Scheduler scheduler) {
    this.location = location;
    this.scheduler = scheduler;
  }

  /**
   * Returns once nobody has added an index for a while, or fails from now on. A deposed leader may
   * still add one.
   */
  void awaitQuiet(Archive archive) {
    requireNoRival();
    rivalled = IntStream.range(0, 2).allMatch(_ -> changes(archive));
    requireNoRival();
  }

  private boolean changes(Archive archive) {
    Optional<IndexFile> before = archive.lastWritten();
    if (before.isEmpty()) {
      return false;
    }
    scheduler.sleep(QUIET);
    return !archive.lastWritten().equals(before);
  }

  /** Notes the index from which this cluster goes on. A deposed leader may still add the next. */
  void goesOnFrom(IndexFile last) {
    lastExcused = Math.max(lastExcused, last.number() + 1);
  }

  void writes(IndexFile file) {
    own.add(file);
    lastExcused = Math.max(lastExcused, file.number() - REMEMBERED / 2);
  }

  /** Returns false if the last index is none that this cluster wrote, or has gone on from. */
  boolean wroteLast(Archive archive) {
    requireNoRival();
    return archive
        .lastWritten()
        .filter(last -> last.number() > lastExcused)
        // Put back at the end, so that many failed writes do not push it out.
        .map(last -> own.remove(last) && own.add(last))
        .orElse(true);
  }

  /** Any thread. */
  boolean isRivalled() {
    return rivalled;
  }

  private void requireNoRival() {
    if (rivalled) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "another cluster writes to %s, as one that was started from copies of the same disks would, so this one has ceased to. Stop this cluster's backup, and start one in a new location"
              .formatted(location));
    }
  }
}
