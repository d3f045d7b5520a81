package io.anabranch.shard.query;

import com.google.common.collect.MapMaker;
import com.google.common.util.concurrent.Runnables;
import io.anabranch.base.Bytes;
import io.anabranch.base.Heap;
import io.anabranch.model.expr.Frame;
import io.anabranch.model.type.ArrayValue;
import io.anabranch.model.type.Type;
import io.anabranch.protocol.sql.StatementRequests.Statement;
import io.anabranch.protocol.sql.Tuple;
import java.util.AbstractList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * A statement's parameters, if they are long. It may be open on dozens of a node's shards, so they
 * are decoded once, and counted once for as long as any of those holds them.
 */
public final class LongParameters extends AbstractList<@Nullable Object> {
  /** By identity, since equal statements share their bytes. */
  private static final Map<Bytes, LongParameters> DECODED =
      new MapMaker().weakKeys().weakValues().makeMap();

  private final List<Type> types;
  private final List<@Nullable Object> values;
  private final long heapBytes;
  private final MemoryAccount memory = new MemoryAccount();
  private int holders;

  private LongParameters(Tuple encoded, List<Type> types) {
    this.types = types;
    this.values = encoded.decode(types);
    long arrays =
        values.stream()
            .mapToLong(value -> value instanceof ArrayValue array ? array.heapBytes() : 0)
            .sum();
    long bytes = Heap.ofArray(encoded.row().length());
    this.heapBytes = bytes + Math.max(bytes, arrays);
  }

  /** Decodes parameters of any length. */
  static List<@Nullable Object> decode(Tuple encoded, List<Type> types) {
    if (encoded.row().length() < Statement.SHARED_BYTES) {
      return encoded.decode(types);
    }
    // The other shards wait, so that they do not all make a copy at once.
    synchronized (encoded.row()) {
      LongParameters known = DECODED.get(encoded.row());
      if (known == null || !known.types.equals(types)) {
        known = new LongParameters(encoded, types);
        DECODED.put(encoded.row(), known);
      }
      return known;
    }
  }

  /**
   * Counts a frame's parameters, or fails with 53200. Returns what ends that, and may run twice.
   */
  public static Runnable holdFor(Frame frame) {
    if (!(frame.parameters() instanceof LongParameters parameters)) {
      return Runnables.doNothing();
    }
    parameters.hold();
    var released = new AtomicBoolean();
    return () -> {
      if (!released.getAndSet(true)) {
        parameters.release();
      }
    };
  }

  private synchronized void hold() {
    if (holders == 0) {
      memory.add(heapBytes);
    }
    holders++;
  }

  private synchronized void release() {
    if (--holders == 0) {
      memory.close();
    }
  }

  @Override
  public @Nullable Object get(int index) {
    return values.get(index);
  }

  @Override
  public int size() {
    return values.size();
  }
}
