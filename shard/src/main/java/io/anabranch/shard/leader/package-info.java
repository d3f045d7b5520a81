/**
 * What a replica does while it leads. All of it runs on the shard's loop and lasts one {@link
 * io.anabranch.shard.leader.Term}; what must last longer goes through the log into {@code
 * shard.state}. {@code LeaderEndpoints} maps each request to its class.
 *
 * <ul>
 *   <li>Reading: {@code Queries}, over {@code Reads} and {@code ScanQueue}.
 *   <li>Writing: {@code Statements} starts a {@code RunningStatement}, whose {@code RowWork} goes
 *       through {@code TableAccess} to the {@code LockTable} and a {@code WriteSet}.
 *   <li>Committing: {@code Committer}; across shards, {@code Coordinator} and {@code
 *       Participation}.
 *   <li>Outliving the term: {@code Succession} has {@code Saves} log open transactions, and their
 *       {@code Lineage} says whether a gateway may go on with one.
 *   <li>Switching a schema: {@code Switches} and {@code Readiness} up to the vote; then an {@code
 *       Attempt}, with its {@code FitCheck}; and {@code Retranslation} for open transactions.
 * </ul>
 */
package io.anabranch.shard.leader;
