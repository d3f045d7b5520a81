package io.anabranch.catalog.service;

import io.anabranch.api.ApiException;
import io.anabranch.api.MergeStatus;
import io.anabranch.api.MergeStatus.State;
import io.anabranch.api.Problem.Kind;
import io.anabranch.api.Role;
import io.anabranch.catalog.drive.Leader;
import io.anabranch.catalog.drive.MergePlanner;
import io.anabranch.catalog.drive.Stopped;
import io.anabranch.catalog.state.Act;
import io.anabranch.catalog.state.Branch;
import io.anabranch.catalog.state.CatalogState;
import io.anabranch.catalog.state.Draft;
import io.anabranch.catalog.state.Failure;
import io.anabranch.catalog.state.Merge;
import io.anabranch.catalog.state.Switch;
import io.anabranch.catalog.state.Task;
import io.anabranch.catalog.state.Term;
import io.anabranch.protocol.DatabaseId;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Opens, approves, applies and cancels merges. Repeating any of these has no second effect. */
final class MergeCommands {
  private final Leader leader;
  private final Term term;

  MergeCommands(Leader leader) {
    this.leader = leader;
    this.term = leader.term();
  }

  void request(Caller caller, String name) {
    CatalogState state = awaitAdoption(name);
    Branch branch = Guards.startedBranch(state, name);
    if (state.latestMerge(branch.id()).filter(Merge::isUnderWay).isPresent()) {
      return;
    }
    Switch change = state.switches().get(branch.id());
    if (change != null && change.openAttempt() != 0) {
      // Its shards may show the new schema already, and the diff would lack it.
      throw new ApiException(Kind.UNAVAILABLE, "branch " + name + " is switching its schema");
    }
    try {
      open(caller, branch, MergePlanner.plan(leader, state, branch).proposal(), null);
    } catch (Stopped refusal) {
      open(
          caller,
          branch,
          new Merge.Proposal(List.of(), List.of(), new MergeStatus.Estimate(List.of(), 0, 0, 0)),
          refusal.failure());
      throw refusal;
    }
  }

  /** Until a merged branch has taken production's schema, its edits look unmerged. */
  private CatalogState awaitAdoption(String name) {
    Predicate<CatalogState> adopted =
        state ->
            state
                .latestMerge(Guards.branch(state, name).id())
                .filter(merge -> state.tasks().containsKey(merge.adoptionId()))
                .isEmpty();
    CatalogState state = term.awaitUntil(adopted, Duration.ofSeconds(1));
    if (!adopted.test(state)) {
      throw Guards.refused(
          "branch "
              + name
              + " is still taking in its last merge; run: anabranch merge wait "
              + name);
    }
    return state;
  }

  /** Opens a merge. One that is open already is of the same revision, and keeps its approval. */
  private void open(
      Caller caller, Branch planned, Merge.Proposal proposal, @Nullable Failure refusal) {
    term.update(draft -> {
      Branch branch = Guards.branch(draft.state(), planned.name());
      if (!branch.id().equals(planned.id()) || !branch.definition().equals(planned.definition())) {
        throw new ApiException(
            Kind.UNAVAILABLE, "branch " + branch.name() + " changed during the request");
      }
      Merge merge =
          draft
              .state()
              .latestMerge(branch.id())
              .filter(Merge::isOpen)
              .orElseGet(() -> {
                draft.audit(
                    caller.name(),
                    "merge.request",
                    branch.name(),
                    "revision " + branch.definition().revision());
                return new Merge(
                    draft.nextNumber(),
                    branch.id(),
                    branch.name(),
                    branch.definition().revision(),
                    proposal,
                    new Merge.Signatures(new Act(caller.name(), draft.now()), null, null),
                    Merge.Standing.REQUESTED);
              });
      if (!merge.isUnderWay()) {
        draft.put(refusal == null ? merge.with(proposal) : merge.stopped(refusal, draft.now()));
      }
    });
  }

  void approve(Caller caller, String name, @Nullable Long revision) {
    term.update(draft -> {
      Branch branch = Guards.branch(draft.state(), name);
      Merge merge = openMerge(draft.state(), branch);
      if (revision != null && revision != merge.revision()) {
        throw Guards.refused(
            "branch " + name + " has been edited since the diff that you saw; review it again");
      }
      if (isAuthor(caller.name(), branch, merge) && !caller.user().may(Role.ADMINISTRATOR)) {
        throw new ApiException(
            Kind.FORBIDDEN,
            "you cannot approve this merge, since you created, edited or requested it");
      }
      if (merge.state() == State.REQUESTED) {
        draft.put(merge.approved(new Act(caller.name(), draft.now())));
        draft.audit(caller.name(), "merge.approve", name, "revision " + merge.revision());
      }
    });
  }

  private static boolean isAuthor(String user, Branch branch, Merge merge) {
    return user.equals(merge.signatures().requested().user())
        || user.equals(branch.created().user())
        || branch.definition().editors().contains(user);
  }

  void apply(Caller caller, String name, boolean postponeSwap) {
    term.update(draft -> {
      Branch branch = Guards.branch(draft.state(), name);
      if (isMerged(draft.state(), branch)) {
        return;
      }
      Merge merge = openMerge(draft.state(), branch);
      if (merge.state() == State.REQUESTED) {
        throw Guards.refused(
            "the merge of "
                + name
                + " is not approved; an approver must run: anabranch merge approve "
                + name);
      }
      if (merge.isUnderWay()) {
        carryOn(draft, caller, merge, postponeSwap);
        return;
      }
      if (draft.state().queue(branch.id()).stream()
          .anyMatch(task -> task.command() instanceof Task.SwitchCommand)) {
        throw Guards.refused("the schema of branch " + name + " is being changed");
      }
      draft.put(merge.applied(new Act(caller.name(), draft.now()), postponeSwap));
      Guards.enqueue(
          draft,
          new Task(
              merge.taskId(),
              DatabaseId.PRODUCTION,
              CatalogState.PRODUCTION_NAME,
              caller.name(),
              new Task.RunMerge(merge.id()),
              false));
      draft.audit(caller.name(), "merge.apply", name, postponeSwap ? "swap postponed" : "");
    });
  }

  void swap(Caller caller, String name) {
    term.update(draft -> {
      Branch branch = Guards.branch(draft.state(), name);
      if (isMerged(draft.state(), branch)) {
        return;
      }
      Merge merge = openMerge(draft.state(), branch);
      if (!merge.isUnderWay()) {
        throw Guards.refused(
            "the merge of " + name + " has not been applied; run: anabranch merge apply " + name);
      }
      carryOn(draft, caller, merge, false);
    });
  }

  private static void carryOn(Draft draft, Caller caller, Merge merge, boolean postponeSwap) {
    if (merge.state() == State.SWAPPING) {
      if (postponeSwap) {
        throw Guards.refused("the merge of " + merge.branchName() + " is already swapping");
      }
    } else if (merge.isParked() || merge.standing().postponeSwap() != postponeSwap) {
      draft.put(merge.moved(merge.isParked() ? State.BUILDING : merge.state(), postponeSwap));
      draft.audit(
          caller.name(),
          postponeSwap ? "merge.apply" : "merge.swap",
          merge.branchName(),
          postponeSwap ? "swap postponed" : "");
    }
  }

  void cancel(Caller caller, String name) {
    term.update(draft -> {
      Branch branch = Guards.branch(draft.state(), name);
      Merge merge = latestMerge(draft.state(), branch, Kind.REFUSED);
      if (merge.state() == State.MERGED) {
        throw Guards.refused("branch " + name + " has been merged, which cannot be cancelled");
      }
      if (!merge.isOpen()) {
        return;
      }
      Task task = draft.state().tasks().get(merge.taskId());
      draft.audit(caller.name(), "merge.cancel", name, "");
      if (task == null) {
        draft.put(merge.stopped(Failure.CANCELLED, draft.now()));
      } else {
        draft.cancel(task);
      }
    });
  }

  private static boolean isMerged(CatalogState state, Branch branch) {
    return state
        .latestMerge(branch.id())
        .filter(merge ->
            merge.state() == State.MERGED && merge.revision() == branch.definition().revision())
        .isPresent();
  }

  private static Merge openMerge(CatalogState state, Branch branch) {
    Merge merge = latestMerge(state, branch, Kind.REFUSED);
    if (merge.isOpen()) {
      return merge;
    }
    Failure failure = merge.standing().failure();
    throw failure != null
        ? new ApiException(failure.toProblem().as(Kind.REFUSED))
        : noMerge(branch, Kind.REFUSED);
  }

  static Merge latestMerge(CatalogState state, Branch branch, Kind otherwise) {
    return state.latestMerge(branch.id()).orElseThrow(() -> noMerge(branch, otherwise));
  }

  private static ApiException noMerge(Branch branch, Kind kind) {
    return new ApiException(
        kind,
        "branch "
            + branch.name()
            + " has no open merge; run: anabranch merge request "
            + branch.name());
  }
}
