package io.anabranch.sql.edit;

import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.model.schema.Column;
import io.anabranch.model.schema.ColumnId;
import io.anabranch.sql.bind.Binder;
import io.anabranch.sql.syntax.Ddl;
import io.anabranch.sql.syntax.RelationName;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/**
 * ALTER SEQUENCE. A counter follows its column's type and names by itself, where in PostgreSQL that
 * takes a second statement. So such a statement is accepted if it asks for what is so already.
 */
final class SequenceEdits {
  private final SchemaDraft schema;

  SequenceEdits(SchemaDraft schema) {
    this.schema = schema;
  }

  void retype(Ddl.RetypeSequence retype) {
    Optional<Column> counted = columnOf(retype.name());
    if (counted.isEmpty()) {
      missing(retype.name(), retype.ifExists());
    } else if (!counted.get().type().equals(Binder.type(retype.type(), schema.types()))) {
      throw SqlException.unsupported("a sequence of another type than its column");
    }
  }

  void rename(Ddl.RenameSequence rename) {
    if (columnOf(rename.name()).isPresent()) {
      throw SqlException.unsupported("a sequence that is not named after its table and column");
    }
    if (columnOf(new RelationName(rename.name().schema(), rename.newName())).isEmpty()) {
      missing(rename.name(), rename.ifExists());
    }
  }

  private Optional<Column> columnOf(RelationName sequence) {
    Map<ColumnId, String> names = schema.sequenceNames();
    return schema.counters().stream()
        .filter(counter -> Objects.equals(counter.namespace(), sequence.namespace()))
        .map(DefaultNames.Counter::column)
        .filter(column -> sequence.name().equals(names.get(column.id())))
        .findFirst();
  }

  private void missing(RelationName name, boolean ifExists) {
    schema.skipOrThrow(
        ifExists,
        new SqlException(SqlState.UNDEFINED_TABLE, "relation \"" + name + "\" does not exist"));
  }
}
