package io.anabranch.gateway.statements;

import io.anabranch.protocol.control.TrafficRequests.Counted;
import io.anabranch.protocol.control.TrafficRequests.Totals;
import java.util.concurrent.atomic.AtomicLong;

/** One user's runs of one statement. Any thread may count, and none waits for another. */
public final class Tally {
  private final String user;
  private final Shape shape;
  private final AtomicLong calls;
  private final AtomicLong rows;
  private final AtomicLong nanos;
  private final AtomicLong longestNanos;
  private volatile long lastMillis;

  Tally(String user, Shape shape, Totals start) {
    this.user = user;
    this.shape = shape;
    this.calls = new AtomicLong(start.calls());
    this.rows = new AtomicLong(start.rows());
    this.nanos = new AtomicLong(start.nanos());
    this.longestNanos = new AtomicLong(start.longestNanos());
    this.lastMillis = start.lastMillis();
  }

  void add(boolean isCall, long moreRows, long moreNanos, long nowMillis) {
    if (isCall) {
      calls.incrementAndGet();
    }
    rows.addAndGet(moreRows);
    nanos.addAndGet(moreNanos);
    if (moreNanos > longestNanos.get()) {
      longestNanos.accumulateAndGet(moreNanos, Math::max);
    }
    lastMillis = nowMillis;
  }

  String user() {
    return user;
  }

  public Shape shape() {
    return shape;
  }

  public long calls() {
    return calls.get();
  }

  public long lastMillis() {
    return lastMillis;
  }

  Totals totals() {
    return new Totals(calls.get(), rows.get(), nanos.get(), longestNanos.get(), lastMillis);
  }

  public Counted counted() {
    return new Counted(user, shape.template().shown(), totals());
  }
}
