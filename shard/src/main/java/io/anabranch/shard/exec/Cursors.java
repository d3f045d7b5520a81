package io.anabranch.shard.exec;

import io.anabranch.net.Done;
import io.anabranch.protocol.sql.Reply;
import io.anabranch.protocol.sql.StatementRequests;
import io.anabranch.protocol.sql.StatementRequests.Fetch;
import io.anabranch.protocol.sql.TransactionId;
import io.anabranch.shard.term.LocalShard;
import io.anabranch.shard.term.Term;
import io.anabranch.shard.txn.Transactions;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * The queries that have more pages to give. They belong to the replica and not to a term: a
 * snapshot that a confirmed leader took stays right, so its query goes on after a change of leader.
 */
public final class Cursors {
  private record CursorId(TransactionId transaction, int step) {}

  /** After so long a reader gets an empty page, or it would take a busy shard for a silent one. */
  private static final int READER_TICKS = 10;

  /** It keeps its latest page, in case the answer is lost. */
  private final class Cursor {
    final BackgroundScan scan;
    final boolean misfits;
    CompletableFuture<Reply> page;

    /** The slice that is being read, or that was not ready for the latest page. */
    CompletableFuture<Reply> slice;

    boolean sliceIsLate;
    int pageNumber;
    int idleTicks;
    int waitedTicks;

    Cursor(BackgroundScan scan, boolean misfits) {
      this.scan = scan;
      this.misfits = misfits;
      this.slice = readSlice();
      this.page = slice.copy();
    }

    void turnPage() {
      slice = sliceIsLate ? slice : readSlice();
      sliceIsLate = false;
      waitedTicks = 0;
      pageNumber++;
      page = slice.copy();
    }

    void answerIfSlow() {
      if (!page.isDone() && ++waitedTicks > READER_TICKS) {
        sliceIsLate = true;
        page.complete(new Reply.Page(List.of(), 0, List.of(), shard.transport().self(), misfits));
      }
    }

    private CompletableFuture<Reply> readSlice() {
      return scan.next()
          .handle((slice, failure) ->
              failure != null
                  ? Reply.Failed.of(shard.report(failure))
                  : new Reply.Page(
                      slice.results(),
                      0,
                      List.of(),
                      slice.more() ? shard.transport().self() : null,
                      misfits));
    }
  }

  private final LocalShard shard;
  private final Map<CursorId, Cursor> cursors = new LinkedHashMap<>();
  private boolean ticking;

  public Cursors(LocalShard shard) {
    this.shard = shard;
  }

  /** Returns a query's first page, and starts its scan unless an earlier copy of it did. */
  CompletableFuture<Reply> open(
      StatementRequests.Step step, Supplier<BackgroundScan> scan, boolean misfits) {
    var id = new CursorId(step.transaction(), step.number());
    Cursor cursor = cursors.computeIfAbsent(id, _ -> new Cursor(scan.get(), misfits));
    if (cursor.pageNumber > 0) {
      throw StatementRequests.snapshotLost(shard.shard());
    }
    keepTicking();
    // A query of one page needs no cursor: if its answer is lost, it can simply run again.
    return cursor.page.thenApply(reply -> {
      if (!(reply instanceof Reply.Page page && page.more())) {
        cursors.remove(id, cursor);
      }
      return reply;
    });
  }

  public CompletableFuture<Reply> fetch(Fetch fetch) {
    Cursor cursor = cursors.get(new CursorId(fetch.transaction(), fetch.step()));
    if (cursor != null && fetch.page() == cursor.pageNumber + 1 && cursor.page.isDone()) {
      cursor.turnPage();
    }
    if (cursor == null || fetch.page() != cursor.pageNumber) {
      return CompletableFuture.completedFuture(
          Reply.Failed.of(StatementRequests.snapshotLost(shard.shard())));
    }
    cursor.idleTicks = 0;
    return cursor.page;
  }

  public Done close(StatementRequests.CloseCursor close) {
    Cursor cursor = cursors.remove(new CursorId(close.transaction(), close.step()));
    if (cursor != null) {
      cursor.scan.close();
    }
    return Done.DONE;
  }

  public Done keepAlive(StatementRequests.KeepCursors request) {
    var wanted = new HashSet<>(request.transactions());
    cursors.forEach((id, cursor) -> {
      if ((cursor.scan.hasMore() || cursor.sliceIsLate) && wanted.contains(id.transaction())) {
        cursor.idleTicks = 0;
      }
    });
    return Done.DONE;
  }

  public boolean anyOpen() {
    return !cursors.isEmpty();
  }

  public void closeAll() {
    cursors.values().forEach(cursor -> cursor.scan.close());
    cursors.clear();
  }

  private void keepTicking() {
    if (!ticking && !cursors.isEmpty()) {
      ticking = true;
      shard.loop().schedule(Term.TICK, this::tick);
    }
  }

  private void tick() {
    List.copyOf(cursors.values()).forEach(Cursor::answerIfSlow);
    cursors
        .values()
        .removeIf(cursor -> {
          boolean abandoned =
              cursor.page.isDone() && ++cursor.idleTicks > Transactions.EXPIRY_TICKS;
          if (abandoned || shard.role().database(cursor.scan.database()) == null) {
            cursor.scan.close();
            return true;
          }
          return false;
        });
    ticking = false;
    keepTicking();
  }
}
