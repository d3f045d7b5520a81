package io.anabranch.sql.edit;

import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.model.schema.Column;
import io.anabranch.model.schema.Table;
import io.anabranch.sql.syntax.Term;
import io.anabranch.sql.syntax.Write;
import java.util.List;
import java.util.stream.Stream;

/** Which writes cannot be edits, and what to do instead. */
public final class UpdateRules {
  public static final String BACKFILL =
      "Take it out of the migration, merge the rest, and then run it on production: anabranch backfill \"SQL\".";
  public static final String ON_PRODUCTION =
      "Take it out of the migration, merge the rest, and then run it on production.";
  static final String NEW_COLUMN = "Fill a new column instead, or run the statement on production.";

  private UpdateRules() {}

  public static SqlException refusal(String construct, String hint) {
    return new SqlException(
        SqlState.FEATURE_NOT_SUPPORTED,
        construct + " is not supported in a migration",
        "A merge carries no rows, so a migration can only insert the values that it lists, and update each row from its own columns.",
        hint);
  }

  /** Refuses an update that needs more than each row, or changes what identifies one. */
  public static void requireEdit(Write.Update update, Table table) {
    List<Term> terms =
        Stream.concat(
                update.assignments().stream().map(Write.Assignment::value),
                Stream.ofNullable(update.where()))
            .toList();
    if (update.from() != null
        || terms.stream().anyMatch(term -> term.contains(Term.Subquery.class::isInstance))) {
      throw refusal("an UPDATE that reads other rows", BACKFILL);
    }
    if (!update.returning().isEmpty()) {
      throw refusal("UPDATE with RETURNING", "Leave RETURNING out.");
    }
    if (update.where() != null && isRandom(update.where())) {
      throw refusal("an UPDATE that picks rows at random", BACKFILL);
    }
    for (Write.Assignment assignment : update.assignments()) {
      Column column = table.column(assignment.column());
      requireNoKey(column, table);
      if (assignment.value().calls("nextval")
          || (assignment.value() instanceof Term.Default && column.isCounted())) {
        throw refusal(
            "an UPDATE that draws a serial value",
            "Compute the value from the row, or use gen_random_uuid().");
      }
    }
  }

  static void requireNoKey(Column column, Table table) {
    if (column.id().equals(table.shardKey())
        || table.primaryKey().columns().contains(column.id())) {
      throw refusal("an UPDATE of the key column \"" + column.name() + "\"", NEW_COLUMN);
    }
  }

  private static boolean isRandom(Term term) {
    return term.calls("random") || term.calls("gen_random_uuid");
  }
}
