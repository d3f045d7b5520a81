package io.anabranch.catalog.drive;

import com.google.common.collect.Sets;
import com.google.common.collect.Streams;
import io.anabranch.api.Problem;
import io.anabranch.base.SqlException;
import io.anabranch.catalog.state.CatalogState;
import io.anabranch.catalog.state.Failure;
import io.anabranch.catalog.state.HistoryScript;
import io.anabranch.catalog.state.Merge;
import io.anabranch.catalog.state.RevertWindow;
import io.anabranch.catalog.state.Task;
import io.anabranch.model.change.CommentChange;
import io.anabranch.model.change.DefinitionChange;
import io.anabranch.model.change.EnumVersions;
import io.anabranch.model.change.KeptMerge;
import io.anabranch.model.change.Meanings;
import io.anabranch.model.change.NamespaceChange;
import io.anabranch.model.change.SchemaChange;
import io.anabranch.model.change.StoredChanges;
import io.anabranch.model.change.TypeChange;
import io.anabranch.model.expr.Environment;
import io.anabranch.model.schema.Dependencies;
import io.anabranch.model.schema.Domain;
import io.anabranch.model.schema.ForeignKey;
import io.anabranch.model.schema.Reference;
import io.anabranch.model.schema.Schema;
import io.anabranch.model.schema.SchemaObject;
import io.anabranch.model.schema.Table;
import io.anabranch.model.schema.TableId;
import io.anabranch.model.schema.TablePurpose;
import io.anabranch.model.type.EnumType;
import io.anabranch.protocol.SwitchPlan;
import io.anabranch.sql.edit.Fills;
import io.anabranch.sql.edit.SerialNames;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Works out the switch that reverts a merge, and refuses one that cannot succeed. */
public final class RevertPlanner {
  private RevertPlanner() {}

  /** Returns the plan, or throws {@link Stopped}. */
  static SwitchPlan plan(CatalogState state, Task.RevertMerge revert, Environment now, long seed) {
    String branch = state.merge(revert.mergeId()).branchName();
    RevertWindow window = state.windows().get(revert.mergeId());
    if (window == null || !window.isOpen()) {
      throw new Stopped(
          state.merge(revert.mergeId()).changes().isEmpty()
              ? Failure.refused(
                  "the merge of " + branch + " changed nothing, so there is nothing to revert")
              : tooLate(branch));
    }
    Merge merge = state.merge(revert.mergeId());
    Schema present = state.production().current();
    // The first migration made the tool's tables, which later ones need too.
    Set<String> named = state.namedHistories();
    boolean shared = state.isHistoryCarriedAfter(merge);
    window =
        sparing(
            window,
            table ->
                shared
                    && (named.contains(present.table(table).name())
                        || Set.of(TablePurpose.HISTORY, TablePurpose.BOOKKEEPING)
                            .contains(TablePurpose.of(present.table(table)))));
    KeptMerge kept = window.kept();
    SchemaChange change;
    try {
      change =
          kept.revert(
              Fills.bind(
                  revert.fills(),
                  kept.fillable(),
                  state.production().current()::findType,
                  now,
                  seed),
              revert.discardsNewData());
    } catch (SqlException invalid) {
      throw new Stopped(Failure.of(invalid).as(Problem.Kind.BAD_REQUEST));
    }
    // The attempt's cargo sees to the rows of these.
    Set<String> carried =
        Stream.concat(
                merge.migrations().appliedEdits().stream().map(HistoryScript.Edit::table),
                merge.migrations().sownSeeds().stream()
                    .flatMap(sown -> present.findTable(sown.table()).stream())
                    .map(Table::name))
            .collect(Collectors.toSet());
    return SwitchPlan.direct(
        present.version(),
        change.withDefinitions(definitionsBack(branch, window, present)),
        revert.discardsNewData()
            ? Set.of()
            : Set.copyOf(
                Sets.filter(
                    kept.createdTables(),
                    table -> !carried.contains(present.table(table).name()))));
  }

  /** Returns a window whose revert leaves some of the tables that the merge created. */
  static RevertWindow sparing(RevertWindow window, Predicate<TableId> spared) {
    return window.with(
        window.kept().without(Sets.filter(window.kept().createdTables(), spared::test)));
  }

  /** Returns whether a merge's chance lasts, though rows or later objects may block its revert. */
  public static boolean hasChance(RevertWindow window, Schema present) {
    return window.isOpen()
        && (window.lostNeeds() == null || obstacles(window, present).findAny().isEmpty());
  }

  /** Returns what a revert does to other objects than tables, or throws {@link Stopped}. */
  static SchemaChange definitionsBack(String branch, RevertWindow window, Schema present) {
    Schema reverted = reverted(window.kept(), present);
    requireFreeNames(branch, reverted.relationNames());
    requireFreeNames(
        branch,
        Streams.concat(
            reverted.all(Domain.class).stream().map(Domain::name),
            reverted.tables().stream().map(Table::name),
            reverted.types().stream().map(EnumType::name)));
    requireFreeNames(
        branch,
        reverted.tables().stream()
            .flatMap(table ->
                table.columns().stream()
                    .flatMap(column -> Stream.ofNullable(column.identity()))
                    .flatMap(counter -> Stream.ofNullable(counter.sequence()))
                    .map(name -> SerialNames.qualified(table, name))));
    obstacles(window, present)
        .findFirst()
        .ifPresent(reason -> {
          throw new Stopped(
              Failure.refused(
                  "the merge of %s cannot be reverted, because %s".formatted(branch, reason)));
        });
    return definitionsBetween(present, reverted);
  }

  private static Stream<String> obstacles(RevertWindow window, Schema present) {
    return Stream.concat(
        obstacles(window.kept(), present),
        StrayedKeys.obstacles(window, reverted(window.kept(), present)));
  }

  /** Returns why a schema, which has the merge's tables as it left them, allows no revert. */
  static Stream<String> obstacles(KeptMerge kept, Schema present) {
    SchemaChange back = kept.change().definitionsReversed();
    Schema reverted = reverted(kept, present);
    return Streams.concat(
        changedTypes(back, present, reverted),
        unsoundKeys(reverted),
        unsoundDefinitions(back, present, reverted),
        changedMeanings(StoredChanges.visible(kept.change()), present, reverted));
  }

  private static Stream<String> changedMeanings(
      SchemaChange merged, Schema present, Schema reverted) {
    Set<Long> own =
        merged.definitions().stream().map(DefinitionChange::id).collect(Collectors.toSet());
    Schema restored =
        reverted.withTables(
            reverted.tables().stream()
                .filter(table -> merged.find(table.id()).isPresent())
                .toList());
    return Stream.concat(
            Meanings.ofViews(merged, reverted, view -> own.contains(view.id())),
            Meanings.ofDefaults(reverted, reverted, List.of(present, restored)))
        .map(broken -> broken.object() + " " + broken.reason());
  }

  private static Schema reverted(KeptMerge kept, Schema present) {
    return visibleRevert(kept, present).applyTo(present);
  }

  /** Returns what a revert does to the schema that statements see. */
  public static SchemaChange visibleRevert(KeptMerge kept, Schema present) {
    return StoredChanges.visible(kept.revert(Map.of(), true))
        .withDefinitions(sparingLaterComments(kept.change().definitionsReversed(), present));
  }

  private static SchemaChange sparingLaterComments(SchemaChange back, Schema present) {
    return back.withComments(
        back.comments().stream()
            .filter(comment ->
                comment.before().equals(present.comments().getOrDefault(comment.object(), "")))
            .toList());
  }

  private static Failure tooLate(String branch) {
    return Failure.refused(
        "the merge of "
            + branch
            + " can no longer be reverted: its time has run out, it was finished, or a later change took one of its tables");
  }

  /** Later changes may have added comments and namespaces, so the merge's own are not enough. */
  private static SchemaChange definitionsBetween(Schema present, Schema reverted) {
    Map<Long, String> comments = new HashMap<>(reverted.comments());
    comments
        .keySet()
        .retainAll(SchemaObject.allOf(reverted).map(SchemaObject::id).collect(Collectors.toSet()));
    return new SchemaChange(
        List.of(),
        null,
        TypeChange.between(present.types(), reverted.types()),
        CommentChange.between(present.comments(), comments),
        NamespaceChange.between(present.namespaces(), reverted.namespaces()),
        null,
        DefinitionChange.between(present.definitions(), reverted.definitions()));
  }

  /**
   * A later change may have altered, dropped or used a type without touching the merge's tables.
   */
  private static Stream<String> changedTypes(SchemaChange back, Schema present, Schema reverted) {
    Stream<EnumType> changed =
        back.types().stream()
            .filter(
                type -> !Objects.equals(type.before(), present.findType(type.id()).orElse(null)))
            .map(type ->
                Objects.requireNonNull(type.before() == null ? type.after() : type.before()));
    Stream<EnumType> missing =
        reverted.tables().stream()
            .flatMap(EnumVersions::usedBy)
            .filter(type -> !reverted.types().contains(type));
    return Stream.concat(changed, missing)
        .map(type -> "a later change altered or uses the type \"%s\"".formatted(type.name()));
  }

  /**
   * A later change may have added a key to one of the merge's tables, or taken what an old key
   * needs.
   */
  private static Stream<String> unsoundKeys(Schema reverted) {
    List<String> reasons = new ArrayList<>();
    for (Table table : reverted.tables()) {
      for (ForeignKey key : table.foreignKeys()) {
        Reference.flawOf(table, key, reverted)
            .map(flaw ->
                "foreign key \"%s\" of table \"%s\" would not stand: %s"
                    .formatted(key.name(), table.name(), flaw))
            .ifPresent(reasons::add);
      }
    }
    return reasons.stream();
  }

  private static Stream<String> unsoundDefinitions(
      SchemaChange back, Schema present, Schema reverted) {
    return Stream.concat(
        back.definitions().stream()
            .filter(change ->
                !Objects.equals(change.before(), present.findDefinition(change.id()).orElse(null)))
            .flatMap(DefinitionChange::versions)
            .map(changed ->
                "a later change altered the %s \"%s\"".formatted(changed.kind(), changed.name())),
        Dependencies.broken(reverted, present)
            .map(broken -> broken.object() + " " + broken.reason()));
  }

  private static void requireFreeNames(String branch, Stream<String> all) {
    Set<String> names = new HashSet<>();
    all.filter(name -> !names.add(name))
        .findFirst()
        .ifPresent(name -> {
          throw new Stopped(
              Failure.refused(
                  "the merge of %s cannot be reverted while another table, index or type is named \"%s\"; rename or drop that one first"
                      .formatted(branch, name)));
        });
  }
}
