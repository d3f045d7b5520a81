package io.anabranch.store;

import io.anabranch.base.Loop;
import io.anabranch.base.SqlException;
import io.anabranch.store.rocks.Rocks;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The shard's loop, for the store's own background steps. Only one is queued there at a time, so a
 * commit waits for one step however many builds run. They are dropped once the store closes, and a
 * failing disk does not stop the process from here: the shard meets the same failure in its next
 * batch.
 */
final class StoreLoop implements Loop {
  private static final Logger LOG = LoggerFactory.getLogger(StoreLoop.class);

  private final Loop loop;
  private final Rocks rocks;
  private final Queue<Runnable> steps = new ConcurrentLinkedQueue<>();
  private final AtomicInteger waiting = new AtomicInteger();

  StoreLoop(Loop loop, Rocks rocks) {
    this.loop = loop;
    this.rocks = rocks;
  }

  @Override
  public void execute(Runnable task) {
    steps.add(task);
    if (waiting.getAndIncrement() == 0) {
      loop.execute(this::runOne);
    }
  }

  @Override
  public Timer schedule(Duration delay, Runnable task) {
    return loop.schedule(delay, () -> execute(task));
  }

  private void runOne() {
    try {
      rocks.ifOpen(steps.remove());
    } catch (StoreException e) {
      rocks.failedInBackground(e);
      LOG.error("The store could not write", e);
    } catch (SqlException e) {
      // Closing refuses new views before it waits for the step that is under way.
      if (!rocks.viewGate().isShut()) {
        throw e;
      }
    }
    if (waiting.decrementAndGet() > 0) {
      loop.execute(this::runOne);
    }
  }

  @Override
  public void close() {}
}
