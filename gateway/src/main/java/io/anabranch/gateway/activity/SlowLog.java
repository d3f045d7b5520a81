package io.anabranch.gateway.activity;

import com.google.common.util.concurrent.RateLimiter;
import io.anabranch.sql.parse.StatementShape;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Metrics;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Counts the statements that take a second or more, and logs as many as cannot flood a disk. */
public final class SlowLog {
  private static final Logger LOG = LoggerFactory.getLogger(SlowLog.class);
  private static final long SLOW_NANOS = Duration.ofSeconds(1).toNanos();

  private final RateLimiter lines = RateLimiter.create(20);
  private final Counter all = Metrics.counter("anabranch.gateway.slow.statements");

  public void note(int pid, String user, String database, String statement, long nanos) {
    if (nanos < SLOW_NANOS) {
      return;
    }
    all.increment();
    if (lines.tryAcquire()) {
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
