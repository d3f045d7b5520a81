package io.anabranch.shard.txn;

import io.anabranch.base.Bytes;
import io.anabranch.model.schema.IndexId;
import io.anabranch.model.schema.Reference;
import io.anabranch.model.schema.Table;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.shard.keys.Link;
import io.anabranch.shard.query.MemoryAccount;
import io.anabranch.shard.query.TableRules;
import io.anabranch.shard.staging.NewRows;
import io.anabranch.shard.staging.RowVersion;
import io.anabranch.shard.staging.Section;
import io.anabranch.shard.term.ShardTerm;
import io.anabranch.shard.term.StagingLimits;
import io.anabranch.store.rocks.LoopReads;
import io.anabranch.store.rocks.Miss;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Stages one plain insert of a large transaction a whole piece at a time. A piece is made off the
 * loop, which only checks that its keys are unused and locks its parents, while the piece before is
 * still being logged. It never waits for a lock or blames a row: it declines, and the statement
 * goes on row by row.
 */
public final class Load implements AutoCloseable {
  private static final int KEYS_BETWEEN_LOOKS_AT_THE_CLOCK = 16;
  private static final long TURN_NANOS = Duration.ofMillis(2).toNanos();

  /** Rows that would fill less of a piece are not worth a log entry of their own. */
  private static final int LEAST_PART_OF_A_PIECE = 4;

  private static final CompletableFuture<Integer> DECLINED = CompletableFuture.completedFuture(0);

  private static final int HEAP_PER_UNIT = 2 * StagingLimits.BYTES_PER_UNIT;

  private static final long UNPRICED_NANOS_PER_UNIT = 8L * StagingLimits.NANOS_PER_UNIT;

  /** Locks the parents of new rows. */
  public interface Parents {
    /**
     * Returns, for this task, what locks the parent that has a value and says whether there is one.
     * It is empty if the key's checks would have to wait.
     */
    Optional<Predicate<Bytes>> lockerOf(Reference reference);
  }

  private record Making(int count, CompletableFuture<Optional<NewRows>> piece) {}

  private final ShardTerm term;
  private final Transactions transactions;
  private final ShardTransaction transaction;
  private final TableAccess table;
  private final List<Reference> references;
  private final Parents parents;
  private final BooleanSupplier stopped;
  private final int step;
  private final LoopReads.Tries tries;

  private final MemoryAccount spare = new MemoryAccount();

  /** The piece after the one that is being staged, if there was heap to make it early. */
  private @Nullable Making early;

  private boolean begun;

  /** Takes the test of whether its statement has been undone, after which it does nothing. */
  public Load(
      ShardTerm term,
      Transactions transactions,
      ShardTransaction transaction,
      TableAccess table,
      Parents parents,
      BooleanSupplier stopped) {
    this.term = term;
    this.transactions = transactions;
    this.transaction = transaction;
    this.table = table;
    this.references = toParents(table.rules()).toList();
    this.parents = parents;
    this.stopped = stopped;
    this.step = transaction.step();
    this.tries = term.tries();
  }

  /** Returns whether the parents of a table's new rows can be locked before those are written. */
  public static boolean canFill(TableRules rules) {
    return toParents(rules)
        .noneMatch(
            each -> each.key().isDeferrable() || each.parent().id().equals(each.child().id()));
  }

  private static Stream<Reference> toParents(TableRules rules) {
    return rules.links().all().stream()
        .filter(link -> link.child().equals(rules.table().id()))
        .map(Link::reference);
  }

  /** Returns whether a transaction is unsettled only by the pieces of a load, which may go on. */
  public static boolean mayJoin(ShardTransaction transaction) {
    return transaction.staging().hasUnappliedLoad() && !transaction.needsTranslating();
  }

  /** Returns whether the rest of a statement's rows should go this way. */
  public boolean suits(List<Bytes> rows) {
    if (rows.isEmpty() || transaction.staging().writes() == null) {
      return false;
    }
    int least = term.shard().stagingLimits().sliceCost() / LEAST_PART_OF_A_PIECE;
    return begun || countWithin(rows, least) < rows.size();
  }

  /**
   * Proposes the first of the rows as one piece. Returns how many, which is 0 if it declines. The
   * next call must bring the rest of them.
   */
  public CompletableFuture<Integer> stageSome(List<Bytes> rows) {
    if (stopped.getAsBoolean()) {
      return DECLINED;
    }
    // Once it has begun, all that is in memory is its own locks of parents.
    Stager stager = transactions.stager();
    CompletableFuture<Void> rest =
        begun ? stager.moveIfDue(transaction) : stager.moveRest(transaction);
    if (rest != null) {
      // The move takes the number of the next piece.
      early = null;
      return rest.thenCompose(_ -> stageSome(rows));
    }
    begun = true;
    int number = Objects.requireNonNull(transaction.staging().writes()).pieces();
    Making next = early == null ? make(rows, number) : early;
    List<Bytes> later = rows.subList(next.count(), rows.size());
    early = later.isEmpty() || !hasSpareHeap() ? null : make(later, number + 1);
    return term.onLoop(next.piece())
        .thenCompose(made ->
            made.isEmpty() || stopped.getAsBoolean() ? DECLINED : lockParents(made.get(), 0, 0));
  }

  @Override
  public void close() {
    spare.close();
  }

  private boolean hasSpareHeap() {
    return spare.used() > 0
        || spare.addIfSpare((long) transactions.stager().sliceCost() * HEAP_PER_UNIT);
  }

  /** Each piece has rules of its own, since they are for one thread. */
  private Making make(List<Bytes> rows, int number) {
    List<Bytes> some = rows.subList(0, countWithin(rows, transactions.stager().sliceCost()));
    var origin = new RowVersion.Origin(step, number);
    Table definition = table.rules().table();
    long mostNanos = unpricedNanos();
    return new Making(
        some.size(),
        term.shard()
            .scheduler()
            .offload(() ->
                Optional.ofNullable(
                    NewRows.of(origin, some, new TableRules(definition), references, mostNanos))));
  }

  /** A branch's costly rows must go one by one, where they are priced for its neighbours' sake. */
  private long unpricedNanos() {
    return transaction.database().equals(DatabaseId.PRODUCTION)
        ? Long.MAX_VALUE
        : UNPRICED_NANOS_PER_UNIT * transactions.stager().sliceCost();
  }

  /** Returns how many rows it takes to reach a cost, or else the number of all. */
  private int countWithin(List<Bytes> rows, int cost) {
    long spent = 0;
    int count = 0;
    while (count < rows.size() && (count == 0 || spent < cost)) {
      spent += table.trees() + rows.get(count++).length() / StagingLimits.BYTES_PER_UNIT;
    }
    return count;
  }

  private CompletableFuture<Integer> lockParents(NewRows piece, int key, int firstValue) {
    if (key == piece.wanted().size()) {
      return claim(piece);
    }
    List<Bytes> values = piece.wanted().get(key).values();
    Predicate<Bytes> locker = parents.lockerOf(piece.wanted().get(key).reference()).orElse(null);
    if (locker == null) {
      return DECLINED;
    }
    long start = term.nanos();
    for (int next = firstValue; next < values.size(); next++) {
      int at = next;
      if (at > firstValue && term.nanos() - start > TURN_NANOS) {
        return after(term.onLoop(DECLINED), () -> lockParents(piece, key, at));
      }
      try {
        if (!tries.run(() -> locker.test(values.get(at)))) {
          return DECLINED;
        }
      } catch (Miss miss) {
        return after(term.fetch(List.of(miss)), () -> lockParents(piece, key, at));
      } catch (LockTable.Busy _) {
        return DECLINED;
      }
    }
    return lockParents(piece, key + 1, 0);
  }

  private CompletableFuture<Integer> claim(NewRows piece) {
    transaction.staging().startClaiming(piece);
    return claimFrom(piece, 0, 0);
  }

  /** Each key is held from its check on, so what was found stays true between turns. */
  private CompletableFuture<Integer> claimFrom(NewRows piece, int firstSection, int firstKey) {
    table.refresh();
    long start = term.nanos();
    int claimed = 0;
    for (int at = firstSection; at < piece.locks().size(); at++) {
      Section section = piece.locks().get(at).section();
      List<Bytes> keys = piece.locks().get(at).keys();
      for (int next = at == firstSection ? firstKey : 0; next < keys.size(); next++) {
        if (++claimed % KEYS_BETWEEN_LOOKS_AT_THE_CLOCK == 0 && term.nanos() - start > TURN_NANOS) {
          return claimAfter(term.onLoop(DECLINED), piece, at, next);
        }
        Bytes key = keys.get(next);
        boolean unused;
        try {
          unused = tries.run(() -> isUnused(section, key));
        } catch (Miss miss) {
          return claimAfter(term.fetch(List.of(miss)), piece, at, next);
        }
        if (!unused) {
          transaction.staging().dropClaims();
          transactions.locks().releaseUnstaged(transaction);
          return DECLINED;
        }
        transaction.staging().claimNext(section, key);
      }
    }
    return transactions.stager().propose(transaction, piece, stopped).thenApply(_ -> piece.count());
  }

  private CompletableFuture<Integer> claimAfter(
      CompletableFuture<?> wait, NewRows piece, int section, int key) {
    return after(wait, () -> claimFrom(piece, section, key));
  }

  private CompletableFuture<Integer> after(
      CompletableFuture<?> wait, Supplier<CompletableFuture<Integer>> rest) {
    return wait.thenCompose(_ -> stopped.getAsBoolean() ? DECLINED : rest.get());
  }

  private boolean isUnused(Section section, Bytes key) {
    return section.kind() == Section.Kind.ROWS
        ? table.isUnused(key)
        : table.isUnused(new TableRules.UniqueValue(new IndexId(section.object()), key));
  }
}
