package io.anabranch.store.build;

import io.anabranch.model.row.Buffer;
import io.anabranch.model.row.Shortcut;
import io.anabranch.store.rocks.Chunk;
import io.anabranch.store.rocks.Span;

/** Gathers single entries into chunks for a sink. */
final class Outlet {
  /** A step's output is usually a little larger than its input, and then goes on in one piece. */
  private static final int MOST_BYTES = 64 << 10;

  private final Sink sink;
  private final Chunk chunk = new Chunk();

  Outlet(Sink sink) {
    this.sink = sink;
  }

  void add(Span key, Span value) {
    add(key.array(), key.from(), key.length(), value.array(), value.from(), value.length());
  }

  void add(byte[] key, int keyFrom, int keyLength, Buffer value) {
    add(key, keyFrom, keyLength, value.array(), 0, value.length());
  }

  void add(byte[] key, int keyFrom, int keyLength, byte[] value, int valueFrom, int valueLength) {
    chunk.add(key, keyFrom, keyLength, value, valueFrom, valueLength);
    if (chunk.bytes() >= MOST_BYTES) {
      flush();
    }
  }

  /** Adds what a shortcut makes of rows, from one on, and returns the first that it refuses. */
  int add(Shortcut shortcut, Chunk rows, int from) {
    while (true) {
      from = chunk.add(shortcut, rows, from, MOST_BYTES);
      if (chunk.bytes() < MOST_BYTES) {
        return from;
      }
      flush();
    }
  }

  void flush() {
    if (chunk.count() > 0) {
      sink.add(chunk);
      chunk.clear();
    }
  }
}
