package io.anabranch.store.sst;

import net.jpountz.lz4.LZ4JNIFastResetCompressor;

/**
 * Packs a table's blocks of entries as LZ4. Now and then it tries which fields repeat, and uses the
 * {@link FieldPacker} for as long as that comes close to the library (journal/quick-packing.md).
 */
final class Packer implements AutoCloseable {
  /** Looking for a match at every other byte takes a fifth less time, for 3% more bytes. */
  private static final int ACCELERATION = 2;

  private static final int BLOCKS_BETWEEN_TRIALS = 512;
  private static final int MOST_FIELDS = 24;
  private static final int LEAST_BYTES_SAVED_BY_A_LOOK = 4;

  /** How much larger than the library's a block may be, for a third of its time. */
  private static final double MOST_GROWTH = 1.25;

  /** The library is as quick on shorter entries, such as most of an index. */
  private static final int LEAST_ENTRY_BYTES = 48;

  private static final int BY_LIBRARY = -1;

  private final LZ4JNIFastResetCompressor library = Format.LZ4.fastResetCompressor(ACCELERATION);
  private final FieldPacker quick = new FieldPacker();
  private int fields = BY_LIBRARY;
  private int untilTrial;

  /** Appends a finished block, packed. */
  void pack(BlockWriter block, Encoder out) {
    Encoder in = block.bytes();
    int room = library.maxCompressedLength(in.length());
    out.reserve(room + FieldPacker.SLACK_BYTES);
    int at = out.length();
    boolean fits =
        in.length() <= FieldPacker.MOST_BYTES && in.length() >= block.entries() * LEAST_ENTRY_BYTES;
    if (fits && untilTrial-- == 0) {
      untilTrial = BLOCKS_BETWEEN_TRIALS;
      fields = choose(block, out.array(), at, room);
    }
    out.length(
        fits && fields != BY_LIBRARY
            ? quick.pack(block, fields, out.array(), at)
            : at + library.compress(in.array(), 0, in.length(), out.array(), at, room));
  }

  private int choose(BlockWriter block, byte[] out, int at, int room) {
    int chosen = 0;
    int least = quick.pack(block, chosen, out, at) - at;
    for (int field = 0; field < MOST_FIELDS; field++) {
      int size = quick.pack(block, chosen | 1 << field, out, at) - at;
      if (least - size >= block.entries() * LEAST_BYTES_SAVED_BY_A_LOOK) {
        chosen |= 1 << field;
        least = size;
      }
    }
    Encoder in = block.bytes();
    return least <= MOST_GROWTH * library.compress(in.array(), 0, in.length(), out, at, room)
        ? chosen
        : BY_LIBRARY;
  }

  @Override
  public void close() {
    library.close();
  }
}
