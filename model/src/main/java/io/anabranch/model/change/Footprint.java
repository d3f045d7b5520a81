package io.anabranch.model.change;

import io.anabranch.model.schema.Column;
import io.anabranch.model.schema.Definition;
import io.anabranch.model.schema.Domain;
import io.anabranch.model.schema.SchemaObject;
import io.anabranch.model.schema.Sequence;
import io.anabranch.model.schema.SequenceCalls;
import io.anabranch.model.schema.Table;
import io.anabranch.model.schema.View;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * What some schema changes touch: their tables, types and comments, and the names that those
 * tables, indexes and types have before and after. Changes whose footprints do not overlap give the
 * same schema in any order.
 */
public final class Footprint {
  private final Set<Long> objects = new HashSet<>();

  /** Any number of changes may use one type or reference one table, so long as none changes it. */
  private final Set<Long> used = new HashSet<>();

  private final Set<String> names = new HashSet<>();

  /** Columns know their sequences and domains by name. */
  private final Set<String> usedNames = new HashSet<>();

  private final Set<String> namespaces = new HashSet<>();
  private final Set<String> usedNamespaces = new HashSet<>();

  private Footprint() {}

  public static Footprint of(SchemaChange... changes) {
    var footprint = new Footprint();
    for (SchemaChange change : changes) {
      footprint.add(change);
      ObjectChange.allOf(change).forEach(footprint::add);
      change.namespaces().forEach(namespace -> footprint.namespaces.add(namespace.name()));
    }
    return footprint;
  }

  /** Returns the part that a shard compares while it applies its log, so it must never change. */
  public static Footprint onShards(SchemaChange change) {
    var footprint = new Footprint();
    footprint.add(change);
    return footprint;
  }

  public boolean overlaps(Footprint other) {
    return !Collections.disjoint(objects, other.objects)
        || !Collections.disjoint(objects, other.used)
        || !Collections.disjoint(used, other.objects)
        || !Collections.disjoint(names, other.names)
        || !Collections.disjoint(names, other.usedNames)
        || !Collections.disjoint(usedNames, other.names)
        || !Collections.disjoint(namespaces, other.namespaces)
        || !Collections.disjoint(namespaces, other.usedNamespaces)
        || !Collections.disjoint(usedNamespaces, other.namespaces);
  }

  private void add(ObjectChange change) {
    objects.add(change.id());
    for (Record version : Arrays.asList(change.before(), change.after())) {
      String namespace =
          switch (version) {
            case Table table -> table.namespace();
            case Definition definition -> definition.namespace();
            case null, default -> null;
          };
      if (namespace != null) {
        usedNamespaces.add(namespace);
      }
      if (version instanceof View view) {
        view.columns().forEach(column -> objects.add(column.id().value()));
      }
    }
  }

  private void add(SchemaChange change) {
    for (TableChange table : change.tables()) {
      List<Table> versions =
          switch (table) {
            case TableChange.Created created -> List.of(created.after());
            case TableChange.Dropped dropped -> List.of(dropped.before());
            case TableChange.Altered altered -> List.of(altered.before(), altered.after());
          };
      versions.forEach(this::add);
    }
    for (TypeChange type : change.types()) {
      objects.add(type.id());
      Stream.concat(Stream.ofNullable(type.before()), Stream.ofNullable(type.after()))
          .forEach(version -> names.add(version.name()));
    }
    for (DefinitionChange definition : change.definitions()) {
      objects.add(definition.id());
      if (definition.after() instanceof Sequence sequence && sequence.owner() != null) {
        used.add(sequence.owner().value());
      }
      definition
          .versions()
          .filter(View.class::isInstance)
          .flatMap(view -> ((View) view).needs())
          .forEach(used::add);
      definition.versions().forEach(version -> names.add(version.name()));
    }
    change.comments().forEach(comment -> objects.add(comment.object()));
  }

  private void add(Table table) {
    SchemaObject.allOf(table).forEach(object -> objects.add(object.id()));
    EnumVersions.usedBy(table).forEach(type -> used.add(type.id()));
    table.foreignKeys().forEach(key -> used.add(key.parent().value()));
    table.relationNames().forEach(names::add);
    for (Column column : table.columns()) {
      SequenceCalls.usedBy(column).forEach(usedNames::add);
      Stream.ofNullable(column.domain()).map(Domain::name).forEach(usedNames::add);
    }
  }
}
