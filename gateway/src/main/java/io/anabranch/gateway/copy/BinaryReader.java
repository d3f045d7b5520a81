package io.anabranch.gateway.copy;

import io.anabranch.base.Bytes;
import io.anabranch.gateway.limits.Limits;
import io.anabranch.query.run.MemoryBudget;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Optional;
import java.util.function.Supplier;

/** Reads COPY's binary format. */
final class BinaryReader extends RecordReader {
  static final Bytes SIGNATURE =
      Bytes.wrap("PGCOPY\n\377\r\n\0".getBytes(StandardCharsets.ISO_8859_1));
  private static final int CRITICAL_FLAGS = 0xffff0000;

  private boolean started;

  BinaryReader(Supplier<Optional<ByteBuffer>> chunks, MemoryBudget.Account memory) {
    super(chunks, memory);
  }

  @Override
  boolean next() {
    if (!started) {
      readHeader();
      started = true;
    }
    line++;
    if (!available(1)) {
      return false;
    }
    require(2);
    int count = ByteBuffer.wrap(buffer).getShort(position);
    if (count == -1) {
      position += 2;
      if (available(1)) {
        throw malformed("received copy data after EOF marker");
      }
      return false;
    }
    // The first pass may move the buffer, so only the second can note where the fields are.
    int length = 2;
    for (int field = 0; field < count; field++) {
      length += 4 + Math.max(0, fieldLength(length));
    }
    require(length);
    clearFields();
    position += 2;
    for (int field = 0; field < count; field++) {
      int size = fieldLength(0);
      position += 4;
      if (size == -1) {
        addNull();
      } else {
        addField(position, position + size);
        position += size;
      }
    }
    return true;
  }

  private void readHeader() {
    byte[] signature = SIGNATURE.array();
    if (!available(signature.length + 8)
        || !Arrays.equals(
            buffer, position, position + signature.length, signature, 0, signature.length)) {
      throw malformed("COPY file signature not recognized");
    }
    position += signature.length;
    if ((ByteBuffer.wrap(buffer).getInt(position) & CRITICAL_FLAGS) != 0) {
      throw malformed("unrecognized critical flags in COPY file header");
    }
    int length = 8 + Math.max(0, fieldLength(4));
    require(length);
    position += length;
  }

  private int fieldLength(int offset) {
    require(offset + 4);
    int length = ByteBuffer.wrap(buffer).getInt(position + offset);
    if (length < -1 || length > Limits.MESSAGE_BYTES) {
      throw malformed("invalid field size");
    }
    return length;
  }

  private void require(int length) {
    if (!available(length)) {
      throw malformed("unexpected EOF in COPY data");
    }
  }
}
