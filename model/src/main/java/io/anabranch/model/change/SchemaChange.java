package io.anabranch.model.change;

import io.anabranch.base.EncodedOnce;
import io.anabranch.base.Shared;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.model.schema.Definition;
import io.anabranch.model.schema.Hidden;
import io.anabranch.model.schema.Schema;
import io.anabranch.model.schema.Table;
import io.anabranch.model.schema.TableId;
import io.anabranch.model.type.EnumType;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The net effect of any number of edits. Tables that it does not list are untouched.
 *
 * @param lineages the steps behind each table's change, where they are known
 * @param types the enums that change. Each table that uses one is altered with it
 * @param reversal set if the change reverts a merge
 * @param wholeDays from version 7, true in a stored change whose way back knows the {@link
 *     EndOfDay}
 */
@EncodedOnce
@Shared
public record SchemaChange(
    List<TableChange> tables,
    @Nullable Map<TableId, ColumnLineage> lineages,
    @Nullable List<TypeChange> types,
    @Nullable List<CommentChange> comments,
    @Nullable List<NamespaceChange> namespaces,
    @Nullable Reversal reversal,
    @Nullable List<DefinitionChange> definitions,
    @Nullable Boolean wholeDays) {
  public static final SchemaChange NONE = new SchemaChange(List.of());

  public SchemaChange {
    tables = List.copyOf(tables);
    lineages = lineages == null || lineages.isEmpty() ? null : Map.copyOf(lineages);
    types = (types == null || types.isEmpty()) ? null : List.copyOf(types);
    comments = (comments == null || comments.isEmpty()) ? null : List.copyOf(comments);
    namespaces = (namespaces == null || namespaces.isEmpty()) ? null : List.copyOf(namespaces);
    definitions = (definitions == null || definitions.isEmpty()) ? null : List.copyOf(definitions);
  }

  public SchemaChange(
      List<TableChange> tables,
      @Nullable Map<TableId, ColumnLineage> lineages,
      @Nullable List<TypeChange> types,
      @Nullable List<CommentChange> comments,
      @Nullable List<NamespaceChange> namespaces,
      @Nullable Reversal reversal,
      @Nullable List<DefinitionChange> definitions) {
    this(tables, lineages, types, comments, namespaces, reversal, definitions, null);
  }

  public SchemaChange(List<TableChange> tables, @Nullable Map<TableId, ColumnLineage> lineages) {
    this(tables, lineages, null, null, null, null, null);
  }

  public SchemaChange(List<TableChange> tables) {
    this(tables, null);
  }

  @Override
  public List<TypeChange> types() {
    return types == null ? List.of() : types;
  }

  @Override
  public List<CommentChange> comments() {
    return comments == null ? List.of() : comments;
  }

  @Override
  public List<NamespaceChange> namespaces() {
    return namespaces == null ? List.of() : namespaces;
  }

  @Override
  public List<DefinitionChange> definitions() {
    return definitions == null ? List.of() : definitions;
  }

  public static SchemaChange ofNamespaces(List<NamespaceChange> namespaces) {
    return new SchemaChange(List.of(), null, null, null, namespaces, null, null);
  }

  /** Returns the change that takes one set of definitions to another. */
  public static SchemaChange redefining(
      Collection<Definition> before, Collection<Definition> after) {
    return new SchemaChange(
        List.of(), null, null, null, null, null, DefinitionChange.between(before, after));
  }

  public SchemaChange withComments(List<CommentChange> others) {
    return new SchemaChange(
        tables, lineages, types, others, namespaces, reversal, definitions, wholeDays);
  }

  /** Returns a change of types and comments alone. */
  public static SchemaChange ofDefinitions(List<TypeChange> types, List<CommentChange> comments) {
    return new SchemaChange(List.of(), null, types, comments, null, null, null);
  }

  /** Returns what takes back all that this change does to other objects than tables. */
  public SchemaChange definitionsReversed() {
    return new SchemaChange(
        List.of(),
        null,
        types().stream().map(type -> new TypeChange(type.after(), type.before())).toList(),
        comments().stream()
            .map(comment -> new CommentChange(comment.object(), comment.after(), comment.before()))
            .toList(),
        namespaces().stream().map(NamespaceChange::reversed).toList(),
        null,
        definitions().stream().map(DefinitionChange::reversed).toList());
  }

  /** Returns the schema before this change. A table that it dropped comes last there. */
  public Schema takeFrom(Schema after) {
    Map<TableId, Table> result = new LinkedHashMap<>();
    after.tables().forEach(table -> result.put(table.id(), table));
    for (TableChange change : tables) {
      switch (change) {
        case TableChange.Created _ -> result.remove(change.id());
        case TableChange.Altered altered -> result.put(change.id(), altered.before());
        case TableChange.Dropped dropped -> result.put(change.id(), dropped.before());
      }
    }
    SchemaChange back = definitionsReversed();
    return new Schema(
        after.version() - 1,
        List.copyOf(result.values()),
        back.typesAfter(after),
        back.commentsAfter(after),
        back.namespacesAfter(after),
        back.definitionsAfter(after));
  }

  public SchemaChange withoutLineages() {
    return new SchemaChange(
        tables, null, types, comments, namespaces, reversal, definitions, wholeDays);
  }

  /** Returns this change with other changes to its tables, and all else as it is. */
  public SchemaChange withTables(List<TableChange> others) {
    return new SchemaChange(
        others,
        lineages,
        types,
        comments,
        namespaces,
        reversal == null ? null : reversal.of(others),
        definitions,
        wholeDays);
  }

  SchemaChange with(Reversal reverts) {
    return new SchemaChange(
        tables, lineages, types, comments, namespaces, reverts, definitions, wholeDays);
  }

  /** Returns this change of tables, with all that another does to other objects. */
  public SchemaChange withDefinitions(SchemaChange other) {
    return new SchemaChange(
        tables,
        lineages,
        other.types,
        other.comments,
        other.namespaces,
        reversal,
        other.definitions,
        wholeDays);
  }

  SchemaChange withWholeDays() {
    return new SchemaChange(
        tables, lineages, types, comments, namespaces, reversal, definitions, true);
  }

  /** Returns the change of one table. */
  public static SchemaChange of(TableChange table, ColumnLineage lineage) {
    return new SchemaChange(List.of(table), Map.of(table.id(), lineage));
  }

  /** Joins changes to different tables, and leaves out those that change nothing. */
  public static SchemaChange join(Collection<SchemaChange> parts) {
    List<TableChange> tables = new ArrayList<>();
    Map<TableId, ColumnLineage> lineages = new HashMap<>();
    for (SchemaChange part : parts) {
      for (TableChange table : part.tables) {
        if (!(table instanceof TableChange.Altered altered && altered.changesNothing())) {
          tables.add(table);
          part.findLineage(table).ifPresent(lineage -> lineages.put(table.id(), lineage));
        }
      }
    }
    return new SchemaChange(
        tables,
        lineages,
        TypeChange.net(parts.stream().flatMap(part -> part.types().stream())),
        CommentChange.net(parts.stream().flatMap(part -> part.comments().stream())),
        NamespaceChange.net(parts.stream().flatMap(part -> part.namespaces().stream())),
        null,
        DefinitionChange.net(parts.stream().flatMap(part -> part.definitions().stream())));
  }

  /** Returns the steps behind one of this change's tables, as far as they are known. */
  public ColumnLineage lineageOf(TableChange table) {
    return findLineage(table)
        .orElseGet(() ->
            table instanceof TableChange.Altered altered
                ? ColumnLineage.flattened(altered)
                : ColumnLineage.NONE);
  }

  /**
   * Returns how older branches undo one of this change's tables. A change without lineages was
   * logged when a way back for most values was enough, and every replica must still apply it so.
   */
  public Optional<RowMapping.Inverse> inverseOf(TableChange.Altered table) {
    return inverseOf(table, false);
  }

  /**
   * Does the same, as 0.2.0 did if asked.
   *
   * @param computesFromStandIns whether a dropped generated column is computed again from the
   *     defaults of its dropped inputs
   */
  public Optional<RowMapping.Inverse> inverseOf(
      TableChange.Altered table, boolean computesFromStandIns) {
    if (Hidden.hasColumns(table.before())
        || Hidden.hasColumns(table.after())
        || Narrowings.areIn(table)) {
      return inverseOf(StoredChanges.visibleColumns(table), computesFromStandIns)
          .map(back -> StoredChanges.stored(back, table));
    }
    if (reversal != null) {
      return Optional.of(reversal.inverseOf(table.id()));
    }
    Optional<RowMapping.Inverse> back =
        lineages == null
            ? table
                .rows()
                .inverse(table.before(), Conversions::undoMostValues, computesFromStandIns)
            : table.rows().exactInverse(table.before(), computesFromStandIns);
    return wholeDays == null ? back : back.map(EndOfDay::kept);
  }

  /** Returns whether the way back from one of its tables gives some values only by a guess. */
  public boolean isUndoneByGuessing(TableChange.Altered table) {
    TableChange.Altered visible = StoredChanges.visibleColumns(table);
    return lineages == null
        && reversal == null
        && visible.rows().inverse(visible.before()).isEmpty();
  }

  private Optional<ColumnLineage> findLineage(TableChange table) {
    return Optional.ofNullable(lineages).map(known -> known.get(table.id()));
  }

  /** Returns this change for each of its tables alone, in their order. All else is left out. */
  public SequencedMap<TableId, SchemaChange> byTable() {
    SequencedMap<TableId, SchemaChange> parts = new LinkedHashMap<>();
    for (TableChange table : tables) {
      parts.put(
          table.id(),
          findLineage(table)
              .map(lineage -> of(table, lineage))
              .orElseGet(() -> new SchemaChange(List.of(table))));
    }
    return parts;
  }

  public boolean isEmpty() {
    return tables.isEmpty()
        && types == null
        && comments == null
        && namespaces == null
        && definitions == null;
  }

  public Optional<TableChange> find(TableId id) {
    return tables.stream().filter(change -> change.id().equals(id)).findFirst();
  }

  /** Returns whether a schema has this change's tables just as the change expects to find them. */
  public boolean startsFrom(Schema schema) {
    Map<TableId, Table> present = new HashMap<>();
    schema.tables().forEach(table -> present.put(table.id(), table));
    return tables.stream()
        .allMatch(change ->
            switch (change) {
              case TableChange.Created _ -> !present.containsKey(change.id());
              case TableChange.Altered altered -> altered.before().equals(present.get(change.id()));
              case TableChange.Dropped dropped -> dropped.before().equals(present.get(change.id()));
            });
  }

  /** Returns the schema after this change, one version higher. */
  public Schema applyTo(Schema schema) {
    Map<TableId, Table> result = new LinkedHashMap<>();
    schema.tables().forEach(table -> result.put(table.id(), table));
    for (TableChange change : tables) {
      switch (change) {
        case TableChange.Created created -> result.put(change.id(), created.after());
        case TableChange.Altered altered -> result.put(change.id(), altered.after());
        case TableChange.Dropped _ -> result.remove(change.id());
      }
    }
    return new Schema(
        schema.version() + 1,
        List.copyOf(result.values()),
        typesAfter(schema),
        commentsAfter(schema),
        namespacesAfter(schema),
        definitionsAfter(schema));
  }

  private List<Definition> definitionsAfter(Schema schema) {
    Set<Long> changed =
        definitions().stream().map(DefinitionChange::id).collect(Collectors.toSet());
    return Stream.concat(
            schema.definitions().stream().filter(old -> !changed.contains(old.id())),
            definitions().stream().flatMap(change -> Stream.ofNullable(change.after())))
        .toList();
  }

  private List<String> namespacesAfter(Schema schema) {
    List<String> result = new ArrayList<>(schema.namespaces());
    for (NamespaceChange change : namespaces()) {
      result.remove(change.name());
      if (change.created()) {
        result.add(change.name());
      }
    }
    return result;
  }

  private List<EnumType> typesAfter(Schema schema) {
    Set<Long> changed = types().stream().map(TypeChange::id).collect(Collectors.toSet());
    return Stream.concat(
            schema.types().stream().filter(type -> !changed.contains(type.id())),
            types().stream().flatMap(type -> Stream.ofNullable(type.after())))
        .toList();
  }

  private Map<Long, String> commentsAfter(Schema schema) {
    Map<Long, String> result = new HashMap<>(schema.comments());
    comments().forEach(comment -> result.put(comment.object(), comment.after()));
    result.values().removeIf(String::isEmpty);
    return result;
  }

  /**
   * Returns the net effect of this change and then the next. Edits that cancel out leave no trace.
   */
  public SchemaChange then(SchemaChange next) {
    Map<TableId, SchemaChange> net = byTable();
    next.byTable().forEach((table, change) -> net.merge(table, change, SchemaChange::thenOnTable));
    List<SchemaChange> parts = new ArrayList<>(net.values());
    parts.add(withoutTables());
    parts.add(next.withoutTables());
    return join(parts);
  }

  /**
   * Returns the net effect of a series of changes. What they do to a table that ends up dropped is
   * not composed, since it could be too large to keep.
   */
  public static SchemaChange net(List<SchemaChange> changes) {
    Set<TableId> dropped = new HashSet<>();
    for (SchemaChange change : changes) {
      for (TableChange table : change.tables) {
        if (table instanceof TableChange.Dropped) {
          dropped.add(table.id());
        } else {
          dropped.remove(table.id());
        }
      }
    }
    Map<TableId, TableChange> drops = new LinkedHashMap<>();
    Set<TableId> seen = new HashSet<>();
    SchemaChange net = NONE;
    for (SchemaChange change : changes) {
      for (TableChange table : change.tables) {
        if (dropped.contains(table.id()) && seen.add(table.id())) {
          switch (table) {
            case TableChange.Created _ -> {}
            case TableChange.Dropped _ -> drops.put(table.id(), table);
            case TableChange.Altered altered ->
                drops.put(table.id(), new TableChange.Dropped(altered.before()));
          }
        }
      }
      net =
          net.then(
              change.withTables(
                  change.tables.stream().filter(table -> !dropped.contains(table.id())).toList()));
    }
    return net.then(new SchemaChange(List.copyOf(drops.values())));
  }

  private SchemaChange withoutTables() {
    return new SchemaChange(List.of(), null, types, comments, namespaces, null, definitions);
  }

  private SchemaChange thenOnTable(SchemaChange next) {
    TableChange first = tables.getFirst();
    TableChange second = next.tables.getFirst();
    TableChange both = compose(first, second);
    if (both == null) {
      return NONE;
    }
    if (second instanceof TableChange.Altered altered) {
      ColumnLineage lineage = lineageOf(first).then(next.lineageOf(second), altered.after());
      if (lineage.fills().size() <= ColumnLineage.MAX_FILLS) {
        return of(both, lineage);
      }
    }
    return new SchemaChange(List.of(both));
  }

  private static @Nullable TableChange compose(TableChange first, TableChange second) {
    return switch (first) {
      case TableChange.Created _ when second instanceof TableChange.Dropped -> null;
      case TableChange.Created _ when second instanceof TableChange.Altered later ->
          new TableChange.Created(later.after());
      case TableChange.Altered earlier when second instanceof TableChange.Dropped ->
          new TableChange.Dropped(earlier.before());
      case TableChange.Altered earlier when second instanceof TableChange.Altered later ->
          new TableChange.Altered(
              earlier.before(), later.after(), earlier.rows().then(later.rows()));
      case TableChange.Dropped(Table before)
          when second instanceof TableChange.Created(Table after) ->
          recreated(before, after);
      default ->
          throw new IllegalArgumentException(
              "the changes to " + first.id() + " do not follow each other");
    };
  }

  /**
   * A table comes back under its id when the branch that created it is merged again after a revert.
   * The rows that other branches wrote into it carry over, if it has not gained or retyped a
   * column.
   */
  private static TableChange recreated(Table before, Table after) {
    RowMapping rows = RowMapping.identity(after.layout()).reading(before.layout());
    if (!before.layout().fields().containsAll(after.layout().fields())) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "production dropped table \"%s\" and created it again with other columns; create the branch anew"
              .formatted(before.name()));
    }
    return new TableChange.Altered(before, after, rows);
  }
}
