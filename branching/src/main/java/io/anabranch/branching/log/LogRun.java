package io.anabranch.branching.log;

import io.anabranch.base.Bytes;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * Consecutive entries of the change log in one array, each after its length. A page passes through
 * three encodings on its way to a mirror, and this way each of them is one copy.
 */
public record LogRun(Bytes bytes) {
  public static LogRun of(List<LogEntry> entries) {
    int size = 0;
    for (LogEntry entry : entries) {
      size += Integer.BYTES + entry.length();
    }
    ByteBuffer run = ByteBuffer.allocate(size);
    for (LogEntry entry : entries) {
      entry.copyTo(run.putInt(entry.length()));
    }
    return new LogRun(Bytes.wrap(run.array()));
  }

  /** Returns the length of a run of one entry. */
  public static int lengthOf(Bytes entry) {
    return Integer.BYTES + entry.length();
  }

  /** Returns some bytes of such a run, without making the rest. No slice starts in the length. */
  public static LogRun sliceOf(Bytes entry, int from, int to) {
    ByteBuffer slice = ByteBuffer.allocate(to - from);
    if (from == 0) {
      slice.putInt(entry.length());
    }
    slice.put(entry.array(), Math.max(0, from - Integer.BYTES), slice.remaining());
    return new LogRun(Bytes.wrap(slice.array()));
  }

  /** Returns views of the entries. Damage shows as a last entry that is not intact. */
  public List<LogEntry> entries() {
    List<LogEntry> entries = new ArrayList<>();
    ByteBuffer run = ByteBuffer.wrap(bytes.array());
    while (run.hasRemaining()) {
      int stated = run.remaining() < Integer.BYTES ? 0 : run.getInt();
      int length = stated > 0 ? Math.min(stated, run.remaining()) : run.remaining();
      entries.add(new LogEntry(run.array(), run.position(), length));
      run.position(run.position() + length);
    }
    return entries;
  }
}
