package io.anabranch.shard.switching;

import com.google.common.collect.Sets;
import io.anabranch.base.Bytes;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.model.change.SchemaChange;
import io.anabranch.model.change.UnprovenKeys;
import io.anabranch.model.row.LockMode;
import io.anabranch.model.row.RowChange;
import io.anabranch.model.row.RowCodec;
import io.anabranch.model.row.RowText;
import io.anabranch.model.schema.ForeignKey;
import io.anabranch.model.schema.Hidden;
import io.anabranch.model.schema.Reference;
import io.anabranch.model.schema.Schema;
import io.anabranch.model.schema.Table;
import io.anabranch.model.schema.TableId;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.protocol.HistoryRequests.Cargo;
import io.anabranch.shard.keys.Duty;
import io.anabranch.shard.keys.Link;
import io.anabranch.shard.keys.Links;
import io.anabranch.shard.query.TableRules;
import io.anabranch.shard.term.ShardTerm;
import io.anabranch.shard.txn.ShardTransaction;
import io.anabranch.shard.txn.TableAccess;
import io.anabranch.shard.txn.Transactions;
import io.anabranch.store.rocks.LoopReads;
import io.anabranch.store.rocks.Miss;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;

/**
 * Writes a cargo in its transaction, under the locks that any statement would take, and a slice at
 * a time, so that other writes go on between. It waits for no lock. New rows of the tables that the
 * switch changes are left to its swap.
 */
final class CargoWriter {
  private static final int STEP = 1;
  private static final int SLICE_ROWS = 128;

  private final ShardTerm term;
  private final Transactions transactions;
  private final ShardTransaction transaction;
  private final SchemaChange change;
  private final Cargo cargo;
  private final LoopReads.Tries tries;
  private final List<Target> targets = new ArrayList<>();
  private final Deque<BooleanSupplier> writes = new ArrayDeque<>();

  CargoWriter(
      ShardTerm term,
      Transactions transactions,
      ShardTransaction transaction,
      SchemaChange change,
      Cargo cargo) {
    this.term = term;
    this.transactions = transactions;
    this.transaction = transaction;
    this.change = change;
    this.cargo = cargo;
    tries = term.tries();
  }

  CompletableFuture<Void> write() {
    Schema schema = term.database(DatabaseId.PRODUCTION).schema();
    Schema after = change.applyTo(schema);
    // KeyFit checks the keys that the switch must prove, against the tables as they will be.
    Set<Long> lasting =
        Sets.difference(keysOf(Reference.allOf(after)), keysOf(UnprovenKeys.of(after, change)));
    for (Table table : schema.tables()) {
      List<Bytes> deleted = cargo.deleted().getOrDefault(table.id(), List.of());
      List<Bytes> inserted =
          change.find(table.id()).isEmpty()
              ? cargo.inserted().getOrDefault(table.id(), List.of())
              : List.of();
      if (!deleted.isEmpty() || !inserted.isEmpty()) {
        var target =
            new Target(
                table,
                Links.of(schema, table.id()).all().stream()
                    .filter(link -> lasting.contains(link.key().id()))
                    .toList());
        targets.add(target);
        deleted.forEach(row -> writes.add(() -> target.delete(row)));
        inserted.forEach(row -> writes.add(() -> target.insert(row)));
      }
    }
    return nextSlice();
  }

  private static Set<Long> keysOf(List<Reference> references) {
    return references.stream().map(each -> each.key().id()).collect(Collectors.toSet());
  }

  private CompletableFuture<Void> nextSlice() {
    transaction.requireAlive();
    targets.forEach(target -> target.access.refresh());
    try {
      for (int i = 0; i < SLICE_ROWS && !writes.isEmpty(); i++) {
        var _ = tries.run(writes.element()::getAsBoolean);
        writes.remove();
      }
    } catch (Miss miss) {
      return term.fetch(List.of(miss)).thenCompose(_ -> nextSlice());
    }
    CompletableFuture<Void> now = CompletableFuture.completedFuture(null);
    return writes.isEmpty() ? now : term.onLoop(now).thenCompose(_ -> nextSlice());
  }

  private final class Target {
    private final Table table;
    private final List<Link> links;
    private final TableRules rules;
    private final TableAccess access;
    private final RowCodec visible;

    private Target(Table table, List<Link> links) {
      this.table = table;
      this.links = links;
      // These rules know no foreign key, since an action must not reach the application's rows.
      rules = new TableRules(table);
      access = new TableAccess(transactions, transaction, STEP, rules, term);
      visible = new RowCodec(Hidden.strip(table).layout());
    }

    private boolean insert(Bytes given) {
      Bytes row = rules.complete(given);
      Bytes key = rules.key(row);
      access.insert(key, row);
      leaveChecks(new RowChange(table.id(), key, null, row));
      return true;
    }

    private boolean delete(Bytes given) {
      Bytes key = visible.key(given);
      access.lockRow(key, LockMode.UPDATE);
      Bytes row = access.current(key);
      if (row == null) {
        return false;
      }
      int fields = Hidden.strip(table).columns().size();
      if (!cargo.discards()
          && !visible.encode(rules.codec().decode(row).subList(0, fields)).equals(given)) {
        throw new SqlException(
            SqlState.CHECK_VIOLATION,
            "the row of \"%s\" with %s has been changed since the merge inserted it"
                .formatted(table.name(), RowText.key(Hidden.strip(table), given)),
            "To lose that change, use --discard-new-data.",
            null);
      }
      access.delete(key, row);
      leaveChecks(new RowChange(table.id(), key, row, null));
      return true;
    }

    private void leaveChecks(RowChange row) {
      for (Link link : links) {
        Bytes vacated = link.vacated(row);
        if (vacated != null) {
          transaction
              .duties()
              .add(
                  new Duty.Vacated(
                      STEP,
                      link.reference(),
                      row.key(),
                      vacated,
                      ForeignKey.Action.NO_ACTION,
                      List.of()));
        } else if (link.newlyWanted(row) != null && !comesWithSwap(link.parent())) {
          transaction.duties().add(new Duty.Wanted(STEP, link.reference(), row.key()));
        }
      }
    }

    /** The catalog has matched a tool's rows with parents that only the swap will write. */
    private boolean comesWithSwap(TableId parent) {
      return cargo.seen().containsKey(table.id()) && change.find(parent).isPresent();
    }
  }
}
