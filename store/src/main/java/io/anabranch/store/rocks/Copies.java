package io.anabranch.store.rocks;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Copies the few bytes of a key, for which the library's routine costs more than the bytes do. */
public final class Copies {
  private static final int SHORT_BYTES = 2 * Long.BYTES;
  private static final VarHandle WORD =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());

  private Copies() {}

  /** Copies to the end of what an array holds. The bytes that follow may be overwritten. */
  public static void append(byte[] source, int from, byte[] target, int to, int length) {
    if (length <= SHORT_BYTES
        && from <= source.length - SHORT_BYTES
        && to <= target.length - SHORT_BYTES) {
      WORD.set(target, to, (long) WORD.get(source, from));
      WORD.set(target, to + Long.BYTES, (long) WORD.get(source, from + Long.BYTES));
    } else {
      System.arraycopy(source, from, target, to, length);
    }
  }
}
