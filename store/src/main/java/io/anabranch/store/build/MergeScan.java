package io.anabranch.store.build;

import io.anabranch.base.Bytes;
import io.anabranch.model.row.KeyRange;
import io.anabranch.store.rocks.Failures;
import io.anabranch.store.rocks.Keys;
import io.anabranch.store.rocks.Scan;
import io.anabranch.store.rocks.Space;
import io.anabranch.store.rocks.Span;
import java.nio.ByteBuffer;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;
import org.rocksdb.*;

/**
 * Reads one key range of several runs of files, in order. A run's files follow each other, so one
 * is open at a time.
 */
final class MergeScan implements Scan {
  private static final int READ_AHEAD_BYTES = 64 << 10;

  private final Workshop workshop;
  private final ReadOptions options =
      new ReadOptions().setFillCache(false).setReadaheadSize(READ_AHEAD_BYTES);
  private final List<Run> runs;
  private final PriorityQueue<Run> waiting = new PriorityQueue<>((a, b) -> a.key.compareTo(b.key));
  private final Bytes from;
  private final @Nullable Span to;
  private @Nullable Run current;
  private boolean started;

  MergeScan(Workshop workshop, List<List<SortedFile>> runs, KeyRange range) {
    this.workshop = workshop;
    from = range.from();
    to = range.to() == null ? null : Span.of(range.to());
    this.runs =
        runs.stream()
            .map(files -> new Run(files.stream().filter(file -> file.overlaps(range)).iterator()))
            .toList();
  }

  @Override
  public boolean next() {
    if (!started) {
      started = true;
      runs.stream().filter(Run::next).forEach(waiting::add);
    } else if (current != null && current.next()) {
      if (waiting.isEmpty() || current.key.compareTo(waiting.peek().key) < 0) {
        return true;
      }
      waiting.add(current);
    }
    current = waiting.poll();
    return current != null;
  }

  @Override
  public Span key() {
    return Objects.requireNonNull(current).key;
  }

  @Override
  public Span value() {
    return Objects.requireNonNull(current).value;
  }

  @Override
  public void close() {
    runs.forEach(Run::closeFile);
    options.close();
  }

  private final class Run {
    private final Iterator<SortedFile> files;
    private final Span key = new Span();
    private final Span value = new Span();
    private ByteBuffer keyBuffer = ByteBuffer.allocate(64);
    private ByteBuffer valueBuffer = ByteBuffer.allocate(64);
    private @Nullable SstFileReader reader;
    private @Nullable SstFileReaderIterator iterator;

    Run(Iterator<SortedFile> files) {
      this.files = files;
    }

    boolean next() {
      if (iterator != null) {
        iterator.next();
      }
      while (iterator == null || !iterator.isValid()) {
        if (iterator != null) {
          Failures.run(iterator::status);
        }
        closeFile();
        if (!files.hasNext()) {
          return false;
        }
        iterator = open(files.next());
      }
      int keyLength = iterator.key(keyBuffer.clear());
      if (keyLength > keyBuffer.capacity()) {
        keyBuffer = ByteBuffer.wrap(iterator.key());
      }
      int valueLength = iterator.value(valueBuffer.clear());
      if (valueLength > valueBuffer.capacity()) {
        valueBuffer = ByteBuffer.wrap(iterator.value());
      }
      key.set(keyBuffer.array(), Space.PREFIX_BYTES, keyLength - Space.PREFIX_BYTES);
      value.set(valueBuffer.array(), 0, valueLength);
      return to == null || key.compareTo(to) < 0;
    }

    private SstFileReaderIterator open(SortedFile file) {
      SstFileReader opened = workshop.tuning().fileReader();
      reader = opened;
      Failures.run(() -> opened.open(workshop.file(file.name()).toString()));
      SstFileReaderIterator entries = opened.newIterator(options);
      entries.seek(Keys.join(Keys.of(file.output().slot()), from).array());
      return entries;
    }

    void closeFile() {
      if (iterator != null) {
        iterator.close();
        iterator = null;
      }
      if (reader != null) {
        reader.close();
        reader = null;
      }
    }
  }
}
