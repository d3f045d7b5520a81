package io.anabranch.sql.edit;

import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.model.schema.Sequence;
import io.anabranch.model.schema.View;
import io.anabranch.sql.syntax.Ddl;
import io.anabranch.sql.syntax.RelationName;
import java.util.List;
import java.util.Set;

/** CREATE SCHEMA and DROP SCHEMA. */
final class NamespaceEdits {
  private static final Set<String> BUILT_IN = Set.of("public", "pg_catalog", "information_schema");

  private final SchemaDraft schema;

  NamespaceEdits(SchemaDraft schema) {
    this.schema = schema;
  }

  static SqlException missing(String name) {
    return new SqlException(SqlState.INVALID_SCHEMA_NAME, "schema \"" + name + "\" does not exist");
  }

  void create(Ddl.CreateSchema create) {
    String name = create.name();
    if (name.startsWith("pg_")) {
      throw new SqlException(SqlState.RESERVED_NAME, "unacceptable schema name \"" + name + "\"");
    }
    if (BUILT_IN.contains(name) || !schema.namespaces().add(name)) {
      schema.skipOrThrow(
          create.ifNotExists(),
          new SqlException(SqlState.DUPLICATE_SCHEMA, "schema \"" + name + "\" already exists"));
    }
  }

  void drop(Ddl.DropSchema drop) {
    for (String name : drop.names().stream().distinct().toList()) {
      if (BUILT_IN.contains(name)) {
        throw SqlException.unsupported("dropping schema " + name);
      }
      if (!schema.namespaces().remove(name)) {
        schema.skipOrThrow(drop.ifExists(), missing(name));
      }
      List<TableDraft> tables =
          schema.tables().stream().filter(table -> name.equals(table.namespace)).toList();
      List<RelationName> sequences =
          schema.definitions().values().stream()
              .filter(each ->
                  each instanceof Sequence sequence
                      && sequence.owner() == null
                      && name.equals(each.namespace()))
              .map(each -> new RelationName(name, each.name()))
              .toList();

      List<View> views = new ViewEdits(schema).removeIn(name);
      if (!(tables.isEmpty() && views.isEmpty() && sequences.isEmpty()) && !drop.cascade()) {
        throw new SqlException(
            SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
            "cannot drop schema " + name + " because other objects depend on it",
            null,
            "Use DROP ... CASCADE to drop the dependent objects too.");
      }
      for (TableDraft table : tables) {
        schema.notice("drop cascades to table " + name + "." + table.name);
      }
      views.forEach(view -> schema.notice("drop cascades to view " + name + "." + view.name()));
      schema.drop(tables, drop.cascade());
      new SequenceEdits(schema).drop(new Ddl.DropSequence(sequences, false, drop.cascade()));
    }
  }
}
