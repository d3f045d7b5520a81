package io.anabranch.base;

import com.google.common.base.Throwables;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** Helpers for {@link CompletableFuture}. */
public final class Futures {
  private Futures() {}

  /** Waits for a future, and throws its failure as it was raised. */
  public static <T> T join(CompletableFuture<T> future) {
    try {
      return future.join();
    } catch (CompletionException e) {
      Throwables.throwIfUnchecked(cause(e));
      throw e;
    }
  }

  /** Returns a failure without the wrappers that dependent futures put around it. */
  public static Throwable cause(Throwable failure) {
    while (failure instanceof CompletionException && failure.getCause() != null) {
      failure = failure.getCause();
    }
    return failure;
  }
}
