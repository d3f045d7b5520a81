package io.anabranch.catalog.history;

import io.anabranch.api.Diff;
import io.anabranch.merge.Effects;
import io.anabranch.merge.MergeResult;
import io.anabranch.merge.ThreeWayMerge;
import io.anabranch.model.change.SchemaChange;
import io.anabranch.model.change.TableChange;
import io.anabranch.model.schema.Schema;
import io.anabranch.model.schema.Table;
import io.anabranch.model.schema.TablePurpose;
import java.util.Optional;
import java.util.Set;

/**
 * The three-way merge leaves out an edit that production has made too. If a migration made it, that
 * would be listed for an effect that is another's, and comes and goes with the other.
 */
public final class SharedEdits {
  private SharedEdits() {}

  /**
   * Returns the conflict, if a clean diff leaves out an edit of the branch's.
   *
   * @param tools the tables that a tool makes wherever it misses them
   */
  public static Optional<Diff.Conflict> find(
      Schema base, SchemaChange edits, Schema present, MergeResult diff, Set<String> tools) {
    SchemaChange own =
        edits
            .withTables(edits.tables().stream().filter(table -> !isOfATool(table, tools)).toList())
            .withoutLineages();
    Set<String> made = Effects.of(present, diff.forProduction());
    // A tool makes its schema along with its tables.
    if (Effects.of(base, own).stream()
        .filter(Effects::wasAlwaysListed)
        .allMatch(effect -> made.contains(effect) || effect.startsWith("create schema "))) {
      return Optional.empty();
    }
    MergeResult.Change shared =
        ThreeWayMerge.script(base, own).stream()
            .filter(change -> !diff.changes().contains(change))
            .findFirst()
            .orElse(new MergeResult.Change("an object", ""));
    return Optional.of(
        new Diff.Conflict(
            shared.object(),
            "",
            shared.sql(),
            shared.sql(),
            "different migrations have made the same edit of " + shared.object(),
            HistoryMerge.ADVICE));
  }

  private static boolean isOfATool(TableChange change, Set<String> tools) {
    return change instanceof TableChange.Created(Table table)
        && (tools.contains(table.name()) || TablePurpose.of(table) == TablePurpose.BOOKKEEPING);
  }
}
