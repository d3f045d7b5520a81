package io.anabranch.model.schema;

import io.anabranch.base.WireTag;

/** A piece of a view's query: SQL, or a name that is looked up when the query is written out. */
public sealed interface ViewPart {
  /** SQL that names no object of the schema. */
  @WireTag(1)
  record Words(String sql) implements ViewPart {}

  /** AS and a name of the query's own. */
  @WireTag(2)
  record Alias(String name) implements ViewPart {}

  /** AS and the name of the view's own column at a position, from 0. */
  @WireTag(3)
  record OwnColumn(int position) implements ViewPart {}

  /** A table or a view. */
  @WireTag(4)
  record Source(long id) implements ViewPart {}

  /** A column of a source, which must keep its type. */
  @WireTag(5)
  record SourceColumn(long source, ColumnId id, ViewType type) implements ViewPart {}

  /** An enum or a domain. */
  @WireTag(6)
  record NamedType(long id) implements ViewPart {}

  /** A value of an enum, as a quoted string. */
  @WireTag(7)
  record EnumValue(long type, long label) implements ViewPart {}
}
