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
import io.anabranch.model.type.Type;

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
  static final long DATABASE_OWNER = 6171;

  /** The catalogs' own numbers, by which comments and dependencies name them. Views have none. */
  static final ImmutableMap<String, Long> CATALOGS =
      ImmutableMap.<String, Long>builder()
          .put("pg_am", 2601L)
          .put("pg_amop", 2602L)
          .put("pg_amproc", 2603L)
          .put("pg_attrdef", 2604L)
          .put("pg_attribute", 1249L)
          .put("pg_auth_members", 1261L)
          .put("pg_cast", 2605L)
          .put("pg_class", 1259L)
          .put("pg_collation", 3456L)
          .put("pg_constraint", 2606L)
          .put("pg_conversion", 2607L)
          .put("pg_database", 1262L)
          .put("pg_db_role_setting", 2964L)
          .put("pg_default_acl", 826L)
          .put("pg_depend", 2608L)
          .put("pg_description", 2609L)
          .put("pg_enum", 3501L)
          .put("pg_event_trigger", 3466L)
          .put("pg_extension", 3079L)
          .put("pg_foreign_data_wrapper", 2328L)
          .put("pg_foreign_server", 1417L)
          .put("pg_foreign_table", 3118L)
          .put("pg_index", 2610L)
          .put("pg_inherits", 2611L)
          .put("pg_init_privs", 3394L)
          .put("pg_language", 2612L)
          .put("pg_largeobject_metadata", 2995L)
          .put("pg_namespace", 2615L)
          .put("pg_opclass", 2616L)
          .put("pg_operator", 2617L)
          .put("pg_opfamily", 2753L)
          .put("pg_partitioned_table", 3350L)
          .put("pg_policy", 3256L)
          .put("pg_proc", 1255L)
          .put("pg_publication", 6104L)
          .put("pg_publication_namespace", 6237L)
          .put("pg_publication_rel", 6106L)
          .put("pg_range", 3541L)
          .put("pg_rewrite", 2618L)
          .put("pg_seclabel", 3596L)
          .put("pg_sequence", 2224L)
          .put("pg_shseclabel", 3592L)
          .put("pg_statistic_ext", 3381L)
          .put("pg_subscription", 6100L)
          .put("pg_tablespace", 1213L)
          .put("pg_transform", 3576L)
          .put("pg_trigger", 2620L)
          .put("pg_ts_config", 3602L)
          .put("pg_ts_dict", 3600L)
          .put("pg_ts_parser", 3601L)
          .put("pg_ts_template", 3764L)
          .put("pg_type", 1247L)
          .buildOrThrow();

  private static final long FIRST = EnumType.FIRST_OID;

  /** Above the numbers that derive from names. */
  private static final long ARRAYS_OF_ENUMS = 1L << 30;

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
      default -> ofName(name);
    };
  }

  static long ofName(String name) {
    return FIRST + (Hashing.murmur3_32_fixed().hashUnencodedChars(name).asInt() >>> 2);
  }

  /** Returns the number of the table or index with an id. */
  public static long ofId(long id) {
    return FIRST + id;
  }

  static int ofDatabase(String name) {
    return name.hashCode() >>> 1;
  }

  static long of(IndexId index) {
    return FIRST + index.value();
  }

  /** An array of an enum has a number only in the catalogs. The protocol describes it as text[]. */
  public static long of(Type type) {
    if (!type.isArray() || !type.scalar().isEnum()) {
      return type.oid();
    }
    // An enum that its transaction creates has a high number already, and the sum must fit an int.
    long element = type.scalar().oid();
    return element + (element < ARRAYS_OF_ENUMS ? ARRAYS_OF_ENUMS : ARRAYS_OF_ENUMS / 2);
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
