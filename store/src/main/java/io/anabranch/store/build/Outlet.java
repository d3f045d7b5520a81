package io.anabranch.store.build;

import io.anabranch.model.row.Buffer;
import io.anabranch.store.rocks.Chunk;
import io.anabranch.store.rocks.Span;

/** Gathers single entries into chunks for a sink. */
final class Outlet {
  /** A step's output is usually a little larger than its input, and then goes on in one piece. */
  private static final int MOST_BYTES = 64 << 10;

  private final Sink sink;
  private final Chunk chunk = new Chunk();
  private final Buffer written = new Buffer();

  Outlet(Sink sink) {
    this.sink = sink;
  }

  /** Returns the buffer to which to append a key and then its value, before {@link #end}. */
  Buffer begin() {
    written.truncate(chunk.bytes());
    return written;
  }

  /** Takes the entry, whose value starts at an offset. One that is never ended is dropped. */
  void end(int split) {
    chunk.addWritten(split, written.length());
    if (written.length() >= MOST_BYTES) {
      flush();
    }
  }

  void add(Span key, Span value) {
    add(key.array(), key.from(), key.length(), value.array(), value.from(), value.length());
  }

  void add(byte[] key, int keyFrom, int keyLength, byte[] value, int valueFrom, int valueLength) {
    begin().put(key, keyFrom, keyLength);
    int split = written.length();
    written.put(value, valueFrom, valueLength);
    end(split);
  }

  void flush() {
    if (chunk.count() > 0) {
      chunk.lieIn(written);
      sink.add(chunk);
      chunk.clear();
    }
  }
}
