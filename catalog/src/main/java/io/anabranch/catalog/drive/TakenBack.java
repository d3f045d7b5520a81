package io.anabranch.catalog.drive;

import com.google.common.collect.Sets;
import com.google.common.collect.Streams;
import io.anabranch.catalog.state.Branch;
import io.anabranch.catalog.state.CatalogState;
import io.anabranch.merge.Effects;
import io.anabranch.model.change.SchemaChange;
import io.anabranch.model.schema.Schema;
import io.anabranch.model.schema.SchemaObject;
import io.anabranch.model.schema.SchemaObject.Kind;
import io.anabranch.model.schema.Table;
import io.anabranch.model.schema.TablePurpose;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Notes what a transaction undoes of an earlier one of its branch, which the net edits forget. Two
 * branches give what they both made different ids, so the note also has names.
 */
final class TakenBack {
  private static final int MOST_MARKS = 1000;

  /** Stands for what a full note leaves out. */
  private static final String ANYTHING = "anything";

  /** Stands for every object that is no {@link SchemaObject}. */
  private static final String UNNAMED = "unnamed";

  private TakenBack() {}

  /** Returns a branch's note once it has these edits. It matters only beside a tool's history. */
  static @Nullable Set<String> after(CatalogState state, Branch branch, SchemaChange edits) {
    Branch.Definition old = branch.definition();
    if (old.edits().isEmpty()) {
      return old.takenBack();
    }
    Schema base = state.production().at(old.baseVersion());
    Schema before = old.edits().applyTo(base);
    if (before.tables().stream()
        .noneMatch(table -> TablePurpose.of(table) == TablePurpose.HISTORY)) {
      return old.takenBack();
    }
    Schema after = edits.applyTo(base);
    Set<String> lost = Sets.difference(Effects.of(base, old.edits()), Effects.of(base, edits));
    Set<String> note = new TreeSet<>(Objects.requireNonNullElse(old.takenBack(), Set.of()));
    Streams.concat(
            onlyIn(before, base, after),
            objectsOf(lost, base, before).flatMap(TakenBack::marks),
            namedOnlyIn(before, base, after).map(Optional::of).flatMap(TakenBack::marks))
        .forEach(
            mark -> note.add(note.size() < MOST_MARKS || note.contains(mark) ? mark : ANYTHING));
    return note.isEmpty() ? null : note;
  }

  /** Describes an edit of a change that may be one which a note has as taken back. */
  static Optional<String> madeBy(Schema from, SchemaChange change, Set<String> note) {
    return objectsOf(Effects.of(from, change), from, change.applyTo(from))
        .filter(object -> note.contains(ANYTHING) || marks(object).anyMatch(note::contains))
        .findFirst()
        .map(object ->
            object.map(each -> "their edit of " + label(each)).orElse("one of their edits"));
  }

  private static Stream<Optional<SchemaObject>> objectsOf(
      Set<String> effects, Schema before, Schema after) {
    if (effects.isEmpty()) {
      return Stream.empty();
    }
    Map<String, SchemaObject> byId = new HashMap<>();
    Stream.of(before, after)
        .flatMap(SchemaObject::allOf)
        .forEach(object -> byId.put(Long.toString(object.id()), object));
    return effects.stream().map(effect -> Optional.ofNullable(byId.get(Effects.objectOf(effect))));
  }

  /** Django renames an index or a constraint unasked, so those of one table count as one. */
  private static Stream<String> marks(Optional<SchemaObject> found) {
    if (found.isEmpty()) {
      return Stream.of(UNNAMED);
    }
    SchemaObject object = found.get();
    Kind kind = object.kind();
    Stream<String> own = Stream.of("id " + object.id(), kind + " named " + object.name());
    Table table = object.table();
    return table != null && (kind == Kind.INDEX || kind == Kind.CONSTRAINT)
        ? Stream.concat(
            own, Stream.of(kind + " of id " + table.id().value(), kind + " of " + table.name()))
        : own;
  }

  /** Returns the objects that a branch has made, and then dropped or renamed. */
  private static Stream<SchemaObject> namedOnlyIn(Schema before, Schema base, Schema after) {
    Set<Long> old = SchemaObject.allOf(base).map(SchemaObject::id).collect(Collectors.toSet());
    Map<Long, String> names = new HashMap<>();
    SchemaObject.allOf(after).forEach(object -> names.put(object.id(), object.name()));
    return SchemaObject.allOf(before)
        .filter(
            object -> !old.contains(object.id()) && !object.name().equals(names.get(object.id())));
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
        .map(TakenBack::label);
  }

  private static String label(SchemaObject object) {
    String table =
        object.kind() == Kind.COLUMN ? Objects.requireNonNull(object.table()).name() + "." : "";
    return object.kind().name().toLowerCase(Locale.ROOT) + " " + table + object.name();
  }

  private static Stream<SchemaObject> holdingValues(Schema schema) {
    return schema.tables().stream()
        .flatMap(SchemaObject::allOf)
        .filter(object -> object.kind() == Kind.TABLE || object.kind() == Kind.COLUMN);
  }
}
