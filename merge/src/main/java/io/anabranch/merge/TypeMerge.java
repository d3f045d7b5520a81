package io.anabranch.merge;

import io.anabranch.base.SqlException;
import io.anabranch.model.change.EnumVersions;
import io.anabranch.model.change.SchemaChange;
import io.anabranch.model.change.TableChange;
import io.anabranch.model.change.TypeChange;
import io.anabranch.model.schema.Schema;
import io.anabranch.model.type.EnumType;
import io.anabranch.sql.print.SqlPrinter;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Merges the enum types. Tables are merged afterwards, as if every side had had these types all
 * along, so that a new value is no conversion of the columns that hold it.
 */
final class TypeMerge {
  /**
   * One side, in the merged types.
   *
   * @param edits what it did to tables
   * @param newTypes takes its present schema to the merged types
   */
  record Half(SchemaChange edits, SchemaChange newTypes) {}

  /** The base and both sides, in the merged types. */
  record Restated(Schema base, Half production, Half branch) {}

  private final SchemaChange ourEdits;
  private final SchemaChange theirEdits;
  private final Schema base;
  private final Schema production;
  private final Schema branch;
  private final Conflicts conflicts;

  /** Each type that lives on, under production's id and under the branch's. */
  private final Map<Long, EnumType> merged = new HashMap<>();

  TypeMerge(Schema base, SchemaChange ourEdits, SchemaChange theirEdits, Conflicts conflicts) {
    this.base = base;
    this.ourEdits = ourEdits;
    this.theirEdits = theirEdits;
    this.production = ourEdits.applyTo(base);
    this.branch = theirEdits.applyTo(base);
    this.conflicts = conflicts;
  }

  /** Returns nothing after a conflict. */
  Optional<Restated> merge() {
    Stream.of(base, production, branch)
        .flatMap(schema -> schema.types().stream())
        .map(EnumType::id)
        .distinct()
        .filter(id -> production.findType(id).isPresent() || twin(branch, production, id).isEmpty())
        .forEach(id -> conflicts.attempt(() -> subject(id), () -> mergeType(id)));
    if (conflicts.count() > 0) {
      return Optional.empty();
    }
    if (merged.isEmpty() || (ourEdits.types().isEmpty() && theirEdits.types().isEmpty())) {
      return Optional.of(
          new Restated(
              base,
              new Half(ourEdits, definitions(production)),
              new Half(theirEdits, definitions(branch))));
    }
    var versions = new EnumVersions(merged);
    try {
      return Optional.of(
          new Restated(
              versions.following(base).applyTo(base),
              new Half(
                  versions.restate(ourEdits),
                  definitions(production).then(versions.following(production))),
              new Half(
                  versions.restate(theirEdits),
                  definitions(branch).then(versions.following(branch)))));
    } catch (SqlException invalid) {
      long id =
          Stream.concat(ourEdits.types().stream(), theirEdits.types().stream())
              .findFirst()
              .orElseThrow()
              .id();
      conflicts.add(subject(id), Clash.invalid(invalid));
      return Optional.empty();
    }
  }

  private SchemaChange definitions(Schema side) {
    return SchemaChange.ofDefinitions(
        TypeChange.between(side.types(), Set.copyOf(merged.values())), List.of());
  }

  /** Notes a conflict for each type that one side dropped and the merged tables still use. */
  void requireNoneDropped(Schema result) {
    result.tables().stream()
        .flatMap(EnumVersions::usedBy)
        .map(EnumType::id)
        .distinct()
        .filter(id -> !merged.containsKey(id))
        .forEach(id ->
            conflicts.add(
                subject(id),
                production.findType(id).isEmpty()
                    ? new Clash(
                        "Production dropped it, and the branch has begun to use it.",
                        "On the branch, drop or convert what uses it.")
                    : new Clash(
                        "The branch dropped it, but production has begun to use it.",
                        Clash.START_AGAIN)));
  }

  private void mergeType(long id) {
    EnumType old = base.findType(id).orElse(null);
    EnumType ours = production.findType(id).orElse(null);
    EnumType theirs = onBranch(id).orElse(null);
    if (ours != null && theirs != null) {
      EnumType both =
          old == null
              ? EnumMerge.addedByBoth(ours, theirs)
              : EnumMerge.keptByBoth(old, ours, theirs);
      requireSameTexts(ourEdits, ours, both);
      requireSameTexts(theirEdits, theirs, both);
      merged.put(ours.id(), both);
      merged.put(theirs.id(), both);
      return;
    }
    EnumType only = ours == null ? theirs : ours;
    if (only != null && old == null) {
      merged.put(id, only);
    } else if (only != null && !only.equals(old)) {
      throw Clash.droppedAndChanged(ours == null);
    }
  }

  /**
   * What one side computed from the values' texts was not written for the other side's new ones.
   */
  private static void requireSameTexts(SchemaChange edits, EnumType own, EnumType both) {
    boolean renamed =
        own.labels().stream()
            .anyMatch(label ->
                both.findLabel(label.id())
                    .filter(same -> !same.text().equals(label.text()))
                    .isPresent());
    if (renamed
        && edits.tables().stream()
            .flatMap(table ->
                table instanceof TableChange.Altered altered
                    ? altered.rows().values().stream()
                    : Stream.empty())
            .flatMap(EnumVersions::spelledBy)
            .anyMatch(type -> type.id() == own.id())) {
      throw new Clash(
          "One side renamed a value, and the other converted a column by the values' old names.",
          Clash.START_AGAIN);
    }
  }

  private Optional<EnumType> onBranch(long id) {
    return branch.findType(id).or(() -> twin(production, branch, id));
  }

  /** Finds the other side's new type that has the name of a new type of this side. */
  private Optional<EnumType> twin(Schema side, Schema other, long id) {
    return side.findType(id)
        .filter(this::isNew)
        .flatMap(type -> other.findType(type.name()))
        .filter(this::isNew);
  }

  private boolean isNew(EnumType type) {
    return base.findType(type.id()).isEmpty();
  }

  private Conflicts.Subject subject(long id) {
    return new Conflicts.Subject(
        "type "
            + base.findType(id)
                .or(() -> production.findType(id))
                .or(() -> onBranch(id))
                .orElseThrow()
                .name(),
        describe(base.findType(id)),
        describe(production.findType(id)),
        describe(onBranch(id)));
  }

  private static String describe(Optional<EnumType> type) {
    return type.map(SqlPrinter::createType).orElse(Conflicts.ABSENT);
  }
}
