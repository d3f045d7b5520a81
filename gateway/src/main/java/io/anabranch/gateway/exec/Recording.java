package io.anabranch.gateway.exec;

import com.google.common.hash.Hashing;
import io.anabranch.base.Bytes;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.model.type.Type;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The answers that one part of a plan got in a {@link Rehearsal}, in memory or on disk. They are
 * replayed in order, passing over those that are not asked for again. Only the latest can be read.
 */
final class Recording {
  /** So many answers that were read in part stay open. Others are asked for again if need be. */
  private static final int MOST_KEPT_OPEN = 8;

  /** So many rows are recorded past those that were read, to take the place of skipped ones. */
  private static final int SPARE_ROWS = 16;

  /** A request's digest, the number of rows that were read, and whether those were all. */
  private static final List<Type> ENTRY = List.of(Type.BYTEA, Type.BIGINT, Type.BOOLEAN);

  private final boolean whole;
  private final Sorter entries;
  private final Sorter rows;
  private final Map<Long, RowSource> keptOpen = new HashMap<>();
  private RowSource entriesLeft = RowSource.EMPTY;
  private RowSource rowsLeft = RowSource.EMPTY;
  private @Nullable Take taking;

  /** Counts the answers of a pass. */
  private long latest;

  private long unreadOfLatest;

  Recording(Execution execution, List<Type> types, boolean whole) {
    this.whole = whole;
    this.entries = new Sorter(execution, ENTRY, RowOrder.NONE, Long.MAX_VALUE);
    this.rows = new Sorter(execution, types, RowOrder.NONE, Long.MAX_VALUE);
  }

  RowSource record(Bytes request, Supplier<RowSource> ask) {
    endTake();
    RowSource answer = ask.get();
    taking = new Take(++latest, digest(request), answer);
    return taking;
  }

  void rewind() {
    endTake();
    entriesLeft = entries.finish();
    rowsLeft = rows.finish();
    latest = 0;
  }

  RowSource replay(Bytes request, Supplier<RowSource> ask) {
    Bytes wanted = digest(request);
    for (List<Object> entry = entriesLeft.next(); entry != null; entry = entriesLeft.next()) {
      for (; unreadOfLatest > 0; unreadOfLatest--) {
        rowsLeft.next();
      }
      latest++;
      unreadOfLatest = (Long) entry.get(1);
      if (wanted.equals(entry.getFirst())) {
        RowSource rest = (Boolean) entry.getLast() ? RowSource.EMPTY : keptOpen.remove(latest);
        return new Replay(latest, unreadOfLatest, rest, ask);
      }
    }
    return ask.get();
  }

  private void endTake() {
    Take take = taking;
    if (take == null) {
      return;
    }
    taking = null;
    if (!take.failed) {
      readOn(take);
    }
    entries.add(List.of(take.digest, take.count, take.ended));
    if (!take.ended && !take.failed && keptOpen.size() < MOST_KEPT_OPEN) {
      keptOpen.put(take.number, take.answer);
    } else {
      take.answer.close();
    }
  }

  private void readOn(Take take) {
    try {
      take.slice(0, whole ? Long.MAX_VALUE : SPARE_ROWS).drain(_ -> {});
    } catch (SqlException e) {
      if (whole || !e.state().blamesValues()) {
        throw e;
      }
    }
  }

  private void requireLatest(long number) {
    if (number != latest) {
      throw new IllegalStateException("a later answer has taken this one's place");
    }
  }

  private static Bytes digest(Bytes request) {
    return Bytes.wrap(Hashing.sha256().hashBytes(request.array()).asBytes());
  }

  /** Records an answer as it is read. Closing it leaves the answer open. */
  private final class Take implements RowSource {
    private final long number;
    private final Bytes digest;
    private final RowSource answer;
    private long count;
    private boolean ended;
    private boolean failed;

    Take(long number, Bytes digest, RowSource answer) {
      this.number = number;
      this.digest = digest;
      this.answer = answer;
    }

    @Override
    public @Nullable List<Object> next() {
      if (ended) {
        return null;
      }
      requireLatest(number);
      failed = true;
      List<Object> row = answer.next();
      failed = false;
      if (row == null) {
        ended = true;
        answer.close();
      } else {
        rows.add(row);
        count++;
      }
      return row;
    }
  }

  /** Gives the rows that were recorded, and then the rest of the answer. */
  private final class Replay implements RowSource {
    private final long number;
    private final long recorded;
    private final Supplier<RowSource> ask;
    private @Nullable RowSource rest;
    private long given;
    private long hash;

    Replay(long number, long recorded, @Nullable RowSource rest, Supplier<RowSource> ask) {
      this.number = number;
      this.recorded = recorded;
      this.rest = rest;
      this.ask = ask;
    }

    @Override
    public @Nullable List<Object> next() {
      if (given < recorded) {
        requireLatest(number);
        given++;
        unreadOfLatest--;
        List<Object> row = Objects.requireNonNull(rowsLeft.next());
        hash = hashed(hash, row);
        return row;
      }
      if (rest == null) {
        rest = ask.get();
        passRecorded(rest);
      }
      return rest.next();
    }

    @Override
    public void close() {
      if (rest != null) {
        rest.close();
      }
    }

    private void passRecorded(RowSource again) {
      long found = 0;
      for (long i = 0; i < recorded; i++) {
        found = hashed(found, again.next());
      }
      if (found != hash) {
        throw new SqlException(
            SqlState.SERIALIZATION_FAILURE,
            "the cursor can no longer go on with a subquery",
            "It needs a row in the place of one that it skipped.",
            "Fetch the cursor's rows before you change them.");
      }
    }

    private static long hashed(long earlier, @Nullable List<Object> row) {
      return 1_000_003 * earlier + Objects.hashCode(row);
    }
  }
}
