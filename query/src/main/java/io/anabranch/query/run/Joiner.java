package io.anabranch.query.run;

import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.type.Type;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Joins two inputs in one of three ways, each of which keeps the order of the left.
 *
 * @param leftKeys values that must equal the right keys, pair by pair
 * @param conditions what else a match must meet
 */
public record Joiner(
    JoinKind kind,
    Input left,
    Input right,
    List<Formula> leftKeys,
    List<Formula> rightKeys,
    List<Formula> conditions) {
  private static final int FIRST_BATCH_ROWS = 128;
  private static final int MOST_BATCH_ROWS = 8192;

  /** Runs the right side for each left row, whose columns it may read. There must be no keys. */
  public RowSource nested(Execution execution) {
    return left.loading(execution)
        .flatMap(row -> pair(execution, row, right.rows().open(execution), () -> {}));
  }

  /** Reads the right side once, and keeps it. */
  public RowSource kept(Execution execution) {
    return new Probing(execution, false).join(left.rows().open(execution));
  }

  /** Keeps it until the statement ends, for a join that runs in each round of a recursion. */
  public RowSource keptForAllRuns(Execution execution) {
    return new Probing(execution, true).join(left.rows().open(execution));
  }

  /** Runs the right side for each batch of left rows, whose keys it finds in a register. */
  public RowSource lookingUp(Execution execution, Expr.Parameter keysOfBatch) {
    return Batches.flatMap(
        execution,
        left.rows().open(execution),
        FIRST_BATCH_ROWS,
        MOST_BATCH_ROWS,
        batch -> {
          Set<List<Object>> keys = new TreeSet<>(RowOrder.ofAll(keyTypes()));
          var room = new Room(execution);
          for (List<Object> row : batch) {
            List<Object> key = keyOf(row, execution);
            if (!RowLists.hasNull(key) && keys.add(key)) {
              room.hold(key, "the keys of a join");
            }
          }
          execution.load(List.of(keysOfBatch), List.of(new Probe.Keys(keys)));
          return new Probing(execution, false).join(RowSource.of(batch)).onClose(room::close);
        });
  }

  private List<Type> keyTypes() {
    return rightKeys.stream().map(Formula::type).toList();
  }

  private List<Object> keyOf(List<Object> leftRow, Execution execution) {
    execution.load(left.columns(), leftRow);
    return Formula.evaluate(leftKeys, execution);
  }

  private RowSource pair(
      Execution execution, List<Object> row, RowSource candidates, Runnable onMatch) {
    return candidates.feeding(
        new RowSource() {
          private boolean matched;
          private boolean ended;

          @Override
          public @Nullable List<Object> next() {
            if (ended) {
              return null;
            }
            List<Object> match = nextMatch(execution, row, candidates);
            ended = match == null || !kind.showsRight();
            if (match != null) {
              matched = true;
              onMatch.run();
              execution.makeRoomForRow((RowSizes.of(row) + RowSizes.of(match)) / 2);
            }
            return switch (kind) {
              case SEMI -> matched ? row : null;
              case ANTI -> matched ? null : row;
              case INNER, EXPAND -> match == null ? null : RowLists.concat(row, match);
              case LEFT, FULL ->
                  match != null
                      ? RowLists.concat(row, match)
                      : matched
                          ? null
                          : RowLists.concat(row, RowLists.nulls(right.columns().size()));
            };
          }
        });
  }

  private @Nullable List<Object> nextMatch(
      Execution execution, List<Object> row, RowSource candidates) {
    execution.load(left.columns(), row);
    while (true) {
      execution.checkCancelled();
      List<Object> candidate = candidates.next();
      if (candidate == null) {
        return null;
      }
      execution.load(right.columns(), candidate);
      if (Formula.allHold(conditions, execution)) {
        return candidate;
      }
    }
  }

  /** One run of the right side, which begins when its first row is needed. */
  private final class Probing {
    private final Execution execution;
    private final boolean shared;
    private final BitSet matched = new BitSet();
    private @Nullable KeyedRows rows;

    Probing(Execution execution, boolean shared) {
      this.shared = shared;
      this.execution = execution;
    }

    RowSource join(RowSource leftRows) {
      RowSource joined = leftRows.flatMap(this::matches);
      return (kind == JoinKind.FULL
              ? joined.feeding(RowSource.concat(List.of(() -> joined, this::unmatched)))
              : joined)
          .onClose(() -> {
            if (rows != null && !shared) {
              rows.close();
            }
          });
    }

    private KeyedRows rows() {
      if (rows == null) {
        rows = shared ? execution.once(right, KeyedRows.class, this::read) : read();
      }
      return rows;
    }

    private KeyedRows read() {
      return new KeyedRows(
          execution,
          right
              .loading(execution)
              .map(row -> RowLists.concat(Formula.evaluate(rightKeys, execution), row)),
          Stream.concat(keyTypes().stream(), right.types().stream()).toList(),
          rightKeys.size());
    }

    private RowSource matches(List<Object> row) {
      KeyedRows kept = rows();
      List<Object> key = keyOf(row, execution);
      var next = new AtomicLong(RowLists.hasNull(key) ? kept.all().size() : kept.seek(key));
      return pair(
          execution,
          row,
          () ->
              kept.hasAt(next.get(), key)
                  ? withoutKey(kept.all().get(next.getAndIncrement()))
                  : null,
          () -> {
            if (kind == JoinKind.FULL) {
              matched.set(bit(next.get() - 1));
            }
          });
    }

    private RowSource unmatched() {
      var next = new AtomicLong();
      return rows()
          .all()
          .rows()
          .filter(_ -> !matched.get(bit(next.getAndIncrement())))
          .map(row -> RowLists.concat(RowLists.nulls(left.columns().size()), withoutKey(row)));
    }

    private List<Object> withoutKey(List<Object> row) {
      return row.subList(rightKeys.size(), row.size());
    }

    private static int bit(long position) {
      if (position >= QueryLimits.FULL_JOIN_ROWS) {
        throw new SqlException(
            SqlState.PROGRAM_LIMIT_EXCEEDED,
            "the right side of a FULL JOIN may have at most "
                + QueryLimits.FULL_JOIN_ROWS
                + " rows");
      }
      return (int) position;
    }
  }
}
