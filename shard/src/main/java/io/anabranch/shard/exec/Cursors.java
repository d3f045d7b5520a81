package io.anabranch.shard.exec;

import io.anabranch.net.Done;
import io.anabranch.protocol.sql.Reply;
import io.anabranch.protocol.sql.StatementRequests;
import io.anabranch.protocol.sql.StatementRequests.Fetch;
import io.anabranch.protocol.sql.StatementRequests.Queried;
import io.anabranch.protocol.sql.TransactionId;
import io.anabranch.shard.term.LocalShard;
import io.anabranch.shard.term.ShardTerm;
import io.anabranch.shard.txn.Transactions;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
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
    /** A late copy of a query may start another scan, once the first has been given up. */
    final long number;

    final BackgroundScan scan;
    final Function<Reply, Queried> answer;
    final boolean misfits;
    CompletableFuture<Reply> page;

    /** The slice that is being read, or that was not ready for the latest page. */
    CompletableFuture<Reply> slice;

    boolean sliceIsLate;
    int pageNumber;
    int idleTicks;
    int waitedTicks;

    Cursor(long number, BackgroundScan scan, Function<Reply, Queried> answer, boolean misfits) {
      this.number = number;
      this.answer = answer;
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
                      misfits,
                      slice.estimates()));
    }
  }

  private final LocalShard shard;
  private final Map<CursorId, Cursor> cursors = new LinkedHashMap<>();
  private boolean ticking;
  private long lastNumber = Long.MIN_VALUE;

  public Cursors(LocalShard shard) {
    this.shard = shard;
  }

  /**
   * Returns a query's first page, and starts its scan unless an earlier copy of it did.
   *
   * @param answer adds the scan's stamps. That of the copy which started the scan serves them all.
   */
  CompletableFuture<Queried> open(
      StatementRequests.Step step,
      Supplier<BackgroundScan> scan,
      Function<Reply, Queried> answer,
      boolean misfits) {
    var id = new CursorId(step.transaction(), step.number());
    Cursor cursor =
        cursors.computeIfAbsent(id, _ -> new Cursor(nextNumber(), scan.get(), answer, misfits));
    if (cursor.pageNumber > 0) {
      throw StatementRequests.snapshotLost(shard.shard());
    }
    keepTicking();
    // A query of one page needs no cursor: if its answer is lost, it can simply run again.
    return cursor.page.thenApply(reply -> {
      if (!(reply instanceof Reply.Page page && page.more())) {
        cursors.remove(id, cursor);
      }
      return cursor.answer.apply(reply).withCursor(cursor.number);
    });
  }

  /** The time only keeps a restarted replica from using its numbers again. */
  private long nextNumber() {
    lastNumber = Math.max(lastNumber + 1, shard.scheduler().nanos());
    return lastNumber;
  }

  public CompletableFuture<Reply> fetch(Fetch fetch) {
    Cursor cursor = cursors.get(new CursorId(fetch.transaction(), fetch.step()));
    if (cursor == null || cursor.number != fetch.cursor()) {
      return lost();
    }
    if (fetch.page() == cursor.pageNumber + 1 && cursor.page.isDone()) {
      cursor.turnPage();
    }
    if (fetch.page() != cursor.pageNumber) {
      return lost();
    }
    cursor.idleTicks = 0;
    return cursor.page;
  }

  private CompletableFuture<Reply> lost() {
    return CompletableFuture.completedFuture(
        Reply.Failed.of(StatementRequests.snapshotLost(shard.shard())));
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
      shard.loop().schedule(ShardTerm.TICK, this::tick);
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
