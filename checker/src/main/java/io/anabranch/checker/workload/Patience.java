package io.anabranch.checker.workload;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** Waiting, with one limit for everything that must happen without an operator. */
public final class Patience {
  public static final Duration LIMIT = Duration.ofMinutes(4);

  private Patience() {}

  /** Something did not happen within the limit. */
  public static final class Exhausted extends RuntimeException {
    private static final long serialVersionUID = 1;

    Exhausted(String what) {
      super("not within " + LIMIT.toMinutes() + " minutes: " + what);
    }
  }

  public static void sleep(long millis) {
    Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(millis));
  }

  /** Repeats an attempt until it has a result. */
  public static <T> T get(String what, Supplier<Optional<T>> attempt) {
    long deadline = System.nanoTime() + LIMIT.toNanos();
    for (int pause = 50; System.nanoTime() < deadline; pause = Math.min(2 * pause, 400)) {
      Optional<T> result = attempt.get();
      if (result.isPresent()) {
        return result.get();
      }
      sleep(pause);
    }
    throw new Exhausted(what);
  }

  public static void until(String what, BooleanSupplier done) {
    get(what, () -> Optional.of(done.getAsBoolean()).filter(yes -> yes));
  }
}
