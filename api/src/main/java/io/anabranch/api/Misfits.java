package io.anabranch.api;

import java.util.List;
import java.util.Map;

/** The first production rows that do not fit a schema, and how many there are in all. */
public record Misfits(List<Misfit> misfits, long total) {
  /**
   * One row, by its production key. Integers and booleans are JSON's; other values are text.
   *
   * @param rule what it breaks, with none of the values that the reason may quote
   */
  public record Misfit(
      String table, int shard, Map<String, Object> key, String reason, String rule) {}
}
