package io.anabranch.gateway.frontend;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.primitives.Ints;
import io.anabranch.protocol.DatabaseId;
import java.util.Collections;
import java.util.Set;
import java.util.WeakHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Holds a plan until newer ones need its room, or its database has one on a newer schema. A short
 * statement can have a large plan, so the plans of all cached and prepared statements share one
 * budget. Any thread may use it.
 */
final class KeptPlan<T> {
  private static final Cache<KeptPlan<?>, Integer> ALL =
      CacheBuilder.newBuilder()
          .weakKeys()
          .concurrencyLevel(1)
          .maximumWeight(Runtime.getRuntime().maxMemory() / 16)
          .<KeptPlan<?>, Integer>weigher((_, bytes) -> bytes)
          .removalListener(removal -> {
            KeptPlan<?> kept = removal.getKey();
            if (kept != null && removal.wasEvicted()) {
              kept.plan = null;
            }
          })
          .build();

  /** The plans of one version of a schema. They keep it alive, and their weights leave it out. */
  private record Generation(long version, Set<KeptPlan<?>> plans) {}

  private static final Cache<DatabaseId, Generation> NEWEST =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .maximumSize(1024)
          .<DatabaseId, Generation>removalListener(removal -> {
            Generation old = removal.getValue();
            if (old != null) {
              old.plans().forEach(kept -> kept.plan = null);
              ALL.invalidateAll(old.plans());
            }
          })
          .build();

  private volatile @Nullable T plan;

  @Nullable T get() {
    return plan;
  }

  void set(T newer, long heapBytes, DatabaseId database, long schemaVersion) {
    synchronized (NEWEST) {
      Generation newest = NEWEST.getIfPresent(database);
      if (newest == null || newest.version() < schemaVersion) {
        newest = new Generation(schemaVersion, Collections.newSetFromMap(new WeakHashMap<>()));
        NEWEST.put(database, newest);
      }
      // One that was made on an older version goes with these.
      newest.plans().add(this);
      plan = newer;
      ALL.put(this, Ints.saturatedCast(heapBytes));
    }
  }
}
