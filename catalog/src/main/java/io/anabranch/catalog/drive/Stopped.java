package io.anabranch.catalog.drive;

import io.anabranch.catalog.state.Failure;

/** Ends a task without effect. Any other exception makes the task start again. */
public final class Stopped extends RuntimeException {
  private final transient Failure failure;

  public Stopped(Failure failure) {
    super(failure.message(), null, false, false);
    this.failure = failure;
  }

  public Failure failure() {
    return failure;
  }
}
