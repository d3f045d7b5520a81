package io.anabranch.sql.syntax;

import io.anabranch.model.schema.Table;
import io.anabranch.model.schema.View;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The name of a table, a view or an index. */
public record RelationName(@Nullable String schema, String name) {
  /** Returns whether the name is in schema public, as one without a schema is. */
  public boolean isPublic() {
    return schema == null || schema.equals("public");
  }

  public static RelationName of(Table table) {
    return new RelationName(table.namespace(), table.name());
  }

  public boolean standsFor(View view) {
    return name.equals(view.name()) && Objects.equals(namespace(), view.namespace());
  }

  public boolean standsFor(Table table) {
    return table.answersTo(name) && Objects.equals(namespace(), table.namespace());
  }

  /** Returns the schema as a table holds it, with null for public. */
  public @Nullable String namespace() {
    return isPublic() ? null : schema;
  }

  @Override
  public String toString() {
    return schema == null ? name : schema + "." + name;
  }
}
