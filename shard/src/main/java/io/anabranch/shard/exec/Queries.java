package io.anabranch.shard.exec;

import io.anabranch.model.schema.Schema;
import io.anabranch.protocol.sql.Operation;
import io.anabranch.protocol.sql.Reply;
import io.anabranch.protocol.sql.StatementRequests;
import io.anabranch.protocol.sql.StatementRequests.Queried;
import io.anabranch.protocol.sql.StatementRequests.Query;
import io.anabranch.protocol.sql.StatementRequests.Statement;
import io.anabranch.shard.query.Compiler;
import io.anabranch.shard.query.Scan;
import io.anabranch.shard.role.Database;
import io.anabranch.shard.term.ShardTerm;
import io.anabranch.shard.txn.ShardTransaction;
import io.anabranch.shard.txn.Transactions;
import io.anabranch.store.StoreReader;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Serves reads that take no locks, up to their first page. */
public final class Queries {
  private static final Duration WAIT_FOR_PREPARED = Duration.ofMillis(10);

  private final ShardTerm term;
  private final Transactions transactions;
  private final Reads reads;
  private final Cursors cursors;

  public Queries(ShardTerm term, Transactions transactions, Reads reads, Cursors cursors) {
    this.term = term;
    this.transactions = transactions;
    this.reads = reads;
    this.cursors = cursors;
  }

  /** Reads the newest rows. */
  public CompletableFuture<Queried> query(Query query) {
    return term.confirmBrief().thenCompose(_ -> run(query, false));
  }

  private Queried ofNewest(Reply reply) {
    long stamp = term.stamps().current();
    return new Queried(
            reply, stamp, stamp, term.shard().peers().isEmpty() || term.shard().disks().isShort())
        .withReaders(term.shard().raft().readers());
  }

  private CompletableFuture<Queried> run(Query query, boolean waitedForPrepared) {
    Statement statement = query.statement();
    ShardTransaction transaction =
        query.step().token() == 0 ? null : transactions.enter(query.step());
    CompletableFuture<Void> obstacle = reads.obstacle(statement, transaction);
    if (obstacle != null) {
      return obstacle.thenCompose(_ -> run(query, waitedForPrepared));
    }
    Database database = term.database(statement.database());
    if (database.schema().version() != statement.schemaVersion()) {
      return CompletableFuture.completedFuture(ofNewest(new Reply.Stale(database.schema())));
    }
    Compiler.Compiled plan =
        transactions.compiler().compile(statement.database(), database.schema(), statement.plan());
    if (plan instanceof Compiler.Linked linked) {
      return linked(query, linked, transaction, waitedForPrepared);
    }
    var compiled = (Compiler.OnTable) plan;
    if (!waitedForPrepared) {
      CompletableFuture<Void> prepared =
          transactions.prepared().awaitWriters(statement, compiled.plan().source());
      if (!prepared.isDone()) {
        return prepared.thenCompose(_ -> run(query, true));
      }
    }
    return firstPage(
        query,
        compiled,
        transaction,
        reads.scans().present(statement.database()),
        term.shard().store(),
        this::ofNewest);
  }

  /** Its arguments cover each whole table, since its keys are not known yet. */
  private CompletableFuture<Queried> linked(
      Query query,
      Compiler.Linked plan,
      @Nullable ShardTransaction transaction,
      boolean waitedForPrepared) {
    Statement statement = query.statement();
    List<Operation.Source> sources =
        plan.links().stream().map(link -> link.read().plan().source()).toList();
    if (!waitedForPrepared) {
      CompletableFuture<Void> prepared =
          CompletableFuture.allOf(
              sources.stream()
                  .map(source -> transactions.prepared().awaitWriters(statement, source))
                  .toArray(CompletableFuture<?>[]::new));
      if (!prepared.isDone()) {
        // They may have written other rows, so one that is in doubt must not hold the query up.
        return CompletableFuture.anyOf(prepared, term.after(WAIT_FOR_PREPARED))
            .thenCompose(_ -> prepared.isDone() ? run(query, true) : declined());
      }
    }
    term.shard().role().requireAnswering(statement.database());
    Database database = term.database(statement.database());
    StoreReader store = term.shard().store();
    boolean unusual =
        (transaction != null && transaction.staging().writes() != null)
            || sources.stream().anyMatch(source -> isUnusual(source, database, store));
    if (unusual) {
      return declined();
    }
    Scan.Slice whole = reads.scans().linkedAtOnce(statement, plan, transaction);
    return whole != null
        ? CompletableFuture.completedFuture(
            ofNewest(new Reply.Page(whole.results(), 0, List.of(), null, false)))
        : cursors.open(
            query.step(),
            () -> reads.scans().linked(statement, plan, transaction),
            this::ofNewest,
            false);
  }

  private CompletableFuture<Queried> declined() {
    return CompletableFuture.completedFuture(
        ofNewest(new Reply.Page(List.of(), 0, List.of(), null, false)));
  }

  static boolean isUnusual(Operation.Source source, Database database, StoreReader store) {
    return database.hasMisfits(source.table(), store)
        || database.awaits(source.table())
        || isUnfinished(source, database, store);
  }

  private static boolean isUnfinished(
      Operation.Source source, Database database, StoreReader store) {
    return source.index() != null
        && database.unfinishedIndexes(source.table(), store).contains(source.index());
  }

  Compiler.OnTable compile(Statement statement, Schema schema) {
    return (Compiler.OnTable)
        transactions.compiler().compile(statement.database(), schema, statement.plan());
  }

  /** Starts to read a view, whose rows are those of the store for as long as this task runs. */
  CompletableFuture<Queried> firstPage(
      Query query,
      Compiler.OnTable compiled,
      @Nullable ShardTransaction transaction,
      View view,
      StoreReader store,
      Function<Reply, Queried> answer) {
    Statement statement = query.statement();
    Operation.Source source = compiled.plan().source();
    // A branch may have lost its mirror since the query was let in.
    term.shard().role().requireAnswering(statement.database());
    // The scan would find this out too, but by then other shards' rows may be with the client.
    view.database().requireArrived(source.table());
    if (isUnfinished(source, view.database(), store)) {
      throw StatementRequests.indexUnfinished();
    }
    boolean misfits = view.database().hasMisfits(compiled.rules().table().id(), store);
    Scan.Slice whole = reads.scans().atOnce(view, store, statement, compiled, transaction);
    if (whole != null) {
      return CompletableFuture.completedFuture(
          answer.apply(new Reply.Page(whole.results(), 0, List.of(), null, misfits)));
    }
    return cursors.open(
        query.step(),
        () -> reads.scans().scan(view, statement, compiled, transaction),
        answer,
        misfits);
  }
}
