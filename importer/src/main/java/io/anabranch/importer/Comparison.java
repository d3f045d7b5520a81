package io.anabranch.importer;

import com.google.common.hash.Hashing;
import io.anabranch.api.sql.RetryingSession;
import java.nio.ByteBuffer;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Future;

/** Reads every row of both databases, and compares their text in any order. */
final class Comparison {
  private static final int TABLES_AT_ONCE = 6;

  /** A table whose rows are not the same, though there may be as many. */
  record Difference(SourceTable table, long sourceRows, long productionRows) {}

  private static final class Digest {
    long rows;
    long low;
    long high;

    void add(byte[] line) {
      ByteBuffer hash = ByteBuffer.wrap(Hashing.murmur3_128().hashBytes(line).asBytes());
      rows++;
      low += hash.getLong();
      high += hash.getLong();
    }

    boolean matches(Digest other) {
      return rows == other.rows && low == other.low && high == other.high;
    }
  }

  private Comparison() {}

  static List<Difference> of(
      Source source, RetryingSession.Login production, List<SourceTable> tables)
      throws SQLException, InterruptedException {
    Queue<SourceTable> left = new ConcurrentLinkedQueue<>(tables);
    Queue<Difference> differences = new ConcurrentLinkedQueue<>();
    try (var workers = new Workers()) {
      List<Future<Boolean>> running = new ArrayList<>();
      for (int i = Math.min(TABLES_AT_ONCE, tables.size()); i > 0; i--) {
        running.add(
            workers.start(() -> {
              try (Connection theirs = source.connect();
                  Connection ours = production.connect()) {
                for (SourceTable table = left.poll(); table != null; table = left.poll()) {
                  String query =
                      "SELECT " + SourceTable.names(table.columns()) + " FROM " + table.name();
                  Future<Digest> reading = workers.start(() -> digest(theirs, query));
                  Digest copy = digest(ours, query);
                  Digest original = Workers.await(reading);
                  if (!copy.matches(original)) {
                    differences.add(new Difference(table, original.rows, copy.rows));
                  }
                  ours.rollback();
                }
                return true;
              }
            }));
      }
      for (Future<Boolean> each : running) {
        Workers.await(each);
      }
    }
    return List.copyOf(differences);
  }

  private static Digest digest(Connection connection, String query)
      throws SQLException, InterruptedException {
    var digest = new Digest();
    Sql.copyOut(connection, query, digest::add);
    return digest;
  }
}
