package io.anabranch.store.build;

import io.anabranch.base.Bytes;
import io.anabranch.model.row.Buffer;
import io.anabranch.store.rocks.Failures;
import io.anabranch.store.rocks.Keys;
import io.anabranch.store.rocks.Span;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.rocksdb.DirectSlice;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileWriter;

/** Writes entries, which come in order, to SST files. */
final class FileSink implements Sink, AutoCloseable {
  private static final long FILE_BYTES = 128 << 20;
  private static final int FOLLOW_BYTES = 32 << 10;

  private final Workshop workshop;
  private final String task;
  private final Output output;
  private final Shift shift;
  private final Window keys = new Window();
  private final Window values = new Window();
  private final Buffer last = new Buffer();
  private final Span lastSpan = new Span();
  private final byte[] prefix;
  private final List<SortedFile> finished = new ArrayList<>();
  private final List<SortedFile.Mark> marks = new ArrayList<>();
  private @Nullable SstFileWriter writer;
  private @Nullable WriteBehind behind;
  private int unfollowedBytes;
  private Bytes mark = Bytes.EMPTY;
  private long markBytes;
  private long fileBytes;
  private int lastGroupLength;

  FileSink(Workshop workshop, String task, Output output, Shift shift) {
    this.shift = shift;
    this.workshop = workshop;
    this.task = task;
    this.output = output;
    prefix = Keys.of(output.slot()).array();
  }

  @Override
  public void add(Span key, Span value) {
    if (fileBytes >= FILE_BYTES) {
      endFile();
    }
    lastGroupLength = output.groupLength(key, value);
    if (markBytes == 0) {
      mark = key.copy(0, lastGroupLength);
    }
    try {
      if (writer == null) {
        writer = open();
      }
      writer.put(keys.show(prefix, key), values.show(Bytes.EMPTY.array(), value));
    } catch (RocksDBException e) {
      throw Failures.of(e);
    }
    last.clear().put(key.array(), key.from(), key.length());
    int length = key.length() + value.length();
    shift.worked(length);
    unfollowedBytes += length;
    if (unfollowedBytes >= FOLLOW_BYTES) {
      Objects.requireNonNull(behind).follow();
      unfollowedBytes = 0;
    }
    markBytes += length;
    if (markBytes >= workshop.markBytes()) {
      endMark();
    }
  }

  /** Starts another file unless this key may follow the last. */
  void continueAt(Span key) {
    if (lastSpan.set(last).compareTo(key) >= 0) {
      endFile();
    }
  }

  List<SortedFile> finish() {
    endFile();
    return finished;
  }

  private SstFileWriter open() throws RocksDBException {
    workshop.requireRoom(0);
    writer =
        workshop
            .tuning()
            .fileWriter(
                output.kind() != Output.Kind.INDEX && output.kind() != Output.Kind.CANDIDATES);
    writer.open(workshop.file(name()).toString());
    behind = new WriteBehind(workshop.file(name()));
    return writer;
  }

  private String name() {
    return task + "." + output.slot() + "." + finished.size() + ".sst";
  }

  private void endMark() {
    if (markBytes > 0) {
      marks.add(new SortedFile.Mark(mark, markBytes));
    }
    fileBytes += markBytes;
    markBytes = 0;
  }

  private void endFile() {
    if (writer == null) {
      return;
    }
    endMark();
    Failures.run(writer::finish);
    closeFile();
    finished.add(
        new SortedFile(
            output, name(), lastSpan.set(last).copy(0, lastGroupLength), List.copyOf(marks)));
    marks.clear();
    fileBytes = 0;
  }

  private void closeFile() {
    if (writer != null) {
      writer.close();
      writer = null;
    }
    if (behind != null) {
      behind.close();
      behind = null;
    }
  }

  @Override
  public void close() {
    closeFile();
    keys.close();
    values.close();
  }

  /**
   * Native memory with a ready slice for each length. Passing slices to RocksDB costs one native
   * call, where arrays and buffers cost several calls back into the JVM.
   */
  private static final class Window {
    private static final int CACHED_LENGTHS = 2048;
    private final @Nullable DirectSlice[] slices = new DirectSlice[CACHED_LENGTHS];
    private ByteBuffer memory = ByteBuffer.allocateDirect(CACHED_LENGTHS);
    private @Nullable DirectSlice large;

    DirectSlice show(byte[] prefix, Span bytes) {
      int length = prefix.length + bytes.length();
      if (length > memory.capacity()) {
        close();
        memory = ByteBuffer.allocateDirect(2 * length);
      }
      memory.put(0, prefix).put(prefix.length, bytes.array(), bytes.from(), bytes.length());
      if (length >= CACHED_LENGTHS) {
        if (large != null) {
          large.close();
        }
        large = new DirectSlice(memory, length);
        return large;
      }
      DirectSlice slice = slices[length];
      if (slice == null) {
        slice = new DirectSlice(memory, length);
        slices[length] = slice;
      }
      return slice;
    }

    void close() {
      Arrays.stream(slices).filter(Objects::nonNull).forEach(DirectSlice::close);
      Arrays.fill(slices, null);
      if (large != null) {
        large.close();
      }
    }
  }
}
