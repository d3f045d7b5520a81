package io.anabranch.store.rocks;

import io.anabranch.base.Bytes;
import io.anabranch.model.row.KeyRange;
import java.util.Arrays;
import org.rocksdb.SstFileMetaData;

/**
 * An SST file in some folder.
 *
 * @param first no key of it is lower, as RocksDB holds them
 * @param last nor higher
 * @param leastSequence no entry is older
 */
public record TableFile(String name, Bytes first, Bytes last, long leastSequence) {
  static TableFile of(String name, SstFileMetaData file) {
    return new TableFile(
        name, Bytes.wrap(file.smallestKey()), Bytes.wrap(file.largestKey()), file.smallestSeqno());
  }

  public boolean overlaps(Space space, KeyRange range) {
    return Arrays.compareUnsigned(last.array(), space.lowerBound(range)) >= 0
        && Arrays.compareUnsigned(first.array(), space.upperBound(range)) < 0;
  }
}
