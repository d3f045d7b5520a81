package io.anabranch.sql.edit;

import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.schema.Column;
import io.anabranch.model.type.Type;
import java.util.List;

/** The rules that keep each row on its shard, and each unique key within one shard. */
final class ShardKeys {
  private ShardKeys() {}

  static void requireSameShards(Column key, Type type, boolean widens) {
    if (!widens || !(type.equals(key.type()) || (type.isInteger() && key.type().isInteger()))) {
      throw refused("changing the shard key's type or values", key);
    }
  }

  static void requireIncluded(Column key, List<? extends Expr> parts, String what) {
    if (!parts.contains(key.reference())) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED,
          what + " without the shard key is not supported",
          "Each shard checks only its own rows.",
          "Include the column \"" + key.name() + "\".");
    }
  }

  static SqlException refused(String construct, Column key) {
    return new SqlException(
        SqlState.FEATURE_NOT_SUPPORTED,
        construct + " is not supported",
        "Column \"" + key.name() + "\" decides each row's shard.",
        "The shard key can be renamed, and its integer type widened.");
  }
}
