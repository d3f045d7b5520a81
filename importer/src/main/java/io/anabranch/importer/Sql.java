package io.anabranch.importer;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyOut;

/** JDBC in fewer words. */
final class Sql {
  /** Makes a value of the current row. */
  interface Reader<T> {
    T read(ResultSet row) throws SQLException;
  }

  /** Takes one line of COPY's text, with its end. */
  interface Lines {
    void take(byte[] line) throws SQLException, IOException, InterruptedException;
  }

  private Sql() {}

  /** Runs statements that have no parameters, and returns the first one's count of rows. */
  static long run(Connection connection, String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.setEscapeProcessing(false);
      statement.execute(sql);
      return statement.getLargeUpdateCount();
    }
  }

  static int update(Connection connection, String sql, @Nullable Object... values)
      throws SQLException {
    try (PreparedStatement statement = prepare(connection, sql, values)) {
      return statement.executeUpdate();
    }
  }

  static <T> List<T> query(
      Connection connection, String sql, Reader<T> reader, @Nullable Object... values)
      throws SQLException {
    try (PreparedStatement statement = prepare(connection, sql, values);
        ResultSet row = statement.executeQuery()) {
      List<T> rows = new ArrayList<>();
      while (row.next()) {
        rows.add(reader.read(row));
      }
      return rows;
    }
  }

  static List<String> texts(Connection connection, String sql, @Nullable Object... values)
      throws SQLException {
    return query(connection, sql, row -> row.getString(1), values);
  }

  static String text(Connection connection, String sql, @Nullable Object... values)
      throws SQLException {
    return texts(connection, sql, values).getFirst();
  }

  static void copyIn(Connection connection, String target, InputStream lines) throws SQLException {
    try {
      connection
          .unwrap(PGConnection.class)
          .getCopyAPI()
          .copyIn("COPY " + target + " FROM STDIN", lines);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Streams a query's rows. A failure closes the connection, which would still be sending. */
  static void copyOut(Connection connection, String query, Lines lines)
      throws SQLException, InterruptedException {
    CopyOut copy =
        connection
            .unwrap(PGConnection.class)
            .getCopyAPI()
            .copyOut("COPY (" + query + ") TO STDOUT");
    try {
      for (byte[] line = copy.readFromCopy(); line != null; line = copy.readFromCopy()) {
        lines.take(line);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } finally {
      if (copy.isActive()) {
        connection.abort(Runnable::run);
      }
    }
  }

  static String literal(@Nullable String text) {
    return text == null ? "NULL" : "'" + text.replace("'", "''") + "'";
  }

  private static PreparedStatement prepare(
      Connection connection, String sql, @Nullable Object... values) throws SQLException {
    PreparedStatement statement = connection.prepareStatement(sql);
    for (int i = 0; i < values.length; i++) {
      statement.setObject(i + 1, values[i]);
    }
    return statement;
  }
}
