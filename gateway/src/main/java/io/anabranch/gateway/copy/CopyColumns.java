package io.anabranch.gateway.copy;

import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.gateway.exec.Defaults;
import io.anabranch.gateway.wire.MessageWriter;
import io.anabranch.model.schema.Column;
import io.anabranch.model.schema.Table;
import io.anabranch.sql.syntax.Copy;
import java.util.List;

/** The column list of a COPY in either direction. */
public final class CopyColumns {
  private CopyColumns() {}

  public static List<Column> of(Table table, List<String> names) {
    List<Column> columns = Defaults.columns(table, names);
    for (Column column : columns) {
      if (column.generated() != null && !names.isEmpty()) {
        throw new SqlException(
            SqlState.INVALID_COLUMN_REFERENCE,
            "column \"" + column.name() + "\" is a generated column",
            "Generated columns cannot be used in COPY.",
            null);
      }
    }
    return columns.stream().filter(column -> column.generated() == null).toList();
  }

  /** Returns their names as the statement has them, which during an overlap may be old ones. */
  static List<String> names(Table table, List<String> written) {
    List<Column> columns = of(table, written);
    return written.isEmpty() ? columns.stream().map(Column::name).toList() : written;
  }

  static void requireAmong(List<String> copied, List<String> named, String option) {
    for (String name : named) {
      if (!copied.contains(name)) {
        throw new SqlException(
            SqlState.INVALID_COLUMN_REFERENCE,
            option + " column \"" + name + "\" not referenced by COPY");
      }
    }
  }

  /** Sends CopyInResponse or CopyOutResponse. */
  static void announce(char type, Copy.Options options, int columnCount, MessageWriter output) {
    int format = options.format() == Copy.Format.BINARY ? 1 : 0;
    output.begin(type).int8(format).int16(columnCount);
    for (int i = 0; i < columnCount; i++) {
      output.int16(format);
    }
    output.end();
  }

  /** Requires a header line that names the columns, in their order. */
  static void requireHeader(List<String> columns, List<String> header) {
    if (header.size() != columns.size()) {
      throw RecordReader.malformed(
          "wrong number of fields in header line: got %d, expected %d"
              .formatted(header.size(), columns.size()));
    }
    for (int i = 0; i < columns.size(); i++) {
      if (!header.get(i).equals(columns.get(i))) {
        throw RecordReader.malformed(
            "column name mismatch in header line field %d: got \"%s\", expected \"%s\""
                .formatted(i + 1, header.get(i), columns.get(i)));
      }
    }
  }
}
