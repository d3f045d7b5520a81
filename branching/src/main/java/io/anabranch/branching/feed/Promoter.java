package io.anabranch.branching.feed;

import io.anabranch.branching.branch.Branch;
import io.anabranch.branching.mirror.BranchEntry;
import io.anabranch.branching.mirror.MirrorCommand;
import io.anabranch.branching.mirror.MirrorState;
import io.anabranch.shard.role.BuildQuorum;
import io.anabranch.store.TreeId;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * On the leader, logs the step that follows a build or a copy, once it has the trees. It belongs to
 * the loop.
 */
final class Promoter {
  private static final Duration RETRY = Duration.ofMillis(20);
  private final MirrorHost host;
  private final Map<MirrorCommand, CompletableFuture<Void>> awaited = new HashMap<>();
  private boolean stopped;

  Promoter(MirrorHost host) {
    this.host = host;
  }

  void review() {
    if (stopped) {
      return;
    }
    Map<MirrorCommand, Set<TreeId>> due = new LinkedHashMap<>();
    MirrorState.Seed seed = host.data().mirror().seed();
    // Adopting holds the branches on the old rows, perhaps until a rebase.
    if (seed != null && (host.data().isSecured() || host.data().lost().mirror())) {
      due.put(new MirrorCommand.AdoptSeed(seed.generation()), seed.localTrees());
    }
    for (BranchEntry entry : host.data().entries()) {
      Branch branch = entry.branch();
      if (branch != null && branch.catchUp() != null) {
        due.put(
            new MirrorCommand.CaughtUp(entry.id(), branch.catchUp().trees()),
            branch.catchUp().trees());
      }
    }
    List.copyOf(awaited.keySet()).stream()
        .filter(command -> !due.containsKey(command))
        .forEach(this::forget);
    due.forEach((command, trees) -> {
      if (!awaited.containsKey(command)) {
        BuildQuorum quorum =
            command instanceof MirrorCommand.AdoptSeed
                ? host.data().seedQuorum()
                : BuildQuorum.SERVING_REPLICA;
        CompletableFuture<Void> built = host.shard().awaitTrees(trees, quorum);
        awaited.put(command, built);
        built.whenComplete((_, failure) -> {
          if (failure == null) {
            propose(command);
          } else {
            retry(command, built);
          }
        });
      }
    });
  }

  /** An armed switch must stay able to swap, so its branch's trees are not replaced meanwhile. */
  private void propose(MirrorCommand command) {
    CompletableFuture<Void> built = awaited.get(command);
    if (built == null) {
      return;
    }
    if (host.shard().switching()) {
      host.shard().loop().schedule(RETRY, () -> propose(command));
      return;
    }
    host.shard()
        .propose(command.encode())
        .whenComplete((_, failure) -> {
          if (failure != null) {
            retry(command, built);
          }
        });
  }

  private void retry(MirrorCommand command, CompletableFuture<Void> built) {
    if (awaited.remove(command, built)) {
      host.shard().loop().schedule(RETRY, this::review);
    }
  }

  private void forget(MirrorCommand command) {
    Objects.requireNonNull(awaited.remove(command)).cancel(false);
  }

  void stop() {
    stopped = true;
    List.copyOf(awaited.keySet()).forEach(this::forget);
  }
}
