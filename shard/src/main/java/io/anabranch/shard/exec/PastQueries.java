package io.anabranch.shard.exec;

import io.anabranch.model.change.TimeConversions;
import io.anabranch.model.schema.IndexId;
import io.anabranch.model.schema.Schema;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.protocol.ShardRequests;
import io.anabranch.protocol.sql.Operation;
import io.anabranch.protocol.sql.Reply;
import io.anabranch.protocol.sql.StampRequests;
import io.anabranch.protocol.sql.StampRequests.Fence;
import io.anabranch.protocol.sql.StampRequests.Fenced;
import io.anabranch.protocol.sql.StampRequests.ReadAt;
import io.anabranch.protocol.sql.StampRequests.ReadLaterWriters;
import io.anabranch.protocol.sql.StampRequests.ReadStamp;
import io.anabranch.protocol.sql.StampRequests.Stamp;
import io.anabranch.protocol.sql.StampRequests.Writers;
import io.anabranch.protocol.sql.StatementRequests.Queried;
import io.anabranch.protocol.sql.StatementRequests.Query;
import io.anabranch.protocol.sql.StatementRequests.Statement;
import io.anabranch.shard.query.Compiler;
import io.anabranch.shard.role.Database;
import io.anabranch.shard.state.RecentWriters;
import io.anabranch.shard.switching.Gates;
import io.anabranch.shard.term.ShardTerm;
import io.anabranch.shard.txn.ShardTransaction;
import io.anabranch.shard.txn.Transactions;
import io.anabranch.store.Snapshot;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Serves reads as of a stamp. Once the stamp is fenced, what it shows can never change, so such a
 * read needs no confirmed leader: only choosing the stamp does.
 */
public final class PastQueries {
  private final ShardTerm term;
  private final Transactions transactions;
  private final Gates gates;
  private final Reads reads;
  private final Queries queries;

  public PastQueries(
      ShardTerm term, Transactions transactions, Gates gates, Reads reads, Queries queries) {
    this.term = term;
    this.transactions = transactions;
    this.gates = gates;
    this.reads = reads;
    this.queries = queries;
  }

  /**
   * Gives the stamp only after the prepared transactions that the read may meet have ended. One may
   * be visible on another shard already, at a stamp that this shard does not know yet.
   */
  public CompletableFuture<Stamp> readStamp(ReadStamp request) {
    return term.confirm()
        .thenCompose(_ -> onSchema(request.database(), request.schemaVersion()))
        .thenCompose(_ -> preparedEnded(request))
        .thenApply(_ -> {
          term.shard().role().requireAnswering(request.database());
          requireArrived(request);
          boolean mayLackTables = term.shard().role().mayLackTables();
          if (mayLackTables) {
            // A table may have come since the newest version, and word of that is still queued.
            term.shard().versions().storeChanged();
          }
          return new Stamp(term.stamps().current(), unfinishedIndexes(request), mayLackTables);
        });
  }

  private void requireArrived(ReadStamp request) {
    if (term.shard().role().lacksTables()) {
      Database database = term.database(request.database());
      database.schema().tables().stream()
          .filter(table -> request.reads().contains(table.id()))
          .forEach(table -> database.requireArrived(table.id()));
    }
  }

  private Set<IndexId> unfinishedIndexes(ReadStamp request) {
    if (request.only() != null || request.database().equals(DatabaseId.PRODUCTION)) {
      return Set.of();
    }
    Database database = term.database(request.database());
    return database.schema().tables().stream()
        .flatMap(table -> database.unfinishedIndexes(table.id(), term.shard().store()).stream())
        .collect(Collectors.toSet());
  }

  public CompletableFuture<Fenced> fence(Fence request) {
    return term.stamps()
        .fence(request.stamp())
        .thenApply(_ -> {
          Database database = reads.past().database(request.database(), request.stamp());
          Schema schema = database.schema();
          Long after = request.writersAfter();
          return new Fenced(
              schema.version() == request.schemaVersion() ? null : schema,
              database.pausedAt(),
              after == null ? null : writers().after(after, appliedIndex()));
        });
  }

  public CompletableFuture<Writers> laterWriters(ReadLaterWriters request) {
    return term.confirmBrief().thenApply(_ -> writers().above(request.stamp(), appliedIndex()));
  }

  private RecentWriters writers() {
    return term.shard().versions().writers();
  }

  private long appliedIndex() {
    return term.shard().store().appliedIndex();
  }

  public CompletableFuture<ShardRequests.TimeConversions> timeConversions(
      ShardRequests.ReadTimeConversions request) {
    return onSchema(request.database(), request.toVersion())
        .thenApply(_ ->
            new ShardRequests.TimeConversions(
                term.state()
                    .pastSwaps()
                    .since(term.shard().store(), request.database(), request.fromVersion())
                    .orElse(Stream.empty())
                    .flatMap(TimeConversions::in)
                    .toList()));
  }

  public CompletableFuture<Queried> query(Query query, ReadAt at) {
    if (at.stamp() != ReadAt.NEWEST) {
      return term.stamps().fence(at.stamp()).thenCompose(_ -> run(query, at));
    }
    Statement statement = query.statement();
    // A view shows the other prepared transactions. Another shard may have shown a rider's rows.
    return onSchema(statement.database(), statement.schemaVersion())
        .thenCompose(_ -> transactions.prepared().awaitRiders(statement.database()))
        .thenCompose(_ -> {
          // The fence and the confirmation travel together, so the read takes one Raft round.
          var chosen = new ReadAt(term.stamps().current(), at.oneShard());
          return CompletableFuture.allOf(term.stamps().fence(chosen.stamp()), term.confirm())
              .thenCompose(_ -> run(query, chosen));
        });
  }

  private CompletableFuture<Void> onSchema(DatabaseId database, long schemaVersion) {
    return schemaVersion > term.database(database).schema().version()
        ? gates.swapOnProof(database).thenCompose(_ -> onSchema(database, schemaVersion))
        : CompletableFuture.completedFuture(null);
  }

  private CompletableFuture<?> preparedEnded(ReadStamp request) {
    Statement only = request.only();
    Schema schema = term.database(request.database()).schema();
    if (only != null && only.schemaVersion() == schema.version()) {
      return transactions
          .prepared()
          .awaitWriters(only, queries.compile(only, schema).plan().source());
    }
    return transactions.prepared().awaitAll(request.database());
  }

  private CompletableFuture<Queried> run(Query query, ReadAt at) {
    Statement statement = query.statement();
    ShardTransaction transaction =
        query.step().token() == 0 ? null : transactions.enter(query.step());
    CompletableFuture<Void> obstacle = reads.obstacle(statement, transaction);
    if (obstacle != null) {
      return obstacle.thenCompose(_ -> run(query, at));
    }
    Schema then = reads.past().database(statement.database(), at.stamp()).schema();
    Schema present = term.database(statement.database()).schema();
    // A transaction's own writes are always in the present schema.
    if (then.version() > statement.schemaVersion()
        || (transaction != null
            && present.version() > statement.schemaVersion()
            && !transactions.crossedSwaps().hasItsTableUnchanged(statement))) {
      return CompletableFuture.completedFuture(new Queried(new Reply.Stale(present), at.stamp()));
    }
    if (then.version() < statement.schemaVersion()) {
      throw StampRequests.tooOld(term.shard().shard());
    }
    Compiler.OnTable compiled = queries.compile(statement, then);
    Operation.Source source = compiled.plan().source();
    CompletableFuture<Void> concluded = reads.past().obstacle(statement, source, at);
    if (concluded != null) {
      return concluded.thenCompose(_ -> run(query, at));
    }
    View view = reads.past().view(statement, source, at);
    long highest = reads.past().highestStamp(statement, source, at);
    try (Snapshot store = view.snapshot().get()) {
      return queries.firstPage(
          query,
          compiled,
          transaction,
          view,
          store,
          reply -> new Queried(reply, at.stamp(), highest, false));
    }
  }
}
