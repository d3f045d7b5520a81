package io.anabranch.catalog.state;

import io.anabranch.api.MergeStatus;
import java.util.List;

/** What the shards last said of a switch, in shard order. */
public record SwitchReport(List<MergeStatus.Shard> shards, long attempts, long longestBlockMicros) {
  public static final SwitchReport NONE = new SwitchReport(List.of(), 0, 0);

  public long rowsCopied() {
    return shards.stream().mapToLong(MergeStatus.Shard::rowsCopied).sum();
  }

  public long rowsTotal() {
    return shards.stream().mapToLong(MergeStatus.Shard::rowsTotal).sum();
  }
}
