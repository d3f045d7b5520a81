package io.anabranch.base;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.concurrent.Semaphore;

/**
 * Syncs for large background files. A log's sync waits behind whatever the disk has been given, so
 * what matters to it is the depth of that queue and not the rate: a process keeps it to two pieces.
 */
public final class QuietDisk {
  /** The most that a caller should write between two syncs. */
  public static final int PIECE_BYTES = 512 << 10;

  private static final Semaphore TURNS = new Semaphore(2, true);

  private QuietDisk() {}

  /** Sends a file's unsynced data to the disk, once it is this caller's turn. */
  public static void sync(FileChannel file) throws IOException {
    TURNS.acquireUninterruptibly();
    try {
      file.force(false);
    } finally {
      TURNS.release();
    }
  }

  /** Sends a piece straight to the disk, once it is this caller's turn. */
  public static void write(DirectFile file, ByteBuffer piece, long offset) throws IOException {
    TURNS.acquireUninterruptibly();
    try {
      file.write(piece, offset);
    } finally {
      TURNS.release();
    }
  }
}
