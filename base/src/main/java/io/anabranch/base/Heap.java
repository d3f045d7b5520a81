package io.anabranch.base;

/** What arrays really take of this process's heap. */
public final class Heap {
  private static final long PAGE_BYTES = 2 << 20;

  /**
   * ZGC gives an array whole pages of its own if it is longer than an eighth of a shared page,
   * whose size follows the heap's. So on the smallest node 513 KB take 2 MB.
   */
  private static final long MOST_SHARED_BYTES =
      Long.highestOneBit(Math.clamp(Runtime.getRuntime().maxMemory() / 32, PAGE_BYTES, 32 << 20))
          / 8;

  private static final int HEADER_BYTES = 16;

  private Heap() {}

  public static long ofArray(long bytes) {
    long whole = bytes + HEADER_BYTES;
    return whole <= MOST_SHARED_BYTES ? bytes : Math.ceilDiv(whole, PAGE_BYTES) * PAGE_BYTES;
  }
}
