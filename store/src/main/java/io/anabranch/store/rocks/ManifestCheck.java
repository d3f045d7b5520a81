package io.anabranch.store.rocks;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Checks the kind of each record in a manifest. One flipped bit makes it a kind that only recycled
 * logs have, and RocksDB then reads that record again for ever. Other damage it finds by itself.
 */
final class ManifestCheck {
  private static final int BLOCK_BYTES = 32 << 10;
  private static final int LENGTH_AT = 4;
  private static final int KIND_AT = 6;
  private static final int HEADER_BYTES = 7;

  /** The kinds are padding, a whole record, and the first, middle and last parts of one. */
  private static final int HIGHEST_KIND = 4;

  private ManifestCheck() {}

  /** Blocks. */
  static void verify(Path manifest) throws IOException {
    try (InputStream in = Files.newInputStream(manifest)) {
      for (byte[] block = Failures.read(manifest, () -> in.readNBytes(BLOCK_BYTES));
          block.length > 0;
          block = Failures.read(manifest, () -> in.readNBytes(BLOCK_BYTES))) {
        if (!hasKnownKinds(ByteBuffer.wrap(block).order(ByteOrder.LITTLE_ENDIAN))) {
          throw Failures.damaged(manifest + " has a record of an unknown kind");
        }
      }
    }
  }

  private static boolean hasKnownKinds(ByteBuffer block) {
    int at = 0;
    // What follows zeros may be the rest of a torn write, which RocksDB passes over.
    while (at + HEADER_BYTES <= block.limit() && block.get(at + KIND_AT) != 0) {
      if (Byte.toUnsignedInt(block.get(at + KIND_AT)) > HIGHEST_KIND) {
        return false;
      }
      at += HEADER_BYTES + Short.toUnsignedInt(block.getShort(at + LENGTH_AT));
    }
    return true;
  }
}
