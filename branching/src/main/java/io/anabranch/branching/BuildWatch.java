package io.anabranch.branching;

import io.anabranch.base.Failpoints;
import io.anabranch.branching.branch.Branch;
import io.anabranch.branching.feed.MirrorHost;
import io.anabranch.branching.mirror.BranchEntry;
import io.anabranch.branching.mirror.MirrorCommand;
import io.anabranch.branching.mirror.MirrorState;
import io.anabranch.protocol.BranchRequests;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.shard.role.BuildQuorum;
import io.anabranch.shard.state.Trees;
import io.anabranch.store.Store;
import io.anabranch.store.TreeDef;
import io.anabranch.store.TreeId;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Follows the builds of branches for one term of a leader. It times them, and once a majority has a
 * branch's built tables, logs that they replace the interim ones. It belongs to the loop.
 */
final class BuildWatch {
  private static final Duration PERIOD = Duration.ofMillis(20);

  /** Below this, a build's time is mostly fixed cost and says little about a merge's. */
  private static final long ROWS_FOR_A_RATE = 25_000;

  /** Each entry reshapes the whole forest, so tables that end one after another share one. */
  private static final long GATHERING_NANOS = Duration.ofSeconds(1).toNanos();

  private record Copy(DatabaseId branch, TreeId rows) {}

  /** Tables of one branch that are built here, and the wait for a majority or for their entry. */
  private record Step(List<Set<TreeId>> tables, CompletableFuture<Void> done) {}

  private final MirrorHost host;
  private final Map<DatabaseId, Step> awaited = new HashMap<>();
  private final Map<Copy, Long> startNanos = new HashMap<>();
  private final Map<DatabaseId, Long> rowsPerSecond = new HashMap<>();
  private final Map<DatabaseId, Set<Set<TreeId>>> due = new LinkedHashMap<>();
  private long lastStepNanos;
  private @Nullable MirrorState reviewed;
  private boolean scheduled;
  private boolean stopped;

  BuildWatch(MirrorHost host) {
    this.host = host;
    lastStepNanos = host.scheduler().nanos();
  }

  /** Runs after every batch. Only one that may change the forest replaces the mirror's state. */
  @SuppressWarnings("ReferenceEquality")
  void stateChanged() {
    if (host.data().mirror() != reviewed) {
      reviewed = host.data().mirror();
      review();
    }
  }

  BranchRequests.Building report(DatabaseId id, Branch branch) {
    Store store = host.data().store();
    Set<TreeId> trees = branch.trees();
    return new BranchRequests.Building(
        !branch.isBuilt(store) || !Trees.complete(store, trees),
        Trees.failure(store, trees).orElse(null),
        rowsPerSecond.getOrDefault(id, 0L));
  }

  void stop() {
    stopped = true;
    List.copyOf(awaited.keySet()).forEach(this::forget);
  }

  private void review() {
    Store store = host.data().store();
    due.clear();
    Set<Copy> copies = new HashSet<>();
    for (BranchEntry entry : host.data().entries()) {
      Branch branch = entry.branch();
      if (branch != null) {
        branch
            .targetTrees()
            .forEach(
                trees -> due.computeIfAbsent(entry.id(), _ -> new LinkedHashSet<>()).add(trees));
        branch.trees().stream()
            .filter(tree ->
                !store.isComplete(tree) && store.forest().trees().get(tree) instanceof TreeDef.Rows)
            .forEach(rows -> copies.add(new Copy(entry.id(), rows)));
      }
    }
    List.copyOf(awaited.keySet()).stream()
        .filter(id ->
            !due.getOrDefault(id, Set.of())
                .containsAll(Objects.requireNonNull(awaited.get(id)).tables()))
        .forEach(this::forget);
    rowsPerSecond.keySet().removeIf(id -> host.data().entry(id) == null);
    noteFinishedCopies();
    startNanos.keySet().retainAll(copies);
    copies.forEach(copy -> startNanos.putIfAbsent(copy, host.scheduler().nanos()));
    keepTicking();
  }

  private void keepTicking() {
    if (!scheduled && !(due.isEmpty() && startNanos.isEmpty())) {
      scheduled = true;
      host.shard().loop().schedule(PERIOD, this::tick);
    }
  }

  private void tick() {
    scheduled = false;
    if (!stopped) {
      noteFinishedCopies();
      due.forEach(this::logOnceBuilt);
      host.waiters().check();
      keepTicking();
    }
  }

  private void logOnceBuilt(DatabaseId id, Set<Set<TreeId>> tables) {
    Step step = awaited.get(id);
    if (step == null || step.done().isCompletedExceptionally()) {
      Store store = host.data().store();
      Predicate<Set<TreeId>> isBuilt = trees -> Trees.complete(store, trees);
      long now = host.scheduler().nanos();
      if (now - lastStepNanos >= GATHERING_NANOS || tables.stream().allMatch(isBuilt)) {
        List<Set<TreeId>> built = tables.stream().filter(isBuilt).toList();
        if (!built.isEmpty()) {
          Failpoints.reach("branch.built-here");
          lastStepNanos = now;
          awaited.put(
              id, new Step(built, host.shard().awaitTrees(union(built), BuildQuorum.MAJORITY)));
        }
      }
    } else if (step.done().isDone() && !host.shard().switching()) {
      // An armed switch must stay able to swap, so its branch's trees are not replaced meanwhile.
      Failpoints.reach("branch.built-on-majority");
      var command = new MirrorCommand.Built(id, union(step.tables()));
      awaited.put(id, new Step(step.tables(), host.shard().propose(command.encode())));
    }
  }

  private static Set<TreeId> union(List<Set<TreeId>> tables) {
    return tables.stream().flatMap(Set::stream).collect(Collectors.toSet());
  }

  private void forget(DatabaseId id) {
    Objects.requireNonNull(awaited.remove(id)).done().cancel(false);
  }

  private void noteFinishedCopies() {
    Store store = host.data().store();
    for (Copy copy : List.copyOf(startNanos.keySet())) {
      if (store.isComplete(copy.rows())) {
        long nanos = host.scheduler().nanos() - Objects.requireNonNull(startNanos.remove(copy));
        long rows = store.progress(copy.rows()).rowsTotal();
        if (rows >= ROWS_FOR_A_RATE) {
          rowsPerSecond.put(
              copy.branch(), rows * 1000 / Math.max(1, Duration.ofNanos(nanos).toMillis()));
        }
      }
    }
  }
}
