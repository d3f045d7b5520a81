package io.anabranch.sql.edit;

import io.anabranch.base.SqlException;
import io.anabranch.base.SqlNotice;
import io.anabranch.base.SqlState;
import io.anabranch.model.change.SchemaChange;
import io.anabranch.model.schema.Schema;
import io.anabranch.sql.parse.Parser;
import io.anabranch.sql.syntax.Ddl;
import io.anabranch.sql.syntax.Parsed;
import io.anabranch.sql.syntax.RelationName;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;

/** Works out what DDL does to a schema and its rows. It touches nothing. */
public final class SchemaEditor {
  private final SchemaDraft schema;

  private SchemaEditor(Schema base, EditContext context) {
    this.schema = new SchemaDraft(base, context);
  }

  /** The net change of some statements, and the notices that they raised. */
  public record Result(SchemaChange change, List<SqlNotice> notices) {}

  /** Applies a script that holds only DDL. */
  public static Result apply(Schema schema, String sql, EditContext context) {
    return apply(schema, Parser.parse(sql).stream().map(SchemaEditor::ddl).toList(), context);
  }

  /**
   * Applies the statements in order, all or none. A table needs its primary key only at the end.
   */
  public static Result apply(Schema schema, List<Ddl> statements, EditContext context) {
    SchemaEditor editor = new SchemaEditor(schema, context);
    statements.forEach(editor::run);
    return new Result(editor.schema.change(), editor.schema.takeNotices());
  }

  /**
   * Checks the statements of an open transaction, whose tables may still lack a primary key, and
   * returns the last one's notices.
   */
  public static List<SqlNotice> checkSoFar(Schema schema, List<Ddl> statements) {
    // Real ids are positive, so these stand-ins meet none of them.
    SchemaEditor editor =
        new SchemaEditor(
            schema, new EditContext(new AtomicLong()::decrementAndGet, Instant.EPOCH, 0));
    List<SqlNotice> notices = List.of();
    for (Ddl statement : statements) {
      editor.run(statement);
      notices = editor.schema.takeNotices();
    }
    return notices;
  }

  private static Ddl ddl(Parsed parsed) {
    if (parsed.statement() instanceof Ddl ddl) {
      return ddl;
    }
    throw SqlException.unsupported("a statement other than DDL in a schema change");
  }

  private void run(Ddl statement) {
    switch (statement) {
      case Ddl.CreateTable create -> createTable(create);
      case Ddl.DropTable drop ->
          drop.names().forEach(name -> schema.table(name, drop.ifExists()).ifPresent(schema::drop));
      case Ddl.AlterTable alter ->
          schema
              .table(alter.name(), alter.ifExists())
              .ifPresent(table -> new TableAlteration(schema, table).run(alter.actions()));
      case Ddl.CreateIndex create ->
          new ConstraintEdits(schema, schema.table(create.table(), false).orElseThrow())
              .createIndex(create);
      case Ddl.DropIndex drop ->
          drop.names()
              .forEach(name ->
                  indexEdits(name, drop.ifExists(), SqlState.UNDEFINED_OBJECT)
                      .ifPresent(edits -> edits.dropIndex(name.name())));
      case Ddl.RenameIndex rename ->
          indexEdits(rename.name(), rename.ifExists(), SqlState.UNDEFINED_TABLE)
              .ifPresent(edits -> edits.renameIndex(rename.name().name(), rename.newName()));
    }
  }

  private Optional<ConstraintEdits> indexEdits(
      RelationName name, boolean ifExists, SqlState whenMissing) {
    return schema
        .tableOfIndex(name, ifExists, whenMissing)
        .map(table -> new ConstraintEdits(schema, table));
  }

  private void createTable(Ddl.CreateTable create) {
    SchemaDraft.requirePublic(create.name());
    if (!schema.claim(create.name().name(), create.ifNotExists())) {
      return;
    }
    TableDraft table = schema.create(create.name().name());
    ColumnEdits columns = new ColumnEdits(schema, table);
    create.columns().forEach(columns::declare);
    create.columns().forEach(column -> columns.define(column, null));
    if (create.shardKey() != null) {
      table.shardKey = table.column(create.shardKey()).id();
    }
    new ConstraintEdits(schema, table).addAll(withoutRepeats(create.constraints()));
  }

  /** In CREATE TABLE, PostgreSQL leaves out an unnamed unique constraint that repeats a key. */
  private static List<Ddl.Constraint> withoutRepeats(List<Ddl.Constraint> constraints) {
    Set<List<String>> keys = new HashSet<>();
    constraints.forEach(constraint -> {
      if (constraint instanceof Ddl.PrimaryKey key) {
        keys.add(key.columns());
      }
    });
    return constraints.stream()
        .filter(constraint ->
            !(constraint instanceof Ddl.Unique unique)
                || keys.add(unique.columns())
                || unique.name() != null)
        .toList();
  }
}
