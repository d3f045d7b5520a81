package io.anabranch.gateway.frontend;

import io.anabranch.base.Scheduler;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.base.version.VersionGate;
import io.anabranch.gateway.activity.LoginLog;
import io.anabranch.gateway.activity.SessionDirectory;
import io.anabranch.gateway.limits.Limits;
import io.anabranch.gateway.limits.MessageRoom;
import io.anabranch.gateway.session.Services;
import io.anabranch.net.CallException;
import io.anabranch.net.Done;
import io.anabranch.net.tcp.ClientPorts;
import io.anabranch.net.tcp.ClientSocket;
import io.anabranch.net.tcp.ClientTls;
import io.anabranch.net.tcp.Guest;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.protocol.control.SqlUsers;
import io.micrometer.core.instrument.Metrics;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Accepts clients, and gives each a {@link Guest} that blocks on its socket. */
public final class Listener implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Listener.class);

  /**
   * Sockets past the limit that are still read, to be told why they are refused or to cancel a
   * statement.
   */
  private static final int SPARE_SOCKETS = 256;

  private static final Duration CLIENT_CHECK_GAP = Duration.ofMillis(500);
  private static final Duration USER_CHECK_GAP = Duration.ofSeconds(3);
  private static final Duration LOGIN_REPORT_GAP = Duration.ofMillis(250);
  private static final Duration NAME_CHECK_GAP = Duration.ofSeconds(2);
  private static final Duration HISTORY_CHECK_GAP = Duration.ofSeconds(3);

  /** Outlasts two checks and an election, so that a load balancer leaves a sound gateway alone. */
  private static final Duration CUT_OFF = Duration.ofSeconds(10);

  private static final Duration PAUSE = Duration.ofMillis(50);
  private static final Duration DRAIN_TIME = Duration.ofSeconds(10);

  final Scheduler scheduler;
  final @Nullable ClientTls tls;
  final MessageRoom messageRoom;
  final SessionDirectory sessions;
  final @Nullable LoginLog logins;
  private final Supplier<Services> freshServices;
  private final ClientPorts.Port server;
  private final Map<Integer, Connection> connections =
      Metrics.gaugeMapSize("anabranch.gateway.connections", List.of(), new ConcurrentHashMap<>());
  private final Semaphore sockets = new Semaphore(Limits.CONNECTIONS + SPARE_SOCKETS);
  private final SecureRandom random = new SecureRandom();
  private final NewestUsers newestUsers;
  private Knowledge knowledge;

  public Listener(
      InetSocketAddress address,
      ClientPorts ports,
      @Nullable ClientTls tls,
      Scheduler scheduler,
      MessageRoom messageRoom,
      @Nullable Path usersFile,
      @Nullable LoginLog logins,
      Supplier<Services> freshServices) {
    Guest.requirePossible();
    this.scheduler = scheduler;
    this.freshServices = freshServices;
    this.tls = tls;
    this.logins = logins;
    this.messageRoom = messageRoom;
    newestUsers = new NewestUsers(usersFile);
    knowledge = freshKnowledge();
    sessions = knowledge.services().sessions();
    try {
      server = ports.bind(address, Limits.CONNECTIONS, this::accept);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot listen for SQL on " + address, e);
    }
  }

  public void start() {
    sessions.answerUserChecks(check -> {
      connections.values().forEach(connection -> connection.dismissIfDropped(check::isDropped));
      return checkUsers(knowledge()).version();
    });
    server.startAccepting();
    background("sql-users", this::watchUsers);
    background("sql-logins", this::reportLogins);
    background("sql-names", this::watchNames);
    background("sql-history", this::watchHistory);
    background("sql-clients", this::watchClients);
    background("sql-greetings", this::greetGateways);
  }

  public int port() {
    return server.number();
  }

  /** Returns why clients cannot log in, or null if they can. */
  public @Nullable String problem() {
    if (!knowledge().users().isLoaded()) {
      return "waiting for the shards to give the list of users";
    }
    return isCutOff() ? "no shard has answered for " + CUT_OFF.toSeconds() + " s" : null;
  }

  private boolean isCutOff() {
    return knowledge().users().sinceLastAnswer().compareTo(CUT_OFF) > 0;
  }

  /** Stops accepting, and waits a while for open transactions to end. */
  @Override
  public void close() {
    server.close();
    var reason =
        new SqlException(
            SqlState.ADMIN_SHUTDOWN, "terminating connection because the gateway is stopping");
    long deadline = scheduler.nanos() + DRAIN_TIME.toNanos();
    while (!connections.isEmpty() && scheduler.nanos() - deadline < 0) {
      connections.values().forEach(connection -> connection.dismissWhenIdle(reason));
      scheduler.sleep(PAUSE);
    }
    connections.values().forEach(connection -> connection.dismiss(reason));
  }

  /** Returns what new connections rest on. */
  synchronized Knowledge knowledge() {
    if (knowledge.isVoid()) {
      knowledge = freshKnowledge();
    }
    return knowledge;
  }

  private Knowledge freshKnowledge() {
    var fresh = new Knowledge(freshServices.get(), newestUsers);
    fresh
        .services()
        .cluster()
        .historyLost()
        .thenAccept(reason -> {
          LOG.warn("Ending all connections and starting afresh: {}", reason);
          connections.values().forEach(Connection::dismissIfVoid);
        });
    return fresh;
  }

  void cancel(int id, int secret) {
    Connection connection = connections.get(id);
    if (connection != null) {
      connection.cancel(secret);
    }
  }

  void requireRoom() {
    if (connections.size() > Limits.CONNECTIONS) {
      throw new SqlException(
          SqlState.TOO_MANY_CONNECTIONS,
          "sorry, too many clients already",
          "A gateway takes " + Limits.CONNECTIONS + ".",
          null);
    }
  }

  private void accept(ClientSocket socket) {
    if (sockets.tryAcquire()) {
      Guest.start("sql-session", () -> serve(socket));
    } else {
      socket.abort();
    }
  }

  private void serve(ClientSocket socket) {
    int id = sessions.newPid();
    try (socket) {
      Connection connection = new Connection(this, socket, id, random.nextInt());
      connections.put(id, connection);
      connection.serve();
    } catch (IOException | UncheckedIOException e) {
      LOG.debug("Lost a SQL connection", e);
    } catch (RuntimeException | Error e) {
      LOG.error("A SQL connection failed", e);
    } finally {
      connections.remove(id);
      sessions.remove(id);
      sockets.release();
    }
  }

  private void watchUsers() {
    while (server.isOpen()) {
      try {
        Knowledge present = knowledge();
        SqlUsers current = checkUsers(present);
        var _ =
            newestUsers.settle(
                current.version(), present.services().schemaChanges()::usersVersion, this::apart);
      } catch (SqlException e) {
        LOG.debug("Cannot read the list of users", e);
      }
      scheduler.sleep(problem() == null ? USER_CHECK_GAP : PAUSE);
    }
  }

  private void reportLogins() {
    while (logins != null && server.isOpen()) {
      try {
        if (VersionGate.allows(7)) {
          logins.report(knowledge().services().schemaChanges()::recordLogins);
        }
      } catch (SqlException e) {
        LOG.debug("Cannot report logins", e);
      }
      scheduler.sleep(LOGIN_REPORT_GAP);
    }
  }

  private SqlUsers checkUsers(Knowledge present) {
    SqlUsers current = present.users().refresh();
    connections.values().forEach(connection -> connection.dismissUnlessAmong(present, current));
    return current;
  }

  /** A name is looked up only at login, when a dropped branch may just have returned with it. */
  private void watchNames() {
    while (server.isOpen()) {
      try {
        Set<DatabaseId> open =
            connections.values().stream()
                .flatMap(connection -> connection.namedDatabase().stream())
                .collect(Collectors.toSet());
        Set<DatabaseId> forgotten = knowledge().services().databases().forgottenAmong(open);
        connections.values().forEach(connection -> connection.dismissIfAmong(forgotten));
      } catch (SqlException | CallException e) {
        LOG.debug("Cannot read the names of branches", e);
      }
      scheduler.sleep(NAME_CHECK_GAP);
    }
  }

  /**
   * What one shard has taught the gateway is used on the others. So each is asked now and then, and
   * while one is down a question waits for it.
   */
  private void watchHistory() {
    while (server.isOpen()) {
      knowledge().services().cluster().checkHistory(HISTORY_CHECK_GAP);
      scheduler.sleep(HISTORY_CHECK_GAP);
    }
  }

  private void watchClients() {
    while (server.isOpen()) {
      connections.values().forEach(Connection::dismissIfClientHasGone);
      scheduler.sleep(CLIENT_CHECK_GAP);
    }
  }

  private void greetGateways() {
    while (server.isOpen()) {
      sessions.greet();
      scheduler.sleep(SessionDirectory.GREETING_GAP);
    }
  }

  /** A sync that hangs would keep a virtual thread's carrier from the sessions. */
  private void apart(Runnable task) {
    var _ =
        scheduler.spawn(
            "sql-users-save",
            () -> {
              task.run();
              return Done.DONE;
            });
  }

  private void background(String name, Runnable task) {
    scheduler
        .spawnVirtual(
            name,
            () -> {
              task.run();
              return Done.DONE;
            })
        .exceptionally(failure -> {
          LOG.error("{} failed", name, failure);
          return Done.DONE;
        });
  }
}
