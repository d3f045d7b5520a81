package io.anabranch.sql.syntax;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A statement about the connection or its transaction. */
public sealed interface SessionStatement extends Statement {
  /** BEGIN or START TRANSACTION, whichever the tag says. */
  record Begin(String tag, Modes modes) implements SessionStatement {}

  /** COMMIT or END. */
  record Commit(boolean chain) implements SessionStatement {}

  /** ROLLBACK or ABORT. */
  record Rollback(boolean chain) implements SessionStatement {}

  /** SAVEPOINT. */
  record Savepoint(String name) implements SessionStatement {}

  /** RELEASE SAVEPOINT. */
  record Release(String name) implements SessionStatement {}

  /** ROLLBACK TO SAVEPOINT. */
  record RollbackTo(String name) implements SessionStatement {}

  /** SET TRANSACTION, or with {@code session}, SET SESSION CHARACTERISTICS AS TRANSACTION. */
  record SetTransaction(Modes modes, boolean session) implements SessionStatement {}

  /**
   * SET. Names are in lower case, and SET TIME ZONE sets timezone.
   *
   * @param value a list is joined by ", "; null for DEFAULT
   */
  record SetSetting(String name, @Nullable String value, boolean local)
      implements SessionStatement {}

  /** SET CONSTRAINTS, of all when there are no names. */
  record SetConstraints(List<RelationName> names, boolean deferred) implements SessionStatement {}

  /** RESET of a setting, or of all when there is no name. */
  record Reset(@Nullable String name) implements SessionStatement {}

  /** SHOW of a setting, or of all when there is no name. */
  record Show(@Nullable String name) implements SessionStatement {}

  /** DISCARD, followed by ALL, PLANS, SEQUENCES or TEMP. */
  record Discard(String what) implements SessionStatement {}

  /** VACUUM or ANALYZE, whichever the tag says, of some tables and their columns. */
  record Tidy(String tag, List<Map.Entry<RelationName, List<String>>> tables)
      implements SessionStatement {}

  /** LOCK in ACCESS SHARE mode. */
  record Lock(List<RelationName> tables) implements SessionStatement {}

  /** PREPARE, with the types of the first parameters. */
  record Prepare(String name, List<TypeName> types, Parsed statement) implements SessionStatement {}

  /** EXECUTE of a prepared statement. */
  record Execute(String name, List<Term> arguments) implements SessionStatement {}

  /** DEALLOCATE of a prepared statement, or of all when there is no name. */
  record Deallocate(@Nullable String name) implements SessionStatement {}

  /** DECLARE. A cursor WITH HOLD outlives its transaction's commit. */
  record Declare(String name, boolean hold, Query query) implements SessionStatement {}

  /** FETCH of at most so many further rows, or MOVE past them. */
  record Fetch(String name, long count, boolean move) implements SessionStatement {}

  /** CLOSE of one cursor. */
  record Close(String name) implements SessionStatement {}

  /** CLOSE ALL. */
  record CloseAll() implements SessionStatement {}

  /** UNLISTEN of every channel. */
  record UnlistenAll() implements SessionStatement {}

  /** EXPLAIN. With ANALYZE, the statement is run. */
  record Explain(Statement statement, boolean analyze) implements SessionStatement {}

  /** A transaction's modes; null where not given. */
  record Modes(@Nullable Isolation isolation, @Nullable Boolean readOnly) {}

  /** The isolation levels that can be asked for. */
  enum Isolation {
    READ_UNCOMMITTED,
    READ_COMMITTED,
    REPEATABLE_READ,
    SERIALIZABLE
  }
}
