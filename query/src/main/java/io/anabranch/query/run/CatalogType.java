package io.anabranch.query.run;

import io.anabranch.model.type.Type;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * A type that the system catalogs have and users' tables do not. Its values are held as text, and
 * clients are told this type, by which they decide how to read them.
 */
public sealed interface CatalogType {
  int oid();

  /** Returns pg_type's typlen. */
  default int size() {
    return this == Scalar.NAME ? 64 : this == Scalar.VOID ? 4 : -1;
  }

  /** The types of single values. */
  enum Scalar implements CatalogType {
    NAME(19),
    JSON(114),
    VOID(2278);

    private final int oid;

    Scalar(int oid) {
      this.oid = oid;
    }

    @Override
    public int oid() {
      return oid;
    }
  }

  /**
   * An array of one dimension.
   *
   * @param elementCatalogType what the elements are shown as, if not as their type
   * @param vector whether it is written {@code 1 2} and counted from 0, as in pg_index
   */
  record Array(Type element, @Nullable CatalogType elementCatalogType, boolean vector)
      implements CatalogType {
    public static final Array SMALLINTS = new Array(Type.SMALLINT, null, false);
    public static final Array INT2VECTOR = new Array(Type.SMALLINT, null, true);

    public static final Array OIDVECTOR = new Array(Type.INTEGER, null, true);

    public int elementOid() {
      return equals(OIDVECTOR)
          ? 26
          : elementCatalogType == null ? element.oid() : elementCatalogType.oid();
    }

    @Override
    public int oid() {
      if (vector) {
        return element.equals(Type.SMALLINT) ? 22 : 30;
      }
      return elementCatalogType == null
          ? arrayOid(element.kind())
          : elementCatalogType == Scalar.NAME ? 1003 : 199;
    }
  }

  /** Returns the OID of the type of arrays of a kind. */
  static int arrayOid(Type.Kind kind) {
    return switch (kind) {
      case BOOLEAN -> 1000;
      case BYTEA -> 1001;
      case SMALLINT -> 1005;
      case INTEGER -> 1007;
      case TEXT, UNKNOWN, ENUM -> 1009;
      case CHAR -> 1014;
      case VARCHAR -> 1015;
      case BIGINT -> 1016;
      case REAL -> 1021;
      case DOUBLE -> 1022;
      case TIMESTAMP -> 1115;
      case DATE -> 1182;
      case TIMESTAMPTZ -> 1185;
      case INTERVAL -> 1187;
      case NUMERIC -> 1231;
      case UUID -> 2951;
      case JSONB -> 3807;
    };
  }
}
