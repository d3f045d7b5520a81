package io.anabranch.branching.legacy;

import io.anabranch.base.Bytes;
import io.anabranch.model.change.OneToOne;
import io.anabranch.model.change.RowMapping;
import io.anabranch.model.change.Translator;
import io.anabranch.model.schema.Table;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Function;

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
        ? change.tryThen(RowMapping.keyOf(change.to())).filter(OneToOne::keepsKeysApart)
        : Optional.empty();
  }

  /** Returns a function from an own row to its next identity, if that follows from its next key. */
  Function<Bytes, Optional<Bytes>> ownRowsAs(RowIdentity next) {
    Translator translator = new Translator(change);
    BiFunction<Bytes, Bytes, Optional<Bytes>> holds = next.ofOwnRow();
    return row ->
        RowIdentity.translate(translator, row).flatMap(own -> holds.apply(own.key(), own.row()));
  }

  /** Returns whether the change may uncover rows that own rows mask only by having their keys. */
  boolean uncoversRows() {
    return !identity.isOwnKey() && !identity.followsFromOwnKey() && !change.keepsKey();
  }
}
