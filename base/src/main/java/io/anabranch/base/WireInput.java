package io.anabranch.base;

import com.google.common.hash.HashCode;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Reads what {@link WireOutput} wrote, and trusts no length in it. */
final class WireInput {
  private final byte[] array;
  private int end;
  private int position;
  private int depth;
  private int references;
  private @Nullable Map<HashCode, WireInput> appendix;

  WireInput(byte[] array, int offset, int length) {
    Objects.checkFromIndexSize(offset, length, array.length);
    this.array = array;
    this.position = offset;
    this.end = offset + length;
  }

  void enter() {
    if (++depth > Codec.MAX_DEPTH) {
      throw new WireException("records are nested too deeply");
    }
  }

  void leave() {
    depth--;
  }

  long unsigned() {
    long value = 0;
    for (int shift = 0; shift < 64; shift += 7) {
      byte next = next();
      value |= (next & 0x7fL) << shift;
      if (next >= 0) {
        return value;
      }
    }
    throw new WireException("a number is too long");
  }

  long signed() {
    long value = unsigned();
    return (value >>> 1) ^ -(value & 1);
  }

  long signed(long least, long most) {
    long value = signed();
    if (value < least || value > most) {
      throw new WireException("a number is out of range");
    }
    return value;
  }

  boolean flag() {
    return next() != 0;
  }

  long fixed(int width) {
    long value = 0;
    for (int i = 0; i < width; i++) {
      value |= (next() & 0xffL) << (8 * i);
    }
    return value;
  }

  /** Reads a count of items. Each takes at least a byte, which bounds what a count can allocate. */
  int count() {
    long count = unsigned();
    require(count);
    return (int) count;
  }

  byte[] run() {
    int length = count();
    position += length;
    return Arrays.copyOfRange(array, position - length, position);
  }

  String text() {
    int length = count();
    position += length;
    return new String(array, position - length, length, StandardCharsets.UTF_8);
  }

  int position() {
    return position;
  }

  /** Returns a hash of the bytes that were read since a position. */
  HashCode hashSince(int start) {
    return SharedValues.HASH.hashBytes(array, start, position - start);
  }

  /** Returns a copy of the bytes that were read since a position. */
  Bytes bytesSince(int start) {
    return Bytes.wrap(Arrays.copyOfRange(array, start, position));
  }

  /** Moves past some bytes if they come next, and returns whether they did. */
  boolean skipIfNext(Bytes expected) {
    byte[] bytes = expected.array();
    boolean next =
        bytes.length <= end - position
            && Arrays.equals(array, position, position + bytes.length, bytes, 0, bytes.length);
    if (next) {
      position += bytes.length;
    }
    return next;
  }

  /** Reads a run as an input of its own, without a copy. */
  WireInput slice() {
    int length = count();
    position += length;
    return new WireInput(array, position - length, length);
  }

  /** Ends this input so many bytes sooner, and returns those. */
  WireInput cutEnd(long length) {
    require(length);
    end -= (int) length;
    return new WireInput(array, end, (int) length);
  }

  /** Reads the hash of a record in the {@link Appendix}. */
  HashCode reference() {
    require(Appendix.HASH_BYTES);
    position += Appendix.HASH_BYTES;
    return HashCode.fromBytes(bytesSince(position - Appendix.HASH_BYTES).array());
  }

  /** Returns an input for a record in the {@link Appendix}, which counts nesting from here. */
  WireInput appended(HashCode hash) {
    noteReference();
    WireInput record = Objects.requireNonNull(appendix).get(hash);
    if (record == null) {
      throw new WireException("a record is missing from the appendix");
    }
    var in = new WireInput(array, record.position, record.end - record.position);
    in.depth = depth;
    in.appendix = appendix;
    return in;
  }

  /** Only a reference shows that the input ends in an {@link Appendix}. */
  void noteReference() {
    references++;
    if (appendix == null) {
      appendix = Appendix.cutFrom(this);
    }
  }

  int references() {
    return references;
  }

  boolean isAtEnd() {
    return position == end;
  }

  void requireEnd() {
    if (!isAtEnd()) {
      throw new WireException((end - position) + " bytes are left over");
    }
  }

  private void require(long length) {
    if (length < 0 || length > end - position) {
      throw new WireException("a length runs past the end");
    }
  }

  private byte next() {
    if (position == end) {
      throw new WireException("the bytes end too early");
    }
    return array[position++];
  }
}
