package io.anabranch.base;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A growing buffer of varints and byte runs. Once it is large it goes on in pieces and refers to
 * long runs where they lie, so that encoding takes little more heap than its result.
 */
final class WireOutput {
  private static final int PIECE_BYTES = 1 << 20;
  private static final int LEAST_SHARED_BYTES = 256;

  private final List<Bytes> pieces = new ArrayList<>();
  private byte[] array = new byte[128];
  private int size;
  private int depth;

  private final Whole whole;

  /** What a buffer shares with those that were made by {@link #nested}. */
  private static final class Whole {
    private boolean appends = true;
    private int deepest;
    private @Nullable Appendix appendix;
  }

  WireOutput() {
    this(0, new Whole());
  }

  private WireOutput(int depth, Whole whole) {
    this.depth = depth;
    this.whole = whole;
  }

  /** Returns a buffer in which every {@link Appended} record stays in its place. */
  static WireOutput withoutAppendix() {
    var out = new WireOutput();
    out.whole.appends = false;
    return out;
  }

  boolean appends() {
    return whole.appends;
  }

  int deepest() {
    return whole.deepest;
  }

  /** Returns the records that the bytes so far refer to, if there are any. */
  @Nullable Appendix referred() {
    return whole.appendix;
  }

  /** Returns the appendix to add records to. */
  Appendix appendix() {
    if (whole.appendix == null) {
      whole.appendix = new Appendix();
    }
    return whole.appendix;
  }

  int length() {
    return Bytes.totalLength(pieces) + size;
  }

  void enter() {
    descend(1);
    depth++;
  }

  /** Checks that so many more levels of nesting could be decoded. */
  void descend(int levels) {
    whole.deepest = Math.max(whole.deepest, depth + levels);
    if (depth + levels > Codec.MAX_DEPTH) {
      throw new SqlException(
          SqlState.STATEMENT_TOO_COMPLEX,
          "expression is nested more than " + Codec.MAX_DEPTH + " levels deep");
    }
  }

  void leave() {
    depth--;
  }

  /** Returns an empty buffer that counts nesting from here. */
  WireOutput nested() {
    return new WireOutput(depth, whole);
  }

  void unsigned(long value) {
    reserve(10);
    while ((value & ~0x7fL) != 0) {
      array[size++] = (byte) (value | 0x80);
      value >>>= 7;
    }
    array[size++] = (byte) value;
  }

  void signed(long value) {
    unsigned((value << 1) ^ (value >> 63));
  }

  void fixed(long value, int width) {
    reserve(width);
    for (int i = 0; i < width; i++) {
      array[size++] = (byte) (value >>> (8 * i));
    }
  }

  void run(byte[] bytes) {
    unsigned(bytes.length);
    raw(bytes);
  }

  void raw(byte[] bytes) {
    if (bytes.length >= LEAST_SHARED_BYTES
        && (!pieces.isEmpty() || size + bytes.length > PIECE_BYTES)) {
      endPiece();
      pieces.add(Bytes.wrap(bytes));
      return;
    }
    reserve(bytes.length);
    System.arraycopy(bytes, 0, array, size, bytes.length);
    size += bytes.length;
  }

  byte[] toArray() {
    if (pieces.isEmpty()) {
      return size == array.length ? array : Arrays.copyOf(array, size);
    }
    ByteBuffer joined = ByteBuffer.allocate(Bytes.totalLength(toPieces()));
    pieces.forEach(piece -> joined.put(piece.array()));
    return joined.array();
  }

  List<Bytes> toPieces() {
    endPiece();
    return pieces;
  }

  private void endPiece() {
    if (size > 0) {
      pieces.add(Bytes.wrap(Arrays.copyOf(array, size)));
      size = 0;
    }
  }

  private void reserve(int more) {
    if (size >= PIECE_BYTES) {
      endPiece();
    }
    if (more > array.length - size) {
      array = Arrays.copyOf(array, Math.max(Math.addExact(size, more), array.length * 2));
    }
  }
}
