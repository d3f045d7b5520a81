package io.anabranch.store.sst;

import io.anabranch.base.Bytes;
import io.anabranch.base.Caching;
import io.anabranch.model.row.KeyRange;
import io.anabranch.model.row.RowCursor;
import io.anabranch.store.StoreException;
import io.anabranch.store.rocks.Chunk;
import io.anabranch.store.rocks.Keys;
import io.anabranch.store.rocks.MemtableScan;
import io.anabranch.store.rocks.Scan;
import io.anabranch.store.rocks.Space;
import io.anabranch.store.rocks.Span;
import io.anabranch.store.rocks.View;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * Reads a view's range straight from its files, with the entries that are still in memory laid over
 * them. It may give up at any entry.
 */
final class LayeredScan implements Scan {
  /** A larger block holds a long value, which RocksDB can keep off the heap. */
  static final int MOST_BLOCK_BYTES = 64 << 10;

  /** Each look at where the deletions lie steps over all of them again. */
  private static final int MOST_DELETIONS_IN_A_ROW = 256;

  /** A look at the deletions costs about what reading so many entries directly saves. */
  private static final int ENTRIES_PER_LOOK = 8;

  private static final int DELETIONS_PER_ENTRY = 4;
  private static final int MOST_SAVED = 2048;

  private final View view;
  private final Space space;
  private final MemtableScan memory;
  private final MergeScan files;
  private final Span key = new Span();
  private final Span value = new Span();
  private Chunk chunk = new Chunk();

  /** The chunk's entries from {@code at} up to {@code clear} are known to come next. */
  private int at;

  private int clear;

  /** What it has lately gained on RocksDB's iterator, in entries. */
  private long saved = MOST_SAVED;

  private boolean filesEnded;
  private boolean memoryHasEntry;
  private boolean memoryMustStep = true;
  private boolean started;
  private boolean gaveUp;
  private Bytes resumeAt;

  LayeredScan(View view, View.Layers layers, Space space, KeyRange range) {
    this.view = view;
    this.space = space;
    memory = layers.memory();
    files =
        new MergeScan(
            file -> new BlockFile(Path.of(file.name()), Caching.CACHED, MOST_BLOCK_BYTES),
            layers.files(),
            space,
            range,
            view.sequence());
    resumeAt = range.from();
  }

  @Override
  public boolean next() {
    return at < clear ? takeFromFile() : refill();
  }

  @Override
  public boolean showReady(RowCursor.Reader reader) {
    Chunk entries = chunk;
    byte[] data = entries.data();
    int end = clear;
    int next = at;
    boolean more = true;
    for (; more && next < end; next++) {
      int from = entries.split(next);
      more = reader.read(data, from, entries.start(next + 1) - from);
    }
    if (next > at) {
      at = next - 1;
      takeFromFile();
    }
    return more;
  }

  /** Once there is no next entry, returns the key from which another scan must go on, if any. */
  @Nullable Bytes unreadFrom() {
    return gaveUp ? resumeAt : null;
  }

  private boolean takeFromFile() {
    chunk.key(at, key);
    chunk.value(at++, value);
    return true;
  }

  private boolean refill() {
    if (started) {
      resumeAt = Keys.after(key.copy());
    }
    started = true;
    if (memoryMustStep) {
      memoryHasEntry = memory.next();
      memoryMustStep = false;
    }
    try {
      return findNext();
    } catch (StoreException _) {
      // As a rule a compaction has replaced the file. If it is damaged, RocksDB will say so.
      gaveUp = true;
      return false;
    }
  }

  private boolean findNext() {
    while (true) {
      readChunkIfNeeded();
      int end = endBeforeMemory();
      if (end == at) {
        return memoryHasEntry && takeFromMemory();
      }
      if (saved < 0 || memory.deletionsPassed() > MOST_DELETIONS_IN_A_ROW) {
        gaveUp = true;
        return false;
      }
      clearUpTo(end);
      if (at < clear) {
        saved = Math.min(MOST_SAVED, saved + clear - at);
        return takeFromFile();
      }
    }
  }

  private void readChunkIfNeeded() {
    if (at == chunk.count() && !filesEnded) {
      Chunk next = files.next();
      // Fails if the store was closed, whose files' names may since stand for others.
      var _ = view.sequence();
      filesEnded = next == null;
      chunk = next == null ? new Chunk() : next;
      at = 0;
      clear = 0;
    }
  }

  /** Returns the chunk's first entry that is not below the one in memory. */
  private int endBeforeMemory() {
    int last = chunk.count() - 1;
    if (!memoryHasEntry || at > last || compareToMemory(last) < 0) {
      return chunk.count();
    }
    int end = at;
    while (compareToMemory(end) < 0) {
      end++;
    }
    return end;
  }

  private int compareToMemory(int entry) {
    return chunk.key(entry, key).compareTo(memory.key());
  }

  private boolean takeFromMemory() {
    if (at < chunk.count() && compareToMemory(at) == 0) {
      at++;
    }
    key.set(memory.key().array(), memory.key().from(), memory.key().length());
    value.set(memory.value().array(), memory.value().from(), memory.value().length());
    memoryMustStep = true;
    return true;
  }

  /**
   * Clears some of the entries before one, or passes over the first if it is deleted. Entries are
   * not deleted if as many deletions lie ahead after them as before.
   */
  private void clearUpTo(int end) {
    long ahead = memory.deletionsPassed();
    clear = end;
    while (ahead > 0 && deletionsAfter(clear - 1) < ahead) {
      if (clear == at + 1) {
        at += view.get(space, chunk.copyKey(at)) == null ? 1 : 0;
        return;
      }
      clear = (at + clear) >>> 1;
    }
  }

  private long deletionsAfter(int entry) {
    memoryHasEntry = memory.nextAfter(chunk.copyKey(entry));
    saved -= ENTRIES_PER_LOOK + memory.deletionsPassed() / DELETIONS_PER_ENTRY;
    return memory.deletionsPassed();
  }

  @Override
  public Span key() {
    return key;
  }

  @Override
  public Span value() {
    return value;
  }

  @Override
  public void close() {
    memory.close();
    files.close();
  }
}
