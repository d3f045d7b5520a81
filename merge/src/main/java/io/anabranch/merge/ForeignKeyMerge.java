package io.anabranch.merge;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import io.anabranch.model.change.ColumnLineage;
import io.anabranch.model.change.RowMapping;
import io.anabranch.model.change.SchemaChange;
import io.anabranch.model.change.TableChange;
import io.anabranch.model.schema.Column;
import io.anabranch.model.schema.ColumnId;
import io.anabranch.model.schema.ForeignKey;
import io.anabranch.model.schema.Reference;
import io.anabranch.model.schema.Schema;
import io.anabranch.model.schema.Table;
import io.anabranch.model.schema.TableId;
import io.anabranch.sql.print.KeyPrinter;
import io.anabranch.sql.print.SqlPrinter;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * Merges the foreign keys, once the tables are merged. A key depends on two tables, so an edit of
 * either can conflict with it.
 */
final class ForeignKeyMerge {
  /** A key as one side has it, and the same over the ids of the merged tables. */
  private record Version(Reference written, Table child, ForeignKey key) {}

  private final Schema base;
  private final Schema merged;
  private final Conflicts conflicts;
  private final Map<Long, Reference> old;
  private final ListMultimap<TableId, ForeignKey> keys = ArrayListMultimap.create();

  private ForeignKeyMerge(Schema base, Schema merged, Conflicts conflicts) {
    this.base = base;
    this.merged = merged;
    this.conflicts = conflicts;
    this.old = Maps.uniqueIndex(Reference.allOf(base), reference -> reference.key().id());
  }

  /** Works out the keys of the merged tables. Whatever keys those have so far are ignored. */
  static ForeignKeyMerge of(
      Schema base, Schema production, Schema branch, Schema merged, Conflicts conflicts) {
    var merge = new ForeignKeyMerge(base, merged, conflicts);
    merge.mergeAll(merge.versions(production), merge.versions(branch));
    return merge;
  }

  /** Returns a change that leads to the merged tables, made to give them the merged keys too. */
  SchemaChange addTo(SchemaChange change, Schema from) {
    Map<TableId, SchemaChange> parts = change.byTable();
    parts.replaceAll((_, part) -> part.withTables(List.of(withKeys(part.tables().getFirst()))));
    for (Table table : from.tables()) {
      if (!parts.containsKey(table.id()) && !withKeys(table).equals(table)) {
        parts.put(
            table.id(),
            SchemaChange.of(withKeys(TableChange.Altered.none(table)), ColumnLineage.NONE));
      }
    }
    return SchemaChange.join(parts.values()).withDefinitions(change);
  }

  private TableChange withKeys(TableChange change) {
    return switch (change) {
      case TableChange.Created(Table after) -> new TableChange.Created(withKeys(after));
      case TableChange.Altered(Table before, Table after, RowMapping rows) ->
          new TableChange.Altered(before, withKeys(after), rows);
      case TableChange.Dropped _ -> change;
    };
  }

  private Table withKeys(Table table) {
    return table.withForeignKeys(keys.get(table.id()));
  }

  private void mergeAll(Map<Long, Version> production, Map<Long, Version> branch) {
    for (Version ours : production.values()) {
      long id = old.containsKey(ours.key().id()) ? ours.key().id() : twin(ours, branch.values());
      merge(Optional.of(ours), Optional.ofNullable(branch.remove(id)));
    }
    branch.values().forEach(theirs -> merge(Optional.empty(), Optional.of(theirs)));
  }

  /** Returns the id that a new key has on the other side, where it is known by its name. */
  private long twin(Version ours, Collection<Version> others) {
    return others.stream()
        .filter(theirs ->
            !old.containsKey(theirs.key().id())
                && theirs.child().id().equals(ours.child().id())
                && theirs.key().name().equals(ours.key().name()))
        .findFirst()
        .orElse(ours)
        .key()
        .id();
  }

  private void merge(Optional<Version> ours, Optional<Version> theirs) {
    Version present = ours.or(() -> theirs).orElseThrow();
    Optional<Reference> before = Optional.ofNullable(old.get(present.key().id()));
    Reference named = before.orElse(present.written());
    conflicts.attempt(
        () ->
            new Conflicts.Subject(
                ForeignKeyScript.object(named),
                describe(before),
                describe(ours.map(Version::written)),
                describe(theirs.map(Version::written))),
        () -> {
          if (ours.isPresent() && theirs.isPresent()) {
            keep(
                present.child(),
                before.isPresent()
                    ? keptByBoth(before.get().key(), present.key(), theirs.get().key())
                    : addedByBoth(present.key(), theirs.get().key()));
          } else if (before.isEmpty()) {
            keep(present.child(), present.key());
          } else if (!isAlike(present.key(), before.get().key())) {
            throw Clash.droppedAndChanged(ours.isEmpty());
          }
        });
  }

  private static ForeignKey keptByBoth(ForeignKey before, ForeignKey ours, ForeignKey theirs) {
    return ours.remadeAs((ours.turn() == before.turn() ? theirs : ours).remade())
        .withName(Clash.pick("name", before.name(), ours.name(), theirs.name()))
        .withValidity(Clash.pick("validity", before.valid(), ours.valid(), theirs.valid()))
        .withTiming(
            Clash.pick(
                "deferral",
                before.options().timing(),
                ours.options().timing(),
                theirs.options().timing()));
  }

  private static ForeignKey addedByBoth(ForeignKey ours, ForeignKey theirs) {
    if (!isAlike(theirs, ours)) {
      throw Clash.addedTwice();
    }
    return ours.withValidity(ours.valid() || theirs.valid());
  }

  /** Neither validating a key nor giving its column a new type changes what it stands for. */
  private static boolean isAlike(ForeignKey one, ForeignKey other) {
    return one.withId(other.id())
        .withValidity(other.valid())
        .remadeAs(other.remade())
        .equals(other);
  }

  private void keep(Table child, ForeignKey key) {
    Reference.flawOf(child, key, merged)
        .ifPresent(flaw -> {
          throw new Clash(
              "With the edits of both sides, " + flaw + ".",
              "If the branch added the foreign key, drop it there and rebase. Otherwise: "
                  + Clash.START_AGAIN);
        });
    keys.put(child.id(), key);
  }

  /** Returns a side's keys by their ids, less those of the tables that the other side dropped. */
  private Map<Long, Version> versions(Schema side) {
    Map<Long, Version> versions = new LinkedHashMap<>();
    for (Reference written : Reference.allOf(side)) {
      ForeignKey key = written.key();
      mergedTable(written.child())
          .ifPresent(child ->
              versions.put(
                  key.id(),
                  new Version(
                      written,
                      child,
                      new ForeignKey(
                          key.id(),
                          key.name(),
                          mergedIds(written.child(), key.columns()),
                          mergedTable(written.parent()).map(Table::id).orElse(key.parent()),
                          mergedIds(written.parent(), key.referenced()),
                          mergedIds(written.child(), key.setOnDelete()),
                          key.options(),
                          key.valid(),
                          key.remade()))));
    }
    return versions;
  }

  /** What both sides added has production's id once merged, and is found by its name. */
  private Optional<Table> mergedTable(Table table) {
    return merged
        .findTable(table.id())
        .or(() ->
            merged
                .findTable(table.name())
                .filter(twin ->
                    base.findTable(table.id()).isEmpty() && base.findTable(twin.id()).isEmpty()));
  }

  private List<ColumnId> mergedIds(Table table, List<ColumnId> columns) {
    Table result = mergedTable(table).orElse(table);
    Predicate<ColumnId> isNew =
        id -> base.findTable(table.id()).flatMap(before -> before.findColumn(id)).isEmpty();
    return columns.stream()
        .map(id ->
            result
                .findColumn(id)
                .or(() ->
                    result
                        .findColumn(table.column(id).name())
                        .filter(twin -> isNew.test(id) && isNew.test(twin.id())))
                .map(Column::id)
                .orElse(id))
        .toList();
  }

  private static String describe(Optional<Reference> reference) {
    return reference
        .map(each ->
            "CONSTRAINT "
                + SqlPrinter.identifier(each.key().name())
                + " "
                + KeyPrinter.definition(each))
        .orElse(Conflicts.ABSENT);
  }
}
