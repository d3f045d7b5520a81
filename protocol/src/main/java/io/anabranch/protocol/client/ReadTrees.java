package io.anabranch.protocol.client;

import io.anabranch.model.schema.IndexId;
import io.anabranch.model.schema.TableId;
import java.util.Set;

/** The tables that a statement will read, and the secondary indexes that it goes by. */
public record ReadTrees(Set<TableId> tables, Set<IndexId> indexes) {
  static final ReadTrees NONE = new ReadTrees(Set.of(), Set.of());
}
