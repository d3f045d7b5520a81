package io.anabranch.node.warm;

import com.google.common.base.Preconditions;
import io.anabranch.branching.log.FeedRequests;
import io.anabranch.model.change.SchemaChange;
import io.anabranch.model.schema.Schema;
import io.anabranch.net.NodeKind;
import io.anabranch.net.Request;
import io.anabranch.protocol.CutRequests;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.protocol.MomentMaker;
import io.anabranch.protocol.Router;
import io.anabranch.protocol.SwitchPlan;
import io.anabranch.protocol.SwitchRequests;
import io.anabranch.protocol.SwitchRequests.Outcome;
import io.anabranch.protocol.SwitchRequests.Phase;
import io.anabranch.protocol.client.DatabaseClient;
import io.anabranch.sql.edit.EditContext;
import io.anabranch.sql.edit.SchemaEditor;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;

/** Plays the parts of a gateway, the catalog and a mirror, so that a stage runs a leader's code. */
final class LeaderRehearsal {
  private static final DatabaseId DATABASE = DatabaseId.PRODUCTION;
  private static final String CHANGE =
      """
      ALTER TABLE t ALTER count TYPE bigint, ADD tax bigint GENERATED ALWAYS AS (amount / 5) STORED;
      CREATE UNIQUE INDEX ON t (amount, id)\
      """;
  private static final List<String> SMALL_CHANGES =
      List.of(
          "CREATE TABLE small (id int PRIMARY KEY, v text)",
          "ALTER TABLE small ADD n int, ALTER v SET NOT NULL; CREATE INDEX ON small (n)",
          "DROP TABLE small");
  private static final long ATTEMPT = 1;
  private static final int BULK_ROWS = 20;
  private static final int WATCH_MILLIS = 1000;
  private static final int MOST_WATCHES = 20;
  private static final int CONTENDED_EVERY = 4;

  private final Stage stage;
  private final DatabaseClient database;
  private final Router catalog;
  private final Router mirror;
  private final AtomicLong ids = new AtomicLong();
  private Statements statements;
  private long rounds;

  LeaderRehearsal(Stage stage) {
    this.stage = stage;
    database = stage.open();
    catalog = stage.join(NodeKind.CATALOG);
    mirror = stage.joinMirror();
    swap(arm(Statements.TABLE));
    statements = new Statements(database);
  }

  /** Does once what a leader does seldom: a handover, a cut and a swap, with transactions open. */
  void rareSteps() {
    statements.contend(stage, stage::handOver);
    statements.bulk(BULK_ROWS);
    cut(_ -> {});
    long switchId = arm(CHANGE);
    statements.singleRows();
    statements.transfer(() -> swap(switchId));
    SMALL_CHANGES.forEach(ddl -> swap(arm(ddl)));
    statements = new Statements(database);
  }

  /** Does what a busy shard's new leader does in its first second. */
  void takeOver() {
    statements.crowd(stage.scheduler(), stage::handOver);
    var moments = new MomentMaker(catalog, stage.scheduler());
    moments.begin();
    statements.singleRows();
    moments.takeSealed();
  }

  /** Does what a leader does all the time. */
  void round() {
    statements.singleRows();
    statements.transfer(() -> {});
    if (rounds++ % CONTENDED_EVERY == 0) {
      statements.contend(stage, () -> {});
      statements.rollBack();
      mirror.ask(0, new FeedRequests.ReadLog(database.session().positions().getFirst(), 0, 0));
    }
  }

  /** Makes a cut, once its id has been announced. */
  void cut(LongConsumer announce) {
    long cut = ids.incrementAndGet();
    announce.accept(cut);
    askAll(new CutRequests.Hold(cut));
    askAll(new CutRequests.Mark(cut));
  }

  void load(int rows) {
    statements.bulk(rows);
  }

  /** Commits a few writes, and returns the first shard's position. */
  long write() {
    statements.singleRows();
    statements.transfer(() -> {});
    return database.session().positions().getFirst();
  }

  private long arm(String ddl) {
    Schema schema = database.refreshSchema();
    var context = new EditContext(ids::incrementAndGet, Instant.EPOCH, 0);
    SchemaChange change = SchemaEditor.apply(schema, ddl, context).change();
    long switchId = ids.incrementAndGet();
    SwitchPlan plan =
        new SwitchPlan(schema.version(), change, null)
            .with(new SwitchPlan.Overlap(switchId, Set.of()));
    askAll(new SwitchRequests.Begin(DATABASE, switchId, plan));
    var watch = new SwitchRequests.Watch(DATABASE, switchId, WATCH_MILLIS);
    for (int watches = 1;
        askAll(watch).stream().anyMatch(shard -> shard.phase() != Phase.READY);
        watches++) {
      Preconditions.checkState(watches < MOST_WATCHES, "the build did not end");
    }
    askAll(new SwitchRequests.Arm(DATABASE, switchId, ATTEMPT, 0));
    return switchId;
  }

  private void swap(long switchId) {
    Outcome outcome =
        catalog.ask(
            SwitchRequests.DECISION_SHARD,
            new SwitchRequests.Decide(DATABASE, switchId, ATTEMPT, Outcome.COMMIT));
    askAll(new SwitchRequests.Finish(DATABASE, switchId, ATTEMPT, outcome));
  }

  private <R> List<R> askAll(Request<R> request) {
    return stage.scheduler().await(catalog.callAll(request, Router.PATIENCE));
  }
}
