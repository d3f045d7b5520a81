package io.anabranch.catalog.service;

import io.anabranch.api.ApiException;
import io.anabranch.api.Messages;
import io.anabranch.api.Operation;
import io.anabranch.api.Problem;
import io.anabranch.api.Problem.Kind;
import io.anabranch.api.Role;
import io.anabranch.catalog.drive.Forecast;
import io.anabranch.catalog.drive.Leader;
import io.anabranch.catalog.drive.ProgressBoard;
import io.anabranch.catalog.drive.Shards;
import io.anabranch.catalog.state.Act;
import io.anabranch.catalog.state.Branch;
import io.anabranch.catalog.state.CatalogState;
import io.anabranch.catalog.state.CatalogTerm;
import io.anabranch.catalog.state.Draft;
import io.anabranch.catalog.state.Failure;
import io.anabranch.catalog.state.Receipt;
import io.anabranch.catalog.state.Task;
import io.anabranch.model.schema.Schema;
import io.anabranch.protocol.DatabaseId;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Checks and queues the commands that change a branch, and reports how they are going. */
final class BranchCommands {
  private static final Duration MAX_EXPIRY = Duration.ofDays(3650);
  private final Leader leader;
  private final CatalogTerm term;

  BranchCommands(Leader leader) {
    this.leader = leader;
    this.term = leader.term();
  }

  Operation create(Caller caller, String name, Messages.CreateBranch request) {
    Guards.requireName("branch name", name);
    if (name.equalsIgnoreCase(CatalogState.PRODUCTION_NAME)) {
      throw new ApiException(Kind.BAD_REQUEST, "a branch cannot be named " + name);
    }
    Long lifetime = request.expiresInSeconds();
    if (lifetime != null && (lifetime < 1 || lifetime > MAX_EXPIRY.toSeconds())) {
      throw new ApiException(
          Kind.BAD_REQUEST, "a branch expires after 1 second to " + MAX_EXPIRY.toDays() + " days");
    }
    if (request.unmasked()) {
      MaskCommands.requireUpgraded();
      Guards.requireRealValues(caller);
    }
    Instant at = request.at() == null ? null : Guards.time(request.at());
    return submit(
        caller,
        "branch.create",
        name,
        ((request.unmasked() ? "unmasked " : "") + (at == null ? "" : "at " + at)).strip(),
        draft -> {
          if (at != null && at.isAfter(draft.now().plusMillis(1))) {
            throw Guards.refused(
                "%s is in the future; the catalog's time is %s".formatted(at, draft.now()));
          }
          CatalogState state = draft.state();
          Guards.requireNoRestore(state);
          state
              .findBranch(name)
              .ifPresent(other -> {
                throw new ApiException(
                    Kind.ALREADY_EXISTS,
                    "branch "
                        + name
                        + (other.phase() == Branch.Phase.DROPPING
                            ? " is still being dropped"
                            : " already exists"));
              });
          if (state.branches().size() >= CatalogState.MAX_BRANCHES) {
            throw Guards.refused(
                "there are already " + CatalogState.MAX_BRANCHES + " branches; drop one first");
          }
          leader
              .branchRoom()
              .refusalOfBranch(state)
              .ifPresent(reason -> {
                throw Guards.refused(reason);
              });
          var branch =
              new Branch(
                  new DatabaseId(draft.nextOrder()),
                  name,
                  new Act(caller.name(), draft.now()),
                  lifetime == null ? null : draft.now().plusSeconds(lifetime),
                  Branch.Phase.SEEDING,
                  Branch.Definition.unedited(state.production().current().version()),
                  0,
                  null,
                  null,
                  null,
                  at == null ? null : new Act(caller.name(), draft.now()),
                  null,
                  request.unmasked() ? true : null,
                  null,
                  null);
          draft.put(branch);
          draft.put(
              new Task(
                  caller.taskId(),
                  branch,
                  caller.name(),
                  new Task.Create(request.paused() || at != null, at)));
        });
  }

  Operation drop(Caller caller, String name) {
    return submit(
        caller,
        "branch.drop",
        name,
        draft -> {
          Branch branch =
              draft.state().findBranch(name).orElseThrow(() -> Guards.noSuchBranch(name));
          requireOwner(caller, branch, "drop");
          Guards.requireNoMergeUnderWay(draft.state(), branch);
          draft.drop(caller.taskId(), branch, caller.name());
        });
  }

  Operation pause(Caller caller, String name) {
    return queue(
        caller,
        "branch.pause",
        name,
        new Task.Pause(),
        (_, branch) -> Guards.requireSteward(caller, branch, "pause"));
  }

  Operation resume(Caller caller, String name) {
    return queue(
        caller,
        "branch.resume",
        name,
        new Task.Resume(),
        (_, branch) -> {
          Guards.requireSteward(caller, branch, "resume");
          Guards.requireUnlocked(branch);
        });
  }

  /** Commands are refused from here on. Those that are queued already run before the lock does. */
  Operation setLock(Caller caller, String name, boolean locked) {
    String verb = locked ? "lock" : "unlock";
    return submit(
        caller,
        "branch." + verb,
        name,
        draft -> {
          Branch branch = Guards.branch(draft.state(), name);
          requireOwner(caller, branch, verb);
          if (locked) {
            Guards.requireNoMergeUnderWay(draft.state(), branch);
          } else if (branch.phase() == Branch.Phase.SEEDING && branch.isLocked()) {
            throw Guards.refused(
                "branch " + name + " is still being created; unlock it once it has been");
          } else {
            Guards.requireUnlockable(branch);
          }
          draft.put(branch.withLock(locked ? new Act(caller.name(), draft.now()) : null));
          Guards.enqueue(
              draft, new Task(caller.taskId(), branch, caller.name(), new Task.SetLock(locked)));

          draft.followMissedRewrites(branch.id());
        });
  }

  Operation reset(Caller caller, String name, Messages.Reset request) {
    List<String> tables =
        request.tables() == null ? null : request.tables().stream().distinct().toList();
    if (tables != null && tables.isEmpty()) {
      throw new ApiException(
          Kind.BAD_REQUEST, "name at least one table, or leave tables out to reset all");
    }
    return submit(
        caller,
        "branch.reset",
        name,
        tables == null ? "" : "only " + String.join(", ", tables),
        draft -> {
          Branch branch = Guards.branch(draft.state(), name);
          requireOwner(caller, branch, "reset");
          Guards.requireUnlocked(branch);
          Schema schema = draft.state().schema(branch.id());
          for (String table : tables == null ? List.<String>of() : tables) {
            if (schema.findTable(table).isEmpty()) {
              throw new ApiException(
                  Kind.NOT_FOUND, "branch %s has no table \"%s\"".formatted(name, table));
            }
          }
          Guards.enqueue(
              draft, new Task(caller.taskId(), branch, caller.name(), new Task.Reset(tables)));
        });
  }

  Operation rebase(Caller caller, String name) {
    return queue(
        caller,
        "branch.rebase",
        name,
        new Task.Rebase(),
        (state, branch) -> {
          Guards.requireSteward(caller, branch, "rebase");
          Guards.requireUnlocked(branch);
          Guards.requireNoMergeUnderWay(state, branch);
        });
  }

  /** Reports once the operation has ended, or after a short wait. */
  Operation follow(String id) {
    return view(
        term.awaitUntil(
            state -> !state.tasks().containsKey(id), Duration.ofMillis(Shards.POLL_MILLIS)),
        id);
  }

  private Operation queue(
      Caller caller,
      String action,
      String name,
      Task.Command command,
      BiConsumer<CatalogState, Branch> guard) {
    return submit(
        caller,
        action,
        name,
        draft -> {
          Branch branch = Guards.branch(draft.state(), name);
          guard.accept(draft.state(), branch);
          Guards.enqueue(draft, new Task(caller.taskId(), branch, caller.name(), command));
        });
  }

  private Operation submit(Caller caller, String action, String name, Consumer<Draft> start) {
    return submit(caller, action, name, "", start);
  }

  private Operation submit(
      Caller caller, String action, String name, String detail, Consumer<Draft> start) {
    caller.once(
        term,
        draft -> {
          start.accept(draft);
          draft.audit(caller.name(), action, name, detail);
          return 0;
        });
    return view(term.state(), caller.taskId());
  }

  Operation view(CatalogState state, String id) {
    Receipt receipt = state.receipts().get(id);
    Long mergeId = receipt == null || receipt.subject() == 0 ? null : receipt.subject();
    Task task = state.tasks().get(id);
    if (task != null) {
      ProgressBoard.Activity activity = leader.board().of(id);
      Forecast.Estimate forecast = leader.board().estimateOf(id);
      return new Operation(
          id,
          task.databaseName(),
          false,
          activity.text(),
          activity.done(),
          activity.total(),
          activity.unit(),
          null,
          mergeId,
          forecast == null ? null : forecast.slowest(),
          forecast == null ? null : forecast.secondsLeft(),
          null,
          null);
    }
    Task.Result result = state.results().get(id);
    if (result == null) {
      throw new ApiException(Kind.NOT_FOUND, "there is no recent operation " + id);
    }
    return new Operation(
        id,
        result.databaseName(),
        true,
        "ended",
        0,
        0,
        Operation.Unit.ROWS,
        result.failure() == null ? null : problem(result.databaseName(), result.failure()),
        mergeId,
        null,
        null,
        null,
        null);
  }

  /** Only a drop cancels an operation. */
  private static Problem problem(String branch, Failure failure) {
    return failure.equals(Failure.CANCELLED)
        ? new Problem(Kind.FAILED, "branch " + branch + " was dropped meanwhile")
        : failure.toProblem();
  }

  private static void requireOwner(Caller caller, Branch branch, String verb) {
    if (!caller.name().equals(branch.created().user()) && !caller.user().may(Role.ADMINISTRATOR)) {
      throw new ApiException(
          Kind.FORBIDDEN,
          "only "
              + branch.created().user()
              + " or an administrator may "
              + verb
              + " branch "
              + branch.name());
    }
  }
}
