package io.anabranch.model.schema;

import io.anabranch.base.EncodedOnce;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import java.util.List;
import java.util.Optional;

/** The tables of one database. The version rises by one with each schema switch. */
@EncodedOnce
public record Schema(long version, List<Table> tables) {
  public static final Schema EMPTY = new Schema(0, List.of());

  public Schema {
    tables = List.copyOf(tables);
  }

  public Optional<Table> findTable(String name) {
    return tables.stream().filter(table -> table.name().equals(name)).findFirst();
  }

  public Optional<Table> findTable(TableId id) {
    return tables.stream().filter(table -> table.id().equals(id)).findFirst();
  }

  /** Returns the table that a statement names, or fails as PostgreSQL does. */
  public Table table(String name) {
    return findTable(name)
        .orElseThrow(() ->
            new SqlException(SqlState.UNDEFINED_TABLE, "relation \"" + name + "\" does not exist"));
  }

  /** Returns a table that is known to be here. */
  public Table table(TableId id) {
    return findTable(id).orElseThrow();
  }

  public Schema withVersion(long newVersion) {
    return new Schema(newVersion, tables);
  }
}
