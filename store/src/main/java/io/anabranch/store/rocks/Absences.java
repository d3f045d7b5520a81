package io.anabranch.store.rocks;

import io.anabranch.base.Bytes;
import io.anabranch.model.row.KeyRange;
import java.util.Arrays;
import java.util.List;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.Status;

/**
 * Shows for many prefixes that no key starts with them, with one iterator. A seek answers for all
 * the prefixes below the key that it finds.
 */
final class Absences {
  /** A seek has no end of its own, so it would pass all that a large delete has left. */
  private static final int MOST_SKIPPED = 64;

  private Absences() {}

  /** Returns for how many of the first of some rising prefixes it has shown that. */
  static int count(Rocks rocks, Space space, List<Bytes> prefixes) {
    return rocks.call(db -> count(db, rocks, space, prefixes));
  }

  private static int count(RocksDB db, Rocks rocks, Space space, List<Bytes> prefixes)
      throws RocksDBException {
    try (var end = new Slice(space.upperBound(KeyRange.ALL));
        var options =
            new ReadOptions().setIterateUpperBound(end).setMaxSkippableInternalKeys(MOST_SKIPPED);
        RocksIterator keys = db.newIterator(rocks.families().handle(space.family()), options)) {
      byte[] next = {};
      for (int at = 0; at < prefixes.size(); at++) {
        byte[] prefix = space.stored(prefixes.get(at));
        if (Arrays.compareUnsigned(next, prefix) < 0) {
          keys.seek(prefix);
          if (!keys.isValid()) {
            return gaveUp(keys) ? at : prefixes.size();
          }
          next = keys.key();
        }
        if (next.length >= prefix.length
            && Arrays.equals(next, 0, prefix.length, prefix, 0, prefix.length)) {
          return at;
        }
      }
      return prefixes.size();
    }
  }

  private static boolean gaveUp(RocksIterator keys) throws RocksDBException {
    try {
      keys.status();
      return false;
    } catch (RocksDBException e) {
      if (e.getStatus() == null || e.getStatus().getCode() != Status.Code.Incomplete) {
        throw e;
      }
      return true;
    }
  }
}
