package io.anabranch.system.clients;

import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;

/** Short forms of JDBC. */
final class Sql {
  private Sql() {}

  static void execute(Connection connection, String... statements) throws SQLException {
    try (var statement = connection.createStatement()) {
      for (String sql : statements) {
        statement.execute(sql);
      }
    }
  }

  static List<String> query(Connection connection, String sql) throws SQLException {
    try (var statement = connection.createStatement()) {
      return rows(statement.executeQuery(sql));
    }
  }

  /** Returns the named columns of each row, or all of them, with | between. */
  static List<String> rows(ResultSet result, String... columns) throws SQLException {
    try (result) {
      List<String> rows = new ArrayList<>();
      while (result.next()) {
        var row = new java.util.StringJoiner("|");
        for (int i = 0;
            i < (columns.length == 0 ? result.getMetaData().getColumnCount() : columns.length);
            i++) {
          row.add(columns.length == 0 ? result.getString(i + 1) : result.getString(columns[i]));
        }
        rows.add(row.toString());
      }
      return rows;
    }
  }

  static void assertFails(String state, String words, ThrowingCallable call) {
    assertThatExceptionOfType(SQLException.class)
        .isThrownBy(call)
        .withMessageContaining(words)
        .extracting(SQLException::getSQLState)
        .isEqualTo(state);
  }
}
