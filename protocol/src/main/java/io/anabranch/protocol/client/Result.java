package io.anabranch.protocol.client;

import io.anabranch.base.Bytes;
import io.anabranch.protocol.sql.Plan;
import io.anabranch.protocol.sql.Reply.Page;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a statement gave. Close it, or its shards keep their snapshots and its rows their room. */
public final class Result implements AutoCloseable {
  private final List<Rows> streams = new ArrayList<>();
  private final List<Bytes> moved = new ArrayList<>();

  private ResultRoom.@Nullable Share room;
  private long count;
  private boolean misfits;

  private Result() {}

  static Result of(Plan plan, List<Page> pages) {
    var result = new Result();
    pages.forEach(page -> result.add(plan, page, null));
    return result;
  }

  /** Returns a result that gives the room back when it is closed. */
  static Result of(Plan plan, List<Page> pages, ResultRoom.Share room) {
    Result result = of(plan, pages);
    result.room = room;
    return result;
  }

  static Result streaming(Plan plan, List<ResumingCursor> cursors) {
    var result = new Result();

    cursors.forEach(cursor -> result.add(plan, cursor.next(), cursor));
    return result;
  }

  private void add(Plan plan, Page first, @Nullable ResumingCursor cursor) {
    streams.add(new Rows(plan.resultTypes(), first, cursor));
    moved.addAll(first.moved());
    count += first.count();
    misfits |= first.misfits();
  }

  /** Returns how many rows were written or locked. */
  public long count() {
    return count;
  }

  /** Returns whether the table has misfits, of which the client must be warned. */
  public boolean misfits() {
    return misfits;
  }

  /** Returns the rows that left their shard, which the caller must insert where they belong. */
  public List<Bytes> moved() {
    return moved;
  }

  /** Returns each shard's rows, in shard order. */
  public List<Rows> streams() {
    return streams;
  }

  @Override
  public void close() {
    streams.forEach(Rows::close);
    if (room != null) {
      room.close();
    }
  }
}
