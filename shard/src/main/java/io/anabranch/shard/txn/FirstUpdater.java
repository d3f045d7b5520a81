package io.anabranch.shard.txn;

import io.anabranch.base.Bytes;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.model.schema.TableId;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.protocol.sql.StampRequests;
import io.anabranch.shard.role.Database;
import io.anabranch.shard.state.LockKey;
import io.anabranch.shard.state.Version;
import io.anabranch.shard.state.Versions;
import io.anabranch.shard.term.ShardTerm;
import io.anabranch.store.Snapshot;
import java.util.Objects;

/**
 * The rule of REPEATABLE READ: a transaction may take a row only if no other has written it since
 * the stamp of its snapshot. Once it has the row's lock, none can.
 */
record FirstUpdater(Transactions transactions, ShardTerm term, DatabaseId database, long stamp) {
  void require(TableAccess rows, Bytes key) {
    if (!rows.isWritten(key) && isChanged(rows, key)) {
      throw new SqlException(
          SqlState.SERIALIZATION_FAILURE,
          "could not serialize access due to concurrent "
              + (rows.current(key) == null ? "delete" : "update"),
          null,
          "Run the transaction again.");
    }
  }

  private boolean isChanged(TableAccess rows, Bytes key) {
    TableId table = rows.rules().table().id();
    Versions versions = term.shard().versions();
    Version version = versions.find(stamp);
    Database then = version == null ? null : version.database(database);
    if (version == null || then == null) {
      throw StampRequests.tooOld(term.shard().shard());
    }
    if (transactions.unapplied().find(LockKey.row(database, table, key)) != null
        || versions.writes().mayInclude(stamp, database, table, key)
        || (then.schema().version() != term.database(database).schema().version()
            && !transactions
                .crossedSwaps()
                .isUnchanged(database, table, then.schema().version()))) {
      return true;
    }
    if (!rows.isFed(key)) {
      return false;
    }
    // A branch's feed makes no commits, so its writes show only in the values.
    try (Snapshot store = version.open()) {
      return !Objects.equals(then.table(table, store).get(key), rows.current(key));
    }
  }
}
