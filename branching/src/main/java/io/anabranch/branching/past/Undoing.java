package io.anabranch.branching.past;

import com.google.common.collect.Streams;
import io.anabranch.base.Bytes;
import io.anabranch.base.SqlException;
import io.anabranch.model.change.RowMapping;
import io.anabranch.model.change.SchemaChange;
import io.anabranch.model.change.TableChange;
import io.anabranch.model.change.Translator;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Exprs;
import io.anabranch.model.row.RowChange;
import io.anabranch.model.schema.ColumnId;
import io.anabranch.model.schema.Schema;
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

  /** A logged row has no form in its table of today. */
  private static final class Unfit extends RuntimeException {
    private final String reason;

    Unfit(String reason) {
      super(reason);
      this.reason = reason;
    }
  }

  /** What the swaps so far do to a table's rows, oldest first. */
  private final Map<TableId, Deque<UnaryOperator<Bytes>>> conversions = new HashMap<>();

  private final Map<Row, RowChange> net = new LinkedHashMap<>();

  /** Of each table, the columns from which those of the moment are made after the swaps so far. */
  private final Map<TableId, Set<ColumnId>> needed = new HashMap<>();

  private final Schema wanted;
  private final Set<TableId> leftOut;
  private final Map<TableId, String> failed = new HashMap<>();
  private long heapBytes;

  /** Takes the schema of the moment, and those of its tables that the branch will not show. */
  Undoing(Schema wanted, Set<TableId> missing) {
    this.wanted = wanted;
    leftOut = new HashSet<>(missing);
  }

  /** Returns the tables that it had to give up, each with the reason. */
  Map<TableId, String> failed() {
    return Map.copyOf(failed);
  }

  void swapped(SchemaChange change) {
    for (TableChange table : change.tables()) {
      if (table instanceof TableChange.Dropped) {
        leftOut.add(table.id());
      } else if (table instanceof TableChange.Altered altered
          && !altered.rows().isIdentity()
          && !leftOut.contains(table.id())) {
        conversions
            .computeIfAbsent(table.id(), _ -> new ArrayDeque<>())
            .addFirst(conversion(altered, neededOf(altered)));
      }
    }
  }

  /** Returns a swap's mapping with NULL for each column that the moment has no need of. */
  private RowMapping neededOf(TableChange.Altered change) {
    Set<ColumnId> columns = needed.computeIfAbsent(change.id(), _ -> new HashSet<>());
    wanted
        .findTable(change.id())
        .ifPresent(table -> table.columns().forEach(column -> columns.add(column.id())));
    RowMapping all = change.rows();
    columns.addAll(all.to().key());
    var some =
        new RowMapping(
            all.from(),
            all.to(),
            Streams.zip(
                    all.to().fields().stream(),
                    all.values().stream(),
                    (field, value) ->
                        columns.contains(field.id()) ? value : Exprs.constant(field.type(), null))
                .toList());
    columns.addAll(some.columnsRead());
    return some;
  }

  /** A column that was added since may fail on a row that was gone by then. */
  private static UnaryOperator<Bytes> conversion(TableChange.Altered change, RowMapping needed) {
    List<Translator> translators = List.of(new Translator(change.rows()), new Translator(needed));
    boolean keepsKey = change.rows().map(Undoing::unnarrowed).keepsKey();
    return row -> {
      if (!keepsKey) {
        throw new Unfit("it was written and then given another primary key");
      }
      for (Translator translator : translators) {
        try {
          return translator.translate(row).row();
        } catch (SqlException _) {
          // The next asks less of the row.
        }
      }
      throw new Unfit("it had a value that its present types cannot hold");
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

  void committed(RowChange change) {
    if (leftOut.contains(change.table())) {
      return;
    }
    try {
      undo(change);
    } catch (Unfit e) {
      leftOut.add(change.table());
      failed.put(change.table(), e.reason);
    }
  }

  private void undo(RowChange change) {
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
