package io.anabranch.backup.archive;

import java.util.List;

/**
 * A base of every shard, from which the moments until the next generation are restored.
 *
 * @param bases by shard
 */
public record Generation(long id, List<Base> bases) {
  /**
   * A copy of one shard's tables at a position of its log.
   *
   * @param manifest holds its {@link BaseFiles}
   */
  public record Base(long position, Blob manifest) {}
}
