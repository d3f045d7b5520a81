package io.anabranch.shard.exec;

import io.anabranch.base.Bytes;
import io.anabranch.model.row.RowChange;
import io.anabranch.model.row.RowView;
import io.anabranch.model.schema.IndexId;
import io.anabranch.model.schema.TableId;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.protocol.sql.Arguments;
import io.anabranch.protocol.sql.StatementRequests.Statement;
import io.anabranch.shard.query.Brevity;
import io.anabranch.shard.query.CompiledLink;
import io.anabranch.shard.query.Compiler;
import io.anabranch.shard.query.LinkedScan;
import io.anabranch.shard.query.OwnRows;
import io.anabranch.shard.query.Scan;
import io.anabranch.shard.role.Database;
import io.anabranch.shard.role.TableReader;
import io.anabranch.shard.staging.StagedDatabase;
import io.anabranch.shard.staging.StagedRows;
import io.anabranch.shard.staging.StagedWrites;
import io.anabranch.shard.term.LocalShard;
import io.anabranch.shard.txn.ShardTransaction;
import io.anabranch.shard.txn.WriteSet;
import io.anabranch.store.Snapshot;
import io.anabranch.store.Store;
import io.anabranch.store.StoreReader;
import io.anabranch.store.rocks.Miss;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Starts the scans of a replica's rows, which lays a transaction's own writes over them. */
final class Scans {
  /** A read of at most this many keys costs less than the trip to another thread. */
  private static final int KEYS_READ_ON_LOOP = 16;

  private final LocalShard shard;
  private final ScanQueue queue;

  Scans(LocalShard shard, ScanQueue queue) {
    this.shard = shard;
    this.queue = queue;
  }

  /** Returns the newest committed rows. */
  View present(DatabaseId database) {
    Store store = shard.store();
    return new View(shard.database(database), store::snapshot, List.of(), store.appliedIndex());
  }

  BackgroundScan scan(
      View view,
      Statement statement,
      Compiler.OnTable compiled,
      @Nullable ShardTransaction transaction) {
    return scan(view, statement, compiled, transaction, _ -> true);
  }

  /** Starts a scan of only the rows that also pass a test, which runs on other threads. */
  BackgroundScan scan(
      View view,
      Statement statement,
      Compiler.OnTable compiled,
      @Nullable ShardTransaction transaction,
      Predicate<RowView> wanted) {
    StagedWrites staged = transaction == null ? null : transaction.staging().writes();
    return queue.open(
        statement.database(),
        compiled.plan().operation().locks(),
        staged == null
            ? view.snapshot()
            : () ->
                new SnapshotWithScratch(
                    view.snapshot().get(), shard.store().snapshot(), staged.scratch()),
        snapshot -> {
          Scan scan = scanOf(view, snapshot, statement, compiled, transaction);
          scan.keepOnly(wanted);
          return scan;
        });
  }

  /** Starts several reads of the newest rows, for a transaction whose writes are all in memory. */
  BackgroundScan linked(
      Statement statement, Compiler.Linked plan, @Nullable ShardTransaction transaction) {
    View view = present(statement.database());
    return queue.open(
        statement.database(),
        /* locks= */ false,
        view.snapshot(),
        snapshot -> linkedScan(view, snapshot, statement, plan, transaction));
  }

  /** Returns all that those reads find, or null if that needs another thread. */
  Scan.@Nullable Slice linkedAtOnce(
      Statement statement, Compiler.Linked plan, @Nullable ShardTransaction transaction) {
    View view = present(statement.database());
    return briefly(
        plan.brevity(),
        view,
        snapshot ->
            linkedScan(view, snapshot, statement, plan, transaction)
                .allIfBrief(shard.scheduler()::nanos));
  }

  private LinkedScan linkedScan(
      View view,
      StoreReader snapshot,
      Statement statement,
      Compiler.Linked plan,
      @Nullable ShardTransaction transaction) {
    List<LinkedScan.Source> sources = new ArrayList<>();
    for (CompiledLink link : plan.links()) {
      TableId table = link.read().rules().table().id();
      sources.add(
          new LinkedScan.Source(
              view.database().table(table, snapshot),
              transaction == null
                  ? OwnRows.NONE
                  : ownRows(
                      transaction.writes().of(table),
                      List.of(),
                      _ -> null,
                      link.read(),
                      statement.arguments())));
    }
    return new LinkedScan(plan, statement.arguments(), sources);
  }

  /** A few dozen rows from memory cost less than the trip to another thread and back. */
  private Scan.@Nullable Slice briefly(
      Brevity brevity, View view, Function<StoreReader, Scan.@Nullable Slice> read) {
    return brevity.attempt(() -> {
      try (Snapshot snapshot = view.snapshot().get()) {
        return shard.store().reads().briefly(() -> read.apply(snapshot));
      }
    });
  }

  /** Returns all that a scan of the view's store finds, or null if that needs another thread. */
  Scan.@Nullable Slice atOnce(
      View view,
      StoreReader store,
      Statement statement,
      Compiler.OnTable compiled,
      @Nullable ShardTransaction transaction) {
    if ((transaction != null && transaction.staging().writes() != null)
        || statement.arguments().keys().size() > KEYS_READ_ON_LOOP) {
      return null;
    }
    if (!statement.arguments().ranges().isEmpty()) {
      return compiled.plan().operation().locks()
          ? null
          : briefly(
              compiled.plan().brevity(),
              view,
              snapshot -> {
                try (Scan scan = scanOf(view, snapshot, statement, compiled, transaction)) {
                  return scan.allIfBrief(shard.scheduler()::nanos);
                }
              });
    }
    try (Scan scan = scanOf(view, store, statement, compiled, transaction)) {
      return shard
          .store()
          .reads()
          .fromMemory(() -> Optional.ofNullable(scan.allIfQuick(shard.scheduler()::nanos)))
          .orElse(null);
    } catch (Miss _) {
      return null;
    }
  }

  private Scan scanOf(
      View view,
      StoreReader store,
      Statement statement,
      Compiler.OnTable compiled,
      @Nullable ShardTransaction transaction) {
    TableId table = compiled.rules().table().id();
    NavigableMap<Bytes, WriteSet.Write> writes =
        transaction == null ? Collections.emptyNavigableMap() : transaction.writes().of(table);
    StagedWrites staged = transaction == null ? null : transaction.staging().writes();
    Database database = view.database();
    List<RowChange> concluded = view.concluded();
    StagedRows own = staged == null ? null : new StagedRows(staged, store);
    if (staged != null && own != null) {
      database = new StagedDatabase(database, staged);
      concluded =
          concluded.stream().filter(change -> own.write(table, change.key()) == null).toList();
    }
    TableReader rows = database.table(table, store);
    Function<Bytes, @Nullable RowChange> uncovered =
        key ->
            own == null || own.write(table, key) == null
                ? null
                : new RowChange(table, key, null, view.database().table(table, store).get(key));
    return new Scan(
        compiled.plan(),
        statement.arguments(),
        rows,
        ownRows(writes, concluded, uncovered, compiled, statement.arguments()));
  }

  /**
   * Copies the writes that a scan may meet.
   *
   * @param uncovered gives the committed row in place of a staged insert that was deleted again
   */
  private static OwnRows ownRows(
      NavigableMap<Bytes, WriteSet.Write> writes,
      List<RowChange> concluded,
      Function<Bytes, @Nullable RowChange> uncovered,
      Compiler.OnTable compiled,
      Arguments arguments) {
    if (writes.isEmpty() && concluded.isEmpty()) {
      return OwnRows.NONE;
    }
    IndexId index = arguments.keys().isEmpty() ? compiled.plan().source().index() : null;
    Stream<WriteSet.Write> met =
        index != null
            ? writes.values().stream()
            : Stream.concat(
                arguments.keys().stream().map(writes::get).filter(Objects::nonNull),
                arguments.ranges().stream()
                    .flatMap(range -> OwnRows.within(writes, range).values().stream()));
    var own = new OwnRows(new HashSet<>(), new TreeMap<>());
    Stream<RowChange> written =
        met.map(WriteSet.Write::change)
            .map(change -> change.isUndoneInsert() ? uncovered.apply(change.key()) : change)
            .filter(Objects::nonNull);
    Stream.concat(written, concluded.stream())
        .forEach(change -> {
          Bytes row = change.after();
          if (own.written().add(change.key()) && row != null) {
            Bytes place =
                index == null ? change.key() : compiled.rules().placeIn(index, change.key(), row);
            if (place != null) {
              own.rows().put(place, row);
            }
          }
        });
    return own;
  }
}
