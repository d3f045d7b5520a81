package io.anabranch.gateway.frontend;

import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.model.type.EnumType;
import io.anabranch.model.type.Type;
import io.anabranch.query.run.CatalogType;
import io.anabranch.query.run.Slots;
import org.jspecify.annotations.Nullable;

/** The type in which a client sends a parameter: one value of it, or an array. */
record ParameterType(Type element, boolean array) {
  private static final int UNKNOWN_OID = 705;

  /**
   * Returns null if the client leaves the type to be inferred. An enum is inferred too, since the
   * statement may outlive this version of it.
   */
  static @Nullable ParameterType ofOid(int oid) {
    if (oid == 0 || oid == UNKNOWN_OID || oid >= EnumType.FIRST_OID) {
      return null;
    }
    return Type.ofOid(oid)
        .map(type -> new ParameterType(type, false))
        .or(() ->
            Type.builtIn().stream()
                .filter(type -> CatalogType.arrayOid(type.kind()) == oid)
                .findFirst()
                .map(type -> new ParameterType(type, true)))
        .orElseThrow(() -> SqlException.unsupported("a parameter of the type with OID " + oid));
  }

  int oid() {
    return array ? CatalogType.arrayOid(element.kind()) : element.oid();
  }

  /** Refuses a declared type that the statement cannot use. Text may be cast to an array. */
  void requireUsableAs(ParameterType used) {
    if (array && !used.array) {
      throw Slots.misplacedArray();
    }
    if (used.array && !array && !element.isText()) {
      throw new SqlException(
          SqlState.WRONG_OBJECT_TYPE, "op ANY/ALL (array) requires array on right side");
    }
  }
}
