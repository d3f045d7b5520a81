package io.anabranch.shard.state;

import com.google.common.hash.Hashing;
import io.anabranch.base.Bytes;
import io.anabranch.model.row.RowChange;
import io.anabranch.model.schema.TableId;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.shard.query.MemoryAccount;
import io.anabranch.shard.staging.Section;
import io.anabranch.shard.staging.StagedWrites;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;

/**
 * Which rows have been written since the versions that are kept. Comparing values would miss an
 * update that changed nothing, or was undone by the next. It errs only towards a write: for a large
 * commit it knows just the range of keys, and it forgets what it has no memory for.
 */
public final class RecentWrites {
  private static final int PAGE_ENTRIES = 4096;
  private static final long PAGE_BYTES = (long) PAGE_ENTRIES * Long.BYTES;

  /** It keeps so many pages in any case, and more while heap is spare. */
  private static final int ASSURED_PAGES = 16;

  /** An entry is a row's hash above these bits, and in them its stamp over its page's base. */
  private static final long STAMP_BITS = 0xFFFF;

  private sealed interface Page {
    long lastStamp();
  }

  private record LargeCommit(long lastStamp, StagedWrites writes) implements Page {}

  private static final class Rows implements Page {
    private final long[] entries = new long[PAGE_ENTRIES];
    private final long base;
    private int count;
    private long lastStamp;
    private boolean sorted;

    /** A commit that was prepared may conclude with a lower stamp than those before it. */
    Rows(long firstStamp) {
      base = firstStamp - STAMP_BITS / 2;
    }

    @Override
    public long lastStamp() {
      return lastStamp;
    }

    boolean add(long hash, long stamp) {
      if (count == PAGE_ENTRIES || stamp - base > STAMP_BITS) {
        return false;
      }
      entries[count++] = hash | Math.max(stamp - base, 0);
      lastStamp = Math.max(lastStamp, stamp);
      return true;
    }

    /** Writes only append, so a page is sorted if somebody searches it once it is full. */
    boolean hasAfter(long hash, long stamp) {
      if (count == PAGE_ENTRIES && !sorted) {
        Arrays.sort(entries);
        sorted = true;
      }
      long least = hash + Math.max(stamp + 1 - base, 0);
      int found = sorted ? Arrays.binarySearch(entries, least) : 0;
      int from = found < 0 ? ~found : found;
      return Arrays.stream(entries, from, sorted ? Math.min(from + 1, count) : count)
          .anyMatch(entry -> entry >= least && entry <= (hash | STAMP_BITS));
    }
  }

  private final Deque<Page> pages = new ArrayDeque<>();
  private final MemoryAccount spare = new MemoryAccount();
  private long lastForgottenStamp = Long.MIN_VALUE;

  /** Returns whether a commit above the stamp of a kept version may have written the key. */
  public boolean mayInclude(long stamp, DatabaseId database, TableId table, Bytes key) {
    long hash = hash(database, table, key);
    return stamp < lastForgottenStamp
        || pages.stream()
            .filter(page -> page.lastStamp() > stamp)
            .anyMatch(page ->
                switch (page) {
                  case Rows rows -> rows.hasAfter(hash, stamp);
                  case LargeCommit(long _, StagedWrites writes) ->
                      writes.database().equals(database)
                          && writes.mayHold(Section.rows(table), key);
                });
  }

  void add(long stamp, DatabaseId database, List<RowChange> changes) {
    for (RowChange change : changes) {
      long hash = hash(database, change.table(), change.key());
      while (!(pages.peekLast() instanceof Rows last && last.add(hash, stamp))) {
        append(new Rows(stamp));
      }
    }
  }

  void add(long stamp, StagedWrites writes) {
    append(new LargeCommit(stamp, writes));
  }

  /** Forgets the writes that every kept version shows. */
  void forgetThrough(long stamp) {
    while (!pages.isEmpty() && pages.getFirst().lastStamp() <= stamp) {
      pages.removeFirst();
    }
    spare.close();
    fit();
  }

  private void append(Page page) {
    pages.add(page);
    fit();
  }

  private void fit() {
    while ((pages.size() - ASSURED_PAGES) * PAGE_BYTES > spare.used()) {
      if (!spare.addIfSpare(PAGE_BYTES)) {
        lastForgottenStamp = Math.max(lastForgottenStamp, pages.removeFirst().lastStamp());
      }
    }
  }

  private static long hash(DatabaseId database, TableId table, Bytes key) {
    long ofTable =
        (((long) database.hashCode() << Integer.SIZE) + table.hashCode()) * 0x9E3779B97F4A7C15L;
    return (Hashing.farmHashFingerprint64().hashBytes(key.array()).asLong() + ofTable)
        & ~STAMP_BITS;
  }
}
