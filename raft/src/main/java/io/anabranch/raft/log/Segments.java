package io.anabranch.raft.log;

import io.anabranch.base.Scheduler;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The files of a log, for the disk's loop. To drop a suffix, its records are erased and a new
 * segment names an earlier entry as its predecessor, which supersedes whatever followed that entry.
 */
final class Segments implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(Segments.class);
  private static final String SUFFIX = ".segment";
  private static final String SPARE = "spare";
  private static final String UNFILLED = "unfilled";
  private static final int WRITE_BYTES = 1 << 20;
  private static final int FILL_BYTES = 256 << 10;

  /** Where a segment starts and how much disk it takes. */
  record Extent(long previousIndex, long bytes) {}

  private final Disk disk;
  private final Scheduler scheduler;
  private final int segmentBytes;
  private final List<Segment> chain = new ArrayList<>();
  private long nextNumber;
  private CompletableFuture<Boolean> spare = CompletableFuture.completedFuture(false);

  /**
   * Recovers the log. Damage before {@code applied} shortens it at the front. Damage after that
   * shortens it at the back if peers or the state can supply the rest, and is refused otherwise.
   */
  Segments(Disk disk, Scheduler scheduler, int segmentBytes, long applied, boolean replaceable)
      throws IOException {
    this.disk = disk;
    this.scheduler = scheduler;
    this.segmentBytes = segmentBytes;
    List<String> names = namesOn(disk);
    nextNumber = names.isEmpty() ? 0 : Long.parseLong(names.getLast().replace(SUFFIX, "")) + 1;
    if (recover(names, applied)) {
      if (!replaceable) {
        close();
        throw new IOException(
            "the log is damaged, and the group has no other replica to repair it from");
      }
      LOG.warn("The log is damaged; what followed the damage is dropped from it");
    }
    // A fresh segment keeps the remains of a torn write from ever being read as new records.
    startAfter(chain.isEmpty() ? Position.START : chain.getLast().terms().last());
    for (String name : names) {
      if (chain.stream().noneMatch(segment -> segment.name.equals(name))) {
        disk.delete(name);
      }
    }
  }

  /** Returns the last entry of a closed log, or nothing if its newest segment is damaged. */
  static Optional<Position> endOn(Disk disk) throws IOException {
    List<String> names = namesOn(disk);
    if (names.isEmpty()) {
      return Optional.of(Position.START);
    }
    try (Disk.File file = disk.open(names.getLast())) {
      return Optional.ofNullable(Segment.recover(names.getLast(), file))
          .filter(segment -> !segment.damaged())
          .map(segment -> segment.terms().last());
    }
  }

  private static List<String> namesOn(Disk disk) throws IOException {
    return disk.list().stream().filter(name -> name.endsWith(SUFFIX)).toList();
  }

  /** Links segments from the newest back, and returns whether synced entries were lost. */
  private boolean recover(List<String> names, long applied) throws IOException {
    boolean lost = false;
    for (String name : names.reversed()) {
      Disk.File file = disk.open(name);
      Segment segment = Segment.recover(name, file);
      if (segment == null) {
        file.close();
        if (chain.isEmpty() || base().index() > applied) {
          // What follows a gap would pass for a trimmed log, and so for committed.
          close();
          lost = true;
        }
      } else if (chain.isEmpty()) {
        chain.add(segment);
        lost |= segment.damaged();
      } else if (segment.previous().index() >= base().index()) {
        file.close();
      } else if (segment.terms().contains(base())) {
        segment.terms().truncateAfter(base().index());
        chain.addFirst(segment);
      } else if (base().index() <= applied) {
        file.close();
        break;
      } else {
        close();
        chain.add(segment);
        lost = true;
      }
    }
    return lost;
  }

  private Position base() {
    return chain.getFirst().previous();
  }

  EntryTerms terms() {
    var terms = new EntryTerms(base());
    chain.forEach(segment -> terms.append(segment.terms()));
    return terms;
  }

  List<Extent> extents() {
    var extents = new ArrayList<Extent>(chain.size());
    for (Segment segment : chain) {
      extents.add(new Extent(segment.previous().index(), segment.fileBytes()));
    }
    return extents;
  }

  /** Makes the position the last entry. If the log does not hold it, the log starts over there. */
  void startAfter(Position previous) throws IOException {
    for (Segment segment : chain) {
      if (segment.terms().contains(previous)) {
        // Damage to the fresh segment must not bring back the entries that it superseded.
        segment.eraseAfter(previous.index());
      }
    }
    Segment fresh = create(previous);
    var superseded = new ArrayList<Segment>();
    while (!chain.isEmpty()
        && (chain.getLast().previous().index() >= previous.index()
            || !chain.getLast().terms().contains(previous))) {
      superseded.add(chain.removeLast());
    }
    if (!chain.isEmpty()) {
      chain.getLast().terms().truncateAfter(previous.index());
    }
    chain.add(fresh);
    deleteDurably(superseded);
  }

  /**
   * A superseded segment that a power loss brought back would pass for the log if the fresh one
   * were damaged. Its name goes while it is still open, so that its blocks are freed off the loop.
   */
  private void deleteDurably(List<Segment> superseded) throws IOException {
    try {
      for (Segment segment : superseded) {
        disk.delete(segment.name);
      }
      if (!superseded.isEmpty()) {
        disk.syncFolder();
      }
    } finally {
      superseded.forEach(segment -> free(segment, segment.file));
    }
  }

  private Segment create(Position previous) throws IOException {
    String source = spare.getNow(false) ? SPARE : UNFILLED;
    String name = "%012d%s".formatted(nextNumber++, SUFFIX);
    Disk.File file = disk.open(source);
    try {
      Segment segment = Segment.create(name, file, previous, scheduler.random());
      disk.rename(source, name);
      disk.syncFolder();
      if (spare.isDone()) {
        spare = scheduler.offload(this::fillSpare);
      }
      return segment;
    } catch (IOException e) {
      file.close();
      throw e;
    }
  }

  /** Writes zeros, so that syncing a record later changes none of the file system's metadata. */
  private boolean fillSpare() {
    try (Disk.File file = disk.open(SPARE)) {
      var zeros = ByteBuffer.allocate(Math.min(FILL_BYTES, segmentBytes));
      for (int at = 0; at < segmentBytes; at += zeros.capacity()) {
        file.write(at, zeros.clear());
        // Small syncs, because the log's own sync queues behind each.
        file.sync();
      }
      return true;
    } catch (IOException e) {
      LOG.warn("Could not prepare the next log segment: {}", e.toString());
      return false;
    }
  }

  /** Writes and syncs some of the entries, at least one, and returns how many. */
  int append(List<Entry> entries) throws IOException {
    Segment active = chain.getLast();
    if (active.usedBytes() + entries.getFirst().bytes() > segmentBytes
        || (active.fileBytes() < segmentBytes && spare.getNow(false))) {
      startAfter(active.terms().last());
      active = chain.getLast();
    }
    int room =
        Math.min(WRITE_BYTES, segmentBytes - active.usedBytes()) - entries.getFirst().bytes();
    int count = 1;
    for (; count < entries.size() && entries.get(count).bytes() <= room; count++) {
      room -= entries.get(count).bytes();
    }
    active.append(entries.subList(0, count));
    return count;
  }

  /** Returns entries from an index on, or none if it is trimmed or unreadable. */
  List<Entry> read(long from, int maxBytes) {
    for (Segment segment : chain) {
      if (segment.previous().index() < from && from <= segment.terms().lastIndex()) {
        try {
          return segment.read(from, maxBytes);
        } catch (IOException e) {
          LOG.warn("Could not read {}: {}", segment.name, e.toString());
        }
      }
    }
    return List.of();
  }

  void trimThrough(long index) {
    while (chain.size() > 1 && chain.get(1).previous().index() <= index) {
      Segment trimmed = chain.removeFirst();
      free(
          trimmed,
          () -> {
            trimmed.file.close();
            disk.delete(trimmed.name);
          });
    }
  }

  /** Freeing blocks can take long, so it happens off the loop. Recovery deletes what is left. */
  private void free(Segment segment, Closeable freeing) {
    scheduler.offload(() -> {
      try {
        freeing.close();
      } catch (IOException e) {
        LOG.warn("Could not delete {}: {}", segment.name, e.toString());
      }
      return segment;
    });
  }

  /** Completes when no spare is being written. */
  CompletableFuture<Boolean> quiet() {
    return spare;
  }

  @Override
  public void close() throws IOException {
    while (!chain.isEmpty()) {
      chain.removeLast().file.close();
    }
  }
}
