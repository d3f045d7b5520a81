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
    insert(all, transaction, key, 1);
    return transaction;
  }

  /** Takes one more step, which locks and inserts a row that goes into so many trees. */
  public static void insert(Transactions all, ShardTransaction transaction, String key, int trees) {
    int step = nextStep(transaction);
    all.locks().acquire(transaction, lockOf(key), step);
    transaction
        .writes()
        .put(step, new RowChange(TABLE, Bytes.utf8(key), null, Bytes.utf8("row")), trees);
  }

  /** Takes one more step, which deletes the row with this key and inserts another in its place. */
  public static void replace(Transactions all, ShardTransaction transaction, String key) {
    insert(all, transaction, key, 1);
    transaction.moves().add(transaction.step(), new Moves.Deleted(TABLE, Bytes.utf8(key)));
  }

  public static int nextStep(ShardTransaction transaction) {
    int step = transaction.step() + 1;
    transaction.startStep(step, step > 1);
    return step;
  }

  public static boolean isLocked(Transactions all, LockKey key) {
    return all.locks().holder(key) != null;
  }

  /** Leaves a large transaction as so many rollbacks to ever later savepoints would. */
  public static void countRollbacks(ShardTransaction transaction, int rollbacks) {
    for (int done = 0; done < rollbacks; done++) {
      transaction
          .staging()
          .describe(transaction.staging().writes().undoneAfter(transaction.step()));
      transaction.startStep(transaction.step() + 2, true);
    }
  }

  /** Returns whether the next writer of this key would start from a row that is not yet applied. */
  public static boolean isPassedOn(Transactions all, String key) {
    return all.unapplied().find(lockOf(key)) != null;
  }

  public static LockKey lockOf(String key) {
    return LockKey.row(DatabaseId.PRODUCTION, TABLE, Bytes.utf8(key));
  }
}
