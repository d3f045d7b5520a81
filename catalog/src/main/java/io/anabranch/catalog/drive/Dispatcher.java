package io.anabranch.catalog.drive;

import io.anabranch.api.Problem;
import io.anabranch.base.SqlState;
import io.anabranch.catalog.state.CatalogState;
import io.anabranch.catalog.state.CatalogTerm;
import io.anabranch.catalog.state.Failure;
import io.anabranch.catalog.state.Task;
import io.anabranch.net.CallException;
import io.anabranch.net.Done;
import io.anabranch.protocol.DatabaseId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives a worker to the first task of each branch and to every task of production, and drops
 * branches that have expired.
 */
public final class Dispatcher {
  private static final Logger LOG = LoggerFactory.getLogger(Dispatcher.class);
  private static final Duration RETRY_PAUSE = Duration.ofMillis(250);
  private static final Duration BUG_PAUSE = Duration.ofSeconds(2);

  /**
   * One merge can call for a rebase of every branch. Each takes a few steps of every branch shard's
   * loop, and queries would wait behind all that were sent at once.
   */
  private static final int MOST_UNASKED_REBASES = 4;

  private final Leader leader;
  private final CatalogTerm term;
  private final CutGuard guard;
  private final CutMaker cuts;
  private final Expiry expiry;
  private final WindowExpiry windows;
  private final StalenessCheck staleness;
  private final long headStartRows;

  private final Set<String> started = new HashSet<>();

  /** The tasks that earlier leaders left unfinished. */
  private Set<String> inherited = Set.of();

  public Dispatcher(Leader leader, StalenessCheck staleness, long headStartRows) {
    this.headStartRows = headStartRows;
    this.staleness = staleness;
    this.leader = leader;
    this.term = leader.term();
    this.guard = new CutGuard(leader);
    this.cuts = new CutMaker(leader, guard);
    this.expiry = new Expiry(leader);
    this.windows = new WindowExpiry(leader);
  }

  /** Runs until the term ends. */
  public void run() {
    inherited = Set.copyOf(term.state().tasks().keySet());
    while (term.isActive()) {
      CatalogState state = term.awaitUntil(next -> !due(next).isEmpty(), AgeCounter.PERIOD);
      started.retainAll(state.tasks().keySet());
      for (Task task : due(state)) {
        started.add(task.id());
        leader.scheduler().spawnVital("catalog-task", () -> work(task));
      }
      expiry.check();
      // A finish would fail, and on its way end the switch of a shard that is catching up.
      if (!staleness.productionIsOlder()) {
        windows.check();
        term.update(draft -> HeadStarts.startDue(draft, headStartRows));
      }
    }
  }

  private List<Task> due(CatalogState state) {
    long rebases =
        state.tasks().values().stream()
            .filter(task -> started.contains(task.id()) && task.command() instanceof Task.Follow)
            .count();
    List<Task> due = new ArrayList<>();
    for (Task task : state.tasks().values()) {
      if (!started.contains(task.id())
          && state.hasWorker(task)
          && (!canWait(state, task) || rebases++ < MOST_UNASKED_REBASES)) {
        due.add(task);
      }
    }
    return due;
  }

  /**
   * An unasked rebase waits its turn, unless it has begun or somebody's command waits behind it.
   */
  private static boolean canWait(CatalogState state, Task task) {
    return task.command() instanceof Task.Follow
        && state.findSwitch(task).isEmpty()
        && state.queue(task.database()).stream()
            .allMatch(next -> next.command() instanceof Task.Follow);
  }

  /** Runs a task again and again from its durable state, until it has ended or the term has. */
  private Done work(Task task) {
    boolean counted = !inherited.contains(task.id());
    while (term.isActive()) {
      try {
        if (!term.state().tasks().containsKey(task.id())) {
          break;
        }
        if (!counted) {
          PlanningStarts.count(term, task);
          counted = true;
          continue;
        }
        if (!task.database().equals(DatabaseId.PRODUCTION)) {
          staleness.requireBranchClusterHeard();
        }
        runOnce(task);
      } catch (CallException unreachable) {
        leader.board().explain(task, "retrying: " + unreachable.getMessage());
        leader.scheduler().sleep(RETRY_PAUSE);
      } catch (RuntimeException | StackOverflowError unexpected) {
        if (!term.isActive()) {
          // A successor may have finished the task, and dropped what it worked on.
          break;
        }
        LOG.error(
            "task {} on {} failed, and will be tried again",
            task.id(),
            task.databaseName(),
            unexpected);
        leader.board().explain(task, "retrying: " + unexpected);
        leader.scheduler().sleep(BUG_PAUSE);
      }
    }
    leader.board().clear(task);
    return Done.DONE;
  }

  /** A revert that is repeated goes by the catalog's record, which production may have lost. */
  private void requireRecordsHold(Task task) {
    if (task.command() instanceof Task.RevertMerge
        && staleness.productionIsOlder()
        && term.state().findSwitch(task).isEmpty()) {
      staleness
          .lookAgain()
          .ifPresent(problem -> {
            throw new Stopped(Failure.refused(problem));
          });
    }
  }

  private void runOnce(Task task) {
    try {
      switch (task.command()) {
        case Task.Create create -> new BranchDriver(leader, cuts, task).create(create, guard);
        case Task.Pause _ -> new BranchDriver(leader, cuts, task).pause();
        case Task.PauseBriefly _ -> new BranchDriver(leader, cuts, task).pauseBriefly();
        case Task.Resume _ -> new BranchDriver(leader, cuts, task).resume(guard);
        case Task.SetLock(boolean locked) -> new BranchDriver(leader, cuts, task).setLock(locked);
        case Task.Reset reset -> new SchemaDriver(leader, guard, task).reset(reset.tables());
        case Task.Remask remask -> new MaskDriver(leader, task, remask).run(guard);
        case Task.Drop _ -> new BranchDriver(leader, cuts, task).drop();
        case Task.RunDdl ddl -> new SchemaDriver(leader, guard, task).ddl(ddl);
        case Task.Rebase _ -> new SchemaDriver(leader, guard, task).rebase();
        case Task.Relist _ -> term.update(draft -> draft.end(task.done()));
        case Task.Follow _ -> new SchemaDriver(leader, guard, task).follow();
        case Task.Adopt adopt -> new SchemaDriver(leader, guard, task).adopt(adopt);
        case Task.BuildAhead ahead ->
            new HeadStartDriver(leader, guard, task, ahead.mergeId()).run();
        case Task.CloseWindow close -> {
          requireRecordsHold(task);
          new RevertDriver(leader, guard, task, close).run();
        }
        case Task.RunMerge(long mergeId) -> new MergeDriver(leader, guard, task, mergeId).run();
      }
    } catch (Stopped stopped) {
      term.update(draft -> draft.fail(task, stopped.failure()));
    } catch (CallException unreachable) {
      throw unreachable;
    } catch (RuntimeException unexpected) {
      if (!(task.command() instanceof Task.SwitchCommand)
          || term.state().findSwitch(task).isPresent()) {
        throw unexpected;
      }
      // No shard has heard of it, so it need not hold up its queue.
      LOG.error("task {} on {} could not be planned", task.id(), task.databaseName(), unexpected);
      var failure =
          new Failure(
              Problem.Kind.FAILED,
              SqlState.INTERNAL_ERROR,
              "internal error; see the catalog leader's log");
      term.update(draft -> draft.fail(task, failure));
    }
  }
}
