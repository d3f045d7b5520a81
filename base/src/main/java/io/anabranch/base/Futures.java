package io.anabranch.base;

import java.util.concurrent.CompletionException;

/** Helpers for {@link CompletableFuture}. */
public final class Futures {
  private Futures() {}

  /** Returns a failure without the wrappers that dependent futures put around it. */
  public static Throwable cause(Throwable failure) {
    while (failure instanceof CompletionException && failure.getCause() != null) {
      failure = failure.getCause();
    }
    return failure;
  }
}
