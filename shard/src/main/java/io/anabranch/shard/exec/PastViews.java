package io.anabranch.shard.exec;

import io.anabranch.model.row.RowChange;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.protocol.sql.Operation.Source;
import io.anabranch.protocol.sql.StampRequests;
import io.anabranch.protocol.sql.StampRequests.ReadAt;
import io.anabranch.protocol.sql.StatementRequests.Statement;
import io.anabranch.shard.role.Database;
import io.anabranch.shard.staging.StagedDatabase;
import io.anabranch.shard.staging.StagedWrites;
import io.anabranch.shard.state.Undecided;
import io.anabranch.shard.state.Version;
import io.anabranch.shard.term.ShardTerm;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Puts together the committed rows as of a stamp that is fenced, or fails with 72000. */
final class PastViews {
  private final ShardTerm term;

  PastViews(ShardTerm term) {
    this.term = term;
  }

  Database database(DatabaseId id, long stamp) {
    Database database = version(stamp).database(id);
    if (database == null) {
      throw ShardTerm.missingDatabase();
    }
    return database;
  }

  /** Returns the conclusions that a read must wait for before it has a view, or null if none. */
  @Nullable CompletableFuture<Void> obstacle(Statement statement, Source source, ReadAt at) {
    var concluded =
        CompletableFuture.allOf(
            met(statement, source, at).stream()
                .map(Undecided::concluded)
                .toArray(CompletableFuture<?>[]::new));
    return concluded.isDone() ? null : term.onLoop(concluded);
  }

  View view(Statement statement, Source source, ReadAt at) {
    Database database = database(statement.database(), at.stamp());
    var changes = new ArrayList<RowChange>();
    for (Undecided undecided : met(statement, source, at)) {
      if (undecided.isVisible(at)) {
        changes.addAll(undecided.changes(source.table()).values());
        StagedWrites staged = undecided.prepared().staged();
        database = staged == null ? database : new StagedDatabase(database, staged);
      }
    }
    Version version = version(at.stamp());
    return new View(database, version::open, changes, version.logIndex());
  }

  /** Returns the highest stamp in a view, which for a read of one shard can be above its own. */
  long highestStamp(Statement statement, Source source, ReadAt at) {
    return met(statement, source, at).stream()
        .filter(undecided -> undecided.isVisible(at))
        .mapToLong(Undecided::stamp)
        .reduce(at.stamp(), Math::max);
  }

  private List<Undecided> met(Statement statement, Source source, ReadAt at) {
    if (database(statement.database(), at.stamp()).schema().version()
        != statement.schemaVersion()) {
      throw StampRequests.tooOld(term.shard().shard());
    }
    return version(at.stamp()).undecided().stream()
        .filter(undecided ->
            undecided.prepared().database().equals(statement.database())
                && !undecided.prepared().awaitsSwap()
                && undecided.mayMeet(source, statement.arguments()))
        .toList();
  }

  private Version version(long stamp) {
    Version version = term.shard().versions().find(stamp);
    if (version == null) {
      throw StampRequests.tooOld(term.shard().shard());
    }
    return version;
  }
}
