package io.anabranch.shard.txn;

import io.anabranch.base.Bytes;
import io.anabranch.model.row.RowChange;
import io.anabranch.model.schema.TableId;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.protocol.sql.TransactionId;
import io.anabranch.shard.state.LockKey;

/** Makes transactions as a statement would leave them, for tests that store no rows. */
public final class OpenTransactions {
  private static final TableId TABLE = new TableId(1);

  private OpenTransactions() {}

  /** Begins a transaction that has locked and inserted the row with this key. */
  public static ShardTransaction writing(Transactions all, TransactionId id, String key) {
    ShardTransaction transaction = all.begin(id, DatabaseId.PRODUCTION, false);
    transaction.startStep(1, false);
    all.locks().acquire(transaction, lockOf(key), 1);
    transaction.writes().put(1, new RowChange(TABLE, Bytes.utf8(key), null, Bytes.utf8("row")), 1);
    return transaction;
  }

  /** Returns whether the next writer of this key would start from a row that is not yet applied. */
  public static boolean isPassedOn(Transactions all, String key) {
    return all.unapplied().find(lockOf(key)) != null;
  }

  public static LockKey lockOf(String key) {
    return LockKey.row(DatabaseId.PRODUCTION, TABLE, Bytes.utf8(key));
  }
}
