package io.anabranch.base;

import java.nio.ByteBuffer;
import java.io.IOException;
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

  /** Writes a piece to a file that is open past the cache, once it is this caller's turn. */
  public static void writeDirect(FileChannel file, ByteBuffer piece, long offset) throws IOException {
    TURNS.acquireUninterruptibly();
    try {
      write(file, piece, offset);
    } finally {
      TURNS.release();
    }
  }

  /** Writes a piece through the cache, and syncs it. */
  public static void writeSynced(FileChannel file, ByteBuffer piece, long offset) throws IOException {
    write(file, piece, offset);
    sync(file);
  }

  private static void write(FileChannel file, ByteBuffer piece, long offset) throws IOException {
    while (piece.hasRemaining()) {
      offset += file.write(piece, offset);
    }
  }
}
