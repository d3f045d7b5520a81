package io.anabranch.merge;

import io.anabranch.model.schema.Column;
import io.anabranch.model.schema.Definition;
import io.anabranch.model.schema.Schema;
import io.anabranch.model.schema.SchemaObject;
import io.anabranch.model.schema.Table;
import io.anabranch.model.schema.View;
import io.anabranch.model.type.EnumType;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The objects that both sides added. Each has production's id in the merged schema. */
final class Twins {
  private final Set<Long> old;
  private final Map<Long, Long> ids = new HashMap<>();

  /**
   * Matches the branch's new objects by name.
   *
   * @param merged has the merged tables and enums, and production's definitions
   */
  Twins(Schema base, Schema branch, Schema merged) {
    this.old =
        Stream.concat(
                SchemaObject.allOf(base).map(SchemaObject::id),
                base.definitions().stream().map(Definition::id))
            .collect(Collectors.toSet());
    for (EnumType type : branch.types()) {
      merged
          .findType(type.id())
          .or(() -> merged.findType(type.name()))
          .ifPresent(twin -> match(type.id(), twin.id()));
    }
    for (Table table : branch.tables()) {
      merged
          .findTable(table.id())
          .or(() -> merged.findTable(table.name()))
          .ifPresent(twin -> match(table, twin));
    }
    for (Definition theirs : branch.definitions()) {
      merged
          .findDefinition(theirs.id())
          .or(() -> merged.find(theirs.getClass(), theirs.name()))
          .ifPresent(ours -> {
            match(theirs.id(), ours.id());
            if (theirs instanceof View view && ours instanceof View twin) {
              match(view.asTable(branch), twin.asTable(merged));
            }
          });
    }
  }

  /** Returns the id that an object of the branch has in the merged schema. */
  long idOf(long onBranch) {
    return ids.getOrDefault(onBranch, onBranch);
  }

  private void match(Table theirs, Table ours) {
    match(theirs.id().value(), ours.id().value());
    if (idOf(theirs.id().value()) == ours.id().value()) {
      for (Column column : theirs.columns()) {
        ours.findColumn(column.id())
            .or(() -> ours.findColumn(column.name()))
            .ifPresent(twin -> match(column.id().value(), twin.id().value()));
      }
    }
  }

  private void match(long theirs, long ours) {
    if (!old.contains(theirs) && !old.contains(ours)) {
      ids.put(theirs, ours);
    }
  }
}
