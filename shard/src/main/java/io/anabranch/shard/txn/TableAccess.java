package io.anabranch.shard.txn;

import io.anabranch.base.Bytes;
import io.anabranch.base.SqlException;
import io.anabranch.model.row.KeyRange;
import io.anabranch.model.row.LockMode;
import io.anabranch.model.row.RowChange;
import io.anabranch.model.row.RowCursor;
import io.anabranch.model.schema.IndexId;
import io.anabranch.model.schema.TableId;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.shard.query.TableRules;
import io.anabranch.shard.query.TableRules.UniqueValue;
import io.anabranch.shard.query.Violations;
import io.anabranch.shard.role.TableReader;
import io.anabranch.shard.staging.RowVersion;
import io.anabranch.shard.staging.StagedRows;
import io.anabranch.shard.staging.StagedTable;
import io.anabranch.shard.staging.StagedWrites;
import io.anabranch.shard.state.LockKey;
import io.anabranch.shard.term.ShardTerm;
import io.anabranch.shard.term.StagingLimits;
import io.anabranch.store.rocks.Miss;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One step's reads and writes of one table, under locks. A method that meets another transaction's
 * lock throws {@link LockTable.Busy} before it has written anything. So does one that throws {@link
 * Miss}.
 */
public final class TableAccess {

  private final Transactions transactions;
  private final ShardTransaction transaction;
  private final int step;
  private final TableRules rules;
  private final TableId table;
  private final ShardTerm term;
  private final CommittedRows committed;
  private final int trees;
  private @Nullable StagedRows staged;

  public TableAccess(
      Transactions transactions,
      ShardTransaction transaction,
      int step,
      TableRules rules,
      ShardTerm term) {
    this.transactions = transactions;
    this.transaction = transaction;
    this.step = step;
    this.rules = rules;
    this.table = rules.table().id();
    this.term = term;
    this.committed = new CommittedRows(reader());
    this.trees = term.database(transaction.database()).rowCost(table);
    this.staged = stagedRows();
  }

  /** Starts a new task: since the last one, a branch may have moved the table to other trees. */
  public void refresh() {
    committed.readFrom(reader(), term.shard().store().appliedIndex());
    staged = stagedRows();
  }

  private @Nullable StagedRows stagedRows() {
    StagedWrites writes = transaction.staging().writes();
    return writes == null ? null : transaction.staging().rows(writes, term.shard().store());
  }

  public void expectManyNewKeys() {
    committed.expectManyNewKeys();
  }

  private TableReader reader() {
    return term.database(transaction.database()).table(table, term.shard().store());
  }

  /** Returns the committed rows, without the transaction's own writes. */
  public TableReader committed() {
    return committed.table();
  }

  /**
   * Returns the keys of the staged rows that may be in a range, unless there are more than so many.
   */
  public Optional<List<Bytes>> fewStaged(@Nullable IndexId index, KeyRange range, int most) {
    return staged == null ? Optional.of(List.of()) : staged.fewIn(table, index, range, most);
  }

  public TableRules rules() {
    return rules;
  }

  /** Returns how many trees a row goes into. */
  int trees() {
    return trees;
  }

  /** Returns whether no row has a key, and nobody has a claim to it, this transaction included. */
  boolean isUnused(Bytes key) {
    LockKey row = LockKey.row(transaction.database(), table, key);
    return transactions.locks().holder(row) == null
        && !transactions.earlyReleases().hasLine(row)
        && transactions.unapplied().find(row) == null
        && committed.get(key) == null;
  }

  /** Returns the same of a unique value, which any uncommitted row that took it has locked. */
  boolean isUnused(UniqueValue value) {
    return transactions.locks().holder(lockOf(value)) == null && !committed.has(value);
  }

  /** Lists what the insert of a row would have to read from the disk, as far as that is cheap. */
  public void missesOfNew(Bytes row, List<Miss> misses) {
    TableReader rows = committed.table();
    try {
      missOf(rules.key(row), misses);
      if (!rules.hasSlowIndex()) {
        rules.uniqueValues(row).forEach(value -> listMiss(() -> keysIn(rows, value), misses));
      }
    } catch (SqlException _) {
      // The row is not complete yet, or will fail in its turn.
    }
  }

  /** Lists the read of a committed row, if memory lacks it. */
  void missOf(Bytes key, List<Miss> misses) {
    listMiss(() -> committed.table().get(key) != null, misses);
  }

  private void listMiss(Supplier<?> read, List<Miss> misses) {
    try {
      term.shard().store().reads().fromMemory(read);
    } catch (Miss miss) {
      misses.add(miss);
    }
  }

  /** Returns the row that a write to the key would replace. */
  public @Nullable Bytes current(Bytes key) {
    WriteSet.Write own = transaction.writes().find(table, key);
    if (own != null && !own.change().isUndoneInsert()) {
      if (transaction.isAhead()) {
        transaction.sawUnapplied();
      }
      return own.change().after();
    }
    RowVersion earlier = own == null ? stagedWrite(key) : null;
    if (earlier != null) {
      return earlier.after();
    }
    RowChange unapplied =
        transactions.unapplied().find(LockKey.row(transaction.database(), table, key));
    if (unapplied != null) {
      transaction.sawUnapplied();
      return unapplied.after();
    }
    return committed.get(key);
  }

  /** Returns the staged write of a key, unless that is an insert which was deleted again. */
  private @Nullable RowVersion stagedWrite(Bytes key) {
    RowVersion write = staged == null ? null : staged.write(table, key);
    return write == null || write.isUndoneInsert() ? null : write;
  }

  /** Returns whether a write of the transaction's takes the place of the committed row. */
  boolean isWritten(Bytes key) {
    WriteSet.Write own = transaction.writes().find(table, key);
    return own == null ? stagedWrite(key) != null : !own.change().isUndoneInsert();
  }

  public boolean writtenInThisStep(Bytes key) {
    return writtenAfter(step - 1, key);
  }

  public boolean writtenAfter(int earlierStep, Bytes key) {
    WriteSet.Write own = transaction.writes().find(table, key);
    if (own != null) {
      return own.step() > earlierStep;
    }
    RowVersion earlier = staged == null ? null : staged.write(table, key);
    return earlier != null && earlier.origin().step() > earlierStep;
  }

  /** Returns whether the transaction had written a key before this step. */
  public boolean writtenEarlier(Bytes key) {
    WriteSet.Write own = transaction.writes().find(table, key);
    while (own != null && own.step() >= step) {
      own = own.previous();
    }
    if (own != null) {
      return !own.change().isUndoneInsert();
    }
    RowVersion earlier = staged == null ? null : staged.writeThrough(table, key, step - 1);
    return earlier != null && !earlier.isUndoneInsert();
  }

  /** Returns whether the {@link #current} row of a key, if it has one, is the feed's. */
  public boolean isFed(Bytes key) {
    return !transaction.database().equals(DatabaseId.PRODUCTION)
        && !isWritten(key)
        && transactions.unapplied().find(LockKey.row(transaction.database(), table, key)) == null
        && committed.table().isFed(key);
  }

  /** Fails if the transaction has a snapshot, and another has written the row since. */
  public void requireAsInSnapshot(Bytes key) {
    Long stamp = transaction.snapshot();
    if (stamp != null) {
      new FirstUpdater(transactions, term, transaction.database(), stamp).require(this, key);
    }
  }

  /** Locks a row. One that earlier writers have released is busy until they are logged. */
  public void lockRow(Bytes key, LockMode mode) {
    LockKey row = LockKey.row(transaction.database(), table, key);
    LockKey lock =
        row.as(
            switch (mode) {
              case KEY_SHARE -> LockKey.Kind.SHARED_KEYS;
              case SHARE -> LockKey.Kind.SHARED_ROW;
              case NO_KEY_UPDATE -> LockKey.Kind.ROW;
              case UPDATE -> LockKey.Kind.ROW_KEYS;
            });
    if (lock.kind().isShared() && transactions.locks().holds(transaction, row)) {
      lock = row;
    }
    transactions.locks().acquire(transaction, lock, step);
    // Those writers keep the row's keys locked if they have changed them.
    if (lock.kind() != LockKey.Kind.SHARED_KEYS
        && transactions.earlyReleases().writerBefore(transaction, row) != null) {
      throw new LockTable.Busy(lock.kind().isShared() ? lock : row);
    }
  }

  /** Is busy while another transaction may write a row, and takes no lock otherwise. */
  public void awaitWriter(Bytes key) {
    LockKey row = LockKey.row(transaction.database(), table, key);
    if (transactions.locks().holder(row) != null || transactions.earlyReleases().hasLine(row)) {
      lockRow(key, LockMode.SHARE);
    }
  }

  /**
   * Updates a row whose last write is not applied yet, without waiting for that. The update must
   * also hold for the applied row, so that its answer gives nothing away.
   *
   * @return false if it wrote nothing, and the row must be taken in the ordinary way
   */
  public boolean updateAhead(Bytes key, EarlyReleases.Update update) {
    LockKey row = LockKey.row(transaction.database(), table, key);
    EarlyReleases lines = transactions.earlyReleases();
    RowChange proposed = transactions.unapplied().find(row);
    if ((proposed == null && !lines.hasLine(row))
        || staged != null
        || transaction.writes().find(table, key) != null) {
      return false;
    }
    Bytes applied = committed.get(key);
    if (applied == null || update.of(applied) == null) {
      return false;
    }
    transactions.locks().acquire(transaction, row, step);
    RowChange unlogged = lines.lastWrite(row);
    Bytes before = Objects.requireNonNull(unlogged == null ? proposed : unlogged).after();
    Bytes after = before == null ? null : update.of(before);
    if (after == null) {
      return false;
    }
    put(key, before, after, committed.table().sourceOf(true));
    transaction.wentAhead();
    if (unlogged != null) {
      lines.follow(transaction, row, update);
    }
    return true;
  }

  public void lockValue(UniqueValue value) {
    transactions.locks().acquire(transaction, lockOf(value), step);
  }

  /** Returns the key of a row that has the value. Only its lock makes the absence of one last. */
  public @Nullable Bytes holderOf(UniqueValue value) {
    var candidates = new ArrayList<>(transaction.writes().takersOf(value));
    TableReader rows =
        staged == null
            ? committed.table()
            : new StagedTable(committed.table(), table, staged, () -> rules);
    candidates.addAll(keysIn(rows, value));
    return candidates.stream()
        .filter(key -> rules.has(current(key), value))
        .findFirst()
        .orElse(null);
  }

  public void insert(Bytes key, Bytes row) {
    requireFree(key, row);
    write(key, null, row);
    leaveDuties(key, null, row, key);
  }

  /** Replaces a locked row, perhaps under another key. */
  public void update(Bytes key, Bytes before, Bytes after) {
    Bytes newKey = rules.key(after);
    if (newKey.equals(key)) {
      write(key, before, after);
      leaveDuties(key, before, after, key);
      return;
    }
    requireFree(newKey, after);
    // Even a value that the row keeps is locked: until the commit is applied, its entry leads
    // nowhere.
    rules.uniqueValues(before).forEach(this::lockValue);
    rules.uniqueValues(after).forEach(this::lockValue);
    lockRow(key, LockMode.UPDATE);
    if (term.shard().store().reads().isCold()) {
      // The second write reads these, when it is too late to start afresh.
      rules.uniqueValues(after).forEach(this::holderOf);
    }
    write(key, before, null);
    write(newKey, null, after);
    transaction.moves().add(step, new Moves.Rekeyed(table, key, newKey));
    noteNewKey();
    leaveDuties(key, before, after, newKey);
  }

  /** Notes that a row which it has written here had another key, on this shard or another. */
  public void noteNewKey() {
    new KeyMarks(term, transactions).note(transaction, table);
  }

  /** Deletes a row that is locked {@link LockMode#UPDATE for update}. */
  public void delete(Bytes key, Bytes before) {
    write(key, before, null);
    transaction.moves().add(step, new Moves.Deleted(table, key));
    leaveDuties(key, before, null, null);
  }

  /** Deletes a locked row, which its caller will insert on another shard. */
  public void depart(Bytes key, Bytes before, Bytes after, int toShard) {
    boolean committedAsItIs = staged == null && transaction.writes().find(table, key) == null;
    lockRow(key, LockMode.UPDATE);
    write(key, before, null);
    long version = term.database(transaction.database()).schema().version();
    transaction
        .moves()
        .add(
            step,
            new Moves.Departed(table, key, toShard, version, committedAsItIs ? before : null));
    leaveDuties(key, before, after, null);
  }

  private void leaveDuties(
      Bytes key, @Nullable Bytes before, @Nullable Bytes after, @Nullable Bytes newKey) {
    if (!rules.links().all().isEmpty()) {
      transaction
          .duties()
          .written(step, rules.links(), new RowChange(table, key, before, after), newKey);
    }
  }

  /** Replaces, makes or deletes a locked row. */
  private void write(Bytes key, @Nullable Bytes before, @Nullable Bytes after) {
    claimUniqueValues(key, before, after);
    if (before != null && hasUndoneInsert(key)) {
      // The listed move from this key was another row's, so a statement that waits must look anew.
      transaction.moves().addUnlisted(table);
    }
    put(key, before, after, committed.table().sourceOf(before != null));
  }

  /** Only on a branch can a row show under such a key. */
  private boolean hasUndoneInsert(Bytes key) {
    if (transaction.database().equals(DatabaseId.PRODUCTION)) {
      return false;
    }
    WriteSet.Write own = transaction.writes().find(table, key);
    RowVersion earlier = own != null || staged == null ? null : staged.write(table, key);
    return own != null
        ? own.change().isUndoneInsert()
        : earlier != null && earlier.isUndoneInsert();
  }

  /** Makes a write again, with the source that it had the first time. */
  void writeAgain(Bytes key, @Nullable Bytes after, @Nullable Bytes source) {
    Bytes before = current(key);
    claimUniqueValues(key, before, after);
    put(key, replaced(key, before, source), after, source);
  }

  /** A bulk load gives its new rows no source. */
  private void put(
      Bytes key, @Nullable Bytes before, @Nullable Bytes after, @Nullable Bytes source) {
    Bytes known = source != null ? source : committed.table().sourceOf(false);
    // Pricing computes the entries once more, which only a branch owes to its neighbours.
    long nanos =
        transaction.database().equals(DatabaseId.PRODUCTION)
            ? 0
            : rules.nanosOfEntries(key, before) + rules.nanosOfEntries(key, after);
    int computing = (int) Math.min(nanos / StagingLimits.NANOS_PER_UNIT, Short.MAX_VALUE);
    var change = new RowChange(table, key, before, after, known);
    RowChange written = known == null ? change : sinceStaged(change);
    term.shard().store().reads().noWayBack();
    transaction.staging().computing().add(computing);
    transaction.writes().put(step, written, trees + computing);
  }

  /** Only a row's first write tells whether a delete on a branch hides anything. */
  private RowChange sinceStaged(RowChange change) {
    Bytes key = change.key();
    RowVersion first =
        staged != null && transaction.writes().find(table, key) == null ? stagedWrite(key) : null;
    if (first == null) {
      return change;
    }
    Bytes source = first.source() != null ? first.source() : committed.table().sourceOf(false);
    return new RowChange(table, key, first.before(), change.after(), source);
  }

  /**
   * Makes a write of a large transaction again, perhaps before those of earlier steps. Such a step
   * may turn out to need the same unique value, so the lock is given to the first of all.
   */
  void writeOutOfOrder(Bytes key, @Nullable Bytes after, @Nullable Bytes source) {
    Bytes before = current(key);
    int firstStep =
        Math.min(step, Objects.requireNonNull(transaction.staging().writes()).lowestStep());
    for (UniqueValue value : rules.valuesToLock(before, after, isFed(key))) {
      transactions.locks().acquire(transaction, lockOf(value), firstStep);
    }
    put(key, replaced(key, before, source), after, source);
  }

  /** An insert replaces no row that the feed has brought since, so undoing it deletes none. */
  private @Nullable Bytes replaced(Bytes key, @Nullable Bytes present, @Nullable Bytes source) {
    return present != null && Bytes.EMPTY.equals(source) && isFed(key) ? null : present;
  }

  /**
   * Fails if a staged row took a value that another row had at the end of the same step. A rollback
   * to a savepoint may bring back the end of any step. All writes must be staged.
   */
  void requireUniqueAtEachStep(StagedRows.History row) {
    StagedRows own = Objects.requireNonNull(staged);
    List<UniqueValue> had = rules.uniqueValues(row.versions().getFirst().before());
    for (RowVersion version : row.versions()) {
      List<UniqueValue> has = rules.uniqueValues(version.after());
      for (UniqueValue value : has) {
        if (!had.contains(value)) {
          List<Bytes> holders = keysIn(committed.table(), value);
          holders.addAll(own.everIndexed(value.index(), value.entries()));
          for (Bytes key : holders) {
            if (!key.equals(row.key())
                && rules.uniqueValues(asOf(own, key, version.origin().step())).contains(value)) {
              throw Violations.unique(
                  rules, value.index(), Objects.requireNonNull(version.after()));
            }
          }
        }
      }
      had = has;
    }
  }

  private @Nullable Bytes asOf(StagedRows own, Bytes key, int lastStep) {
    RowVersion write = own.writeThrough(table, key, lastStep);
    return write == null ? committed.get(key) : write.after();
  }

  private List<Bytes> keysIn(TableReader rows, UniqueValue value) {
    var keys = new ArrayList<Bytes>();
    try (RowCursor entries = rows.scanIndex(value.index(), value.entries(), false)) {
      while (entries.next()) {
        keys.add(rules.key(entries.value()));
      }
    }
    return keys;
  }

  private LockKey lockOf(UniqueValue value) {
    return LockKey.unique(transaction.database(), value.index(), value.value());
  }

  private void requireFree(Bytes key, Bytes row) {
    lockRow(key, LockMode.NO_KEY_UPDATE);
    if (current(key) != null) {
      throw Violations.unique(rules, rules.table().primaryKey().id(), row);
    }
  }

  /** Locks the values that a write gives up or takes, and fails if one that it takes is held. */
  private void claimUniqueValues(Bytes key, @Nullable Bytes before, @Nullable Bytes after) {
    List<UniqueValue> had = rules.uniqueValues(before);
    List<UniqueValue> has = rules.uniqueValues(after);
    if (before != null && rules.differInKeys(had, has)) {
      lockRow(key, LockMode.UPDATE);
    }
    for (UniqueValue value : had) {
      if (!has.contains(value)) {
        lockValue(value);
      }
    }
    // The feed heeds no lock, so the index may cease to show the values that a fed row keeps.
    boolean adopts = !had.isEmpty() && isFed(key);
    for (UniqueValue value : has) {
      boolean isNew = !had.contains(value);
      if (isNew || adopts) {
        lockValue(value);
        if (isNew && holderOf(value) != null) {
          throw Violations.unique(rules, value.index(), Objects.requireNonNull(after));
        }
        transaction.writes().took(step, value, key);
      }
    }
  }
}
