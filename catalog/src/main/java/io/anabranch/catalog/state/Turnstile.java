package io.anabranch.catalog.state;

import io.anabranch.base.Scheduler;
import io.anabranch.net.Done;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;

/** A fair lock for code that may wait only by its scheduler. */
public final class Turnstile {
  private final Scheduler scheduler;
  private final AtomicReference<CompletableFuture<Done>> last =
      new AtomicReference<>(CompletableFuture.completedFuture(Done.DONE));

  public Turnstile(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  public <T> T hold(Supplier<T> work) {
    var released = new CompletableFuture<Done>();
    try {
      scheduler.await(Objects.requireNonNull(last.getAndSet(released)));
      return work.get();
    } finally {
      released.complete(Done.DONE);
    }
  }
}
