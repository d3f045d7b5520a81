package io.anabranch.bench.workload;

import static com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly;

import com.google.common.collect.Lists;
import io.anabranch.base.SqlState;
import io.anabranch.model.row.Sharding;
import io.anabranch.model.type.Type;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.postgresql.PGConnection;

/** Loads generated rows with parallel COPYs, each of which stays on one shard. */
public final class Loader {
  /** 6,000 rows: too few for a shard to stage them, and enough to hide the commit. */
  private static final int ACCOUNTS_PER_COPY = 60;

  private static final int COPIES_PER_SHARD_AND_TASK = 2;
  private static final int ATTEMPTS = 30;
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

  private final Database database;
  private final int shards;
  private final Copier copier;

  /** Sends rows, in COPY's text format, to a table as one transaction. */
  public interface Copier {
    void copy(Connection connection, String table, byte[] rows) throws SQLException, IOException;
  }

  public Loader(Database database, int shards) {
    this(
        database,
        shards,
        (connection, table, rows) ->
            connection
                .unwrap(PGConnection.class)
                .getCopyAPI()
                .copyIn(
                    "COPY " + table + " (" + Charge.COLUMNS + ") FROM STDIN",
                    new ByteArrayInputStream(rows)));
  }

  public Loader(Database database, int shards, Copier copier) {
    this.database = database;
    this.shards = shards;
    this.copier = copier;
  }

  /** Loads the parts, and reports the rows loaded so far. */
  public void load(List<Dataset.Part> parts, int threads, LongConsumer progress) {
    AtomicLong loaded = new AtomicLong();
    // A task is a little smaller than its copies can hold, since shards get unequal shares of it.
    int accountsPerTask = ACCOUNTS_PER_COPY * COPIES_PER_SHARD_AND_TASK * shards * 9 / 10;
    List<Dataset.Part> tasks =
        parts.stream().flatMap(part -> part.split(accountsPerTask).stream()).toList();
    Parallel.forEach(
        tasks,
        threads,
        task -> {
          List<List<Long>> copies = new ArrayList<>();
          LongStream.range(task.first(), task.end())
              .boxed()
              .collect(
                  Collectors.groupingBy(account -> Sharding.shardOf(Type.BIGINT, account, shards)))
              .values()
              .forEach(accounts -> copies.addAll(Lists.partition(accounts, ACCOUNTS_PER_COPY)));
          Collections.shuffle(copies);
          try (ClientConnection session = new ClientConnection(database)) {
            for (List<Long> accounts : copies) {
              copy(session, task.table(), text(accounts));
              progress.accept(loaded.addAndGet((long) accounts.size() * Charge.PER_ACCOUNT));
            }
          }
        });
  }

  private static byte[] text(List<Long> accounts) {
    StringBuilder text =
        new StringBuilder(accounts.size() * Charge.PER_ACCOUNT * Charge.BYTES * 9 / 8);
    for (long account : accounts) {
      for (int id = 1; id <= Charge.PER_ACCOUNT; id++) {
        Charge.of(account, id).appendTo(text);
      }
    }
    return text.toString().getBytes(StandardCharsets.UTF_8);
  }

  /**
   * A long load outlives a failover. A duplicate key after an unknown outcome means that it
   * committed.
   */
  private void copy(ClientConnection session, String table, byte[] rows) {
    boolean mayHaveCommitted = false;
    for (int attempt = 1; ; attempt++) {
      try {
        copier.copy(session.connection(), table, rows);
        return;
      } catch (SQLException e) {
        if (mayHaveCommitted && SqlState.UNIQUE_VIOLATION.code().equals(e.getSQLState())) {
          return;
        }
        mayHaveCommitted |= Database.isOutcomeUnknown(e);
        if (attempt == ATTEMPTS || !ClientConnection.isPassing(e)) {
          throw Database.failure(e);
        }
        session.close();
        sleepUninterruptibly(RETRY_DELAY);
      } catch (IOException e) {
        throw Database.failure(e);
      }
    }
  }
}
