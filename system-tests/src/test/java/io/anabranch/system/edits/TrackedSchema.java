package io.anabranch.system.edits;

import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.model.change.SchemaChange;
import io.anabranch.model.change.TableChange;
import io.anabranch.model.expr.Exprs;
import io.anabranch.model.schema.ColumnId;
import io.anabranch.model.schema.Schema;
import io.anabranch.query.bind.ViewDefinitions;
import io.anabranch.sql.edit.EditContext;
import io.anabranch.sql.edit.SchemaEditor;
import io.anabranch.sql.parse.Parser;
import io.anabranch.sql.syntax.Ddl;
import io.anabranch.sql.syntax.Parsed;
import java.time.Instant;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;

/** A schema that follows the statements that a test runs, and their net change since it began. */
final class TrackedSchema {
  private final EditContext context;
  private volatile Schema schema;
  private SchemaChange change = SchemaChange.NONE;
  private boolean ofBranch;
  private final Set<ColumnId> onceChecked = new HashSet<>();

  TrackedSchema() {
    this(Schema.EMPTY, new EditContext(new AtomicLong()::incrementAndGet, Instant.EPOCH, 1));
  }

  private TrackedSchema(Schema schema, EditContext context) {
    this.schema = schema;
    this.context = context;
  }

  TrackedSchema fork() {
    return new TrackedSchema(schema, context);
  }

  /** Returns a fork that also knows what only a real branch refuses. */
  TrackedSchema branch() {
    TrackedSchema fork = fork();
    fork.ofBranch = true;
    return fork;
  }

  /**
   * Does the same for a branch that lives on, and may still remember the checks that it dropped.
   */
  TrackedSchema branchAfter(TrackedSchema earlier) {
    TrackedSchema fork = branch();
    fork.onceChecked.addAll(earlier.onceChecked);
    return fork;
  }

  Schema schema() {
    return schema;
  }

  SchemaChange change() {
    return change;
  }

  SchemaChange plan(String sql) {
    return SchemaEditor.apply(schema, sql, context, ViewDefinitions::bind).change();
  }

  private void tryOnBranch(String sql) {
    var editor = new SchemaEditor(schema, context, ViewDefinitions::bind);
    editor.editAfter(change, onceChecked);
    for (Parsed parsed : Parser.parse(sql)) {
      editor.run(Ddl.of(parsed).orElseThrow(), context.timeZone(), false, context.placement());
    }
    onceChecked.addAll(editor.onceChecked());
  }

  void apply(String sql) {
    apply(plan(sql));
  }

  void apply(SchemaChange next) {
    schema = next.applyTo(schema);
    change = change.then(next);
  }

  /**
   * Returns whether a statement is one that Anabranch, unlike PostgreSQL, refuses or accepts by
   * design.
   */
  boolean departsFromPostgres(String sql) {
    try {
      if (ofBranch) {
        tryOnBranch(sql);
      }
      return plan(sql).tables().stream()
          .anyMatch(table ->
              table instanceof TableChange.Altered altered && retypesAnInput(altered, sql));
    } catch (
        SqlException
            refused) { // PostgreSQL also keeps a default that no longer fits its column, and lets
      // ALTER INDEX rename a table.
      return refused.getMessage().endsWith("is not supported")
          || refused.state() == SqlState.STRING_DATA_RIGHT_TRUNCATION
          || refused.getMessage().endsWith("is not an index");
    }
  }

  private static boolean retypesAnInput(TableChange.Altered change, String sql) {
    return change.before().columns().stream()
        .filter(column -> column.generated() != null)
        .flatMap(column -> Exprs.columns(column.generated()).stream())
        .anyMatch(input -> sql.contains(RandomSql.name(change.before().column(input)) + " TYPE "));
  }
}
