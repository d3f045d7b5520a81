package io.anabranch.gateway.activity;

import com.google.common.util.concurrent.RateLimiter;
import io.anabranch.sql.parse.StatementShape;
import io.micrometer.core.instrument.Metrics;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Counts the statements that take a second or more, and logs as many as cannot flood a disk. */
public final class SlowLog {
  private static final Logger LOG = LoggerFactory.getLogger(SlowLog.class);
  private static final long SLOW_NANOS = Duration.ofSeconds(1).toNanos();
  private static final RateLimiter LINES = RateLimiter.create(20);

  private SlowLog() {}

  public static void note(int pid, String user, String database, String statement, long nanos) {
    if (nanos < SLOW_NANOS) {
      return;
    }
    Metrics.counter("anabranch.gateway.slow.statements").increment();
    if (LINES.tryAcquire()) {
      LOG.info(
          "Slow statement: {} ms, pid {}, user {}, database {}: {}",
          nanos / 1_000_000,
          pid,
          user,
          database,
          StatementShape.of(statement));
    }
  }
}
