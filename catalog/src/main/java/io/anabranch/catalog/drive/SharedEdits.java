package io.anabranch.catalog.drive;

import com.google.common.base.Suppliers;
import com.google.common.collect.Sets;
import io.anabranch.api.Diff;
import io.anabranch.catalog.state.Branch;
import io.anabranch.catalog.state.Merge;
import io.anabranch.catalog.state.ProductionHistory;
import io.anabranch.catalog.state.Scope;
import io.anabranch.merge.Effects;
import io.anabranch.merge.MergeResult;
import io.anabranch.merge.ThreeWayMerge;
import io.anabranch.model.change.SchemaChange;
import io.anabranch.model.schema.Schema;
import io.anabranch.model.schema.SchemaObject;
import java.util.Collections;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Compares a branch with production as another branch's merge left it. It goes by {@link Effects},
 * which no rename changes.
 */
final class SharedEdits {
  private static final String COMMENT = "comment ";

  private final ProductionHistory production;
  private final Merge merge;
  private final Schema base;
  private final SchemaChange edits;
  private final @Nullable Set<String> takenBack;
  private final Supplier<SchemaChange> throughMerge;

  /** Takes a merge that came after the branch's base. */
  SharedEdits(ProductionHistory production, Branch.Definition branch, Merge merge) {
    long onto = Objects.requireNonNull(merge.migrations().onto());
    this.production = production;
    this.merge = merge;
    this.base = production.at(branch.baseVersion());
    this.edits = branch.edits();
    this.takenBack = branch.takenBack();
    long after = merge.proposal().changes().isEmpty() ? onto : onto + 1;
    this.throughMerge = Suppliers.memoize(() -> production.between(branch.baseVersion(), after));
  }

  /** Returns whether the branch has one of the merge's statements. */
  boolean overlap() {
    return ThreeWayMerge.script(base, edits).stream().anyMatch(this::isMerged);
  }

  /** Describes an edit of the merge's that the branch lacks. */
  Optional<String> lackedByBranch() {
    MergeResult lacked = ThreeWayMerge.merge(base, edits, throughMerge.get());
    Set<String> merged = Objects.requireNonNullElse(merge.scope(), Scope.NONE).effects();
    return repeated(lacked, edits.applyTo(base), comparable(merged), lacked.isClean());
  }

  /** Describes a table or column that the branch made a second time, so that it starts empty. */
  Optional<String> madeAgain() {
    if (takenBack == null) {
      return Optional.empty();
    }
    Set<String> own =
        Sets.difference(
            takenBack, Objects.requireNonNullElse(merge.migrations().takenBack(), Set.of()));
    return TakenBack.onlyIn(throughMerge.get().applyTo(base), base)
        .filter(own::contains)
        .findFirst()
        .map(object -> "their edit of " + object);
  }

  /**
   * Describes an edit that only one side has, and that the other may have taken back. Nothing tells
   * whether that was of a migration which both ran.
   */
  Optional<String> perhapsUndone(MergeResult diff) {
    return Optional.ofNullable(takenBack)
        .flatMap(note ->
            keptBy(ThreeWayMerge.merge(base, edits, throughMerge.get()), edits.applyTo(base), note))
        .or(this::madeAgain)
        .or(() ->
            Optional.ofNullable(merge.migrations().takenBack())
                .flatMap(note -> keptBy(diff, production.current(), note)));
  }

  private static Optional<String> keptBy(MergeResult diff, Schema from, Set<String> note) {
    return diff.isClean()
        ? TakenBack.madeBy(from, diff.forProduction(), note)
        : Optional.of("one of their edits");
  }

  /** Describes an edit that the merge had made needless, and that a diff has all the same. */
  Optional<String> broughtBackBy(MergeResult diff) {
    if (diff.changes().isEmpty()) {
      return Optional.empty();
    }
    MergeResult then = ThreeWayMerge.merge(base, throughMerge.get(), edits);
    Set<String> needless =
        Sets.difference(
            effects(base, edits), effects(throughMerge.get().applyTo(base), then.forProduction()));
    return repeated(diff, production.current(), needless, then.isClean());
  }

  private Optional<String> repeated(
      MergeResult diff, Schema from, Set<String> shared, boolean agreed) {
    return diff.changes().stream()
        .filter(this::isMerged)
        .findFirst()
        .map(SharedEdits::describe)
        .or(() ->
            agreed && Collections.disjoint(effects(from, diff.forProduction()), shared)
                ? Optional.empty()
                : Optional.of("one of their edits"));
  }

  private boolean isMerged(MergeResult.Change change) {
    return merge.proposal().changes().contains(new Diff.Change(change.object(), change.sql()));
  }

  private Set<String> effects(Schema from, SchemaChange change) {
    return comparable(Effects.of(from, change));
  }

  /** What both sides added has two ids, so all comments on new objects count as one. */
  private Set<String> comparable(Set<String> effects) {
    Set<String> onOld =
        SchemaObject.allOf(base).map(object -> COMMENT + object.id()).collect(Collectors.toSet());
    return effects.stream()
        .map(effect -> effect.startsWith(COMMENT) && !onOld.contains(effect) ? COMMENT : effect)
        .collect(Collectors.toSet());
  }

  static String describe(MergeResult.Change change) {
    return "their edit of " + change.object();
  }
}
