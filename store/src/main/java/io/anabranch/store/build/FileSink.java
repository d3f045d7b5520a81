package io.anabranch.store.build;

import io.anabranch.base.Bytes;
import io.anabranch.base.Folders;
import io.anabranch.base.worker.TaskContext;
import io.anabranch.store.rocks.Chunk;
import io.anabranch.store.rocks.Span;
import io.anabranch.store.sst.TableWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Writes entries, which come in order, to SST files. */
final class FileSink implements Sink, AutoCloseable {
  private static final long FILE_BYTES = 128 << 20;

  /** Only long keys that start alike bring a file's index to this size. */
  private static final long MOST_HELD_BYTES = 512 << 10;

  /** A reader holds about so many copies of a key: in its blocks, its cursors and its bounds. */
  private static final int KEYS_OF_A_READER = 12;

  private final Task.Spec spec;
  private final Output output;
  private final TaskContext context;
  private final BuildMemory.Share memory;
  private final Span last = new Span();
  private final List<SortedFile> finished = new ArrayList<>();
  private final List<SortedFile.Mark> marks = new ArrayList<>();
  private @Nullable TableWriter writer;
  private Bytes mark = Bytes.EMPTY;
  private long markBytes;
  private long fileBytes;
  private int lastGroupLength;

  FileSink(Task.Spec spec, Output output, TaskContext context, BuildMemory.Share memory) {
    this.spec = spec;
    this.context = context;
    this.memory = memory;
    this.output = output;
  }

  @Override
  public void add(Chunk chunk) {
    for (int from = 0, to; from < chunk.count(); from = to) {
      if (markBytes == 0) {
        startMark(chunk, from);
      }
      to = endOfMark(chunk, from);
      Objects.requireNonNull(writer).add(chunk, from, to);
      lastGroupLength = output.groupLength(chunk, to - 1);
      markBytes += chunk.start(to) - chunk.start(from);
      if (markBytes >= spec.markBytes()) {
        endMark();
      }
    }
    context.worked(chunk.bytes());
  }

  /** Returns the first entry that the present mark has no room for. */
  private int endOfMark(Chunk chunk, int from) {
    long end = chunk.start(from) + spec.markBytes() - markBytes;
    int to = chunk.count();
    while (to - 1 > from && chunk.start(to - 1) >= end) {
      to--;
    }
    return to;
  }

  /** Starts another file unless this key may follow the last. */
  void continueAt(Span key) {
    if (writer != null && writer.lastKey(last).compareTo(key) >= 0) {
      endFile();
    }
  }

  List<SortedFile> finish() {
    endFile();
    return finished;
  }

  private void startMark(Chunk chunk, int entry) {
    if (fileBytes >= FILE_BYTES || (writer != null && writer.heldBytes() >= MOST_HELD_BYTES)) {
      endFile();
    }
    if (writer == null) {
      BuildFolder.requireRoom(context.folder(), 0, Folders::freeBytes);
      writer =
          new TableWriter(
              context.folder().resolve(name()),
              output.slot(),
              output.kind() != Output.Kind.INDEX && output.kind() != Output.Kind.CANDIDATES,
              spec.caching());
    }
    mark = memory.keep(chunk.key(entry, last).copy(0, output.groupLength(chunk, entry)));
  }

  private String name() {
    return spec.name() + "." + output.slot() + "." + finished.size() + ".sst";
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
    writer.finish();
    finished.add(
        new SortedFile(
            output,
            name(),
            memory.keep(writer.lastKey(last).copy(0, lastGroupLength)),
            List.copyOf(marks),
            Math.max(writer.readerBytes(), KEYS_OF_A_READER * lastGroupLength),
            null));
    close();
    marks.clear();
    fileBytes = 0;
  }

  @Override
  public void close() {
    if (writer != null) {
      writer.close();
      writer = null;
    }
  }
}
