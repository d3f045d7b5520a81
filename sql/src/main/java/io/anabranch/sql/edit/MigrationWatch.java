package io.anabranch.sql.edit;

import io.anabranch.model.change.SchemaChange;
import io.anabranch.model.change.TableChange;
import io.anabranch.model.schema.TableId;
import io.anabranch.sql.syntax.Ddl;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;

/** Takes each statement of a migration as a {@link MigrationStep} of production's tables. */
final class MigrationWatch {
  private record Watched(TableDraft draft, MigrationStage committed, MigrationStage before) {}

  /** A statement's tables, and one of them whose foreign key it has taken away. */
  private record Unkeyed(List<Watched> watched, TableId child) {}

  private final SchemaDraft schema;
  private final SchemaChange unmerged;
  private final List<Unkeyed> unkeyed = new ArrayList<>();

  MigrationWatch(SchemaDraft schema, SchemaChange unmerged) {
    this.schema = schema;
    this.unmerged = unmerged;
  }

  void run(Ddl statement, Runnable edit) {
    List<TableDraft> reached = reachedBy(statement);
    Set<TableId> needed = new HashSet<>();
    for (TableDraft draft : reached) {
      needed.add(draft.id());
      draft.foreignKeys.forEach(key -> needed.add(key.parent()));
    }
    List<Watched> watched = new ArrayList<>();
    for (TableDraft draft : schema.tables()) {
      if (needed.contains(draft.id())
          && draft.origin != null
          && unmerged.find(draft.id()).orElse(TableChange.Altered.none(draft.origin))
              instanceof TableChange.Altered edits) {
        MigrationStage committed = MigrationStage.after(edits);
        watched.add(new Watched(draft, committed, committed.then(draft)));
      }
    }
    edit.run();
    Map<TableId, MigrationStep> steps = stepsSince(watched);
    for (TableDraft draft : reached) {
      MigrationStep step = steps.get(draft.id());
      if (step != null && statement instanceof Ddl.Update) {
        step.requireUpdateHidesNothing(steps);
      } else if (step != null) {
        step.requireDdlHidesNothing();
        if (step.untestedForeignKey(steps, false).isPresent()) {
          unkeyed.add(new Unkeyed(watched, draft.id()));
        }
      }
    }
  }

  /** Django drops a foreign key to alter its column, so the transaction may yet add it again. */
  void end() {
    for (Unkeyed each : unkeyed) {
      Map<TableId, MigrationStep> steps = stepsSince(each.watched());
      Objects.requireNonNull(steps.get(each.child())).requireForeignKeys(steps, false);
    }
  }

  private Map<TableId, MigrationStep> stepsSince(List<Watched> watched) {
    Map<TableId, MigrationStep> steps = new HashMap<>();
    for (Watched table : watched) {
      MigrationStage before = table.before();
      MigrationStage after =
          schema.tables().contains(table.draft())
              ? table.committed().then(table.draft())
              : new MigrationStage(before.production(), before.table(), Map.of());
      steps.put(table.draft().id(), new MigrationStep(table.committed(), before, after));
    }
    return steps;
  }

  /** Returns the tables that it can take something from, also by CASCADE. */
  private List<TableDraft> reachedBy(Ddl statement) {
    Set<TableId> named =
        Reach.of(statement, schema).stream().map(TableDraft::id).collect(Collectors.toSet());
    return schema.tables().stream()
        .filter(table ->
            named.contains(table.id())
                || table.foreignKeys.stream().anyMatch(key -> named.contains(key.parent())))
        .toList();
  }
}
