package io.anabranch.checker.history;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A row as a client saw it. Its {@code stamp} is a generated column that every merge defines anew,
 * so each row shows which generation of the schema it was read in.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "table")
public sealed interface Row {
  /** The stamp is the row's basis times this, plus the generation. */
  int GENERATIONS = 10_000;

  long account();

  long stamp();

  /** Returns the value from which the stamp is computed. */
  long basis();

  default int generation() {
    return Math.floorMod(stamp(), GENERATIONS);
  }

  /**
   * An account. Every write raises the version of the accounts that it touches and puts its id at
   * the front of their trails, so later reads tell whether a write of unknown outcome happened.
   *
   * @param owner 0 in production; on a branch, the last own write to the row
   * @param epoch the number of merges that have rewritten the table's values
   * @param heads 0, or 1 while the column has exchanged names with another
   */
  record Account(
      long account,
      long version,
      long balance,
      long amount,
      String trail,
      long owner,
      int epoch,
      int heads,
      long stamp)
      implements Row {
    public static final int ID_DIGITS = 8;
    public static final int TRAIL_LENGTH = 12 * ID_DIGITS;

    @Override
    public long basis() {
      return version + balance;
    }

    /** Returns the ids of the last writes, newest first. */
    public List<Long> writers() {
      return IntStream.range(0, trail.length() / ID_DIGITS)
          .mapToObj(i -> Long.parseLong(trail, i * ID_DIGITS, (i + 1) * ID_DIGITS, 10))
          .toList();
    }
  }

  /**
   * A summary of like accounts that no client writes. They make each shard's table large enough to
   * be built from sorted files.
   *
   * @param sum of their numbers
   */
  record Idle(long count, long sum, int epoch, long stamp) implements Row {
    @Override
    public long account() {
      return -1;
    }

    @Override
    public long basis() {
      return 0;
    }
  }

  /** A line of the second table, which one transfer inserts and a later one deletes. */
  record Entry(long account, long write, long amount, long stamp) implements Row {
    @Override
    public long basis() {
      return amount;
    }
  }
}
