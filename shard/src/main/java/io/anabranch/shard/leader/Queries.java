package io.anabranch.shard.leader;

import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.net.Done;
import io.anabranch.protocol.sql.Reply;
import io.anabranch.protocol.sql.StatementRequests.CloseCursor;
import io.anabranch.protocol.sql.StatementRequests.Fetch;
import io.anabranch.protocol.sql.StatementRequests.Query;
import io.anabranch.protocol.sql.StatementRequests.Statement;
import io.anabranch.protocol.sql.TransactionId;
import io.anabranch.shard.query.Compiler;
import io.anabranch.shard.query.Scan;
import io.anabranch.shard.role.Database;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Serves reads that take no locks, and keeps the cursors of those that need several pages. */
final class Queries {
  /** A read of at most this many keys costs less than the trip to another thread. */
  private static final int KEYS_READ_ON_LOOP = 16;

  private record CursorId(TransactionId transaction, int step) {}

  /** It keeps its latest page, in case the answer is lost. */
  private static final class Cursor {
    final BackgroundScan scan;
    final boolean misfits;
    CompletableFuture<Reply> page;
    int pageNumber;
    int idleTicks;

    Cursor(BackgroundScan scan, boolean misfits) {
      this.scan = scan;
      this.misfits = misfits;
      this.page = readPage();
    }

    CompletableFuture<Reply> readPage() {
      return scan.next().thenApply(slice -> pageOf(slice, misfits));
    }
  }

  private final Term term;
  private final Transactions transactions;
  private final Reads reads;
  private final Map<CursorId, Cursor> cursors = new LinkedHashMap<>();

  Queries(Term term, Transactions transactions, Reads reads) {
    this.term = term;
    this.transactions = transactions;
    this.reads = reads;
  }

  CompletableFuture<Reply> query(Query query) {
    return term.confirm().thenCompose(_ -> run(query, false));
  }

  CompletableFuture<Reply> fetch(Fetch fetch) {
    Cursor cursor = cursors.get(new CursorId(fetch.transaction(), fetch.step()));
    if (cursor != null && fetch.page() == cursor.pageNumber + 1 && cursor.page.isDone()) {
      cursor.pageNumber++;
      cursor.page = cursor.readPage();
    }
    if (cursor == null || fetch.page() != cursor.pageNumber) {
      throw new SqlException(
          SqlState.SERIALIZATION_FAILURE,
          "the query lost its snapshot",
          "Shard "
              + term.shard().shard()
              + " changed its leader, or stopped hearing from the gateway.",
          "Run the query again.");
    }
    cursor.idleTicks = 0;
    return cursor.page;
  }

  Done close(CloseCursor close) {
    Cursor cursor = cursors.remove(new CursorId(close.transaction(), close.step()));
    if (cursor != null) {
      cursor.scan.close();
    }
    return Done.DONE;
  }

  void keepAlive(Set<TransactionId> wanted) {
    cursors.forEach((id, cursor) -> {
      if (cursor.scan.hasMore() && wanted.contains(id.transaction())) {
        cursor.idleTicks = 0;
      }
    });
  }

  void tick() {
    cursors
        .values()
        .removeIf(cursor -> {
          boolean abandoned =
              cursor.page.isDone() && ++cursor.idleTicks > Transactions.EXPIRY_TICKS;
          if (abandoned || term.shard().role().database(cursor.scan.database()) == null) {
            cursor.scan.close();
            return true;
          }
          return false;
        });
  }

  private CompletableFuture<Reply> run(Query query, boolean waitedForPrepared) {
    Statement statement = query.statement();
    ShardTransaction transaction =
        query.step().token() == 0 ? null : transactions.enter(query.step());
    CompletableFuture<Void> obstacle = reads.obstacle(statement, transaction);
    if (obstacle != null) {
      return obstacle.thenCompose(_ -> run(query, waitedForPrepared));
    }
    Database database = term.database(statement.database());
    if (database.schema().version() != statement.schemaVersion()) {
      return CompletableFuture.completedFuture(new Reply.Stale(database.schema()));
    }
    var compiled =
        (Compiler.OnTable)
            transactions
                .compiler()
                .compile(statement.database(), database.schema(), statement.plan());
    if (!waitedForPrepared) {
      CompletableFuture<Void> prepared =
          transactions.preparedWrites(statement, compiled.plan().source());
      if (!prepared.isDone()) {
        return prepared.thenCompose(_ -> run(query, true));
      }
    }
    boolean misfits = database.hasMisfits(compiled.rules().table().id(), term.shard().store());
    if (statement.arguments().ranges().isEmpty()
        && statement.arguments().keys().size() <= KEYS_READ_ON_LOOP) {
      try (Scan scan = reads.scanHere(statement, compiled, transaction)) {
        Scan.Slice slice = scan.next(term::nanos);
        if (!slice.more()) {
          return CompletableFuture.completedFuture(pageOf(slice, misfits));
        }
      }
    }
    return open(
        new CursorId(query.step().transaction(), query.step().number()),
        () -> new Cursor(reads.scan(statement, compiled, transaction), misfits));
  }

  private CompletableFuture<Reply> open(CursorId id, Supplier<Cursor> opener) {
    Cursor cursor = cursors.computeIfAbsent(id, _ -> opener.get());
    if (cursor.pageNumber > 0) {
      throw Transactions.lost();
    }
    // A query of one page needs no cursor: if its answer is lost, it can simply run again.
    return cursor.page.whenComplete((_, failure) -> {
      if (failure != null || !cursor.scan.hasMore()) {
        cursors.remove(id, cursor);
      }
    });
  }

  private static Reply pageOf(Scan.Slice slice, boolean misfits) {
    return new Reply.Page(slice.results(), 0, List.of(), slice.more(), misfits);
  }
}
