package io.anabranch.model.schema;

import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Typing;
import io.anabranch.model.type.Type;
import java.util.List;
import java.util.stream.Stream;

/**
 * The column that tells apart the rows of a table without a primary key. It comes first in the row,
 * and follows the shard key in the stored key. To everything below SQL it is an ordinary key
 * column.
 *
 * <p>Its values are random, so production, its branches and a restored cluster need not agree on
 * anything to keep theirs apart.
 */
public final class RowIds {
  /** A statement can read the column by this name. Nothing lists it, and nothing can set it. */
  public static final String NAME = "anabranch_row_id";

  /** Draws the id of a new row. */
  public static final Expr NEXT = Typing.function("gen_random_uuid", List.of());

  private RowIds() {}

  public static Column column(ColumnId id) {
    return new Column(id, NAME, Type.UUID, true, NEXT, null, null);
  }

  /** Returns the stored key. It has no name, since it is no object of the schema. */
  public static Table.PrimaryKey key(ColumnId shardKey, ColumnId rowId) {
    return new Table.PrimaryKey(
        new IndexId(rowId.value()), "", Stream.of(shardKey, rowId).distinct().toList());
  }
}
