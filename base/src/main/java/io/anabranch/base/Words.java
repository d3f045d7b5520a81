package io.anabranch.base;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Moves bytes eight at a time, since no branch predicts the end of a loop over a few. */
public final class Words {
  /** How many bytes a {@link #copy} may write, however few it is asked for. */
  public static final int SLACK_BYTES = 32;

  private static final VarHandle WORD =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private Words() {}

  /** Returns eight bytes, of which the first is the least significant. */
  public static long get(byte[] bytes, int at) {
    return (long) WORD.get(bytes, at);
  }

  public static void set(byte[] bytes, int at, long word) {
    WORD.set(bytes, at, word);
  }

  /** Copies some bytes to a place that has {@link #SLACK_BYTES} of room, which it may spoil. */
  public static void copy(byte[] source, int from, byte[] target, int at, int count) {
    if (count > SLACK_BYTES || from > source.length - SLACK_BYTES) {
      System.arraycopy(source, from, target, at, count);
      return;
    }
    long first = get(source, from);
    long second = get(source, from + 8);
    if (count > 16) {
      long third = get(source, from + 16);
      set(target, at + 24, get(source, from + 24));
      set(target, at + 16, third);
    }
    set(target, at, first);
    set(target, at + 8, second);
  }
}
