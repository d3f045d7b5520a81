package io.anabranch.store.sst;

import io.anabranch.base.Bytes;
import io.anabranch.model.row.KeyRange;
import io.anabranch.store.rocks.Scan;
import io.anabranch.store.rocks.Space;
import io.anabranch.store.rocks.Span;
import io.anabranch.store.rocks.TableFile;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Reads one key range of a space straight from tables, as RocksDB would: the newest version of each
 * key, unless that is a deletion. It refuses keys that were deleted by range.
 */
public final class MergeScan implements Scan {
  /** The sequence number that hides no entry. */
  public static final long LATEST = Long.MAX_VALUE;

  private final Path folder;
  private final byte[] from;
  private final byte[] to;
  private final long sequence;
  private final List<Run> runs;
  private final PriorityQueue<Run> waiting = new PriorityQueue<>();
  private final Span value = new Span();
  private @Nullable Run current;
  private boolean started;

  public MergeScan(Path folder, List<TableFile> files, Space space, KeyRange range, long sequence) {
    this.folder = folder;
    this.sequence = sequence;
    from = space.lowerBound(range);
    to = space.upperBound(range);
    List<TableFile> needed = files.stream().filter(file -> file.overlaps(space, range)).toList();
    runs = runs(needed, TableFile::first, TableFile::last).stream().map(Run::new).toList();
  }

  /** Chains files that follow each other into as few runs as possible. */
  public static <T> List<List<T>> runs(
      List<T> files, Function<T, Bytes> first, Function<T, Bytes> last) {
    List<List<T>> runs = new ArrayList<>();
    for (T file : files.stream().sorted(Comparator.comparing(first)).toList()) {
      runs.stream()
          .filter(run -> last.apply(run.getLast()).compareTo(first.apply(file)) < 0)
          .findFirst()
          .ifPresentOrElse(run -> run.add(file), () -> runs.add(new ArrayList<>(List.of(file))));
    }
    return runs;
  }

  @Override
  public boolean next() {
    do {
      if (current == null || !current.next()) {
        choose();
      } else if (!waiting.isEmpty() && current.compareKey(waiting.element()) >= 0) {
        waiting.add(current);
        choose();
      }
    } while (current != null && current.cursor().deleted());
    return current != null;
  }

  /** Takes the run with the lowest key, and steps the others over older versions of that key. */
  private void choose() {
    if (!started) {
      started = true;
      runs.stream().filter(Run::next).forEach(waiting::add);
    }
    current = waiting.poll();
    while (current != null && !waiting.isEmpty() && current.compareKey(waiting.element()) == 0) {
      Run older = waiting.remove();
      if (older.next()) {
        waiting.add(older);
      }
    }
  }

  @Override
  public Span key() {
    return Objects.requireNonNull(current).key;
  }

  @Override
  public Span value() {
    return Objects.requireNonNull(current).cursor().value(value);
  }

  @Override
  public void close() {
    runs.forEach(Run::closeFile);
  }

  /** Files that follow each other, of which one is open at a time. */
  private final class Run implements Comparable<Run> {
    private final Iterator<TableFile> files;
    private final Span key = new Span();
    private @Nullable TableCursor cursor;

    /** The key's first bytes, which decide most comparisons. */
    private long head;

    Run(List<TableFile> files) {
      this.files = files.iterator();
    }

    boolean next() {
      while (cursor == null || !cursor.next()) {
        closeFile();
        if (!files.hasNext()) {
          return false;
        }
        cursor = new TableCursor(folder, files.next(), from, to, sequence);
      }
      cursor.key(key);
      // The tag that follows a short key can be read too, and is then masked out.
      head = Long.reverseBytes((long) Format.LONG.get(key.array(), key.from()));
      head &= key.length() >= Long.BYTES ? -1 : ~(-1L >>> (Byte.SIZE * key.length()));
      return true;
    }

    TableCursor cursor() {
      return Objects.requireNonNull(cursor);
    }

    int compareKey(Run other) {
      return head != other.head ? Long.compareUnsigned(head, other.head) : key.compareTo(other.key);
    }

    @Override
    public int compareTo(Run other) {
      int order = compareKey(other);
      return order != 0 ? order : Long.compare(other.cursor().sequence(), cursor().sequence());
    }

    void closeFile() {
      if (cursor != null) {
        cursor.close();
        cursor = null;
      }
    }
  }
}
