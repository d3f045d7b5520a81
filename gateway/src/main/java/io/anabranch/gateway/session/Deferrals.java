package io.anabranch.gateway.session;

import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.model.schema.ForeignKey;
import io.anabranch.model.schema.Schema;
import io.anabranch.model.schema.SchemaObject;
import io.anabranch.protocol.sql.Deferral;
import io.anabranch.sql.syntax.RelationName;
import io.anabranch.sql.syntax.SessionStatement;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;

/** Finds the foreign keys that SET CONSTRAINTS names. */
final class Deferrals {
  private Deferrals() {}

  static Deferral after(
      Deferral before, SessionStatement.SetConstraints set, Supplier<Schema> schemas) {
    if (set.names().isEmpty()) {
      return set.deferred() ? Deferral.ALL : Deferral.NONE;
    }
    Schema schema = schemas.get();
    Deferral after = before;
    for (RelationName name : set.names()) {
      for (SchemaObject constraint : constraintsNamed(name, schema)) {
        Optional<ForeignKey> key =
            Objects.requireNonNull(constraint.table())
                .findForeignKey(constraint.id())
                .filter(ForeignKey::isDeferrable);
        if (key.isPresent()) {
          after = after.with(key.get(), set.deferred());
        } else if (set.deferred()) {
          throw new SqlException(
              SqlState.WRONG_OBJECT_TYPE, "constraint \"" + name.name() + "\" is not deferrable");
        }
      }
    }
    return after;
  }

  private static List<SchemaObject> constraintsNamed(RelationName name, Schema schema) {
    List<SchemaObject> found =
        schema.tables().stream()
            .filter(table -> Objects.equals(table.namespace(), name.namespace()))
            .flatMap(SchemaObject::allOf)
            .filter(object ->
                object.kind() == SchemaObject.Kind.CONSTRAINT && object.name().equals(name.name()))
            .toList();
    if (found.isEmpty()) {
      throw new SqlException(
          SqlState.UNDEFINED_OBJECT, "constraint \"" + name.name() + "\" does not exist");
    }
    return found;
  }
}
