package io.anabranch.backup.archive;

import io.anabranch.base.Scheduler;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import java.time.Duration;
import java.util.function.Supplier;

/**
 * Repeats a read that the store fails, so that a restore's work so far is not lost to it.
 *
 * @param heed is called before each repeat, and may throw
 */
public record PatientReads(Scheduler scheduler, Runnable heed) {
  private static final int TRIES = 6;
  private static final Duration FIRST_PAUSE = Duration.ofMillis(100);

  public <T> T read(Supplier<T> read) {
    for (int tried = 1; ; tried++) {
      try {
        return read.get();
      } catch (SqlException e) {
        if (e.state() != SqlState.IO_ERROR || tried == TRIES) {
          throw e;
        }
      }
      scheduler.sleep(FIRST_PAUSE.multipliedBy(1L << (tried - 1)));
      heed.run();
    }
  }
}
