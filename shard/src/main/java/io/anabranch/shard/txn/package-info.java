/** A leader's open transactions, with their locks and their uncommitted writes. */
package io.anabranch.shard.txn;
