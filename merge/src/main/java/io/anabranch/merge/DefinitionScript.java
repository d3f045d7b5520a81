package io.anabranch.merge;

import io.anabranch.model.change.DefinitionChange;
import io.anabranch.model.change.SchemaChange;
import io.anabranch.model.change.TableChange;
import io.anabranch.model.schema.Check;
import io.anabranch.model.schema.Column;
import io.anabranch.model.schema.Definition;
import io.anabranch.model.schema.Domain;
import io.anabranch.model.schema.Schema;
import io.anabranch.model.schema.SchemaObject;
import io.anabranch.model.schema.Sequence;
import io.anabranch.model.schema.SequenceCalls;
import io.anabranch.model.schema.Table;
import io.anabranch.sql.parse.Names;
import io.anabranch.sql.print.DefinitionPrinter;
import io.anabranch.sql.print.SqlPrinter;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The statements for a change's sequences and domains, in the phases that {@link ChangeScript} asks
 * for.
 */
final class DefinitionScript {
  private final Schema after;
  private final List<DefinitionChange> changes;
  private final List<MergeResult.Change> script;

  /** What is still to be dropped, by its id. */
  private final Map<Long, Definition> dropped = new TreeMap<>();

  /** The names of those that must go early, since something else takes the name. */
  private final Set<String> displaced;

  /** The old names of the sequences that get others. */
  private final Set<String> renamed = new HashSet<>();

  DefinitionScript(Schema before, SchemaChange change, List<MergeResult.Change> script) {
    this.after = change.applyTo(before);
    this.changes =
        change.definitions().stream()
            .filter(each ->
                each.versions()
                    .allMatch(version -> version instanceof Sequence || version instanceof Domain))
            .toList();
    this.script = script;
    for (DefinitionChange each : changes) {
      if (each.before() instanceof Sequence old
          && each.after() instanceof Sequence now
          && !old.name().equals(now.name())) {
        renamed.add(old.name());
      }
    }
    changes.stream()
        .filter(each -> each.after() == null)
        .flatMap(DefinitionChange::versions)
        .forEach(old -> dropped.put(old.id(), old));
    Set<String> names = dropped.values().stream().map(Definition::name).collect(Collectors.toSet());
    this.displaced =
        SchemaObject.allOf(after)
            .filter(object -> object.kind() != SchemaObject.Kind.COLUMN)
            .map(SchemaObject::name)
            .filter(names::contains)
            .collect(Collectors.toSet());
  }

  /** Returns the columns of an old table whose domain goes before the columns are changed. */
  Stream<Column> stranded(Table old) {
    return old.columns().stream().filter(this::isStranded);
  }

  private boolean isStranded(Column old) {
    return old.domain() != null && displaced.contains(old.domain().name());
  }

  private boolean drawsFromDisplaced(Column old) {
    return SequenceCalls.usedBy(old)
        .anyMatch(name -> displaced.contains(name) || movesToNamesake(old, name));
  }

  /** A default follows its sequence's rename, so one that keeps the old name must be set again. */
  private boolean movesToNamesake(Column old, String name) {
    return renamed.contains(name)
        && after.tableOf(old.id()).stream()
            .flatMap(table -> SequenceCalls.usedBy(table.column(old.id())))
            .anyMatch(name::equals);
  }

  /** Returns whether an old table uses a domain or a sequence that goes early. */
  boolean needsRelease(Table old) {
    return !(displaced.isEmpty() && renamed.isEmpty())
        && old.columns().stream()
            .anyMatch(column -> isStranded(column) || drawsFromDisplaced(column));
  }

  private Column release(Table table, Column old) {
    Column column = old;
    if (drawsFromDisplaced(old)) {
      column = column.withDefault(null);
      alterColumn(table, old, "DROP DEFAULT");
    }
    if (isStranded(old)) {
      column = column.withDomain(null);
      alterColumn(table, old, "TYPE " + SqlPrinter.type(column));
    }
    return column;
  }

  /** Frees a table's columns from what goes early, and returns the edit that is left. */
  TableChange.Altered release(TableChange.Altered edit) {
    Table old = edit.before();
    List<Column> columns = new ArrayList<>(old.columns());
    columns.replaceAll(column -> release(old, column));
    return new TableChange.Altered(
        old.with(
            old.id(),
            old.name(),
            columns,
            old.primaryKey(),
            old.shardKey(),
            old.indexes(),
            old.checks()),
        edit.after(),
        edit.rows());
  }

  /** Takes the sequences from the columns that will be dropped, so that none goes unnamed. */
  void disown() {
    for (DefinitionChange change : changes) {
      if (change.before() instanceof Sequence old && losesOwner(old)) {
        add(old, DefinitionPrinter.ownership(old.withOwner(null), after));
      }
    }
  }

  private boolean losesOwner(Sequence old) {
    return old.owner() != null && after.tableOf(old.owner()).isEmpty();
  }

  Stream<String> names() {
    return changes.stream().flatMap(DefinitionChange::versions).map(Definition::name);
  }

  void addRenames(Renames renames) {
    drop(old -> displaced.contains(old.name()));
    for (DefinitionChange change : changes) {
      if (change.before() instanceof Sequence old && change.after() instanceof Sequence now) {
        renames.add(
            old.name(),
            now.name(),
            (from, to) -> alter(old.withName(from), " RENAME TO " + Names.quote(to)));
      }
    }
  }

  void createAndAlter() {
    for (DefinitionChange change : changes) {
      if (change.after() instanceof Sequence now) {
        if (change.before() instanceof Sequence old) {
          changeValues(old, now);
        } else {
          DefinitionPrinter.create(now).forEach(sql -> add(now, sql));
        }
      } else if (change.after() instanceof Domain now) {
        if (change.before() instanceof Domain old) {
          onlyIn(old, now)
              .forEach(check -> alter(now, " DROP CONSTRAINT " + Names.quote(check.name())));
        } else {
          add(now, DefinitionPrinter.create(now));
        }
      }
    }
  }

  private void changeValues(Sequence old, Sequence now) {
    String options =
        (old.range().equals(now.range()) ? "" : DefinitionPrinter.options(now.range()))
            + (old.floor() == now.floor() ? "" : " RESTART WITH " + now.floor());
    if (!options.isEmpty()) {
      alter(now, options);
    }
  }

  /** Writes what needs the tables in their last form. */
  void finish() {
    for (DefinitionChange change : changes) {
      if (change.after() instanceof Sequence now
          && !Objects.equals(
              now.owner(),
              change.before() instanceof Sequence old && !losesOwner(old) ? old.owner() : null)) {
        add(now, DefinitionPrinter.ownership(now, after));
      } else if (change.after() instanceof Domain now && change.before() instanceof Domain old) {
        onlyIn(now, old)
            .forEach(check ->
                alter(now, " ADD " + SqlPrinter.check(DefinitionPrinter.scope(now), check)));
      }
    }
    drop(_ -> true);
  }

  private void drop(Predicate<Definition> now) {
    for (Definition old : dropped.values().stream().filter(now).toList()) {
      add(old, "DROP " + SchemaObject.Kind.of(old) + " " + DefinitionPrinter.name(old));
      dropped.remove(old.id());
    }
  }

  private static Stream<Check> onlyIn(Domain domain, Domain other) {
    return domain.checks().stream().filter(check -> !other.checks().contains(check));
  }

  private void alterColumn(Table table, Column column, String action) {
    script.add(
        new MergeResult.Change(
            "column " + table.name() + "." + column.name(),
            "ALTER TABLE %s ALTER COLUMN %s %s"
                .formatted(SqlPrinter.name(table), Names.quote(column.name()), action)));
  }

  private void alter(Definition definition, String action) {
    add(
        definition,
        "ALTER "
            + SchemaObject.Kind.of(definition)
            + " "
            + DefinitionPrinter.name(definition)
            + action);
  }

  private void add(Definition definition, String sql) {
    script.add(new MergeResult.Change(definition.kind() + " " + definition.name(), sql));
  }
}
