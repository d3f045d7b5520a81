package io.anabranch.checker.history;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One thing that a client sent and got back, or that was done to the cluster. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "event")
public sealed interface Event {
  String PRODUCTION = "production";

  /**
   * The first event: the version of this format, the shard of each account from 0, and the number
   * of idle accounts after those.
   */
  record Setup(int format, List<Integer> shards, int idleAccounts) implements Event {
    public static final int FORMAT = 2;
  }

  /** What the interface lets a client conclude about its commit. */
  enum Outcome {
    ACKNOWLEDGED,
    FAILED,
    UNKNOWN
  }

  record Failure(String sqlState, String message) {}

  /**
   * What a write does to one account.
   *
   * @param removesEntry the write whose entry is deleted, or 0
   */
  record Leg(long account, long delta, int amount, boolean addsEntry, long removesEntry) {}

  /**
   * A production commit: one statement if it has one leg, otherwise a transaction.
   *
   * @param slowest the statement that took longest
   * @param positions by shard; empty if the client never learned them
   */
  record Write(
      long id,
      int connection,
      Span span,
      Span slowest,
      List<Leg> legs,
      Outcome outcome,
      @Nullable Failure failure,
      List<Row> returned,
      Map<Integer, Long> positions)
      implements Event {}

  /** The transaction of a write stood open, and sent nothing. */
  record Held(long write, Span span) implements Event {}

  /** A COPY into production, and how many of its rows were there some seconds later. */
  record Copy(Span span, Outcome outcome, @Nullable Failure failure, long sent, long found)
      implements Event {}

  /** A statement or a transaction, and what its client may conclude. */
  record Attempt(int number, Span span, Outcome outcome, @Nullable Failure failure) {}

  /** One commit that counts itself in every row of a large table, and leaves its number there. */
  record BulkWrite(Attempt attempt, boolean inTransaction, Map<Integer, Long> positions)
      implements Event {}

  /**
   * The rows of the large table on one shard that agree on their last writer and their count of
   * writes.
   */
  record Group(int shard, int last, int writes, long rows) {}

  /**
   * One query of the large table, which should have so many rows. On a branch, P is read before and
   * after.
   */
  record BulkRead(
      String database,
      Span span,
      List<Long> before,
      List<Long> after,
      long rows,
      List<Group> groups)
      implements Event {}

  /** A transaction that creates a table and writes to it and to an old one, and what it left. */
  record Definition(Attempt attempt, long sent, long inOldTable, long inNewTable) implements Event {
    public static final long NO_TABLE = -1;
  }

  /** A transfer between balances that add up to zero. */
  record Transfer(String database, Attempt attempt) implements Event {}

  /** The total of those balances, by one query or one REPEATABLE READ transaction. */
  record Sum(String database, Span span, List<String> queries, long total) implements Event {}

  /** A write on a branch, and how many of its rows were left by the reset that followed. */
  record Reset(String database, Attempt write, long rowsLeft) implements Event {}

  /** The failure of a query that reads several shards at one instant. */
  record SumFailed(String database, Span span, Failure failure) implements Event {}

  /** A transaction that adds its number to the hot row, and inserts it into another table. */
  record HotWrite(Attempt attempt) implements Event {}

  /** The numbers in that table, at rest. */
  record HotNumbers(List<Integer> numbers) implements Event {}

  /** A row of a side table. A write raises its version, and copies that into its note. */
  record SideRow(int id, int version, int edition, int note) {}

  /** A commit on a side table: one statement for each row. */
  record SideWrite(String table, Attempt attempt, List<Integer> ids, List<SideRow> returned)
      implements Event {}

  /** One query of a whole side table in production. */
  record SideRead(String table, Span span, int expectedRows, List<SideRow> rows) implements Event {}

  /** Within the span, a merge or a revert gave a side table this edition of its schema. */
  record Edition(String table, int number, Span span, boolean byRevert) implements Event {}

  /**
   * A row of the orders.
   *
   * @param born tells it from all others, whatever key it has
   */
  record Order(int born, int id, long price, String state, int note, int edition) {
    /** What an {@link Edition} of the orders calls their table. */
    public static final String TABLE = "orders";
  }

  /**
   * What an edition of the orders shows.
   *
   * @param surcharge what rewrites have added to each price
   * @param states in their declared order
   * @param renamed the present name of {@link OrderChange#RENAMED}
   */
  record OrderSchema(int edition, long surcharge, List<String> states, String renamed)
      implements Event {}

  /** What a statement makes of an order. Each update adds one to its version and its price. */
  record OrderChange(int born, int id, int version, String state) {
    public static final int NO_KEY = -1;
    public static final String RENAMED = "middle";

    public boolean deletes() {
      return id == NO_KEY;
    }

    public int note() {
      return version + 1;
    }
  }

  /** A commit on the orders: one statement for each change. */
  record OrderWrite(Attempt attempt, List<OrderChange> changes, List<Order> returned)
      implements Event {}

  /** One query of all orders in production, sorted by state. */
  record OrderRead(Span span, List<Order> rows) implements Event {}

  /**
   * The same query, on a branch that caught up and was paused within {@code cut}.
   *
   * @param likeProduction whether production has that edition too, and so the same notes
   */
  record BranchOrders(
      String database, Span cut, int edition, boolean likeProduction, List<Order> rows)
      implements Event {}

  /** A revert while production held a row that the old schema does not allow. */
  record RevertAgainstMisfit(String branch, boolean refused) implements Event {}

  /** A write on a branch, which sets an account's owner to the write's id. */
  record OwnWrite(
      String database,
      long id,
      long account,
      Span span,
      Outcome outcome,
      @Nullable Failure failure,
      List<Row> returned)
      implements Event {}

  enum Extent {
    /** One account. */
    POINT,
    /** Both tables, while they change. */
    SCAN,
    /** Both tables of a paused branch, or of production at rest. */
    CUT
  }

  /** A read. On a branch, P was {@code before} earlier than it and {@code after} later. */
  record Read(
      String database,
      int connection,
      Span span,
      Extent extent,
      List<Long> before,
      List<Long> after,
      List<Row> rows)
      implements Event {}

  record ReadFailed(String database, Span span, boolean inTransaction, Failure failure)
      implements Event {}

  /**
   * The positions that a database reported.
   *
   * @param covers a time by which every acknowledged write must be within them, or 0
   */
  record Positions(String database, Span span, List<Long> positions, long covers)
      implements Event {}

  /**
   * A schema that a branch was given.
   *
   * @param epoch the one that its accounts must show
   * @param renamed whether two columns of the accounts have each other's first names
   * @param rekeyed whether both tables have their second primary key
   */
  record Generation(int number, int epoch, boolean renamed, boolean rekeyed) implements Event {}

  /** The accounts' primary key in production's DDL, after a merge that was to change it. */
  record PrimaryKey(int generation, List<String> columns) implements Event {}

  /** A branch took a generation of the schema: by its creation, its DDL or a rebase. */
  record Reshape(String database, Span span, int generation) implements Event {}

  /** From this time production may swap to the generation. */
  record SwapAllowed(int generation, long time) implements Event {}

  /** The command that followed a merge has returned. */
  record MergeEnded(
      int generation,
      long time,
      String state,
      boolean conflicting,
      int swapAttempts,
      double longestBlockMillis)
      implements Event {}

  /** A run of the command line, and whether the workload counts its answer as a proper one. */
  record Command(List<String> arguments, Span span, int exitCode, boolean proper, String output)
      implements Event {}

  /** A fault, until the cluster had recovered. One elsewhere excuses nothing in production. */
  record Fault(String kind, String target, Span span, boolean inProduction) implements Event {}

  /**
   * Load beyond what the cluster can serve, and the errors that it got.
   *
   * @param pastLimit whether it asked for more than a stated limit, so that waiting is no answer
   */
  record Overload(Span span, boolean pastLimit, long served, Set<Failure> refusals)
      implements Event {}

  /** The bytes of the files that a long copy ended with, and of those that predate a late crash. */
  record Resumed(String work, long madeBytes, long keptBytes) implements Event {}

  /** The command {@code restart} touched a node while these others of production were down. */
  record Restarted(String node, List<String> down) implements Event {}

  /** Whether a machine that had been replaced got back into the cluster, when it was started. */
  record Returned(String node, boolean admitted) implements Event {}

  /** How many of the packets between production's nodes were overheard, and showed a row's text. */
  record Overheard(long packets, long readable) implements Event {}

  /**
   * What the disks still held, long after the last merge had ended and the last branch was dropped.
   */
  record Leftovers(List<String> found) implements Event {}

  /** A node died by itself, or work did not go on without an operator. */
  record Breakdown(long time, String what) implements Event {}

  /** The checker's own process did not run for this long, so the machine was overloaded. */
  record Hiccup(Span span) implements Event {}
}
