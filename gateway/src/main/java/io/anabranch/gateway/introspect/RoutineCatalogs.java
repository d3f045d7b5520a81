package io.anabranch.gateway.introspect;

import com.google.common.collect.ImmutableMap;
import io.anabranch.model.type.Type;
import java.util.List;
import java.util.stream.Stream;

/**
 * The tables pg_proc and pg_cast, with only the rows that clients look for. Rails compares a column
 * without case only if it finds here that lower() takes the column's type.
 */
final class RoutineCatalogs {
  private static final int LOWER = 870;
  private static final int INTERNAL_LANGUAGE = 12;
  private static final int FIRST_CAST = 10_000;

  static final ImmutableMap<String, SystemTable<?>> TABLES =
      ImmutableMap.of("pg_proc", functions(), "pg_cast", casts());

  private RoutineCatalogs() {}

  private static SystemTable<?> functions() {
    return new SystemTable<>(_ -> List.of("lower"))
        .fixed("oid", LOWER)
        .name("proname", name -> name)
        .fixed("pronamespace", Oids.PG_CATALOG)
        .fixed("proowner", Oids.OWNER)
        .fixed("prolang", INTERNAL_LANGUAGE)
        .letter("prokind", _ -> "f")
        .fixed("pronargs", 1)
        .fixed("prorettype", Type.TEXT.oid())
        .numbers("proargtypes", Type.OIDVECTOR, _ -> Stream.of(Type.TEXT.oid()))
        .nulls("proallargtypes", Type.OID.array())
        .nulls("proargmodes proargnames proacl", Type.TEXT.array());
  }

  private static SystemTable<?> casts() {
    return new SystemTable<>(_ -> List.of(Type.of(Type.Kind.VARCHAR), Type.of(Type.Kind.CHAR)))
        .number("oid", source -> FIRST_CAST + source.oid())
        .number("castsource", Type::oid)
        .fixed("casttarget", Type.TEXT.oid())
        .fixed("castfunc", 0)
        .fixed("castcontext", "i")
        .fixed("castmethod", "b");
  }
}
