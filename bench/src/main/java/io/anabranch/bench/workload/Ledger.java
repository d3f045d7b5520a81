package io.anabranch.bench.workload;

import java.util.BitSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * What clients were told about each row of one table that they wrote. Updates add to the amount, so
 * one that is lost or applied twice shows in the sum, however the writes interleaved.
 */
public final class Ledger {
  /** What became of a write, as its client knows it. */
  enum Outcome {
    ACKNOWLEDGED,
    FAILED,
    UNKNOWN
  }

  private final Dataset.Part part;
  private final NavigableMap<Long, Row> rows = new ConcurrentSkipListMap<>();
  private final AtomicInteger lastId = new AtomicInteger(Charge.PER_ACCOUNT);

  public Ledger(Dataset.Part part) {
    this.part = part;
  }

  Dataset.Part part() {
    return part;
  }

  /** Returns an id that no charge of any account in this ledger has. */
  int newId() {
    return lastId.incrementAndGet();
  }

  Row row(long key) {
    return rows.computeIfAbsent(key, Row::new);
  }

  /** Returns what is known of a row, without keeping an entry for one that was never written. */
  Row peek(long key) {
    Row row = rows.get(key);
    return row == null ? new Row(key) : row;
  }

  Map<Long, Row> written(Dataset.Part accounts) {
    return rows.subMap(Charge.key(accounts.first(), 0), Charge.key(accounts.end(), 0));
  }

  /** Takes a row as an earlier run left it. */
  void adopt(long key, long added, int status) {
    lastId.accumulateAndGet(Charge.idOf(key), Math::max);
    row(key).adopt(added, status);
  }

  /** The states that one row may be in. */
  static final class Row {
    private Outcome inserted;
    private long added;

    /** The sums that writes of unknown outcome may have added. */
    private @Nullable BitSet maybeAdded;

    /**
     * As bits: the statuses of acknowledged writes that may have been last, and of unknown ones.
     */
    private int statuses;

    private int maybeStatuses;

    private int inFlight;
    private int started;

    private Row(long key) {
      inserted = Charge.idOf(key) <= Charge.PER_ACCOUNT ? Outcome.ACKNOWLEDGED : Outcome.FAILED;
    }

    private synchronized void adopt(long added, int status) {
      inserted = Outcome.ACKNOWLEDGED;
      this.added = added;
      statuses = 1 << status;
    }

    synchronized void inserted(Outcome outcome) {
      inserted = outcome;
    }

    /** Notes that an update starts, and returns a ticket for {@link #updated}. */
    synchronized int updating() {
      started++;
      return inFlight++ == 0 ? started : 0;
    }

    synchronized void updated(int ticket, int amount, int status, Outcome outcome) {
      inFlight--;
      switch (outcome) {
        case ACKNOWLEDGED -> {
          added += amount;
          // Only an update that overlapped no other is known to have replaced their statuses.
          statuses = (ticket == started ? 0 : statuses) | (1 << status);
        }
        case UNKNOWN -> {
          BitSet before = maybeAdded == null ? BitSet.valueOf(new long[] {1}) : maybeAdded;
          BitSet sums = (BitSet) before.clone();
          before.stream().forEach(sum -> sums.set(sum + amount));
          maybeAdded = sums;
          maybeStatuses |= 1 << status;
        }
        case FAILED -> {}
      }
    }

    synchronized long added() {
      return added;
    }

    synchronized boolean mustExist() {
      return inserted == Outcome.ACKNOWLEDGED;
    }

    /**
     * Returns whether the row may exist with this amount and status, once no write is in flight.
     */
    synchronized boolean allows(Charge original, long amount, int status) {
      long extra = amount - original.amount() - added;
      boolean amountFits =
          extra == 0
              || (maybeAdded != null
                  && extra > 0
                  && extra < maybeAdded.length()
                  && maybeAdded.get((int) extra));
      int allowed = (statuses == 0 ? 1 << original.status() : statuses) | maybeStatuses;
      return inserted != Outcome.FAILED
          && amountFits
          && status >= 0
          && (allowed & (1 << status)) != 0;
    }
  }
}
