package io.anabranch.model.schema;

import io.anabranch.model.type.Type;
import java.util.List;

/** What decides a stored row's bytes: its fields in order, and which of them form the key. */
public record Layout(List<Field> fields, List<ColumnId> key) {
  /** One stored column. */
  public record Field(ColumnId id, Type type) {}
}
