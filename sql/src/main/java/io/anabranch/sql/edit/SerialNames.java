package io.anabranch.sql.edit;

import io.anabranch.model.schema.Column;
import io.anabranch.model.schema.Table;
import io.anabranch.sql.parse.Names;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Follows a script that makes counters, and names their sequences. Unlike an identity, a serial
 * column cannot be declared with a name for its own.
 */
public final class SerialNames {
  private final Set<String> taken;

  /** Takes the names of the sequences that are there before the script. */
  public SerialNames(Collection<String> taken) {
    this.taken = new HashSet<>(taken);
  }

  /** Returns the statements that must follow the one which made some of a table's columns. */
  public List<String> after(Table table, Predicate<Column> isNew) {
    List<String> statements = new ArrayList<>();
    for (Column column : table.columns()) {
      Column.Identity identity = column.identity();
      if (identity != null && isNew.test(column)) {
        String first = DefaultNames.sequence(table.name(), column, taken::contains);
        String last = Objects.requireNonNullElse(identity.sequence(), first);
        taken.add(last);
        if (identity.kind() == Column.Identity.Kind.SERIAL && !last.equals(first)) {
          statements.add(rename(table, first, last));
        }
      }
    }
    return statements;
  }

  public static String rename(Table table, String from, String to) {
    return "ALTER SEQUENCE " + qualified(table, from) + " RENAME TO " + Names.quote(to);
  }

  /** Returns the name of a sequence of one of the table's columns, as SQL. */
  public static String qualified(Table table, String sequence) {
    String namespace = table.namespace();
    return (namespace == null ? "" : Names.quote(namespace) + ".") + Names.quote(sequence);
  }
}
