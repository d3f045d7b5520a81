package io.anabranch.backup.drive;

import io.anabranch.backup.BackupRequests.Gap;
import io.anabranch.backup.archive.Archive;
import io.anabranch.backup.archive.LogEnd;
import io.anabranch.backup.archive.Turn;
import io.anabranch.backup.archive.TurnFiles;
import io.anabranch.base.version.VersionGate;
import io.anabranch.protocol.Moment;
import io.anabranch.protocol.MomentRequests;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps each run of a backup to one history, whoever writes it. A writer takes the next {@link
 * Turn} before it adds to a run, and goes on from another's turn only if its own logs hold all that
 * the other may have sent. It is for one thread.
 */
final class Turns {
  private static final Duration PATIENCE = Duration.ofSeconds(5);
  private static final String BROKEN_OFF =
      "an earlier writer of the backup had begun anew after a gap";
  private static final String ABANDONED =
      ". A copy of this cluster saved the last times, or this one before it was put back; only restore --abandoned gives them";

  private final Replicas replicas;
  private final BackupHost host;
  private long last;
  private @Nullable Turn own;

  /** Whether the store has not confirmed that turn, which it may have all the same. */
  private boolean unsettled;

  Turns(Replicas replicas, BackupHost host) {
    this.replicas = replicas;
    this.host = host;
  }

  /**
   * Goes on after the last turn. Returns why a run cannot be continued from there, if it cannot.
   * The last turns that no leader of this catalog took are then abandoned.
   *
   * @param run that of the newest index, if there is one
   */
  Optional<String> takeOver(Archive archive, @Nullable Long run) {
    var files = new TurnFiles(archive);
    long found = files.last();
    Optional<String> obstacle = judge(files, found, run);
    last = found;
    own = null;
    unsettled = false;
    return obstacle;
  }

  private Optional<String> judge(TurnFiles files, long last, @Nullable Long run) {
    if (last == 0) {
      return Optional.empty();
    }
    Turn turn = files.find(last).orElse(null);
    if (turn == null) {
      return Optional.of("the backup's last turn is missing or damaged");
    }
    long firstForeign = last + 1;
    Turn mine = turn;
    while (mine != null && !host.gave(mine.writer())) {
      firstForeign = mine.since();
      mine = files.find(firstForeign - 1).orElse(null);
    }
    // A clone from older disks begins a new run, whose log may be a mere beginning of this one's.
    boolean brokenOff =
        (run != null && run != turn.run()) || (mine != null && mine.run() != turn.run());
    Optional<String> obstacle =
        lack(turn.ends()).or(() -> brokenOff ? Optional.of(BROKEN_OFF) : Optional.empty());
    if (obstacle.isEmpty() || firstForeign > last) {
      return obstacle;
    }
    // A clone's turns look the same as those of a past that this cluster has lost with its catalog.
    files.reinstate(earlier -> host.gave(earlier.writer()));
    files.abandon(firstForeign, last);
    return Optional.of(obstacle.get() + ABANDONED);
  }

  /** Returns false if another writer has come first, which then has to be taken over from. */
  boolean take(Archive archive, long run, List<LogEnd> ends) {
    if (!VersionGate.allows(7)) {
      return true;
    }
    var files = new TurnFiles(archive);
    Turn before = own;
    if (unsettled && before != null && !files.take(before)) {
      return false;
    }
    Turn next =
        before == null
            ? new Turn(last + 1, host.nextNumber(), last + 1, run, ends)
            : new Turn(before.number() + 1, before.writer(), before.since(), run, ends);
    own = next;
    unsettled = true;
    unsettled = !files.take(next);
    return !unsettled;
  }

  boolean hasTaken(long run) {
    return own != null && !unsettled && own.run() == run;
  }

  /** Returns the turn that was last taken, or null before version 7. */
  @Nullable Long number() {
    return own == null ? null : own.number();
  }

  /** Returns why some shard's log cannot be shown to pass through its end. */
  private Optional<String> lack(List<LogEnd> ends) {
    List<Long> positions = ends.stream().map(LogEnd::position).toList();
    List<Long> checksums = ends.stream().map(LogEnd::checksum).toList();
    var trace =
        new MomentRequests.Trace(
            new Moment(0, Instant.EPOCH, 0, positions, positions, checksums, Map.of(), null));
    List<MomentRequests.Looked> now =
        replicas.scheduler().await(replicas.router().callAll(new MomentRequests.Look(), PATIENCE));
    List<MomentRequests.Traced> logs =
        replicas.scheduler().await(replicas.router().callAll(trace, PATIENCE));
    return IntStream.range(0, ends.size())
        .filter(shard -> !logs.get(shard).whole())
        .mapToObj(shard -> {
          boolean trimmed =
              logs.get(shard).next() == null && now.get(shard).position() > positions.get(shard);
          return "shard " + shard + " " + (trimmed ? Gap.TRIMMED : Gap.LOST_WRITES).reason();
        })
        .findFirst();
  }
}
