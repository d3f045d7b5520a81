package io.anabranch.protocol.sql;

import io.anabranch.base.Bytes;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.base.SqlSubject;
import io.anabranch.base.WireTag;
import io.anabranch.model.schema.Schema;
import io.anabranch.net.NodeId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A shard's answer to a statement. */
public sealed interface Reply {
  /**
   * A result, or the next part of one.
   *
   * @param count how many rows were written or locked
   * @param moved rows that an update deleted here because they belong on another shard
   * @param cursorAt the replica that has more pages, if any; a long scan also pauses with an empty
   *     page
   * @param misfits whether the table has misfits, of which the client must be warned
   * @param estimates what the scan went by, once it has chosen among rivals
   */
  @WireTag(0xff8c4c)
  record Page(
      List<Tuple> rows,
      long count,
      List<Bytes> moved,
      @Nullable NodeId cursorAt,
      boolean misfits,
      Rivals.@Nullable Estimates estimates)
      implements Reply {
    public Page(
        List<Tuple> rows,
        long count,
        List<Bytes> moved,
        @Nullable NodeId cursorAt,
        boolean misfits) {
      this(rows, count, moved, cursorAt, misfits, null);
    }

    public boolean more() {
      return cursorAt != null;
    }

    /** Returns about how much heap it takes. */
    public long weight() {
      long bytes = 0;
      for (Tuple row : rows) {
        bytes += row.weight();
      }
      for (Bytes row : moved) {
        bytes += new Tuple(row).weight();
      }
      return bytes;
    }
  }

  /**
   * The statement was undone.
   *
   * @param row which row of an insert failed, or -1
   */
  @WireTag(0xa1410f)
  record Failed(
      SqlState state,
      String message,
      @Nullable String detail,
      @Nullable String hint,
      int row,
      @Nullable SqlSubject subject)
      implements Reply {
    public static Failed of(SqlException error) {
      return of(error, -1);
    }

    public static Failed of(SqlException error, int row) {
      return new Failed(
          error.state(),
          error.getMessage(),
          error.detail(),
          error.hint(),
          row,
          SqlSubject.ifAllowed(error.subject()));
    }

    public SqlException error() {
      return new SqlException(state, message, detail, hint, subject);
    }
  }

  /** The statement was planned on an earlier schema than this one, and did nothing. */
  @WireTag(0xabcbea)
  record Stale(Schema schema) implements Reply {}

  /** The statement is still running. Sending it again goes on waiting for it. */
  @WireTag(0x00f777)
  record Running() implements Reply {}

  /** The statement's page is larger than was allowed. Sending it again, allowing this, gets it. */
  @WireTag(0x7b31e4)
  record Withheld(int bytes) implements Reply {}

  /** The shard has forgotten outcomes that are newer than the request, and so did nothing. */
  @WireTag(0xd59ede)
  record Forgotten() implements Reply {}
}
