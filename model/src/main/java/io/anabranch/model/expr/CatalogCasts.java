package io.anabranch.model.expr;

import static io.anabranch.model.type.Type.Kind.BIGINT;
import static io.anabranch.model.type.Type.Kind.INTEGER;
import static io.anabranch.model.type.Type.Kind.SMALLINT;
import static io.anabranch.model.type.Type.Kind.TEXT;

import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.model.type.Identifiers;
import io.anabranch.model.type.TextFormat;
import io.anabranch.model.type.Type;
import io.anabranch.model.type.Zone;

/** The casts to the catalogs' types oid and name, which are held as bigint and text. */
final class CatalogCasts {
  private static final long MAX_OID = 0xFFFF_FFFFL;

  private CatalogCasts() {}

  static void defineIn(Library library) {
    library.define("oid", BIGINT, SMALLINT).as(a -> oid(a.integer(0), Integer.MIN_VALUE));
    library.define("oid", BIGINT, INTEGER).as(a -> oid(a.integer(0), Integer.MIN_VALUE));
    library.define("oid", BIGINT, BIGINT).as(a -> oid(a.integer(0), 0));
    library
        .define("oid", BIGINT, TEXT)
        .as(a -> oid((Long) TextFormat.parse(Type.BIGINT, a.text(0), Zone.UTC), Integer.MIN_VALUE));
    library.define("anabranch_signed", INTEGER, BIGINT).as(a -> (long) (int) a.integer(0));
    library.define("name", TEXT, TEXT).as(a -> Identifiers.clip(a.text(0), Identifiers.MAX_BYTES));
  }

  /** An oid has 32 bits and no sign, so a negative number that is allowed wraps around. */
  private static long oid(long value, long lowest) {
    if (value < lowest || value > MAX_OID) {
      throw new SqlException(SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "OID out of range");
    }
    return value & MAX_OID;
  }
}
