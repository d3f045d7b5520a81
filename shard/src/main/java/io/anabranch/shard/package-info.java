/**
 * The shard server. Each package uses only those above it in this list, and a test enforces that.
 *
 * <ul>
 *   <li>{@code role}: what a shard holds, which production and the branch cluster each supply.
 *   <li>{@code query}: compiled plans and scans, which any thread may run.
 *   <li>{@code state}: the log's commands, and the replicated state that they change.
 *   <li>{@code term}: one spell of leadership, and its way to the log and the loop.
 *   <li>{@code txn}: open transactions, their locks and their writes.
 *   <li>{@code commit}: admit, log, apply and release, on one shard or several; and cuts.
 *   <li>{@code switching}: schema switches, from the build to the swap.
 *   <li>{@code failover}: handovers, and transactions whose gateway is gone.
 *   <li>{@code exec}: statements, queries and cursors.
 *   <li>{@code leader}: puts those together for a term, and maps each request to its class.
 * </ul>
 *
 * <p>From {@code term} on, code runs on the shard's loop and lasts one term. What must last longer
 * goes through the log into {@code state}.
 */
package io.anabranch.shard;
