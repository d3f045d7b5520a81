package io.anabranch.branching.mirror;

import io.anabranch.net.NodeId;

/**
 * The seed that the mirror was last made from.
 *
 * @param firstGeneration the oldest seed whose rows a branch may still hold
 * @param lender the production replica that keeps the checkpoint until the seed is secured
 * @param secured whether a majority of the replicas has the seed. Until then nothing is logged that
 *     could not be made again from a later seed.
 */
public record Adoption(
    long generation,
    long firstGeneration,
    NodeId lender,
    String checkpointId,
    long bytes,
    boolean secured) {
  Adoption asSecured() {
    return new Adoption(generation, firstGeneration, lender, checkpointId, bytes, true);
  }
}
