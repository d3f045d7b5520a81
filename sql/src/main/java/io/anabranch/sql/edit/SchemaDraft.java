package io.anabranch.sql.edit;

import io.anabranch.base.SqlException;
import io.anabranch.base.SqlNotice;
import io.anabranch.base.SqlState;
import io.anabranch.model.change.NamespaceChange;
import io.anabranch.model.change.SchemaChange;
import io.anabranch.model.change.TableChange;
import io.anabranch.model.schema.Column;
import io.anabranch.model.schema.ColumnId;
import io.anabranch.model.schema.Definition;
import io.anabranch.model.schema.ForeignKey;
import io.anabranch.model.schema.Schema;
import io.anabranch.model.schema.SchemaObject;
import io.anabranch.model.schema.Table;
import io.anabranch.model.schema.TableId;
import io.anabranch.model.schema.TablePlacement;
import io.anabranch.model.schema.View;
import io.anabranch.sql.syntax.RelationName;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A schema while it is edited: its tables, and the one namespace that they share with indexes. */
final class SchemaDraft {
  private final Map<TableId, TableDraft> tables = new LinkedHashMap<>();
  private final Namespace names = new Namespace();
  private final List<TableChange> dropped = new ArrayList<>();
  private final List<SqlNotice> notices = new ArrayList<>();
  private final TypeDrafts types;
  private final CommentDrafts comments;
  private final List<String> namespacesBefore;
  private final Set<String> namespaces;
  private final List<Definition> definitionsBefore;
  private final Map<Long, Definition> definitions = new TreeMap<>();
  private @Nullable Set<String> keptNames;
  private EditContext context;
  private SchemaChange unmerged = SchemaChange.NONE;

  SchemaDraft(Schema base, EditContext context) {
    this.context = context;
    this.types = new TypeDrafts(base.types(), definitions.values());
    this.comments = new CommentDrafts(base);
    this.definitionsBefore = base.definitions();
    definitionsBefore.forEach(definition -> definitions.put(definition.id(), definition));
    this.namespacesBefore = base.namespaces();
    this.namespaces = new HashSet<>(namespacesBefore);
    base.tables().forEach(table -> add(new TableDraft(table)));
  }

  /** Returns the SQL schemas other than public, to be edited in place. */
  Set<String> namespaces() {
    return namespaces;
  }

  /** Returns the definitions by their ids, to be edited in place. */
  Map<Long, Definition> definitions() {
    return definitions;
  }

  TypeDrafts types() {
    return types;
  }

  CommentDrafts comments() {
    return comments;
  }

  List<TableDraft> tables() {
    return List.copyOf(tables.values());
  }

  EditContext context() {
    return context;
  }

  void useSettings(String timeZone, boolean isoIntervals, TablePlacement placement) {
    context = context.inSession(timeZone, isoIntervals, placement);
  }

  long newId() {
    return context.ids().getAsLong();
  }

  TableDraft create(String name) {
    return add(new TableDraft(new TableId(newId()), name));
  }

  private TableDraft add(TableDraft table) {
    tables.put(table.id(), table);
    names.edit(table);
    return table;
  }

  /** Drops tables together, so that the keys among them are in nobody's way. */
  void drop(List<TableDraft> some, boolean cascade) {
    some.forEach(this::drop);
    some.forEach(table -> new ForeignKeyEdits(this, table).tableDropped(cascade));
    new SequenceEdits(this)
        .dropOwnedBy(some.stream().flatMap(table -> table.columns.stream()).toList(), cascade);
  }

  /** Replaces a table by one with another id, no rows and no shard key yet. */
  void remake(TableDraft old) {
    drop(old);
    TableDraft table = create(old.name);
    table.namespace = old.namespace;
    table.columns.addAll(old.columns);
    table.indexes.addAll(old.indexes);
    table.checks.addAll(old.checks);
    definitions.replaceAll((_, each) ->
        each instanceof View view
            ? view.renumbered(id -> id == old.id().value() ? table.id().value() : id)
            : each);
    comments.move(old.id().value(), table.id().value());
  }

  private void drop(TableDraft table) {
    tables.remove(table.id());
    names.remove(table);
    if (table.origin != null) {
      dropped.add(new TableChange.Dropped(table.origin));
    }
  }

  SchemaChange change() {
    return comments.addTo(
        SchemaChange.join(
            Stream.concat(
                    Stream.of(
                        new SchemaChange(dropped),
                        SchemaChange.redefining(definitionsBefore, definitions.values()),
                        SchemaChange.ofNamespaces(
                            NamespaceChange.between(namespacesBefore, namespaces)),
                        SchemaChange.ofDefinitions(types.changes(), List.of())),
                    tables.values().stream().map(table -> table.change(this)))
                .toList()));
  }

  /**
   * Returns the schema as it stands, to bind queries in. Unlike {@link #change}, it settles
   * nothing.
   */
  Schema soFar() {
    return new Schema(0, tables.values().stream().map(TableDraft::soFar).toList())
        .withTypes(types.all())
        .withDefinitions(List.copyOf(definitions.values()));
  }

  /** Returns whether a table of the base is altered or dropped. */
  boolean changes(TableId id) {
    TableDraft table = tables.get(id);
    return table == null || !table.change(this).isEmpty();
  }

  Optional<TableDraft> created(RelationName name) {
    return ownerOf(name).filter(table -> table.origin == null && table.name.equals(name.name()));
  }

  Optional<TableDraft> ownerOf(RelationName name) {
    return names
        .ownerOf(name.name())
        .filter(table -> Objects.equals(table.namespace, name.namespace()));
  }

  /** Finds a table. It is absent, with a notice, only under IF EXISTS. */
  Optional<TableDraft> table(RelationName name, boolean ifExists) {
    Optional<TableDraft> table = find(name, ifExists);
    table.ifPresent(names::edit);
    return table;
  }

  /** Finds a table that the edit of another only looks at. */
  TableDraft tableToRead(RelationName name) {
    return find(name, false).orElseThrow();
  }

  TableDraft table(TableId id) {
    return Objects.requireNonNull(tables.get(id));
  }

  /** Drops a key of any table, be it the one that is being edited or not. */
  void dropForeignKey(TableDraft child, ForeignKey key) {
    names.aside(child, () -> child.foreignKeys.remove(key));
  }

  void replaceForeignKey(TableDraft child, ForeignKey key, ForeignKey successor) {
    names.aside(child, () -> Collections.replaceAll(child.foreignKeys, key, successor));
  }

  private Optional<TableDraft> find(RelationName name, boolean ifExists) {
    Optional<TableDraft> table = ownerOf(name).filter(owner -> owner.name.equals(name.name()));
    if (table.isEmpty()) {
      missing(
          name,
          "a table",
          ifExists,
          new SqlException(SqlState.UNDEFINED_TABLE, "relation \"" + name + "\" does not exist"));
    }
    return table;
  }

  /** Finds an index's table. It is absent, with a notice, only under IF EXISTS. */
  Optional<TableDraft> tableOfIndex(RelationName name, boolean ifExists, SqlState whenMissing) {
    Optional<TableDraft> table = ownerOf(name).filter(owner -> !owner.name.equals(name.name()));
    table.ifPresent(names::edit);
    if (table.isEmpty()) {
      missing(
          name,
          "an index",
          ifExists,
          new SqlException(whenMissing, "index \"" + name + "\" does not exist"));
    }
    return table;
  }

  private void missing(RelationName name, String kind, boolean ifExists, SqlException error) {
    if (isRelation(name)) {
      throw new SqlException(SqlState.WRONG_OBJECT_TYPE, "\"" + name.name() + "\" is not " + kind);
    }
    if (!ifExists) {
      requireNamespace(name);
    }
    skipOrThrow(ifExists, error);
  }

  /**
   * Returns whether a name is free for a new table or index. It is taken, with a notice, only under
   * IF NOT EXISTS.
   */
  boolean claim(@Nullable String namespace, String name, boolean ifNotExists) {
    var wanted = new RelationName(namespace, name);
    boolean ofCounter =
        keptNames().contains(name) && new SequenceEdits(this).columnOf(wanted).isPresent();
    boolean taken = ofCounter || hasRelation(name);
    if (taken && !ofCounter && !isRelation(wanted)) {
      throw SqlException.unsupported("using the name \"" + name + "\" in two schemas");
    }
    if (taken) {
      skipOrThrow(
          ifNotExists,
          new SqlException(SqlState.DUPLICATE_TABLE, "relation \"" + name + "\" already exists"));
    }
    return !taken;
  }

  List<DefaultNames.Counter> counters() {
    return tables.values().stream()
        .flatMap(table ->
            table.columns.stream()
                .filter(column -> column.identity() != null)
                .map(column -> new DefaultNames.Counter(table.namespace, table.name, column)))
        .toList();
  }

  Map<ColumnId, String> sequenceNames() {
    return DefaultNames.sequences(counters().stream(), this::isRelation);
  }

  /** Notes a name that a column stores as its sequence's. */
  void noteKept(String name) {
    keptNames().add(name);
  }

  /** Returns all such names, and some former ones, without a walk of every table each time. */
  private Set<String> keptNames() {
    if (keptNames == null) {
      keptNames =
          tables.values().stream()
              .flatMap(table -> table.columns.stream())
              .flatMap(column -> Stream.ofNullable(column.identity()))
              .flatMap(identity -> Stream.ofNullable(identity.sequence()))
              .collect(Collectors.toCollection(HashSet::new));
    }
    return keptNames;
  }

  /** Returns whether some column has stored the name as its sequence's. */
  boolean isKeptByCounter(String name) {
    for (TableDraft table : tables.values()) {
      for (Column column : table.columns) {
        if (column.identity() != null && name.equals(column.identity().sequence())) {
          return true;
        }
      }
    }
    return false;
  }

  boolean hasRelation(String name) {
    return names.ownerOf(name).isPresent()
        || definitions.values().stream()
            .anyMatch(each -> each.isRelation() && each.name().equals(name));
  }

  /** Returns whether a table, an index or a definition has the name, in just that schema. */
  boolean isRelation(RelationName name) {
    return ownerOf(name).isPresent() || named(name).anyMatch(Definition::isRelation);
  }

  /** Finds a definition. It is absent, with a notice, only under IF EXISTS. */
  Optional<Definition> definition(SchemaObject.Kind kind, RelationName name, boolean ifExists) {
    Optional<Definition> found =
        named(name).filter(each -> SchemaObject.Kind.of(each) == kind).findFirst();
    String word = kind.name().toLowerCase(Locale.ROOT);
    if (found.isEmpty()) {
      missing(
          name,
          "a " + word,
          ifExists,
          kind == SchemaObject.Kind.DOMAIN
              ? new SqlException(SqlState.UNDEFINED_OBJECT, "type \"" + name + "\" does not exist")
              : new SqlException(
                  SqlState.UNDEFINED_TABLE, word + " \"" + name + "\" does not exist"));
    }
    return found;
  }

  private Stream<Definition> named(RelationName name) {
    return definitions.values().stream()
        .filter(each ->
            each.name().equals(name.name()) && Objects.equals(each.namespace(), name.namespace()));
  }

  void put(Definition definition) {
    definitions.put(definition.id(), definition);
  }

  boolean hasConstraint(String name) {
    return names.hasConstraint(name);
  }

  /** Raises the error, or under IF EXISTS and IF NOT EXISTS makes a notice of it. */
  void skipOrThrow(boolean skip, SqlException error) {
    if (!skip) {
      throw error;
    }
    // PostgreSQL gives a code only to what exists already.
    boolean exists =
        error.state() == SqlState.DUPLICATE_TABLE
            || error.state() == SqlState.DUPLICATE_SCHEMA
            || error.state() == SqlState.DUPLICATE_COLUMN
            || error.state() == SqlState.DUPLICATE_OBJECT;
    notices.add(
        new SqlNotice(
            exists ? error.state() : SqlState.SUCCESSFUL_COMPLETION,
            error.getMessage() + ", skipping"));
  }

  void notice(String text) {
    notices.add(SqlNotice.plain(text));
  }

  void warn(String text) {
    notices.add(new SqlNotice(SqlState.WARNING, text));
  }

  List<SqlNotice> takeNotices() {
    List<SqlNotice> taken = List.copyOf(notices);
    notices.clear();
    return taken;
  }

  void requireNamespace(RelationName name) {
    String namespace = name.namespace();
    if (namespace != null && !namespaces.contains(namespace)) {
      throw NamespaceEdits.missing(namespace);
    }
  }

  /** Says that the first schema is a branch's, with these edits. */
  void follow(SchemaChange edits) {
    unmerged = edits;
  }

  /** Returns a table as it was before these statements, and before any edits of its branch. */
  Optional<Table> inProduction(TableDraft table) {
    return unmerged.find(table.id()).orElse(null) instanceof TableChange.Altered edited
        ? Optional.of(edited.before())
        : Optional.ofNullable(table.origin);
  }
}
