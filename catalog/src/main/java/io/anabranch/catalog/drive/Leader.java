package io.anabranch.catalog.drive;

import io.anabranch.base.Scheduler;
import io.anabranch.catalog.state.CatalogTerm;
import io.anabranch.catalog.state.Failure;
import io.anabranch.catalog.state.Task;
import io.anabranch.net.NodeId;
import io.anabranch.net.Topology;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.protocol.ShardRequests.CatalogMarks;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** What the drivers and the API share during one term. */
public record Leader(
    CatalogTerm term,
    Scheduler scheduler,
    Topology topology,
    Map<NodeId, String> machines,
    Shards production,
    Shards branches,
    ProgressBoard board,
    SchemaLimit schemaLimit,
    BranchRoom branchRoom,
    Traffic traffic) {
  public Shards shardsOf(DatabaseId database) {
    return database.equals(DatabaseId.PRODUCTION) ? production : branches;
  }

  /** Returns why a database takes no order, if its shards say that they are of another history. */
  public Optional<String> objection(DatabaseId database, List<CatalogMarks> shards) {
    for (CatalogMarks marks : shards) {
      if (marks.refusals().containsKey(database)) {
        return Optional.of(marks.refusals().get(database));
      }
      if (!term.state().gave(marks.lastSwaps().getOrDefault(database, 0L))) {
        // A later leader's orders would look the same.
        term.confirm();
        return Optional.of(
            "a shard has had a change of schema that the catalog does not know; see: anabranch status");
      }
    }
    return Optional.empty();
  }

  /** Throws {@link Stopped} if the task has been cancelled. */
  void checkCancelled(Task task) {
    if (term.state().isCancelled(task)) {
      throw new Stopped(Failure.CANCELLED);
    }
  }

  /** Waits before another try: 20 ms after the first, doubling to about 2.5 s, with jitter. */
  void backOff(Task task, long tries) {
    long millis = 10L << Math.clamp(tries, 1, 8);
    term.awaitUntil(
        state -> state.isCancelled(task),
        Duration.ofMillis(millis / 2 + scheduler.random().nextLong(millis / 2)));
  }
}
