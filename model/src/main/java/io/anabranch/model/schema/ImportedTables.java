package io.anabranch.model.schema;

import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import java.util.Collection;
import java.util.Optional;
import java.util.stream.Collectors;

/**
 * The tables that follow a PostgreSQL, and so take writes and DDL only from a loading session.
 *
 * <p>The comment on the import's own table lists them. Being part of the schema, the list reaches
 * every gateway with the tables themselves, and every backup with their rows.
 */
public final class ImportedTables {
  /** The table, in the schema anabranch, whose one row says how far the import is. */
  public static final String LEDGER = "anabranch_import";

  private ImportedTables() {}

  /** Returns the comment that holds these tables. */
  public static String mark(Collection<String> tables) {
    return tables.stream()
        .map(ImportedTables::line)
        .collect(Collectors.joining("", "The import holds:", ""));
  }

  private static String line(String table) {
    return " [" + table.replace("%", "%25").replace("[", "%5B").replace("]", "%5D") + "]";
  }

  /** Returns the name of one of these tables that an import holds, if there is any. */
  public static Optional<String> firstHeld(Schema schema, Collection<TableId> tables) {
    if (!schema.namespaces().contains("anabranch")) {
      return Optional.empty();
    }
    return schema
        .findTable(LEDGER)
        .map(ledger -> schema.comments().get(ledger.id().value()))
        .flatMap(mark ->
            tables.stream()
                .flatMap(id -> schema.findTable(id).stream())
                .map(Table::name)
                .filter(name -> name.startsWith(LEDGER) || mark.contains(line(name)))
                .findFirst());
  }

  /** Fails if an import holds one of the tables. */
  public static void requireFree(Schema schema, Collection<TableId> tables) {
    Optional<String> held = firstHeld(schema, tables);
    if (held.isPresent()) {
      throw new SqlException(
          SqlState.READ_ONLY_SQL_TRANSACTION,
          "table \"" + held.get() + "\" follows PostgreSQL, and takes no other change",
          null,
          "Change it on the source or on a branch, or run: anabranch import finish URL");
    }
  }
}
