package io.anabranch.raft.log;

import io.anabranch.base.Loop;
import io.anabranch.base.Scheduler;
import io.anabranch.raft.RaftConfig;
import io.anabranch.raft.RaftTuning;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A replica's log and ballot. Changes show at once and become durable in order, in batches, on a
 * loop of their own, so a slow disk delays no heartbeat. A failed write is retried until it works.
 * Methods and callbacks run on the owner's executor.
 */
public final class RaftLog {
  private static final Logger LOG = LoggerFactory.getLogger(RaftLog.class);
  private static final Duration RETRY = Duration.ofMillis(500);
  private static final Duration HUNG = Duration.ofSeconds(1);

  private sealed interface Change {}

  private record Save(Ballot ballot) implements Change {}

  private record StartAfter(Position previous) implements Change {}

  private record Append(List<Entry> entries) implements Change {}

  /** Changes that are written together, and who waits for them. */
  private static final class Batch {
    final Deque<Change> changes = new ArrayDeque<>();
    final List<Runnable> waiters = new ArrayList<>();
    long bytes;
    long lastIndex;
    long startNanos;
    int ticks;
    boolean due;
  }

  private final Executor owner;
  private final Scheduler scheduler;
  private final Loop diskLoop;
  private final Segments segments;
  private final BallotFile ballotFile;
  private final RaftTuning tuning;
  private final LogTail cache = new LogTail();
  private Runnable onSynced = () -> {};
  private EntryTerms terms;
  private Ballot ballot;
  private List<Segments.Extent> extents;
  private long synced;
  private long unreadable;
  private long keptAfter = Long.MAX_VALUE;
  private Batch gathering = new Batch();
  private @Nullable Batch writing;
  private @Nullable String failure;
  private OptionalLong syncNanos = OptionalLong.empty();

  /** Owned by the disk's loop. */
  private boolean closed;

  public RaftLog(Disk disk, RaftConfig config, Scheduler scheduler, Executor owner, long applied)
      throws IOException {
    this.owner = owner;
    this.scheduler = scheduler;
    tuning = config.tuning();

    ballotFile = new BallotFile(disk);
    ballot = ballotFile.ballot();
    boolean hasPeers = !ballot.membershipOr(config.membership()).votersBut(config.self()).isEmpty();
    Position stoppedAt = ballot.stoppedAt();
    boolean stateHasAll = stoppedAt != null && stoppedAt.index() <= applied;
    segments =
        new Segments(disk, scheduler, tuning.segmentBytes(), applied, hasPeers || stateHasAll);
    Position snapshot = ballot.snapshot();
    if (snapshot != null
        && snapshot.index() <= applied
        && snapshot.index() > segments.terms().baseIndex()
        && !segments.terms().contains(snapshot)) {
      // The process ended between installing a snapshot and restarting the log there.
      segments.startAfter(snapshot);
    }
    if (ballot.term() < segments.terms().last().term()) {
      // The newer slot of the ballot was lost, and terms must never fall along the log.
      ballot = ballot.withVote(segments.terms().last().term(), config.self());
    }
    if (!hasPeers && applied > segments.terms().lastIndex()) {
      // Nobody can resend what the log lost, and nobody can contradict the term given to it.
      segments.startAfter(new Position(ballot.term(), applied));
    }
    terms = segments.terms();
    extents = segments.extents();
    synced = terms.lastIndex();
    diskLoop = scheduler.loop("raft-disk-" + config.group());
  }

  /** Returns the furthest that a closed log has reached, or nothing if damage hides that. */
  public static Optional<Position> endOn(Disk disk) throws IOException {
    try (var file = new BallotFile(disk)) {
      Position committed = file.ballot().savedLandmarks().last();
      return Segments.endOn(disk).map(end -> end.reaches(committed) ? end : committed);
    }
  }

  /** Sets what runs after each batch becomes durable. */
  public void onSynced(Runnable listener) {
    onSynced = listener;
  }

  public EntryTerms terms() {
    return terms;
  }

  public Position last() {
    return terms.last();
  }

  public long syncedIndex() {
    return synced;
  }

  /** Returns the index after which entries can be read. */
  public long oldestIndex() {
    return Math.max(terms.baseIndex(), unreadable);
  }

  public long unsyncedBytes() {
    return gathering.bytes + (writing == null ? 0 : writing.bytes);
  }

  /**
   * Returns how long the last batch took, if any ended since the last call, or how long one has
   * hung.
   */
  public OptionalLong takeSyncNanos() {
    OptionalLong taken = syncNanos;
    syncNanos = OptionalLong.empty();
    long writingNanos = writingNanos(scheduler.nanos());
    return writingNanos > HUNG.toNanos() ? OptionalLong.of(writingNanos) : taken;
  }

  /** Returns for how long the present batch has been on its way to the disk. */
  public long writingNanos(long nowNanos) {
    return writing == null ? 0 : nowNanos - writing.startNanos;
  }

  /** Counts a tick, and returns for how many the same batch has been on its way to the disk. */
  public int tickWriting() {
    return writing == null ? 0 : ++writing.ticks;
  }

  public long diskBytes() {
    return extents.stream().mapToLong(Segments.Extent::bytes).sum();
  }

  /** Returns the size of the segments that begin after an index. */
  public long bytesAfter(long index) {
    long bytes = 0;
    for (Segments.Extent extent : extents) {
      bytes += extent.previousIndex() >= index ? extent.bytes() : 0;
    }
    return bytes;
  }

  /** Returns why the disk takes no writes, or null if it does. */
  public @Nullable String failure() {
    return failure;
  }

  public Ballot ballot() {
    return ballot;
  }

  public void save(Ballot newBallot) {
    ballot = newBallot;
    if (gathering.changes.peekLast() instanceof Save) {
      gathering.changes.removeLast();
    }
    gathering.changes.add(new Save(newBallot));
    write();
  }

  public void append(List<Entry> entries) {
    gather(entries);
    write();
  }

  /** Adds entries that wait for the next {@link #write}, and returns their size. */
  public long gather(List<Entry> entries) {
    long before = gathering.bytes;
    for (Entry entry : entries) {
      terms.append(entry.term());
      cache.add(terms.lastIndex(), entry);
      gathering.bytes += entry.bytes();
    }
    if (gathering.changes.peekLast() instanceof Append(var earlier)) {
      earlier.addAll(entries);
    } else {
      gathering.changes.add(new Append(new ArrayList<>(entries)));
    }
    return gathering.bytes - before;
  }

  /** Makes the position the last entry. If the log does not hold it, the log starts over there. */
  public void startAfter(Position previous) {
    long kept;
    if (terms.contains(previous)) {
      terms.truncateAfter(previous.index());
      kept = previous.index();
    } else {
      terms = new EntryTerms(previous);
      kept = 0;
    }
    cache.dropAfter(kept);
    synced = Math.min(synced, kept);
    unreadable = Math.min(unreadable, kept);
    if (writing != null) {
      writing.lastIndex = Math.min(writing.lastIndex, kept);
    }
    gathering.changes.add(new StartAfter(previous));
    write();
  }

  /** Runs a task once every change so far is durable. */
  public void whenDurable(Runnable task) {
    write();
    if (writing == null) {
      task.run();
    } else {
      (gathering.changes.isEmpty() ? writing : gathering).waiters.add(task);
    }
  }

  /** Starts to write every change so far, as soon as the disk is free. */
  public void write() {
    gathering.due = !gathering.changes.isEmpty();
    writeIfDue();
  }

  private void writeIfDue() {
    if (writing == null && gathering.due) {
      Batch batch = gathering;
      batch.lastIndex = terms.lastIndex();
      batch.startNanos = scheduler.nanos();
      gathering = new Batch();
      writing = batch;
      diskLoop.execute(() -> persist(batch));
    }
  }

  private void persist(Batch batch) {
    if (closed) {
      return;
    }
    try {
      for (; !batch.changes.isEmpty(); batch.changes.remove()) {
        switch (batch.changes.element()) {
          case Save(var saved) -> ballotFile.save(saved);
          case StartAfter(var previous) -> segments.startAfter(previous);
          case Append(var entries) -> {
            while (!entries.isEmpty()) {
              entries.subList(0, segments.append(entries)).clear();
            }
          }
        }
      }
      List<Segments.Extent> written = segments.extents();
      owner.execute(() -> persisted(batch, written));
    } catch (IOException e) {
      owner.execute(() -> failed(e));
      diskLoop.schedule(RETRY, () -> persist(batch));
    }
  }

  private void failed(IOException cause) {
    if (failure == null) {
      LOG.error("The log cannot be written, and will be retried", cause);
    }
    failure = cause.toString();
  }

  private void persisted(Batch batch, List<Segments.Extent> written) {
    long tookNanos = scheduler.nanos() - batch.startNanos;
    failure = null;
    syncNanos = OptionalLong.of(tookNanos);
    extents = written;
    synced = batch.lastIndex;
    shrinkCache();
    writing = null;
    writeIfDue();
    batch.waiters.forEach(Runnable::run);
    onSynced.run();
  }

  /** Keeps the entries after the index in memory, however much they take. */
  public void keepCachedAfter(long index) {
    keptAfter = index;
    shrinkCache();
  }

  private void shrinkCache() {
    cache.dropThrough(Math.min(synced, keptAfter), tuning.cacheBytes());
  }

  /** Returns a message's worth of entries, or none if the first must be {@link #read}. */
  public List<Entry> cached(long from, long through) {
    return cache.read(from, through, tuning.fragmentBytes());
  }

  /** Reads from the disk. If it gives no entries, {@link #oldestIndex} has moved past them. */
  public void read(long from, Consumer<List<Entry>> reader) {
    Position wanted = terms.at(from);
    diskLoop.execute(() -> {
      List<Entry> entries = segments.read(from, tuning.fragmentBytes());
      owner.execute(() -> {
        if (entries.isEmpty() && from > oldestIndex() && terms.contains(wanted)) {
          LOG.warn("Log entry {} is damaged; a snapshot will stand in for it", from);
          unreadable = from;
        }
        reader.accept(entries);
      });
    });
  }

  /** Returns the last index that may go, in whole segments, if so many bytes are to stay. */
  public long trimPoint(long limit, long keepBytes) {
    long point = terms.baseIndex();
    long left = diskBytes();
    for (int i = 1; i < extents.size(); i++) {
      left -= extents.get(i - 1).bytes();
      long end = extents.get(i).previousIndex();
      if (left >= keepBytes && end <= Math.min(limit, synced)) {
        point = Math.max(point, end);
      }
    }
    return point;
  }

  public void trimThrough(long index) {
    if (index > terms.baseIndex()) {
      terms.trimThrough(index);
      cache.dropThrough(index, 0);
      diskLoop.execute(() -> {
        segments.trimThrough(index);
        List<Segments.Extent> left = segments.extents();
        owner.execute(() -> extents = left);
      });
    }
  }

  /** Closes the files. Changes not yet written are dropped, as in a crash. Any thread. */
  public void close(Scheduler scheduler) {
    var closing =
        CompletableFuture.supplyAsync(
            () -> {
              closed = true;
              try (ballotFile;
                  segments) {
                return segments.quiet();
              } catch (IOException e) {
                throw new UncheckedIOException(e);
              }
            },
            diskLoop);
    scheduler.await(scheduler.await(closing));
    diskLoop.close();
  }
}
