package io.anabranch.catalog.service;

import io.anabranch.api.ApiException;
import io.anabranch.api.Problem.Kind;
import io.anabranch.api.Role;
import io.anabranch.catalog.drive.Refusals;
import io.anabranch.catalog.state.Branch;
import io.anabranch.catalog.state.CatalogState;
import io.anabranch.catalog.state.Draft;
import io.anabranch.catalog.state.Merge;
import io.anabranch.catalog.state.Task;
import java.time.Instant;
import java.time.format.DateTimeParseException;

/** The checks that several commands share. Each throws {@link ApiException}. */
final class Guards {
  static final int MAX_QUEUED_TASKS = 256;

  private Guards() {}

  static void requireName(String what, String name) {
    if (!CatalogState.NAME.matcher(name).matches()) {
      throw new ApiException(
          Kind.BAD_REQUEST, "a " + what + " takes 1 to 63 letters, digits, _ and -");
    }
  }

  static Branch branch(CatalogState state, String name) {
    return state
        .findBranch(name)
        .filter(branch -> branch.phase() != Branch.Phase.DROPPING)
        .orElseThrow(() -> noSuchBranch(name));
  }

  static ApiException noSuchBranch(String name) {
    return new ApiException(Kind.NOT_FOUND, "branch " + name + " does not exist");
  }

  static Branch startedBranch(CatalogState state, String name) {
    Branch branch = branch(state, name);
    if (branch.phase() == Branch.Phase.SEEDING) {
      throw refused("branch " + name + " is still seeding");
    }
    requireRemembered(branch);
    return branch;
  }

  private static void requireRemembered(Branch branch) {
    if (branch.isForgotten()) {
      throw refused(Refusals.forgottenBranch(branch));
    }
  }

  static void requireNoMergeUnderWay(CatalogState state, Branch branch) {
    if (state.latestMerge(branch.id()).filter(Merge::isUnderWay).isPresent()) {
      throw refused(
          "branch "
              + branch.name()
              + " is being merged; wait for the merge, or run: anabranch merge cancel "
              + branch.name());
    }
  }

  static Instant time(String text) {
    try {
      return Instant.parse(text);
    } catch (DateTimeParseException _) {
      throw new ApiException(Kind.BAD_REQUEST, "a time is written as in 2027-01-08T14:03:10Z");
    }
  }

  static void requireUnlockable(Branch branch) {
    if (branch.missing() != null) {
      throw refused(
          "branch %1$s lacks some tables of its time, so it stays locked; see: anabranch branch status %1$s"
              .formatted(branch.name()));
    }
  }

  static void requireUnlocked(Branch branch) {
    requireUnlockable(branch);
    if (branch.isLocked()) {
      throw refused(
          "branch %1$s is locked; %2$s or an administrator can run: anabranch branch unlock %1$s"
              .formatted(branch.name(), branch.created().user()));
    }
  }

  /** Returns whether the caller may undo or carry on the work on a branch. */
  static boolean isSteward(Caller caller, Branch branch) {
    return caller.name().equals(branch.created().user()) || caller.user().may(Role.APPROVER);
  }

  static void requireSteward(Caller caller, Branch branch, String verb) {
    if (!isSteward(caller, branch)) {
      throw new ApiException(
          Kind.FORBIDDEN,
          "only %s, an approver or an administrator may %s branch %s"
              .formatted(branch.created().user(), verb, branch.name()));
    }
  }

  static void requireRealValues(Caller caller) {
    if (!caller.user().mayReadProduction()) {
      throw new ApiException(
          Kind.FORBIDDEN, "an unmasked branch is only for users who may read production");
    }
  }

  static void requireNoRestore(CatalogState state) {
    if (state.backups().restoring().isPresent()) {
      throw refused("the cluster is being restored from a backup");
    }
  }

  static void enqueue(Draft draft, Task task) {
    requireNoRestore(draft.state());
    Branch branch = draft.state().branches().get(task.database());
    if (branch != null) {
      requireRemembered(branch);
    }
    if (draft.state().queue(task.database()).size() >= MAX_QUEUED_TASKS) {
      throw refused(MAX_QUEUED_TASKS + " commands are already waiting on " + task.databaseName());
    }
    draft.put(task);
  }

  static ApiException refused(String message) {
    return new ApiException(Kind.REFUSED, message);
  }
}
