package io.anabranch.catalog.service;

import io.anabranch.api.ApiException;
import io.anabranch.api.Role;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.catalog.drive.Leader;
import io.anabranch.catalog.drive.ProgressBoard;
import io.anabranch.catalog.history.BranchSeeds;
import io.anabranch.catalog.state.Branch;
import io.anabranch.catalog.state.CatalogState;
import io.anabranch.catalog.state.CatalogTerm;
import io.anabranch.catalog.state.Draft;
import io.anabranch.catalog.state.Failure;
import io.anabranch.catalog.state.Switch;
import io.anabranch.catalog.state.Task;
import io.anabranch.catalog.state.User;
import io.anabranch.model.expr.Environment;
import io.anabranch.net.CallException;
import io.anabranch.net.Done;
import io.anabranch.net.NodeKind;
import io.anabranch.net.Peer;
import io.anabranch.protocol.BranchRequests;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.protocol.control.DdlRequests;
import io.anabranch.protocol.control.DdlRequests.Boarding;
import io.anabranch.protocol.control.DdlRequests.CancelDdl;
import io.anabranch.protocol.control.DdlRequests.DdlProgress;
import io.anabranch.protocol.control.DdlRequests.PauseBriefly;
import io.anabranch.protocol.control.DdlRequests.RiderPrepared;
import io.anabranch.protocol.control.DdlRequests.RunDdl;
import io.anabranch.protocol.control.DdlRequests.Statement;
import io.anabranch.protocol.control.SeedRowRequests;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;

/** Takes schema changes from gateways. */
public final class DdlService {
  private static final long MAX_CHARACTERS = 4 << 20;
  private static final int MAX_WAIT_MILLIS = 10_000;

  private final Leader leader;
  private final CatalogTerm term;

  public DdlService(Leader leader) {
    this.leader = leader;
    this.term = leader.term();
  }

  public DdlProgress run(Peer gateway, RunDdl request) {
    String id = taskId(gateway, request.database(), request.id());
    term.confirm();
    term.update(draft -> {
      if (!draft.state().knowsTask(id)) {
        submit(draft, id, request);
      }
    });
    Duration wait = Duration.ofMillis(Math.clamp(request.waitMillis(), 0, MAX_WAIT_MILLIS));
    term.awaitUntil(
        state -> !state.tasks().containsKey(id) || awaitingRider(state, id).isPresent(), wait);
    if (canNeverSwap(term.state(), id)) {
      throw Failure.CANCELLED.toSqlException();
    }
    Task.Result result = term.state().results().get(id);
    if (result == null) {
      ProgressBoard.Activity activity = leader.board().of(id);
      return new DdlProgress(
          false,
          activity.done(),
          activity.total(),
          0,
          List.of(),
          awaitingRider(term.state(), id)
              .map(change -> new Boarding(change.id(), change.plan().change()))
              .orElse(null));
    }
    if (result.failure() != null) {
      throw result.failure().toSqlException();
    }
    return new DdlProgress(true, 0, 0, result.schemaVersion(), result.notices(), null);
  }

  public SeedRowRequests.Ground ground(SeedRowRequests.ReadGround request) {
    CatalogState state = settled(request.branch());
    return BranchSeeds.of(state, branch(state, request.branch())).ground();
  }

  public SeedRowRequests.Masked masked(SeedRowRequests.ReadMasked request) {
    CatalogState state = settled(request.branch());
    Branch branch = branch(state, request.branch());
    Branch.Definition definition = branch.definition();
    return new SeedRowRequests.Masked(
        state.isMasked(branch.id())
            ? state
                .masks()
                .hiddenAfter(state.production().at(definition.baseVersion()), definition.edits())
            : Set.of());
  }

  /** A client may have seen a swap on the shards that the catalog has yet to record. */
  private CatalogState settled(DatabaseId branch) {
    term.confirm();
    return term.awaitUntil(now -> now.attempting(branch).isEmpty(), Duration.ofSeconds(2));
  }

  public boolean pauseBriefly(Peer gateway, PauseBriefly request) {
    String id = taskId(gateway, request.database(), request.id());
    term.confirm();
    term.update(draft -> {
      if (!draft.state().knowsTask(id)) {
        Branch branch = branch(draft.state(), request.database());
        enqueue(draft, () -> new Task(id, branch, request.user(), new Task.PauseBriefly()));
        draft.audit(request.user(), "branch.pause", branch.name(), "for the start of a dump");
      }
    });
    Task.Result result = term.state().results().get(id);
    if (result != null && result.failure() != null) {
      throw result.failure().toSqlException();
    }
    return result != null;
  }

  public Done riderPrepared(Peer gateway, RiderPrepared request) {
    String id = taskId(gateway, request.database(), request.id());
    term.update(draft ->
        awaitingRider(draft.state(), id)
            .ifPresent(change ->
                draft.put(
                    Objects.requireNonNull(draft.state().tasks().get(id)),
                    change.with(Switch.Rider.PREPARED))));
    return Done.DONE;
  }

  /** A cancel that overtakes its change is remembered, so that the change never starts. */
  public Done cancel(Peer gateway, CancelDdl request) {
    String id = taskId(gateway, request.database(), request.id());
    term.update(draft -> {
      Task task = draft.state().tasks().get(id);
      if (task != null) {
        draft.cancel(task);
      } else if (!draft.state().knowsTask(id)) {
        draft.end(new Task.Result(id, "", 0, List.of(), Failure.CANCELLED));
      }
    });
    return Done.DONE;
  }

  private static String taskId(Peer gateway, DatabaseId database, String id) {
    if (database.equals(DatabaseId.PRODUCTION) != (gateway.kind() == NodeKind.PRODUCTION_GATEWAY)) {
      throw new CallException.Refused("a gateway may change only its own cluster's schemas");
    }
    return "ddl:" + database.value() + ":" + id;
  }

  private static void submit(Draft draft, String id, RunDdl request) {
    List<String> texts = request.statements().stream().map(Statement::text).toList();
    List<String> zones = request.statements().stream().map(Statement::timeZone).toList();
    if (texts.stream().mapToLong(String::length).sum() > MAX_CHARACTERS) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "one schema change may hold at most " + MAX_CHARACTERS + " characters of DDL");
    }
    boolean loading =
        !texts.isEmpty() && request.statements().stream().allMatch(Statement::loading);
    if (request.seeds() != null && request.database().equals(DatabaseId.PRODUCTION)) {
      throw new SqlException(SqlState.PROTOCOL_VIOLATION, "only a branch has seed rows");
    }
    User user = draft.state().users().get(request.user());
    if (loading && (user == null || !user.may(Role.ADMINISTRATOR))) {
      throw DdlRequests.mayNotLoad();
    }
    enqueue(
        draft,
        () ->
            new Task(
                id,
                request.database(),
                editableName(draft.state(), request.database()),
                request.user(),
                new Task.RunDdl(
                    texts,
                    Environment.DEFAULT.timeZone(),
                    zones,
                    request.rides(),
                    request.statements().stream().map(Statement::placement).toList(),
                    request.statements().stream().anyMatch(Statement::migration),
                    loading,
                    request.statements().stream().map(Statement::isoIntervals).toList(),
                    request.seeds()),
                false));
  }

  private static void enqueue(Draft draft, Supplier<Task> task) {
    try {
      Guards.enqueue(draft, task.get());
    } catch (ApiException refusal) {
      throw new SqlException(SqlState.OBJECT_IN_USE, refusal.problem().message());
    }
  }

  private static String editableName(CatalogState state, DatabaseId database) {
    if (database.equals(DatabaseId.PRODUCTION)) {
      return CatalogState.PRODUCTION_NAME;
    }
    Branch branch = branch(state, database);
    if (branch.isLocked()) {
      throw BranchRequests.Lock.refusal(branch.name(), branch.missing() != null);
    }
    Guards.requireNoMergeUnderWay(state, branch);
    return branch.name();
  }

  private static Branch branch(CatalogState state, DatabaseId database) {
    Branch branch = state.branches().get(database);
    if (branch == null || branch.phase() == Branch.Phase.DROPPING) {
      throw new SqlException(SqlState.INVALID_CATALOG_NAME, "this branch has been dropped");
    }
    return branch;
  }

  /** A cancelled task lives on until every shard has heard, but any later attempt of it aborts. */
  private static boolean canNeverSwap(CatalogState state, String id) {
    Task task = state.tasks().get(id);
    return task != null
        && task.cancelled()
        && state.findSwitch(task).filter(change -> change.openAttempt() != 0).isEmpty();
  }

  /** Returns the task's switch, if that waits for the rows of its transaction. */
  private static Optional<Switch> awaitingRider(CatalogState state, String id) {
    return Optional.ofNullable(state.tasks().get(id))
        .filter(task -> !task.cancelled())
        .flatMap(state::findSwitch)
        .filter(change -> change.rider() == Switch.Rider.AWAITED && change.failure() == null);
  }
}
