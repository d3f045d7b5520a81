package io.anabranch.catalog.drive;

import io.anabranch.base.version.VersionGate;
import io.anabranch.catalog.state.Branch;
import io.anabranch.catalog.state.CatalogState;
import io.anabranch.merge.Effects;
import io.anabranch.model.change.SchemaChange;
import io.anabranch.model.schema.Schema;
import io.anabranch.model.schema.SchemaObject;
import io.anabranch.model.schema.SchemaObject.Kind;
import io.anabranch.model.schema.TablePurpose;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Notes that a transaction undoes an earlier one of its branch, which the net edits forget. */
final class TakenBack {
  private static final int MOST_NAMES = 200;

  private TakenBack() {}

  /** Returns a branch's note once it has these edits. It matters only beside a tool's history. */
  static @Nullable Set<String> after(CatalogState state, Branch branch, SchemaChange edits) {
    Branch.Definition old = branch.definition();
    if (!VersionGate.allows(6) || old.edits().isEmpty()) {
      return old.takenBack();
    }
    Schema base = state.production().at(old.baseVersion());
    Schema before = old.edits().applyTo(base);
    if (before.tables().stream().noneMatch(table -> TablePurpose.of(table) == TablePurpose.HISTORY)
        || Effects.of(base, edits).containsAll(Effects.of(base, old.edits()))) {
      return old.takenBack();
    }
    Set<String> names = new TreeSet<>(Objects.requireNonNullElse(old.takenBack(), Set.of()));
    onlyIn(before, base, edits.applyTo(base)).limit(MOST_NAMES - names.size()).forEach(names::add);
    return names;
  }

  /** Names the tables and columns of a schema that none of some others has. */
  static Stream<String> onlyIn(Schema schema, Schema... others) {
    Set<Long> known =
        Stream.of(others)
            .flatMap(TakenBack::holdingValues)
            .map(SchemaObject::id)
            .collect(Collectors.toSet());
    return holdingValues(schema)
        .filter(object -> !known.contains(object.id()))
        .map(object ->
            object.kind() == Kind.TABLE
                ? "table " + object.name()
                : "column " + Objects.requireNonNull(object.table()).name() + "." + object.name());
  }

  private static Stream<SchemaObject> holdingValues(Schema schema) {
    return schema.tables().stream()
        .flatMap(SchemaObject::allOf)
        .filter(object -> object.kind() == Kind.TABLE || object.kind() == Kind.COLUMN);
  }
}
