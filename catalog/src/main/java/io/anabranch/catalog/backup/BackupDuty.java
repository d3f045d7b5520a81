package io.anabranch.catalog.backup;

import io.anabranch.api.Backups;
import io.anabranch.backup.archive.Archive;
import io.anabranch.backup.archive.BackupId;
import io.anabranch.backup.archive.LogCursor;
import io.anabranch.backup.archive.ReadBack;
import io.anabranch.backup.drive.Archiver;
import io.anabranch.backup.drive.Coverage;
import io.anabranch.backup.drive.Replicas;
import io.anabranch.base.Futures;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.catalog.drive.Leader;
import io.anabranch.catalog.state.BackupState;
import io.anabranch.catalog.state.BackupState.Stage;
import io.anabranch.catalog.state.CatalogState;
import io.anabranch.catalog.state.CatalogTerm;
import io.anabranch.catalog.state.Edit;
import io.anabranch.net.CallException;
import io.anabranch.net.Done;
import io.anabranch.net.NodeId;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.Metrics;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Drives whichever backup is running, and reports on it, for one term. */
public final class BackupDuty {
  private static final Duration LONG_WAIT = Duration.ofMinutes(1);
  private static final Duration LOOKUP_PATIENCE = Duration.ofSeconds(3);
  private static final Duration REPORT_AFTER = Duration.ofSeconds(1);

  private static final Duration BETWEEN_PLACE_CHECKS = Duration.ofSeconds(5);

  private record Driven(BackupState.Backup backup, Archiver archiver, CopyGuard guard) {}

  private record Reading(
      long id, long backupNumber, ReadBack progress, CompletableFuture<List<String>> problems) {}

  private final Leader leader;
  private final CatalogTerm term;
  private final LogCursor.Opener logs;

  /** Keeps old files from being deleted while they are read back. */
  private final Lock deletions = new ReentrantLock();

  private final Map<BackupId, CompletableFuture<Optional<Coverage>>> lookups =
      new ConcurrentHashMap<>();
  private volatile @Nullable Driven driven;
  private volatile @Nullable Reading reading;

  public BackupDuty(Leader leader, LogCursor.Opener logs) {
    this.logs = logs;
    this.leader = leader;
    this.term = leader.term();
  }

  static Replicas replicasOf(Leader leader) {
    return new Replicas(
        leader.production().router(),
        leader.scheduler(),
        shard -> leader.topology().production().get(shard));
  }

  /** Runs until the term ends. */
  public void run() {
    Counter gaps = Metrics.counter("anabranch.backup.gaps");
    List<Gauge> gauges =
        List.of(
            gauge("delay.seconds", present -> present.archiver().delay().toSeconds()),
            gauge("problem", present -> problem(latest(present.backup())).isPresent() ? 1 : 0));
    try {
      while (term.isActive()) {
        term.awaitUntil(state -> state.backups().running().isPresent(), LONG_WAIT)
            .backups()
            .running()
            .ifPresent(backup -> drive(backup, gaps));
      }
    } finally {
      gauges.forEach(Metrics.globalRegistry::remove);
    }
  }

  private Gauge gauge(String name, Function<Driven, Number> value) {
    return Gauge.builder(
            "anabranch.backup." + name, () -> Optional.ofNullable(driven).map(value).orElse(0))
        .register(Metrics.globalRegistry);
  }

  private void drive(BackupState.Backup backup, Counter gaps) {
    var host = new CatalogHost(term, backup.number(), gaps);
    var archiver = new Archiver(backup.id(), backup.number(), replicasOf(leader), host, deletions);
    var guard = new CopyGuard(leader);
    driven = new Driven(backup, archiver, guard);
    boolean started = false;
    do {
      if (guard.admits() && !started) {
        archiver.start();
        started = true;
      }
      term.awaitUntil(state -> stopping(state).isPresent(), BETWEEN_PLACE_CHECKS);
    } while (stopping(term.state()).isEmpty());
    Stage end = started && archiver.catchUp() ? Stage.STOPPED : Stage.CUT_SHORT;
    term.update(draft -> {
      BackupState.Backup ended = stopping(draft.state()).orElseThrow().with(end);
      draft.add(new Edit.PutBackups(draft.state().backups().with(ended)));
    });
    driven = null;
  }

  private static Optional<BackupState.Backup> stopping(CatalogState state) {
    return state.backups().running().filter(backup -> backup.stage() == Stage.STOPPING);
  }

  /** Returns the places that a backup which is started now must note. */
  public Map<NodeId, String> places() {
    return CopyGuard.askPlaces(leader);
  }

  public Backups.Status status() {
    BackupState.Backup backup = term.state().backups().backup();
    if (backup == null) {
      return new Backups.Status(Backups.State.NONE, null, null, null, null);
    }
    try {
      return status(
          backup,
          driving(backup)
              .flatMap(present -> present.archiver().coverage())
              .or(() -> isRivalled(backup) ? Optional.empty() : stored(backup.id())),
          problem(backup));
    } catch (SqlException e) {
      return status(
          backup, Optional.empty(), refusal(backup).or(() -> Optional.ofNullable(e.getMessage())));
    }
  }

  private BackupState.Backup latest(BackupState.Backup driven) {
    try {
      return term.state().backups().running().orElse(driven);
    } catch (CallException.NotLeader _) {
      return driven;
    }
  }

  private Optional<Driven> driving(BackupState.Backup backup) {
    return Optional.ofNullable(driven)
        .filter(present -> present.backup().number() == backup.number());
  }

  private boolean isRivalled(BackupState.Backup backup) {
    return driving(backup).filter(present -> present.archiver().isRivalled()).isPresent();
  }

  private Optional<String> refusal(BackupState.Backup backup) {
    return driving(backup).flatMap(present -> present.guard().problem(backup));
  }

  private Optional<String> problem(BackupState.Backup backup) {
    return refusal(backup)
        .or(() -> driving(backup).flatMap(present -> present.archiver().problem()))
        .or(() -> Optional.ofNullable(backup.damage()))
        .or(() -> damage(backup));
  }

  /** Asks the store on another thread, so that one which hangs holds up no command. */
  private Optional<Coverage> stored(BackupId backup) {
    CompletableFuture<Optional<Coverage>> answer =
        lookups.computeIfAbsent(
            backup,
            _ ->
                leader.scheduler().spawn("backup-lookup", () -> Coverage.read(Archive.of(backup))));
    leader
        .scheduler()
        .await(
            CompletableFuture.anyOf(answer, leader.scheduler().after(LOOKUP_PATIENCE))
                .exceptionally(_ -> Done.DONE));
    if (!answer.isDone()) {
      throw new SqlException(SqlState.IO_ERROR, backup.location() + " has not answered yet");
    }
    lookups.remove(backup, answer);
    return Futures.join(answer);
  }

  private static Backups.Status status(
      BackupState.Backup backup, Optional<Coverage> coverage, Optional<String> problem) {
    boolean begun = coverage.filter(held -> held.reaches(backup.number())).isPresent();
    Backups.State whileRunning = begun ? Backups.State.RUNNING : Backups.State.STARTING;
    return new Backups.Status(
        switch (backup.stage()) {
          case RUNNING -> whileRunning;
          case STOPPING -> Backups.State.STOPPING;
          case STOPPED -> Backups.State.STOPPED;
          case CUT_SHORT -> Backups.State.CUT_SHORT;
        },
        backup.id().location().toString(),
        coverage.map(held -> held.earliest().toString()).orElse(null),
        coverage.map(held -> held.latest().toString()).orElse(null),
        problem.orElse(null));
  }

  /** Returns the first thing that this term's last reading found, which may not be logged. */
  private Optional<String> damage(BackupState.Backup backup) {
    return Optional.ofNullable(reading)
        .filter(last ->
            last.backupNumber() == backup.number() && !last.problems().isCompletedExceptionally())
        .flatMap(last -> last.problems().getNow(List.of()).stream().findFirst());
  }

  /**
   * Reports on the reading that began with this number or after it. If there is none, as under a
   * new leader, it begins once no other runs.
   */
  public Backups.Check check(long id, BackupState.Backup backup) {
    Reading present = readingFor(id, backup);
    leader
        .scheduler()
        .await(CompletableFuture.anyOf(present.problems(), leader.scheduler().after(REPORT_AFTER)));
    boolean finished = present.id() >= id && present.problems().isDone();
    return new Backups.Check(
        id,
        finished,
        present.progress().files(),
        finished ? Futures.join(present.problems()) : List.of());
  }

  private synchronized Reading readingFor(long id, BackupState.Backup backup) {
    Reading last = reading;
    if (last != null && (last.id() >= id || !last.problems().isDone())) {
      return last;
    }
    var progress = new ReadBack(Archive.of(backup.id()), logs);
    var next =
        new Reading(
            term.state().lastNumber(),
            backup.number(),
            progress,
            leader.scheduler().spawn("backup-check", () -> note(backup, read(progress))));
    reading = next;
    return next;
  }

  private List<String> note(BackupState.Backup read, List<String> problems) {
    String damage = problems.isEmpty() ? null : problems.getFirst();
    term.update(draft -> {
      BackupState.Backup backup = draft.state().backups().backup();
      if (backup != null
          && backup.number() == read.number()
          && !Objects.equals(backup.damage(), damage)) {
        draft.add(new Edit.PutBackups(draft.state().backups().with(backup.withDamage(damage))));
      }
    });
    return problems;
  }

  private List<String> read(ReadBack files) {
    deletions.lock();
    try {
      return files.run();
    } finally {
      deletions.unlock();
    }
  }
}
