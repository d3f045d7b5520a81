package io.anabranch.catalog.service;

import io.anabranch.api.ApiException;
import io.anabranch.api.MergeStatus.State;
import io.anabranch.api.Messages;
import io.anabranch.api.Problem.Kind;
import io.anabranch.api.Role;
import io.anabranch.catalog.drive.Leader;
import io.anabranch.catalog.drive.Overlapping;
import io.anabranch.catalog.drive.Stopped;
import io.anabranch.catalog.state.Branch;
import io.anabranch.catalog.state.CatalogState;
import io.anabranch.catalog.state.CatalogTerm;
import io.anabranch.catalog.state.Draft;
import io.anabranch.catalog.state.Merge;
import io.anabranch.catalog.state.RevertWindow;
import io.anabranch.catalog.state.Task;
import io.anabranch.protocol.DatabaseId;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Checks and queues the commands that revert or finish a merge. They outlive the merge's branch.
 */
final class RevertCommands {
  private static final Duration DEFAULT_KEEP = Duration.ofMinutes(30);
  private static final Duration LONGEST_KEEP = Duration.ofDays(30);
  private static final int MOST_FILLS = 1_600;

  private final Leader leader;
  private final CatalogTerm term;

  RevertCommands(Leader leader) {
    this.leader = leader;
    this.term = leader.term();
  }

  /** Sets for how long after its swap a merge can be reverted. */
  static void keep(Draft draft, Caller caller, Merge merge, @Nullable Long seconds) {
    if (seconds != null && (seconds < 0 || seconds > LONGEST_KEEP.toSeconds())) {
      throw new ApiException(
          Kind.BAD_REQUEST, "a merge is kept for 0 seconds to " + LONGEST_KEEP.toDays() + " days");
    }
    RevertWindow window = draft.state().windows().get(merge.id());
    if (merge.state() == State.MERGED) {
      if (seconds != null) {
        keepMerged(draft, caller, merge, Duration.ofSeconds(seconds));
      }
    } else if (!merge.isUnderWay()) {
      RevertWindow usual = RevertWindow.wanted(merge.id(), DEFAULT_KEEP);
      draft.put(usual);
      if (seconds != null) {
        setLength(draft, caller, merge, usual, Duration.ofSeconds(seconds));
      }
    } else if (seconds != null
        && window != null
        && !window.superseded()
        && (window.planned() != null || !draft.state().switches().containsKey(merge.taskId()))) {
      setLength(draft, caller, merge, window, Duration.ofSeconds(seconds));
    } else if (seconds != null && seconds > 0) {
      throw Guards.refused(
          "the merge of %s was built to keep nothing; cancel it and request it again"
              .formatted(merge.branchName()));
    }
  }

  private static void keepMerged(Draft draft, Caller caller, Merge merge, Duration length) {
    CatalogState state = draft.state();
    RevertWindow window = state.windows().get(merge.id());
    if (window == null || !window.isOpen() || state.isClosing(window)) {
      if (length.isPositive() && !merge.changes().isEmpty()) {
        throw Guards.refused(
            "branch %s has been merged, and it is too late to keep that merge for a revert"
                .formatted(merge.branchName()));
      }
    } else if (!window.length().equals(length)) {
      requireSteward(caller, state, merge, "keep");
      setLength(draft, caller, merge, window, length);
    }
  }

  private static void setLength(
      Draft draft, Caller caller, Merge merge, RevertWindow window, Duration length) {
    if (!window.length().equals(length)) {
      draft.put(window.withLength(length));
      draft.audit(caller.name(), "merge.keep", merge.branchName(), length.toSeconds() + " s");
    }
  }

  /** Returns the id of the operation. */
  String revert(Caller caller, String name, Messages.Revert request) {
    List<String> fills = Objects.requireNonNullElse(request.fill(), List.of());
    if (fills.size() > MOST_FILLS || fills.stream().anyMatch(Objects::isNull)) {
      throw new ApiException(
          Kind.BAD_REQUEST, "a revert takes at most " + MOST_FILLS + " fills, each a string");
    }
    if ((!fills.isEmpty() || request.discardNewData()) && !caller.user().may(Role.APPLICATION)) {
      throw new ApiException(
          Kind.FORBIDDEN,
          "a revert with --fill or --discard-new-data writes production, so it also needs the role application; ask an administrator to run it");
    }
    return submit(
        caller,
        name,
        request.id(),
        "revert",
        merge -> new Task.RevertMerge(merge, fills, request.discardNewData()));
  }

  /** Returns the id of the operation. */
  String finish(Caller caller, String name, Messages.Finish request) {
    CatalogState state = term.state();
    if (caller.earlier(state).isPresent()) {
      return caller.taskId();
    }
    Merge merge = target(caller, state, name, request.id(), "finish");
    RevertWindow window = state.windows().get(merge.id());
    boolean overlaps = window != null && window.overlaps();
    if (window != null && overlaps && !request.allowBreaking()) {
      leader
          .traffic()
          .atFinish(Overlapping.schema(state), window, name)
          .ifPresent(relied -> {
            throw new Stopped(relied);
          });
    }
    Boolean forced = (overlaps && request.allowBreaking()) ? true : null;
    return submit(caller, name, merge.id(), "finish", id -> new Task.FinishMerge(id, forced));
  }

  private static Merge target(
      Caller caller, CatalogState state, String name, @Nullable Long id, String verb) {
    Merge merge = id == null ? lastSwapped(state, name) : named(state, name, id);
    requireSteward(caller, state, merge, verb);
    return merge;
  }

  private String submit(
      Caller caller,
      String name,
      @Nullable Long id,
      String verb,
      LongFunction<Task.Command> command) {
    caller.once(
        term,
        draft -> {
          Merge merge = target(caller, draft.state(), name, id, verb);
          Guards.enqueue(
              draft,
              new Task(
                  caller.taskId(),
                  DatabaseId.PRODUCTION,
                  name,
                  caller.name(),
                  command.apply(merge.id()),
                  false));

          return merge.id();
        });
    return caller.taskId();
  }

  /**
   * Returns the newest merge that changed production, whether or not it can still be reverted. So a
   * command that is repeated never goes on to the merge before it.
   */
  private static Merge lastSwapped(CatalogState state, String name) {
    List<Merge> newestFirst =
        state.merges().sequencedValues().reversed().stream()
            .filter(merge -> merge.branchName().equals(name))
            .toList();
    if (!newestFirst.isEmpty() && newestFirst.getFirst().isUnderWay()) {
      throw Guards.refused(
          "the latest merge of %s has not ended; wait for it or cancel it, or name an earlier one with --id"
              .formatted(name));
    }
    List<Merge> swapped = newestFirst.stream().filter(RevertCommands::hasSwapped).toList();
    if (swapped.isEmpty()) {
      throw state.findBranch(name).isEmpty()
          ? Guards.noSuchBranch(name)
          : Guards.refused("branch " + name + " has not been merged");
    }
    return swapped.stream()
        .filter(merge -> !merge.changes().isEmpty())
        .findFirst()
        .orElse(swapped.getFirst());
  }

  private static Merge named(CatalogState state, String name, long id) {
    Merge merge = state.merges().get(id);
    if (merge == null || !merge.branchName().equals(name)) {
      throw new ApiException(
          Kind.NOT_FOUND,
          "branch %s has no merge %d; see: anabranch merge history".formatted(name, id));
    }
    if (!hasSwapped(merge)) {
      throw Guards.refused("merge %d of %s has not been merged".formatted(id, name));
    }
    return merge;
  }

  private static boolean hasSwapped(Merge merge) {
    return merge.state() == State.MERGED || merge.state() == State.REVERTED;
  }

  /** Whoever may apply a merge may revert it. */
  private static void requireSteward(Caller caller, CatalogState state, Merge merge, String verb) {
    Branch branch = state.branches().get(merge.branch());
    if (!merge.signatures().isSteward(caller.name())
        && !(branch == null
            ? caller.user().may(Role.APPROVER)
            : Guards.isSteward(caller, branch))) {
      throw new ApiException(
          Kind.FORBIDDEN,
          "only its requester, the branch's owner, an approver or an administrator may %s the merge of %s"
              .formatted(verb, merge.branchName()));
    }
  }
}
