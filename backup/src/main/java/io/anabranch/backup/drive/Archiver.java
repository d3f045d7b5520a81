package io.anabranch.backup.drive;

import io.anabranch.backup.archive.Archive;
import io.anabranch.backup.archive.BackupId;
import io.anabranch.backup.archive.Blob;
import io.anabranch.backup.archive.Generation;
import io.anabranch.backup.archive.Index;
import io.anabranch.backup.archive.IndexFile;
import io.anabranch.backup.archive.LogEnd;
import io.anabranch.backup.archive.Names;
import io.anabranch.backup.archive.Timeline;
import io.anabranch.base.Bytes;
import io.anabranch.base.Scheduler;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.net.CallException;
import io.anabranch.net.Done;
import io.anabranch.protocol.Moment;
import io.anabranch.protocol.MomentMaker;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.Lock;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps one backup current. All that it knows is in the store, so the next leader of the catalog
 * goes on from the last index.
 */
public final class Archiver {
  private static final Logger LOG = LoggerFactory.getLogger(Archiver.class);

  /** Each round costs a file for every shard that has had writes. */
  private static final Duration PERIOD = Duration.ofSeconds(2);

  private static final Duration LONGEST_SILENT_DELAY = Duration.ofSeconds(30);

  /** It outlasts a failover. */
  private static final Duration PATIENCE_AT_STOP = Duration.ofSeconds(15);

  private static final Duration CHECK_AT_STOP = Duration.ofMillis(100);

  private static final String FOREIGN_INDEX =
      "the store has an index that this backup did not expect: a copy of the cluster wrote it, or the store has changed to another state";

  private final BackupId backup;
  private final long startNumber;
  private final Replicas replicas;
  private final Scheduler scheduler;
  private final BackupHost host;
  private final Upkeep upkeep;
  private final SoleWriter writer;
  private final Turns turns;
  private final MomentQueue queue;

  private volatile @Nullable Coverage coverage;
  private volatile @Nullable String failure;
  private volatile @Nullable String gap;

  private volatile long savedAtNanos;
  private volatile boolean resumed;
  private volatile @Nullable Run run;
  private @Nullable IndexFile lastButOne;
  private Map<Bytes, Blob> lastRecords = Map.of();

  /**
   * Prepares to drive a backup.
   *
   * @param startNumber the catalog's when the backup was started. An earlier run is not continued.
   * @param deletions held while files are deleted
   */
  public Archiver(
      BackupId backup, long startNumber, Replicas replicas, BackupHost host, Lock deletions) {
    this.backup = backup;
    this.startNumber = startNumber;
    this.replicas = replicas;
    this.scheduler = replicas.scheduler();
    this.host = host;
    this.upkeep = new Upkeep(backup, scheduler, deletions);
    this.writer = new SoleWriter(backup.location(), scheduler);
    this.turns = new Turns(replicas, host);
    this.queue = new MomentQueue(new MomentMaker(replicas.router(), scheduler), scheduler, host);
    this.savedAtNanos = scheduler.nanos();
  }

  /** Starts its threads, which end when the backup is no longer wanted. */
  public void start() {
    repeat("backup-moments", queue::step);
    repeat("backup-saves", this::saveStep);
    repeat("backup-sweeps", this::sweepStep);
  }

  public Optional<Coverage> coverage() {
    return Optional.ofNullable(coverage);
  }

  /** Returns whether it has left the location to another cluster, whose times are there. */
  public boolean isRivalled() {
    return writer.isRivalled();
  }

  /** Returns whether a time since the backup was started can be restored. */
  private boolean hasBegun() {
    return coverage().filter(held -> held.reaches(startNumber)).isPresent();
  }

  /** Returns how long it is since a moment was last saved, or since this began. */
  public Duration delay() {
    return Duration.ofNanos(scheduler.nanos() - savedAtNanos);
  }

  public Optional<String> problem() {
    return Stream.of(
            failure,
            Optional.ofNullable(run).flatMap(Run::problem).orElse(null),
            gap,
            queue.problem().orElse(null),
            upkeep.problem().orElse(null))
        .filter(Objects::nonNull)
        .findFirst()
        .or(() ->
            hasBegun() && delay().compareTo(LONGEST_SILENT_DELAY) > 0
                ? Optional.of(
                    "nothing has been saved for %d s: the store is slow, or a large transaction is being committed"
                        .formatted(delay().toSeconds()))
                : Optional.empty());
  }

  /**
   * Waits until all that has been acknowledged is saved. Returns false instead if there is no base
   * yet, or a problem that lasts.
   */
  public boolean catchUp() {
    long asked = scheduler.nanos();
    long soundAt = asked;
    Optional<Long> stamp = Optional.empty();
    while (host.isWanted()
        && (!resumed || hasBegun())
        && scheduler.nanos() - soundAt < PATIENCE_AT_STOP.toNanos()) {
      stamp = stamp.or(this::highestStamp);
      if (savedAtNanos > asked && stamp.filter(this::holds).isPresent()) {
        return true;
      }
      if (resumed && stamp.isPresent() && problem().isEmpty()) {
        soundAt = scheduler.nanos();
      }
      scheduler.sleep(CHECK_AT_STOP);
    }
    return false;
  }

  private boolean holds(long stamp) {
    return coverage().filter(held -> held.holds(stamp)).isPresent();
  }

  private Optional<Long> highestStamp() {
    try {
      return Optional.of(new MomentMaker(replicas.router(), scheduler).highestStamp());
    } catch (SqlException | CallException _) {
      return Optional.empty();
    }
  }

  private void repeat(String name, Runnable step) {
    scheduler.spawnVital(
        name,
        () -> {
          while (host.isWanted()) {
            try {
              step.run();
            } catch (RuntimeException | StackOverflowError unexpected) {
              if (host.isWanted()) {
                LOG.error("The backup failed, and goes on", unexpected);
                failure = "internal error; see the catalog leader's log";
                scheduler.sleep(PERIOD);
              }
            }
          }
          return Done.DONE;
        });
  }

  private void saveStep() {
    CompletableFuture<Void> next = scheduler.after(PERIOD);
    try {
      save(Archive.of(backup));
      failure = null;
    } catch (SqlException | CallException e) {
      if (failure == null) {
        LOG.warn("The backup is held up: {}", e.getMessage());
      }
      failure = e.getMessage();
    }
    scheduler.await(next);
  }

  private void save(Archive archive) {
    if (!resumed) {
      writer.awaitQuiet(archive);
      resume(archive);
      resumed = true;
    }
    findForeignIndex(archive)
        .or(() -> findHole(archive))
        .ifPresent(finding -> {
          var _ = salvage(archive);
          breakOff(finding);
        });
    // Before any write, since a store that is full takes none.
    coverage = coverage().map(held -> held.keeping(host.keep())).orElse(null);
    List<MomentQueue.Entry> waiting = queue.waiting();
    if (waiting.isEmpty()) {
      return;
    }
    List<MomentQueue.Entry> moments =
        run == null ? List.of(waiting.getLast()) : untilLapse(waiting);
    Run present = run == null ? begin(moments.getFirst().moment()) : run;
    run = present;
    // Nobody else adds to a run that has no base, so one turn says that it has begun.
    boolean shared = present.hasBase();
    if ((shared || !turns.hasTaken(present.id()))
        && !turns.take(archive, present.id(), LogEnd.allOf(moments.getLast().moment()))) {
      endRun();
      resumed = false;
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "another writer has come first in " + backup.location());
    }
    Optional<String> broken = present.saveLog(moments);
    if (broken.isPresent()) {
      breakOff(broken.get());
      return;
    }
    if (shared) {
      present
          .generationFor(moments.getFirst().moment())
          .ifPresent(generation -> publish(archive, present, generation, moments));
    }
    queue.removeThrough(moments.getLast());
    present.renewBase(
        coverage()
            .map(held -> held.age().minus(held.generations().getLast().age()))
            .orElse(Duration.ZERO));
  }

  /** Fails if its writer goes on. Otherwise this cluster does, from a new base. */
  private Optional<String> findForeignIndex(Archive archive) {
    if (writer.wroteLast(archive)) {
      return Optional.empty();
    }
    writer.awaitQuiet(archive);
    return Optional.of(FOREIGN_INDEX);
  }

  /**
   * A store that has fallen back to an earlier state has lost the last index with the rest, or the
   * one before if it fell back in the last round.
   */
  private Optional<String> findHole(Archive archive) {
    Coverage held = coverage;
    if (run == null || held == null || held.newestFile().run() != run.id()) {
      return Optional.empty();
    }
    return upkeep
        .holeIn(run.id())
        .or(() ->
            Archive.damageIn(() ->
                    Stream.concat(Stream.ofNullable(lastButOne), Stream.of(held.newestFile()))
                        .forEach(archive::index))
                .map(Throwable::getMessage));
  }

  private void endRun() {
    Optional.ofNullable(run).ifPresent(Run::end);
    run = null;
    lastButOne = null;
  }

  private void breakOff(String reason) {
    endRun();
    gap = reason + ". No later time can be restored until a new base is whole";
    host.reportGap(reason);
  }

  /**
   * Reads where the backup stands, and returns why its last run cannot go on here, if so. If it
   * fails, it has adopted nothing, so the next round finds again whatever led here.
   */
  private Optional<String> salvage(Archive archive) {
    Coverage held = Coverage.salvage(archive).orElse(null);
    if (held != null) {
      // A catalog that was put back from an older copy would name new files as these are named.
      host.skipNumbersThrough(held.beginnings().getLast().generation());
    }
    Optional<String> obstacle =
        turns.takeOver(archive, held == null ? null : held.newestFile().run());
    coverage = held;
    if (held != null) {
      writer.goesOnFrom(held.newestFile());
    }
    return obstacle;
  }

  private void resume(Archive archive) {
    Optional<String> obstacle = salvage(archive);
    Coverage held = coverage;
    if (held != null && hasBegun()) {
      IndexFile last = held.newestFile();
      Index index = held.newest();
      Optional<Generation> generation =
          Archive.ifSound(() -> archive.generation(last.generation()));
      if (index == null || generation.isEmpty()) {
        breakOff("the backup's last index or list of bases is missing or damaged");
      } else if (obstacle.isPresent()) {
        breakOff(obstacle.get());
      } else {
        var present = new Run(last.run(), backup, replicas, host, index.saved(), generation.get());
        if (index.turn() == null) {
          present.noteStrays(archive);
        }
        run = present;
      }
    }
  }

  /** The last long spell without moments falls between two indexes, so that their names show it. */
  private static List<MomentQueue.Entry> untilLapse(List<MomentQueue.Entry> waiting) {
    int last = waiting.size() - 1;
    while (last > 0
        && Timeline.areNear(
            waiting.get(last - 1).moment().time(), waiting.get(last).moment().time())) {
      last--;
    }
    return last == 0 ? waiting : waiting.subList(0, last);
  }

  private Run begin(Moment from) {
    return new Run(host.nextNumber(), backup, replicas, host, LogEnd.allOf(from), null);
  }

  private void publish(
      Archive archive, Run present, Generation generation, List<MomentQueue.Entry> moments) {
    Coverage before = coverage;
    long now = scheduler.nanos();
    var index =
        new Index(
            before == null ? Duration.ZERO : before.age().plusNanos(now - savedAtNanos),
            present.saved(),
            moments.stream().map(entry -> point(archive, generation.id(), entry)).toList(),
            turns.number());
    var file =
        IndexFile.of(
            generation.id(),
            before == null ? 1 : before.newestFile().number() + 1,
            present.id(),
            index);
    Coverage after = Coverage.after(before, file, index).keeping(host.keep());
    if (!writer.wroteLast(archive)) {
      throw new SqlException(SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, FOREIGN_INDEX);
    }
    writer.writes(file);
    archive.put(file, index, after.beginnings().getFirst());
    coverage = after;
    lastButOne =
        before == null || before.newestFile().run() != file.run() ? null : before.newestFile();
    savedAtNanos = now;
    gap = null;
  }

  /** Saves a moment's records, unless the moment before had the same. */
  private Index.Point point(Archive archive, long generation, MomentQueue.Entry entry) {
    Moment moment = entry.moment();
    Map<Bytes, Blob> used = new HashMap<>();
    Function<Bytes, Blob> save =
        content -> {
          Blob known = lastRecords.get(content);
          return known != null && known.generation() == generation
              ? known
              : archive.put(Names.RECORDS, generation, content);
        };
    Blob counters = used.computeIfAbsent(entry.counters(), save);
    Blob records = used.computeIfAbsent(entry.records().encoded().get(), save);
    lastRecords = used;
    return new Index.Point(
        moment.stamp(),
        moment.time(),
        moment.positions(),
        entry.records().lastNumber(),
        counters,
        records);
  }

  private void sweepStep() {
    scheduler.sleep(PERIOD);
    coverage().filter(_ -> host.isWanted()).ifPresent(upkeep::step);
  }
}
