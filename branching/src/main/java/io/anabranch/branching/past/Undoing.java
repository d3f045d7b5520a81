package io.anabranch.branching.past;

import io.anabranch.base.Bytes;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.model.change.SchemaChange;
import io.anabranch.model.change.TableChange;
import io.anabranch.model.change.Translator;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.row.RowChange;
import io.anabranch.model.schema.TableId;
import io.anabranch.model.type.Casts;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Takes production's commits and swaps from newer to older, and works out the net changes that undo
 * them in the tables as they are after them all.
 */
final class Undoing {
  private static final int HEAP_PER_CHANGE = 200;

  /** The store sorts a batch's writes on the shard's loop, unless they come in order. */
  private static final Comparator<RowChange> BY_KEY =
      Comparator.<RowChange>comparingLong(change -> change.table().value())
          .thenComparing(RowChange::key);

  private record Row(TableId table, Bytes key) {}

  /** What the swaps so far do to a table's rows, oldest first. */
  private final Map<TableId, Deque<UnaryOperator<Bytes>>> conversions = new HashMap<>();

  private final Set<TableId> dropped = new HashSet<>();
  private final Map<Row, RowChange> net = new LinkedHashMap<>();
  private long heapBytes;

  void swapped(SchemaChange change) {
    for (TableChange table : change.tables()) {
      if (table instanceof TableChange.Dropped) {
        dropped.add(table.id());
      } else if (table instanceof TableChange.Altered altered && !altered.rows().isIdentity()) {
        conversions
            .computeIfAbsent(table.id(), _ -> new ArrayDeque<>())
            .addFirst(conversion(altered));
      }
    }
  }

  private static UnaryOperator<Bytes> conversion(TableChange.Altered change) {
    var translator = new Translator(change.rows());
    boolean keepsKey = change.rows().map(Undoing::unnarrowed).keepsKey();
    return row -> {
      if (!keepsKey) {
        throw unfit(change, "was written and then given another primary key");
      }
      try {
        return translator.translate(row).row();
      } catch (SqlException _) {
        throw unfit(change, "had a value that its present types cannot hold");
      }
    };
  }

  /** Leaves out the casts that either keep a value's bytes or fail, as a reverted widening does. */
  private static Expr unnarrowed(Expr value) {
    return switch (value) {
      case Expr.Cast cast when cast.type().isInteger() && undoesWidening(cast.operand(), cast) ->
          unnarrowed(cast.operand());
      case Expr.ExactCast cast when undoesWidening(cast.operand(), cast) ->
          unnarrowed(cast.operand());
      default -> value;
    };
  }

  private static boolean undoesWidening(Expr wide, Expr narrow) {
    return narrow.type().alias() == null && Casts.keepsBytes(narrow.type(), wide.type());
  }

  private static SqlException unfit(TableChange.Altered change, String what) {
    return new SqlException(
        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
        "table \"%s\" %s".formatted(change.before().name(), what));
  }

  void committed(RowChange change) {
    if (dropped.contains(change.table())) {
      return;
    }
    net.compute(
        new Row(change.table(), change.key()),
        (_, later) -> {
          var undo =
              new RowChange(
                  change.table(),
                  change.key(),
                  later == null ? converted(change.table(), change.after()) : later.before(),
                  converted(change.table(), change.before()));
          heapBytes += heapOf(undo) - (later == null ? 0 : heapOf(later));
          return undo;
        });
  }

  private @Nullable Bytes converted(TableId table, @Nullable Bytes row) {
    Deque<UnaryOperator<Bytes>> steps = conversions.get(table);
    if (row != null && steps != null) {
      for (UnaryOperator<Bytes> step : steps) {
        row = step.apply(row);
      }
    }
    return row;
  }

  private static long heapOf(RowChange change) {
    return HEAP_PER_CHANGE
        + length(change.key())
        + length(change.before())
        + length(change.after());
  }

  private static long length(@Nullable Bytes bytes) {
    return bytes == null ? 0 : bytes.length();
  }

  long heapBytes() {
    return heapBytes;
  }

  /** Returns the changes that it has gathered since the last call. */
  List<RowChange> take() {
    List<RowChange> changes =
        net.values().stream()
            .filter(change -> !Objects.equals(change.before(), change.after()))
            .sorted(BY_KEY)
            .toList();
    net.clear();
    heapBytes = 0;
    return changes;
  }
}
