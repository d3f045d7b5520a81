package io.anabranch.backup.drive;

import com.google.common.collect.Comparators;
import io.anabranch.backup.BackupRequests;
import io.anabranch.backup.archive.Archive;
import io.anabranch.backup.archive.BackupId;
import io.anabranch.backup.archive.Generation;
import io.anabranch.backup.archive.LogEnd;
import io.anabranch.backup.archive.LogFile;
import io.anabranch.base.Futures;
import io.anabranch.base.SqlException;
import io.anabranch.net.CallException;
import io.anabranch.protocol.Moment;
import io.anabranch.protocol.MomentMaker;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A stretch of a backup in which no shard's log has a gap. The log is saved from its start on, also
 * while a base is being sent. It is for one thread.
 */
final class Run {
  private static final Duration LONGEST_BETWEEN_BASES = Duration.ofDays(1);

  /** Each try flushes a replica's store. */
  private static final Duration AFTER_FAILED_BASE = Duration.ofSeconds(10);

  /** Starting a base again on another replica may cost hours. */
  private static final int BASE_TRIES = 10;

  /** A generation, which serves the moments from a stamp on. */
  private record Fresh(Generation generation, long fromStamp) {}

  private final long id;
  private final BackupId backup;
  private final Replicas replicas;
  private final BackupHost host;
  private final Senders logSenders;
  private final Senders baseSenders;
  private final Map<Integer, String> baseProblems = new ConcurrentHashMap<>();
  private final List<LogEnd> saved;
  private final Map<Integer, LogFile> strays = new ConcurrentHashMap<>();
  private final Map<Integer, Long> lastSavedMoment = new ConcurrentHashMap<>();
  private @Nullable Generation generation;
  private @Nullable CompletableFuture<Fresh> next;
  private volatile boolean ended;

  Run(
      long id,
      BackupId backup,
      Replicas replicas,
      BackupHost host,
      List<LogEnd> saved,
      @Nullable Generation generation) {
    this.id = id;
    this.backup = backup;
    this.replicas = replicas;
    this.host = host;
    this.logSenders = new Senders(replicas, 1);
    this.baseSenders = new Senders(replicas, BASE_TRIES);
    this.saved = new CopyOnWriteArrayList<>(saved);
    this.generation = generation;
  }

  long id() {
    return id;
  }

  /**
   * Looks for log files that no index names. They may hold writes that this cluster lacks, if it
   * was put back or a copy has run, and a restore would mix them with its own. From version 7 the
   * last turn bounds them instead.
   */
  void noteStrays(Archive archive) {
    replicas
        .scheduler()
        .await(
            replicas.onEachShard(
                shard -> archive.logBeyond(shard, id, saved.get(shard).position())))
        .forEach(found -> found.ifPresent(file -> strays.put(file.shard(), file)));
  }

  /**
   * Returns whether it has a base, so that this round may write an index, or an earlier one has.
   */
  boolean hasBase() {
    return generation != null || (next != null && next.isDone());
  }

  List<LogEnd> saved() {
    return List.copyOf(saved);
  }

  /** Returns why the log or a base is not getting on. Any thread. */
  Optional<String> problem() {
    return logSenders
        .problem()
        .or(() -> baseProblems.values().stream().findFirst())
        .or(baseSenders::problem);
  }

  /**
   * Saves every shard's log through some moments, oldest first, of which it may have had some
   * before. Returns why the run has ended, if a log does not lead through them all.
   */
  Optional<String> saveLog(List<MomentQueue.Entry> moments) {
    return replicas
        .scheduler()
        .await(replicas.onEachShard(shard -> saveUnseen(shard, moments)))
        .stream()
        .flatMap(Optional::stream)
        .findFirst();
  }

  private Optional<String> saveUnseen(int shard, List<MomentQueue.Entry> moments) {
    Optional<String> gap =
        saveLog(
            shard,
            moments.stream()
                .filter(entry -> entry.number() > lastSavedMoment.getOrDefault(shard, 0L))
                .map(entry -> LogEnd.allOf(entry.moment()).get(shard))
                .toList());
    if (gap.isEmpty()) {
      lastSavedMoment.put(shard, moments.getLast().number());
    }
    return gap;
  }

  Optional<String> saveLog(int shard, List<LogEnd> ends) {
    LogEnd after = saved.get(shard);
    List<LogEnd> later = new ArrayList<>();
    LogEnd last = after;
    for (LogEnd end : ends) {
      if (end.position() > last.position()) {
        later.add(end);
      } else if (!end.equals(last)) {
        return Optional.of("shard " + shard + " " + BackupRequests.Gap.LOST_WRITES.reason());
      }
      last = end;
    }
    LogFile stray = strays.get(shard);
    if (stray != null && stray.last() > last.position()) {
      return Optional.of("shard " + shard + " " + BackupRequests.Gap.LOST_WRITES.reason());
    }
    if (!later.isEmpty()
        && logSenders.carryOut(
                shard, new BackupRequests.SendLog(backup, id, after, later, stray), this::isWanted)
            instanceof BackupRequests.Gap(String reason)) {
      return Optional.of("shard " + shard + " " + reason);
    }
    saved.set(shard, last);
    strays.remove(shard);
    return Optional.empty();
  }

  /** Starts to send a base, if there is none or the last is old. */
  void renewBase(Duration ageOfLast) {
    Duration period = Comparators.min(host.keep().dividedBy(2), LONGEST_BETWEEN_BASES);
    if (next != null || (generation != null && ageOfLast.compareTo(period) < 0)) {
      return;
    }
    long number = host.nextNumber();
    Generation previous = generation;
    next =
        replicas
            .scheduler()
            .spawnVirtual(
                "backup-base",
                () -> {
                  List<Generation.Base> bases =
                      replicas
                          .scheduler()
                          .await(replicas.onEachShard(shard -> sendBase(shard, number, previous)));
                  var made = new Generation(number, bases);
                  return persist(
                      0,
                      () -> {
                        Archive.of(backup).put(made);
                        // A base holds whatever its shard had logged, so no earlier moment can use
                        // it.
                        return new Fresh(
                            made,
                            new MomentMaker(replicas.router(), replicas.scheduler())
                                .highestStamp());
                      });
                });
  }

  private Generation.Base sendBase(int shard, long number, @Nullable Generation previous) {
    var order =
        new BackupRequests.SendBase(
            backup,
            number,
            saved.get(shard).position(),
            previous == null ? null : previous.bases().get(shard));
    Generation.Base base =
        persist(
            shard,
            () ->
                ((BackupRequests.BaseSent) baseSenders.carryOut(shard, order, this::isWanted))
                    .base());
    // The sender would only repeat its report, so a base that lacks a piece fails its generation.
    Optional<SqlException> loss =
        persist(shard, () -> Archive.damageIn(() -> Archive.of(backup).requirePieces(shard, base)));
    if (loss.isPresent()) {
      baseProblems.put(shard, String.valueOf(loss.get().getMessage()));
      replicas.scheduler().sleep(AFTER_FAILED_BASE);
      throw loss.get();
    }
    return base;
  }

  private <T> T persist(int shard, Supplier<T> step) {
    while (isWanted()) {
      try {
        T result = step.get();
        baseProblems.remove(shard);
        return result;
      } catch (SqlException | CallException e) {
        baseProblems.put(shard, String.valueOf(e.getMessage()));
        replicas.scheduler().sleep(AFTER_FAILED_BASE);
      }
    }
    throw new CancellationException();
  }

  /** Returns the newest generation that serves a moment and all later ones. */
  Optional<Generation> generationFor(Moment moment) {
    CompletableFuture<Fresh> sent = next;
    if (sent != null
        && sent.isDone()
        && (sent.isCompletedExceptionally() || sent.resultNow().fromStamp() <= moment.stamp())) {
      next = null;
      generation = Futures.join(sent).generation();
    }
    return Optional.ofNullable(generation);
  }

  /** Gives up any base that is being sent. */
  void end() {
    ended = true;
  }

  private boolean isWanted() {
    return !ended && host.isWanted();
  }
}
