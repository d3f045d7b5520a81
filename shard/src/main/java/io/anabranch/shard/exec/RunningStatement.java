package io.anabranch.shard.exec;

import io.anabranch.base.Bytes;
import io.anabranch.model.schema.TableId;
import io.anabranch.protocol.sql.Arguments;
import io.anabranch.protocol.sql.Begun;
import io.anabranch.protocol.sql.Deferral;
import io.anabranch.protocol.sql.Operation;
import io.anabranch.protocol.sql.Reply;
import io.anabranch.protocol.sql.StampRequests.ReadAt;
import io.anabranch.protocol.sql.StatementRequests;
import io.anabranch.protocol.sql.StatementRequests.Origin;
import io.anabranch.protocol.sql.StatementRequests.Statement;
import io.anabranch.shard.query.Candidate;
import io.anabranch.shard.query.Compiler;
import io.anabranch.shard.query.Scan;
import io.anabranch.shard.role.Database;
import io.anabranch.shard.state.LockKey;
import io.anabranch.shard.term.ShardTerm;
import io.anabranch.shard.txn.Load;
import io.anabranch.shard.txn.LockTable;
import io.anabranch.shard.txn.ShardTransaction;
import io.anabranch.shard.txn.TableAccess;
import io.anabranch.shard.txn.Transactions;
import io.anabranch.store.Snapshot;
import io.anabranch.store.rocks.Miss;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** A statement that writes or locks, which works on a few rows at a time. */
final class RunningStatement extends RunningStep {
  private static final int MANY_ROWS = 32;
  private static final int ROWS_LOOKED_AHEAD = 64;

  /** Foreign keys get a turn at so many duties, which then share each search for children. */
  private static final int MOST_QUEUED_DUTIES = 8192;

  private final Origin origin;
  private final boolean whole;
  private @Nullable RowWork work;
  private @Nullable Load load;

  private @Nullable BackgroundScan scan;
  private @Nullable Candidates candidates;

  /** The key of the candidate at hand, when the statement last looked. */
  private @Nullable Bytes lastKey;

  private List<Bytes> newRows = List.of();
  private List<Candidate> found = List.of();
  private @Nullable UnaryOperator<Bytes> toPresentSchema;
  private int next;
  private int lookedAhead;
  private int locksBeforeItem;
  private int failingRow = -1;
  private boolean inserts;
  private boolean declined;
  private boolean misfits;

  RunningStatement(
      ShardTerm term,
      Transactions transactions,
      Reads reads,
      ShardTransaction transaction,
      Statement statement,
      Origin origin,
      Deferral deferral,
      boolean whole) {
    super(term, transactions, reads, transaction, statement, deferral);
    this.origin = origin;
    this.whole = whole;
  }

  @Override
  int failingRow() {
    return failingRow;
  }

  @Override
  void release() {
    super.release();
    if (work != null) {
      work.cancel();
    }
    if (scan != null) {
      scan.close();
    }
    if (load != null) {
      load.close();
    }
    if (candidates != null) {
      candidates.close();
      candidates = null;
    }
  }

  @Override
  void prepare() {
    CompletableFuture<Void> obstacle =
        Load.mayJoin(transaction)
            ? reads.switchToAwait(statement, transaction)
            : reads.obstacle(statement, transaction);
    if (obstacle != null) {
      after(obstacle, _ -> prepare());
      return;
    }
    Database database = term.database(statement.database());
    if (database.schema().version() != statement.schemaVersion()
        && !transactions.crossedSwaps().mayGoOn(statement, transaction)) {
      TableId loaded = origin.loads();
      if (loaded == null) {
        stop(new Reply.Stale(database.schema()));
        return;
      }
      toPresentSchema =
          transactions
              .crossedSwaps()
              .translatorFrom(statement.database(), statement.schemaVersion(), loaded);
    }
    Compiler.Compiled plan =
        transactions.compiler().compile(statement.database(), database.schema(), statement.plan());
    CompletableFuture<Void> loading = transaction.staging().moving();
    if (loading != null && !(plan instanceof Compiler.OnTable on && on.plan().onlyInserts())) {
      after(loading, _ -> prepare());
      return;
    }
    if (plan instanceof Compiler.OnTable on && awaits(on.rules().table().id())) {
      after(nextLook(), _ -> prepare());
      return;
    }
    switch (plan) {
      case Compiler.Linked _ -> throw new IllegalArgumentException("linked reads take no locks");
      case Compiler.Advisory advisory ->
          lockAdvisory(
              new AdvisoryWork(transactions.locks(), transaction, statement, advisory.operation()));
      case Compiler.OnTable compiled -> {
        TableId table = compiled.rules().table().id();
        try {
          misfits = fromMemory(() -> database.hasMisfits(table, term.shard().store()));
        } catch (Miss miss) {
          after(term.fetch(List.of(miss)), _ -> prepare());
          return;
        }
        begin(compiled);
      }
    }
  }

  private void begin(Compiler.OnTable compiled) {
    TableId table = compiled.rules().table().id();
    Operation operation = compiled.plan().operation();
    if (!(operation instanceof Operation.Select)) {
      if (term.shard().role().doubtsLock(statement.database())) {
        after(term.shard().role().learnLock(statement.database()), _ -> prepare());
        return;
      }
      term.shard().role().requireWritable(statement.database());
    }
    if (origin.firstVersion() < statement.schemaVersion()
        && !(operation instanceof Operation.Select)) {
      transactions
          .crossedSwaps()
          .requireSameMeaning(
              statement.database(), compiled.rules().table(), origin.firstVersion());
    }
    transaction.use(table);
    transaction.runsOn(statement.schemaVersion());

    var access =
        new TableAccess(transactions, transaction, transaction.step(), compiled.rules(), term);
    Arguments arguments = statement.arguments();
    work = new RowWork(transaction, compiled.plan(), arguments, access, term.shard());

    inserts = operation instanceof Operation.Insert;
    if (operation instanceof Operation.Insert insert && insert.moved() != null) {
      access.noteNewKey();
    }
    if (operation instanceof Operation.Delete delete && delete.emptied() != null) {
      transaction.duties().truncates(transaction.step(), delete.emptied());
    }
    if (inserts) {
      if (arguments.rows().size() >= MANY_ROWS) {
        access.expectManyNewKeys();
      }
      if (compiled.plan().onlyInserts()
          && toPresentSchema == null
          && Load.canFill(compiled.rules())) {
        load =
            new Load(
                term,
                transactions,
                transaction,
                access,
                reference -> keys().lockerOf(reference),
                this::isOver);
      }
      newRows = arguments.rows();
      goOn();
      return;
    }
    Operation.Source source = compiled.plan().source();
    if (arguments.begun() instanceof Begun.LockedBy(int step)) {
      work.listWrittenAfter(step);
      finish(work.result(misfits));
    } else if (arguments.begun() instanceof Begun.InPast past) {
      var at = new ReadAt(past.stamp(), false);
      after(term.stamps().fence(at.stamp()), _ -> findInPast(compiled, at));
    } else if (namesOneRow(compiled)) {
      List<Bytes> keys = arguments.keys();
      found = keys.isEmpty() ? List.of() : List.of(new Candidate(keys.getFirst(), null));
      after(transactions.prepared().awaitFinalRows(statement, source), _ -> goOn());
    } else {
      after(
          transactions.prepared().awaitWriters(statement, source),
          _ -> find(compiled, reads.scans().present(statement.database())));
    }
  }

  private void findInPast(Compiler.OnTable compiled, ReadAt at) {
    if (reads.past().database(statement.database(), at.stamp()).schema().version()
        > statement.schemaVersion()) {
      stop(new Reply.Stale(term.database(statement.database()).schema()));
      return;
    }
    Operation.Source source = compiled.plan().source();
    CompletableFuture<Void> concluded = reads.past().obstacle(statement, source, at);
    if (concluded == null) {
      find(compiled, reads.past().view(statement, source, at));
    } else {
      after(concluded, _ -> findInPast(compiled, at));
    }
  }

  private void find(Compiler.OnTable compiled, View view) {
    TableId table = compiled.plan().source().table();
    // A transaction with a snapshot follows no row: it fails where one has changed.
    candidates =
        transaction.snapshot() != null
            ? null
            : new Candidates(
                transactions.moveHistory(),
                term.shard()
                    .role()
                    .followFeed(statement.database(), view.database(), table, view.snapshot()),
                statement.database(),
                table,
                statement.arguments().begun(),
                view);
    Scan.Slice all;
    try (Snapshot store = view.snapshot().get()) {
      all = reads.scans().atOnce(view, store, statement, compiled, transaction);
    }
    if (all == null) {
      scan = reads.scans().scan(view, statement, compiled, transaction);
      goOn();
    } else {
      take(all);
    }
  }

  /**
   * Returns whether all that it reads is the row of one key. Its instant can then be that of its
   * last look at the row, so it needs no snapshot, and may see a commit that is not yet applied.
   */
  private boolean namesOneRow(Compiler.OnTable compiled) {
    Arguments arguments = statement.arguments();
    return arguments.ranges().isEmpty()
        && arguments.keys().size() <= 1
        && arguments.begun() == null
        && !compiled.plan().hasVolatileCondition();
  }

  private void take(Scan.Slice slice) {
    found = slice.candidates();
    next = 0;
    goOn();
  }

  private int items() {
    return inserts ? newRows.size() : found.size();
  }

  private void goOn() {
    CompletableFuture<Void> moving = transaction.staging().moving();
    if (load != null && !declined && load.suits(newRows.subList(next, items()))) {
      after(load.stageSome(newRows.subList(next, items())), this::loaded);
    } else if (moving != null && next < items()) {
      after(moving, _ -> goOn());
    } else {
      locksBeforeItem = transaction.locks().size();
      workOnItems();
    }
  }

  private void loaded(int rows) {
    Objects.requireNonNull(work).inserted(rows);
    declined = rows == 0;
    next += rows;
    goOn();
  }

  private void workOnItems() {
    RowWork rows = Objects.requireNonNull(work);
    rows.refresh();
    long start = term.nanos();
    for (int turn = 0; next < items() && !rows.satisfied(); turn++) {
      if (isTurnOver(turn, start)) {
        term.later(() -> guarded(this::workOnItems));
        return;
      }
      Duration rest = transactions.slowRows().rest(statement.database());
      if (rest.isPositive()) {
        after(term.after(rest), _ -> workOnItems());
        return;
      }
      if (!workOnItem(rows)) {
        return;
      }
      next++;
      locksBeforeItem = transaction.locks().size();
      CompletableFuture<Void> move = transactions.stager().moveIfDue(transaction);
      if (move != null) {
        failingRow = -1;
        after(move, _ -> goOn());
        return;
      }
      if (transaction.duties().queued() >= MOST_QUEUED_DUTIES) {
        failingRow = -1;
        keepKeys(false, this::goOn);
        return;
      }
    }
    if (scan != null && scan.hasMore() && !rows.satisfied()) {
      after(term.onLoop(scan.next()), this::take);
    } else {
      requireNoneMissed(rows);
      failingRow = -1;
      keepKeys(whole, () -> finish(rows.result(misfits)));
    }
  }

  private void requireNoneMissed(RowWork rows) {
    if (candidates != null && !rows.satisfied()) {
      candidates.requireNoneMissed(
          term.shard().shard(),
          departed ->
              departed.row() == null
                  || departed.schemaVersion() != statement.schemaVersion()
                  || rows.matches(departed.row()));
    }
  }

  /** Returns false if the statement now waits, for a lock, the disk or a costly expression. */
  private boolean workOnItem(RowWork rows) {
    failingRow = inserts ? next : -1;
    long counted = rows.table().rules().countedNanos();
    try {
      if (!fromMemory(
          () -> inserts ? rows.insert(translated(newRows.get(next))) : takeCandidate(rows))) {
        transactions.locks().releaseLatest(transaction, locksBeforeItem);
      }
    } catch (Miss miss) {
      after(term.fetch(withNextRows(miss, rows)), _ -> workOnItems());
      return false;
    } catch (CostlyRows.TooCostly costly) {
      after(term.onLoop(reads.compute(statement.database(), costly)), _ -> workOnItems());
      return false;
    } catch (LockTable.Busy busy) {
      if (busy.key().kind() == LockKey.Kind.ROW_KEYS) {
        // Those who share the keys must be able to update the row while this waits for them.
        transactions.locks().releaseLatest(transaction, locksBeforeItem);
      }
      CompletableFuture<Void> concluded =
          rows.waitsForLocks()
              ? null
              : transactions.prepared().awaitHolder(transaction, busy.key());
      if (concluded != null) {
        after(concluded, _ -> workOnItems());
        return false;
      }
      if (!rows.skipsLockedRows()) {

        awaitLock(busy.key(), this::workOnItems);
        return false;
      }
      transactions.locks().releaseLatest(transaction, locksBeforeItem);
    } finally {
      transactions
          .slowRows()
          .charge(statement.database(), rows.table().rules().countedNanos() - counted);
    }
    lastKey = null;
    return true;
  }

  /** An insert has what its next rows will miss fetched too. A scan has read all other rows. */
  private List<Miss> withNextRows(Miss miss, RowWork rows) {
    List<Miss> misses = new ArrayList<>(List.of(miss));
    if (inserts && toPresentSchema == null && next >= lookedAhead) {
      lookedAhead = Math.min(items(), next + 1 + ROWS_LOOKED_AHEAD);
      newRows.subList(next + 1, lookedAhead).forEach(row -> rows.table().missesOfNew(row, misses));
    }
    return misses;
  }

  private boolean takeCandidate(RowWork rows) {
    Candidate candidate = found.get(next);
    rows.table().requireAsInSnapshot(candidate.key());
    Bytes key =
        candidates == null ? candidate.key() : candidates.follow(candidate.key(), rows.table());
    if (key != null
        && !key.equals(candidate.key())
        && statement.arguments().begun() instanceof Begun.ByQuery
        && statement.arguments().keys().contains(key)) {
      // The gateway tells the rows of its batch apart by their keys.
      throw StatementRequests.joinedRowChanged();
    }
    if (lastKey != null && !lastKey.equals(key)) {
      // The lock that it waited for is on a key that the row has left.
      transactions.locks().releaseLatest(transaction, locksBeforeItem);
    }
    lastKey = key;
    return key != null && rows.take(candidate, key);
  }

  private Bytes translated(Bytes row) {
    return toPresentSchema == null ? row : toPresentSchema.apply(row);
  }

  private void lockAdvisory(AdvisoryWork keys) {
    AdvisoryWork.Obstacle obstacle = keys.goOn();
    if (obstacle != null && obstacle.waits()) {
      awaitLock(obstacle.key(), () -> lockAdvisory(keys));
      return;
    }
    CompletableFuture<Void> concluded =
        obstacle == null ? null : transactions.prepared().awaitHolder(transaction, obstacle.key());
    if (concluded == null) {
      finish(new Reply.Page(List.of(), keys.taken(), List.of(), null, false));
    } else {
      after(concluded, _ -> lockAdvisory(keys));
    }
  }

  @Override
  void finish(Reply result) {
    if (work != null) {
      work.close();
    }
    super.finish(result);
  }
}
