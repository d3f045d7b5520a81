package io.anabranch.store.sst;

/** A position in an array, from which RocksDB's varints are read. */
final class Decoder {
  private byte[] array = {};
  private int position;

  Decoder at(byte[] array, int position) {
    this.array = array;
    this.position = position;
    return this;
  }

  byte[] array() {
    return array;
  }

  int position() {
    return position;
  }

  void moveTo(int newPosition) {
    position = newPosition;
  }

  /** Returns where the skipped bytes start. */
  int skip(int count) {
    position += count;
    return position - count;
  }

  long varint() {
    byte first = array[position++];
    return first >= 0 ? first : longVarint(first);
  }

  private long longVarint(byte first) {
    long value = first & 0x7f;
    for (int shift = 7; array[position - 1] < 0; shift += 7) {
      value |= (array[position++] & 0x7fL) << shift;
    }
    return value;
  }
}
