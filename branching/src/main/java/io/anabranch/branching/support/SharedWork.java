package io.anabranch.branching.support;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs a slow question once at a time, however often it is asked. Callers that time out and ask
 * again would otherwise bring work faster than it is done. For the loop.
 */
public final class SharedWork<T> {
  private final Executor loop;
  private final Supplier<CompletableFuture<T>> work;
  private CompletableFuture<?> running = CompletableFuture.completedFuture(null);
  private @Nullable CompletableFuture<T> next;

  public SharedWork(Executor loop, Supplier<CompletableFuture<T>> work) {
    this.loop = loop;
    this.work = work;
  }

  /** Returns the result of a run that starts no earlier than now. */
  public CompletableFuture<T> ask() {
    if (next == null && running.isDone()) {
      return start();
    }
    if (next == null) {
      next = running.handle((_, _) -> true).thenComposeAsync(_ -> start(), loop);
    }
    return next.copy();
  }

  private CompletableFuture<T> start() {
    next = null;
    CompletableFuture<T> run = work.get();
    running = run;
    return run.copy();
  }
}
