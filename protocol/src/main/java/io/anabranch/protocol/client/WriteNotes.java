package io.anabranch.protocol.client;

import com.google.common.collect.Sets;
import com.google.common.hash.Hashing;
import io.anabranch.base.Wire;
import io.anabranch.model.schema.Schema;
import io.anabranch.model.schema.TableId;
import io.anabranch.model.schema.TablePurpose;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.protocol.KeylessUpdate;
import io.anabranch.protocol.OwnWriteRequests.HistoryWrite;
import io.anabranch.protocol.OwnWriteRequests.NoteHistory;
import io.anabranch.protocol.OwnWriteRequests.NoteUpdates;
import io.anabranch.protocol.sql.Operation;
import io.anabranch.protocol.sql.TransactionId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What the shards of a branch cannot see in the rows of one open transaction: its keyless updates,
 * and that it writes a migration tool's history on some shard. They log it just before the commit,
 * so nothing is committed and forgotten, and nothing that was rolled back is remembered.
 */
final class WriteNotes {

  private record Noted(int step, int shard, KeylessUpdate update) {}

  private final ClusterClient cluster;
  private final DatabaseClient database;
  private final TransactionId transaction;
  private final List<Noted> noted = new ArrayList<>();

  /** For each table, the first step that changed a row. */
  private final Map<TableId, Integer> written = new HashMap<>();

  WriteNotes(ClusterClient cluster, DatabaseClient database, TransactionId transaction) {
    this.cluster = cluster;
    this.database = database;
    this.transaction = transaction;
  }

  /** Returns whether a statement needs a transaction, since it may write history. */
  static boolean areNeeded(DatabaseClient database, Operation operation) {
    TableId table = tableWritten(database, operation);
    return table != null && isHistory(database.schema(), table);
  }

  private static @Nullable TableId tableWritten(DatabaseClient database, Operation operation) {
    return database.id().equals(DatabaseId.PRODUCTION) || operation instanceof Operation.Select
        ? null
        : operation.table();
  }

  private static boolean isHistory(Schema schema, TableId table) {
    return schema
        .findTable(table)
        .filter(found -> TablePurpose.of(found) == TablePurpose.HISTORY)
        .isPresent();
  }

  /** Notes a locking statement that has met some rows. */
  void matched(int step, Operation operation) {
    TableId table = tableWritten(database, operation);
    if (table != null) {
      written.putIfAbsent(table, step);
    }
  }

  /** Notes a table in which a foreign key's action has changed rows. */
  void cascaded(int step, TableId table) {
    if (!database.id().equals(DatabaseId.PRODUCTION)) {
      written.putIfAbsent(table, step);
    }
  }

  void add(int step, int shard, KeylessUpdate update) {
    if (update.addsTo(updates())) {
      noted.add(new Noted(step, shard, update));
    }
  }

  void rollbackTo(int mark) {
    noted.removeIf(entry -> entry.step() > mark);
    written.values().removeIf(step -> step > mark);
  }

  void send() {
    sendUpdates();
    if (!written.isEmpty()) {
      sendHistory(database.schema(), written.keySet(), false);
    }
  }

  /**
   * Sends them for a transaction with DDL, which may have put rows in the tables it creates. Seed
   * rows merge, and so are not noted.
   */
  void send(Schema afterDdl, Set<TableId> newTablesWithRows, Set<TableId> seeded) {
    if (!database.id().equals(DatabaseId.PRODUCTION)) {
      sendUpdates();
      sendHistory(
          afterDdl, Sets.difference(Sets.union(written.keySet(), newTablesWithRows), seeded), true);
    }
  }

  /** Tells a shard that the transaction has used anyway, so that it needs no other to be up. */
  private void sendUpdates() {
    if (!noted.isEmpty()) {
      var request = new NoteUpdates(database.id(), updates());
      cluster.await(cluster.router().call(noted.getFirst().shard(), request));
    }
  }

  private void sendHistory(Schema schema, Set<TableId> tables, boolean withDdl) {
    if (tables.stream().anyMatch(table -> isHistory(schema, table))) {
      long mark =
          Hashing.sha256()
              .hashBytes(Wire.encode(TransactionId.class, transaction).array())
              .asLong();
      var request =
          new NoteHistory(database.id(), new HistoryWrite(mark, Set.copyOf(tables), withDdl));
      var calls =
          database.shards().stream().map(shard -> cluster.router().call(shard, request)).toList();
      calls.forEach(cluster::await);
    }
  }

  private List<KeylessUpdate> updates() {
    return noted.stream().map(Noted::update).toList();
  }
}
