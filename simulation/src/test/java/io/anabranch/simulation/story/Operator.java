package io.anabranch.simulation.story;

import io.anabranch.api.ApiException;
import io.anabranch.api.BranchState;
import io.anabranch.api.BranchStatus;
import io.anabranch.api.Endpoint;
import io.anabranch.api.Json;
import io.anabranch.api.MergeStatus;
import io.anabranch.api.Messages;
import io.anabranch.api.Misfits;
import io.anabranch.api.Operation;
import io.anabranch.api.Problem;
import io.anabranch.api.Verification;
import io.anabranch.simulation.World;
import io.anabranch.simulation.cluster.Client;
import io.anabranch.simulation.story.model.Action;
import io.anabranch.simulation.story.model.Answer;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;

/** Gives the story's commands through the API, and waits as the command line would. */
final class Operator {
  private final World world;
  private final Client client;

  Operator(World world, Client client) {
    this.world = world;
    this.client = client;
  }

  Reply give(Action.Command command) {
    String name = command.branch();
    try {
      return switch (command.verb()) {
        case CREATE -> finish(call(Endpoint.CREATE, name));
        case DROP -> finish(call(Endpoint.DROP, name));
        case PAUSE -> finish(call(Endpoint.PAUSE, name));
        case RESUME -> finish(call(Endpoint.RESUME, name));
        case RESET ->
            finish(
                call(
                    Endpoint.RESET,
                    name,
                    command.tables().isEmpty() ? Map.of() : Map.of("tables", command.tables())));
        case REBASE -> finish(call(Endpoint.REBASE, name));
        case SETTLE -> settle(name);
        case MISFITS -> {
          Misfits misfits = call(Endpoint.MISFITS, name);
          yield new Reply(
              new Answer.Status(misfits.total() > 0 ? "some" : "none"),
              misfits.misfits().toString());
        }
        case VERIFY -> verify(name);
        case MERGE, MERGE_POSTPONED -> {
          call(Endpoint.MERGE_REQUEST, name, Map.of("without_rows", true, "repeat", true));
          call(Endpoint.MERGE_APPROVE, name);
          yield apply(name, command.verb() == Action.Verb.MERGE_POSTPONED);
        }
        case REQUEST -> {
          call(Endpoint.MERGE_REQUEST, name, Map.of("repeat", true));
          yield cancel(name);
        }
        case APPLY -> apply(name, false);
        case CANCEL -> cancel(name);
        case REVERT -> finish(call(Endpoint.MERGE_REVERT, name));
        case REVERT_DISCARDING ->
            finish(call(Endpoint.MERGE_REVERT, name, Map.of("discard_new_data", true)));
        case FINISH -> finish(call(Endpoint.MERGE_FINISH, name));
      };
    } catch (ApiException e) {
      return refusal(e);
    }
  }

  Reply create(Action.CreateAt create) {
    try {
      return finish(call(Endpoint.CREATE, create.branch(), Map.of("at", create.time().toString())));
    } catch (ApiException e) {
      return refusal(e);
    }
  }

  private static Reply refusal(ApiException e) {
    Problem.Kind kind = e.problem().kind();
    return new Reply(
        kind == Problem.Kind.REFUSED ? Answer.Plain.REFUSED : new Answer.Failed(kind.name()),
        e.getMessage());
  }

  private <R> R call(Endpoint<?, R> endpoint, String name) {
    return call(endpoint, name, Map.of());
  }

  private <Q, R> R call(Endpoint<Q, R> endpoint, String name, Map<String, ?> body) {
    return client.call(endpoint, name, Json.readRequest(endpoint.request(), Json.write(body)));
  }

  void awaitFeed(String branch) {
    Messages.Waited first = call(Endpoint.WAIT, branch);
    if (!first.reached()) {
      client.callUntil(
          Endpoint.WAIT, branch, new Messages.WaitFor(first.positions()), Messages.Waited::reached);
    }
  }

  boolean isMoving() {
    return !call(Endpoint.MOVES, "").moves().isEmpty();
  }

  List<Long> productionsPositions() {
    return client.positions();
  }

  List<Long> positions(String branch) {
    return call(Endpoint.BRANCH, branch).shards().stream()
        .map(BranchStatus.Shard::appliedPosition)
        .toList();
  }

  Reply settle(String branch) {
    String refusal = "";
    try {
      awaitFeed(branch);
    } catch (ApiException e) {
      refusal = e.getMessage();
    }
    BranchState state = call(Endpoint.BRANCH, branch).state();
    world.check(refusal.isEmpty() || state != BranchState.LIVE, "a live branch is fed", refusal);
    return status(state, refusal);
  }

  private Reply verify(String branch) {
    Verification result =
        client.callUntil(Endpoint.VERIFY, branch, Messages.Empty.EMPTY, Verification::finished);
    return result.equal()
        ? new Reply(Answer.Plain.DONE)
        : new Reply(new Answer.Status("different"), result.toString());
  }

  private Reply finish(Operation operation) {
    client.finish(operation);
    return new Reply(Answer.Plain.DONE);
  }

  private Reply apply(String branch, boolean postponed) {
    call(Endpoint.MERGE_APPLY, branch, Map.of("postpone_swap", postponed));
    return awaitMerge(branch);
  }

  private Reply cancel(String branch) {
    call(Endpoint.MERGE_CANCEL, branch);
    return awaitMerge(branch);
  }

  private Reply awaitMerge(String branch) {
    MergeStatus merge =
        client.callUntil(Endpoint.MERGE_WAIT, branch, Messages.Empty.EMPTY, MergeStatus::settled);
    String problem = Objects.toString(merge.problem(), "");
    return merge.state() == MergeStatus.State.REFUSED
        ? new Reply(Answer.Plain.REFUSED, problem)
        : status(merge.state(), problem);
  }

  private static Reply status(Enum<?> state, String words) {
    return new Reply(new Answer.Status(state.name().toLowerCase(Locale.ROOT)), words);
  }
}
