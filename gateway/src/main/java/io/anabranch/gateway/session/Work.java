package io.anabranch.gateway.session;

import com.google.common.collect.Range;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlNotice;
import io.anabranch.base.SqlState;
import io.anabranch.gateway.limits.Limits;
import io.anabranch.model.expr.Environment;
import io.anabranch.model.schema.Cascades;
import io.anabranch.model.schema.ImportedTables;
import io.anabranch.model.schema.Schema;
import io.anabranch.model.schema.Table;
import io.anabranch.model.schema.TableId;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.protocol.client.ReadPoint;
import io.anabranch.protocol.client.Result;
import io.anabranch.protocol.client.ShardSession;
import io.anabranch.protocol.client.Transaction;
import io.anabranch.protocol.control.DdlRequests;
import io.anabranch.protocol.sql.Arguments;
import io.anabranch.protocol.sql.Deferral;
import io.anabranch.protocol.sql.Operation;
import io.anabranch.protocol.sql.Plan;
import io.anabranch.sql.print.ViewSource;
import io.anabranch.sql.syntax.Ddl;
import io.anabranch.sql.syntax.Parsed;
import io.anabranch.sql.syntax.RelationName;
import io.anabranch.sql.syntax.SessionStatement;
import io.anabranch.sql.syntax.Term;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/**
 * What a session has done since its last commit: writes on shards, DDL and changes of settings.
 *
 * <p>Outside a transaction block, work ends with the query string or at Sync. BEGIN opens a block,
 * which an error leaves FAILED until it is rolled back, whole or to a savepoint.
 *
 * <p>DDL waits for the commit, and commits together with the rows: see {@link PendingDdl}.
 */
public final class Work {
  /** Where the session stands, with the letter that ReadyForQuery gives for it. */
  public enum Status {
    IDLE('I'),
    IN_BLOCK('T'),
    FAILED('E');

    private final char letter;

    Status(char letter) {
      this.letter = letter;
    }

    public char letter() {
      return letter;
    }
  }

  private record Savepoint(
      String name,
      int mark,
      PendingDdl.Mark ddl,
      boolean wroteRows,
      Settings current,
      Settings lasting,
      long settingCharacters,
      Deferral deferral) {}

  private static final int NO_MARK = -1;

  private final Session session;
  private final ShardSession shards;
  private final Settings initial;
  private final List<Savepoint> savepoints = new ArrayList<>();
  private final PendingDdl ddl;
  private Status status = Status.IDLE;
  private @Nullable Transaction transaction;
  private @Nullable Environment environment;
  private @Nullable Long commandStartMillis;
  private boolean wroteRows;
  private Deferral deferral = Deferral.AS_DECLARED;

  /** The oldest schema in which it has used a table. Plain reads begin no transaction on shards. */
  private long firstVersion = Long.MAX_VALUE;

  private Settings committed;

  /** What a commit would keep: the current settings without SET LOCAL. */
  private Settings lasting;

  private Settings current;

  Work(Session session, ShardSession shards, Settings initial) {
    this.session = session;
    this.ddl = new PendingDdl(session);
    this.shards = shards;
    this.initial = initial;
    this.committed = initial;
    this.lasting = initial;
    this.current = initial;
    shards.lockTimeout(initial.lockTimeout());
  }

  public Status status() {
    return status;
  }

  Settings settings() {
    return current;
  }

  /** Changes a setting, to its value at connection if none is given. */
  public void set(Setting setting, @Nullable String value, boolean local) {
    String chosen = value == null ? initial.get(setting) : value;
    if (setting == Setting.TRANSACTION_ISOLATION) {
      session.isolation().requireChangeableTo(setting.accept(chosen), !savepoints.isEmpty());
    }
    Settings next = keepingModes(current).with(setting, chosen);
    if (setting == Setting.LOADING) {
      session.requireRightTo(next);
    }
    if (setting == Setting.TRANSACTION_READ_ONLY && current.readOnly() && !next.readOnly()) {
      session.isolation().requireMayBecomeWritable(!savepoints.isEmpty());
    }
    use(next);
    if (!local
        && setting != Setting.TRANSACTION_READ_ONLY
        && setting != Setting.TRANSACTION_ISOLATION) {
      lasting = lasting.with(setting, chosen);
    }
  }

  public void resetSettings() {
    use(keepingModes(initial));
    lasting = initial;
  }

  /**
   * A change of the default level or access mode must not reach the transaction that is under way.
   */
  private Settings keepingModes(Settings next) {
    return next.withModesOf(current);
  }

  /** Returns the time zone, and what now() gives until the transaction ends. */
  public Environment environment() {
    String zone = current.get(Setting.TIME_ZONE);
    if (environment == null) {
      environment = Environment.at(commandStart(), zone);
    }
    environment = environment.withSettings(zone, current.isoIntervals());
    return environment;
  }

  /** Returns {@link #environment}, with what statement_timestamp() gives until the command ends. */
  public Environment statementEnvironment() {
    return environment().ofStatement(commandStart());
  }

  /** Notes the end of a query string or an Execute. */
  public void commandEnded() {
    commandStartMillis = null;
  }

  private long commandStart() {
    if (commandStartMillis == null) {
      commandStartMillis = session.services().scheduler().epochMillis();
    }
    return commandStartMillis;
  }

  /** Returns whether a statement that ran now would be all of its transaction so far. */
  public boolean isEmpty() {
    return status == Status.IDLE
        && transaction == null
        && ddl.isEmpty()
        && firstVersion == Long.MAX_VALUE;
  }

  /** Returns the transaction on the shards, beginning it if need be. */
  public Transaction transaction() {
    if (transaction == null) {
      transaction = shards.begin();
      transaction.dependsOn(firstVersion);
      transaction.defer(deferral);
    }
    ReadPoint point = session.isolation().transactionPoint();
    if (point != null) {
      transaction.readsAt(point);
    }
    return transaction;
  }

  /** Runs a plan in the transaction if one has begun, and otherwise commits it by itself. */
  public Result execute(Plan plan, Map<Integer, Arguments> arguments, @Nullable ReadPoint point) {
    TableId table = plan.operation().table();
    requireUnchanged(plan.operation());
    // Outside the transaction, a snapshot can be read whatever has been merged since.
    boolean onlySnapshot =
        session.isolation().transactionPoint() != null
            && !plan.operation().locks()
            && (table == null || !hasWritten(table));
    return transaction == null || onlySnapshot
        ? shards.execute(plan, arguments, point)
        : transaction.execute(plan, arguments, point);
  }

  /** Runs a query outside the transaction, whose schema a swap may have changed since the point. */
  public Result queryCommitted(
      Plan plan, Map<Integer, Arguments> arguments, @Nullable ReadPoint point) {
    requireUnchanged(plan.operation());
    return shards.execute(plan, arguments, point);
  }

  /** Returns whether the open transaction has written a table after a {@link #mark}. */
  public boolean hasWrittenSince(int mark, TableId table) {
    Range<Integer> writes = transaction == null ? null : transaction.writingSteps(table);
    return writes != null && writes.upperEndpoint() > mark;
  }

  public SortedMap<Integer, Long> lastCommit() {
    return shards.lastCommit();
  }

  /** Returns a point that {@link #undoTo} can go back to. */
  public int mark() {
    return transaction == null ? NO_MARK : transaction.mark();
  }

  public void undoTo(int mark) {
    if (mark == NO_MARK) {
      endTransaction();
    } else {
      transaction().rollbackTo(mark);
    }
  }

  /** Returns what puts the settings back as they are now. */
  public Runnable settingsRestorer() {
    Settings currentNow = current;
    Settings lastingNow = lasting;
    return () -> {
      use(currentNow);
      lasting = lastingNow;
    };
  }

  /** Notes that a statement has used tables, so that the client may hold values of this schema. */
  public void noteTablesUsed(long schemaVersion) {
    firstVersion = Math.min(firstVersion, schemaVersion);
  }

  /** Returns whether the open transaction has run a write on a table, which is not undone. */
  public boolean hasWritten(TableId table) {
    return transaction != null && transaction.writtenTables().contains(table);
  }

  /** Carries out SET CONSTRAINTS. */
  public void setConstraints(SessionStatement.SetConstraints set) {
    defer(Deferrals.after(deferral, set, this::visibleSchema));
    if (transaction != null && !set.deferred()) {
      transaction.checkKeys();
    }
  }

  private void defer(Deferral chosen) {
    deferral = chosen;
    if (transaction != null) {
      transaction.defer(chosen);
    }
  }

  public void noteWrite() {
    wroteRows = true;
  }

  public void requireNoBlock(String command) {
    if (status != Status.IDLE) {
      throw new SqlException(
          SqlState.ACTIVE_SQL_TRANSACTION, command + " cannot run inside a transaction block");
    }
  }

  /** Refuses a write to production's tables that an import holds, unless the session loads. */
  public void requireNotImported(Schema schema, Set<TableId> written) {
    if (session.databaseId().equals(DatabaseId.PRODUCTION) && !current.loading()) {
      ImportedTables.requireFree(schema, written);
    }
  }

  public void requireWritable(String command) {
    if (!session.mayWrite()) {
      throw new SqlException(
          SqlState.INSUFFICIENT_PRIVILEGE,
          "permission denied to execute " + command,
          "User " + session.user() + " may only read production.",
          null);
    }
    if (current.readOnly()) {
      throw new SqlException(
          SqlState.READ_ONLY_SQL_TRANSACTION,
          "cannot execute " + command + " in a read-only transaction");
    }
  }

  /**
   * Refuses a statement that may need the effect of DDL that is waiting, which it could not see.
   */
  public void requireNoDdl() {
    if (!ddl.isEmpty()) {
      // If a newer schema has made the DDL itself fail, that is the error.
      var _ = ddl.preview();
      throw afterDdl();
    }
  }

  boolean changes(TableId table) {
    return ddl.changes(table);
  }

  /** Refuses a statement on a table that the waiting DDL changes. */
  public void requireUnchanged(@Nullable TableId table) {
    if (table != null && ddl.changes(table)) {
      throw afterDdl();
    }
  }

  /** Lets a query pass if it was planned with the table's {@link #pendingValues}. */
  private void requireUnchanged(Operation operation) {
    TableId table = operation.table();
    boolean isShown =
        hasDdl()
            && (operation instanceof Operation.Select || operation instanceof Operation.Summarize)
            && Optional.ofNullable(table)
                .flatMap(session.schema()::findTable)
                .filter(found -> !pendingValues(found).isEmpty())
                .isPresent();
    if (!isShown) {
      requireUnchanged(table);
    }
  }

  /** Refuses a write that needs a foreign key, if the shards would not do what the DDL means. */
  public void requireSettledKeys(Cascades write) {
    if (ddl.unsettledKeys().stream().anyMatch(write::mayVacate)) {
      throw PendingDdl.mixed(
          "deleting or changing a referenced key after DDL on the referencing table in the same transaction");
    }
  }

  private static SqlException afterDdl() {
    return PendingDdl.mixed("reading or writing a table after DDL on it in the same transaction");
  }

  /** Applies DDL that is alone in its transaction, and collects any other. */
  public void addDdl(Parsed statement, boolean alone) {
    requireWritable(((Ddl) statement.statement()).tag());
    session.isolation().requireNoSnapshot(((Ddl) statement.statement()).tag(), alone);
    SearchPath.requireHonoured((Ddl) statement.statement(), session, ddl::hasNamespace);

    // The catalog reads no counters, so a sequence's maximum is checked where DDL is collected.
    boolean readsCounter =
        statement.statement() instanceof Ddl.AlterSequence alter && alter.options().givesMaximum();
    if (alone && !readsCounter) {
      applyAlone(current.ddl(statement.text()));
    } else {
      ddl.add(statement, transaction == null ? Set.of() : transaction.writtenTables());
    }
  }

  private void applyAlone(DdlRequests.Statement statement) {
    Transaction rider = session.advisoryLocks().anyHeld() ? transaction() : null;
    List<SqlNotice> notices =
        session
            .services()
            .schemaChanges()
            .apply(
                session,
                List.of(statement),
                null,
                rider == null
                    ? null
                    : boarding -> {
                      session.advisoryLocks().bindTo(rider);
                      rider.ride(boarding.switchId(), Map.of());
                    });
    if (rider != null) {
      transaction = null;
      rider.arrived();
    }
    session.confirmation().noteOwnDdl();
    notices.forEach(session::notice);
  }

  /** Returns what waiting DDL will put in a table's columns, if a query can compute that. */
  public Map<String, Term> pendingValues(Table table) {
    return ddl.pendingValues(table);
  }

  /** Returns whether DDL waits for the commit, so that names may mean more here than elsewhere. */
  public boolean hasDdl() {
    return !ddl.isEmpty();
  }

  /** Returns the table of that name if it will only exist once this transaction commits. */
  public Optional<Table> newTable(RelationName name) {
    return ddl.isEmpty() ? Optional.empty() : ddl.created(name);
  }

  /** Finds a view as this transaction's DDL will leave it. */
  public Optional<ViewSource> view(RelationName name) {
    return ddl.view(name);
  }

  /** Returns a schema with the enums and definitions that this transaction's DDL will leave. */
  public Schema withOwnTypes(Schema schema) {
    return ddl.isEmpty()
        ? schema
        : schema.withTypes(ddl.types()).withDefinitions(ddl.definitions());
  }

  public PendingSeeds seeds() {
    return ddl.seeds();
  }

  public NewTables newTables() {
    return ddl.newTables();
  }

  /** Returns the newest schema, as this transaction's DDL will leave it. */
  public Schema visibleSchema() {
    Schema held = session.isolation().transactionSchema();
    return held == null ? ddl.preview() : held;
  }

  public void begin() {
    status = Status.IN_BLOCK;
  }

  /** Returns what begins a block with the modes of this one, once this has ended. */
  public Runnable chainer(String command) {
    requireBlock(command + " AND CHAIN");
    Settings ended = current;
    return () -> {
      use(current.withModesOf(ended));
      begin();
    };
  }

  public void commit() {
    try {
      // A lone write may have committed already, and must then be confirmed.
      if (transaction != null || !ddl.isEmpty()) {
        session.cancellation().requireNotDismissed();
      }
      if (!ddl.isEmpty() || !ddl.seeds().isEmpty()) {
        commitDdl();
        session.confirmation().noteOwnDdl();
      }
      boolean timed = wroteRows && transaction != null;
      long startNanos = timed ? session.services().scheduler().nanos() : 0;
      commitRows();
      if (timed) {
        session.services().latency().recordSince(startNanos);
      }
      committed = lasting;
    } finally {
      rollback();
    }
  }

  public void rollback() {
    status = Status.IDLE;
    savepoints.clear();
    ddl.clear();
    wroteRows = false;
    deferral = Deferral.AS_DECLARED;
    firstVersion = Long.MAX_VALUE;
    session.isolation().transactionEnded();
    environment = null;
    lasting = committed;
    use(committed);
    endTransaction();
  }

  /** Records an error. The locks taken since the last savepoint are given up at once. */
  public void fail() {
    boolean inBlock = status != Status.IDLE;
    if (savepoints.isEmpty()) {
      Settings failed = current;
      rollback();
      if (inBlock) {
        use(current.withModesOf(failed));
      }
    } else {
      undoTo(savepoints.getLast().mark());
      use(savepoints.getLast().current());
    }
    status = inBlock ? Status.FAILED : Status.IDLE;
  }

  public int savepointCount() {
    return savepoints.size();
  }

  public void savepoint(String name) {
    requireBlock("SAVEPOINT");
    if (savepoints.size() == Limits.NAMED_OBJECTS) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a transaction may hold at most " + Limits.NAMED_OBJECTS + " savepoints");
    }
    long characters = 0;
    if (!savepoints.isEmpty()) {
      Savepoint last = savepoints.getLast();
      characters =
          last.settingCharacters()
              + current.charactersBeyond(last.current())
              + lasting.charactersBeyond(last.lasting());
    }
    if (characters > Limits.SAVED_SETTING_CHARACTERS) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "the savepoints of a transaction keep too many long settings");
    }
    savepoints.add(
        new Savepoint(name, mark(), ddl.mark(), wroteRows, current, lasting, characters, deferral));
  }

  public void release(String name) {
    requireBlock("RELEASE SAVEPOINT");
    savepoints.subList(find(name), savepoints.size()).clear();
  }

  public void rollbackTo(String name) {
    requireBlock("ROLLBACK TO SAVEPOINT");
    savepoints.subList(find(name) + 1, savepoints.size()).clear();
    Savepoint savepoint = savepoints.getLast();
    undoTo(savepoint.mark());
    ddl.undoTo(savepoint.ddl());
    wroteRows = savepoint.wroteRows();
    defer(savepoint.deferral());
    use(savepoint.current());
    lasting = savepoint.lasting();
    status = Status.IN_BLOCK;
  }

  /** Commits what the shards hold, and leaves the rest of the work open. */
  public void commitRows() {
    if (transaction != null && wroteRows) {
      session.advisoryLocks().bindTo(transaction);
    }
    Transaction ending = transaction;
    transaction = null;
    if (ending != null) {
      ending.commit();
    }
  }

  private void commitDdl() {
    if (transaction != null) {
      transaction.checkDeferredKeys();
    }
    Transaction rider =
        ddl.hasRows() || session.advisoryLocks().anyHeld() ? transaction() : transaction;
    if (ddl.commit(rider)) {
      transaction = null;
      Objects.requireNonNull(rider).arrived();
    }
  }

  Runnable givingWay() {
    return transaction == null ? () -> {} : transaction.givingWay();
  }

  private void use(Settings settings) {
    current = settings;
    shards.lockTimeout(settings.lockTimeout());
  }

  private void endTransaction() {
    Transaction ending = transaction;
    transaction = null;
    if (ending != null) {
      ending.rollback();
    }
  }

  private int find(String name) {
    int index = savepoints.stream().map(Savepoint::name).toList().lastIndexOf(name);
    if (index < 0) {
      throw new SqlException(
          SqlState.INVALID_SAVEPOINT_SPECIFICATION, "savepoint \"" + name + "\" does not exist");
    }
    return index;
  }

  private void requireBlock(String command) {
    if (status == Status.IDLE) {
      throw new SqlException(
          SqlState.NO_ACTIVE_SQL_TRANSACTION, command + " can only be used in transaction blocks");
    }
  }
}
