package io.anabranch.sql.print;

import io.anabranch.model.schema.ColumnId;
import io.anabranch.model.schema.ForeignKey;
import io.anabranch.model.schema.Reference;
import io.anabranch.model.schema.Table;
import java.util.List;
import java.util.stream.Collectors;

/** Writes foreign keys as SQL. */
public final class KeyPrinter {
  private KeyPrinter() {}

  /** Returns the statement that adds a key. */
  public static String add(Reference reference) {
    return "ALTER TABLE %s ADD CONSTRAINT %s %s"
        .formatted(
            SqlPrinter.name(reference.child()),
            SqlPrinter.identifier(reference.key().name()),
            definition(reference));
  }

  /** Returns a key as pg_get_constraintdef gives it. */
  public static String definition(Reference reference) {
    ForeignKey key = reference.key();
    ForeignKey.Options options = key.options();
    return "FOREIGN KEY "
        + names(reference.child(), key.columns())
        + " REFERENCES "
        + SqlPrinter.name(reference.parent())
        + names(reference.parent(), key.referenced())
        + (options.matchFull() ? " MATCH FULL" : "")
        + action("UPDATE", options.onUpdate())
        + action("DELETE", options.onDelete())
        + (key.setOnDelete().isEmpty() ? "" : " " + names(reference.child(), key.setOnDelete()))
        + (key.isDeferrable() ? " " + options.timing().sql() : "")
        + (key.valid() ? "" : " NOT VALID");
  }

  private static String action(String event, ForeignKey.Action action) {
    return action == ForeignKey.Action.NO_ACTION ? "" : " ON " + event + " " + action.sql();
  }

  private static String names(Table table, List<ColumnId> columns) {
    return columns.stream()
        .map(column -> SqlPrinter.identifier(table.column(column).name()))
        .collect(Collectors.joining(", ", "(", ")"));
  }
}
