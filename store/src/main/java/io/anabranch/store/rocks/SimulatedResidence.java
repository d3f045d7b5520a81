package io.anabranch.store.rocks;

import com.google.common.collect.EvictingQueue;
import java.util.Queue;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Pretends that memory holds only the last few reads of trees, so that a simulation's small tables
 * miss as a large one would, and also lose what has just been fetched.
 */
public final class SimulatedResidence implements Residence {
  private final Queue<Miss.Read> held;

  public SimulatedResidence(int reads) {
    held = EvictingQueue.create(reads);
  }

  @Override
  public boolean isCold() {
    return true;
  }

  @Override
  public <T> T watch(Miss.Read what, Supplier<T> read, @Nullable Runnable waited) {
    if (lacks(what)) {
      hold(what);
      if (waited != null) {
        waited.run();
      }
    }
    return read.get();
  }

  private synchronized void hold(Miss.Read read) {
    held.add(read);
  }

  @Override
  public synchronized boolean lacks(Miss.Read read) {
    return read.family() >= Space.SHARED_FAMILY && !held.contains(read);
  }

  @Override
  public boolean asksCache() {
    return false;
  }
}
