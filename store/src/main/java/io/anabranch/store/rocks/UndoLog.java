package io.anabranch.store.rocks;

import io.anabranch.base.Bytes;
import io.anabranch.base.Wire;
import io.anabranch.model.row.KeyRange;
import io.anabranch.store.StoreException;
import java.nio.file.Path;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a batch atomic when it is too large for the heap. Its writes reach RocksDB early, each
 * together with the value that it replaces, and a mark says that the batch is open. The batch's
 * last write removes the mark, so a store that is found with one takes the early writes back. For
 * the loop.
 */
public final class UndoLog {
  private static final Bytes MARK = Bytes.utf8("undo");
  private static final long PIECE_BYTES = 2 << 20;

  /** What a key held before an early write. */
  record Earlier(Space space, Bytes key, @Nullable Bytes value) {}

  private final Rocks rocks;
  private final Writes piece;
  private @Nullable Space records;
  private long nextRecord;

  /** Opens the log of a database, and takes back the batch that a crash left open. Blocks. */
  public UndoLog(Rocks rocks) {
    this.rocks = rocks;
    piece = new Writes(rocks);
    Bytes mark = rocks.get(Space.HEADER, MARK);
    records = mark == null ? null : Wire.decode(Space.class, mark);
    rollBack();
  }

  /** Returns whether a checkpoint was taken in the middle of a batch. Blocks. */
  public static boolean isOpenIn(Path checkpoint, Tuning tuning) {
    return Rocks.peek(checkpoint, tuning, Space.HEADER, MARK) != null;
  }

  public boolean isOpen() {
    return records != null;
  }

  /** Marks the batch as open, and keeps its records in an empty space. */
  public void open(Space empty) {
    records = empty;
    nextRecord = 0;
    rocks.viewGate().close();
    piece.set(Space.HEADER, MARK, Wire.encode(Space.class, empty));
  }

  /** Moves the writes to trees out of a batch, and returns how much write buffer they took. */
  public long spill(Writes batch) {
    Space log = Objects.requireNonNull(records, "no batch is open");
    AtomicLong written = new AtomicLong();
    batch.takeFromTrees((space, key, value) -> {
      Earlier earlier = new Earlier(space, key, rocks.get(space, key));
      piece.set(log, Keys.of(nextRecord++), Wire.encode(Earlier.class, earlier));
      piece.set(space, key, value);
      if (piece.treeBytes() >= PIECE_BYTES) {
        written.addAndGet(piece.commit());
      }
    });
    return written.get() + piece.commit();
  }

  /**
   * Commits the rest of a batch, and returns how much write buffer it took. The records are garbage
   * from then on.
   */
  public long commit(Writes batch) {
    if (records == null) {
      return batch.commit();
    }
    batch.set(Space.HEADER, MARK, null);
    long bytes = batch.commit();
    end();
    return bytes;
  }

  /** Takes back the early writes, if there are any. After a failure it may be called again. */
  public void rollBack() {
    Space log = records;
    if (log == null) {
      return;
    }
    piece.clear();
    try {
      restore(log);
    } catch (StoreException e) {
      rocks.viewGate().fail(e);
      throw e;
    }
    end();
  }

  /** Each record goes with its own effect, since the space is given out again. */
  private void restore(Space log) {
    try (View view = rocks.rawView();
        Scan scan = view.scan(log, KeyRange.ALL, SpaceScan.Order.REVERSE)) {
      while (scan.next()) {
        Span stored = scan.value();
        Earlier earlier =
            Wire.decode(Earlier.class, stored.array(), stored.from(), stored.length());
        piece.set(earlier.space(), earlier.key(), earlier.value());
        piece.set(log, scan.key().copy(), null);
        if (piece.treeBytes() >= PIECE_BYTES) {
          piece.commit();
        }
      }
    }
    piece.set(Space.HEADER, MARK, null);
    piece.commit();
  }

  private void end() {
    records = null;
    rocks.viewGate().open();
  }
}
