package io.anabranch.gateway.session;

import io.anabranch.base.Scheduler;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlNotice;
import io.anabranch.base.SqlState;
import io.anabranch.gateway.wire.MessageWriter;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.schema.Schema;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.protocol.client.DatabaseClient;
import io.anabranch.protocol.client.ShardSession;
import io.anabranch.protocol.control.Activity;
import io.anabranch.protocol.control.DdlRequests;
import io.anabranch.protocol.sql.TransactionId;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * One client's identity, settings and transaction. Another thread may use only its identity, {@link
 * #cancellation}, {@link #activity} and {@link #transactions}.
 */
public final class Session {
  private final Services services;
  private final int id;
  private final String user;
  private final BooleanSupplier isAdministrator;
  private final boolean mayWrite;
  private final String databaseName;
  private final DatabaseClient database;
  private final ShardSession shards;
  private final MessageWriter client;
  private final Cancellation cancellation;
  private final Work work;
  private final Isolation isolation;
  private final Confirmation confirmation;
  private final AdvisoryLocks advisoryLocks;
  private final Draws draws = new Draws(this);
  private final ColumnNumbers columnNumbers = new ColumnNumbers();
  private volatile Activity activity = Activity.NONE;

  public Session(
      Services services,
      int id,
      String user,
      BooleanSupplier isAdministrator,
      boolean mayWrite,
      String databaseName,
      Settings settings,
      MessageWriter client) {
    this.services = services;
    this.id = id;
    this.user = user;
    this.isAdministrator = isAdministrator;
    this.mayWrite = mayWrite;
    requireRightTo(settings);
    this.databaseName = databaseName;
    this.database = services.databases().open(databaseName);
    this.client = client;
    this.shards = database.session();
    this.cancellation = new Cancellation(shards, services.scheduler());
    this.advisoryLocks = new AdvisoryLocks(this, shards);
    this.isolation = new Isolation(this, shards);
    this.confirmation = new Confirmation(this, shards);
    this.work = new Work(this, shards, settings);
  }

  public Services services() {
    return services;
  }

  public int id() {
    return id;
  }

  public String user() {
    return user;
  }

  /** Returns whether the user's roles allowed changes at login. */
  public boolean mayWrite() {
    return mayWrite;
  }

  void requireRightTo(Settings settings) {
    if (settings.loading() && !isAdministrator.getAsBoolean()) {
      throw DdlRequests.mayNotLoad();
    }
  }

  public String databaseName() {
    return databaseName;
  }

  public DatabaseId databaseId() {
    return database.id();
  }

  public Confirmation confirmation() {
    return confirmation;
  }

  /** Returns how swaps converted times to or from instants, or nothing if that is not known. */
  public List<Expr> timeConversions(long fromVersion, long toVersion) {
    return shards.timeConversions(fromVersion, toVersion);
  }

  /** Returns, by shard, production's newest position or a branch's P. */
  public List<Long> positions() {
    return shards.positions();
  }

  public DatabaseClient database() {
    return database;
  }

  public Cancellation cancellation() {
    return cancellation;
  }

  public Activity activity() {
    return activity;
  }

  public List<TransactionId> transactions() {
    return shards.transactions();
  }

  /** Runs a statement in the sight of the views of sessions, and of the log of slow ones. */
  public void observe(String statement, Runnable run) {
    Scheduler clock = services.scheduler();
    activity = activity.running(statement, clock.epochMillis());
    long start = clock.nanos();
    try {
      run.run();
    } finally {
      services.sessions().slowLog().note(id, user, databaseName, statement, clock.nanos() - start);
    }
  }

  /** Shows the session as waiting for its client. */
  public void rest() {
    Activity.State state =
        switch (work.status()) {
          case IDLE -> Activity.State.IDLE;
          case IN_BLOCK -> Activity.State.IN_TRANSACTION;
          case FAILED -> Activity.State.ABORTED;
        };
    activity =
        activity.waiting(
            state, settings().get(Setting.APPLICATION_NAME), services.scheduler().epochMillis());
  }

  public AdvisoryLocks advisoryLocks() {
    return advisoryLocks;
  }

  public ColumnNumbers columnNumbers() {
    return columnNumbers;
  }

  public Draws draws() {
    return draws;
  }

  public Isolation isolation() {
    return isolation;
  }

  /** Returns the schema to plan on, which may be behind unless the transaction has a snapshot. */
  public Schema schema() {
    Schema held = isolation.transactionSchema();
    return held == null ? database.schema() : held;
  }

  public Work work() {
    return work;
  }

  public Settings settings() {
    return work.settings();
  }

  public void warn(SqlException warning) {
    if (settings().wantsWarnings()) {
      client.warning(warning);
    }
  }

  /** Sends a notice at once, since it may report on work that goes on. */
  public void notice(SqlNotice notice) {
    if (notice.state() == SqlState.WARNING) {
      warn(new SqlException(notice.state(), notice.message()));
    } else if (settings().wantsNotices()) {
      client.notice(notice);
      client.flush();
    }
  }
}
