package io.anabranch.protocol.sql;

import io.anabranch.base.WireTag;

/** How a statement that locks rows began, if that was before it came to this shard. */
public sealed interface Begun {
  /**
   * It works on the rows that it finds as of a stamp, which all its shards and subqueries share.
   */
  interface InPast {
    long stamp();
  }

  /** Its rows are those that met its condition then. */
  @WireTag(1)
  record AtStamp(long stamp) implements Begun, InPast {}

  /** Its rows are those that had its keys then, which a query has found to meet its condition. */
  @WireTag(2)
  record ByQuery(long stamp) implements Begun, InPast {}

  /**
   * Its transaction had locked its keys by this step. It reads no row, and answers with those of
   * the keys that the transaction has written since.
   */
  @WireTag(4)
  record LockedBy(int step) implements Begun {}

  /** It takes each shard as it finds it, and started on the first after this one's log index. */
  @WireTag(3)
  record OnLowerShards(long logIndex) implements Begun {}
}
