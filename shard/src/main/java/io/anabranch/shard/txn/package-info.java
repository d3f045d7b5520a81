/**
 * A leader's open transactions. {@code Transactions} has those of one term, and {@code LockTable}
 * their locks. Each keeps its uncommitted writes in a {@code WriteSet}, until the {@code Stager}
 * moves them to disk.
 */
package io.anabranch.shard.txn;
