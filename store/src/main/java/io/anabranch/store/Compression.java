package io.anabranch.store;

import net.jpountz.lz4.LZ4Factory;

/** Forecasts what the store's files make of some bytes. */
public final class Compression {
  private Compression() {}

  /** Returns about how much disk they would take. */
  public static int sizeOf(byte[] bytes) {
    return LZ4Factory.safeInstance().fastCompressor().compress(bytes).length;
  }
}
