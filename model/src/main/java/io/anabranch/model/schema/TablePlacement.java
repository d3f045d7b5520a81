package io.anabranch.model.schema;

import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.base.WireTag;
import java.util.Locale;
import java.util.stream.Stream;

/** Where a table's rows live. */
public enum TablePlacement {
  /** Spread over all shards by the shard key. */
  @WireTag(0x51a7d3)
  SHARDED,
  /** All on the first shard, with those of the other such tables. */
  @WireTag(0x9c42e6)
  SINGLE;

  /** Reads a placement as SQL writes it. */
  public static TablePlacement named(String label) {
    return Stream.of(values())
        .filter(placement -> placement.name().equalsIgnoreCase(label))
        .findFirst()
        .orElseThrow(() ->
            new SqlException(
                SqlState.INVALID_PARAMETER_VALUE,
                "invalid placement \"" + label + "\"",
                null,
                "Available values: sharded, single."));
  }

  public String label() {
    return name().toLowerCase(Locale.ROOT);
  }
}
