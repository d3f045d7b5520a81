package io.anabranch.catalog.drive;

import com.google.common.base.Ascii;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlNotice;
import io.anabranch.base.SqlState;
import io.anabranch.catalog.state.Branch;
import io.anabranch.catalog.state.Bystander;
import io.anabranch.catalog.state.CatalogState;
import io.anabranch.catalog.state.Draft;
import io.anabranch.catalog.state.Failure;
import io.anabranch.catalog.state.Merge;
import io.anabranch.catalog.state.Switch;
import io.anabranch.catalog.state.SwitchReport;
import io.anabranch.catalog.state.Task;
import io.anabranch.catalog.state.Term;
import io.anabranch.merge.MergeResult;
import io.anabranch.model.change.SchemaChange;
import io.anabranch.model.change.TableChange;
import io.anabranch.model.schema.Table;
import io.anabranch.model.schema.TableId;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.protocol.Misfit;
import io.anabranch.protocol.OwnWriteRequests.Summarize;
import io.anabranch.protocol.OwnWriteRequests.Summary;
import io.anabranch.protocol.SwitchPlan;
import io.anabranch.protocol.SwitchRequests;
import io.anabranch.sql.edit.EditContext;
import io.anabranch.sql.edit.SchemaEditor;
import io.anabranch.sql.parse.Parser;
import io.anabranch.sql.syntax.Ddl;
import io.anabranch.sql.syntax.Parsed;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Plans and runs the switches that fail on a misfit: DDL, rebase, reset, and a merged branch's
 * adoption.
 */
final class SchemaDriver implements SwitchDriver.Owner {

  private static final int AUDITED_CHARACTERS = 2_000;

  /** A dead gateway holds its database's other schema changes up for this long. */
  private static final Duration RIDER_PATIENCE = Duration.ofSeconds(10);

  private final Leader leader;
  private final Term term;
  private final SwitchDriver driver;
  private final Task task;
  private final DatabaseId database;

  SchemaDriver(Leader leader, CutGuard cuts, Task task) {
    this.leader = leader;
    this.term = leader.term();
    this.driver = new SwitchDriver(leader, cuts, task);
    this.task = task;
    this.database = task.database();
  }

  void ddl(Task.RunDdl ddl) {
    run(() -> {
      SchemaEditor.Result result = edit(ddl);
      if (result.change().isEmpty()) {
        term.update(draft ->
            draft.end(task.done(draft.state().schema(database).version(), result.notices())));
      } else if (database.equals(DatabaseId.PRODUCTION)) {
        plan(result.change(), null, emptyTables(result.change()), result.notices());
      } else {
        Branch.Definition now = term.state().branch(database).definition();
        SchemaChange edits = now.edits().then(result.change());
        refuseNewCounters(edits);
        plan(
            SwitchPlan.edit(
                now.version(), result.change(), new SwitchPlan.Anchor(now.baseVersion(), edits)),
            result.notices());
      }
    });
  }

  void rebase() {
    run(() -> term.update(this::planRebase));
  }

  void follow() {
    run(() -> {
      Map<String, Long> ownRows =
          Summary.rowsByTable(leader.branches().askAll(new Summarize(database)));
      term.update(draft -> {
        var bystander = new Bystander(draft.state(), draft.state().branch(database));
        if (!bystander.rewritten().isEmpty() && bystander.mayBeRebased(ownRows)) {
          planRebase(draft);
        } else {
          draft.end(task.done());
        }
      });
    });
  }

  private void planRebase(Draft draft) {
    CatalogState state = draft.state();
    Branch branch = state.branch(database);
    long version = state.production().current().version();
    if (branch.definition().baseVersion() == version) {
      draft.end(task.done());
      return;
    }
    MergeResult diff = state.diff(branch);
    if (!diff.isClean()) {
      throw new Stopped(Refusals.conflict(branch.name(), diff));
    }
    var anchor = new SwitchPlan.Anchor(version, diff.forProduction());
    var plan = new SwitchPlan(branch.definition().version(), diff.forBranch(), anchor);
    draft.put(new Switch(draft.nextNumber(), database, plan, List.of()));
  }

  void reset() {
    run(() -> {
      Branch.Definition now = term.state().branch(database).definition();
      plan(
          SwitchPlan.reset(now.version(), new SwitchPlan.Anchor(now.baseVersion(), now.edits())),
          List.of());
    });
  }

  void adopt(Task.Adopt merged) {
    run(() -> {
      CatalogState state = term.state();
      // A merge that began before an upgrade may end with a diff that is now taken for a conflict.
      if (!Set.copyOf(merged.change().applyTo(state.schema(database)).tables())
          .equals(Set.copyOf(state.production().at(merged.productionVersion()).tables()))) {
        throw new Stopped(
            Failure.refused("its edits cannot be brought to production's schema; create it anew"));
      }
      plan(
          merged.change(),
          new SwitchPlan.Anchor(merged.productionVersion(), SchemaChange.NONE),
          null,
          List.of());
    });
  }

  /** Plans the switch, unless an earlier run did, and drives it if there is anything to change. */
  private void run(Runnable planner) {
    if (!term.state().switches().containsKey(database)) {
      leader.checkCancelled(task);
      try {
        planner.run();
      } catch (SqlException invalid) {
        throw new Stopped(Failure.of(invalid));
      }
    }
    if (term.state().switches().containsKey(database)) {
      driver.run(this);
    }
  }

  private SchemaEditor.Result edit(Task.RunDdl ddl) {
    List<List<Parsed>> parsed = ddl.statements().stream().map(Parser::parse).toList();
    long seed = leader.scheduler().random().nextLong();
    return term.decide(draft -> {
      var editor =
          new SchemaEditor(
              draft.state().schema(database),
              new EditContext(draft::nextNumber, draft.now(), seed));
      var notices = new ArrayList<SqlNotice>();
      for (int i = 0; i < parsed.size(); i++) {
        for (Parsed statement : parsed.get(i)) {
          notices.addAll(editor.run(asDdl(statement), ddl.timeZoneOf(i)));
        }
      }
      return new SchemaEditor.Result(editor.change(), notices);
    });
  }

  private static Ddl asDdl(Parsed parsed) {
    if (parsed.statement() instanceof Ddl ddl) {
      return ddl;
    }
    throw new SqlException(SqlState.PROTOCOL_VIOLATION, "a schema change may hold only DDL");
  }

  /** A branch computes each row from production's alone, so it cannot number them. */
  private static void refuseNewCounters(SchemaChange edits) {
    for (TableChange table : edits.tables()) {
      if (table instanceof TableChange.Altered altered
          && altered.after().columns().stream()
              .anyMatch(column ->
                  column.identity() != null
                      && altered.before().findColumn(column.id()).isEmpty())) {
        throw new SqlException(
            SqlState.FEATURE_NOT_SUPPORTED,
            "adding a serial or identity column to a table of production is not supported on a branch",
            null,
            "While the table is empty, add it on production directly.");
      }
    }
  }

  /**
   * Returns the tables that the change needs empty. The shards see to that until they swap, and
   * this look only saves building a shadow in vain.
   */
  private Set<TableId> emptyTables(SchemaChange change) {
    Set<TableId> existing =
        change.tables().stream()
            .filter(table -> !(table instanceof TableChange.Created))
            .map(TableChange::id)
            .collect(Collectors.toSet());
    if (existing.isEmpty()) {
      return existing;
    }
    for (SwitchRequests.Sizes sizes :
        leader.production().askAll(new SwitchRequests.Measure(database))) {
      for (SwitchRequests.TableSize size : sizes.tables()) {
        if (size.rows() > 0 && existing.contains(size.table())) {
          throw new Stopped(
              Refusals.notEmpty(term.state().production().current().table(size.table()).name()));
        }
      }
    }
    return existing;
  }

  private void plan(
      SchemaChange change,
      SwitchPlan.@Nullable Anchor anchor,
      @Nullable Set<TableId> mustBeEmpty,
      List<SqlNotice> notices) {
    plan(
        new SwitchPlan(
            term.state().schema(database).version(), change, anchor, mustBeEmpty, null, null, true),
        notices);
  }

  private void plan(SwitchPlan plan, List<SqlNotice> notices) {
    term.update(draft -> draft.put(new Switch(draft.nextNumber(), database, plan, notices)));
  }

  @Override
  public boolean clearToSwap(Supplier<SwitchDriver.Built> build) {
    SwitchDriver.Built built = build.get();
    if (built.misfitCount() > 0) {
      throw new Stopped(
          database.equals(DatabaseId.PRODUCTION)
              ? Refusals.notEmpty(firstMisfit(built).table())
              : Refusals.rowsDoNotFit(built));
    }
    if (task.command() instanceof Task.RunDdl ddl && Boolean.TRUE.equals(ddl.rides())) {
      awaitRider();
    }
    return true;
  }

  private static Misfit firstMisfit(SwitchDriver.Built built) {
    return built.misfits().stream()
        .flatMap(listing -> listing.first().stream())
        .findFirst()
        .orElseThrow();
  }

  /**
   * Asks the gateway to prepare its transaction's rows, only now so that a long build locks none.
   */
  private void awaitRider() {
    if (term.state().switchOf(database).rider() == null) {
      term.update(draft -> draft.put(draft.state().switchOf(database).with(Switch.Rider.AWAITED)));
    }
    Predicate<CatalogState> prepared =
        state -> state.switchOf(database).rider() == Switch.Rider.PREPARED;
    CatalogState reached =
        term.awaitUntil(prepared.or(state -> state.isCancelled(task)), RIDER_PATIENCE);
    leader.checkCancelled(task);
    if (!prepared.test(reached)) {
      throw new Stopped(SwitchDriver.RIDER_LOST);
    }
  }

  @Override
  public void swapped(Draft draft, Switch change, SwitchReport report) {
    SwitchPlan.Anchor anchor = change.plan().anchor();
    if (anchor == null) {
      draft.changeProduction(change.plan().change());
    } else if (task.command() instanceof Task.RunDdl) {
      recordEdit(draft, anchor);
    } else {
      Branch branch = draft.state().branch(database);
      if (task.command() instanceof Task.Follow) {
        branch = noteFollowed(draft, branch);
      }
      draft.put(branch.with(branch.definition().rebased(anchor)));
    }
    if (task.command() instanceof Task.RunDdl ddl) {
      draft.audit(
          task.user(),
          "ddl",
          task.databaseName(),
          Ascii.truncate(String.join(";\n", ddl.statements()), AUDITED_CHARACTERS, "..."));
    }
    draft.end(task.done(change.plan().fromVersion() + 1, change.notices()));
  }

  private Branch noteFollowed(Draft draft, Branch branch) {
    List<String> tables =
        new Bystander(draft.state(), branch).rewritten().stream().map(Table::name).toList();
    draft.audit(
        task.user(),
        "branch.rebase",
        branch.name(),
        "production rewrote " + String.join(", ", tables));
    return branch.with(new Branch.Rebased(draft.now(), tables));
  }

  private void recordEdit(Draft draft, SwitchPlan.Anchor anchor) {
    Branch branch = draft.state().branch(database);

    draft.put(branch.with(branch.definition().edited(anchor.edits(), task.user())));
    var voided =
        Failure.refused(
            "the branch was edited after this merge was requested, which voids any approval; request it again");
    draft
        .state()
        .latestMerge(database)
        .filter(Merge::isOpen)
        .ifPresent(merge -> draft.put(merge.stopped(voided, draft.now())));
  }
}
