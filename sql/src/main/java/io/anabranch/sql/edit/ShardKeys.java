package io.anabranch.sql.edit;

import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.model.schema.Column;
import io.anabranch.model.schema.ForeignKey;
import io.anabranch.model.schema.Index;
import io.anabranch.model.schema.TablePlacement;
import io.anabranch.model.type.Type;
import io.anabranch.sql.syntax.Ddl;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** The rules that keep each row of a table on its shard, and each unique key within one shard. */
final class ShardKeys {
  private static final String ON_ONE_SHARD =
      "create the table on a single shard, WITH (placement = 'single') or after SET anabranch.placement = 'single'.";

  private final SchemaDraft schema;
  private final TableDraft table;

  ShardKeys(SchemaDraft schema, TableDraft table) {
    this.schema = schema;
    this.table = table;
  }

  /** Places a new table: as its statement says, or else as its session does. */
  void place(Ddl.CreateTable create) {
    if (create.shardKey() != null) {
      if (create.placement() == TablePlacement.SINGLE) {
        throw new SqlException(
            SqlState.INVALID_PARAMETER_VALUE, "a table on a single shard has no shard key");
      }
      use(table.column(create.shardKey()));
    } else if (create.placement() != null) {
      table.placement = create.placement();
    } else {
      table.placement =
          ToolTables.isUnsharded(table.name) ? TablePlacement.SINGLE : schema.context().placement();
    }
  }

  /** Decides or checks the shard key under a new primary key. */
  void follow(List<Column> primaryKey) {
    Column key = table.shardKeyColumn().orElse(null);
    if (key == null
        || table.placement == TablePlacement.SINGLE
        || !(isSpread() || primaryKey.contains(key))) {
      use(primaryKey.getFirst());
    } else if (!primaryKey.contains(key)) {
      throw notIncluded("a primary key", key);
    }
    table.indexes.forEach(this::requireLocal);
  }

  /** Returns the shard key that the table has if it stays without a primary key. */
  Column withoutPrimaryKey(Column rowId) {
    if (table.placement == TablePlacement.SINGLE) {
      return rowId;
    }
    Column key = keyOrFirstColumn().orElse(rowId);
    table.indexes.forEach(index -> requireLocal(index, key));
    return key;
  }

  private Optional<Column> keyOrFirstColumn() {
    return table
        .shardKeyColumn()
        .or(() ->
            table.columns.stream()
                .filter(column ->
                    column.generated() == null && !column.type().scalar().equals(Type.JSON))
                .findFirst());
  }

  /** Fails unless each row is sure to be on the shard of its parent. */
  void requireLocal(ForeignKey key, TableDraft parent) {
    var ofParent = new ShardKeys(schema, parent);
    if (!isSpread() && !ofParent.isSpread()) {
      return;
    }
    // A primary key that the same transaction adds later must not choose another.
    settle();
    ofParent.settle();
    boolean pairsShardKeys =
        IntStream.range(0, key.columns().size())
            .anyMatch(i ->
                key.columns().get(i).equals(table.shardKey)
                    && key.referenced().get(i).equals(parent.shardKey));
    if (!isSpread() || !ofParent.isSpread() || !pairsShardKeys) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "a foreign key across shards is not supported",
          "Table %s, table %s, and each shard checks only its own rows."
              .formatted(describe(), ofParent.describe()),
          "Let the key lead from shard key to shard key, or create both tables on a single shard, WITH (placement = 'single') or after SET anabranch.placement = 'single'.");
    }
  }

  private void settle() {
    if (isSpread()) {
      keyOrFirstColumn().ifPresent(this::use);
    }
  }

  private String describe() {
    return "\""
        + table.name
        + "\" is "
        + table
            .shardKeyColumn()
            .filter(_ -> isSpread())
            .map(key -> "sharded by \"" + key.name() + "\"")
            .orElse("on a single shard");
  }

  void requireLocal(Index index) {
    table.shardKeyColumn().ifPresent(key -> requireLocal(index, key));
  }

  private void requireLocal(Index index, Column key) {
    if (index.unique()
        && isSpread()
        && index.parts().stream().noneMatch(part -> part.value().equals(key.reference()))) {
      throw notIncluded("a unique index", key);
    }
  }

  void drop(Column column) {
    if (column.id().equals(table.shardKey)) {
      if (isSpread()) {
        throw wouldMoveRows("dropping the shard key", column);
      }
      table.shardKey = null;
    }
  }

  void requireSameShards(Column column, Type type, boolean widens) {
    boolean sameShards =
        widens && (type.equals(column.type()) || (type.isInteger() && column.type().isInteger()));
    if (column.id().equals(table.shardKey) && isSpread() && !sameShards) {
      throw wouldMoveRows("changing the shard key's type or values", column);
    }
  }

  private void use(Column key) {
    if (key.generated() != null && isSpread()) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "a generated column as the shard key is not supported",
          null,
          "Name another column with WITH (shard_key = ...), or " + ON_ONE_SHARD);
    }
    table.shardKey = key.id();
  }

  private boolean isSpread() {
    return table.placement == TablePlacement.SHARDED && !schema.context().oneShard();
  }

  private SqlException notIncluded(String what, Column key) {
    return new SqlException(
        SqlState.FEATURE_NOT_SUPPORTED,
        what + " without the shard key is not supported",
        "Table \"%s\" is sharded by \"%s\", and each shard checks only its own rows."
            .formatted(table.name, key.name()),
        "Include the column \"%s\", create the table with another shard key, or %s"
            .formatted(key.name(), ON_ONE_SHARD));
  }

  private static SqlException wouldMoveRows(String construct, Column key) {
    return new SqlException(
        SqlState.FEATURE_NOT_SUPPORTED,
        construct + " is not supported",
        "Column \"" + key.name() + "\" decides each row's shard.",
        "The shard key can be renamed, and its integer type widened. To change any column, "
            + ON_ONE_SHARD);
  }
}
