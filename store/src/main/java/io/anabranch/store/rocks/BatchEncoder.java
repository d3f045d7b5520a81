package io.anabranch.store.rocks;

import io.anabranch.base.Bytes;
import io.anabranch.store.PackedEntries;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.rocksdb.WriteBatch;

/**
 * Lays out a write batch as RocksDB holds it, which is also how it logs one, so the layout is
 * fixed. Handing over a whole batch takes one native call, where each entry would take its own.
 */
final class BatchEncoder {
  private static final int COUNT_AT = Long.BYTES;
  private static final int HEADER_BYTES = COUNT_AT + Integer.BYTES;
  private static final byte DELETE_IN_FAMILY = 4;
  private static final byte PUT_IN_FAMILY = 5;
  private static final int MAX_FRAMING_BYTES = 1 + 3 * 5 + Space.PREFIX_BYTES;

  static final int USUAL_FRAMING_BYTES = 5 + Space.PREFIX_BYTES;
  private static final int MOST_FIRST_BYTES = 4 << 20;

  private ByteBuffer out;
  private int count;

  BatchEncoder(long expectedBytes) {
    int room = HEADER_BYTES + MAX_FRAMING_BYTES + (int) Math.min(expectedBytes, MOST_FIRST_BYTES);
    out = ByteBuffer.allocate(room).position(HEADER_BYTES);
  }

  /** Adds a put, or a delete for null. */
  void add(int familyId, long slot, Bytes key, @Nullable Bytes value) {
    reserve(MAX_FRAMING_BYTES + key.length() + (value == null ? 0 : value.length()));
    start(value == null ? DELETE_IN_FAMILY : PUT_IN_FAMILY, familyId, slot, key.length());
    out.put(key.array());
    if (value != null) {
      putVarint(value.length());
      out.put(value.array());
    }
  }

  void addAll(int familyId, long slot, PackedEntries entries) {

    entries.forEach((array, keyFrom, keyLength, valueFrom, valueLength) -> {
      reserve(MAX_FRAMING_BYTES + keyLength + valueLength);
      start(PUT_IN_FAMILY, familyId, slot, keyLength);
      out.put(array, keyFrom, keyLength);
      putVarint(valueLength);
      out.put(array, valueFrom, valueLength);
    });
  }

  void addAll(Writes.Encoded encoded) {
    reserve(encoded.records().length());
    out.put(encoded.records().array());
    count += encoded.count();
  }

  Writes.Encoded toEncoded() {
    return new Writes.Encoded(
        Bytes.wrap(Arrays.copyOfRange(out.array(), HEADER_BYTES, out.position())), count);
  }

  private void start(byte kind, int familyId, long slot, int keyLength) {
    out.put(kind);
    putVarint(familyId);
    putVarint(Space.PREFIX_BYTES + keyLength);
    out.putLong(slot);
    count++;
  }

  /** Returns the batch, which the caller closes. */
  WriteBatch finish() {
    out.putInt(COUNT_AT, Integer.reverseBytes(count));
    return new WriteBatch(Arrays.copyOf(out.array(), out.position()));
  }

  private void putVarint(int value) {
    int rest = value;
    for (; rest >= 0x80; rest >>>= 7) {
      out.put((byte) (rest | 0x80));
    }
    out.put((byte) rest);
  }

  private void reserve(int bytes) {
    if (out.remaining() < bytes) {
      out =
          ByteBuffer.allocate(Math.max(out.position() + bytes, 2 * out.capacity())).put(out.flip());
    }
  }
}
