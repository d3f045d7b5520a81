package io.anabranch.shard.exec;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import io.anabranch.base.Bytes;
import io.anabranch.model.expr.Environment;
import io.anabranch.model.row.KeyRange;
import io.anabranch.model.schema.ChildPath;
import io.anabranch.model.schema.ForeignKey;
import io.anabranch.model.schema.Schema;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.protocol.sql.Operation;
import io.anabranch.protocol.sql.Plan;
import io.anabranch.protocol.sql.StatementRequests.Statement;
import io.anabranch.shard.keys.Duties;
import io.anabranch.shard.keys.Duty;
import io.anabranch.shard.keys.Link;
import io.anabranch.shard.query.Compiler;
import io.anabranch.shard.term.ShardTerm;
import io.anabranch.shard.txn.ShardTransaction;
import io.anabranch.shard.txn.TableAccess;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The search for the children of some values that parents have given up. The parents are locked, so
 * no other transaction can add a child, and one snapshot shows every candidate.
 */
final class ChildSearch implements AutoCloseable {
  private static final int ROWS_READ_ON_LOOP = 64;

  /** Fewer duties are done one by one, in PostgreSQL's order. */
  private static final int LEAST_BATCH = 16;

  private final Link link;
  private final Map<Bytes, Duty.Vacated> byValue = new LinkedHashMap<>();
  private final Deque<Bytes> candidates = new ArrayDeque<>();
  private @Nullable BackgroundScan scan;
  private boolean batched;

  private ChildSearch(Link link) {
    this.link = link;
  }

  /**
   * Starts the search for the first duty, and takes that from the queue unless it throws. One that
   * needs a scan takes the queued duties of its kind along.
   */
  static ChildSearch start(
      RunningStep step,
      KeyTables tables,
      UncommittedChildren uncommitted,
      Link link,
      Duty.Vacated duty) {
    var search = new ChildSearch(link);
    search.byValue.put(duty.value(), duty);
    ShardTransaction transaction = step.transaction;
    TableAccess children = tables.access(link.child());
    ChildPath path =
        tables.database().unfinishedIndexes(link.child(), step.term.shard().store()).isEmpty()
            ? link.path()
            : link.pathWithoutIndexes();
    Optional<List<Bytes>> committed =
        path.exact()
            ? step.fromMemory(
                () -> link.children(children.committed(), path, duty.value(), ROWS_READ_ON_LOOP))
            : Optional.empty();
    transaction.duties().pop();
    Optional<List<Bytes>> staged =
        committed.flatMap(_ ->
            children.fewStaged(path.index(), link.range(path, duty.value()), ROWS_READ_ON_LOOP));
    if (staged.isPresent()) {
      search.candidates.addAll(
          ImmutableSet.copyOf(
              Iterables.concat(
                  committed.orElseThrow(), staged.get(), uncommitted.ofOwn(link, duty.value()))));
    } else {
      search.takeAlong(duty, transaction.duties());
      search.startScan(step, path);
    }
    search.candidates.addAll(uncommitted.ofOthers(link, path, search.byValue.keySet()));
    return search;
  }

  /**
   * Children that get new values must get them in order, or one could take another's unique key.
   */
  private void takeAlong(Duty.Vacated first, Duties duties) {
    boolean givesValues =
        first.action() == ForeignKey.Action.SET_DEFAULT
            || (first.action() == ForeignKey.Action.CASCADE && !first.isDelete());
    batched = !givesValues && duties.queued() >= LEAST_BATCH;
    if (batched) {
      duties.take(duty ->
          duty instanceof Duty.Vacated other
              && other.key().id() == first.key().id()
              && other.isDelete() == first.isDelete()
              && other.action() == first.action()
              && byValue.putIfAbsent(other.value(), other) == null);
    }
  }

  private void startScan(RunningStep step, ChildPath path) {
    DatabaseId database = step.transaction.database();
    View view = step.reads.scans().present(database);
    Schema schema = view.database().schema();
    var plan =
        new Plan(
            schema.version(),
            new Operation.Delete(
                new Operation.Source(link.child(), path.index(), false, null), List.of()),
            List.of());
    List<KeyRange> ranges =
        byValue.keySet().stream()
            .map(value -> link.range(path, value))
            .distinct()
            .sorted(Comparator.comparing(KeyRange::from))
            .toList();
    var statement =
        new Statement(
            database,
            schema.version(),
            plan.encoded(),
            plan.arguments(List.of(), Environment.DEFAULT).withRanges(ranges),
            null,
            List.of());
    var offLoop = new Link(link.reference());
    Set<Bytes> values = new HashSet<>(byValue.keySet());
    scan =
        step.reads
            .scans()
            .scan(
                view,
                statement,
                (Compiler.OnTable)
                    step.transactions.compiler().compile(database, schema, plan.encoded()),
                step.transaction,
                row -> values.contains(offLoop.wantedBy(row.copy())));
  }

  Link link() {
    return link;
  }

  boolean deletes() {
    return byValue.values().stream()
        .limit(1)
        .anyMatch(duty -> duty.isDelete() && duty.action() == ForeignKey.Action.CASCADE);
  }

  /** Returns whether it does some duties ahead of their turn. */
  boolean isBatched() {
    return batched;
  }

  /** Returns the key of the next row that may be a child, or null if none is known yet. */
  @Nullable Bytes peek() {
    return byValue.isEmpty() ? null : candidates.peek();
  }

  void pop() {
    candidates.remove();
  }

  /** Returns the arrival of more candidates, or null if there are no more. */
  @Nullable CompletableFuture<Void> more(ShardTerm term) {
    return scan == null || !scan.hasMore() || byValue.isEmpty()
        ? null
        : term.onLoop(scan.next())
            .thenAccept(slice -> slice.candidates().forEach(found -> candidates.add(found.key())));
  }

  /** Returns the duty that concerns a row, if it is one of the children. */
  Duty.@Nullable Vacated dutyFor(Bytes row) {
    return byValue.get(link.wantedBy(row));
  }

  /** Looks for no more children on behalf of a duty. */
  void drop(Duty.Vacated duty) {
    byValue.remove(duty.value());
  }

  @Override
  public void close() {
    if (scan != null) {
      scan.close();
    }
  }
}
