package io.anabranch.merge;

import io.anabranch.base.SqlException;
import io.anabranch.model.change.SchemaChange;
import io.anabranch.model.schema.Schema;

/** Merges a branch's edits with what production has changed since the same base. */
@SuppressWarnings("DoNotCallSuggester")
public final class ThreeWayMerge {
  private ThreeWayMerge() {}

  /** Merges two changes, each of which starts from {@code base}. */
  public static MergeResult merge(Schema base, SchemaChange production, SchemaChange branch) {
    throw SqlException.unsupported("merging");
  }
}
