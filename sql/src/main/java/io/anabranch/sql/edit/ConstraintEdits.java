package io.anabranch.sql.edit;

import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Exprs;
import io.anabranch.model.row.RowLimits;
import io.anabranch.model.schema.Check;
import io.anabranch.model.schema.Column;
import io.anabranch.model.schema.ForeignKey;
import io.anabranch.model.schema.Index;
import io.anabranch.model.schema.IndexId;
import io.anabranch.model.schema.Table;
import io.anabranch.sql.parse.OutputNames;
import io.anabranch.sql.syntax.Ddl;
import io.anabranch.sql.syntax.TableAction;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Edits to a table's constraints and indexes. */
final class ConstraintEdits {
  private static final int MAX_INDEX_PARTS = 32;

  private final SchemaDraft schema;
  private final TableDraft table;
  private final StoredExpressions expressions;
  private final ShardKeys shardKeys;
  private final ForeignKeyEdits foreignKeys;

  ConstraintEdits(SchemaDraft schema, TableDraft table) {
    this.schema = schema;
    this.table = table;
    this.foreignKeys = new ForeignKeyEdits(schema, table);
    this.shardKeys = new ShardKeys(schema, table);
    this.expressions = new StoredExpressions(table, schema);
  }

  /** Adds the primary key first, since it may decide the shard key, and foreign keys last. */
  void addAll(List<Ddl.Constraint> constraints) {
    for (Ddl.Constraint constraint :
        constraints.stream()
            .sorted(
                Comparator.comparing((Ddl.Constraint each) -> !(each instanceof Ddl.PrimaryKey))
                    .thenComparing(Ddl.References.class::isInstance))
            .toList()) {
      switch (constraint) {
        case Ddl.PrimaryKey key -> addPrimaryKey(key);
        case Ddl.Unique unique -> addUnique(unique);
        case Ddl.CheckCondition check -> addCheck(check);
        case Ddl.References key -> addForeignKey(key);
      }
    }
  }

  private void addPrimaryKey(Ddl.PrimaryKey key) {
    if (ToolTables.repeatsImpliedKey(table, key)) {
      return;
    }
    if (table.primaryKey != null) {
      throw new SqlException(
          SqlState.INVALID_TABLE_DEFINITION,
          "multiple primary keys for table \"" + table.name + "\" are not allowed");
    }
    List<Column> columns = keyColumns(key.columns());
    shardKeys.follow(columns);
    table.primaryKey =
        new Table.PrimaryKey(
            new IndexId(schema.newId()),
            keyName(key.name(), List.of(), "pkey"),
            columns.stream().map(Column::id).toList());
    columns.forEach(column -> table.replace(column.withNotNull(true)));
  }

  private void addUnique(Ddl.Unique unique) {
    List<Index.Part> parts =
        keyColumns(unique.columns()).stream()
            .map(column ->
                new Index.Part(
                    column.reference(),
                    false,
                    false,
                    RowLimits.ENTRY_BYTES,
                    unique.nullsDistinct() ? null : true))
            .toList();
    add(
        new Index(
            new IndexId(schema.newId()),
            keyName(unique.name(), both(unique.columns(), unique.included()), "key"),
            parts,
            null,
            true,
            true,
            included(unique.included())));
  }

  private void addCheck(Ddl.CheckCondition check) {
    Expr condition = expressions.check(check.condition());
    List<String> read =
        Exprs.columns(condition).stream().map(id -> table.column(id).name()).toList();
    String name =
        check.name() != null
            ? check.name()
            : DefaultNames.choose(
                table.name, read.size() == 1 ? read : List.of(), "check", schema::hasConstraint);
    requireFree(name);
    table.checks.add(new Check(schema.newId(), name, condition).withValidity(check.valid()));
  }

  private void addForeignKey(Ddl.References key) {
    requireFewParts(key.columns());
    String name =
        key.name() != null
            ? key.name()
            : DefaultNames.choose(table.name, key.columns(), "fkey", schema::hasConstraint);
    requireFree(name);
    foreignKeys.add(key, name);
  }

  void createIndex(Ddl.CreateIndex create) {
    requireFewParts(both(create.parts(), create.included()));
    List<Index.Part> parts =
        create.parts().stream()
            .map(part ->
                new Index.Part(
                    expressions.indexPart(part.value()),
                    part.descending(),
                    part.nullsFirst(),
                    RowLimits.ENTRY_BYTES,
                    create.nullsDistinct() ? null : true))
            .toList();
    Expr predicate =
        create.predicate() == null ? null : expressions.indexPredicate(create.predicate());
    List<String> partNames =
        create.parts().stream().map(part -> OutputNames.find(part.value()).orElse("expr")).toList();
    String name =
        create.name() != null
            ? create.name()
            : DefaultNames.choose(
                table.name, both(partNames, create.included()), "idx", schema::hasRelation);
    List<Expr> included = included(create.included());
    if (schema.claim(table.namespace, name, create.ifNotExists())) {
      add(
          new Index(
              new IndexId(schema.newId()),
              name,
              parts,
              predicate,
              create.unique(),
              false,
              included));
    }
  }

  private List<Expr> included(List<String> names) {
    return names.stream().<Expr>map(name -> table.column(name).reference()).toList();
  }

  private static <T> List<T> both(List<? extends T> first, List<? extends T> second) {
    return Stream.<T>concat(first.stream(), second.stream()).toList();
  }

  private void add(Index index) {
    shardKeys.requireLocal(index);
    table.indexes.add(index);
  }

  void dropIndex(String name, boolean cascade) {
    if (!table.indexes.removeIf(index -> !index.constraint() && index.name().equals(name))) {
      throw new SqlException(
          SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
          "cannot drop index %1$s because constraint %1$s on table %2$s requires it"
              .formatted(name, table.name),
          null,
          "Drop the constraint instead.");
    }
    foreignKeys.keyDropped("index " + name, cascade);
  }

  void drop(TableAction.DropConstraint drop) {
    if (!table.hasConstraint(drop.name())) {
      schema.skipOrThrow(drop.ifExists(), noConstraint(drop.name()));
      return;
    }
    if (table.hasKeyNamed(drop.name())) {
      table.primaryKey = null;
    }
    table.indexes.removeIf(index -> index.constraint() && index.name().equals(drop.name()));
    table.checks.removeIf(check -> check.name().equals(drop.name()));
    table.foreignKeys.removeIf(key -> key.name().equals(drop.name()));
    foreignKeys.keyDropped("constraint " + drop.name() + " on table " + table.name, drop.cascade());
  }

  void alter(TableAction.AlterConstraint alter) {
    if (!table.hasConstraint(alter.name())) {
      throw noConstraint(alter.name());
    }
    if (!changeForeignKey(alter.name(), key -> key.withTiming(alter.timing()))) {
      throw new SqlException(
          SqlState.WRONG_OBJECT_TYPE,
          "constraint \"%s\" of relation \"%s\" is not a foreign key constraint"
              .formatted(alter.name(), table.name));
    }
  }

  /** Returns false if no foreign key has the name. */
  private boolean changeForeignKey(String name, UnaryOperator<ForeignKey> change) {
    Optional<ForeignKey> found = table.findForeignKey(name);
    found.ifPresent(
        key -> table.foreignKeys.set(table.foreignKeys.indexOf(key), change.apply(key)));
    return found.isPresent();
  }

  void validate(String name) {
    if (!table.hasConstraint(name)) {
      throw noConstraint(name);
    }
    if (!changeForeignKey(name, key -> key.withValidity(true))
        && table.checks.stream().noneMatch(check -> check.name().equals(name))) {
      throw new SqlException(
          SqlState.WRONG_OBJECT_TYPE,
          "constraint \"%s\" of relation \"%s\" is not a foreign key or check constraint"
              .formatted(name, table.name));
    }
    table.checks.replaceAll(check -> check.name().equals(name) ? check.withValidity(true) : check);
  }

  void rename(TableAction.RenameConstraint rename) {
    if (!table.hasConstraint(rename.name())) {
      throw noConstraint(rename.name());
    }
    if (table.findForeignKey(rename.name()).isEmpty()
        && table.checks.stream().noneMatch(check -> check.name().equals(rename.name()))) {
      renameIndex(rename.name(), rename.newName());
      return;
    }
    requireFree(rename.newName());
    changeForeignKey(rename.name(), key -> key.withName(rename.newName()));
    table.checks.replaceAll(
        check -> check.name().equals(rename.name()) ? check.withName(rename.newName()) : check);
  }

  void renameIndex(String name, String newName) {
    schema.claim(table.namespace, newName, false);
    if (table.hasConstraint(name)) {
      requireFree(newName);
    }
    Table.PrimaryKey key = table.primaryKey;
    if (key != null && key.name().equals(name)) {
      table.primaryKey = new Table.PrimaryKey(key.id(), newName, key.columns());
    }
    table.indexes.replaceAll(index -> index.name().equals(name) ? index.withName(newName) : index);
  }

  private List<Column> keyColumns(List<String> names) {
    requireFewParts(names);
    if (Set.copyOf(names).size() < names.size()) {
      throw new SqlException(
          SqlState.DUPLICATE_COLUMN,
          "a column appears twice in a primary key or unique constraint");
    }
    return names.stream().map(table::column).toList();
  }

  /** Returns the name of a primary key or unique constraint, which is also its index's. */
  private String keyName(@Nullable String written, List<String> columns, String label) {
    String name =
        written != null
            ? written
            : DefaultNames.choose(
                table.name,
                columns,
                label,
                each -> schema.hasRelation(each) || schema.hasConstraint(each));
    schema.claim(table.namespace, name, false);
    requireFree(name);
    return name;
  }

  private void requireFree(String name) {
    if (table.hasConstraint(name)) {
      throw new SqlException(
          SqlState.DUPLICATE_OBJECT,
          "constraint \"%s\" for relation \"%s\" already exists".formatted(name, table.name));
    }
  }

  private SqlException noConstraint(String name) {
    return new SqlException(
        SqlState.UNDEFINED_OBJECT,
        "constraint \"%s\" of relation \"%s\" does not exist".formatted(name, table.name));
  }

  private static void requireFewParts(List<?> parts) {
    if (parts.size() > MAX_INDEX_PARTS) {
      throw new SqlException(
          SqlState.TOO_MANY_COLUMNS,
          "cannot use more than " + MAX_INDEX_PARTS + " columns in an index");
    }
  }
}
