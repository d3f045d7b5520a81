package io.anabranch.shard.txn;

import com.google.common.collect.Iterables;
import io.anabranch.base.Bytes;
import io.anabranch.base.SqlException;
import io.anabranch.model.row.RowChange;
import io.anabranch.model.schema.Index;
import io.anabranch.model.schema.Schema;
import io.anabranch.model.schema.TableId;
import io.anabranch.shard.query.TableRules;
import io.anabranch.shard.staging.RowVersion;
import io.anabranch.shard.staging.StagedRows;
import io.anabranch.shard.staging.StagedWrites;
import io.anabranch.shard.state.Translation;
import io.anabranch.shard.term.ShardTerm;
import io.anabranch.store.rocks.Miss;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Makes an open transaction's writes again in the schema that has replaced theirs, or on the leader
 * that has restored them. It runs at the transaction's next request and a few rows at a time, so a
 * swap costs the same however much is pending.
 *
 * <p>Writes in memory are made again in their order. Staged ones can only be read in key order, in
 * which they pass through states that never existed, so their unique values are checked afterwards.
 * A further swap starts the work over, and each write then passes through the swaps that it lacks.
 */
final class Retranslation {
  private static final int WRITES_PER_TURN = 256;
  private static final long BYTES_PER_TURN = 1 << 20;

  private enum Phase {
    STAGED,
    IN_MEMORY,
    CHECK
  }

  private final ShardTerm term;
  private final Transactions transactions;
  private final ShardTransaction transaction;
  private final List<Translation> swaps = new ArrayList<>();
  private final CompletableFuture<Void> done = new CompletableFuture<>();

  /** How many of the swaps the staged writes from each piece on have passed, if any are staged. */
  private final NavigableMap<Integer, Integer> passedFromPiece = new TreeMap<>();

  /** The same for the writes in memory that have passed any. */
  private final IdentityHashMap<WriteSet.Write, Integer> passedInMemory = new IdentityHashMap<>();

  private Phase phase = Phase.IN_MEMORY;
  private boolean fetched;

  /** Where the phase goes on among the staged rows, or null if it has had the last. */
  private @Nullable Bytes nextStaged;

  private Retranslation(ShardTerm term, Transactions transactions, ShardTransaction transaction) {
    this.term = term;
    this.transactions = transactions;
    this.transaction = transaction;
  }

  /** Returns what the transaction must wait for before it goes on, or null if it is up to date. */
  static @Nullable CompletableFuture<Void> ifNeeded(
      ShardTerm term, Transactions transactions, ShardTransaction transaction) {
    if (transaction.needsTranslating()) {
      var retranslation = new Retranslation(term, transactions, transaction);
      retranslation.setWritesAside();
      term.later(retranslation::turn);
    }
    return transaction.translating();
  }

  private void setWritesAside() {
    int passed = swaps.size();
    if (phase == Phase.STAGED) {
      // These are copies, and the scratch still has the writes that they were made from.
      transaction.writes().clearMoved();
    } else if (passed > 0) {
      transaction.writes().inOrderMade().forEach(write -> passedInMemory.put(write, passed));
    }
    swaps.addAll(transaction.missedSwaps());
    transaction.startTranslating(done);
    phase = Phase.IN_MEMORY;
    StagedWrites staged = transaction.staging().writes();
    if (staged != null && !swaps.isEmpty()) {
      phase = Phase.STAGED;
      nextStaged = Bytes.EMPTY;
      passedFromPiece.put(staged.firstPiece(), passed);
      // The copy would bring back a transaction whose staged writes are half made.
      transactions.saves().erase(transaction);
      transactions.stager().setAside(transaction, staged);
    }
  }

  private void turn() {
    try {
      if (!transaction.missedSwaps().isEmpty()) {
        setWritesAside();
      }
      List<Miss> misses = fetched ? List.of() : missesOfNextWrites();
      fetched = !misses.isEmpty();
      if (fetched) {
        term.fetch(misses).thenRun(this::turn);
        return;
      }
      CompletableFuture<Void> move;
      if (doSome()) {
        move = transactions.stager().moveIfDue(transaction);
      } else if (phase == Phase.CHECK || passedFromPiece.isEmpty()) {
        finish();
        return;
      } else {
        move = transactions.stager().moveRest(transaction);
        if (move == null) {
          phase = phase == Phase.STAGED ? Phase.IN_MEMORY : Phase.CHECK;
          nextStaged = Bytes.EMPTY;
        }
      }
      if (move == null) {
        term.later(this::turn);
      } else {
        move.whenComplete((_, failure) -> {
          if (failure == null) {
            turn();
          } else {
            fail(term.shard().report(failure));
          }
        });
      }
    } catch (LockTable.Busy e) {
      fail(CrossedSwaps.doesNotFit("another transaction writes the same unique value"));
    } catch (RuntimeException e) {
      fail(CrossedSwaps.doesNotFit(term.shard().report(e).getMessage()));
    }
  }

  /** The rows of a table that has just been built are on the disk alone. */
  private List<Miss> missesOfNextWrites() {
    List<Miss> misses = new ArrayList<>();
    if (phase == Phase.IN_MEMORY && term.shard().isCold()) {
      for (WriteSet.Write write :
          Iterables.limit(transaction.writes().untranslated(), WRITES_PER_TURN)) {
        access(write.change().table(), write.step()).missOf(write.change().key(), misses);
      }
    }
    return misses;
  }

  /** Returns false once the phase has nothing left to do. */
  private boolean doSome() {
    StagedWrites staged = transaction.staging().writes();
    return switch (phase) {
      case STAGED ->
          staged != null
              && forSomeRows(staged.withWritesFrom(passedFromPiece.firstKey()), this::redoStaged);
      case IN_MEMORY -> redoInMemory();
      case CHECK ->
          staged != null
              && staged.tables().stream().anyMatch(this::hasUniqueIndex)
              && forSomeRows(staged, row -> access(row.table(), 0).requireUniqueAtEachStep(row));
    };
  }

  private boolean forSomeRows(StagedWrites staged, Consumer<StagedRows.History> work) {
    if (nextStaged == null) {
      return false;
    }
    StagedRows.Slice slice =
        new StagedRows(staged, term.shard().store())
            .slice(nextStaged, WRITES_PER_TURN, BYTES_PER_TURN, true);
    nextStaged = slice.next();
    slice.rows().forEach(work);
    return true;
  }

  /** A row's versions are all made again at once, so its newest set replaces any earlier one. */
  private void redoStaged(StagedRows.History row) {
    Map.Entry<Integer, Integer> newest =
        Objects.requireNonNull(
            passedFromPiece.floorEntry(row.versions().getLast().origin().piece()));
    for (RowVersion version : row.versions()) {
      if (version.origin().piece() >= newest.getKey()) {
        redo(
            version.origin().step(),
            row.table(),
            row.key(),
            version.after(),
            version.source(),
            newest.getValue());
      }
    }
  }

  private boolean redoInMemory() {
    for (int i = 0; i < WRITES_PER_TURN; i++) {
      WriteSet.Write write = transaction.writes().nextUntranslated();
      if (write == null) {
        return false;
      }
      RowChange change = write.change();
      int passed = Objects.requireNonNullElse(passedInMemory.remove(write), 0);
      redo(write.step(), change.table(), change.key(), change.after(), change.source(), passed);
    }
    return true;
  }

  private void redo(
      int step,
      TableId table,
      Bytes key,
      @Nullable Bytes written,
      @Nullable Bytes source,
      int passed) {
    TableAccess access = access(table, step);
    Bytes row =
        written == null
            ? null
            : CrossedSwaps.translate(swaps.subList(passed, swaps.size()), access.rules(), written);
    if (passedFromPiece.isEmpty()) {
      access.writeAgain(key, row, source);
    } else {
      access.writeOutOfOrder(key, row, source);
    }
  }

  private boolean hasUniqueIndex(TableId table) {
    return term.database(transaction.database()).schema().findTable(table).stream()
        .flatMap(found -> found.indexes().stream())
        .anyMatch(Index::unique);
  }

  private TableAccess access(TableId table, int step) {
    Schema schema = term.database(transaction.database()).schema();
    TableRules rules = transactions.compiler().rules(transaction.database(), schema, table);
    return new TableAccess(transactions, transaction, step, rules, term);
  }

  private void fail(SqlException reason) {
    transactions.doom(transaction, reason);
    finish();
  }

  private void finish() {
    transaction.finishTranslating();
    done.complete(null);
  }
}
