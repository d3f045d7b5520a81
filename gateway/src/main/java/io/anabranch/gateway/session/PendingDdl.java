package io.anabranch.gateway.session;

import io.anabranch.base.Failpoints;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlNotice;
import io.anabranch.base.SqlState;
import io.anabranch.model.schema.Schema;
import io.anabranch.protocol.control.DdlRequests;
import io.anabranch.sql.edit.EditContext;
import io.anabranch.sql.edit.SchemaEditor;
import io.anabranch.sql.syntax.Ddl;
import io.anabranch.sql.syntax.Parsed;
import io.anabranch.sql.syntax.RelationName;
import io.anabranch.sql.syntax.TableAction;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The DDL of an open transaction, which goes to the catalog at commit as one schema switch, and the
 * rows that it puts in its new tables.
 *
 * <p>Those rows can only be written after the switch. They are checked against every constraint
 * before it, so that bad data leaves nothing behind.
 */
final class PendingDdl {
  /** How much has been collected. */
  record Mark(int statements, int seeds) {}

  private record Collected(Ddl parsed, DdlRequests.Statement sent) {}

  /** The statements so far, applied to one version of the schema. */
  private record Preview(Schema base, SchemaEditor editor) {}

  /** Ids for a schema that is only looked at, far above any that the catalog issues. */
  private static final long UNISSUED_IDS = 1 << 30;

  private static final int MOST_BYTES = 1 << 20;
  private static final int TRIES = 8;

  private final Session session;
  private long bytes;
  private final List<Collected> statements = new ArrayList<>();
  private final List<Seed> seeds = new ArrayList<>();
  private @Nullable Preview preview;

  PendingDdl(Session session) {
    this.session = session;
  }

  boolean isEmpty() {
    return statements.isEmpty();
  }

  Mark mark() {
    return new Mark(statements.size(), seeds.size());
  }

  void undoTo(Mark mark) {
    if (mark.statements() < statements.size()) {
      preview = null;
    }
    statements.subList(mark.statements(), statements.size()).clear();
    seeds.subList(mark.seeds(), seeds.size()).clear();
  }

  void clear() {
    statements.clear();
    seeds.clear();
    bytes = 0;
    preview = null;
  }

  /** Adds a statement, and fails at once if it does not fit the schema. */
  void add(Parsed statement) {
    boolean keepsRows =
        switch (statement.statement()) {
          case Ddl.CreateTable _, Ddl.CreateIndex _ -> true;
          case Ddl.AlterTable alter ->
              alter.actions().stream().allMatch(TableAction.AddConstraint.class::isInstance);
          default -> false;
        };
    if (!seeds.isEmpty() && !keepsRows) {
      throw mixed("DDL after writing rows in the same transaction");
    }
    count(statement.text().length());
    var collected =
        new Collected(
            (Ddl) statement.statement(),
            new DdlRequests.Statement(statement.text(), session.settings().get(Setting.TIME_ZONE)));
    check(collected).forEach(session::notice);
    statements.add(collected);
    if (statements.size() == 1
        && statement.statement() instanceof Ddl.CreateTable create
        && !creates(create.name())) {
      clear();
    }
  }

  /**
   * Reading the schema takes as long as it is large, so only the first and a failing statement do.
   */
  private List<SqlNotice> check(Collected statement) {
    Schema known = isEmpty() ? session.database().refreshSchema() : session.database().schema();
    try {
      return run(statement, known);
    } catch (SqlException e) {
      Schema newest = session.database().refreshSchema();
      if (newest.version() == known.version()) {
        throw e;
      }
      return run(statement, newest);
    }
  }

  private List<SqlNotice> run(Collected statement, Schema base) {
    Preview present = previewOn(base);
    // A statement that fails leaves the editor half changed.
    preview = null;
    List<SqlNotice> notices = present.editor().run(statement.parsed(), statement.sent().timeZone());
    preview = present;
    return notices;
  }

  private Preview previewOn(Schema base) {
    if (preview == null || preview.base().version() != base.version()) {
      var editor =
          new SchemaEditor(
              base,
              new EditContext(
                  new AtomicLong(UNISSUED_IDS)::incrementAndGet,
                  Instant.ofEpochMilli(session.services().scheduler().epochMillis()),
                  0));
      statements.forEach(statement -> editor.run(statement.parsed(), statement.sent().timeZone()));
      preview = new Preview(base, editor);
    }
    return preview;
  }

  void add(Seed seed) {
    count(seed.bytes());
    seeds.add(seed);
  }

  /** Returns whether the name is sure to stand for a new, empty table once the DDL is applied. */
  boolean creates(RelationName table) {
    return previewOn(session.database().schema()).editor().creates(table);
  }

  /** Returns the newest schema, as this DDL will leave it. */
  Schema preview() {
    Schema schema = session.database().refreshSchema();
    return isEmpty() ? schema : previewOn(schema).editor().change().applyTo(schema);
  }

  /** Applies the DDL, and then commits the rows. */
  void commit() {
    List<DdlRequests.Statement> texts = statements.stream().map(Collected::sent).toList();
    List<Seed> waiting = List.copyOf(seeds);
    if (!waiting.isEmpty()) {
      SeedCheck.run(preview(), waiting);
    }
    clear();
    try {
      session.services().schemaChanges().apply(session, texts);
    } catch (SqlException e) {
      throw e.state() == SqlState.STATEMENT_COMPLETION_UNKNOWN && !waiting.isEmpty()
          ? new SqlException(
              e.state(),
              e.getMessage(),
              "The rows of its new tables were not inserted.",
              "If the tables appear, insert the rows again.")
          : e;
    }
    // The DDL stands now, so a cancel or a timeout could only leave the new tables empty.
    session.cancellation().finish();
    insert(waiting);
  }

  /** Commits the rows, and tries again when the shards are sure to have lost them. */
  private void insert(List<Seed> waiting) {
    for (int tries = 1; ; tries++) {
      try {
        waiting.forEach(Seed::insert);
        Failpoints.reach("ddl.rows-inserted");
        session.work().commitRows();
        return;
      } catch (SqlException e) {
        if (tries == TRIES || e.state() != SqlState.SERIALIZATION_FAILURE) {
          throw new SqlException(
              SqlState.STATEMENT_COMPLETION_UNKNOWN,
              "the schema was changed, but the rows of its new tables may not have been inserted",
              e.getMessage(),
              "Look at the new tables: they hold all of the transaction's rows or none. If none, insert them again.");
        }
        session.work().endTransaction();
      }
    }
  }

  static SqlException mixed(String construct) {
    return new SqlException(
        SqlState.FEATURE_NOT_SUPPORTED,
        construct + " is not supported",
        null,
        "Commit the DDL by itself. A merge carries no rows: to fill a new column, use ADD COLUMN ... USING expression.");
  }

  private void count(long added) {
    bytes += added;
    if (bytes > MOST_BYTES) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a transaction with DDL may hold at most " + MOST_BYTES + " bytes of statements");
    }
  }
}
