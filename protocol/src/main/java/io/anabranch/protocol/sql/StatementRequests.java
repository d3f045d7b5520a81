package io.anabranch.protocol.sql;

import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import io.anabranch.base.Bytes;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.model.schema.TableId;
import io.anabranch.net.Done;
import io.anabranch.net.Lane;
import io.anabranch.net.Mark;
import io.anabranch.net.NodeId;
import io.anabranch.net.Request;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.protocol.sql.Sheddable.Stake;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What gateways send to shard leaders to run statements. Every request may be repeated. */
public final class StatementRequests {
  /** How often a gateway vouches for its transactions and cursors. */
  public static final Duration KEEP_ALIVE_INTERVAL = Duration.ofSeconds(1);

  /** The position of a commit that wrote nothing. */
  public static final long NO_POSITION = -1;

  private static final String ROW_MOVED =
      "could not serialize access due to a concurrent change of a primary key";

  private static final String ROW_LEFT =
      "A row that the statement was about to lock went to another shard.";

  private static final String INDEX_UNFINISHED = "an index is still being built on this branch";

  private static final String SNAPSHOT_LOST = "the query lost its snapshot";
  private static final String TRANSACTION_LOST =
      "the transaction was rolled back because a shard lost it";
  private static final String NEEDS_TRANSACTION = "the result is too large to log with its commit";

  private static final String KEYS_UNCHECKED = "foreign keys must be checked before the commit";

  public static final String UNDECIDED =
      "The write does not fit a schema that is being switched to, and the shard that decides the switch is out of reach.";

  private StatementRequests() {}

  /** Returns the answer to a commit of one shard that must first take a {@link Plan#CHECK_KEYS}. */
  public static SqlException keysUnchecked() {
    return new SqlException(SqlState.SERIALIZATION_FAILURE, KEYS_UNCHECKED);
  }

  public static boolean areKeysUnchecked(SqlException error) {
    return KEYS_UNCHECKED.equals(error.getMessage());
  }

  /** Returns the error of an {@link Autocommit} that was undone, and must run in a transaction. */
  public static SqlException needsTransaction() {
    return new SqlException(SqlState.PROGRAM_LIMIT_EXCEEDED, NEEDS_TRANSACTION);
  }

  public static boolean needsTransaction(SqlException error) {
    return error.state() == SqlState.PROGRAM_LIMIT_EXCEEDED
        && NEEDS_TRANSACTION.equals(error.getMessage());
  }

  /** Returns the error of a statement that did nothing, because it needs such an index. */
  public static SqlException indexUnfinished() {
    return new SqlException(
        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
        INDEX_UNFINISHED,
        null,
        "Run the transaction again once `anabranch branch status` no longer says that it is building.");
  }

  public static boolean isIndexUnfinished(SqlException error) {
    return error.state() == SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE
        && INDEX_UNFINISHED.equals(error.getMessage());
  }

  /** Returns the error of a statement that was undone because one of its rows left the shard. */
  public static SqlException rowLeft() {
    return rowMoved(ROW_LEFT);
  }

  /** Returns the error of a statement that was undone because its rows may have moved. */
  public static SqlException movesForgotten() {
    return rowMoved("The shard cannot tell which rows have moved since the statement began.");
  }

  public static SqlException actionsOvertaken() {
    return rowMoved("A swap came between the statement's writes and its foreign keys' actions.");
  }

  public static SqlException joinedRowChanged() {
    return rowMoved(
        "Another transaction changed a value by which the statement had joined the row.");
  }

  private static SqlException rowMoved(String detail) {
    return new SqlException(
        SqlState.SERIALIZATION_FAILURE, ROW_MOVED, detail, "Run the transaction again.");
  }

  public static boolean isRowLeft(SqlException error) {
    return isRowMoved(error) && ROW_LEFT.equals(error.detail());
  }

  /** Returns whether only the statement need run again, and not its transaction. */
  public static boolean isRowMoved(SqlException error) {
    return error.state() == SqlState.SERIALIZATION_FAILURE && ROW_MOVED.equals(error.getMessage());
  }

  /** Returns the error of a transaction that a shard no longer has. */
  public static SqlException transactionLost() {
    return new SqlException(
        SqlState.SERIALIZATION_FAILURE,
        TRANSACTION_LOST,
        "The shard changed its leader, or stopped hearing from the gateway.",
        "Run the transaction again.");
  }

  public static boolean isTransactionLost(SqlException error) {
    return error.state() == SqlState.SERIALIZATION_FAILURE
        && TRANSACTION_LOST.equals(error.getMessage());
  }

  /** Returns whether a commit failed only because a swap's outcome came too slowly. */
  public static boolean metUndecidedSwap(SqlException error) {
    return UNDECIDED.equals(error.detail());
  }

  /** Returns the error of a query whose remaining pages are gone. */
  public static SqlException snapshotLost(int shard) {
    return new SqlException(
        SqlState.SERIALIZATION_FAILURE,
        SNAPSHOT_LOST,
        "The node that was reading shard "
            + shard
            + " stopped, or stopped hearing from the gateway.",
        "Run the query again.");
  }

  public static boolean isSnapshotLost(SqlException error) {
    return error.state() == SqlState.SERIALIZATION_FAILURE
        && SNAPSHOT_LOST.equals(error.getMessage());
  }

  /**
   * A request's place in its transaction. The shard refuses a number below one that it has seen,
   * and first undoes whatever came after {@code keepThrough}. That one rule makes retries,
   * statement rollback and savepoints safe against lost and late messages.
   *
   * @param token names the transaction's state in one leader's memory; 0 before it has any
   * @param seeds true once it has seed rows, from version 7. It must then ride a switch, which a
   *     staged transaction cannot
   */
  public record Step(
      TransactionId transaction, long token, int number, int keepThrough, @Nullable Boolean seeds) {
    public Step(TransactionId transaction, long token, int number, int keepThrough) {
      this(transaction, token, number, keepThrough, null);
    }

    /** Returns it as a step that undoes nothing of its own earlier run. */
    public Step keepingItself() {
      return new Step(transaction, token, number, number, seeds);
    }
  }

  /**
   * An encoded {@link Plan} and its arguments.
   *
   * @param lockTimeout the longest wait for any one lock, or null for no limit
   * @param siblings the other open transactions of its connection, which cannot go on while it
   *     waits
   */
  public record Statement(
      DatabaseId database,
      long schemaVersion,
      Bytes plan,
      Arguments arguments,
      @Nullable Duration lockTimeout,
      List<TransactionId> siblings) {
    /** Statements share a plan, or parameters, of this length. */
    public static final int SHARED_BYTES = 64 << 10;

    /** A statement may come to dozens of a node's shards at once, and wait at each. */
    private static final Interner<Bytes> SHARED = Interners.newWeakInterner();

    public Statement {
      plan = plan.length() < SHARED_BYTES ? plan : SHARED.intern(plan);
      Bytes parameters = arguments.parameters().row();
      if (parameters.length() >= SHARED_BYTES) {
        arguments = arguments.withParameters(new Tuple(SHARED.intern(parameters)));
      }
    }

    public Statement withPageBytes(int bytes) {
      return withArguments(arguments.withPageBytes(bytes));
    }

    public Statement withArguments(Arguments others) {
      return new Statement(database, schemaVersion, plan, others, lockTimeout, siblings);
    }

    /** Returns a copy that fails with 55P03 where this one would wait for a lock. */
    public Statement impatient() {
      return new Statement(database, schemaVersion, plan, arguments, Duration.ZERO, siblings);
    }
  }

  /**
   * What a gateway has seen, which it passes on with each write.
   *
   * @param cutId the newest cut on any shard; this shard marks it before it commits
   * @param logIndex an index of this shard's log from before the first copy of the request was sent
   * @param stamp the newest stamp on any shard; this shard's commit gets no lower one
   */
  public record Seen(long cutId, long logIndex, long stamp) {}

  /** Asks where a shard stands, for a gateway that has not heard from it lately. */
  public record ReadSeen() implements Request<Seen> {}

  /**
   * A reply, the transaction's token, and the position if the statement committed.
   *
   * @param lockWaitNanos how long an open transaction has waited for locks on this shard so far
   * @param large whether the transaction is staged, so that its commit will take time to drain
   * @param ahead whether it has updated a row whose previous writer may not be visible yet
   * @param keys null if foreign keys have written nothing in this step, and have nothing left to do
   */
  public record Answer(
      Reply reply,
      long token,
      long lockWaitNanos,
      long position,
      boolean large,
      boolean ahead,
      Seen seen,
      @Nullable KeyReport keys) {
    /** Returns it as it is, or without a page that the gateway has not made room for. */
    public Answer within(int pageBytes) {
      return reply instanceof Reply.Page page && page.weight() > pageBytes
          ? new Answer(
              new Reply.Withheld(Math.toIntExact(page.weight())),
              token,
              lockWaitNanos,
              position,
              large,
              ahead,
              seen,
              keys)
          : this;
    }
  }

  /**
   * What foreign keys have done in a step, and what they leave for a {@link Plan#CHECK_KEYS}.
   *
   * @param written the tables that their actions wrote
   * @param due whether work waits for the end of the statement
   * @param pending whether any waits, for that or for the commit
   */
  public record KeyReport(List<TableId> written, boolean due, boolean pending) {}

  /**
   * Reads without locks, from one snapshot.
   *
   * @param at null for the newest rows, if this is all that the statement reads
   */
  public record Query(
      Step step, Statement statement, StampRequests.@Nullable ReadAt at, Stake stake)
      implements Request<Queried>, Sheddable {
    public Query(Step step, Statement statement, StampRequests.@Nullable ReadAt at) {
      this(step, statement, at, Stake.HERE);
    }
  }

  /**
   * A query's first page.
   *
   * @param stamp the stamp as of which it reads
   * @param highestStamp that of the latest commit that it may show, which later writes must follow
   * @param keepsNoInstant true if there is no other replica to keep one, or no disk to log one
   * @param cursor the number of the scan that has the later pages
   * @param readers the followers that should get the next such queries, if any
   */
  public record Queried(
      Reply reply,
      long stamp,
      long highestStamp,
      boolean keepsNoInstant,
      long cursor,
      @Nullable List<NodeId> readers) {
    public Queried(Reply reply, long stamp) {
      this(reply, stamp, stamp, false);
    }

    public Queried(Reply reply, long stamp, long highestStamp, boolean keepsNoInstant) {
      this(reply, stamp, highestStamp, keepsNoInstant, 0, null);
    }

    public Queried withCursor(long number) {
      return new Queried(reply, stamp, highestStamp, keepsNoInstant, number, readers);
    }

    public Queried withReaders(List<NodeId> followers) {
      return followers.isEmpty()
          ? this
          : new Queried(reply, stamp, highestStamp, keepsNoInstant, cursor, followers);
    }
  }

  /** Reads a later page of a query, from the replica that gave the first, which is number 0. */
  public record Fetch(TransactionId transaction, int step, int page, long cursor)
      implements Request<Reply> {
    @Override
    public Lane lane() {
      return Lane.BULK;
    }
  }

  /** Ends a query before its last page. */
  public record CloseCursor(TransactionId transaction, int step) implements Request<Done> {}

  /**
   * Writes or locks rows, and commits at once.
   *
   * @param repeated whether another copy may be under way, which must then never take effect later
   */
  public record Autocommit(
      TransactionId transaction, Statement statement, Seen seen, boolean repeated, Stake stake)
      implements Request<Answer>, Sheddable {}

  /**
   * Says in which schema a statement's values were made, in case a swap has overtaken them.
   *
   * @param firstVersion the schema version on which its transaction first used any table
   * @param loads its table, if it only inserts rows that cannot be made again. The shard then
   *     translates them, where it would otherwise say that the statement is stale.
   * @param snapshot the stamp as of which its transaction reads, at REPEATABLE READ
   */
  public record Origin(long firstVersion, @Nullable TableId loads, @Nullable Long snapshot) {}

  /**
   * Writes or locks rows in a transaction.
   *
   * @param whole false if the client's statement may go on, and so may yet mend a foreign key
   */
  public record Execute(
      Step step, Statement statement, Origin origin, Deferral deferral, boolean whole, Stake stake)
      implements Request<Answer>, Sheddable {
    public Execute with(Stake newStake) {
      return new Execute(step, statement, origin, deferral, whole, newStake);
    }

    public Execute withPageBytes(int bytes) {
      return new Execute(step, statement.withPageBytes(bytes), origin, deferral, whole, stake);
    }
  }

  /** Only takes the step, which stops a running statement and undoes what is not kept. */
  public record Rewind(Step step) implements Request<Done> {}

  /**
   * Waits until the previous writers of the rows that a transaction updated are visible or gone.
   */
  public record AwaitEarlierWriters(TransactionId transaction) implements Request<Done> {}

  /**
   * Fails an {@link Autocommit} with 57014, unless it is already committing. A statement in a
   * transaction is stopped by {@link Rewind}, whose step keeps a late copy from stopping the next
   * one.
   */
  public record Interrupt(TransactionId transaction) implements Request<Done> {}

  /**
   * Fails a transaction if another waits for one of its locks. Its gateway sends this while the
   * transaction's DDL waits for a catalog that does not answer.
   */
  public record GiveWay(TransactionId transaction) implements Request<Done> {}

  /**
   * Waits a while for a large transaction that has committed to be drained, which frees its locks.
   */
  public record AwaitDrain(TransactionId transaction) implements Request<Drained> {}

  public record Drained(boolean done) {}

  /** Waits a while for an open transaction's writes to be brought through the swaps that it met. */
  public record AwaitTranslation(Step step) implements Request<Translated> {}

  public record Translated(boolean done) {}

  /** Rolls a transaction back, unless it is already committing. */
  public record Rollback(TransactionId transaction) implements Request<Done> {}

  /** Vouches for the cursors of transactions, to the replica that holds them. */
  public record KeepCursors(List<TransactionId> transactions) implements Request<Done> {
    @Override
    public Lane lane() {
      return Lane.CONTROL;
    }
  }

  /** Vouches for transactions. A shard ends those that nobody vouches for. */
  public record KeepAlive(List<TransactionId> transactions) implements Request<Done> {
    @Override
    public Lane lane() {
      return Lane.CONTROL;
    }
  }

  /** Asks a gateway, for a shard's leader, which of these transactions it is done with there. */
  public record FindAbandoned(int shard, List<TransactionId> transactions)
      implements Request<Abandoned> {
    @Override
    public Lane lane() {
      return Lane.CONTROL;
    }
  }

  /** Transactions that their gateway has ended, or that are from an earlier life of it. */
  public record Abandoned(List<TransactionId> transactions) {}

  /**
   * Prepares a transaction that holds DDL, to commit exactly if the switch of that DDL swaps. Once
   * the switch has ended, a repeated {@link CommitRequests.Commit} gives the position.
   *
   * @param firstRows this shard's rows of the tables that the switch creates
   */
  public record Ride(
      Step step, DatabaseId database, long switchId, Map<TableId, List<Bytes>> firstRows, Seen seen)
      implements Request<Done> {}

  /** A query of production's newest rows, for a follower that the leader has named. */
  public record QueryFollower(Statement statement) implements Request<FollowerAnswer> {}

  /**
   * A follower's answer. One that can serve no query at all fails instead.
   *
   * @param whole all the rows, or null if the leader must run this query
   * @param mark the leader's term, and an index that covers all that the rows show
   */
  public record FollowerAnswer(@Nullable Queried whole, Mark mark) {}
}
