package io.anabranch.branching.seed;

import io.anabranch.base.WireTag;
import io.anabranch.net.Request;

/** What the replicas of a branch shard ask each other about a seed that the log has adopted. */
final class SeedRequests {
  private SeedRequests() {}

  /** From a replica that needs the seed. One that has its files keeps them a while longer. */
  record Seek(long generation) implements Request<Answer> {}

  /**
   * From a leader that has the seed.
   *
   * @param awaited whether anything waits for more replicas to have it
   */
  record Offer(long generation, boolean awaited) implements Request<Answer> {}

  /** Asks a {@link SeedWitness}. */
  record Testify(long generation) implements Request<Boolean> {}

  /** What a replica has of a seed, and how many bytes its own copy has come to. */
  record Answer(Holding holding, long bytesCopied) {
    boolean canServe() {
      return hasRows() || holding == Holding.SOME_TABLES;
    }

    boolean hasRows() {
      return holding == Holding.FILES || holding == Holding.ROWS;
    }
  }

  enum Holding {
    @WireTag(0x51c0a1)
    NOTHING,
    /** Enough to serve some tables, and to fetch the others if it leads. */
    @WireTag(0x51c0e5)
    SOME_TABLES,
    /** The rows, and the files that they came in. */
    @WireTag(0x51c0b2)
    FILES,
    /** The rows, which it can pass on only in a snapshot. */
    @WireTag(0x51c0c3)
    ROWS,
    /** The mirror was deleted later in the log, so nobody needs its rows. */
    @WireTag(0x51c0d4)
    DELETED
  }
}
