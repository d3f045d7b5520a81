/**
 * A replica's log and ballot on disk. {@code RaftLog} is the way in. It keeps checksummed {@code
 * Segment}s and a {@code BallotFile} on a {@code Disk}, which the simulation replaces.
 */
package io.anabranch.raft.log;
