package io.anabranch.catalog.drive;

import com.google.common.collect.Sets;
import com.google.common.collect.Streams;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.catalog.state.Failure;
import io.anabranch.model.change.Conversions;
import io.anabranch.model.change.SchemaChange;
import io.anabranch.model.change.TableChange;
import io.anabranch.model.expr.Environment;
import io.anabranch.model.expr.Evaluator;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Exprs;
import io.anabranch.model.schema.ColumnId;
import io.anabranch.model.schema.Index;
import io.anabranch.model.schema.Table;
import io.anabranch.model.schema.TableId;
import io.anabranch.model.type.Values;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Measures what a change grows by on the shards. They put a column's value in the place of each
 * mention in a check or an index, so a short statement can repeat a long constant many times.
 */
final class Repetitions {
  /** About what a part of an expression takes when it is encoded, beside a constant's value. */
  private static final long BYTES_PER_PART = 4;

  /** Each copy is in a tree's definition, its encoding, a batch and a compiled expression. */
  private static final long HEAP_PER_BYTE = 16;

  private Repetitions() {}

  /** Throws unless a shard with so much heap for definitions can place the change. */
  static void requireRoom(SchemaChange change, long heapBytes) {
    long needed = HEAP_PER_BYTE * bytesOf(change);
    if (needed > heapBytes) {
      throw new Stopped(
          Failure.of(
              new SqlException(
                  SqlState.PROGRAM_LIMIT_EXCEEDED,
                  ("the change would take %d MB of heap on each shard, and the smallest node has %d MB for it;"
                          + " a new column's value counts for each mention in a check, an index or another column")
                      .formatted(Math.ceilDiv(needed, 1 << 20), heapBytes >> 20))));
    }
  }

  /** What one check, index or mapping of a table repeats. */
  private record Repeated(TableId table, Object where, long bytes) {}

  static long bytesOf(SchemaChange change) {
    return in(change).mapToLong(Repeated::bytes).sum();
  }

  /** Returns whether later edits repeat something that the earlier ones did not. */
  static boolean addsAny(SchemaChange earlier, SchemaChange later) {
    Set<Repeated> known = in(earlier).collect(Collectors.toSet());
    return !in(later).allMatch(known::contains);
  }

  private static Stream<Repeated> in(SchemaChange change) {
    return change.tables().stream()
        .flatMap(
            table -> table instanceof TableChange.Altered altered ? in(altered) : Stream.empty())
        .filter(repeated -> repeated.bytes() > 0);
  }

  private static Stream<Repeated> in(TableChange.Altered change) {
    Map<ColumnId, Expr> values = change.rows().valuesById();
    Map<ColumnId, Long> sizes = new HashMap<>();
    ToLongFunction<ColumnId> size =
        column ->
            sizes.computeIfAbsent(column, _ -> bytesOf(Objects.requireNonNull(values.get(column))));
    ToLongFunction<Stream<Expr>> mentioned =
        rules ->
            rules
                .flatMap(Exprs::walk)
                .mapToLong(part ->
                    part instanceof Expr.ColumnRef read ? size.applyAsLong(read.column()) : 0)
                .sum();
    Set<Expr> seen = Sets.newIdentityHashSet();
    long inValues =
        change.rows().values().stream()
            .flatMap(Exprs::walk)
            .filter(part -> part instanceof Expr.Constant && !seen.add(part))
            .mapToLong(Repetitions::writtenBytes)
            .sum();
    Table table = change.after();
    return Streams.concat(
        Stream.of(new Repeated(table.id(), change.rows(), inValues)),
        table.checks().stream()
            .map(check ->
                new Repeated(
                    table.id(), check, mentioned.applyAsLong(Stream.of(check.condition())))),
        table.indexes().stream()
            .map(index ->
                new Repeated(table.id(), index, mentioned.applyAsLong(expressionsOf(index)))));
  }

  private static long bytesOf(Expr value) {
    return value instanceof Expr.ColumnRef
        ? 0
        : Math.max(writtenBytes(value), computedBytes(value));
  }

  private static Stream<Expr> expressionsOf(Index index) {
    return Stream.concat(
        index.parts().stream().map(Index.Part::value), Stream.ofNullable(index.predicate()));
  }

  private static long writtenBytes(Expr value) {
    return Exprs.walk(value)
        .mapToLong(part ->
            BYTES_PER_PART
                + (part instanceof Expr.Constant constant && constant.value() != null
                    ? constant.value().length()
                    : 0))
        .sum();
  }

  private static long computedBytes(Expr value) {
    return Conversions.isConstant(value)
        ? Values.weight(Evaluator.constant(value, List.of(), Environment.DEFAULT))
        : 0;
  }
}
