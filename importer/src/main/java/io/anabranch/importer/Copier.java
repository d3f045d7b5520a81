package io.anabranch.importer;

import io.anabranch.api.sql.RetryingSession;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;

/**
 * Copies tables at one snapshot, in ranges of pages side by side. A fault of production costs one
 * small transaction. If the snapshot is lost, the tables that are not whole are copied again.
 */
final class Copier {
  private static final int THREADS = 12;
  private static final int PAGES_OF_A_PART = 512;

  /** Each shard's share stays below the size from which a transaction's rows are written twice. */
  private static final int CHUNK_BYTES = 512 << 10;

  private static final int CHUNK_ROWS = 8_000;

  private static final Duration REPORTS = Duration.ofMillis(200);

  private record Progress(SourceTable table, AtomicInteger partsLeft, AtomicLong rows) {}

  private record Part(Progress of, String condition) {}

  private final Source source;
  private final RetryingSession.Login production;
  private final Ledger ledger;
  private final SourceSchema.Pulse planned;
  private final String round = UUID.randomUUID().toString();
  private final Queue<Part> parts = new ConcurrentLinkedQueue<>();
  private final Queue<Progress> whole = new ConcurrentLinkedQueue<>();
  private final AtomicLong rows;
  private final AtomicLong chunks = new AtomicLong();

  Copier(
      Source source,
      RetryingSession.Login production,
      Ledger ledger,
      SourceSchema.Pulse planned,
      long rowsBefore) {
    this.source = source;
    this.production = production;
    this.ledger = ledger;
    this.planned = planned;
    this.rows = new AtomicLong(rowsBefore);
  }

  /** Copies the tables, but for any that is truncated or rewritten meanwhile. */
  void copy(Slot slot, List<SourceTable> tables) throws SQLException, InterruptedException {
    empty(tables);
    try (Connection holder = source.connectForReplication();
        var workers = new Workers()) {
      Slot.Snapshot snapshot = slot.export(holder);
      try (Connection reader = open(snapshot)) {
        SourceSchema.pulse(reader).requireSameSchema(planned);
        for (SourceTable table : tables) {
          split(reader, table);
        }
      }
      List<Future<Boolean>> running = new ArrayList<>();
      for (int i = Math.min(THREADS, parts.size()); i > 0; i--) {
        int number = i;
        running.add(workers.start(() -> work(number, snapshot)));
      }
      while (!running.isEmpty()) {
        Thread.sleep(REPORTS);
        Map<Boolean, List<Future<Boolean>>> byEnd =
            running.stream().collect(Collectors.groupingBy(Future::isDone));
        Map<SourceTable, Long> done = new HashMap<>();
        for (Progress table = whole.poll(); table != null; table = whole.poll()) {
          done.put(table.table(), table.rows().get());
        }
        ledger.noteCopied(rows.get(), chunks.get(), done, snapshot.position());
        for (Future<Boolean> worker : byEnd.getOrDefault(true, List.of())) {
          Workers.await(worker);
        }
        running = byEnd.getOrDefault(false, List.of());
      }
    }
  }

  /** Bars the chunks of earlier rounds, and then removes what they have left. */
  private void empty(List<SourceTable> tables) throws SQLException, InterruptedException {
    ledger.commit(connection -> {
      Sql.run(connection, "DELETE FROM " + Ledger.COPIERS);
      Sql.update(
          connection,
          "INSERT INTO " + Ledger.COPIERS + " SELECT n, ?, 0 FROM generate_series(1, ?) n",
          round,
          THREADS);
    });
    ledger.commit(connection -> {
      for (SourceTable table : tables) {
        Sql.run(connection, "DELETE FROM " + table.name());
      }
    });
  }

  private Connection open(Slot.Snapshot snapshot) throws SQLException {
    Connection reader = source.connect();
    try {
      begin(reader, snapshot);
      return reader;
    } catch (SQLException e) {
      reader.close();
      throw e;
    }
  }

  private static void begin(Connection reader, Slot.Snapshot snapshot) throws SQLException {
    try {
      Sql.run(
          reader,
          "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SET TRANSACTION SNAPSHOT "
              + Sql.literal(snapshot.name()));
    } catch (SQLException e) {
      throw new SQLException("the source has lost the copy's snapshot", "72000", e);
    }
  }

  private void split(Connection reader, SourceTable table) throws SQLException {
    long pages =
        Long.parseLong(
            Sql.text(
                reader,
                "SELECT coalesce(pg_relation_size(?::oid), 0) / current_setting('block_size')::int",
                table.oid()));
    int count = (int) (pages / PAGES_OF_A_PART) + 1;
    var progress = new Progress(table, new AtomicInteger(count), new AtomicLong());
    for (long part = 0; part < count; part++) {
      parts.add(
          new Part(
              progress,
              "ctid >= '(%d,0)' AND ctid < '(%d,0)'"
                  .formatted(part * PAGES_OF_A_PART, (part + 1) * PAGES_OF_A_PART)));
    }
  }

  private boolean work(int number, Slot.Snapshot snapshot)
      throws SQLException, InterruptedException {
    try (Connection reader = source.connect();
        RetryingSession session = new RetryingSession(production)) {
      var writer = new Writer(session, number);
      for (Part part = parts.poll(); part != null; part = parts.poll()) {
        // A transaction for each part, so that the source's DDL never waits long for a lock.
        begin(reader, snapshot);
        try {
          copy(part, reader, writer);
        } catch (SQLException e) {
          throw new SQLException(
              "copying " + part.of().table().name() + ": " + e.getMessage(), e.getSQLState(), e);
        }
        Sql.run(reader, "COMMIT");
      }
      return true;
    }
  }

  private void copy(Part part, Connection reader, Writer writer)
      throws SQLException, InterruptedException {
    SourceTable table = part.of().table();
    Sql.copyOut(
        reader,
        "SELECT %s FROM ONLY %s WHERE %s"
            .formatted(SourceTable.names(table.stored()), table.name(), part.condition()),
        line -> writer.add(part.of(), line));
    writer.flush(part.of());
    // TRUNCATE and rewrites hide rows even from older snapshots, and a name may have moved on.
    boolean isIntact =
        Sql.text(reader, "SELECT pg_relation_filenode(?::regclass)", table.name())
            .equals(Long.toString(table.storage().file()));
    if (isIntact && part.of().partsLeft().decrementAndGet() == 0) {
      whole.add(part.of());
    }
  }

  /** Commits each chunk with its number, so that one whose answer was lost is not written twice. */
  private final class Writer {
    private final RetryingSession session;
    private final int number;
    private final ByteArrayOutputStream chunk = new ByteArrayOutputStream();
    private long lines;
    private long step;

    Writer(RetryingSession session, int number) {
      this.session = session;
      this.number = number;
    }

    void add(Progress to, byte[] line) throws SQLException, InterruptedException {
      chunk.writeBytes(line);
      lines++;
      if (chunk.size() >= CHUNK_BYTES || lines == CHUNK_ROWS) {
        flush(to);
      }
    }

    void flush(Progress to) throws SQLException, InterruptedException {
      if (lines == 0) {
        return;
      }
      byte[] bytes = chunk.toByteArray();
      session.call(connection -> {
        List<String> last =
            Sql.texts(
                connection,
                "UPDATE "
                    + Ledger.COPIERS
                    + " SET step = step + 1 WHERE copier = ? AND round = ? RETURNING step - 1",
                number,
                round);
        if (last.isEmpty()) {
          throw new Replan();
        }
        if (Long.parseLong(last.getFirst()) == step) {
          Sql.copyIn(connection, to.table().target(), new ByteArrayInputStream(bytes));
          connection.commit();
        }
        return true;
      });
      step++;
      chunks.incrementAndGet();
      to.rows().addAndGet(lines);
      rows.addAndGet(lines);
      lines = 0;
      chunk.reset();
    }
  }
}
