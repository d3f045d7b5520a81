package io.anabranch.base;

import com.google.common.base.Throwables;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Future;

/** Helpers for {@link CompletableFuture}. */
public final class Futures {
  private Futures() {}

  /** Waits for a future, and throws its failure as it was raised. */
  public static <T> T join(CompletableFuture<T> future) {
    if (future.state() == Future.State.FAILED) {
      // Joining would record a stack trace, for each statement that an overload refuses.
      Throwables.throwIfUnchecked(cause(future.exceptionNow()));
    }
    try {
      return future.join();
    } catch (CompletionException e) {
      Throwables.throwIfUnchecked(cause(e));
      throw e;
    }
  }

  /** Completes once all have ended, with the results of those that did not fail, in order. */
  public static <T> CompletableFuture<List<T>> successes(List<CompletableFuture<T>> futures) {
    return CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new))
        .handle((_, _) ->
            futures.stream()
                .filter(future -> !future.isCompletedExceptionally())
                .map(CompletableFuture::resultNow)
                .toList());
  }

  /** Returns a failure without the wrappers that dependent futures put around it. */
  public static Throwable cause(Throwable failure) {
    while (failure instanceof CompletionException && failure.getCause() != null) {
      failure = failure.getCause();
    }
    return failure;
  }
}
