package io.anabranch.bench.workload;

import com.google.common.util.concurrent.Uninterruptibles;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;

/** Runs tasks side by side, and fails with the first that fails. */
public final class Parallel {
  private Parallel() {}

  public static <T> void forEach(List<T> items, int threads, Consumer<T> task) {
    try (ExecutorService pool = Executors.newFixedThreadPool(threads)) {
      var done = new ExecutorCompletionService<T>(pool);
      items.forEach(item -> done.submit(() -> task.accept(item), item));
      try {
        for (int left = items.size(); left > 0; left--) {
          Uninterruptibles.getUninterruptibly(done.take());
        }
      } catch (ExecutionException e) {
        throw e.getCause() instanceof RuntimeException cause ? cause : new IllegalStateException(e);
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new IllegalStateException(e);
      } finally {
        pool.shutdownNow();
      }
    }
  }
}
