package io.anabranch.catalog.history;

import io.anabranch.api.Diff;
import io.anabranch.base.Bytes;
import io.anabranch.catalog.state.Seed;
import io.anabranch.model.expr.Evaluator;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Exprs;
import io.anabranch.model.row.RowChange;
import io.anabranch.model.row.RowCodec;
import io.anabranch.model.schema.Column;
import io.anabranch.model.schema.ColumnId;
import io.anabranch.model.schema.Table;
import io.anabranch.model.type.TextFormat;
import io.anabranch.model.type.Type;
import io.anabranch.protocol.control.SeedRowRequests;
import io.anabranch.sql.print.SqlPrinter;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Encodes and prints the seed rows of one table, as clients see it. */
final class SeedTable {
  private final Table table;
  private final RowCodec codec;
  private final Map<Integer, Evaluator> generated = new TreeMap<>();

  SeedTable(Table table) {
    this.table = table;
    codec = new RowCodec(table.layout());
    for (Column column : table.columns()) {
      if (column.generated() != null) {
        generated.put(
            table.position(column.id()), Evaluator.ofStored(column.generated(), table.layout()));
      }
    }
  }

  Table table() {
    return table;
  }

  Seed parse(SeedRowRequests.Insert insert, long revision) {
    int[] places =
        table.columns().stream()
            .mapToInt(column -> insert.columns().indexOf(column.name()))
            .toArray();
    List<Bytes> rows = new ArrayList<>();
    for (List<SeedRowRequests.Value> given : insert.rows()) {
      List<@Nullable Object> values = new ArrayList<>();
      for (int field = 0; field < places.length; field++) {
        String text = places[field] < 0 ? null : given.get(places[field]).text();
        values.add(
            text == null
                ? null
                : TextFormat.parse(table.columns().get(field).type(), text, ZoneOffset.UTC));
      }
      rows.add(completed(values));
    }
    return new Seed(
        table.id(), rows, idsOf(insert.kept()), idsOf(insert.redrawn()), revision, false);
  }

  private Set<ColumnId> idsOf(Set<String> names) {
    return names.stream().map(name -> table.column(name).id()).collect(Collectors.toSet());
  }

  private Bytes completed(List<@Nullable Object> values) {
    Bytes given = codec.encode(values);
    generated.forEach((field, value) -> values.set(field, value.evaluate(given)));
    return generated.isEmpty() ? given : codec.encode(values);
  }

  Bytes with(Bytes row, Column column, long drawn) {
    List<@Nullable Object> values = new ArrayList<>(codec.decode(row));
    values.set(
        table.position(column.id()),
        TextFormat.parse(column.type(), Long.toString(drawn), ZoneOffset.UTC));
    return completed(values);
  }

  /** Returns those of the columns that still draw whole numbers. */
  List<Column> counted(Set<ColumnId> ids) {
    return table.columns().stream()
        .filter(
            column -> ids.contains(column.id()) && column.isCounted() && column.type().isInteger())
        .toList();
  }

  /** Returns whether a column's values will be others in production. */
  static boolean standsIn(Seed seed, Column column) {
    return seed.redrawn().contains(column.id())
        || (column.generated() != null
            && !Collections.disjoint(seed.redrawn(), Exprs.columns(column.generated())));
  }

  Stream<String> texts(Seed seed, Column column) {
    return seed.rows().stream()
        .flatMap(row -> Stream.ofNullable(codec.get(row, table.position(column.id()))))
        .map(value -> TextFormat.format(column.type(), value, ZoneOffset.UTC));
  }

  LongStream numbers(Seed seed, Column column) {
    return seed.rows().stream()
        .flatMap(row -> Stream.ofNullable(codec.get(row, table.position(column.id()))))
        .mapToLong(value -> ((Number) value).longValue());
  }

  RowChange insertOf(Bytes row) {
    return new RowChange(table.id(), codec.key(row), null, row);
  }

  int shardOf(Bytes row, int shards) {
    return ToolTable.shardOf(table, codec, row, shards);
  }

  /**
   * Leaves out each value that the column would get anyway. So a column that production adds
   * meanwhile changes no statement, and voids no approval.
   */
  Diff.Change statement(Seed seed, Bytes row) {
    List<Column> redrawn = counted(seed.redrawn());
    List<String> names = new ArrayList<>();
    List<String> values = new ArrayList<>();
    boolean overrides = false;
    for (Column column : table.visibleColumns()) {
      String value = literal(column.type(), codec.get(row, table.position(column.id())));
      if (column.generated() == null && !redrawn.contains(column) && !isDefault(column, value)) {
        names.add(SqlPrinter.identifier(column.name()));
        values.add(value);
        overrides |=
            column.identity() != null && column.identity().kind() == Column.Identity.Kind.ALWAYS;
      }
    }
    String rows =
        names.isEmpty()
            ? "DEFAULT VALUES"
            : "(%s) %sVALUES (%s)"
                .formatted(
                    String.join(", ", names),
                    overrides ? "OVERRIDING SYSTEM VALUE " : "",
                    String.join(", ", values));
    return new Diff.Change(
        Diff.SEEDS + table.name(), "INSERT INTO " + SqlPrinter.name(table) + " " + rows);
  }

  private static boolean isDefault(Column column, String value) {
    return column.defaultValue() instanceof Expr.Constant preset
        ? literal(preset.type(), Exprs.value(preset)).equals(value)
        : column.defaultValue() == null && column.identity() == null && value.equals("NULL");
  }

  private static String literal(Type type, @Nullable Object value) {
    if (value == null) {
      return "NULL";
    }
    String text = TextFormat.format(type, value, ZoneOffset.UTC);
    return type.isInteger() ? text : SqlPrinter.literal(text);
  }
}
