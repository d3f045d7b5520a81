package io.anabranch.gateway.introspect;

import io.anabranch.model.schema.Check;
import io.anabranch.model.schema.ColumnId;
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
  private static final long FIRST = EnumType.FIRST_OID;

  private Oids() {}

  public static long of(TableId table) {
    return FIRST + table.value();
  }

  static long of(IndexId index) {
    return FIRST + index.value();
  }

  static long of(Check check) {
    return FIRST + check.id();
  }

  static long of(ColumnId column) {
    return FIRST + column.value();
  }

  static long of(SchemaObject object) {
    return FIRST + Math.abs(object.id());
  }
}
