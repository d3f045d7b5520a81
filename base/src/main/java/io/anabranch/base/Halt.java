package io.anabranch.base;

import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Ends a process that would otherwise seem to be up while a part of it does nothing. */
final class Halt {
  private static final Logger LOG = LoggerFactory.getLogger(Halt.class);
  private static final int BROKEN_INVARIANT_EXIT_CODE = 70;

  private Halt() {}

  static void after(String thread, Throwable failure) {
    try {
      LOG.error("Stopping: a task of {} failed", thread, failure);
    } finally {
      Runtime.getRuntime().halt(BROKEN_INVARIANT_EXIT_CODE);
    }
  }
}
