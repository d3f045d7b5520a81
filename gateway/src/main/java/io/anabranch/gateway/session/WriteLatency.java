package io.anabranch.gateway.session;

import io.anabranch.base.Scheduler;
import io.anabranch.protocol.control.HealthRequests;
import io.micrometer.core.instrument.Metrics;
import io.micrometer.core.instrument.Timer;
import java.util.concurrent.TimeUnit;
import org.HdrHistogram.Histogram;

/** How long writes and commits take, for metrics and for the console's live plot. */
public final class WriteLatency {
  private static final long SECOND_NANOS = 1_000_000_000;

  private final Scheduler scheduler;
  private final Timer timer =
      Timer.builder("anabranch.gateway.writes")
          .description("Writes and commits")
          .register(Metrics.globalRegistry);
  private final Histogram micros = new Histogram(2);
  private long second;
  private HealthRequests.Latency previous = new HealthRequests.Latency(0, 0, 0, 0);

  public WriteLatency(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  public synchronized void recordSince(long startNanos) {
    long now = scheduler.nanos();
    advance(now);
    micros.recordValue((now - startNanos) / 1000);
    timer.record(now - startNanos, TimeUnit.NANOSECONDS);
  }

  public synchronized HealthRequests.Latency lastSecond() {
    advance(scheduler.nanos());
    return previous;
  }

  private void advance(long now) {
    long current = Math.floorDiv(now, SECOND_NANOS);
    if (current == second) {
      return;
    }
    if (current != second + 1) {
      micros.reset();
    }
    previous =
        new HealthRequests.Latency(
            micros.getTotalCount(),
            micros.getValueAtPercentile(50),
            micros.getValueAtPercentile(99),
            micros.getMaxValue());
    micros.reset();
    second = current;
  }
}
