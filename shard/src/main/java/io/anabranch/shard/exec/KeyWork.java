package io.anabranch.shard.exec;

import io.anabranch.base.Bytes;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.model.row.LockMode;
import io.anabranch.model.schema.Cascades;
import io.anabranch.model.schema.Reference;
import io.anabranch.model.schema.TableId;
import io.anabranch.protocol.sql.Deferral;
import io.anabranch.shard.keys.Duties;
import io.anabranch.shard.keys.Duty;
import io.anabranch.shard.keys.Link;
import io.anabranch.shard.state.LockKey;
import io.anabranch.shard.txn.Load;
import io.anabranch.shard.txn.LockTable;
import io.anabranch.shard.txn.ShardTransaction;
import io.anabranch.shard.txn.TableAccess;
import io.anabranch.store.rocks.Miss;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Does a transaction's {@link Duties} within one step, in the order in which they arose.
 *
 * <p>Whoever makes a row want a parent locks that parent's keys, and whoever takes a value from a
 * parent must first have those keys alone. So no child can come while its parent goes.
 */
final class KeyWork implements AutoCloseable {
  /** Unlisted keys get so many duties at a time, which then share each search for children. */
  private static final int MOST_WORKED_OUT = 8192;

  /** A cascade lets the queue go first once it is so long. */
  private static final int MOST_CASCADED = 65_536;

  private enum Phase {
    /**
     * The statement may write more. A check that fails is put off, as is an action on its table.
     */
    EARLY,
    ENDING,
    /** The checks that were put off. */
    LISTED,
    UNLISTED
  }

  private final RunningStep step;
  private final ShardTransaction transaction;
  private final Duties duties;
  private final Deferral deferral;
  private final CostlyRows costly;
  private final KeyTables tables;
  private final Map<Long, UncommittedChildren> uncommitted = new HashMap<>();

  /**
   * The keys for which this turn has looked for prepared transactions that may lack their locks.
   */
  private final Set<Long> cleared = new HashSet<>();

  /**
   * By the key of a cascade, what its parent's deletes come to, if the order of that does not
   * matter.
   */
  private final Map<Long, Optional<Cascades>> inAnyOrder = new HashMap<>();

  private Phase phase = Phase.EARLY;
  private Runnable then = () -> {};
  private List<Reference> unlisted = List.of();
  private @Nullable WrittenRows writtenRows;
  private boolean workingOut;
  private @Nullable ChildSearch search;

  /** Cascades that wait for the duties of the rows that they have deleted so far, newest first. */
  private final Deque<ChildSearch> setAside = new ArrayDeque<>(0);

  private @Nullable CompletableFuture<Void> pause;
  private @Nullable Duty secondTry;

  KeyWork(RunningStep step, Deferral deferral) {
    this.step = step;
    this.transaction = step.transaction;
    this.duties = transaction.duties();
    this.deferral = deferral;
    this.costly = new CostlyRows(transaction.memory());
    this.tables = new KeyTables(step, costly);
  }

  void run(boolean ends, Runnable next) {
    phase = ends ? Phase.ENDING : Phase.EARLY;
    then = next;
    if (ends) {
      duties.takeUpActions(transaction.step());
    }
    turn();
  }

  List<TableId> writtenTables() {
    return tables.written();
  }

  @Override
  public void close() {
    costly.cancel();
    endSearch();
    setAside.forEach(ChildSearch::close);
    setAside.clear();
  }

  private void endSearch() {
    if (search != null) {
      search.close();
      search = null;
    }
  }

  private void turn() {
    tables.refresh();
    cleared.clear();
    inAnyOrder.clear();
    pause = transaction.staging().moving();
    long start = step.term.nanos();
    for (int items = 0; pause == null; items++) {
      if (step.isTurnOver(items, start)) {
        step.term.later(() -> step.guarded(this::turn));
        return;
      }
      int locks = transaction.locks().size();
      try {
        if (!advance()) {
          break;
        }
      } catch (Miss miss) {
        pause = step.term.fetch(List.of(miss));
      } catch (CostlyRows.TooCostly row) {
        pause =
            step.term.onLoop(step.reads.compute(transaction.database(), row)).thenAccept(_ -> {});
      } catch (LockTable.Busy busy) {
        if (busy.key().kind() == LockKey.Kind.ROW_KEYS) {
          // Those who share the keys must be able to update the row while this waits for them.
          step.transactions.locks().releaseLatest(transaction, locks);
        }
        step.awaitLock(busy.key(), this::turn);
        return;
      }
      if (pause == null) {
        pause = step.transactions.stager().moveIfDue(transaction);
      }
    }
    CompletableFuture<Void> awaited = pause;
    pause = null;
    if (awaited == null) {
      then.run();
    } else {
      step.after(awaited, _ -> turn());
    }
  }

  private void pauseUntil(CompletableFuture<Void> event) {
    pause = event.state() == Future.State.SUCCESS ? null : event;
  }

  private void pauseForOthers(CompletableFuture<Void> event) {
    pauseUntil(event.isDone() ? event : step.withinLockTimeout(event));
  }

  private void pauseForPrepared(Predicate<ShardTransaction> which) {
    pauseForOthers(step.transactions.prepared().awaitAll(transaction.database(), which));
  }

  /** Does one small thing. Returns false if there is nothing left to do. */
  private boolean advance() {
    Duty duty = duties.peek();
    if (search != null && duties.queued() >= MOST_CASCADED && mayWaitFor(search, duty)) {
      setAside.push(search);
      search = null;
    } else if (search != null) {
      visitNext(search);
    } else if (!setAside.isEmpty() && !mayWaitFor(setAside.getFirst(), duty)) {
      search = setAside.pop();
    } else if (duty != null && concernsHalfDeleted(duty)) {
      duties.keepBehindCascade();
    } else if (writtenRows != null && (duty == null || workingOut)) {
      writtenRows = writtenRows.queueSome() ? writtenRows : null;
      workingOut = duties.queued() < MOST_WORKED_OUT;
    } else if (duty != null) {
      begin(duty);
    } else {
      return nextPhase();
    }
    return true;
  }

  /**
   * Returns whether a cascade can be set aside for a duty. That must come of the same deletes,
   * whose order must not matter.
   */
  private boolean mayWaitFor(ChildSearch cascade, @Nullable Duty next) {
    return next instanceof Duty.Vacated vacated
        && vacated.isDelete()
        && cascade.deletes()
        && inAnyOrder
            .computeIfAbsent(
                cascade.link().key().id(),
                _ ->
                    Optional.of(
                            Cascades.ofDelete(tables.database().schema(), cascade.link().parent()))
                        .filter(all -> all.ignoresOrderBeside(cascade.link().child())))
            .filter(all -> all.mayDeleteFrom(next.key().parent()))
            .isPresent()
        && !tables.access(cascade.link().child()).rules().links().actsOnItself();
  }

  private boolean concernsHalfDeleted(Duty duty) {
    return setAside.stream()
        .anyMatch(each -> each.link().child().equals(duty.reference().child().id()));
  }

  private boolean nextPhase() {
    if (phase == Phase.ENDING) {
      phase = Phase.LISTED;
      duties.takeUpActions(transaction.step());
      unlisted = duties.takeUpChecks(transaction.step(), deferral);
      return true;
    }
    if (phase == Phase.LISTED && !unlisted.isEmpty()) {
      phase = Phase.UNLISTED;
      writtenRows =
          new WrittenRows(
              step, unlisted.stream().flatMap(key -> tables.link(key).stream()).toList());
      return true;
    }
    if (phase != Phase.EARLY) {
      duties.statementEnded();
    }
    return false;
  }

  private void begin(Duty duty) {
    Link link = tables.link(duty.reference()).orElse(null);
    if (link != null && cleared.add(link.key().id())) {
      pauseForPrepared(other -> mayLackLocks(other, link));
    } else if (link == null) {
      duties.pop();
    } else if (phase == Phase.EARLY && duty.restricts() && deferral.restrictsAtEnd() != null) {
      duties.pop();
      duties.hold(duty);
    } else if (duty.acts()
        ? phase == Phase.EARLY && tables.access(link.parent()).rules().links().actsOnItself()
        : duty.isCheck() && deferral.defers(link.key())) {
      duties.pop();
      duties.putOff(duty);
    } else if (step.awaits(link.child()) || step.awaits(link.parent())) {
      pauseForOthers(step.nextLook());
    } else if (duty instanceof Duty.Vacated vacated) {
      findChildren(link, vacated);
    } else {
      findParent(link, duty);
    }
  }

  private static boolean mayLackLocks(ShardTransaction prepared, Link link) {
    return prepared.isCarriedOver() && link.reference().joins(prepared.tables()::contains);
  }

  /** Does what {@link Load.Parents} asks. */
  Optional<Predicate<Bytes>> lockerOf(Reference reference) {
    tables.refresh();
    return tables
        .link(reference)
        .filter(link -> link.reference().equals(reference) && !step.awaits(link.parent()))
        .filter(link ->
            step.transactions
                    .prepared()
                    .awaitAll(transaction.database(), other -> mayLackLocks(other, link))
                    .state()
                == Future.State.SUCCESS)
        .map(link -> value -> tables.lockParent(link, value));
  }

  private void findParent(Link link, Duty duty) {
    Bytes value = step.fromMemory(() -> orphaned(link, duty)).orElse(null);
    if (value == null) {
      duties.pop();
    } else if (duty.equals(secondTry)) {
      duties.pop();
      fail(duty, phase == Phase.EARLY, () -> link.noParent(value));
    } else {
      // The commit that brings the parent may be visible on another shard already.
      secondTry = duty;
      pauseForPrepared(other -> other.tables().contains(link.parent()));
      // Or it has passed a row on to this transaction, and no index shows its parent yet.
      pauseUntil(pause == null ? step.term.settled() : pause.thenCompose(_ -> step.term.settled()));
    }
  }

  /** Locks the parent of a duty's row, or returns the value that no parent has. */
  private Optional<Bytes> orphaned(Link link, Duty duty) {
    return Optional.ofNullable(link.wantedBy(tables.access(link.child()).current(duty.row())))
        .filter(value -> !tables.lockParent(link, value));
  }

  private void findChildren(Link link, Duty.Vacated duty) {
    if (phase == Phase.UNLISTED) {
      // The write may be from before the swap that made these columns a unique key.
      tables.access(link.parent()).lockRow(duty.row(), LockMode.UPDATE);
    }
    if (transaction.takeSawUnapplied()) {
      // The parent's last writer has passed it on, and no index shows its new children yet.
      pauseUntil(step.term.settled());
      return;
    }
    search =
        ChildSearch.start(
            step,
            tables,
            uncommitted.computeIfAbsent(link.key().id(), _ -> new UncommittedChildren(step)),
            link,
            duty);
  }

  private void visitNext(ChildSearch children) {
    Bytes key = children.peek();
    if (key != null) {
      step.fromMemory(() -> costly.onRow(() -> visit(children, key)));
      children.pop();
      return;
    }
    pause = children.more(step.term);
    if (pause == null) {
      duties.cascadeEnded(children.link().child());
      endSearch();
    }
  }

  /** Returns whether the row is still one of the children. */
  private boolean visit(ChildSearch children, Bytes key) {
    Link link = children.link();
    TableAccess table = tables.access(link.child());
    Bytes row = table.current(key);
    Duty.Vacated duty = row == null ? null : children.dutyFor(row);
    if (row == null || duty == null) {
      if (table.isFed(key)) {
        // The feed may have changed it under a transaction that will commit it as a child.
        table.awaitWriter(key);
      }
      return false;
    }
    if (duty.acts()) {
      if (tables.act(link, duty, key, row)) {
        return true;
      }
      // The statement may yet insert the parent again. PostgreSQL does not defer this any further.
      fail(duty, phase == Phase.EARLY, () -> link.stillReferenced(duty.value()));
    } else if (duty.restricts() || !tables.lockParent(link, duty.value())) {
      // This waits for a transaction that is deleting the child.
      table.lockRow(key, LockMode.KEY_SHARE);
      fail(
          duty,
          phase == Phase.EARLY || (phase == Phase.ENDING && children.isBatched()),
          () -> link.stillReferenced(duty.value()));
    }
    children.drop(duty);
    return true;
  }

  private void fail(Duty duty, boolean mayYetPass, Supplier<SqlException> violation) {
    if (!mayYetPass) {
      throw phase == Phase.UNLISTED && duties.isOvertaken(duty.key())
          ? new SqlException(
              SqlState.SERIALIZATION_FAILURE,
              "could not serialize access due to a concurrent change of schema or leader",
              "Its writes were checked again: " + violation.get().getMessage() + ".",
              "Run the transaction again.")
          : violation.get();
    }
    duties.putOff(duty);
  }
}
