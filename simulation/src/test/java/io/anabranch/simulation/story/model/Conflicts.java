package io.anabranch.simulation.story.model;

import com.google.common.collect.Sets;
import java.util.Collections;
import java.util.List;

/** The verdicts of conflicts.md that follow from the edits alone, without their net change. */
final class Conflicts {
  private Conflicts() {}

  /** One side of a three-way diff: the edits between the base and its schema. */
  record Side(List<Edit> edits, Schema schema) {}

  static boolean between(Schema base, Side production, Side branch) {
    var shared =
        Sets.intersection(base.differences(production.schema), base.differences(branch.schema));
    for (int table : shared) {
      if (base.has(table) && production.schema.has(table) && branch.schema.has(table)) {
        Table ours = branch.schema.table(table);
        Table theirs = production.schema.table(table);
        if (!ours.key().equals(theirs.key())
            || dropsWhatChanges(base.table(table), ours, theirs)
            || dropsWhatChanges(base.table(table), theirs, ours)) {
          return true;
        }
      }
    }
    for (Edit theirs : production.edits) {
      Unmodelled.when(
          Edit.of(theirs.table(), branch.edits).stream()
              .anyMatch(ours -> meets(ours, theirs) || meets(theirs, ours)),
          "edits that may conflict");
    }
    return false;
  }

  private static boolean dropsWhatChanges(Table base, Table dropping, Table changing) {
    return base.columns().values().stream()
        .anyMatch(column ->
            !dropping.columns().containsKey(column.id())
                && !changing.columns().getOrDefault(column.id(), column).equals(column));
  }

  private static boolean meets(Edit one, Edit other) {
    boolean sharesColumn = !Collections.disjoint(one.columns(), other.columns());
    return switch (one) {
      case Edit.CreateTable _, Edit.DropTable _, Edit.Rekey _ -> true;
      case Edit.RenameTable _ -> other instanceof Edit.RenameTable;
      case Edit.AddColumn add -> other.columns().contains(add.added().id());
      case Edit.AddRule add ->
          (sharesColumn && other instanceof Edit.DropRule)
              || (add.rule().kind() == Rule.Kind.REFERENCE
                  && other instanceof Edit.Retype
                  && other.destroys());
      case Edit.OfColumn _ ->
          sharesColumn && (one.destroys() || one.getClass() == other.getClass());
    };
  }
}
