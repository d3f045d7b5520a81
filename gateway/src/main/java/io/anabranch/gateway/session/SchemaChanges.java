package io.anabranch.gateway.session;

import io.anabranch.base.Failpoints;
import io.anabranch.base.Scheduler;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlNotice;
import io.anabranch.base.SqlState;
import io.anabranch.net.CallException;
import io.anabranch.net.NodeId;
import io.anabranch.net.Relay;
import io.anabranch.net.Request;
import io.anabranch.net.Topology;
import io.anabranch.net.Transport;
import io.anabranch.protocol.control.DdlRequests;
import io.anabranch.protocol.control.RecordLogins;
import io.anabranch.protocol.control.SeedRowRequests;
import io.anabranch.protocol.control.SqlUsers;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Has the catalog run DDL, and follows it through changes of leader. */
public final class SchemaChanges {
  private static final int POLL_MILLIS = 250;
  private static final Duration CALL_TIME = Duration.ofSeconds(5);
  private static final Duration PATIENCE = Duration.ofSeconds(30);

  /** The catalog elects a new leader in less. */
  private static final Duration SILENCE = Duration.ofSeconds(2);

  private static final Duration RETRY_PAUSE = Duration.ofMillis(100);
  private static final Duration NOTICE_GAP = Duration.ofSeconds(2);

  private final Transport transport;
  private final Scheduler scheduler;
  private final List<NodeId> catalog;
  private final Set<NodeId> unreached = ConcurrentHashMap.newKeySet();
  private volatile int preferred;

  public SchemaChanges(Transport transport, Scheduler scheduler, List<NodeId> catalog) {
    this.transport = transport;
    this.scheduler = scheduler;
    this.catalog = catalog;
  }

  /**
   * Applies the statements as one change, and returns its notices.
   *
   * @param rider prepares the rows that must commit with the change, if there are any. It is called
   *     at most once, and not if the change turns out to be empty.
   */
  List<SqlNotice> apply(
      Session session,
      List<DdlRequests.Statement> statements,
      SeedRowRequests.@Nullable Seeds seeds,
      @Nullable Consumer<DdlRequests.Boarding> rider) {

    String id = newId();
    var run =
        new DdlRequests.RunDdl(
            id,
            session.databaseId(),
            session.user(),
            statements,
            rider != null,
            POLL_MILLIS,
            seeds);

    long lastNotice = scheduler.nanos();
    for (boolean begun = false; ; begun = true) {
      DdlRequests.DdlProgress progress = ask(session, run, begun);
      if (progress.finished()) {
        return progress.notices();
      }
      if (session.cancellation().requested()) {
        ask(session, new DdlRequests.CancelDdl(id, session.databaseId()), true);
      } else if (rider != null && progress.boarding() != null) {
        board(session, run, rider, progress.boarding());
      } else if (progress.rowsTotal() > 0
          && scheduler.nanos() - lastNotice > NOTICE_GAP.toNanos()) {
        lastNotice = scheduler.nanos();
        session.notice(
            SqlNotice.plain(
                String.format(
                    Locale.ROOT,
                    "processed %,d of %,d rows (%d%%)",
                    progress.rowsCopied(),
                    progress.rowsTotal(),
                    Math.min(100, 100 * progress.rowsCopied() / progress.rowsTotal()))));
      }
    }
  }

  /** Returns the version of the catalog's users. It waits for a while, and then throws. */
  public long usersVersion() {
    return ask(new SqlUsers.ReadVersion(), false);
  }

  /** Waits for a while, and then throws. */
  public void recordLogins(RecordLogins logins) {
    ask(logins, false);
  }

  String newId() {
    return new UUID(scheduler.random().nextLong(), scheduler.random().nextLong()).toString();
  }

  private void board(
      Session session,
      DdlRequests.RunDdl run,
      Consumer<DdlRequests.Boarding> rider,
      DdlRequests.Boarding boarding) {
    try {
      rider.accept(boarding);
    } catch (RuntimeException e) {
      abandon(session, run, e);
      throw e;
    }
    Failpoints.reach("ddl.rows-prepared");
    ask(session, new DdlRequests.RiderPrepared(run.id(), run.database()), true);
    Failpoints.reach("ddl.rows-announced");
  }

  /**
   * The change can never swap without its rider, so this only frees the rows and the queue early.
   */
  private void abandon(Session session, DdlRequests.RunDdl run, RuntimeException cause) {
    try {
      ask(session, new DdlRequests.CancelDdl(run.id(), run.database()), true);
    } catch (SqlException e) {
      cause.addSuppressed(e);
    }
  }

  /** An outage of the catalog may stall this DDL, but not those who need the rows beside it. */
  private <R> R ask(Session session, Request<R> request, boolean begun) {
    var over = new AtomicBoolean();
    repeatUntil(over, SILENCE, session.work().givingWay());
    try {
      return ask(request, begun);
    } finally {
      over.set(true);
    }
  }

  private void repeatUntil(AtomicBoolean over, Duration delay, Runnable action) {
    scheduler
        .after(delay)
        .thenRun(() -> {
          if (!over.get()) {
            action.run();
            repeatUntil(over, Duration.ofMillis(POLL_MILLIS), action);
          }
        });
  }

  <R> R ask(Request<R> request, boolean begun) {
    long deadline = scheduler.nanos() + PATIENCE.toNanos();
    boolean mayHaveBegun = begun;
    for (int node = preferred;
        scheduler.nanos() - deadline < 0;
        node = (node + 1) % catalog.size()) {
      try {
        R answer = askOrGoRound(catalog.get(node), request);
        preferred = node;
        return answer;
      } catch (SqlException e) {
        if (e.state() != SqlState.CANNOT_CONNECT_NOW) {
          throw e;
        }
        mayHaveBegun = true;
      } catch (CallException.Refused e) {
        throw new SqlException(SqlState.INSUFFICIENT_PRIVILEGE, e.getMessage());
      } catch (CallException e) {
        mayHaveBegun |= e instanceof CallException.OutcomeUnknown;
      }
      if ((node + 1) % catalog.size() == preferred) {
        scheduler.sleep(RETRY_PAUSE);
      }
    }
    throw mayHaveBegun
        ? new SqlException(
            SqlState.STATEMENT_COMPLETION_UNKNOWN,
            "the catalog does not answer, and the schema change may still be applied",
            null,
            "Look at the schema once the catalog is back.")
        : new SqlException(
            SqlState.CANNOT_CONNECT_NOW,
            "the catalog does not answer, so the schema was not changed");
  }

  /** Goes by way of a follower if that names a leader which this gateway has failed to reach. */
  private <R> R askOrGoRound(NodeId node, Request<R> request) {
    try {
      unreached.remove(node);
      return scheduler.await(transport.call(node, Topology.CATALOG_GROUP, request, CALL_TIME));
    } catch (CallException.NotLeader follower) {
      NodeId leader = follower.hint();
      if (leader == null || !unreached.contains(leader)) {
        throw follower;
      }
      return scheduler.await(
          Relay.call(transport, node, leader, Topology.CATALOG_GROUP, request, CALL_TIME));
    } catch (CallException.NotDelivered | CallException.OutcomeUnknown e) {
      unreached.add(node);
      throw e;
    }
  }
}
