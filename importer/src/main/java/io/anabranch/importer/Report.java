package io.anabranch.importer;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What an import would do.
 *
 * @param blockers what would lose a table or a row, or harm the source
 * @param leftOut what production would lack, though it had every row
 */
public record Report(List<Table> tables, List<Finding> blockers, List<Finding> leftOut) {
  /** Where a table goes: {@code sharded} by a column, or on a {@code single} shard. */
  public record Table(String name, String placement, @Nullable String shardKey) {}

  /** Something that does not load, with the reason and the way out. */
  public record Finding(String name, String reason) {
    @Override
    public String toString() {
      return name + ": " + reason;
    }
  }
}
