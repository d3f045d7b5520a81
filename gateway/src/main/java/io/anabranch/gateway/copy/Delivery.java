package io.anabranch.gateway.copy;

import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.gateway.exec.RowBatch;
import io.anabranch.gateway.session.Session;
import io.anabranch.protocol.client.RejectedRowException;
import io.anabranch.protocol.client.Result;
import io.anabranch.protocol.client.StaleSchemaException;
import io.anabranch.protocol.client.Transaction;
import io.anabranch.protocol.sql.Arguments;
import io.anabranch.protocol.sql.Plan;
import io.anabranch.protocol.sql.StatementRequests;
import java.io.IOException;
import java.util.List;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * Takes the batches of a COPY to the shards, one at a time. A COPY that is all of its transaction
 * keeps them until it has committed, and starts over if a shard loses the transaction or a swap
 * fails it.
 */
final class Delivery implements AutoCloseable {
  private static final int TRIES = 8;

  private record Sent(RowBatch batch, Transaction.Running running) {}

  private final Session session;
  private final Plan plan;
  private final boolean alone;
  private final int markAtStart;
  private final BiFunction<SqlException, Long, RuntimeException> atLine;

  /** Every batch before the last, which most statements never need. */
  private @Nullable SentBatches earlier;

  private @Nullable RowBatch last;
  private @Nullable Sent sent;
  private int triesLeft;
  private long triedAtVersion;
  private long count;

  Delivery(
      Session session,
      Plan plan,
      boolean alone,
      BiFunction<SqlException, Long, RuntimeException> atLine) {
    this.session = session;
    this.plan = plan;
    this.alone = alone;
    this.triedAtVersion = plan.schemaVersion();
    this.markAtStart = session.work().mark();
    this.atLine = atLine;
    this.triesLeft = alone ? TRIES - 1 : 0;
  }

  /** Waits for the batch before, and sends this one. */
  void send(RowBatch batch) {
    keepLast();
    await();
    last = batch;
    start(batch);
  }

  void await() {
    startingOverIfLost(this::awaitSent);
  }

  /** Commits if it is alone, and returns the number of rows. */
  long finish() {
    startingOverIfLost(() -> {
      awaitSent();
      session.work().transaction().endWrite();
      if (alone) {
        session.work().commitRows();
      }
    });
    return count;
  }

  @Override
  public void close() {
    triesLeft = 0;
    try (SentBatches _ = earlier) {
      earlier = null;
    } catch (IOException e) {
      // The file is unlinked, and nothing more will be read from it.
    }
  }

  /** Without room for its batches the statement goes on, and only cannot start over. */
  private void keepLast() {
    if (last == null || triesLeft == 0) {
      return;
    }
    try {
      if (earlier == null) {
        earlier =
            new SentBatches(
                session.services().scratch(),
                last.target(),
                session.services().cluster().shardCount());
      }
      earlier.add(last);
      last = null;
      if (earlier.crowdsTheDisk()) {
        close();
      }
    } catch (IOException e) {
      close();
    }
  }

  private void startingOverIfLost(Runnable step) {
    for (boolean again = false; ; again = true) {
      try {
        if (again) {
          sendAllAgain();
        }
        step.run();
        return;
      } catch (SqlException e) {
        if (!mayPassNextTime(e)) {
          throw e;
        }
        triesLeft--;
        triedAtVersion = session.database().schema().version();
      }
    }
  }

  /**
   * A swap that changes the table's key fails the rows that shards hold, since their locks mean
   * nothing then. Rows that are sent after it are translated, and locked by their new keys.
   */
  private boolean mayPassNextTime(SqlException error) {
    return triesLeft > 0
        && (StatementRequests.isTransactionLost(error)
            || StatementRequests.metUndecidedSwap(error)
            || (error.state() == SqlState.SERIALIZATION_FAILURE
                && session.confirmation().newest().version() > triedAtVersion));
  }

  private void sendAllAgain() {
    session.work().undoTo(markAtStart);
    count = 0;
    try {
      if (earlier != null) {
        earlier.forEach(batch -> {
          awaitSent();
          start(batch);
        });
      }
    } catch (IOException e) {
      throw new SqlException(
          SqlState.IO_ERROR, "could not read the temporary file of a COPY: " + e.getMessage());
    }
    if (last != null) {
      awaitSent();
      start(last);
    }
  }

  private void start(RowBatch batch) {
    Arguments arguments = plan.arguments(List.of(), session.work().environment());
    sent = new Sent(batch, session.work().transaction().load(plan, batch.route(arguments)));
  }

  private void awaitSent() {
    while (sent != null) {
      Sent awaited = sent;
      sent = null;
      try (Result result = awaited.running().await()) {
        count += result.count();
      } catch (RejectedRowException e) {
        throw StatementRequests.isTransactionLost(e.error()) || mayPassNextTime(e.error())
            ? e.error()
            : atLine.apply(e.error(), awaited.batch().origin(e.shard(), e.row()));
      } catch (StaleSchemaException e) {
        start(awaited.batch());
      }
    }
  }
}
