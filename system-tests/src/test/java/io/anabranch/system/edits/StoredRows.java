package io.anabranch.system.edits;

import io.anabranch.base.Bytes;
import io.anabranch.model.change.SchemaChange;
import io.anabranch.model.change.TableChange;
import io.anabranch.model.change.Translator;
import io.anabranch.model.row.RowCodec;
import io.anabranch.model.schema.Layout;
import io.anabranch.model.schema.Schema;
import io.anabranch.model.schema.Table;
import io.anabranch.model.schema.TableId;
import io.anabranch.model.type.TextFormat;
import java.nio.charset.StandardCharsets;
import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Each table's rows in their stored form, for the tests that predict rows with the translator. */
record StoredRows(Map<TableId, List<Bytes>> byTable) {
  static StoredRows read(Session session, Schema schema) {
    return new StoredRows(
        schema.tables().stream()
            .collect(
                Collectors.toMap(
                    Table::id,
                    table ->
                        session.rows(table.name()).stream()
                            .map(row -> parse(table, row))
                            .toList())));
  }

  List<Bytes> of(TableId table) {
    return byTable.getOrDefault(table, List.of());
  }

  /** Returns the rows after a change, or throws if one cannot be converted. */
  StoredRows after(SchemaChange change) {
    Map<TableId, List<Bytes>> result = new HashMap<>(byTable);
    for (TableChange table : change.tables()) {
      List<Bytes> old = Objects.requireNonNullElse(result.remove(table.id()), List.of());
      if (table instanceof TableChange.Altered altered) {
        result.put(
            altered.after().id(),
            old.stream().map(row -> new Translator(altered.rows()).translate(row).row()).toList());
      }
    }
    return new StoredRows(result);
  }

  /** Returns each table's rows as {@link Session#rows} gives them. */
  Map<String, List<String>> text(Schema schema) {
    return schema.tables().stream()
        .collect(Collectors.toMap(Table::name, table -> text(table, of(table.id()))));
  }

  static List<String> text(Table table, List<Bytes> rows) {
    return rows.stream()
        .map(new RowCodec(table.layout())::decode)
        .map(values ->
            IntStream.range(table.hasPrimaryKey() ? 0 : 1, values.size())
                .mapToObj(i ->
                    values.get(i) == null
                        ? "null"
                        : TextFormat.format(
                            table.columns().get(i).type(), values.get(i), ZoneOffset.UTC))
                .collect(Collectors.joining("|")))
        .sorted()
        .toList();
  }

  static Bytes parse(Table table, String row) {
    // PostgreSQL has no row ids, and no two rows of these tests are equal.
    String rowId =
        table.hasPrimaryKey()
            ? ""
            : UUID.nameUUIDFromBytes(row.getBytes(StandardCharsets.UTF_8)) + "|";
    List<String> fields = List.of((rowId + row).split("\\|", -1));
    return new RowCodec(table.layout())
        .encode(
            IntStream.range(0, fields.size())
                .mapToObj(i ->
                    fields.get(i).equals("null")
                        ? null
                        : TextFormat.parse(
                            table.columns().get(i).type(), fields.get(i), ZoneOffset.UTC))
                .toList());
  }

  /** Returns the value of a row's second column, which no random edit changes. */
  static long id(Layout layout, Bytes row) {
    return (Long) new RowCodec(layout).get(row, layout.keyTakesNull() == null ? 1 : 2);
  }
}
