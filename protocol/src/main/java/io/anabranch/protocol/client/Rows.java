package io.anabranch.protocol.client;

import io.anabranch.model.type.Type;
import io.anabranch.protocol.sql.Reply.Page;
import io.anabranch.protocol.sql.Tuple;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** The rows of a result that come from one shard. */
public final class Rows {
  private final List<Type> types;
  private final @Nullable ResumingCursor cursor;
  private Page page;
  private int next;

  Rows(List<Type> types, Page first, @Nullable ResumingCursor cursor) {
    this.types = types;
    this.page = first;
    this.cursor = cursor;
  }

  /** Returns the next row, or null after the last. */
  public @Nullable List<@Nullable Object> next() {
    return next(_ -> {});
  }

  /** Also tells the size of the row before it is decoded. */
  public @Nullable List<@Nullable Object> next(LongConsumer expect) {
    while (skipGap()) {
      // Only an insert has gaps, and it has only one page.
    }
    while (next == page.rows().size()) {
      if (cursor == null || !page.more()) {
        return null;
      }
      page = cursor.next();
      next = 0;
    }
    Tuple row = page.rows().get(next++);
    expect.accept(row.row().length());
    return row.decode(types);
  }

  /** Steps over the place of a row that an insert skipped, if that comes next. */
  public boolean skipGap() {
    boolean gap =
        !types.isEmpty() && next < page.rows().size() && page.rows().get(next).equals(Tuple.GAP);
    next += gap ? 1 : 0;
    return gap;
  }

  void close() {
    if (cursor != null) {
      cursor.close();
    }
  }
}
