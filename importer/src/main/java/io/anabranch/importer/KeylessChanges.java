package io.anabranch.importer;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.hash.Hashing;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/** Counts the rows that a table without a key gains and loses. Equal rows stand for each other. */
final class KeylessChanges implements NetChanges {
  /** A longer value is compared by its hash, and so never makes a statement too long. */
  private static final int LONGEST_LITERAL = 1_000;

  private final SourceTable table;
  private final Multiset<Row> gained = HashMultiset.create();
  private final Multiset<Row> lost = HashMultiset.create();

  KeylessChanges(SourceTable table) {
    this.table = table;
  }

  @Override
  public void add(@Nullable Row before, @Nullable Row after) {
    if (before != null && !gained.remove(before)) {
      lost.add(before);
    }
    if (after != null) {
      gained.add(after);
    }
  }

  @Override
  public void apply(Connection production) throws SQLException {
    for (Row row : lost.elementSet()) {
      String delete =
          "DELETE FROM %1$s WHERE %2$s AND anabranch_row_id IN (SELECT anabranch_row_id FROM %1$s WHERE %2$s LIMIT %3$d)"
              .formatted(table.name(), equalTo(row), lost.count(row));
      if (Sql.run(production, delete) != lost.count(row)) {
        throw new Diverged(table);
      }
    }
    if (!gained.isEmpty()) {
      var lines = new ByteArrayOutputStream();
      gained.forEach(row -> lines.writeBytes(row.line()));
      Sql.copyIn(production, table.target(), new ByteArrayInputStream(lines.toByteArray()));
    }
  }

  /** Equality finds the shard and an index. The text tells 1.0 from 1.00, and compares json. */
  private String equalTo(Row row) {
    List<SourceTable.Column> columns = table.stored();
    var conditions = new StringJoiner(" AND ");
    for (int i = 0; i < columns.size(); i++) {
      String name = columns.get(i).name();
      String value = row.values().get(i);
      if (value == null) {
        conditions.add(name + " IS NULL");
      } else if (value.length() > LONGEST_LITERAL) {
        conditions.add(
            "sha256(convert_to(concat(%s), 'UTF8')) = '\\x%s'"
                .formatted(name, Hashing.sha256().hashString(value, StandardCharsets.UTF_8)));
      } else {
        if (columns.get(i).isComparable()) {
          conditions.add(name + " = " + Sql.literal(value));
        }
        conditions.add("concat(" + name + ") = " + Sql.literal(value));
      }
    }
    return conditions.toString();
  }
}
