package io.anabranch.catalog.service;

import io.anabranch.api.ApiException;
import io.anabranch.api.MergeStatus.State;
import io.anabranch.api.Messages;
import io.anabranch.api.Problem.Kind;
import io.anabranch.api.Role;
import io.anabranch.api.Waiver;
import io.anabranch.base.version.VersionGate;
import io.anabranch.catalog.drive.Approvals;
import io.anabranch.catalog.drive.HistoryCourier;
import io.anabranch.catalog.drive.ImportGuard;
import io.anabranch.catalog.drive.Leader;
import io.anabranch.catalog.drive.MergePlanner;
import io.anabranch.catalog.drive.Overlapping;
import io.anabranch.catalog.drive.Stopped;
import io.anabranch.catalog.state.Act;
import io.anabranch.catalog.state.Branch;
import io.anabranch.catalog.state.CatalogState;
import io.anabranch.catalog.state.CatalogTerm;
import io.anabranch.catalog.state.Draft;
import io.anabranch.catalog.state.Failure;
import io.anabranch.catalog.state.HistoryScript;
import io.anabranch.catalog.state.Merge;
import io.anabranch.catalog.state.Review;
import io.anabranch.catalog.state.Scope;
import io.anabranch.catalog.state.SwitchReport;
import io.anabranch.catalog.state.Task;
import io.anabranch.merge.MergeResult;
import io.anabranch.model.schema.Table;
import io.anabranch.model.schema.TablePurpose;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.protocol.control.TrafficRequests;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Opens, approves, applies, pauses and cancels merges. Repeating any of these has no second effect.
 * Each returns the id of its merge.
 */
final class MergeCommands {

  private static final Duration PAUSE_PATIENCE = Duration.ofSeconds(3);

  private final Leader leader;
  private final CatalogTerm term;
  private final Reviewer reviewer;

  MergeCommands(Leader leader) {
    this.leader = leader;
    this.term = leader.term();
    this.reviewer = new Reviewer(leader);
  }

  long request(Caller caller, String name, Messages.RequestMerge request) {
    long id = caller.earlier(term.state()).orElseGet(() -> requestAnew(caller, name, request));
    Merge merge = term.state().merges().get(id);
    if (merge != null && merge.state() == State.REFUSED) {
      throw new Stopped(Objects.requireNonNull(merge.standing().failure()));
    }
    return id;
  }

  private long requestAnew(Caller caller, String name, Messages.RequestMerge request) {
    CatalogState state = awaitAdoption(name);
    Branch branch = Guards.startedBranch(state, name);
    Optional<Merge> open = state.latestMerge(branch.id()).filter(Merge::isOpen);
    if (request.overlap()) {
      requireMayOverlap(open);
    }
    // Before that version no statement holds a merge.
    boolean allowBreaking = request.allowBreaking() && VersionGate.allows(TrafficRequests.VERSION);
    if (allowBreaking && open.filter(Merge::isUnderWay).isPresent()) {
      return caller.once(term, draft -> allowBreaking(draft, caller, branch));
    }
    if (open.filter(merge -> merge.isUnderWay() || !isSteward(caller, branch, merge)).isPresent()) {
      return caller.once(term, _ -> open.orElseThrow().id());
    }
    Set<Waiver> waived = EnumSet.noneOf(Waiver.class);
    open.ifPresent(merge -> waived.addAll(merge.review().waived()));
    if (request.withoutRows()) {
      waived.add(Waiver.WITHOUT_ROWS);
    }
    if (request.repeat()) {
      waived.add(Waiver.REPEAT);
    }
    if (allowBreaking) {
      waived.add(Waiver.ALLOW_BREAKING);
    }
    if (request.overlap()) {
      waived.add(Waiver.OVERLAP);
    }
    Set<String> historyTables = historyTables(state, branch, request);
    open.ifPresent(merge -> historyTables.addAll(merge.review().historyTables()));
    if (state.attempting(branch.id()).isPresent()) {
      // Its shards may show the new schema already, and the diff would lack it.
      throw new ApiException(Kind.UNAVAILABLE, "branch " + name + " is switching its schema");
    }
    try {
      HistoryScript script = reviewer.history(state, branch, historyTables);
      MergeResult diff = state.diff(branch);
      ImportGuard.requireMergeable(state, branch, diff, script);
      MergePlanner.requireClean(branch, diff);
      if (waived.contains(Waiver.OVERLAP)) {
        Overlapping.obstacle(state, name, diff.forProduction())
            .ifPresent(reason -> {
              throw Guards.refused(reason);
            });
      }
      // Each asks all shards several times, and no head start begins before both have ended.
      CompletableFuture<Review> reviewing =
          leader
              .scheduler()
              .spawn(
                  "merge-review",
                  () -> reviewer.review(state, branch, diff, waived, historyTables, script));
      MergePlanner.Plan plan = MergePlanner.plan(leader, state, branch, diff);
      Review review = leader.scheduler().await(reviewing);
      return open(
          caller,
          branch,
          merge -> reviewed(state, merge, plan, review.after(merge.review(), caller.name())));
    } catch (Stopped refusal) {
      return open(caller, branch, merge -> merge.stopped(refusal.failure(), term.now()));
    }
  }

  /** The overlap is part of the tables that the shards build. */
  private static void requireMayOverlap(Optional<Merge> open) {
    if (!VersionGate.allows(7)) {
      throw Guards.refused("no merge can overlap yet; run: anabranch upgrade finish");
    }
    open.filter(merge -> merge.isUnderWay() && !merge.review().waived().contains(Waiver.OVERLAP))
        .ifPresent(merge -> {
          throw Guards.refused(
              "the merge of %1$s was applied without an overlap; request it again after: anabranch merge cancel %1$s"
                  .formatted(merge.branchName()));
        });
  }

  /**
   * Sends a parked merge back to its approvers. What it has built may have taken hours, and stays.
   */
  private static long allowBreaking(Draft draft, Caller caller, Branch branch) {
    Merge merge = openMerge(draft.state(), branch);
    requireSteward(caller, branch, merge, "change");
    if (!merge.review().waived().contains(Waiver.ALLOW_BREAKING)) {
      if (!merge.isParked() || merge.state() == State.PAUSED) {
        throw Guards.refused(
            "the merge of %1$s is under way; ask again once it is ready or blocked: anabranch merge wait %1$s"
                .formatted(branch.name()));
      }
      Merge next =
          merge
              .with(
                  merge
                      .review()
                      .waiving(Waiver.ALLOW_BREAKING)
                      .after(merge.review(), caller.name()))
              .unapproved()
              .revised(new Act(caller.name(), draft.now()));
      draft.put(next);
      draft.audit(caller.name(), "merge.request", branch.name(), describe(next));
    }
    return merge.id();
  }

  /** Returns those of the tables that a request names which are not known as a tool's anyway. */
  private static Set<String> historyTables(
      CatalogState state, Branch branch, Messages.RequestMerge request) {
    Set<String> tables = new TreeSet<>();
    for (String name : Objects.requireNonNullElse(request.historyTables(), List.<String>of())) {
      Table table =
          Optional.ofNullable(name)
              .flatMap(state.schema(branch.id())::findTable)
              .orElseThrow(() ->
                  new ApiException(
                      Kind.NOT_FOUND, "branch " + branch.name() + " has no table " + name));
      if (HistoryCourier.isMasked(state, branch, name)) {
        throw Guards.refused(
            "table " + name + " has masked columns, so no merge can carry its rows as a history");
      }
      if (TablePurpose.of(table) == TablePurpose.DATA) {
        tables.add(name);
      }
    }
    return tables;
  }

  /** A request that is made again keeps an approval only if it asks for nothing more. */
  private static Merge reviewed(
      CatalogState state, Merge merge, MergePlanner.Plan plan, Review review) {
    Merge next = merge.with(plan.proposal()).with(review);
    boolean staysApproved =
        merge.state() == State.APPROVED
            && merge.review().covers(review)
            && Approvals.uncovered(state, merge, plan.diff()).isEmpty();
    return staysApproved
        ? next
        : next.unapproved().with(Approvals.scope(state, state.branch(merge.branch()), plan.diff()));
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

  /** Opens a merge, or renews the one that is open. */
  private long open(Caller caller, Branch planned, UnaryOperator<Merge> outcome) {
    return caller.once(
        term,
        draft -> {
          Branch branch = Guards.branch(draft.state(), planned.name());
          if (!branch.id().equals(planned.id())
              || !branch.definition().equals(planned.definition())) {
            throw new ApiException(
                Kind.UNAVAILABLE, "branch " + branch.name() + " changed during the request");
          }
          Optional<Merge> open = draft.state().latestMerge(branch.id()).filter(Merge::isOpen);
          if (open.filter(Merge::isUnderWay).isPresent()) {
            return open.orElseThrow().id();
          }
          Merge merge =
              outcome.apply(
                  open.orElseGet(() ->
                      new Merge(
                          draft.nextNumber(),
                          branch.id(),
                          branch.name(),
                          branch.definition().revision(),
                          Merge.Proposal.NONE,
                          new Merge.Signatures(
                              new Act(caller.name(), draft.now()), branch.created().user()),
                          Merge.Standing.REQUESTED,
                          null,
                          null,
                          null)));
          boolean revised =
              merge.state() == State.REQUESTED
                  && open.filter(old -> Approvals.revision(old) != Approvals.revision(merge))
                      .isPresent();
          draft.put(revised ? merge.revised(new Act(caller.name(), draft.now())) : merge);
          if (open.filter(
                  old -> old.state() == merge.state() && describe(old).equals(describe(merge)))
              .isEmpty()) {
            draft.audit(caller.name(), "merge.request", branch.name(), describe(merge));
          }
          return merge.id();
        });
  }

  /** Says, for the audit log, what is asked for or approved. */
  private static String describe(Merge merge) {
    return "revision "
        + Approvals.revision(merge)
        + merge.review().waived().stream()
            .sorted()
            .map(waiver -> ", " + waiver.name().toLowerCase(Locale.ROOT))
            .collect(Collectors.joining());
  }

  long approve(Caller caller, String name, @Nullable Long revision) {
    return caller.once(
        term,
        draft -> {
          Branch branch = Guards.branch(draft.state(), name);
          Merge merge = openMerge(draft.state(), branch);
          Merge seen = asSeen(draft.state(), merge, revision);
          if (authors(branch, merge).contains(caller.name())
              && !caller.user().may(Role.ADMINISTRATOR)) {
            throw new ApiException(
                Kind.FORBIDDEN,
                "you cannot approve this merge, since you created, edited or requested it");
          }
          if (revision == null && merge.state() == State.REQUESTED) {
            ReplacedRequests.requireNone(draft.state(), merge, caller.name());
          }
          if (merge.state() == State.REQUESTED || !Objects.equals(seen.scope(), merge.scope())) {
            draft.put(seen.approved(new Act(caller.name(), draft.now())));
            draft.audit(caller.name(), "merge.approve", name, describe(seen));
          }
          return merge.id();
        });
  }

  /**
   * Returns a merge with the scope that its approver saw: that of the revision, or else that of the
   * request. It throws if the merge would do more.
   */
  private static Merge asSeen(CatalogState state, Merge merge, @Nullable Long revision) {
    Branch branch = state.branch(merge.branch());
    MergeResult diff = state.diff(branch);
    if (revision == null || revision == Approvals.revision(merge)) {
      Approvals.requireCovered(state, merge, diff);
      return merge;
    }
    Scope scope = Approvals.scope(state, branch, diff);
    if (!diff.isClean() || revision != Approvals.revision(branch, scope, merge.review())) {
      throw Guards.refused(
          "branch "
              + branch.name()
              + ", its request or production has changed since the diff that you saw; review it again");
    }
    return merge.isUnderWay()
        ? merge
        : merge
            .with(scope)
            .with(
                merge
                    .proposal()
                    .showing(
                        MergePlanner.changesOf(diff), Approvals.warnings(state, branch, diff)));
  }

  /** Returns who created, edited or requested a merge. */
  static List<String> authors(Branch branch, Merge merge) {
    Set<String> authors = new TreeSet<>(branch.definition().editors());
    authors.add(merge.signatures().requested().user());
    authors.addAll(merge.review().waivedBy());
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

  long apply(Caller caller, String name, Messages.Apply request) {
    return caller
        .earlier(term.state())
        .orElseGet(() -> {
          refreshReview(name);
          return caller.once(
              term,
              draft -> {
                Merge merge = target(draft.state(), name, request.id());
                Branch branch = draft.state().branch(merge.branch());
                if (isMerged(draft.state(), branch)) {
                  RevertCommands.keep(draft, caller, merge, request.keepSeconds());
                } else {
                  apply(draft, caller, branch, request);
                }
                return merge.id();
              });
        });
  }

  private static void requireApproved(Merge merge) {
    if (merge.state() == State.REQUESTED) {
      throw Guards.refused(
          "the merge of %1$s is not approved; an approver must run: anabranch merge approve %1$s"
              .formatted(merge.branchName()));
    }
  }

  private static void apply(Draft draft, Caller caller, Branch branch, Messages.Apply request) {
    String name = branch.name();
    boolean postponeSwap = request.postponeSwap();
    Merge merge = openMerge(draft.state(), branch);
    requireSteward(caller, branch, merge, "apply");
    // A merge ends by giving the branch production's schema.
    Guards.requireUnlocked(branch);
    Long seen = request.revision();
    if (seen != null && seen != Approvals.revision(MergeReports.current(draft.state(), merge))) {
      throw Guards.refused(
          "the merge of %s has changed since you saw it; look at it again".formatted(name));
    }
    requireApproved(merge);
    if (!merge.isUnderWay()) {
      Approvals.requireCovered(draft.state(), merge, draft.state().diff(branch));
    }
    RevertCommands.keep(draft, caller, merge, request.keepSeconds());
    if (merge.isUnderWay()) {
      // To apply a ready merge without postponing it is to swap it.
      boolean swaps = merge.state() != State.BLOCKED && !merge.isReviewedAgain() && !postponeSwap;
      carryOn(draft, caller, merge, postponeSwap, swaps ? "merge.swap" : "merge.apply");
      return;
    }
    if (draft.state().queue(branch.id()).stream()
        .map(Task::command)
        .anyMatch(command ->
            command instanceof Task.SwitchCommand && !(command instanceof Task.Follow))) {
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
  }

  /**
   * Looks at the branch once more when the merge is applied, since a tool may write its history
   * late.
   */
  private void refreshReview(String name) {
    CatalogState state = term.state();
    Branch branch = Guards.branch(state, name);
    state
        .latestMerge(branch.id())
        .filter(merge -> merge.state() == State.APPROVED && merge.isUnderReview())
        .ifPresent(merge -> {
          reviewer.requireSameHistory(state, branch, merge.review());
          Merge refreshed = merge.with(reviewer.refresh(state, branch, merge.review()));
          if (!merge.review().hasVerdict()
              && !merge.review().waived().contains(Waiver.WITHOUT_ROWS)
              && !refreshed.review().left().isEmpty()) {
            throw Guards.refused(
                "an earlier release opened the merge of %1$s, and it may leave a migration's rows behind; run: anabranch merge request %1$s"
                    .formatted(name));
          }
          term.update(draft -> {
            if (merge.equals(draft.state().merges().get(merge.id())) && !merge.equals(refreshed)) {
              draft.put(refreshed);
            }
          });
        });
  }

  long swap(Caller caller, String name, @Nullable Long id) {
    return caller.once(
        term,
        draft -> {
          Merge merge = target(draft.state(), name, id);
          if (!isMerged(draft.state(), draft.state().branch(merge.branch()))) {
            carryOn(
                draft,
                caller,
                appliedMerge(draft.state(), caller, name, "swap"),
                false,
                "merge.swap");
          }
          return merge.id();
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
  long pause(Caller caller, String name, @Nullable Long id) {
    long paused =
        caller.once(
            term,
            draft -> {
              target(draft.state(), name, id);
              Merge merge = appliedMerge(draft.state(), caller, name, "pause");
              if (merge.state() == State.SWAPPING) {
                throw Guards.refused(
                    "the merge of " + name + " has built its tables, and is swapping");
              }
              if (merge.state() != State.PAUSED) {
                draft.put(merge.built(State.PAUSED, SwitchReport.NONE, null));
                draft.audit(caller.name(), "merge.pause", name, "");
              }
              return merge.id();
            });
    term.awaitUntil(
        state -> {
          Merge merge = state.merges().get(paused);
          return merge == null
              || !state.switches().containsKey(merge.taskId())
              || !merge.isPausing();
        },
        PAUSE_PATIENCE);
    return paused;
  }

  long resume(Caller caller, String name, @Nullable Long id) {
    return caller.once(
        term,
        draft -> {
          Merge merge = target(draft.state(), name, id);
          if (!isMerged(draft.state(), draft.state().branch(merge.branch()))
              && appliedMerge(draft.state(), caller, name, "resume").state() == State.PAUSED) {
            carryOn(draft, caller, merge, merge.standing().postponeSwap(), "merge.resume");
          }
          return merge.id();
        });
  }

  /** Returns a branch's latest merge, or throws if the command was meant for another. */
  private static Merge target(CatalogState state, String name, @Nullable Long id) {
    Merge merge = latestMerge(state, Guards.branch(state, name), Kind.REFUSED);
    if (id != null && id != merge.id()) {
      throw Guards.refused(
          "the latest merge of %s is not the one that you saw; look at it again".formatted(name));
    }
    return merge;
  }

  private static Merge appliedMerge(CatalogState state, Caller caller, String name, String verb) {
    Branch branch = Guards.branch(state, name);
    if (isMerged(state, branch)) {
      throw Guards.refused("branch " + name + " has been merged, so there is nothing to " + verb);
    }
    Merge merge = openMerge(state, branch);
    requireSteward(caller, branch, merge, verb);
    if (!merge.isUnderWay() || merge.isReviewedAgain()) {
      throw Guards.refused(
          "the merge of " + name + " has not been applied; run: anabranch merge apply " + name);
    }
    return merge;
  }

  long cancel(Caller caller, String name, @Nullable Long id) {
    return caller.once(
        term,
        draft -> {
          Merge merge = target(draft.state(), name, id);
          Branch branch = draft.state().branch(merge.branch());
          if (merge.state() == State.MERGED) {
            throw Guards.refused("branch " + name + " has been merged, which cannot be cancelled");
          }
          if (!merge.isOpen()) {
            return merge.id();
          }
          requireSteward(caller, branch, merge, "cancel");
          Task task = draft.state().tasks().get(merge.taskId());
          draft.audit(caller.name(), "merge.cancel", name, "");
          if (task == null) {
            draft.put(merge.stopped(Failure.CANCELLED, draft.now()));
          } else {
            draft.cancel(task);
          }
          return merge.id();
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
