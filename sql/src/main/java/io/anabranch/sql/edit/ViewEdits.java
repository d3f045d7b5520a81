package io.anabranch.sql.edit;

import com.google.common.collect.Iterables;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.model.schema.Column;
import io.anabranch.model.schema.ColumnId;
import io.anabranch.model.schema.SchemaObject;
import io.anabranch.model.schema.View;
import io.anabranch.model.schema.ViewPart;
import io.anabranch.model.schema.ViewType;
import io.anabranch.model.schema.Views;
import io.anabranch.model.type.Type;
import io.anabranch.sql.syntax.Ddl;
import io.anabranch.sql.syntax.RelationName;
import io.anabranch.sql.syntax.TableAction;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Edits to views, and what views have to say to the edits of other objects. */
final class ViewEdits {
  private final SchemaDraft schema;

  ViewEdits(SchemaDraft schema) {
    this.schema = schema;
  }

  Optional<View> find(RelationName name) {
    return all().filter(name::standsFor).findFirst();
  }

  /** Finds a view. It is absent, with a notice, only under IF EXISTS. */
  Optional<View> view(RelationName name, boolean ifExists) {
    return schema.definition(SchemaObject.Kind.VIEW, name, ifExists).map(View.class::cast);
  }

  void create(Ddl.CreateView create, ViewBinder binder) {
    ViewBinder.Bound query =
        binder.bind(create.query(), schema.soFar(), schema.context().environment());
    RelationName name = create.name();
    schema.requireNamespace(name);
    List<String> names = columnNames(create.columns(), query.names());
    Optional<View> old = find(name).filter(_ -> create.orReplace());
    if (old.isEmpty() && create.orReplace() && schema.isRelation(name)) {
      throw new SqlException(SqlState.WRONG_OBJECT_TYPE, "\"" + name.name() + "\" is not a view");
    }
    if (old.isEmpty()) {
      claim(name.namespace(), name.name());
    }
    long id = old.map(View::id).orElseGet(schema::newId);
    List<View.Output> columns = new ArrayList<>(old.map(View::columns).orElse(List.of()));
    requireKept(columns, names, query.types());
    for (int i = columns.size(); i < names.size(); i++) {
      columns.add(
          new View.Output(
              new ColumnId(schema.newId()), names.get(i), ViewType.of(query.types().get(i))));
    }
    schema.put(new View(id, name.namespace(), name.name(), columns, query.text(), query.keys()));
    if (old.isPresent() && new Views(schema.soFar()).circular().findAny().isPresent()) {
      throw new SqlException(
          SqlState.INVALID_OBJECT_DEFINITION, "view \"" + name + "\" would read itself");
    }
  }

  void alter(View view, List<TableAction> actions) {
    switch (actions.getFirst()) {
      case TableAction.RenameTable rename -> {
        claim(view.namespace(), rename.newName());
        schema.put(view.withName(rename.newName()));
      }
      case TableAction.RenameColumn rename -> {
        View.Output old = column(view, rename.column());
        if (view.columns().stream().anyMatch(column -> column.name().equals(rename.newName()))) {
          throw new SqlException(
              SqlState.DUPLICATE_COLUMN,
              "column \"%s\" of relation \"%s\" already exists"
                  .formatted(rename.newName(), view.name()));
        }
        schema.put(
            view.withColumns(
                view.columns().stream()
                    .map(column ->
                        column.equals(old)
                            ? new View.Output(old.id(), rename.newName(), old.type())
                            : column)
                    .toList()));
      }
      case TableAction.SetDefault _ ->
          throw SqlException.unsupported("a default for a view's column");
      default ->
          throw new SqlException(
              SqlState.WRONG_OBJECT_TYPE, "\"" + view.name() + "\" is not a table");
    }
  }

  void drop(Ddl.DropView drop) {
    drop.names().stream()
        .flatMap(name -> view(name, drop.ifExists()).stream())
        .toList()
        .forEach(view -> schema.definitions().remove(view.id()));
  }

  /** Runs a statement, and sees to the views that need what it drops. */
  void around(Ddl statement, Runnable edit) {
    switch (statement) {
      case Ddl.DropTable drop -> dropping(drop.cascade(), edit);
      case Ddl.DropView drop -> dropping(drop.cascade(), edit);
      case Ddl.DropType drop -> dropping(drop.cascade(), edit);
      case Ddl.DropDomain drop -> dropping(drop.cascade(), edit);
      case Ddl.DropSchema drop -> dropping(drop.cascade(), edit);
      default -> edit.run();
    }
  }

  /** Does the same for one action of ALTER TABLE. */
  void around(TableDraft table, TableAction action, Runnable edit) {
    switch (action) {
      case TableAction.DropColumn drop -> dropping(drop.cascade(), edit);
      case TableAction.DropConstraint drop -> dropping(drop.cascade(), edit);
      case TableAction.SetType set -> {
        edit.run();
        requireUnread(table.column(set.column()));
      }
      default -> edit.run();
    }
  }

  /** Removes the views of an SQL schema, and returns them. */
  List<View> removeIn(String namespace) {
    List<View> inside = all().filter(view -> namespace.equals(view.namespace())).toList();
    inside.forEach(view -> schema.definitions().remove(view.id()));
    return inside;
  }

  private void dropping(boolean cascade, Runnable drop) {
    if (all().findAny().isEmpty()) {
      drop.run();
      return;
    }
    var before = new Views(schema.soFar());
    drop.run();
    var after = new Views(schema.soFar());
    Set<Long> gone = new HashSet<>();
    for (View view : after.inOrder()) {
      Optional<String> lack = after.lack(view, before);
      if (lack.isPresent() && !cascade) {
        throw new SqlException(
            SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
            "cannot drop " + lack.get() + " because other objects depend on it",
            "view " + view.name() + " depends on " + lack.get(),
            "Use DROP ... CASCADE to drop the dependent objects too.");
      }
      if (lack.isPresent() || view.sources().stream().anyMatch(gone::contains)) {
        schema.notice("drop cascades to view " + view.name());
        schema.definitions().remove(view.id());
        gone.add(view.id());
      }
    }
  }

  /** Refuses ALTER COLUMN ... TYPE of a column that a view reads, even to the type that it has. */
  private void requireUnread(Column column) {
    all()
        .filter(view ->
            view.parts(ViewPart.SourceColumn.class).anyMatch(used -> used.id().equals(column.id())))
        .findFirst()
        .ifPresent(view -> {
          throw new SqlException(
              SqlState.FEATURE_NOT_SUPPORTED,
              "cannot alter type of a column used by a view or rule",
              "view %s depends on column \"%s\"".formatted(view.name(), column.name()),
              "Drop the view, alter the column and create the view again. A merge, or one transaction, does all three at once.");
        });
  }

  static View.Output column(View view, String name) {
    return view.columns().stream()
        .filter(column -> column.name().equals(name))
        .findFirst()
        .orElseThrow(() ->
            new SqlException(
                SqlState.UNDEFINED_COLUMN,
                "column \"%s\" of relation \"%s\" does not exist".formatted(name, view.name())));
  }

  private Stream<View> all() {
    return schema.definitions().values().stream()
        .filter(View.class::isInstance)
        .map(View.class::cast);
  }

  private void claim(@Nullable String namespace, String name) {
    schema.claim(namespace, name, false);
    schema.types().requireFree(name);
  }

  private static List<String> columnNames(List<String> given, List<String> ofQuery) {
    if (given.size() > ofQuery.size()) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR, "CREATE VIEW specifies more column names than columns");
    }
    Set<String> names = new LinkedHashSet<>();
    for (String name : Iterables.concat(given, Iterables.skip(ofQuery, given.size()))) {
      if (!names.add(name)) {
        throw new SqlException(
            SqlState.DUPLICATE_COLUMN, "column \"" + name + "\" specified more than once");
      }
    }
    return List.copyOf(names);
  }

  private static void requireKept(List<View.Output> old, List<String> names, List<Type> types) {
    if (old.size() > names.size()) {
      throw new SqlException(SqlState.INVALID_TABLE_DEFINITION, "cannot drop columns from view");
    }
    for (int i = 0; i < old.size(); i++) {
      View.Output column = old.get(i);
      if (!column.name().equals(names.get(i))) {
        throw new SqlException(
            SqlState.INVALID_TABLE_DEFINITION,
            "cannot change name of view column \"%s\" to \"%s\""
                .formatted(column.name(), names.get(i)),
            null,
            "Use ALTER VIEW ... RENAME COLUMN.");
      }
      if (!column.type().equals(ViewType.of(types.get(i)))) {
        throw new SqlException(
            SqlState.INVALID_TABLE_DEFINITION,
            "cannot change data type of view column \"%s\" to %s"
                .formatted(column.name(), types.get(i).sqlName()));
      }
    }
  }
}
