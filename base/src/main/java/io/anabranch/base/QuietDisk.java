package io.anabranch.base;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.concurrent.Semaphore;

/**
 * Reads, writes and syncs of large background files. A log's sync, and a write's read of its row,
 * wait behind whatever the disk has been given. So what matters to them is the depth of that queue
 * and not the rate: a process keeps it to two pieces.
 */
public final class QuietDisk {
  /** The most that a caller should write between two syncs. */
  public static final int PIECE_BYTES = 512 << 10;

  /** Two of these in each millisecond keep a disk of 250 MB/s busy, and make no queue. */
  private static final int SMALL_REQUEST_BYTES = 128 << 10;

  private static volatile boolean shared;

  private static final Semaphore TURNS = new Semaphore(2, true);

  /** Gives the disk one piece, and waits for nothing else. */
  public interface Piece<T> {
    T run() throws IOException;
  }

  private QuietDisk() {}

  /**
   * Says whether clients' reads go to the disk too. A write then waits for it several times over,
   * so pieces go in small requests, which costs the processor more (journal/a-cold-cycle.md).
   */
  public static void setShared(boolean withClients) {
    shared = withClients;
  }

  public static boolean isShared() {
    return shared;
  }

  /** Returns how many of so many bytes the disk may be given at once. */
  static int requestBytes(int wanted) {
    return shared ? Math.min(wanted, SMALL_REQUEST_BYTES) : wanted;
  }

  /** Sends a file's unsynced data to the disk, once it is this caller's turn. */
  public static void sync(FileChannel file) throws IOException {
    inTurn(() -> {
      file.force(false);
      return file;
    });
  }

  /** Sends a piece straight to the disk, once it is this caller's turn. */
  public static void write(DirectFile file, ByteBuffer piece, long offset) throws IOException {
    inTurn(() -> {
      file.write(piece, offset);
      return file;
    });
  }

  /** Runs a piece once it is this caller's turn. */
  public static <T> T inTurn(Piece<T> piece) throws IOException {
    TURNS.acquireUninterruptibly();
    try {
      return piece.run();
    } finally {
      TURNS.release();
    }
  }
}
