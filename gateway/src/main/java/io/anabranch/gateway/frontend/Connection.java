package io.anabranch.gateway.frontend;

import io.anabranch.base.Bytes;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.gateway.limits.Limits;
import io.anabranch.gateway.session.Session;
import io.anabranch.gateway.session.Work;
import io.anabranch.gateway.wire.FatalException;
import io.anabranch.gateway.wire.Message;
import io.anabranch.gateway.wire.MessageReader;
import io.anabranch.gateway.wire.MessageWriter;
import io.anabranch.net.CallException;
import io.anabranch.net.tcp.ClientSocket;
import io.anabranch.net.tcp.ClientTls;
import io.anabranch.net.tcp.Guest;
import io.anabranch.protocol.BranchRequests;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.protocol.control.Activity;
import io.anabranch.protocol.control.ScramVerifier;
import io.anabranch.protocol.control.SqlUsers;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import javax.net.ssl.SSLSession;
import org.jspecify.annotations.Nullable;

/** One client's socket, from the first packet to the last. */
final class Connection {
  private static final Duration FAREWELL_TIME = Duration.ofSeconds(5);
  private static final int PROTOCOL_3 = 3;
  private static final int CANCEL_REQUEST = 80877102;
  private static final int TLS_REQUEST = 80877103;
  private static final int GSS_REQUEST = 80877104;

  /** What a connection is once its client has proved who it is. */
  private record Login(Session session, ScramVerifier verifier, Knowledge knowledge) {}

  private final Listener listener;
  private final ClientSocket socket;
  private final int id;
  private final int secret;
  private final MessageReader input;
  private final MessageWriter output;
  private @Nullable SSLSession encrypted;
  private volatile @Nullable Login login;
  private volatile @Nullable SqlException dismissal;

  /**
   * Whether the client is between transactions, with nothing under way that an ending would cut
   * off.
   */
  private boolean idle;

  private @Nullable SqlException dismissalWhenIdle;
  private boolean closing;

  /** What the session did when the listener last looked. */
  private Activity lastSeen = Activity.NONE;

  Connection(Listener listener, ClientSocket socket, int id, int secret) {
    this.listener = listener;
    this.socket = socket;
    this.id = id;
    this.secret = secret;
    this.input = new MessageReader(socket.input(), listener.messageRoom, this::dismissStalled);
    this.output = new MessageWriter(input.watching(socket.output()));
  }

  void serve() throws IOException {
    CompletableFuture<Void> deadline = listener.scheduler.after(Limits.AUTHENTICATION_TIME);
    deadline.thenRun(() ->
        dismiss(
            new SqlException(SqlState.QUERY_CANCELED, "canceling authentication due to timeout")));
    try {
      Optional<Login> proved = negotiate().map(this::logIn);
      deadline.cancel(false);
      if (proved.isPresent()) {
        converse(proved.get().session(), proved.get().knowledge().statements());
      }
    } catch (FatalException e) {
      end(e.error());
    } catch (SqlException e) {
      end(e);
    } catch (CallException e) {
      end(new SqlException(SqlState.CANNOT_CONNECT_NOW, e.getMessage()));
    } catch (UncheckedIOException e) {
      end(
          e.getCause() instanceof SocketTimeoutException
              ? new SqlException(
                  SqlState.IDLE_IN_TRANSACTION_SESSION_TIMEOUT,
                  "terminating connection due to idle-in-transaction timeout")
              : dismissal);
    } finally {
      deadline.cancel(false);
      input.close();
    }
  }

  void cancel(int offeredSecret) {
    Login current = login;
    if (current != null && offeredSecret == secret) {
      current.session().cancellation().request();
    }
  }

  /** Ends the connection as soon as that loses nothing. */
  synchronized void dismissWhenIdle(SqlException reason) {
    dismissalWhenIdle = reason;
    if (idle) {
      dismiss(reason);
    }
  }

  /** Notes what the client is doing, and returns whether the connection may go on. */
  private synchronized boolean proceed(boolean nowIdle) {
    idle = nowIdle;
    if (idle && dismissalWhenIdle != null) {
      dismissal = dismissalWhenIdle;
    }
    return dismissal == null;
  }

  void dismissIfVoid() {
    Login current = login;
    if (current != null && current.knowledge().isVoid()) {
      dismiss(
          new SqlException(
              SqlState.ADMIN_SHUTDOWN,
              "terminating connection because a shard has lost writes that this gateway had seen"));
    }
  }

  /** Returns the database that it reached by a name which that could lose. */
  Optional<DatabaseId> namedDatabase() {
    return Optional.ofNullable(login)
        .map(Login::session)
        .filter(session ->
            !session
                .databaseName()
                .equals(BranchRequests.Rename.forgottenName(session.databaseId())))
        .map(Session::databaseId);
  }

  void dismissIfAmong(Set<DatabaseId> forgotten) {
    if (namedDatabase().filter(forgotten::contains).isPresent()) {
      dismiss(
          new SqlException(
              SqlState.ADMIN_SHUTDOWN,
              "terminating connection because its branch had been dropped, and another has its name"));
    }
  }

  void dismissIfDropped(Predicate<DatabaseId> isDropped) {
    Login current = login;
    if (current != null && isDropped.test(current.session().databaseId())) {
      dismiss(
          new SqlException(
              SqlState.ADMIN_SHUTDOWN,
              "terminating connection because its branch has been dropped"));
    }
  }

  void dismissUnlessAmong(Knowledge source, SqlUsers users) {
    Login current = login;
    if (current != null
        && current.knowledge().equals(source)
        && users
            .find(current.session().user())
            .filter(user -> user.verifier().equals(current.verifier()))
            .filter(user -> user.mayWrite() || !current.session().mayWrite())
            .isEmpty()) {
      dismiss(
          new SqlException(
              SqlState.ADMIN_SHUTDOWN,
              "terminating connection because its credentials were revoked"));
    } else if (current != null
        && users.bars(current.session().user(), current.session().databaseId())) {
      dismiss(
          new SqlException(
              SqlState.ADMIN_SHUTDOWN,
              "terminating connection because its branch has shown values that this user may no longer read",
              null,
              "Connect again."));
    }
  }

  /**
   * Ends the connection from another thread: the running statement is cancelled, and the next read
   * fails. The socket is closed in the end, since the session may be writing to a client that does
   * not read. The first reason stands, since a dismissal looks like a client that has gone.
   */
  synchronized void dismiss(SqlException reason) {
    if (!closing) {
      closing = true;
      listener.scheduler.after(FAREWELL_TIME).thenRun(socket::abort);
    }
    SqlException first = Objects.requireNonNullElse(dismissal, reason);
    dismissal = first;
    Login current = login;
    if (current != null) {
      current.session().cancellation().dismiss(first);
    }
    socket.stopReading();
  }

  void terminate() {
    dismiss(
        new SqlException(
            SqlState.ADMIN_SHUTDOWN, "terminating connection due to administrator command"));
  }

  /** Ends a statement that has been running since the last call, if nobody waits for it. */
  void dismissIfClientHasGone() {
    Login current = login;
    Activity earlier = lastSeen;
    lastSeen = current == null ? Activity.NONE : current.session().activity();
    if (socket.hasEnded()
        && lastSeen.state() == Activity.State.ACTIVE
        && lastSeen.equals(earlier)) {
      dismiss(new SqlException(SqlState.CONNECTION_FAILURE, "connection to client lost"));
    }
  }

  private void dismissStalled() {
    dismiss(
        new SqlException(
            SqlState.OUT_OF_MEMORY,
            "terminating connection because it stalled in a large message whose memory others need"));
  }

  /** Settles encryption, and returns the startup packet, unless the client only came to cancel. */
  private Optional<Startup> negotiate() throws IOException {
    ClientTls tls = listener.tls;
    for (int requests = 0; requests < 3; requests++) {
      Message packet = input.startupPacket();
      int code = packet.int32();
      if (code == CANCEL_REQUEST) {
        listener.cancel(packet.int32(), packet.int32());
        return Optional.empty();
      } else if (code == TLS_REQUEST && tls != null && encrypted == null) {
        encrypt(tls);
      } else if (code == TLS_REQUEST || code == GSS_REQUEST) {
        output.answer('N');
      } else if (tls != null && encrypted == null) {
        throw new SqlException(
            SqlState.INVALID_AUTHORIZATION_SPECIFICATION,
            "this gateway requires TLS",
            null,
            "Connect with sslmode=verify-full.");
      } else {
        return Optional.of(startup(code, packet));
      }
    }
    throw Message.violation("too many requests for encryption");
  }

  private void encrypt(ClientTls tls) throws IOException {
    if (input.hasBuffered()) {
      throw Message.violation("received unencrypted data after SSL request");
    }
    encrypted = socket.encrypt(tls, 'S');
  }

  private Startup startup(int version, Message packet) {
    if (version >>> 16 != PROTOCOL_3) {
      throw SqlException.unsupported(
          "frontend protocol " + (version >>> 16) + "." + (version & 0xffff));
    }
    Startup startup = Startup.read(packet, listener.knowledge().services().defaults());
    if ((version & 0xffff) != 0 || !startup.unknownExtensions().isEmpty()) {
      output.begin('v').int32(PROTOCOL_3 << 16).int32(startup.unknownExtensions().size());
      startup.unknownExtensions().forEach(output::string);
      output.end();
    }
    return startup;
  }

  private Login logIn(Startup startup) {
    listener.requireRoom();
    Knowledge knowledge = listener.knowledge();
    ScramVerifier verifier;
    try {
      verifier = knowledge.users().verifier(startup.user());
    } catch (SqlException e) {
      if (knowledge.isVoid()) {
        return logIn(startup);
      }
      throw e;
    }
    Bytes channel = encrypted == null ? null : ChannelBinding.of(encrypted).orElse(null);
    // The client sets the pace of the exchange, so the user may have been removed meanwhile.
    if (!Scram.authenticate(verifier, channel, input, output)
        || !verifier.equals(knowledge.users().verifier(startup.user()))) {
      throw new SqlException(
          SqlState.INVALID_PASSWORD,
          "password authentication failed for user \"" + startup.user() + "\"",
          null,
          "Production needs the application or reader role and branches the developer role, and each has its own password: see `anabranch url`.");
    }
    output.begin('R').int32(0).end();
    Session session =
        new Session(
            knowledge.services(),
            id,
            startup.user(),
            () -> knowledge.users().isAdministrator(startup.user()),
            knowledge.users().mayWrite(startup.user()),
            startup.database(),
            startup.settings(),
            output);

    var proved = new Login(session, verifier, knowledge);
    login = proved;
    // Asked after that, so that a new restriction either shows here or finds this login.
    boolean showsRealValues =
        session.databaseId().equals(DatabaseId.PRODUCTION)
            || isRestricted(session, knowledge.users().refresh());
    if (listener.logins != null && showsRealValues) {
      listener.logins.note(
          session.user(), session.databaseName(), socket.client().getAddress().getHostAddress());
    }
    listener.sessions.add(
        id,
        new ListedSession(
            this, socket.client(), session, knowledge.users(), listener.scheduler.epochMillis()));
    dismissIfVoid();
    output.begin('S').string("session_authorization").string(startup.user()).end();
    output.begin('K').int32(id).int32(secret).end();
    return proved;
  }

  /**
   * Returns whether its branch is only for those who may read production, and throws for others.
   */
  private static boolean isRestricted(Session session, SqlUsers users) {
    if (users.bars(session.user(), session.databaseId())) {
      throw new SqlException(
          SqlState.INSUFFICIENT_PRIVILEGE,
          "permission denied for database \"" + session.databaseName() + "\"",
          "The branch is unmasked, or has yet to take a new mask.",
          "Only users who may read production can connect to it.");
    }
    return users.restricts(session.databaseId());
  }

  private void converse(Session session, StatementCache statements) {
    try (Conversation conversation = new Conversation(session, statements, input, output)) {
      conversation.ready();
      while (proceed(conversation.isIdle())) {
        if (!conversation.isInBatch()) {
          Guest.comeBack();
        }
        Message message =
            next(
                session.work().status() == Work.Status.IDLE
                    ? Duration.ZERO
                    : session.settings().idleInTransactionTimeout());
        if (!proceed(false) || !conversation.answer(message)) {
          break;
        }
      }
    }

    end(dismissal);
  }

  /** The limit ends with the wait, since a statement such as COPY reads further messages itself. */
  private Message next(Duration idleLimit) {
    socket.limitWaits(idleLimit);
    Message message = input.next();
    socket.limitWaits(Duration.ZERO);
    return message;
  }

  private void end(@Nullable SqlException reason) {
    if (reason != null) {
      output.fatal(reason);
      output.flush();
    }
  }
}
