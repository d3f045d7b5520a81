package io.anabranch.gateway.frontend;

import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.gateway.plan.Planned;
import io.anabranch.gateway.session.Session;
import io.anabranch.gateway.session.Setting;
import io.anabranch.gateway.session.Settings;
import io.anabranch.gateway.session.Work;
import io.anabranch.gateway.wire.FatalException;
import io.anabranch.gateway.wire.LocatedException;
import io.anabranch.gateway.wire.Message;
import io.anabranch.gateway.wire.MessageReader;
import io.anabranch.gateway.wire.MessageWriter;
import io.anabranch.gateway.wire.OutdatedStatement;
import io.anabranch.model.type.Type;
import io.anabranch.net.CallException;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.protocol.client.RejectedRowException;
import io.anabranch.protocol.client.StaleSchemaException;
import io.anabranch.query.run.MemoryBudget;
import io.anabranch.sql.syntax.Copy;
import io.anabranch.sql.syntax.Parsed;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Answers an authenticated client's messages, one after another, on the connection's own thread.
 */
final class Conversation implements AutoCloseable {
  /** Parse, Bind, Describe and Execute. A simple query times each of its statements. */
  private static final String TIMED_MESSAGES = "PBDE";

  private static final Logger LOG = LoggerFactory.getLogger(Conversation.class);

  private final Session session;
  private final Work work;
  private final StatementCache cache;
  private final MessageReader input;
  private final MessageWriter output;
  private final NamedObjects objects;
  private final PortalRunner runner;
  private final PortalBinder binder;
  private final Batch batch = new Batch();
  private @Nullable Settings reported;
  private boolean skippingToSync;
  private boolean inBatch;
  private boolean answerWaitsForNext;

  /**
   * A portal whose description waits for the Execute that follows it, which finds the newest schema
   * at no cost.
   */
  private @Nullable String toDescribe;

  /**
   * The portal of the last Bind and where its answer starts, while nothing else has been answered.
   */
  private @Nullable JustBound justBound;

  private record JustBound(Portal portal, long position, long end) {}

  Conversation(Session session, StatementCache cache, MessageReader input, MessageWriter output) {
    this.session = session;
    this.work = session.work();
    this.cache = cache;
    this.input = input;
    this.output = output;
    this.objects = new NamedObjects(session.services().memory());
    this.runner = new PortalRunner(session, objects, batch, input, output);
    this.binder = new PortalBinder(session);
  }

  /** Answers one message. Returns false if the client says goodbye. */
  boolean answer(Message message) {
    char type = message.type();
    if (type == 'X') {
      return false;
    }
    inBatch = true;
    if (skippingToSync && type != 'S') {
      return true;
    }
    Duration limit =
        TIMED_MESSAGES.indexOf(type) >= 0 ? session.settings().statementTimeout() : Duration.ZERO;
    if (type == 'S') {
      session.cancellation().startToEnd(limit);
    } else {
      session.cancellation().start(limit);
    }
    try {
      dispatch(message);
    } catch (FatalException | UncheckedIOException e) {
      throw e;
    } catch (RuntimeException | StackOverflowError e) {
      report(e);
      skippingToSync = type != 'Q' && type != 'S' && type != 'F';
      if (skippingToSync) {
        // A client may wait for this error before it sends Sync, and its Flush will be skipped.
        output.flush();
      }
    } finally {
      session.cancellation().finish();
      if (type == 'Q' || type == 'E' || type == 'S') {
        work.commandEnded();
      }
    }
    if (type == 'Q' || type == 'S' || type == 'F') {
      ready();
    }
    return true;
  }

  boolean isInBatch() {
    return inBatch;
  }

  boolean isIdle() {
    return !inBatch && work.status() == Work.Status.IDLE;
  }

  void ready() {
    inBatch = false;
    justBound = null;
    batch.end();
    session.rest();
    Settings settings = session.settings();
    if (!settings.equals(reported)) {
      for (Setting setting : Setting.values()) {
        if (setting.reported()
            && (reported == null || !reported.get(setting).equals(settings.get(setting)))) {
          output.begin('S').string(setting.label()).string(settings.get(setting)).end();
        }
      }
      reported = settings;
    }
    output.begin('Z').int8(work.status().letter()).end();
    if (!answerWaitsForNext) {
      output.flush();
    }
    answerWaitsForNext = false;
  }

  @Override
  public void close() {
    objects.close();
    work.rollback();
    session.advisoryLocks().unlockAll();
  }

  private void dispatch(Message message) {
    switch (message.type()) {
      case 'Q' -> query(message);
      case 'P' -> parse(message);
      case 'B' -> bind(message);
      case 'D' -> describe(message);
      case 'E' -> execute(message);
      case 'C' -> closeObject(message);
      case 'S' -> {
        skippingToSync = false;
        endBatch();
      }
      case 'H' -> output.flush();
      case 'F' -> throw SqlException.unsupported("the function call message");
      case 'd', 'c', 'f' -> {
        /* The rest of a COPY that has failed. */
      }
      default ->
          throw new FatalException(
              Message.violation("invalid frontend message type " + (int) message.type()));
    }
  }

  private void query(Message message) {
    String text = message.string();
    message.expectEnd();
    objects.closeStatement("");
    try (MemoryBudget.Account memory = session.services().memory().open()) {
      List<Parsed> statements = new StatementMemory(memory, "a statement").parse(text);
      boolean wasIdle = work.isEmpty();
      runAll(statements);
      // Drivers send BEGIN with the first statement. If an outage caught a packet with only its
      // answer, the statement's would wait for TCP's next retransmission, with its locks held.
      boolean onlyBegan = wasIdle && statements.size() == 1 && !work.isEmpty();
      answerWaitsForNext = onlyBegan && input.holdsWholeBatch();
    }
  }

  private void runAll(List<Parsed> statements) {
    if (statements.isEmpty()) {
      output.empty('I');
    }
    batch.beginString(statements.size());
    for (int i = 0; i < statements.size(); i++) {
      Parsed parsed = statements.get(i);
      session.cancellation().start(session.settings().statementTimeout());
      if (parsed.parameterCount() > 0) {
        runner.requireNotFailed();
        throw new SqlException(
            SqlState.UNDEFINED_PARAMETER, "there is no parameter $" + parsed.parameterCount());
      }
      try (Portal portal = cache.portal(parsed, session)) {
        SharedStatement statement = Objects.requireNonNull(portal.statement.shared);
        runner.requireUsable(statement);
        if (statement.isPlanned()) {
          binder.check(portal, statement);
        }
        objects.closePortal("");
        runner.execute(portal, 0, PortalRunner.Description.IF_ROWS, i == statements.size() - 1);
      }
    }
    endBatch();
  }

  private void parse(Message message) {
    String name = message.string();
    String text = message.string();

    List<Integer> oids = new ArrayList<>();
    List<@Nullable Type> declared = new ArrayList<>();
    for (int count = message.int16(); count > 0; count--) {
      oids.add(message.int32());
      declared.add(DeclaredTypes.ofOid(oids.getLast(), session));
    }
    message.expectEnd();
    // Only the session that brings a statement in is charged for its memory.
    SharedStatement known = cache.find(session.databaseId(), text, declared);
    objects.prepare(
        name,
        memory -> {
          SharedStatement shared =
              known != null ? known : cache.add(session.databaseId(), text, declared, memory);
          if (shared != null) {
            runner.requireUsable(shared);
          }
          long version =
              shared != null && shared.isPlanned() ? shared.plan(session).schemaVersion() : 0;
          var statement =
              new PreparedStatement(
                  shared,
                  declared,
                  parameterTypes(shared, declared),
                  version,
                  session.settings().zone());
          statement.declaredOids = oids;
          // An unnamed statement is mostly run once, with texts, and then needs no types.
          if (!(name.isEmpty() && input.nextIs('B'))) {
            settleTypes(statement);
          }
          return statement;
        });
    output.empty('1');
  }

  private void settleTypes(PreparedStatement statement) {
    if (statement.hasUnsettledTypes()) {
      refreshFor(statement);
      statement.settleParameters(parameterTypes(statement.shared, statement.declared));
    }
  }

  private List<Type> parameterTypes(
      @Nullable SharedStatement shared, List<@Nullable Type> declared) {
    Planned plan = shared != null && shared.isPlanned() ? shared.plan(session) : null;
    List<Type> types = new ArrayList<>();
    for (int i = 0; i < (shared == null ? declared : shared.declaredTypes()).size(); i++) {
      Type used = plan == null ? Type.TEXT : plan.parameterTypes().get(i);
      types.add(Objects.requireNonNullElse(i < declared.size() ? declared.get(i) : null, used));
    }
    return types;
  }

  private void bind(Message message) {
    String name = message.string();
    PreparedStatement statement = objects.statement(message.string());
    Formats parameterFormats = Formats.read(message);
    int count = message.int16();
    parameterFormats.requireFor(count, "parameters");
    if (count != statement.parameterTypes.size()) {
      throw Message.violation(
          "bind message supplies "
              + count
              + " parameters, but prepared statement requires "
              + statement.parameterTypes.size());
    }
    runner.requireUsable(count == 0 ? statement.shared : null);
    List<byte @Nullable []> parameters = new ArrayList<>(count);
    boolean needsTypes = false;
    for (int i = 0; i < count; i++) {
      parameters.add(message.value());
      needsTypes |= parameterFormats.isBinary(i) && statement.isInferred(i);
    }
    Formats resultFormats = Formats.read(message);
    message.expectEnd();
    if (needsTypes) {
      settleTypes(statement);
    }
    if (!runner.givesRows(statement)) {
      resultFormats = Formats.TEXT;
    }
    Portal portal =
        new Portal(
            statement,
            new SentParameters(parameters, parameterFormats, statement, session),
            resultFormats);
    objects.add(name, portal, work.savepointCount());
    if (statement.shared == null || !statement.shared.isPlanned()) {
      portal.parameters.requireWellFormed();
    } else {
      binder.check(portal, statement.shared);
      // Nothing else can run before an unnamed portal that is alone, so it can wait for Execute.
      if (objects.hasNamedPortal()) {
        binder.fixRows(portal, statement.shared);
        portal.parameters.forgetValues();
      }
    }
    long position = output.position();
    output.empty('2');
    justBound = new JustBound(portal, position, output.position());
  }

  private void describe(Message message) {
    int kind = message.int8();
    String name = message.string();
    message.expectEnd();
    switch (kind) {
      case 'S' -> describeStatement(objects.statement(name));
      case 'P' -> {
        if (input.nextIs('E')) {
          toDescribe = name;
        } else {
          describePortal(objects.portal(name));
        }
      }
      default -> throw Message.violation("invalid DESCRIBE message subtype " + kind);
    }
  }

  private void describeStatement(PreparedStatement statement) {
    requireDescribable(statement);
    refreshFor(statement);
    List<Type> types =
        statement.describeParameters(parameterTypes(statement.shared, statement.declared));
    output.begin('t').int16(types.size());
    IntStream.range(0, types.size()).map(statement::oidOf).forEach(output::int32);
    output.end();
    describeResult(statement, Formats.TEXT);
  }

  private void describePortal(Portal portal) {
    requireDescribable(portal.statement);
    if (portal.columns() != null) {
      runner.describe(portal.describe(), portal.resultFormats);
    } else {
      refreshFor(portal.statement);
      describeResult(portal.statement, portal.resultFormats);
    }
  }

  private void requireDescribable(PreparedStatement statement) {
    if (runner.givesRows(statement)) {
      runner.requireNotFailed();
    }
  }

  private void refreshFor(PreparedStatement statement) {
    if (statement.shared != null && statement.shared.isPlanned()) {
      var _ = statement.keepingTypes(shared -> shared.confirmedPlan(session));
    }
  }

  private void describeResult(PreparedStatement statement, Formats formats) {
    if (runner.givesRows(statement)) {
      runner.describe(runner.columnsOf(statement), formats);
    } else {
      output.empty('n');
    }
  }

  private void execute(Message message) {
    String waiting = toDescribe;
    toDescribe = null;
    String name = message.string();
    int maxRows = message.int32();
    message.expectEnd();
    if (waiting != null && !waiting.equals(name)) {
      describePortal(objects.portal(waiting));
    }
    Portal portal = objects.portal(name);
    // A write that Sync follows commits by itself, in one round trip, and is retried if need be.
    // Waiting to see is safe, since the client gets no answer before it sends Sync or Flush.
    if (work.isEmpty()
        && portal.statement.shared != null
        && portal.statement.shared.statement().writes()) {
      input.awaitMore();
    }
    // The Sync behind a COPY's Execute arrives during the COPY, which ignores it.
    boolean copiesIn =
        portal.statement.shared != null && portal.statement.shared.statement() instanceof Copy.In;
    JustBound bound =
        justBound != null
                && justBound.portal().equals(portal)
                && justBound.end() == output.position()
            ? justBound
            : null;
    justBound = null;
    try {
      runner.execute(
          portal,
          maxRows,
          name.equals(waiting) ? PortalRunner.Description.ALWAYS : PortalRunner.Description.NONE,
          !copiesIn && input.nextIs('S'));
    } catch (SqlException e) {
      // Only running the statement shows that the schema has changed. PostgreSQL knows at Bind, and
      // postgres.js prepares again only for an error that comes there.
      if (bound != null && OutdatedStatement.is(e)) {
        output.retractTo(bound.position());
      }
      throw e;
    }
  }

  private void closeObject(Message message) {
    int kind = message.int8();
    String name = message.string();
    message.expectEnd();
    switch (kind) {
      case 'S' -> objects.closeStatement(name);
      case 'P' -> objects.closePortal(name);
      default -> throw Message.violation("invalid CLOSE message subtype " + kind);
    }
    output.empty('3');
  }

  private void endBatch() {
    if (work.status() == Work.Status.IDLE) {
      objects.commit(work);
    }
  }

  private void report(Throwable failure) {
    SqlException error =
        switch (failure) {
          case SqlException missing
              when missing.state() == SqlState.UNDEFINED_TABLE
                  && !session.databaseId().equals(DatabaseId.PRODUCTION)
                  && missing.getMessage().startsWith("relation ") ->
              new SqlException(
                  missing.state(),
                  missing.getMessage(),
                  null,
                  "If production gained it after this branch was made, run `anabranch branch rebase "
                      + session.databaseName()
                      + "`.");
          case SqlException known -> session.cancellation().explain(known);
          case LocatedException located -> located.error();
          case RejectedRowException rejected -> rejected.error();
          case StaleSchemaException _ ->
              new SqlException(
                  SqlState.SERIALIZATION_FAILURE,
                  "the schema changed while the statement was sending rows");
          case CallException unreachable ->
              new SqlException(SqlState.CANNOT_CONNECT_NOW, unreachable.getMessage());
          case StackOverflowError _ ->
              new SqlException(
                  SqlState.STATEMENT_TOO_COMPLEX, "the statement is nested too deeply");
          default -> {
            // Nobody knows how far the statement got, and only a lost connection says so.
            LOG.error("A statement of {} failed unexpectedly", session.user(), failure);
            throw new FatalException(SqlState.INTERNAL_ERROR, "internal error: " + failure);
          }
        };
    output.error(error, failure instanceof LocatedException located ? located.place() : null);
    switch (work.status()) {
      case IDLE -> objects.closePortalsFrom(0);
      case IN_BLOCK -> objects.abortPortalsFrom(work.savepointCount());
      case FAILED -> {
        /* The first error has done it. */
      }
    }
    work.fail();
  }
}
