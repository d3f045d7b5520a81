package io.anabranch.gateway.frontend;

import io.anabranch.base.SqlException;
import io.anabranch.gateway.introspect.Oids;
import io.anabranch.gateway.session.Session;
import io.anabranch.model.schema.Domain;
import io.anabranch.model.schema.Schema;
import io.anabranch.model.type.EnumType;
import io.anabranch.model.type.Type;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The types that a client names for its parameters. */
final class DeclaredTypes {
  private DeclaredTypes() {}

  /**
   * Returns null if the type is to be inferred. So is one that no longer exists, since drivers keep
   * the numbers that they have looked up. A domain stands for its base type.
   */
  static @Nullable Type ofOid(int oid, Session session) {
    if (oid == 0 || oid == Type.UNKNOWN.oid()) {
      return null;
    }
    if (oid >= EnumType.FIRST_OID) {
      return definedIn(session.schema(), oid)
          .or(() -> definedIn(session.work().visibleSchema(), oid))
          .orElse(null);
    }
    return Type.ofOid(oid)
        .orElseThrow(() -> SqlException.unsupported("a parameter of the type with OID " + oid));
  }

  static boolean isOfEnum(@Nullable Type type) {
    return type != null && type.scalar().isEnum();
  }

  /** Returns a type as a schema has it. An enum gets another id when its transaction commits. */
  static Optional<Type> in(Schema schema, Type type) {
    if (!isOfEnum(type)) {
      return Optional.of(type);
    }
    EnumType known = type.scalar().asEnum();
    return schema
        .findType(known.id())
        .or(() -> schema.findType(known.name()))
        .map(now -> type.isArray() ? now.asType().array() : now.asType());
  }

  private static Optional<Type> definedIn(Schema schema, int oid) {
    return Stream.concat(
            schema.types().stream()
                .flatMap(each -> Stream.of(each.asType(), each.asType().array()))
                .filter(type -> Oids.of(type) == oid),
            schema.all(Domain.class).stream()
                .filter(domain -> Oids.ofId(domain.id()) == oid)
                .map(domain -> domain.base().unlimited()))
        .findFirst();
  }
}
