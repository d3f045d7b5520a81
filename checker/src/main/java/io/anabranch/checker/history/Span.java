package io.anabranch.checker.history;

import java.time.Instant;

/** A stretch of time, in microseconds since 1970 by a clock that never goes back. */
public record Span(long start, long end) {
  private static final long ORIGIN = System.currentTimeMillis() * 1000 - System.nanoTime() / 1000;

  public static long now() {
    return ORIGIN + System.nanoTime() / 1000;
  }

  public static Span since(long start) {
    return new Span(start, now());
  }

  public long millis() {
    return (end - start) / 1000;
  }

  public long millisWithin(Span other) {
    return Math.max(0, new Span(Math.max(start, other.start), Math.min(end, other.end)).millis());
  }

  public boolean overlaps(Span other) {
    return start <= other.end && other.start <= end;
  }

  @Override
  public String toString() {
    return Instant.ofEpochMilli(start / 1000) + " for " + millis() + " ms";
  }
}
