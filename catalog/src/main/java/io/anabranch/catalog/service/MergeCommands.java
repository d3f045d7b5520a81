package io.anabranch.catalog.service;

import io.anabranch.api.ApiException;
import io.anabranch.api.MergeStatus.State;
import io.anabranch.api.Messages;
import io.anabranch.api.Problem.Kind;
import io.anabranch.api.Role;
import io.anabranch.api.Waiver;
import io.anabranch.catalog.drive.Leader;
import io.anabranch.catalog.drive.MergePlanner;
import io.anabranch.catalog.drive.Stopped;
import io.anabranch.catalog.state.Act;
import io.anabranch.catalog.state.Branch;
import io.anabranch.catalog.state.CatalogState;
import io.anabranch.catalog.state.Draft;
import io.anabranch.catalog.state.Failure;
import io.anabranch.catalog.state.Merge;
import io.anabranch.catalog.state.Review;
import io.anabranch.catalog.state.SwitchReport;
import io.anabranch.catalog.state.Task;
import io.anabranch.catalog.state.Term;
import io.anabranch.protocol.DatabaseId;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Opens, approves, applies, pauses and cancels merges. Repeating any of these has no second effect.
 */
final class MergeCommands {
  private static final Duration FOLLOW_PATIENCE = Duration.ofSeconds(4);
  private static final int TRIES_BESIDE_REBASES = 3;
  private static final Duration PAUSE_PATIENCE = Duration.ofSeconds(3);

  private final Leader leader;
  private final Term term;
  private final Reviewer reviewer;

  MergeCommands(Leader leader) {
    this.leader = leader;
    this.term = leader.term();
    this.reviewer = new Reviewer(leader);
  }

  void request(Caller caller, String name, Messages.RequestMerge request) {
    CatalogState state = awaitAdoption(name);
    Branch branch = Guards.startedBranch(state, name);
    Optional<Merge> open = state.latestMerge(branch.id()).filter(Merge::isOpen);
    if (open.filter(merge -> merge.isUnderWay() || !isSteward(caller, branch, merge)).isPresent()) {
      return;
    }
    Set<Waiver> waived = EnumSet.noneOf(Waiver.class);
    open.ifPresent(merge -> waived.addAll(merge.review().waived()));
    if (request.withoutRows()) {
      waived.add(Waiver.WITHOUT_ROWS);
    }
    if (request.repeat()) {
      waived.add(Waiver.REPEAT);
    }
    if (state.attempting(branch.id()).isPresent()) {
      // Its shards may show the new schema already, and the diff would lack it.
      throw new ApiException(Kind.UNAVAILABLE, "branch " + name + " is switching its schema");
    }
    try {
      MergePlanner.Plan plan = MergePlanner.plan(leader, state, branch);
      Review review = reviewer.review(state, branch, plan.diff(), waived);
      open(caller, branch, merge -> merge.with(plan.proposal()).with(review));
    } catch (Stopped refusal) {
      open(caller, branch, merge -> merge.stopped(refusal.failure(), term.now()));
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
  private void open(Caller caller, Branch planned, UnaryOperator<Merge> outcome) {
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
                    Merge.Proposal.NONE,
                    new Merge.Signatures(new Act(caller.name(), draft.now()), null, null),
                    Merge.Standing.REQUESTED,
                    null);
              });
      if (!merge.isUnderWay()) {
        draft.put(outcome.apply(merge));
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
      if (authors(branch, merge).contains(caller.name())
          && !caller.user().may(Role.ADMINISTRATOR)) {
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

  /** Returns who created, edited or requested a merge. */
  static List<String> authors(Branch branch, Merge merge) {
    Set<String> authors = new TreeSet<>(branch.definition().editors());
    authors.add(merge.signatures().requested().user());
    authors.add(branch.created().user());
    return List.copyOf(authors);
  }

  /** A merge belongs to whoever requested it as much as to the branch's owner. */
  private static boolean isSteward(Caller caller, Branch branch, Merge merge) {
    return caller.name().equals(merge.signatures().requested().user())
        || Guards.isSteward(caller, branch);
  }

  private static void requireSteward(Caller caller, Branch branch, Merge merge, String verb) {
    if (!isSteward(caller, branch, merge)) {
      Guards.requireSteward(caller, branch, verb + " the merge of");
    }
  }

  private static boolean isFollowing(CatalogState state, Branch branch) {
    return state.queue(branch.id()).stream()
        .anyMatch(
            task -> task.command() instanceof Task.Follow && state.findSwitch(task).isPresent());
  }

  void apply(Caller caller, String name, Messages.Apply request) {
    // An automatic rebase can begin between the wait and the decision.
    for (int tries = 0; tries < TRIES_BESIDE_REBASES; tries++) {
      term.awaitUntil(state -> !isFollowing(state, Guards.branch(state, name)), FOLLOW_PATIENCE);
      refreshReview(name);
      if (term.decide(draft -> tryApply(draft, caller, name, request))) {
        return;
      }
    }
    throw beingChanged(name);
  }

  /** Returns false, for another try, while the branch is being rebased automatically. */
  private boolean tryApply(Draft draft, Caller caller, String name, Messages.Apply request) {
    boolean postponeSwap = request.postponeSwap();
    Branch branch = Guards.branch(draft.state(), name);
    if (isMerged(draft.state(), branch)) {
      return true;
    }
    Merge merge = openMerge(draft.state(), branch);
    requireSteward(caller, branch, merge, "apply");
    if (merge.state() == State.REQUESTED) {
      throw Guards.refused(
          "the merge of "
              + name
              + " is not approved; an approver must run: anabranch merge approve "
              + name);
    }
    // A rebase that nobody asked for is called off by the merge, unless it has begun.
    if (!merge.isUnderWay() && isFollowing(draft.state(), branch)) {
      return false;
    }
    RevertCommands.keep(draft, merge, request.keepSeconds());
    if (merge.isUnderWay()) {
      // To apply a ready merge without postponing it is to swap it.
      boolean swaps = merge.state() != State.BLOCKED && !postponeSwap;
      carryOn(draft, caller, merge, postponeSwap, swaps ? "merge.swap" : "merge.apply");
      return true;
    }
    if (draft.state().queue(branch.id()).stream()
        .map(Task::command)
        .anyMatch(command ->
            command instanceof Task.SwitchCommand && !(command instanceof Task.Follow))) {
      throw beingChanged(name);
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
    return true;
  }

  private static RuntimeException beingChanged(String name) {
    return Guards.refused("the schema of branch " + name + " is being changed");
  }

  /**
   * Keeps the rows as they are when the merge is applied, since a tool may write its history late.
   */
  private void refreshReview(String name) {
    CatalogState state = term.state();
    Branch branch = Guards.branch(state, name);
    state
        .latestMerge(branch.id())
        .filter(merge -> merge.state() == State.APPROVED)
        .ifPresent(merge -> {
          Merge refreshed = merge.with(reviewer.refresh(state, branch, merge.review()));
          term.update(draft -> {
            if (merge.equals(draft.state().merges().get(merge.id())) && !merge.equals(refreshed)) {
              draft.put(refreshed);
            }
          });
        });
  }

  void swap(Caller caller, String name) {
    term.update(draft -> {
      Branch branch = Guards.branch(draft.state(), name);
      if (isMerged(draft.state(), branch)) {
        return;
      }
      Merge merge = appliedMerge(draft.state(), caller, name, "swap");
      carryOn(draft, caller, merge, false, "merge.swap");
    });
  }

  private static void carryOn(
      Draft draft, Caller caller, Merge merge, boolean postponeSwap, String action) {
    if (merge.state() == State.SWAPPING) {
      if (postponeSwap) {
        throw Guards.refused("the merge of " + merge.branchName() + " is already swapping");
      }
    } else if (merge.isParked() || merge.standing().postponeSwap() != postponeSwap) {
      draft.put(
          merge.moved(merge.isParked() ? workingState(draft, merge) : merge.state(), postponeSwap));
      draft.audit(caller.name(), action, merge.branchName(), postponeSwap ? "swap postponed" : "");
    }
  }

  private static State workingState(Draft draft, Merge merge) {
    return draft.state().switches().containsKey(merge.taskId()) ? State.BUILDING : State.QUEUED;
  }

  /** Returns once the shards have stopped, or after a moment if one does not answer. */
  void pause(Caller caller, String name) {
    Merge paused =
        term.decide(draft -> {
          Merge merge = appliedMerge(draft.state(), caller, name, "pause");
          if (merge.state() == State.SWAPPING) {
            throw Guards.refused("the merge of " + name + " has built its tables, and is swapping");
          }
          if (merge.state() != State.PAUSED) {
            draft.put(merge.built(State.PAUSED, SwitchReport.NONE, null));
            draft.audit(caller.name(), "merge.pause", name, "");
          }
          return merge;
        });
    term.awaitUntil(
        state ->
            !state.switches().containsKey(paused.taskId()) || !state.merge(paused.id()).isPausing(),
        PAUSE_PATIENCE);
  }

  void resume(Caller caller, String name) {
    term.update(draft -> {
      if (isMerged(draft.state(), Guards.branch(draft.state(), name))) {
        return;
      }
      Merge merge = appliedMerge(draft.state(), caller, name, "resume");
      if (merge.state() == State.PAUSED) {
        carryOn(draft, caller, merge, merge.standing().postponeSwap(), "merge.resume");
      }
    });
  }

  private static Merge appliedMerge(CatalogState state, Caller caller, String name, String verb) {
    Branch branch = Guards.branch(state, name);
    if (isMerged(state, branch)) {
      throw Guards.refused("branch " + name + " has been merged, so there is nothing to " + verb);
    }
    Merge merge = openMerge(state, branch);
    requireSteward(caller, branch, merge, verb);
    if (!merge.isUnderWay()) {
      throw Guards.refused(
          "the merge of " + name + " has not been applied; run: anabranch merge apply " + name);
    }
    return merge;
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
      requireSteward(caller, branch, merge, "cancel");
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
