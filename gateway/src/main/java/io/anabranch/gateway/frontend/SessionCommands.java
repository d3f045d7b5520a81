package io.anabranch.gateway.frontend;

import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.gateway.plan.Planner;
import io.anabranch.gateway.session.Session;
import io.anabranch.gateway.session.Setting;
import io.anabranch.gateway.session.Work;
import io.anabranch.model.schema.Schema;
import io.anabranch.sql.syntax.SessionStatement;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Carries out the statements that concern the session itself: transaction control and settings. */
final class SessionCommands {
  private final Session session;
  private final Work work;
  private final NamedObjects objects;
  private final Batch batch;

  SessionCommands(Session session, NamedObjects objects, Batch batch) {
    this.batch = batch;
    this.session = session;
    this.work = session.work();
    this.objects = objects;
  }

  /** Returns the command tag. */
  String run(SessionStatement statement, Portal portal) {
    if (!(statement instanceof SessionStatement.Discard)) {
      batch.noteStatement();
    }
    return switch (statement) {
      case SessionStatement.Begin begin -> begin(begin);
      case SessionStatement.Commit(boolean chain) ->
          end(work.status() != Work.Status.FAILED, chain);
      case SessionStatement.Rollback(boolean chain) -> end(false, chain);
      case SessionStatement.Savepoint savepoint ->
          tagged("SAVEPOINT", () -> work.savepoint(savepoint.name()));
      case SessionStatement.Release release -> release(release.name());
      case SessionStatement.RollbackTo target -> rollbackTo(target.name());
      case SessionStatement.SetTransaction set -> {
        if (!set.session()) {
          warnOutsideBlock("SET TRANSACTION");
        }
        yield tagged("SET", () -> setModes(set.modes(), set.session()));
      }
      case SessionStatement.SetSetting set -> {
        if (set.local()) {
          warnOutsideBlock("SET LOCAL");
        }
        yield tagged("SET", () -> set(set.name(), set.value(), set.local()));
      }
      case SessionStatement.SetConstraints set -> {
        warnOutsideBlock("SET CONSTRAINTS");
        yield tagged("SET CONSTRAINTS", () -> work.setConstraints(set));
      }
      case SessionStatement.Reset reset ->
          tagged(
              "RESET",
              () -> {
                if (reset.name() == null) {
                  work.resetSettings();
                } else {
                  set(reset.name(), null, false);
                }
              });
      case SessionStatement.Discard discard -> discard(discard.what().toUpperCase(Locale.ROOT));
      case SessionStatement.Tidy tidy -> tidy(tidy);
      case SessionStatement.Lock lock -> lock(lock);
      case SessionStatement.Prepare prepare ->
          tagged("PREPARE", () -> new NamedStatements(session, objects).prepare(prepare));
      case SessionStatement.Deallocate deallocate -> deallocate(deallocate.name());
      case SessionStatement.Close(String name) -> {
        var _ = objects.portal(name);
        yield tagged("CLOSE CURSOR", () -> objects.closePortal(name));
      }
      case SessionStatement.CloseAll _ ->
          tagged("CLOSE CURSOR ALL", () -> objects.closePortalsBut(portal));
      // There is no LISTEN, but pools send this whenever they take a connection back.
      case SessionStatement.UnlistenAll _ -> "UNLISTEN";
      case SessionStatement.Show _,
          SessionStatement.Explain _,
          SessionStatement.Declare _,
          SessionStatement.Execute _,
          SessionStatement.Fetch _ ->
          throw new IllegalArgumentException("a statement about rows is no command");
    };
  }

  private String begin(SessionStatement.Begin begin) {
    setModes(begin.modes(), false);
    if (work.status() == Work.Status.IN_BLOCK) {
      session.warn(
          new SqlException(
              SqlState.ACTIVE_SQL_TRANSACTION, "there is already a transaction in progress"));
    }
    work.begin();
    return begin.tag();
  }

  private String end(boolean commit, boolean chain) {
    Runnable next = chain ? work.chainer(commit ? "COMMIT" : "ROLLBACK") : () -> {};
    String tag = end(commit);
    next.run();
    return tag;
  }

  private String end(boolean commit) {
    if (work.status() == Work.Status.IDLE) {
      session.warn(
          new SqlException(
              SqlState.NO_ACTIVE_SQL_TRANSACTION, "there is no transaction in progress"));
    }
    batch.noteCommitOrRollback();
    if (commit) {
      return tagged("COMMIT", () -> objects.commit(work));
    }
    objects.closePortalsFrom(0);
    return tagged("ROLLBACK", work::rollback);
  }

  private String release(String savepoint) {
    work.release(savepoint);
    objects.releasePortalsTo(work.savepointCount());
    return "RELEASE";
  }

  private String rollbackTo(String savepoint) {
    work.rollbackTo(savepoint);
    objects.closePortalsFrom(work.savepointCount());
    return "ROLLBACK";
  }

  private void warnOutsideBlock(String command) {
    if (work.status() == Work.Status.IDLE && !batch.isStringOfStatements()) {
      session.warn(
          new SqlException(
              SqlState.NO_ACTIVE_SQL_TRANSACTION,
              command + " can only be used in transaction blocks"));
    }
  }

  private void setModes(SessionStatement.Modes modes, boolean forSession) {
    if (modes.isolation() == SessionStatement.Isolation.SERIALIZABLE) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "isolation level SERIALIZABLE is not supported",
          null,
          "Use REPEATABLE READ, and lock the rows that you read with SELECT ... FOR UPDATE.");
    }
    if (modes.isolation() != null) {
      work.set(
          forSession ? Setting.DEFAULT_TRANSACTION_ISOLATION : Setting.TRANSACTION_ISOLATION,
          modes.isolation().name().replace('_', ' '),
          false);
    }
    if (modes.readOnly() != null) {
      work.set(
          forSession ? Setting.DEFAULT_TRANSACTION_READ_ONLY : Setting.TRANSACTION_READ_ONLY,
          modes.readOnly().toString(),
          false);
    }
  }

  private void set(String name, @Nullable String value, boolean local) {
    if (!name.equals("role") && !name.equals("session_authorization")) {
      work.set(Setting.named(name), value, local);
    } else if (value != null && !value.equals(session.user()) && !value.equalsIgnoreCase("none")) {
      throw new SqlException(
          SqlState.INSUFFICIENT_PRIVILEGE, "permission denied to set role \"" + value + "\"");
    }
  }

  /** Plans follow the schema, and there are no temporary objects. */
  private String discard(String what) {
    if (what.equals("ALL")) {
      work.requireNoBlock("DISCARD ALL");
      if (batch.hasOtherStatements()) {
        throw new SqlException(
            SqlState.ACTIVE_SQL_TRANSACTION,
            "DISCARD ALL cannot share a query string or a pipeline with other statements");
      }
      objects.closePortals();
      objects.closeStatements();
      work.resetSettings();
      session.advisoryLocks().unlockAll();
      work.commit();
    }
    if (what.equals("ALL") || what.equals("SEQUENCES")) {
      session.draws().forget();
    }
    return "DISCARD " + what;
  }

  /** Only checks the names, since shards compact by themselves and plans use no statistics. */
  private String tidy(SessionStatement.Tidy tidy) {
    if (tidy.tag().equals("VACUUM")) {
      work.requireNoBlock(tidy.tag());
    }
    for (var named : tidy.tables()) {
      named.getValue().forEach(Planner.table(work.visibleSchema(), named.getKey())::column);
    }
    return tidy.tag();
  }

  /**
   * A merge waits for no lock, but a snapshot keeps its tables as they were, which serves as well.
   */
  private String lock(SessionStatement.Lock lock) {
    session.isolation().statementStarts(false);
    Schema held = session.isolation().transactionSchema();
    if (held == null) {
      throw SqlException.unsupported("LOCK at isolation level READ COMMITTED");
    }
    lock.tables().forEach(name -> Planner.table(held, name));
    return "LOCK TABLE";
  }

  private String deallocate(@Nullable String name) {
    if (name == null) {
      return tagged("DEALLOCATE ALL", objects::closeStatements);
    }
    var _ = objects.statement(name);
    return tagged("DEALLOCATE", () -> objects.closeStatement(name));
  }

  private static String tagged(String tag, Runnable action) {
    action.run();
    return tag;
  }
}
