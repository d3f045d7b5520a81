/** Copies production's files to a branch shard, and from there to its other replicas. */
package io.anabranch.branching.seed;
