package io.anabranch.store.sst;

import io.anabranch.base.Bytes;
import io.anabranch.store.StoreException;
import io.anabranch.store.rocks.Space;
import io.anabranch.store.rocks.Span;
import io.anabranch.store.rocks.TableFile;
import java.util.Arrays;

/**
 * Reads one key range of one table. For each key it stops at the newest version up to a sequence
 * number, which may be a deletion.
 */
final class TableCursor implements AutoCloseable {
  private final BlockFile file;
  private final BlockReader partitions = new BlockReader();
  private final BlockReader blocks = new BlockReader();
  private final BlockReader entries = new BlockReader();
  private final byte[] from;
  private final byte[] to;
  private final long leastSequence;
  private final long mostSequence;
  private int indexTagBytes;
  private boolean opened;

  /** Whether the block may hold keys outside the range, which only the first and last do. */
  private boolean atEdge;

  private boolean pastFirstBlock;
  private boolean keyTaken;
  private boolean ended;

  TableCursor(BlockFile file, TableFile table, byte[] from, byte[] to, long mostSequence) {
    this.from = from;
    this.to = to;
    this.mostSequence = mostSequence;
    leastSequence = table.leastSequence();
    this.file = file;
  }

  /** Adds the entries of the next block, or returns false if there is none. */
  boolean fill(Versions into) {
    if (ended || !nextBlock()) {
      return false;
    }
    while (entries.hasNext() && !ended) {
      entries.next();
      keyTaken &= entries.repeated();
      if (!keyTaken && (!atEdge || isInRange())) {
        take(into);
      }
    }
    return true;
  }

  private boolean isInRange() {
    ended = compare(entries, Format.TAG_BYTES, to) >= 0;
    return !ended && compare(entries, Format.TAG_BYTES, from) >= 0;
  }

  private void take(Versions into) {
    long tag = entries.tag();
    // The entries of an ingested file say zero, and have the number that the file was given.
    long sequence = Math.max(tag >>> Byte.SIZE, leastSequence);
    if (sequence <= mostSequence) {
      keyTaken = true;
      entries.copy(Space.PREFIX_BYTES, Format.TAG_BYTES, into.entries());
      into.markLast(sequence, isDeletion(tag));
    }
  }

  /** An index entry's key is at or above every key of its block, and below those of the next. */
  private boolean nextBlock() {
    while (blocks.hasNext() || nextPartition()) {
      Format.Handle block = blocks.nextHandle();
      if (compare(blocks, indexTagBytes, from) >= 0) {
        atEdge = !pastFirstBlock || compare(blocks, indexTagBytes, to) >= 0;
        pastFirstBlock = true;
        if (entries.load(file, block).hasNext()) {
          return true;
        }
      }
    }
    return false;
  }

  private boolean nextPartition() {
    if (!opened) {
      opened = true;
      BlockFile.Contents contents = file.contents();
      indexTagBytes = contents.indexKeysTagged() ? Format.TAG_BYTES : 0;
      if (contents.deletedRanges() != null) {
        refuseDeletedRanges(contents.deletedRanges());
      }
      partitions.load(file, contents.index());
    }
    while (partitions.hasNext()) {
      Format.Handle partition = partitions.nextHandle();
      if (compare(partitions, indexTagBytes, from) >= 0 && blocks.load(file, partition).hasNext()) {
        return true;
      }
    }
    return false;
  }

  /** Only unused spaces are deleted by range. Read without its deletion, a row would come back. */
  private void refuseDeletedRanges(Format.Handle block) {
    for (BlockReader ranges = new BlockReader().load(file, block); ranges.hasNext(); ) {
      ranges.next();
      if (ranges.tag() >>> Byte.SIZE <= mostSequence
          && compare(ranges, Format.TAG_BYTES, to) < 0
          && ranges.value(new Span()).compareTo(Span.of(Bytes.wrap(from))) > 0) {
        throw file.damaged("deletes a range of the keys that are being read");
      }
    }
  }

  private static int compare(BlockReader entry, int tagBytes, byte[] bound) {
    return Arrays.compareUnsigned(
        entry.key(), 0, entry.keyLength() - tagBytes, bound, 0, bound.length);
  }

  private boolean isDeletion(long tag) {
    int kind = (int) tag & 0xff;
    if (kind > Format.VALUE) {
      throw unknownKind(kind);
    }
    return kind == Format.DELETION;
  }

  private StoreException unknownKind(int kind) {
    return file.damaged("has an entry of the unknown kind " + kind);
  }

  @Override
  public void close() {
    file.close();
  }
}
