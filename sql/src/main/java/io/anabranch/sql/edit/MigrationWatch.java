package io.anabranch.sql.edit;

import io.anabranch.model.change.SchemaChange;
import io.anabranch.model.change.TableChange;
import io.anabranch.model.schema.TableId;
import io.anabranch.sql.syntax.Ddl;
import io.anabranch.sql.syntax.RelationName;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Takes each statement of a migration as a {@link MigrationStep} of production's tables. */
record MigrationWatch(SchemaDraft schema, SchemaChange unmerged) {
  private record Watched(TableDraft draft, MigrationStage committed, MigrationStage before) {}

  void run(Ddl statement, Runnable edit) {
    List<Watched> watched = new ArrayList<>();
    for (TableDraft draft : reachedBy(statement)) {
      if (draft.origin != null
          && unmerged.find(draft.id()).orElse(TableChange.Altered.none(draft.origin))
              instanceof TableChange.Altered edits) {
        MigrationStage committed = MigrationStage.after(edits);
        watched.add(new Watched(draft, committed, committed.then(draft)));
      }
    }
    edit.run();
    for (Watched table : watched) {
      MigrationStage before = table.before();
      MigrationStage after =
          schema.tables().contains(table.draft())
              ? table.committed().then(table.draft())
              : new MigrationStage(before.production(), before.table(), Map.of());
      var step = new MigrationStep(table.committed(), before, after);
      if (statement instanceof Ddl.Update) {
        step.requireUpdateHidesNothing();
      } else {
        step.requireDdlHidesNothing();
      }
    }
  }

  /** Returns the tables that it can take something from, also by CASCADE. */
  private List<TableDraft> reachedBy(Ddl statement) {
    List<RelationName> written =
        switch (statement) {
          case Ddl.Update update -> List.of(update.write().table().name());
          case Ddl.AlterTable alter -> List.of(alter.name());
          case Ddl.DropTable drop -> drop.names();
          case Ddl.DropIndex drop -> drop.names();
          default -> List.of();
        };
    Set<TableId> named =
        written.stream()
            .flatMap(name -> schema.ownerOf(name).stream())
            .map(TableDraft::id)
            .collect(Collectors.toSet());
    return schema.tables().stream()
        .filter(table ->
            named.contains(table.id())
                || table.foreignKeys.stream().anyMatch(key -> named.contains(key.parent())))
        .toList();
  }
}
