package io.anabranch.branching.branch;

import io.anabranch.model.change.RowMapping;
import io.anabranch.model.schema.Table;
import java.util.Optional;

/**
 * A table as it was before a change of the branch, which may have given it another id.
 *
 * @param change what that does to the branch's rows
 */
record FormerTable(Table table, RowIdentity identity, long version, RowMapping change) {
  boolean keepsOwnKey() {
    return identity.isOwnKey() && change.keepsKey();
  }

  /** Returns how the hidden keys change with the branch's own key, if they are that key. */
  Optional<RowMapping> ownKeyChange(RowIdentity next) {
    return identity.isOwnKey() && next.isOwnKey() && !change.keepsKey()
        ? change.tryThen(RowMapping.keyOf(change.to())).filter(RowMapping::readsOnlyKey)
        : Optional.empty();
  }
}
