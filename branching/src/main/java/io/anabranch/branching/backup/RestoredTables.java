package io.anabranch.branching.backup;

import io.anabranch.branching.placement.ForestDraft;
import io.anabranch.branching.placement.Tables;
import io.anabranch.model.schema.Schema;
import io.anabranch.store.Forest;
import java.util.Map;

/**
 * The trees that a restore gives a shard. Their ids follow from the restore's, so every replica has
 * the same, and none can be left over from a restore that failed.
 */
public record RestoredTables(Tables tables, Forest forest, long nextId) {
  private static final int ID_BITS = 24;

  public static long firstId(long restoreId) {
    return restoreId << ID_BITS;
  }

  public static RestoredTables of(long restoreId, Schema schema) {
    var draft = new ForestDraft(Forest.EMPTY, firstId(restoreId));
    Tables tables = Tables.create(draft, schema);
    return new RestoredTables(tables, draft.forest(tables.trees(), Map.of()), draft.nextId());
  }
}
