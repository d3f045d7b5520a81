package io.anabranch.merge;

import com.google.common.base.Suppliers;
import com.google.common.collect.Maps;
import com.google.common.collect.Streams;
import io.anabranch.model.change.CommentChange;
import io.anabranch.model.change.NamespaceChange;
import io.anabranch.model.change.SchemaChange;
import io.anabranch.model.change.TableChange;
import io.anabranch.model.schema.Column;
import io.anabranch.model.schema.ColumnId;
import io.anabranch.model.schema.ForeignKey;
import io.anabranch.model.schema.Schema;
import io.anabranch.model.schema.SchemaObject;
import io.anabranch.model.schema.Table;
import io.anabranch.model.schema.View;
import io.anabranch.sql.parse.Names;
import io.anabranch.sql.print.SqlPrinter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Writes a schema change as statements that can be run one at a time: drops, renames, columns, and
 * then what is new.
 */
public final class ChangeScript {
  private final List<MergeResult.Change> script = new ArrayList<>();

  private ChangeScript() {}

  /** Returns the statements that make the change to a schema. */
  public static List<MergeResult.Change> of(Schema schema, SchemaChange change) {
    return new ChangeScript().write(schema, change);
  }

  private List<MergeResult.Change> write(Schema schema, SchemaChange change) {
    List<TableScript> altered = new ArrayList<>();
    List<Table> created = new ArrayList<>();
    List<NamespaceChange> namespaces =
        NamespaceChange.between(schema.namespaces(), change.applyTo(schema).namespaces());
    namespaces.stream().filter(NamespaceChange::created).forEach(this::namespace);
    var types = new TypeScript(schema, change, script);
    var definitions = new DefinitionScript(schema, change, script);
    var counters = new CounterScript(schema, change, script);
    SchemaChange restated = types.restate(change);
    var foreignKeys =
        new ForeignKeyScript(schema, change.applyTo(schema), restated.tables(), script);
    definitions.disown();
    var views =
        new ViewScript(
            schema,
            change.applyTo(schema),
            Suppliers.memoize(
                () -> converted(restated, schema.tables().stream().flatMap(definitions::stranded))),
            script);
    views.drop();
    foreignKeys.drop();
    for (TableChange table : restated.tables()) {
      switch (table) {
        case TableChange.Dropped(Table before) ->
            script.add(
                new MergeResult.Change(
                    "table " + before.name(), "DROP TABLE " + SqlPrinter.name(before)));
        case TableChange.Altered edit ->
            altered.add(new TableScript(definitions.release(counters.release(edit)), script));
        case TableChange.Created(Table after) -> created.add(after);
      }
    }
    for (Table table : schema.tables()) {
      if (definitions.needsRelease(table) && restated.find(table.id()).isEmpty()) {
        altered.add(new TableScript(definitions.release(TableChange.Altered.none(table)), script));
      }
    }
    altered.forEach(TableScript::dropRules);
    Renames renames =
        new Renames(
            Streams.concat(
                Stream.of(schema, change.applyTo(schema))
                    .flatMap(each -> each.all(View.class).stream())
                    .map(View::name),
                types.names(),
                definitions.names(),
                counters.names(),
                Stream.of(schema, change.applyTo(schema))
                    .flatMap(each -> each.tables().stream())
                    .flatMap(ChangeScript::names)));
    altered.forEach(table -> table.addRenames(renames, foreignKeys::isKept));
    types.addRenames(renames);
    definitions.addRenames(renames);
    views.addRenames(renames);
    counters.addRenames(renames);
    renames.run();
    types.createAndAlter();
    definitions.createAndAlter();
    altered.forEach(table -> table.changeColumns(restated, types));
    altered.forEach(TableScript::addRules);
    for (TableChange table : restated.tables()) {
      if (table instanceof TableChange.Altered edit) {
        counters.nameNew(edit.after());
      }
    }
    for (Table table : created) {
      SqlPrinter.createTable(table)
          .forEach(sql -> script.add(new MergeResult.Change("table " + table.name(), sql)));
      counters.nameNew(table);
    }
    foreignKeys.add();
    views.create();
    definitions.finish();
    types.drop();
    namespaces.stream().filter(each -> !each.created()).forEach(this::namespace);
    Set<Long> remade =
        Streams.concat(
                views.remade(),
                altered.stream().flatMap(table -> table.remade().stream()),
                foreignKeys.remade())
            .collect(Collectors.toSet());
    comments(change.applyTo(schema), change.comments(), remade);
    return List.copyOf(script);
  }

  private Set<ColumnId> converted(SchemaChange change, Stream<Column> stranded) {
    return Stream.concat(
            stranded.map(Column::id),
            change.tables().stream()
                .flatMap(table ->
                    table instanceof TableChange.Altered altered
                        ? new TableScript(altered, script).converted(change)
                        : Stream.empty()))
        .collect(Collectors.toSet());
  }

  private void namespace(NamespaceChange change) {
    script.add(
        new MergeResult.Change(
            "schema " + change.name(),
            (change.created() ? "CREATE SCHEMA " : "DROP SCHEMA ") + Names.quote(change.name())));
  }

  private void comments(Schema after, List<CommentChange> changes, Set<Long> remade) {
    Map<Long, String> texts = new HashMap<>(Maps.filterKeys(after.comments(), remade::contains));
    changes.forEach(change -> texts.put(change.object(), change.after()));
    SchemaObject.allOf(after)
        .forEach(object -> {
          String text = texts.get(object.id());
          if (text != null) {
            script.add(
                new MergeResult.Change(
                    CommentMerge.name(object), SqlPrinter.comment(object, text)));
          }
        });
  }

  private static Stream<String> names(Table table) {
    return Streams.concat(
        table.relationNames(),
        Rule.allOf(table).stream().map(Rule::name),
        table.foreignKeys().stream().map(ForeignKey::name));
  }
}
