package io.anabranch.gateway.session;

import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.protocol.client.ShardSession.Snapshot;
import io.anabranch.protocol.control.DdlRequests;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * Takes the snapshot of a dump. A live branch gets production's commits shard by shard, so it is
 * paused for that moment.
 */
final class DumpSnapshots {
  private static final Duration LOOK_GAP = Duration.ofMillis(50);

  private DumpSnapshots() {}

  /** Returns a snapshot, which for a dump holds each of production's transactions whole. */
  static Snapshot take(Session session, Supplier<Snapshot> snapshots) {
    if (!session.settings().areOfDump() || session.databaseId().equals(DatabaseId.PRODUCTION)) {
      return snapshots.get();
    }
    return atOneCut(snapshots.get()).orElseGet(() -> whilePaused(session, snapshots));
  }

  private static Snapshot whilePaused(Session session, Supplier<Snapshot> snapshots) {
    SchemaChanges catalog = session.services().schemaChanges();
    var pause = new DdlRequests.PauseBriefly(catalog.newId(), session.databaseId(), session.user());
    try {
      for (boolean ended = false; !ended; ) {
        ended = hasEnded(catalog, pause);
        session.cancellation().sleep(LOOK_GAP);
        Optional<Snapshot> snapshot = atOneCut(snapshots.get());
        if (snapshot.isPresent()) {
          return snapshot.get();
        }
      }
      throw refusal(SqlState.SERIALIZATION_FAILURE, "its shards did not stand at one cut in time");
    } finally {
      var release = new DdlRequests.CancelDdl(pause.id(), pause.database());
      var _ =
          session
              .services()
              .scheduler()
              .spawnVirtual("dump-resume", () -> catalog.ask(release, true));
    }
  }

  private static boolean hasEnded(SchemaChanges catalog, DdlRequests.PauseBriefly pause) {
    try {
      return catalog.ask(pause, true);
    } catch (SqlException e) {
      throw e.state() == SqlState.STATEMENT_COMPLETION_UNKNOWN
          ? refusal(SqlState.CANNOT_CONNECT_NOW, "the catalog does not answer")
          : refusal(e.state(), String.valueOf(e.getMessage()));
    }
  }

  private static Optional<Snapshot> atOneCut(Snapshot snapshot) {
    if (snapshot.point().standsAtOneCut()) {
      return Optional.of(snapshot);
    }
    snapshot.point().close();
    return Optional.empty();
  }

  private static SqlException refusal(SqlState state, String reason) {
    return new SqlException(state, "this branch cannot be dumped as of one instant: " + reason);
  }
}
