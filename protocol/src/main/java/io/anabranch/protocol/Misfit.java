package io.anabranch.protocol;

import io.anabranch.base.Bytes;
import io.anabranch.base.SqlState;
import io.anabranch.model.row.RowCodec;
import io.anabranch.model.schema.Column;
import io.anabranch.model.schema.Table;
import io.anabranch.model.type.TextFormat;
import io.anabranch.model.type.Texts;
import io.anabranch.model.type.Type;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;

/**
 * A row that does not fit a schema.
 *
 * @param key the row's production key, in key order
 */
public record Misfit(String table, List<KeyPart> key, SqlState state, String reason) {
  public Misfit {
    reason = Texts.abridge(reason);
  }

  /** Returns what stops a branch's change of a table's primary key, in place of any one row. */
  public static Misfit ofHiddenRows(String table) {
    return new Misfit(
        table,
        List.of(),
        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
        "cannot change the primary key of table \"%s\" while the branch's own writes hide rows of production"
            .formatted(table));
  }

  /** Returns a row's key as users see it. */
  public static List<KeyPart> keyOf(Table table, Bytes key) {
    List<Object> values = new RowCodec(table.layout()).decodeKey(key);
    List<KeyPart> parts = new ArrayList<>();
    List<Column> columns = table.keyColumns();
    for (int i = 0; i < columns.size(); i++) {
      Column column = columns.get(i);
      // Only a shard key beside a row id can be NULL, and the row id alone names the row.
      if (values.get(i) != null) {
        parts.add(
            new KeyPart(
                column.name(),
                column.type(),
                TextFormat.format(column.type(), values.get(i), ZoneOffset.UTC)));
      }
    }
    return parts;
  }

  /** One key column, and its value as PostgreSQL prints it. */
  public record KeyPart(String column, Type type, String text) {
    public KeyPart {
      text = Texts.abridge(text);
    }
  }

  /** How many misfits there are, and the first of them. */
  public record Listing(long count, List<Misfit> first) {
    /** How many a shard names of those that stop a switch. On a branch it counts no further. */
    public static final int OF_A_SWITCH = 100;

    public static final Listing NONE = new Listing(0, List.of());
  }
}
