package io.anabranch.merge;

import io.anabranch.base.SqlException;
import io.anabranch.model.change.SchemaChange;
import io.anabranch.model.change.TableChange;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.IndexZones;
import io.anabranch.model.schema.Column;
import io.anabranch.model.schema.ColumnId;
import io.anabranch.model.schema.ForeignKey;
import io.anabranch.model.schema.Table;
import io.anabranch.sql.bind.KeptCasts;
import io.anabranch.sql.parse.Names;
import io.anabranch.sql.print.SqlPrinter;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The statements for one altered table, written in the phases that {@link ChangeScript} asks for.
 */
final class TableScript {
  private final TableChange.Altered change;
  private final Table before;
  private final Table after;
  private final List<MergeResult.Change> script;
  private final Set<Long> remade;
  private String name;
  private String oldKeyName;

  TableScript(TableChange.Altered change, List<MergeResult.Change> script) {
    this.change = change;
    this.before = change.before();
    this.after = change.after();
    this.script = script;
    this.name = before.name();
    this.oldKeyName = before.primaryKey().name();
    this.remade =
        Rule.declaredIn(before).stream()
            .filter(old -> old.in(after).filter(rule -> !followsTypes(old, rule)).isPresent())
            .map(Rule::id)
            .collect(Collectors.toUnmodifiableSet());
  }

  /** Returns the ids of the rules that stay, but which these statements drop and make again. */
  Set<Long> remade() {
    return remade;
  }

  /**
   * Returns whether the columns' new types alone give a rule its new definition. It also keeps the
   * casts of the types in between, which the statements leave out.
   */
  private boolean followsTypes(Rule old, Rule rule) {
    Map<ColumnId, Expr> retyped = new HashMap<>();
    for (Column column : after.columns()) {
      before
          .findColumn(column.id())
          .filter(was -> !was.type().equals(column.type()))
          .ifPresent(_ -> retyped.put(column.id(), column.reference()));
    }
    try {
      return meaning(old.map(expr -> KeptCasts.follow(expr, retyped))).equals(meaning(rule));
    } catch (SqlException _) {
      return false;
    }
  }

  private static Rule meaning(Rule rule) {
    return rule.map(IndexZones::withoutAny)
        .map(Expressions::asWritten)
        .map(KeptCasts::meaning)
        .definition();
  }

  void dropRules() {
    for (Rule rule : onlyIn(before, after)) {
      String quoted = Names.quote(rule.name());
      add(
          rule.object(before),
          rule.isConstraint()
              ? alter("DROP CONSTRAINT " + quoted)
              : "DROP INDEX " + SqlPrinter.nameBeside(before, rule.name()));
    }
  }

  void addRules() {
    for (Rule rule : Rule.declaredIn(after)) {
      if (rule.isValid() && kept(rule, before).filter(old -> !old.isValid()).isPresent()) {
        add(rule.object(after), alter("VALIDATE CONSTRAINT " + Names.quote(rule.name())));
      }
    }
    onlyIn(after, before)
        .forEach(rule ->
            add(
                rule.object(after),
                rule.isConstraint() ? alter("ADD " + rule.sql(after)) : rule.sql(after)));
  }

  void addRenames(Renames renames, LongPredicate keepsForeignKey) {
    renames.add(
        name,
        after.name(),
        (_, to) -> {
          add("table " + after.name(), alter("RENAME TO " + Names.quote(to)));
          name = to;
        });
    if (before.hasPrimaryKey()) {
      renames.add(
          oldKeyName,
          rekeys() ? null : after.primaryKey().name(),
          (from, to) -> {
            add(
                "constraint " + after.name() + "." + after.primaryKey().name(),
                alter("RENAME CONSTRAINT " + fromTo(from, to)));
            oldKeyName = to;
          });
    }
    for (ForeignKey old : before.foreignKeys()) {
      if (keepsForeignKey.test(old.id())) {
        String newName = after.findForeignKey(old.id()).orElseThrow().name();
        renames.add(
            old.name(),
            newName,
            (from, to) ->
                add(
                    "constraint " + after.name() + "." + newName,
                    alter("RENAME CONSTRAINT " + fromTo(from, to))));
      }
    }
    for (Rule old : Rule.declaredIn(before)) {
      kept(old, after)
          .ifPresent(rule ->
              renames.add(
                  old.name(),
                  rule.name(),
                  (from, to) ->
                      add(
                          rule.object(after),
                          rule.isConstraint()
                              ? alter("RENAME CONSTRAINT " + fromTo(from, to))
                              : "ALTER INDEX "
                                  + SqlPrinter.nameBeside(before, from)
                                  + " RENAME TO "
                                  + Names.quote(to))));
    }
  }

  void changeColumns(SchemaChange all, TypeScript types) {
    var keys =
        new ColumnScript.KeyActions(
            rekeys() && before.hasPrimaryKey()
                ? List.of("DROP CONSTRAINT " + Names.quote(oldKeyName))
                : List.of(),
            rekeys() && after.hasPrimaryKey()
                ? List.of("ADD " + SqlPrinter.primaryKey(after))
                : List.of());
    BiConsumer<String, String> statements = (object, action) -> add(object, alter(action));
    var updates = new UpdateScript(change, all.lineageOf(change));
    List<String> dropKey = keys.drop();
    for (UpdateScript.Step step : updates.steps()) {
      new ColumnScript(step.before(), new ColumnScript.KeyActions(dropKey, List.of()), statements)
          .write();
      dropKey = List.of();
      add("table " + after.name(), step.update().or(step.written(), types::find));
    }
    new ColumnScript(updates.rest(), new ColumnScript.KeyActions(dropKey, keys.add()), statements)
        .write();
    if (keys.isEmpty() && !before.rowId().equals(after.rowId())) {
      add(
          "table " + after.name(),
          "/* A primary key was added and dropped, so the rows get new ids. */");
    }
  }

  /** Returns the columns for which {@link #changeColumns} writes an ALTER COLUMN ... TYPE. */
  Stream<ColumnId> converted(SchemaChange all) {
    var updates = new UpdateScript(change, all.lineageOf(change));
    return Stream.concat(
            updates.steps().stream().map(UpdateScript.Step::before), Stream.of(updates.rest()))
        .flatMap(ColumnScript::converted);
  }

  static String fromTo(String from, String to) {
    return Names.quote(from) + " TO " + Names.quote(to);
  }

  private boolean rekeys() {
    return !before.primaryKey().columns().equals(after.primaryKey().columns());
  }

  private Optional<Rule> kept(Rule rule, Table other) {
    return remade.contains(rule.id()) ? Optional.empty() : rule.in(other);
  }

  private List<Rule> onlyIn(Table table, Table other) {
    return Rule.declaredIn(table).stream().filter(rule -> kept(rule, other).isEmpty()).toList();
  }

  private String alter(String action) {
    return "ALTER TABLE " + SqlPrinter.nameBeside(before, name) + " " + action;
  }

  private void add(String object, String sql) {
    script.add(new MergeResult.Change(object, sql));
  }
}
