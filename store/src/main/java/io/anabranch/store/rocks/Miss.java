package io.anabranch.store.rocks;

import io.anabranch.base.Bytes;
import io.anabranch.model.row.KeyRange;

/** Ends work that may read only {@linkplain LoopReads#fromMemory from memory}, and cannot. */
public final class Miss extends RuntimeException {
  /** A read to repeat elsewhere. Its keys are as RocksDB holds them. */
  public sealed interface Read {
    long family();
  }

  record Lookup(long family, Bytes key) implements Read {}

  /** The start of a scan, or the step after its first key. */
  record Seek(long family, Bytes from, Bytes to, SpaceScan.Order order) implements Read {
    static Seek of(Space space, KeyRange range, SpaceScan.Order order) {
      return new Seek(
          space.family(),
          Bytes.wrap(space.lowerBound(range)),
          Bytes.wrap(space.upperBound(range)),
          order);
    }

    /** Returns the rest of the scan, from a key that it has reached. */
    Seek restFrom(Bytes key) {
      return order == SpaceScan.Order.REVERSE
          ? new Seek(family, from, Keys.after(key), order)
          : new Seek(family, key, to, order);
    }
  }

  private final transient Read read;

  Miss(Read read) {
    super(null, null, false, false);
    this.read = read;
  }

  /** Returns what stands for a lookup that has not been tried. */
  public static Miss of(Space space, Bytes key) {
    return new Miss(new Lookup(space.family(), Bytes.wrap(space.stored(key))));
  }

  Read read() {
    return read;
  }
}
