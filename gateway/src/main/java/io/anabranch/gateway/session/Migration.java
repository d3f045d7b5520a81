package io.anabranch.gateway.session;

import com.google.common.base.Splitter;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.base.version.VersionGate;
import io.anabranch.model.schema.Column;
import io.anabranch.model.schema.ColumnId;
import io.anabranch.model.schema.Schema;
import io.anabranch.model.schema.Table;
import io.anabranch.model.schema.TablePurpose;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.protocol.control.SeedRowRequests;
import io.anabranch.sql.bind.WriteCascades;
import io.anabranch.sql.edit.UpdateRules;
import io.anabranch.sql.syntax.Copy;
import io.anabranch.sql.syntax.Query;
import io.anabranch.sql.syntax.RelationName;
import io.anabranch.sql.syntax.SessionStatement;
import io.anabranch.sql.syntax.Statement;
import io.anabranch.sql.syntax.Write;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Decides what a write does in a session that runs migrations on a branch. */
public final class Migration {
  private static final Splitter NAMES = Splitter.on(',').trimResults();

  private Migration() {}

  public static boolean isOn(Session session) {
    return !session.databaseId().equals(DatabaseId.PRODUCTION) && session.settings().migration();
  }

  /**
   * Returns whether the statement is an UPDATE that is an edit here, and throws if it would write
   * rows that no merge carries.
   */
  public static boolean makesEditOf(Statement statement, Session session) {
    if (!isOn(session)) {
      return false;
    }
    if (statement instanceof Write.Update update) {
      Optional<Table> table = dataTable(update.table().name(), session);
      if (table.isPresent()) {
        UpdateRules.requireEdit(update, table.get());
        return true;
      }
    }
    if (seedsOf(statement, session).isEmpty()) {
      refuseWrites(statement, session);
    }
    return false;
  }

  /** Returns the table in which the statement puts seed rows, and throws if it would but cannot. */
  public static Optional<Table> seedsOf(Statement statement, Session session) {
    if (!isOn(session) || !(statement instanceof Write.Insert insert) || refills(insert, session)) {
      return Optional.empty();
    }
    Optional<Table> table = dataTable(insert.table().name(), session);
    table.ifPresent(_ -> SeedRules.requireEdit(insert));
    if (table.isPresent()
        && session.work().newTable(insert.table().name()).isEmpty()
        && session.work().changes(table.get().id())) {
      throw SeedRowRequests.refusal(
          "an INSERT after DDL on its table in the same transaction",
          "Seed rows go into tables that their merge creates, or leaves as they are.",
          "Merge the DDL first. If the branch has created the table, a commit is enough.");
    }
    return table;
  }

  /** No merge would carry it, so production would give the values that it was meant to skip. */
  public static void refuseSetval(Session session) {
    if (isOn(session)) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "setval() is not supported in a migration",
          "A merge does not carry what setval did on the branch.",
          UpdateRules.ON_PRODUCTION
              + " For a sequence that CREATE SEQUENCE made, ALTER SEQUENCE ... RESTART WITH is merged.");
    }
  }

  /**
   * Refuses to fetch a masked column. Whatever a migration is told may come back in a seed row or a
   * constant, on any of its connections, and nothing then shows where it came from.
   */
  public static void refuseMasked(List<Table> tables, Set<ColumnId> fetched, Session session) {
    if (!VersionGate.allows(7)
        || fetched.isEmpty()
        || tables.stream().allMatch(table -> TablePurpose.of(table) != TablePurpose.DATA)) {
      return;
    }
    Set<ColumnId> masked =
        session
            .services()
            .schemaChanges()
            .ask(new SeedRowRequests.ReadMasked(session.databaseId()), false)
            .columns();
    for (Table table : tables) {
      for (Column column : table.columns()) {
        if (fetched.contains(column.id()) && masked.contains(column.id())) {
          throw SeedRowRequests.refusal(
              "reading the masked column \"%s\" of \"%s\"".formatted(column.name(), table.name()),
              "The migration could write what it read, and production would get masked values.",
              "Leave the column out, compute with it in one UPDATE, or migrate an --unmasked branch."
                  + " To look at it, use the branch's ordinary URL.");
        }
      }
    }
  }

  private static void refuseWrites(Statement statement, Session session) {
    if (statement instanceof Write.OfTable write) {
      refuseActions(write, session);
    }
    switch (statement) {
      case Write.Insert insert when refills(insert, session) -> {}
      case Write.Insert insert ->
          refuse(
              "WITH around an INSERT into",
              insert.table().name(),
              UpdateRules.ON_PRODUCTION,
              session);
      case Write.Update update ->
          refuse("WITH in an UPDATE of", update.table().name(), UpdateRules.BACKFILL, session);
      case Write.Delete delete ->
          refuse("DELETE from", delete.table().name(), UpdateRules.BACKFILL, session);
      case Copy.In copy -> refuse("COPY into", copy.table(), UpdateRules.ON_PRODUCTION, session);
      case Write.Truncate truncate when truncate.cascade() ->
          throw UpdateRules.refusal("TRUNCATE ... CASCADE", UpdateRules.ON_PRODUCTION);
      case Write.Truncate truncate ->
          truncate
              .tables()
              .forEach(name -> refuse("TRUNCATE of", name, UpdateRules.ON_PRODUCTION, session));
      case Write.With with -> {
        with.commons().forEach(common -> refuseWrites(common.body(), session));
        refuseWrites(with.write(), session);
      }
      case Query query -> query.with().forEach(common -> refuseWrites(common.body(), session));
      case Copy.QueryOut copy -> refuseWrites(copy.query(), session);
      case SessionStatement.Declare declare -> refuseWrites(declare.query(), session);
      default -> {}
    }
  }

  private static boolean refills(Write.Insert insert, Session session) {
    return (insert.onConflict() == null || insert.onConflict().assignments().isEmpty())
        && find(insert.table().name(), session)
            .filter(table -> TablePurpose.of(table) == TablePurpose.REFILLED)
            .isPresent();
  }

  private static void refuse(String write, RelationName name, String hint, Session session) {
    if (dataTable(name, session).isPresent()) {
      throw UpdateRules.refusal(
          write + " \"" + name + "\"",
          hint
              + " If that is the migration tool's own table, name it in anabranch.history_tables.");
    }
  }

  /** A tool may write its own tables, but not the application's through their foreign keys. */
  private static void refuseActions(Write.OfTable write, Session session) {
    Schema schema = session.work().visibleSchema();
    Optional<Table> reached =
        find(write.table().name(), session).filter(table -> !holdsData(table, session)).stream()
            .flatMap(table -> WriteCascades.of(write, table, schema).written().stream())
            .map(schema::table)
            .filter(table -> holdsData(table, session))
            .findFirst();
    if (reached.isPresent()) {
      throw UpdateRules.refusal(
          "a foreign key's action on \"" + reached.get().name() + "\"", UpdateRules.ON_PRODUCTION);
    }
  }

  private static Optional<Table> dataTable(RelationName name, Session session) {
    return find(name, session).filter(table -> holdsData(table, session));
  }

  private static Optional<Table> find(RelationName name, Session session) {
    return session.work().visibleSchema().findTable(name.name()).filter(name::standsFor);
  }

  private static boolean holdsData(Table table, Session session) {
    TablePurpose purpose = TablePurpose.of(table);
    return (purpose == TablePurpose.DATA || purpose == TablePurpose.REFILLED)
        && !NAMES
            .splitToList(session.settings().get(Setting.HISTORY_TABLES))
            .contains(table.name());
  }
}
