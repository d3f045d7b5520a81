package io.anabranch.store.build;

import io.anabranch.base.Bytes;
import io.anabranch.model.row.KeyRange;
import io.anabranch.store.rocks.Space;
import io.anabranch.store.rocks.TableFile;
import io.anabranch.store.tree.Tally;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A finished SST file in a build's folder.
 *
 * @param marks keys at which a merge may be split, starting with the first
 * @param readerBytes a reader's largest block or copies of long keys, or null if not recorded
 * @param readBack what was found in it, once it has been read back
 */
record SortedFile(
    Output output,
    String name,
    Bytes last,
    List<Mark> marks,
    @Nullable Integer readerBytes,
    @Nullable Tally readBack) {
  /** A key, and the bytes from it to the next mark. */
  record Mark(Bytes key, long bytes) {}

  SortedFile withReadBack(@Nullable Tally found) {
    return new SortedFile(output, name, last, marks, readerBytes, found);
  }

  Bytes first() {
    return marks.getFirst().key();
  }

  /** Returns its space, in a family that is yet to be made. */
  Space space() {
    return new Space(Space.RECORDS_FAMILY, output.slot());
  }

  TableFile table() {
    Space space = space();
    return new TableFile(
        name, Bytes.wrap(space.stored(first())), Bytes.wrap(space.stored(last)), 0);
  }

  boolean overlaps(KeyRange range) {
    return last.compareTo(range.from()) >= 0
        && (range.to() == null || first().compareTo(range.to()) < 0);
  }
}
