package io.anabranch.gateway.introspect;

import io.anabranch.model.type.Type;
import java.util.stream.Stream;

/** The rows of pg_opclass. Every index sorts each type in PostgreSQL's default way. */
final class OperatorClasses {
  private static final int FIRST_OID = 10_000;
  private static final int ANY_ENUM = 3500;
  private static final OperatorClass OF_ARRAYS = new OperatorClass(2277, "array_ops");

  private record OperatorClass(int type, String name) {}

  private OperatorClasses() {}

  static int oid(Type type) {
    return FIRST_OID + of(type).type();
  }

  static SystemTable<?> table() {
    return new SystemTable<>(_ ->
        Stream.concat(
                Type.builtIn().stream().filter(Type::isComparable).map(OperatorClasses::of),
                Stream.of(OF_ARRAYS, new OperatorClass(ANY_ENUM, "enum_ops")))
            .distinct()
            .toList())
        .number("oid", row -> FIRST_OID + row.type())
        .fixed("opcmethod", Oids.BTREE)
        .name("opcname", OperatorClass::name)
        .fixed("opcnamespace", Oids.PG_CATALOG)
        .fixed("opcowner", Oids.OWNER)
        .number("opcintype", OperatorClass::type)
        .fixed("opcdefault", true);
  }

  private static OperatorClass of(Type type) {
    if (type.isArray()) {
      return OF_ARRAYS;
    }
    if (type.isEnum()) {
      return new OperatorClass(ANY_ENUM, "enum_ops");
    }
    Type sorted = type.kind() == Type.Kind.VARCHAR ? Type.TEXT : type;
    return new OperatorClass(sorted.oid(), sorted.kind().catalogName() + "_ops");
  }
}
