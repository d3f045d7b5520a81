package io.anabranch.raft.log;

import io.anabranch.base.Bytes;
import io.anabranch.base.Wire;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** The checksummed, versioned frame around a ballot or a segment's header. */
final class Frames {
  private static final int FORMAT = 1;
  private static final int HEADER_BYTES = 12;

  private Frames() {}

  /** Returns a block of the given size that holds the value. */
  static <T> ByteBuffer write(Class<T> type, T value, int blockBytes) {
    byte[] body = Wire.encode(type, value).array();
    var block =
        ByteBuffer.allocate(blockBytes).putInt(0).putInt(body.length).putInt(FORMAT).put(body);
    return block.putInt(0, checksum(block, Integer.BYTES, HEADER_BYTES + body.length)).clear();
  }

  /** Returns the value in a block, or null if the block is blank or damaged. */
  static <T> @Nullable T read(Class<T> type, ByteBuffer block) throws IOException {
    if (block.limit() < HEADER_BYTES) {
      return null;
    }
    int length = block.getInt(Integer.BYTES);
    if (length <= 0
        || length > block.limit() - HEADER_BYTES
        || block.getInt(0) != checksum(block, Integer.BYTES, HEADER_BYTES + length)) {
      return null;
    }
    int format = block.getInt(2 * Integer.BYTES);
    if (format != FORMAT) {
      throw new IOException(
          "the log has format " + format + ", and this release reads format " + FORMAT);
    }
    return Wire.decode(type, copy(block, HEADER_BYTES, length));
  }

  static int checksum(ByteBuffer buffer, int from, int to) {
    var checksum = new CRC32C();
    checksum.update(buffer.slice(from, to - from));
    return (int) checksum.getValue();
  }

  static Bytes copy(ByteBuffer buffer, int from, int length) {
    var bytes = new byte[length];
    buffer.get(from, bytes);
    return Bytes.wrap(bytes);
  }
}
