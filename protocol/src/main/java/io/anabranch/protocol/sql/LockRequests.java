package io.anabranch.protocol.sql;

import io.anabranch.base.WireTag;
import io.anabranch.net.Request;
import io.anabranch.protocol.DatabaseId;
import java.util.List;

/** Shows an operator who holds locks on a shard, and who waits for whom. */
public final class LockRequests {
  private LockRequests() {}

  /** Asks a shard's leader. */
  public record ListLocks() implements Request<Locks> {}

  /** One shard's locks. */
  public record Locks(int shard, List<Lock> locks) {}

  /** What a transaction holds or, if it has blockers, waits for. */
  public record Lock(
      TransactionId transaction,
      DatabaseId database,
      Subject subject,
      List<TransactionId> blockers) {}

  /** What is locked. It never names a row's values. */
  public sealed interface Subject {}

  /** Some rows of a table, or a value of a unique index, by that table's or index's id. */
  @WireTag(0x10c501)
  public record Rows(long object) implements Subject {}

  /** An advisory lock, by the text of its key. */
  @WireTag(0x10c502)
  public record Advisory(String key) implements Subject {}
}
