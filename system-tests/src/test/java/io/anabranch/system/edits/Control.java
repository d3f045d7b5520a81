package io.anabranch.system.edits;

import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.api.ApiClient;
import io.anabranch.api.ApiException;
import io.anabranch.api.BranchStatus;
import io.anabranch.api.Diff;
import io.anabranch.api.MergeStatus;
import io.anabranch.api.Messages;
import io.anabranch.api.Misfits;
import io.anabranch.api.Operation;
import io.anabranch.api.Problem;
import io.anabranch.api.Verification;
import io.anabranch.api.config.ClusterConfig;
import io.anabranch.api.config.NodeConfig;
import io.anabranch.base.Secrets;
import io.anabranch.node.ClusterCredentials;
import io.anabranch.testkit.cluster.TestCluster;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.assertj.core.api.Assertions;

/**
 * Drives branches and merges through the HTTP API, which is many times faster than a process for
 * each command, and keeps the story of a run for its failures.
 */
public final class Control {
  private final ApiClient api;
  private final Map<String, BranchStatus.Rebased> rebases = new HashMap<>();
  private final List<String> story = new ArrayList<>();

  Control(TestCluster cluster) throws IOException {
    api = client(cluster);
  }

  /** Returns a client with the rights of the cluster's owner. */
  public static ApiClient client(TestCluster cluster) throws IOException {
    ClusterConfig config = ClusterConfig.read(cluster.folder().resolve(ClusterConfig.FILE_NAME));
    return new ApiClient(
        config.catalogNodes().stream().map(NodeConfig::apiUrl).toList(),
        Secrets.read(config.credentials().resolve(ClusterCredentials.ADMIN_TOKEN)),
        null);
  }

  String story() {
    return String.join("\n", story);
  }

  String note(String who, String what) {
    story.add(who + ": " + what);
    return what;
  }

  void create(String branch) {
    run("create", branch, () -> finish(api.createBranch(branch, false, null)));
  }

  void drop(String branch) {
    run("drop", branch, () -> finish(api.dropBranch(branch)));
  }

  void pause(String branch) {
    run("pause", branch, () -> finish(api.pauseBranch(branch)));
  }

  void resume(String branch) {
    run("resume", branch, () -> finish(api.resumeBranch(branch)));
  }

  void reset(String branch) {
    run("reset", branch, () -> finish(api.resetBranch(branch)));
  }

  boolean rebase(String branch) {
    return attempt("rebase", branch, () -> finish(api.rebaseBranch(branch)));
  }

  /** Returns false if the branch is not being fed. */
  boolean catchUp(String branch) {
    return attempt("wait", branch, () -> api.waitForBranch(branch));
  }

  /**
   * Waits until that is decided, and returns whether a merge had the branch rebased since the last
   * call.
   */
  boolean rebasedItself(String branch) {
    BranchStatus.Rebased latest = catchUp(branch) ? api.branchStatus(branch).rebased() : null;
    return latest != null && !latest.equals(rebases.put(branch, latest));
  }

  void verify(String branch) {
    run(
        "verify",
        branch,
        () -> assertThat(api.verify(branch, _ -> {})).as(this::story).matches(Verification::equal));
  }

  /** Returns false, with the merge cancelled, if production holds a misfit. */
  boolean merge(String branch) {
    apply(branch, false);
    MergeStatus merge = api.awaitMerge(branch, _ -> {});
    note("merge", merge.state() + " " + merge.problem());
    assertThat(merge.state())
        .as(this::story)
        .isIn(MergeStatus.State.MERGED, MergeStatus.State.BLOCKED);
    if (merge.state() == MergeStatus.State.BLOCKED) {
      cancelMerge(branch);
    }
    return merge.state() == MergeStatus.State.MERGED;
  }

  /** Starts a merge, and does not wait for it. */
  void apply(String branch, boolean postponeSwap) {
    run(
        "merge",
        branch,
        () -> {
          // Random edits and writes include backfills, repeated rewrites, and writers in the old
          // schema.
          api.requestMerge(branch, new Messages.RequestMerge(true, true).allowingBreaking());
          api.approveMerge(branch, null);
          assertThat(api.applyMerge(branch, postponeSwap).waitingFor()).as(this::story).isEmpty();
        });
  }

  void pauseMerge(String branch) {
    run("pause merge", branch, () -> api.pauseMerge(branch));
  }

  void resumeMerge(String branch) {
    run("resume merge", branch, () -> api.resumeMerge(branch));
  }

  /** Lets postponed merges race to their swaps, and waits for all. */
  void swapMerges(List<String> branches) {
    branches.forEach(branch -> run("swap", branch, () -> api.swapMerge(branch)));
    for (String branch : branches) {
      MergeStatus merge = api.awaitMerge(branch, _ -> {});
      assertThat(merge.state())
          .as(() -> story() + merge.problem())
          .isEqualTo(MergeStatus.State.MERGED);
    }
  }

  void cancelMerge(String branch) {
    run(
        "cancel",
        branch,
        () -> {
          api.cancelMerge(branch);
          api.awaitMerge(branch, _ -> {});
        });
  }

  /** Returns the rows that block the revert, or none once it is done. */
  List<Misfits.Misfit> revert(String branch, List<String> fills, boolean discardNewData) {
    note("revert", branch + " " + fills);
    try {
      finish(api.revertMerge(branch, new Messages.Revert(fills, discardNewData)));
      return List.of();
    } catch (ApiException e) {
      note("refused", e.problem().toString());
      assertThat(e.problem().misfits()).as(this::story).isNotEmpty();
      return e.problem().misfits();
    }
  }

  String refusalOfRevert(String branch) {
    return Assertions.catchThrowableOfType(
            ApiException.class, () -> finish(api.revertMerge(branch, Messages.Revert.PLAIN)))
        .problem()
        .message();
  }

  void finishMerge(String branch) {
    run("finish", branch, () -> finish(api.finishMerge(branch)));
  }

  Diff diff(String branch) {
    return api.diff(branch);
  }

  String schema(String database) {
    return api.schema(database).sql();
  }

  List<Misfits.Misfit> misfits(String branch) {
    return api.misfits(branch).misfits();
  }

  private void finish(Operation operation) {
    api.await(operation, _ -> {});
  }

  private void run(String command, String branch, Runnable call) {
    assertThat(attempt(command, branch, call)).as(this::story).isTrue();
  }

  private boolean attempt(String command, String branch, Runnable call) {
    note(command, branch);
    try {
      call.run();
      return true;
    } catch (ApiException e) {
      note("refused", e.problem().message());
      assertThat(e.problem().kind()).as(this::story).isEqualTo(Problem.Kind.REFUSED);
      return false;
    }
  }
}
