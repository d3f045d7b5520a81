package io.anabranch.gateway.session;

import com.google.common.collect.Lists;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlNotice;
import io.anabranch.base.SqlState;
import io.anabranch.model.change.SchemaChange;
import io.anabranch.model.change.TableChange;
import io.anabranch.model.schema.Definition;
import io.anabranch.model.schema.ForeignKey;
import io.anabranch.model.schema.Reference;
import io.anabranch.model.schema.Schema;
import io.anabranch.model.schema.Sequence;
import io.anabranch.model.schema.Table;
import io.anabranch.model.schema.TableId;
import io.anabranch.model.type.EnumType;
import io.anabranch.protocol.client.Transaction;
import io.anabranch.protocol.control.DdlRequests;
import io.anabranch.query.bind.ViewDefinitions;
import io.anabranch.sql.edit.EditContext;
import io.anabranch.sql.edit.SchemaEditor;
import io.anabranch.sql.print.ViewSource;
import io.anabranch.sql.syntax.Ddl;
import io.anabranch.sql.syntax.Parsed;
import io.anabranch.sql.syntax.RelationName;
import io.anabranch.sql.syntax.TableAction;
import io.anabranch.sql.syntax.Term;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The DDL of an open transaction, which goes to the catalog at commit as one schema switch, and the
 * rows that it puts in its new tables.
 *
 * <p>Those rows, and whatever else the transaction wrote, are prepared once the switch is built and
 * commit exactly if it swaps. A table that exists already cannot be both written and changed, since
 * the statements would have to see each other.
 */
final class PendingDdl {
  /** How much has been collected. */
  record Mark(int statements, int rows, int seeds) {}

  private record Collected(Ddl parsed, DdlRequests.Statement sent) {
    List<SqlNotice> runIn(SchemaEditor editor) {
      if (sent.loading()) {
        editor.load(_ -> false);
      }
      return editor.run(parsed, sent.timeZone(), sent.isoIntervals(), sent.placement());
    }
  }

  /** The statements so far, applied to one version of the schema. */
  private record Preview(Schema base, SchemaEditor editor) {}

  /** Ids for a schema that is only looked at, far above any that the catalog issues. */
  static final long UNISSUED_IDS = 1 << 30;

  private static final int MOST_BYTES = 1 << 20;

  private final Session session;
  private long bytes;
  private final List<Collected> statements = new ArrayList<>();
  private final NewTables newTables;
  private final PendingSeeds seeds;
  private @Nullable Preview preview;

  PendingDdl(Session session) {
    this.session = session;
    this.newTables = new NewTables(session);
    this.seeds = new PendingSeeds(session);
  }

  PendingSeeds seeds() {
    return seeds;
  }

  NewTables newTables() {
    return newTables;
  }

  Map<String, Term> pendingValues(Table table) {
    return ModelRenames.valuesAfter(Lists.transform(statements, Collected::parsed), table);
  }

  boolean isEmpty() {
    return statements.isEmpty();
  }

  Mark mark() {
    return new Mark(statements.size(), newTables.mark(), seeds.mark());
  }

  void undoTo(Mark mark) {
    if (mark.statements() < statements.size()) {
      preview = null;
    }
    statements.subList(mark.statements(), statements.size()).clear();
    newTables.undoTo(mark.rows());
    seeds.undoTo(mark.seeds());
  }

  void clear() {
    seeds.clear();
    clearDdl();
  }

  private void clearDdl() {
    if (bytes > 0) {
      session.draws().ddlEnded();
    }
    statements.clear();
    newTables.clear();
    bytes = 0;
    preview = null;
  }

  /**
   * Adds a statement, and fails at once if it does not fit the schema.
   *
   * @param written the tables that the transaction has written so far
   */
  void add(Parsed statement, Set<TableId> written) {
    if (reshaped((Ddl) statement.statement()).stream()
        .anyMatch(name -> newTables.written().stream().anyMatch(name::standsFor))) {
      throw afterWriting();
    }
    if (statement.statement() instanceof Ddl.RenameSequence && session.draws().anyUnissued()) {
      throw mixed("renaming a sequence after using a new one in the same transaction");
    }
    count(statement.text().length());
    var collected =
        new Collected((Ddl) statement.statement(), session.settings().ddl(statement.text()));
    List<SqlNotice> notices = check(collected);
    if (written.stream().anyMatch(Objects.requireNonNull(preview).editor()::changes)
        || !newTables.written().stream().allMatch(this::keepsItsTypes)) {
      preview = null;
      throw afterWriting();
    }
    notices.forEach(session::notice);
    statements.add(collected);
    if (statements.size() == 1
        && statement.statement() instanceof Ddl.CreateTable create
        && created(create.name()).isEmpty()) {
      clearDdl();
    }
  }

  private boolean keepsItsTypes(Table written) {
    return created(RelationName.of(written))
        .filter(now -> now.layout().fields().equals(written.layout().fields()))
        .isPresent();
  }

  /** Returns the tables whose waiting rows would no longer mean the same after the statement. */
  private static List<RelationName> reshaped(Ddl statement) {
    return switch (statement) {
      case Ddl.DropTable drop -> drop.names();
      case Ddl.Update update -> List.of(update.write().table().name());
      case Ddl.AlterTable alter
          when !alter.actions().stream().allMatch(TableAction.AddConstraint.class::isInstance) ->
          List.of(alter.name());
      default -> List.of();
    };
  }

  /**
   * Reading the schema takes as long as it is large, so only the first and a failing statement do.
   */
  private List<SqlNotice> check(Collected statement) {
    return isEmpty()
        ? run(statement, session.confirmation().newest())
        : session.confirmation().of(schema -> run(statement, schema), _ -> false);
  }

  private List<SqlNotice> run(Collected statement, Schema base) {
    Preview present = previewOn(base);
    // A statement that fails leaves the editor half changed.
    preview = null;
    List<SqlNotice> notices = statement.runIn(present.editor());
    if (statement.parsed() instanceof Ddl.AlterSequence alter && alter.options().givesMaximum()) {
      for (Definition each : present.editor().definitions()) {
        if (each instanceof Sequence altered && altered.name().equals(alter.name().name())) {
          session.draws().requireWithinMaximum(altered);
        }
      }
    }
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
                      0)
                  .onShards(session.services().cluster().shardCount()),
              ViewDefinitions::bind);
      statements.forEach(statement -> statement.runIn(editor));
      preview = new Preview(base, editor);
    }
    return preview;
  }

  /**
   * Returns the foreign keys that the DDL drops, changes or puts over rows, and those that act on a
   * table which it alters.
   */
  List<ForeignKey> unsettledKeys() {
    Schema base = session.database().schema();
    Map<ForeignKey, TableId> added = previewOn(base).editor().childrenByKey();
    List<ForeignKey> unsettled = new ArrayList<>();
    for (Reference old : Reference.allOf(base)) {
      ForeignKey.Options options = old.key().options();
      boolean acts = options.onDelete().writes() || options.onUpdate().writes();
      if (added.remove(old.key()) == null || (acts && changes(old.child().id()))) {
        unsettled.add(old.key());
      }
    }
    added.forEach((key, child) -> {
      if (base.findTable(child).isPresent()
          || newTables.written().stream().anyMatch(table -> table.id().equals(child))) {
        unsettled.add(key);
      }
    });
    return unsettled;
  }

  /** Returns whether the DDL alters or drops a table. */
  boolean changes(TableId table) {
    return !isEmpty() && previewOn(session.database().schema()).editor().changes(table);
  }

  /**
   * Returns the table that the name stands for, if this DDL creates it. Its ids are provisional.
   */
  Optional<Table> created(RelationName table) {
    return previewOn(session.database().schema()).editor().created(table);
  }

  Optional<ViewSource> view(RelationName name) {
    return previewOn(session.database().schema()).editor().view(name);
  }

  List<EnumType> types() {
    return previewOn(session.database().schema()).editor().types();
  }

  List<Definition> definitions() {
    return previewOn(session.database().schema()).editor().definitions();
  }

  boolean hasNamespace(String name) {
    return isEmpty()
        ? session.confirmation().newest().namespaces().contains(name)
        : previewOn(session.database().schema()).editor().hasNamespace(name);
  }

  /** Returns the newest schema, as this DDL will leave it. */
  Schema preview() {
    Schema schema = session.confirmation().newest();
    return isEmpty() ? schema : previewOn(schema).editor().change().applyTo(schema);
  }

  /**
   * Applies the DDL.
   *
   * @param transaction what must commit with it, if anything
   * @return whether that has committed, which it has not if the DDL had nothing to change
   */
  boolean commit(@Nullable Transaction transaction) {
    List<String> sequences = usedSequences();
    var boarded = new AtomicBoolean();
    session
        .services()
        .schemaChanges()
        .apply(
            session,
            statements.stream().map(Collected::sent).toList(),
            seeds.toSend(),
            transaction == null
                ? null
                : boarding -> {
                  board(transaction, boarding, sequences);
                  boarded.set(true);
                });
    if (!boarded.get() && !(newTables.written().isEmpty() && sequences.isEmpty())) {
      throw overtaken();
    }
    return boarded.get();
  }

  /** Returns whether its new tables or sequences hold anything, which must commit with them. */
  boolean hasRows() {
    return !newTables.written().isEmpty()
        || !newTables.drawnFor().isEmpty()
        || session.draws().anyUnissued();
  }

  /** Returns the names of the new sequences that it has used, and has not dropped again. */
  private List<String> usedSequences() {
    return session.draws().anyUnissued()
        ? definitions().stream().filter(session.draws()::awaitsIssue).map(Definition::name).toList()
        : List.of();
  }

  private void board(
      Transaction transaction, DdlRequests.Boarding boarding, List<String> sequences) {
    SchemaChange change = boarding.change();
    if (change.tables().stream()
        .map(TableChange::id)
        .anyMatch(transaction.writtenTables()::contains)) {
      throw overtaken();
    }
    var rows =
        new FirstRows(
            session.database().schema(), change, session.services().cluster().shardCount());
    newTables.written().forEach(table -> rows.add(table, newTables, session.settings().zone()));
    for (Table table : newTables.drawnFor()) {
      rows.made(table).ifPresent(made -> newTables.advanceCounters(table, made));
    }
    for (String name : sequences) {
      // IF NOT EXISTS may have found another session's, which gives the same values.
      if (change.definitions().stream()
          .noneMatch(each ->
              each.before() == null
                  && each.after() instanceof Sequence made
                  && made.name().equals(name))) {
        throw overtaken();
      }
      session.draws().issue(name, rows.schema());
    }
    session.advisoryLocks().bindTo(transaction);
    Set<TableId> seeded = seeds.tablesIn(rows.schema());
    transaction.noteDdl(rows.schema(), rows.tables(), seeded);
    transaction.ride(boarding.switchId(), rows.byShard(seeded));
  }

  static SqlException overtaken() {
    return new SqlException(
        SqlState.SERIALIZATION_FAILURE,
        "could not serialize access due to a concurrent schema change",
        "Another session has created or renamed a table or a sequence that the transaction uses.",
        "Run the transaction again.");
  }

  private static SqlException afterWriting() {
    return mixed("DDL after writing rows of its table in the same transaction");
  }

  static SqlException mixed(String construct) {
    return new SqlException(
        SqlState.FEATURE_NOT_SUPPORTED,
        construct + " is not supported",
        null,
        "Commit the DDL by itself. A merge carries no rows: to fill a column, use one UPDATE in a migration session (anabranch url BRANCH --migration), or ADD COLUMN ... USING expression.");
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
