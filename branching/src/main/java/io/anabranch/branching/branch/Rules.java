package io.anabranch.branching.branch;

import io.anabranch.base.WireTag;
import io.anabranch.model.change.RowMapping;
import io.anabranch.model.change.SchemaChange;
import io.anabranch.model.change.TableChange;
import java.util.Optional;

/**
 * The rules by which a branch shard applies its log. A replica may replay an entry that its peers
 * applied before an upgrade, and must get their result. So the rules change only at an entry that
 * says so.
 */
public enum Rules {
  /** Those of 0.1.0 and 0.2.0, which hold for the start of every log. */
  @WireTag(0x51d7a2)
  FIRST,

  /** Those of 0.3.0. */
  @WireTag(0x9c04e6)
  PRODUCTION_KEYS,

  /** Those since 0.4.0, by which a branch knows a row by the primary key in its own schema. */
  @WireTag(0x3b7e41)
  BRANCH_KEYS;

  /** Returns how older branches undo one table of a change. */
  Optional<RowMapping.Inverse> inverse(SchemaChange change, TableChange.Altered table) {
    return change.inverseOf(table, this == FIRST);
  }
}
