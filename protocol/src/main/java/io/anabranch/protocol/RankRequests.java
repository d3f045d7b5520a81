package io.anabranch.protocol;

import io.anabranch.base.Bytes;
import io.anabranch.net.Done;
import io.anabranch.net.Request;
import java.util.List;

/**
 * How the catalog finds the rows of Flyway's history that a branch's own rows hide, and lists them
 * again under other ranks. Both go to the leaders of branch shards, and may be repeated.
 */
public final class RankRequests {

  private RankRequests() {}

  public record ReadRanks(DatabaseId branch) implements Request<Ranks> {}

  /** One shard's rows of that history, as the branch shows them and as it would without its own. */
  public record Ranks(long schemaVersion, List<Bytes> shown, List<Bytes> fed) {}

  /**
   * Inserts a row as the branch's own, unless its rank is taken or the schema is another by now.
   */
  public record Relist(DatabaseId branch, long schemaVersion, Bytes row) implements Request<Done> {}
}
