package io.anabranch.store.sst;

import io.anabranch.base.Bytes;
import io.anabranch.base.Caching;
import io.anabranch.model.row.KeyRange;
import io.anabranch.store.rocks.Chunk;
import io.anabranch.store.rocks.Scan;
import io.anabranch.store.rocks.Space;
import io.anabranch.store.rocks.Span;
import io.anabranch.store.rocks.TableFile;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Reads one key range of a space straight from tables, as RocksDB would: the newest version of each
 * key, unless that is a deletion. It refuses keys that were deleted by range.
 */
public final class MergeScan implements AutoCloseable {
  /** The sequence number that hides no entry. */
  public static final long LATEST = Long.MAX_VALUE;

  private final List<Versions.Source> sources = new ArrayList<>();
  private final Chunk chunk = new Chunk();
  private @Nullable Tournament merge;

  /** Says what an entry of an overlay stands for. */
  public interface Overlay {
    /** Shows the value that the key has instead, or returns false if it has none. */
    boolean unwrap(Span stored, Span into);
  }

  public MergeScan(
      Path folder,
      Caching caching,
      List<TableFile> files,
      Space space,
      KeyRange range,
      long sequence) {
    this(
        file -> new BlockFile(folder.resolve(file.name()), caching), files, space, range, sequence);
  }

  MergeScan(
      Function<TableFile, BlockFile> open,
      List<TableFile> files,
      Space space,
      KeyRange range,
      long sequence) {
    byte[] from = space.lowerBound(range);
    byte[] to = space.upperBound(range);
    List<TableFile> needed = files.stream().filter(file -> file.overlaps(space, range)).toList();
    List<List<TableFile>> runs = runs(needed, TableFile::first, TableFile::last);
    for (List<TableFile> run : runs) {
      sources.add(
          new Chain(
              run,
              file ->
                  new TableCursor(open.apply(file).oneOf(runs.size()), file, from, to, sequence)));
    }
  }

  /** Lets the keys of a scan, which this one closes, replace those of the files. */
  public MergeScan under(Scan entries, Overlay overlay) {
    sources.add(new Replacements(entries, overlay));
    return this;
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

  /** Returns the next entries, which hold until the next call, or null at the end. */
  public @Nullable Chunk next() {
    if (sources.isEmpty()) {
      return null;
    }
    if (merge == null) {
      merge = new Tournament(sources);
    }
    chunk.clear();
    merge.fill(chunk);
    return chunk.count() == 0 ? null : chunk;
  }

  @Override
  public void close() {
    sources.forEach(Versions.Source::close);
  }

  /** Files that follow each other, of which one is open at a time. */
  private static final class Chain implements Versions.Source {
    private final Iterator<TableFile> files;
    private final Function<TableFile, TableCursor> open;
    private @Nullable TableCursor cursor;

    Chain(List<TableFile> files, Function<TableFile, TableCursor> open) {
      this.files = files.iterator();
      this.open = open;
    }

    @Override
    public boolean fill(Versions into) {
      while (cursor == null || !cursor.fill(into)) {
        close();
        if (!files.hasNext()) {
          return false;
        }
        cursor = open.apply(files.next());
      }
      return true;
    }

    @Override
    public void close() {
      if (cursor != null) {
        cursor.close();
        cursor = null;
      }
    }
  }

  /** Entries that are newer than any in a file. */
  private record Replacements(Scan scan, Overlay overlay) implements Versions.Source {
    @Override
    public boolean fill(Versions into) {
      if (!scan.next()) {
        return false;
      }
      Span value = new Span();
      boolean present = overlay.unwrap(scan.value(), value);
      into.entries().add(scan.key(), value);
      into.markLast(LATEST, !present);
      return true;
    }

    @Override
    public void close() {
      scan.close();
    }
  }
}
