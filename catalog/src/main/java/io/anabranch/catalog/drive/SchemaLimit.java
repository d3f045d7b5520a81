package io.anabranch.catalog.drive;

import com.google.common.base.Utf8;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.base.Wire;
import io.anabranch.catalog.state.Branch;
import io.anabranch.catalog.state.CatalogState;
import io.anabranch.catalog.state.Failure;
import io.anabranch.model.change.RowMapping;
import io.anabranch.model.change.SchemaChange;
import io.anabranch.model.change.TableChange;
import io.anabranch.model.expr.ConstantBudget;
import io.anabranch.model.expr.CostlyExpressions;
import io.anabranch.model.expr.Environment;
import io.anabranch.model.expr.Evaluator;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Exprs;
import io.anabranch.model.schema.Check;
import io.anabranch.model.schema.Column;
import io.anabranch.model.schema.Index;
import io.anabranch.model.schema.Schema;
import io.anabranch.model.schema.Table;
import io.anabranch.model.schema.View;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Refuses a schema that some node could not hold. Each shard has its own copies of all of it, and a
 * change that is in a shard's log must be applied at every start.
 *
 * @param heapBytes the least heap that any shard or catalog node has for each schema that it holds
 */
public record SchemaLimit(long heapBytes) {
  /** These cover the old and the new schema, as both are held during a change. */
  private static final long HEAP_PER_TREE = 4_000;

  private static final long HEAP_PER_COLUMN = 400;
  private static final long HEAP_PER_ENCODED_BYTE = 6;

  /**
   * A long constant or comment is also in the changes, several times, and in their encodings. On a
   * small heap each copy takes whole pages of 2 MB.
   */
  private static final long HEAP_PER_LONG_BYTE = 40;

  /**
   * A store has a record for each tree, with its long enums, and a change of an enum rewrites them
   * all in one batch. See journal/enums-encoded-once.md for the weights that failed.
   */
  private static final long HEAP_PER_ENUM_BYTE = 16;

  /** A column, index or check that is encoded in more has long constants. */
  private static final long ORDINARY_BYTES = 200;

  private static final int ORDINARY_COMMENT = 1_000;

  static final long HEAP_PER_CHANGE_BYTE = 4;
  private static final int MOST_UNBOUNDED_VALUES = 256;

  /** Throws {@link Stopped} if the change makes the schema too large. It may always shrink. */
  void require(Schema before, SchemaChange change) {
    Repetitions.requireRoom(change, heapBytes);
    long needed = heapOf(change.applyTo(before));
    if (needed > heapBytes && needed > heapOf(before)) {
      throw new Stopped(
          Failure.of(new SqlException(SqlState.PROGRAM_LIMIT_EXCEEDED, refusalOf(needed))));
    }
  }

  Optional<String> refusalOf(Schema schema) {
    return Optional.of(heapOf(schema)).filter(needed -> needed > heapBytes).map(this::refusalOf);
  }

  /** A restore holds one schema, where the estimate covers two. */
  public Optional<String> refusalOfRestored(long needed) {
    return needed / 2 > heapBytes ? Optional.of(refusalOf(needed)) : Optional.empty();
  }

  private String refusalOf(long needed) {
    return ("the schema would take %d MB of heap on each shard, and the smallest node has %d MB for it;"
            + " drop tables, comments or long constants, or give the nodes more memory")
        .formatted(Math.ceilDiv(needed, 1 << 20), heapBytes >> 20);
  }

  /**
   * Throws {@link Stopped} if the catalog cannot keep another change of production for the branch
   * with the oldest base, which needs them all for its merge or rebase.
   */
  static void requireRoomInHistory(CatalogState state) {
    Branch oldest =
        state.branches().values().stream()
            .min(Comparator.comparingLong(branch -> branch.definition().baseVersion()))
            .orElse(null);
    if (oldest != null
        && HEAP_PER_CHANGE_BYTE
                * state.production().encodedBytesSince(oldest.definition().baseVersion())
            > Runtime.getRuntime().maxMemory() / 3) {
      throw new Stopped(
          Failure.of(
              new SqlException(
                  SqlState.PROGRAM_LIMIT_EXCEEDED,
                  ("the catalog has no room for more of production's changes since the base of branch \"%s\";"
                          + " rebase or drop that branch, or give the catalog more memory")
                      .formatted(oldest.name()))));
    }
  }

  /** Returns whether every shard can hold so many bytes of encoded changes, and decode them. */
  boolean holdsChanges(long bytes) {
    return (HEAP_PER_CHANGE_BYTE + HEAP_PER_ENCODED_BYTE) * bytes <= heapBytes;
  }

  /** Throws unless the values with which all of a branch's edits fill new columns fit a budget. */
  static void requireSmallFills(SchemaChange edits) {
    new ConstantBudget()
        .run(() -> {
          for (TableChange table : edits.tables()) {
            if (table instanceof TableChange.Altered altered) {
              altered.rows().values().stream()
                  .filter(value -> Exprs.columns(value).isEmpty())
                  .forEach(SchemaLimit::charge);
            }
          }
        });
  }

  /** Edits that are each too simple to need a bound can double a conversion again and again. */
  static void requireBoundedConversions(SchemaChange before, SchemaChange after) {
    int values = mostUnboundedValues(after);
    if (values > MOST_UNBOUNDED_VALUES && values > mostUnboundedValues(before)) {
      throw RowMapping.tooLarge();
    }
  }

  private static int mostUnboundedValues(SchemaChange edits) {
    return edits.tables().stream()
        .flatMap(table ->
            table instanceof TableChange.Altered altered
                ? altered.rows().values().stream()
                : Stream.<Expr>empty())
        .mapToInt(CostlyExpressions::unboundedValues)
        .max()
        .orElse(0);
  }

  private static void charge(Expr fill) {
    Exprs.constant(fill.type(), Evaluator.constant(fill, List.of(), Environment.DEFAULT));
  }

  public static long heapOf(Schema schema) {
    long bytes = HEAP_PER_ENCODED_BYTE * Wire.encode(Schema.class, schema).length();
    for (Table table : schema.tables()) {
      bytes += HEAP_PER_TREE * (1 + table.indexes().size() + table.checks().size());
      bytes += HEAP_PER_COLUMN * table.columns().size();
      bytes += HEAP_PER_LONG_BYTE * longConstantBytes(table);
      bytes += HEAP_PER_ENUM_BYTE * enumBytesOfTrees(table);
    }
    for (View view : schema.all(View.class)) {
      bytes += HEAP_PER_LONG_BYTE * Wire.bodyLength(View.class, view);
    }
    for (String comment : schema.comments().values()) {
      bytes += HEAP_PER_LONG_BYTE * Math.max(0, Utf8.encodedLength(comment) - ORDINARY_COMMENT);
    }
    return bytes;
  }

  /** An older branch or a revert has a tree for each column, to find the values that it lacks. */
  static long enumBytesOfTrees(Table table) {
    int once = Wire.appendixLength(Table.class, table);
    if (once == 0) {
      return 0;
    }
    return once
        + table.columns().stream().mapToLong(each -> Wire.appendixLength(Column.class, each)).sum()
        + table.indexes().stream().mapToLong(index -> Wire.appendixLength(Index.class, index)).sum()
        + table.checks().stream().mapToLong(check -> Wire.appendixLength(Check.class, check)).sum();
  }

  static long longConstantBytes(Table table) {
    long parts =
        1L
            + table.columns().size()
            + table.indexes().size()
            + table.checks().size()
            + table.foreignKeys().size();
    return Math.max(0, Wire.bodyLength(Table.class, table) - ORDINARY_BYTES * parts);
  }
}
