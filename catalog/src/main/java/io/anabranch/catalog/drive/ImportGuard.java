package io.anabranch.catalog.drive;

import io.anabranch.api.Diff;
import io.anabranch.catalog.history.BranchSeeds;
import io.anabranch.catalog.state.Branch;
import io.anabranch.catalog.state.CatalogState;
import io.anabranch.catalog.state.Failure;
import io.anabranch.catalog.state.HistoryScript;
import io.anabranch.merge.MergeResult;
import io.anabranch.model.change.SchemaChange;
import io.anabranch.model.change.TableChange;
import io.anabranch.model.schema.ForeignKey;
import io.anabranch.model.schema.ImportedTables;
import io.anabranch.model.schema.Schema;
import io.anabranch.model.schema.Table;
import io.anabranch.model.schema.TableId;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Keeps merges and direct DDL from the tables that an import holds. */
public final class ImportGuard {
  /** The option at the end of a CREATE TABLE, which PostgreSQL refuses. */
  private static final Pattern PLACEMENT =
      Pattern.compile(
          "(?s)^(CREATE TABLE .*\n\\)) WITH \\((?:placement|shard_key) = (?:'[^']*')+\\)");

  private ImportGuard() {}

  static void requireFree(Schema production, SchemaChange change) {
    ImportedTables.requireFree(production, touched(production, change));
  }

  /** Refuses a merge that would change such a table or its rows, and gives the SQL instead. */
  public static void requireMergeable(
      CatalogState state, Branch branch, MergeResult diff, HistoryScript history) {
    Schema production = state.production().current();
    List<TableId> tables = touched(production, diff.forProduction());
    BranchSeeds.of(state, branch).unmerged().all().forEach(seed -> tables.add(seed.table()));
    history.edits().stream()
        .filter(HistoryScript.Edit::changesRow)
        .forEach(edit -> production.findTable(edit.table()).map(Table::id).ifPresent(tables::add));
    Optional<String> held = ImportedTables.firstHeld(production, tables);
    if (held.isPresent()) {
      throw new Stopped(
          Failure.refused(
              "table \"%s\" follows PostgreSQL, so change it there. The SQL for the source:\n%s"
                  .formatted(
                      held.get(),
                      Stream.concat(
                              MergePlanner.changesOf(diff).stream(), history.statements().stream())
                          .map(Diff.Change::sql)
                          .map(sql -> PLACEMENT.matcher(sql).replaceFirst("$1"))
                          .map(sql -> sql.endsWith(";") ? sql : sql + ";")
                          .collect(Collectors.joining("\n")))));
    }
  }

  /** A new child would stop its parent's deletes, and the ledger's comment is the list itself. */
  private static List<TableId> touched(Schema production, SchemaChange change) {
    List<TableId> tables = new ArrayList<>();
    for (TableChange table : change.tables()) {
      tables.add(table.id());
      List<ForeignKey> keys =
          switch (table) {
            case TableChange.Created created -> created.after().foreignKeys();
            case TableChange.Altered altered -> altered.after().foreignKeys();
            case TableChange.Dropped _ -> List.of();
          };
      keys.forEach(key -> tables.add(key.parent()));
    }
    production
        .findTable(ImportedTables.LEDGER)
        .map(Table::id)
        .filter(
            id -> change.comments().stream().anyMatch(comment -> comment.object() == id.value()))
        .ifPresent(tables::add);
    return tables;
  }
}
