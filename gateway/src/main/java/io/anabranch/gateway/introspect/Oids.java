package io.anabranch.gateway.introspect;

import com.google.common.collect.ImmutableMap;
import com.google.common.hash.Hashing;
import io.anabranch.model.schema.Check;
import io.anabranch.model.schema.ColumnId;
import io.anabranch.model.schema.ForeignKey;
import io.anabranch.model.schema.IndexId;
import io.anabranch.model.schema.SchemaObject;
import io.anabranch.model.schema.TableId;
import io.anabranch.model.type.EnumType;

/**
 * The numbers by which the system catalogs know objects. They derive from ids, so all gateways
 * agree, across renames too.
 */
public final class Oids {
  static final long PG_CATALOG = 11;
  static final long PUBLIC = 2200;
  static final long INFORMATION_SCHEMA = 13000;
  static final long OWNER = 10;
  static final long HEAP = 2;
  static final long BTREE = 403;
  static final long PG_CLASS = 1259;
  static final long PG_ATTRDEF = 2604;

  /** The catalogs that clients name when they look for comments and dependencies. */
  static final ImmutableMap<String, Long> CATALOGS =
      ImmutableMap.of(
          "pg_class", PG_CLASS,
          "pg_attrdef", PG_ATTRDEF,
          "pg_type", 1247L,
          "pg_proc", 1255L,
          "pg_constraint", 2606L,
          "pg_namespace", 2615L,
          "pg_extension", 3079L);

  private static final long FIRST = EnumType.FIRST_OID;

  private Oids() {}

  public static long of(TableId table) {
    return FIRST + table.value();
  }

  /** A schema has no id, so its number derives from its name. */
  static long ofNamespace(String name) {
    return switch (name) {
      case "public" -> PUBLIC;
      case "pg_catalog" -> PG_CATALOG;
      case "information_schema" -> INFORMATION_SCHEMA;
      default -> FIRST + (Hashing.murmur3_32_fixed().hashUnencodedChars(name).asInt() >>> 2);
    };
  }

  /** Returns the number of the table or index with an id. */
  static long ofId(long id) {
    return FIRST + id;
  }

  static int ofDatabase(String name) {
    return name.hashCode() >>> 1;
  }

  static long of(IndexId index) {
    return FIRST + index.value();
  }

  static long of(Check check) {
    return FIRST + check.id();
  }

  static long of(ForeignKey key) {
    return FIRST + key.id();
  }

  static long of(ColumnId column) {
    return FIRST + column.value();
  }

  static long of(SchemaObject object) {
    return FIRST + Math.abs(object.id());
  }
}
