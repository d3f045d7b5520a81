package io.anabranch.store;

import io.anabranch.base.Loop;
import io.anabranch.store.rocks.Rocks;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The shard's loop, for the store's own background steps. They are dropped once the store closes,
 * and a failing disk does not stop the process from here: the shard meets the same failure in its
 * next batch.
 */
record StoreLoop(Loop loop, Rocks rocks) implements Loop {
  private static final Logger LOG = LoggerFactory.getLogger(StoreLoop.class);

  @Override
  public void execute(Runnable task) {
    loop.execute(() -> run(task));
  }

  @Override
  public Timer schedule(Duration delay, Runnable task) {
    return loop.schedule(delay, () -> run(task));
  }

  private void run(Runnable task) {
    try {
      rocks.ifOpen(task);
    } catch (StoreException e) {
      LOG.error("The store could not write", e);
    }
  }

  @Override
  public void close() {}
}
