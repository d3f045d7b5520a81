package io.anabranch.sql.edit;

import com.google.common.collect.ImmutableSet;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlNotice;
import io.anabranch.base.SqlState;
import io.anabranch.model.change.SchemaChange;
import io.anabranch.model.expr.ConstantBudget;
import io.anabranch.model.schema.ColumnId;
import io.anabranch.model.schema.Definition;
import io.anabranch.model.schema.ForeignKey;
import io.anabranch.model.schema.Schema;
import io.anabranch.model.schema.SchemaObject;
import io.anabranch.model.schema.Table;
import io.anabranch.model.schema.TableId;
import io.anabranch.model.schema.TablePlacement;
import io.anabranch.model.type.EnumType;
import io.anabranch.sql.parse.Parser;
import io.anabranch.sql.print.ViewSource;
import io.anabranch.sql.syntax.Ddl;
import io.anabranch.sql.syntax.Parsed;
import io.anabranch.sql.syntax.RelationName;
import io.anabranch.sql.syntax.TableAction;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Predicate;

/** Works out what DDL does to a schema and its rows. It touches nothing. */
public final class SchemaEditor {
  private final SchemaDraft schema;
  private final Loading loading;
  private final ViewBinder viewBinder;
  private final ConstantBudget constants = new ConstantBudget();
  private final Set<ColumnId> onceChecked = new LinkedHashSet<>();
  private BiConsumer<Ddl, Runnable> watch = (_, edit) -> edit.run();
  private Runnable atEnd = () -> {};

  /** Starts a series of statements, which are given one by one. */
  public SchemaEditor(Schema base, EditContext context, ViewBinder viewBinder) {
    this.viewBinder = viewBinder;
    this.schema = new SchemaDraft(base, context);
    this.loading = new Loading(schema);
  }

  /** The net change of some statements, and the notices that they raised. */
  public record Result(SchemaChange change, List<SqlNotice> notices) {}

  /** Applies a script that holds only DDL. */
  public static Result apply(Schema schema, String sql, EditContext context) {
    return apply(schema, sql, context, ViewBinder.NONE);
  }

  /** Does the same for one that may create views. */
  public static Result apply(Schema schema, String sql, EditContext context, ViewBinder views) {
    return new SchemaEditor(schema, context, views)
        .runAll(Parser.parse(sql).stream().map(SchemaEditor::ddl).toList());
  }

  /** Applies the statements in order, all or none. */
  public static Result apply(Schema schema, List<Ddl> statements, EditContext context) {
    return new SchemaEditor(schema, context, ViewBinder.NONE).runAll(statements);
  }

  private Result runAll(List<Ddl> statements) {
    statements.forEach(this::run);
    return new Result(schema.change(), schema.takeNotices());
  }

  /** Applies one more statement and returns its notices. After a failure the editor is useless. */
  public List<SqlNotice> run(
      Ddl statement, String timeZone, boolean isoIntervals, TablePlacement placement) {
    schema.useSettings(timeZone, isoIntervals, placement);
    run(statement);
    return schema.takeNotices();
  }

  /**
   * Takes the statements for those of a branch that has these edits already.
   *
   * @param onceChecked what {@link #onceChecked} gave for its last statements
   */
  public void editAfter(SchemaChange unmerged, Set<ColumnId> onceChecked) {
    schema.follow(unmerged);
    this.onceChecked.addAll(onceChecked);
    addWatch(new LossWatch(schema, unmerged, this.onceChecked)::run);
  }

  /** Takes the statements for a migration's, on a branch that has these edits already. */
  public void migrateAfter(SchemaChange unmerged) {
    var migration = new MigrationWatch(schema, unmerged);
    addWatch(migration::run);
    atEnd = migration::end;
  }

  /** The last to be added is the first to judge a statement. */
  private void addWatch(BiConsumer<Ddl, Runnable> inner) {
    BiConsumer<Ddl, Runnable> outer = watch;
    watch = (statement, edit) -> outer.accept(statement, () -> inner.accept(statement, edit));
  }

  /** Returns production's columns under the checks that a branch has added and dropped again. */
  public Set<ColumnId> onceChecked() {
    return ImmutableSet.copyOf(onceChecked);
  }

  /** Takes the statements for a dump's. It may replace tables that are said to be empty. */
  public void load(Predicate<TableId> isEmpty) {
    loading.begin(isEmpty);
  }

  /** Returns the tables that were replaced so, in which any row must stop the change. */
  public Set<TableId> takenForEmpty() {
    return loading.replaced();
  }

  /** Returns the net change so far, or throws if a migration may not end here. */
  public SchemaChange change() {
    atEnd.run();
    return schema.change();
  }

  /** Returns whether the statements so far alter or drop a table of the first schema. */
  public boolean changes(TableId table) {
    return schema.changes(table);
  }

  /** Returns a new map of the foreign keys as they now stand, each to the table that has it. */
  public Map<ForeignKey, TableId> childrenByKey() {
    Map<ForeignKey, TableId> children = new LinkedHashMap<>();
    for (TableDraft table : schema.tables()) {
      table.foreignKeys.forEach(key -> children.put(key, table.id()));
    }
    return children;
  }

  /**
   * Returns the table that the name now stands for, if the statements created it. Its primary key
   * has no columns if none has been added yet.
   */
  public Optional<Table> created(RelationName table) {
    return schema.created(table).map(TableDraft::soFar);
  }

  /** Finds a view as the statements so far leave it. */
  public Optional<ViewSource> view(RelationName name) {
    return new ViewEdits(schema).find(name).flatMap(_ -> ViewSource.find(schema.soFar(), name));
  }

  public boolean hasNamespace(String name) {
    return schema.namespaces().contains(name);
  }

  /** Returns the enum types as the statements so far leave them. */
  public List<EnumType> types() {
    return schema.types().all();
  }

  public List<Definition> definitions() {
    return List.copyOf(schema.definitions().values());
  }

  private static Ddl ddl(Parsed parsed) {
    return Ddl.of(parsed)
        .orElseThrow(
            () -> SqlException.unsupported("a statement other than DDL in a schema change"));
  }

  private void run(Ddl statement) {
    watch.accept(
        statement,
        () -> constants.run(() -> new ViewEdits(schema).around(statement, () -> edit(statement))));
  }

  private void edit(Ddl statement) {
    var views = new ViewEdits(schema);
    switch (statement) {
      case Ddl.CreateTable create -> createTable(create);
      case Ddl.Update update -> new RowUpdate(schema, update).run();
      case Ddl.CreateType create -> new EnumEdits(schema).create(create);
      case Ddl.AddEnumValue add -> new EnumEdits(schema).addValue(add);
      case Ddl.RenameEnumValue rename -> new EnumEdits(schema).renameValue(rename);
      case Ddl.RenameType rename -> new EnumEdits(schema).rename(rename);
      case Ddl.DropType drop -> new EnumEdits(schema).drop(drop);
      case Ddl.Comment comment
          when comment.kind() == SchemaObject.Kind.SEQUENCE
              && new SequenceEdits(schema).columnOf(comment.target()).isPresent() ->
          loading.skip(
              new Ddl.Skipped(
                  "COMMENT", "a comment on the sequence of a serial or identity column", null));
      case Ddl.Comment comment ->
          schema.comments().put(new CommentTargets(schema).idOf(comment), comment.text());
      case Ddl.CreateSchema create -> new NamespaceEdits(schema).create(create);
      case Ddl.DropSchema drop -> new NamespaceEdits(schema).drop(drop);
      case Ddl.CreateSequence create -> new SequenceEdits(schema).create(create);
      case Ddl.AlterSequence alter -> new SequenceEdits(schema).alter(alter);
      case Ddl.DropSequence drop -> new SequenceEdits(schema).drop(drop);
      case Ddl.CreateDomain create -> new DomainEdits(schema).create(create);
      case Ddl.AddDomainCheck add -> new DomainEdits(schema).addCheck(add);
      case Ddl.DropDomainCheck drop -> new DomainEdits(schema).dropCheck(drop);
      case Ddl.DropDomain drop -> new DomainEdits(schema).drop(drop);
      case Ddl.RenameSequence rename -> new SequenceEdits(schema).rename(rename);
      case Ddl.DropTable drop ->
          schema.drop(
              drop.names().stream()
                  .flatMap(name -> schema.table(name, drop.ifExists()).stream())
                  .distinct()
                  .toList(),
              drop.cascade());
      case Ddl.CreateView create -> views.create(create, viewBinder);
      case Ddl.DropView drop -> views.drop(drop);
      case Ddl.AlterView alter ->
          views
              .view(alter.name(), alter.ifExists())
              .ifPresent(view -> views.alter(view, alter.actions()));
      case Ddl.AlterTable alter when views.find(alter.name()).isPresent() ->
          views.alter(views.find(alter.name()).orElseThrow(), alter.actions());
      case Ddl.AlterTable alter
          when alter.actions().getFirst() instanceof TableAction.RenameTable(String name)
              && !schema.isRelation(alter.name())
              && new SequenceEdits(schema).columnOf(alter.name()).isPresent() ->
          new SequenceEdits(schema).rename(new Ddl.RenameSequence(alter.name(), false, name));
      case Ddl.Skipped skipped -> loading.skip(skipped);
      case Ddl.CreateExtension create -> loading.createExtension(create.name());
      case Ddl.AlterTable alter -> {
        loading.prepareFor(alter);
        schema
            .table(alter.name(), alter.ifExists())
            .ifPresent(table -> new TableAlteration(schema, table).run(alter.actions()));
      }
      case Ddl.CreateIndex create ->
          new ConstraintEdits(schema, schema.table(create.table(), false).orElseThrow())
              .createIndex(create);
      case Ddl.DropIndex drop ->
          drop.names()
              .forEach(name ->
                  indexEdits(name, drop.ifExists(), SqlState.UNDEFINED_OBJECT)
                      .ifPresent(edits -> edits.dropIndex(name.name(), drop.cascade())));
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
    schema.requireNamespace(create.name());
    if (!schema.claim(create.name().namespace(), create.name().name(), create.ifNotExists())) {
      return;
    }
    schema.types().requireFree(create.name().name());
    TableDraft table = schema.create(create.name().name());
    table.namespace = create.name().namespace();

    ColumnEdits columns = new ColumnEdits(schema, table);
    create.columns().forEach(columns::declare);
    create.columns().forEach(column -> columns.define(column, null));
    new ShardKeys(schema, table).place(create);
    loading.created(table);
    ConstraintEdits constraints = new ConstraintEdits(schema, table);
    constraints.addAll(withoutRepeats(create.constraints()));
    ToolTables.impliedKey(table)
        .ifPresent(key -> {
          constraints.addAll(List.of(key));
          schema.notice(
              "table \"%s\" gets the primary key (%s)"
                  .formatted(table.name, String.join(", ", key.columns())));
        });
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
                || !unique.nullsDistinct()
                || keys.add(unique.columns())
                || unique.name() != null
                || !unique.included().isEmpty())
        .toList();
  }
}
