package io.anabranch.model.row;

import io.anabranch.base.Bytes;
import io.anabranch.model.schema.Column;
import io.anabranch.model.schema.Table;
import io.anabranch.model.type.TextFormat;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/** Names a row in a message. */
public final class RowText {
  private RowText() {}

  /** Returns a row's key as PostgreSQL's errors do, or all its values if its table has no key. */
  public static String key(Table table, Bytes row) {
    var codec = new RowCodec(table.layout());
    List<Column> columns = table.hasPrimaryKey() ? table.keyColumns() : table.visibleColumns();
    List<String> values = new ArrayList<>();
    for (Column column : columns) {
      Object value = codec.get(row, table.position(column.id()));
      values.add(value == null ? "null" : TextFormat.format(column.type(), value, ZoneOffset.UTC));
    }
    return columns.stream().map(Column::name).collect(Collectors.joining(", ", "(", ")"))
        + "=("
        + String.join(", ", values)
        + ")";
  }
}
