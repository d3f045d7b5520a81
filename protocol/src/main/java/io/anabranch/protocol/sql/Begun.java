package io.anabranch.protocol.sql;

import io.anabranch.base.WireTag;

/** How a statement that locks rows began, if that was before it came to this shard. */
public sealed interface Begun {
  /** It works on the rows that met its condition at one stamp, on all its shards. */
  @WireTag(1)
  record AtStamp(long stamp) implements Begun {}

  /** A query found its keys here, and showed every commit through the log index. */
  @WireTag(2)
  record ByQuery(long logIndex) implements Begun {}

  /** It takes each shard as it finds it, and started on the first after this one's log index. */
  @WireTag(3)
  record OnLowerShards(long logIndex) implements Begun {}
}
