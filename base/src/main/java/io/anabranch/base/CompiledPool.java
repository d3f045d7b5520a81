package io.anabranch.base;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the heap that many caches take together, for what can be compiled again. A limit for each
 * cache would multiply by the shards of a node, and no limit by its branches too.
 *
 * <p>The oldest entry goes first, even if it is in use, so that a hit takes no lock and writes
 * nothing that other shards read.
 */
public final class CompiledPool {
  /** The pool of all shards of this process. */
  public static final CompiledPool PROCESS =
      new CompiledPool(Runtime.getRuntime().maxMemory() / 16);

  private record Entry(Cache<?, ?> cache, Object key) {}

  private final long mostBytes;

  private final SequencedMap<Entry, Long> weights = new LinkedHashMap<>();

  private long bytes;

  CompiledPool(long mostBytes) {
    this.mostBytes = mostBytes;
  }

  public <K, V> Cache<K, V> newCache() {
    return new Cache<>();
  }

  /** One owner's values. Nobody else gets them, so they need not be safe for several threads. */
  public final class Cache<K, V> {
    private final Map<K, V> values = new ConcurrentHashMap<>();

    private Cache() {}

    public @Nullable V get(K key) {
      return values.get(key);
    }

    /** Keeps a value that holds about so much heap, unless it would push out most others. */
    public void put(K key, V value, long heapBytes) {
      synchronized (CompiledPool.this) {
        remove(key);
        if (heapBytes <= mostBytes / 2) {
          values.put(key, value);
          weights.put(new Entry(this, key), heapBytes);
          bytes += heapBytes;
        }
        while (bytes > mostBytes) {
          drop(weights.firstEntry().getKey());
        }
      }
    }

    public boolean isEmpty() {
      return values.isEmpty();
    }

    public void removeIf(Predicate<V> gone) {
      values.forEach((key, value) -> {
        if (gone.test(value)) {
          remove(key);
        }
      });
    }

    public void remove(K key) {
      if (values.containsKey(key)) {
        drop(new Entry(this, key));
      }
    }

    /** Gives the room back now. What an owner leaves behind stays until it is the oldest. */
    public void clear() {
      values.keySet().forEach(this::remove);
    }
  }

  private synchronized void drop(Entry entry) {
    Long weight = weights.remove(entry);
    if (weight != null) {
      bytes -= weight;
      entry.cache().values.remove(entry.key());
    }
  }
}
