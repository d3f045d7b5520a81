package io.anabranch.sql.syntax;

import org.jspecify.annotations.Nullable;

/** The name of a table, a view or an index. */
public record RelationName(@Nullable String schema, String name) {
  /** Returns whether the name can stand for a user's object, all of which are in schema public. */
  public boolean isPublic() {
    return schema == null || schema.equals("public");
  }

  @Override
  public String toString() {
    return schema == null ? name : schema + "." + name;
  }
}
