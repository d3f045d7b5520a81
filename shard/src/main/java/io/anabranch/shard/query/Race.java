package io.anabranch.shard.query;

import com.google.common.collect.Iterables;
import io.anabranch.base.Bytes;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.model.row.RowCursor;
import io.anabranch.protocol.sql.Arguments;
import io.anabranch.protocol.sql.Rivals;
import io.anabranch.shard.role.TableReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Finds a scan's rows by the planned way or by one of its {@link Rivals}, whichever meets fewer.
 *
 * <p>The planned way starts alone. If it proves long, the store estimates them all, and the
 * promising ones take turns: next is always the one that has cost least so far, where one that must
 * run to its end counts as having cost its estimate. The first to end has met every row. Estimates
 * thus decide only the time. Each row is given once, and in the planned order where that matters.
 *
 * <p>A query that loses its replica runs again, and must meet its rows in the same order. So it
 * brings the first run's estimates, and no turn depends on where a slice ends.
 */
final class Race implements ScannedRows {
  private static final int ROWS_BEFORE_ESTIMATES = 256;

  /** Costs are in bytes scanned. A row costs this much beside its own. */
  private static final int ROW_COST = 64;

  /** The cost of a seek, or of looking up the row of an index's entry. */
  private static final int LOOKUP_COST = 3000;

  private static final long TURN_COST = 64L * LOOKUP_COST;

  /** A rival must promise to be so many times cheaper, since estimates are rough. */
  private static final int MARGIN = 2;

  /** A way that has given this many rows is doing well enough to go on alone. */
  private static final int MOST_GIVEN = 16_384;

  private static final long MOST_HELD_BYTES = 16 << 20;
  private static final int HEAP_PER_ENTRY = 96;

  private final CompiledPlan plan;
  private final Arguments arguments;
  private final Rivals rivals;
  private final TableReader table;
  private final OwnRows own;
  private final Places places;
  private final boolean locks;
  private final Runner planned;
  private final List<Runner> runners = new ArrayList<>();

  /** The keys of the rows that were given while more than one way could still meet them. */
  private final Set<Bytes> given = new HashSet<>();

  private final MemoryAccount memory = new MemoryAccount();
  private Rivals.@Nullable Estimates estimates;
  private Runner current;

  /** The way that is left to find the remaining rows. */
  private @Nullable Runner winner;

  Race(CompiledPlan plan, Arguments arguments, Rivals rivals, TableReader table, OwnRows own) {
    this.plan = plan;
    this.arguments = arguments;
    this.rivals = rivals;
    this.table = table;
    this.own = own;
    places = new Places(plan);
    locks = plan.operation().locks();
    planned = new Runner(plan.way(arguments));
    planned.open(own, /* holds= */ false);
    current = planned;
  }

  @Override
  public Rivals.@Nullable Estimates estimates() {
    return estimates;
  }

  @Override
  public boolean showNext(RowIntake intake) {
    while (true) {
      if (winner == null && current.turnIsOver()) {
        current = choose();
        current.beginTurn();
      }
      if (winner == planned && planned.gaveAll) {
        return planned.rows().showNext(intake);
      }
      if (!current.run(intake)) {
        return false;
      }
      if (current.sliceIsOver) {
        return true;
      }
    }
  }

  private Runner choose() {
    if (estimates == null && planned.met >= ROWS_BEFORE_ESTIMATES) {
      estimates = estimateAll();
      enterRivals(estimates.rows());
    }
    Runner next = Collections.min(runners, Comparator.comparingDouble(Runner::standing));
    if (estimates != null
        && (runners.size() == 1 || runners.stream().noneMatch(Runner::isUncertain))) {
      settleOn(next);
    }
    return next;
  }

  /** An earlier run's estimate counts only for a way that this replica can take too. */
  private Rivals.Estimates estimateAll() {
    Rivals.Estimates earlier = rivals.estimates();
    List<Long> rows = new ArrayList<>();
    for (Rivals.Way way : Iterables.concat(List.of(planned.way), rivals.ways())) {
      long own = table.estimateRows(way.index(), way.ranges()).orElse(Rivals.Estimates.NONE);
      rows.add(
          earlier == null || own == Rivals.Estimates.NONE ? own : earlier.rows().get(rows.size()));
    }
    return new Rivals.Estimates(rows);
  }

  /** Enters the cheapest rival, and the cheapest that may end early. */
  private void enterRivals(List<Long> estimatedRows) {
    Iterator<Long> rows = estimatedRows.iterator();
    long rowBytes = planned.bytes / planned.met;
    if (!planned.estimate(rows.next(), rowBytes)) {
      return;
    }
    List<Runner> promising = new ArrayList<>();
    for (Rivals.Way way : rivals.ways()) {
      var rival = new Runner(way);
      if (rival.estimate(rows.next(), rowBytes)
          && (MARGIN * rival.estimate < planned.estimate
              || (rival.mayEndEarly() && !planned.mayEndEarly()))) {
        promising.add(rival);
      }
    }
    promising.sort(Comparator.comparingDouble(rival -> rival.estimate));
    for (Runner rival : promising) {
      if (rival == promising.getFirst() || rival.mayEndEarly()) {
        // Statements that lock keep the planned order, so that two of them do not deadlock.
        rival.open(places.on(rival.way, own), locks || (rivals.ordered() && !rival.way.inOrder()));
      }
      if (rival.mayEndEarly()) {
        return;
      }
    }
  }

  private void settleOn(Runner runner) {
    winner = runner;
    for (Runner other : runners) {
      if (other != runner) {
        other.close();
      }
    }
  }

  @Override
  public void close() {
    runners.forEach(Runner::close);
    memory.close();
  }

  /** One way, and how far it has come. */
  private final class Runner implements RowCursor.Reader {
    final Rivals.Way way;
    private final int costPerRow;
    private final MemoryAccount heldMemory = new MemoryAccount();
    private @Nullable VisibleRows rows;
    private @Nullable RowIntake intake;

    /** The rows that wait for its end, in the planned order. Null if it gives them at once. */
    private @Nullable NavigableMap<Bytes, Bytes> held;

    private long heldBytes;
    private boolean releasing;
    private boolean metAll;
    private boolean retired;
    private long turnEnd;
    private long matched;
    long met;
    long bytes;
    double estimate;
    boolean sliceIsOver;

    /** Whether no other way has given a row. */
    boolean gaveAll = true;

    Runner(Rivals.Way way) {
      this.way = way;
      costPerRow = ROW_COST + (way.index() == null ? 0 : LOOKUP_COST);
    }

    void open(OwnRows writes, boolean holds) {
      rows = new VisibleRows(table, plan.codec(), way, List.of(), writes, arguments.limit());
      if (holds) {
        held = new TreeMap<>(planned.way.reverse() ? Comparator.<Bytes>reverseOrder() : null);
      }
      runners.add(this);
    }

    VisibleRows rows() {
      return Objects.requireNonNull(rows);
    }

    /** Returns false if the table cannot tell, or cannot be read this way yet. */
    boolean estimate(long count, long rowBytes) {
      if (count == Rivals.Estimates.NONE) {
        return false;
      }
      estimate =
          (double) count * (costPerRow + rowBytes) + (double) LOOKUP_COST * way.ranges().size();
      return true;
    }

    /** A limit may end it, and so may the reader of an ordered query, who has no limit to name. */
    boolean mayEndEarly() {
      return way.inOrder()
          && (!locks || this == planned)
          && (arguments.limit() != Arguments.NO_LIMIT || rivals.ordered());
    }

    /** Returns whether its estimate does not say what it will cost, or whether it will finish. */
    boolean isUncertain() {
      return mayEndEarly() || held != null;
    }

    private long spent() {
      return met * costPerRow + bytes;
    }

    double standing() {
      return Math.max((double) spent(), mayEndEarly() ? 0 : estimate);
    }

    void beginTurn() {
      turnEnd = spent() + TURN_COST;
    }

    boolean turnIsOver() {
      return retired || (winner != this && spent() >= turnEnd);
    }

    /** Goes on until its turn or the slice is over. Returns false if the scan has all its rows. */
    boolean run(RowIntake taker) {
      intake = taker;
      sliceIsOver = false;
      if (!releasing && !metAll && !rows().show(this)) {
        metAll = true;
      }
      if (retired) {
        runners.remove(this);
        close();
        return true;
      }
      if (held != null && (metAll || releasing)) {
        release(held, taker);
      }
      return !metAll || held != null;
    }

    @Override
    public boolean read(byte[] row, int from, int length) {
      RowIntake taker = Objects.requireNonNull(intake);
      met++;
      bytes += length;
      if (this == planned ? taker.matches(row, from, length) : wants(taker, row, from, length)) {
        Bytes copy = copy(row, from, length);
        if (held != null) {
          hold(held, copy);
        } else if (this == planned || !rivals.narrowed() || places.on(planned.way, copy) != null) {
          give(copy, taker);
          // Those are the first rows in the order that is wanted, whoever gave them.
          metAll = way.inOrder() && !locks && arguments.satisfiedBy(++matched);
        }
      }
      sliceIsOver = !taker.goesOn();
      return !sliceIsOver && !metAll && !releasing && !turnIsOver();
    }

    /** The filter may fail on a row that the planned way would never have shown it. */
    private boolean wants(RowIntake taker, byte[] row, int from, int length) {
      try {
        return taker.matches(row, from, length);
      } catch (SqlException e) {
        if (!e.state().blamesValues() && e.state() != SqlState.PROGRAM_LIMIT_EXCEEDED) {
          throw e;
        }
        if (places.on(planned.way, copy(row, from, length)) != null) {
          if (winner == this) {
            throw e;
          }
          retired = true;
        }
        return false;
      }
    }

    private void give(Bytes row, RowIntake taker) {
      Bytes key = plan.codec().key(row);
      if (winner == this ? given.contains(key) : !given.add(key)) {
        return;
      }
      planned.gaveAll &= this == planned;
      taker.add();
      if (winner == null
          && (given.size() > MOST_GIVEN
              || (estimates != null && !memory.addIfSpare((long) HEAP_PER_ENTRY + key.length())))) {
        settleOn(this);
      }
    }

    private void hold(NavigableMap<Bytes, Bytes> waiting, Bytes row) {
      Bytes place = places.on(planned.way, row);
      if (place == null) {
        return;
      }
      waiting.put(place, row);
      heldBytes += weight(place, row);
      if (!locks && arguments.satisfiedBy(waiting.size() - 1L)) {
        Map.Entry<Bytes, Bytes> last = waiting.pollLastEntry();
        heldBytes -= weight(last.getKey(), last.getValue());
      }
      long more = heldBytes - heldMemory.used();
      if (heldBytes > MOST_HELD_BYTES || (more > 0 && !heldMemory.addIfSpare(more))) {
        // Among so many locks, their order is worth less than the time.
        releasing = !rivals.ordered();
        retired = rivals.ordered();
      }
    }

    private void release(NavigableMap<Bytes, Bytes> waiting, RowIntake taker) {
      settleOn(this);
      releasing = true;
      while (!sliceIsOver && !waiting.isEmpty()) {
        Bytes row = waiting.pollFirstEntry().getValue();
        if (taker.matches(row.array(), 0, row.length())) {
          give(row, taker);
        }
        sliceIsOver = !taker.goesOn();
      }
      if (waiting.isEmpty()) {
        held = null;
        releasing = false;
        heldMemory.close();
      }
    }

    void close() {
      rows().close();
      held = null;
      heldMemory.close();
    }
  }

  private static long weight(Bytes place, Bytes row) {
    return (long) HEAP_PER_ENTRY + place.length() + row.length();
  }

  private static Bytes copy(byte[] row, int from, int length) {
    return Bytes.wrap(Arrays.copyOfRange(row, from, from + length));
  }
}
