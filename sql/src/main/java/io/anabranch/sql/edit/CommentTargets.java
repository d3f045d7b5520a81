package io.anabranch.sql.edit;

import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.model.schema.Check;
import io.anabranch.model.schema.ForeignKey;
import io.anabranch.model.schema.Index;
import io.anabranch.model.schema.IndexId;
import io.anabranch.model.schema.SchemaObject;
import io.anabranch.sql.syntax.Ddl;
import io.anabranch.sql.syntax.RelationName;
import java.util.Objects;

/** Finds the object that a COMMENT ON names, or fails as PostgreSQL does. */
final class CommentTargets {
  private final SchemaDraft schema;

  CommentTargets(SchemaDraft schema) {
    this.schema = schema;
  }

  long idOf(Ddl.Comment comment) {
    RelationName target = comment.target();
    return switch (comment.kind()) {
      case TYPE -> new EnumEdits(schema).type(target).id();
      case TABLE -> table(target).id().value();

      case COLUMN ->
          new ViewEdits(schema)
              .find(target)
              .map(view -> ViewEdits.column(view, comment.part()).id())
              .orElseGet(() -> table(target).column(comment.part()).id())
              .value();
      case INDEX ->
          index(
                  schema.tableOfIndex(target, false, SqlState.UNDEFINED_TABLE).orElseThrow(),
                  target.name())
              .value();
      case SEQUENCE, DOMAIN, VIEW ->
          schema.definition(comment.kind(), target, false).orElseThrow().id();
      case CONSTRAINT -> constraint(table(target), comment.part());
    };
  }

  private TableDraft table(RelationName name) {
    return schema.table(name, false).orElseThrow();
  }

  private static IndexId index(TableDraft table, String name) {
    return table.indexes.stream()
        .filter(index -> index.name().equals(name))
        .findFirst()
        .map(Index::id)
        .orElseGet(() -> Objects.requireNonNull(table.primaryKey).id());
  }

  private static long constraint(TableDraft table, String name) {
    if (!table.hasConstraint(name)) {
      throw new SqlException(
          SqlState.UNDEFINED_OBJECT,
          "constraint \"%s\" for table \"%s\" does not exist".formatted(name, table.name));
    }
    return table.checks.stream()
        .filter(check -> check.name().equals(name))
        .findFirst()
        .map(Check::id)
        .or(() -> table.findForeignKey(name).map(ForeignKey::id))
        .orElseGet(() -> SchemaObject.constraintOf(index(table, name)));
  }
}
