package io.anabranch.gateway.frontend;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.primitives.Ints;
import org.jspecify.annotations.Nullable;

/**
 * Holds a plan until newer ones need its room. A short statement can have a large plan, so the
 * plans of all cached and prepared statements share one budget. Any thread may use it.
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

  private volatile @Nullable T plan;

  @Nullable T get() {
    return plan;
  }

  void set(T newer, long heapBytes) {
    plan = newer;
    ALL.put(this, Ints.saturatedCast(heapBytes));
  }
}
