package io.anabranch.branching.production;

import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Says what is too old to keep. A clock that jumps ahead may be wrong, so the jump counts only once
 * it has lasted for the whole age. All that came before it is then too old anyway. For one thread.
 */
final class AgeLimit {
  private final long ageMillis;
  private final LongSupplier epochMillis;
  private final LongSupplier nanos;
  private long trustedMillis;
  private long trustedAtNanos;
  private long lastingLead;

  AgeLimit(Duration age, LongSupplier epochMillis, LongSupplier nanos) {
    this.ageMillis = age.toMillis();
    this.epochMillis = epochMillis;
    this.nanos = nanos;
    trustedMillis = epochMillis.getAsLong();
    trustedAtNanos = nanos.getAsLong();
  }

  /** Returns the earliest time that is kept. */
  Instant oldest() {
    long nowNanos = nanos.getAsLong();
    long countedMillis = TimeUnit.NANOSECONDS.toMillis(nowNanos - trustedAtNanos);
    long lead = epochMillis.getAsLong() - trustedMillis - countedMillis;
    long now = trustedMillis + countedMillis + Math.min(lead, 0);
    lastingLead = Math.clamp(lead, 0, lastingLead);
    if (countedMillis >= ageMillis) {
      trustedMillis += countedMillis + lastingLead;
      trustedAtNanos = nowNanos;
      lastingLead = Math.max(0, lead - lastingLead);
    }
    return Instant.ofEpochMilli(now - ageMillis);
  }
}
