/**
 * Runs statements on a shard's leader, a little at a time. {@code Statements} serves those that
 * write or lock, at most once each. {@code Queries} and {@code PastQueries} serve reads, whose
 * scans run off the loop in the {@code ScanQueue}.
 */
package io.anabranch.shard.exec;
