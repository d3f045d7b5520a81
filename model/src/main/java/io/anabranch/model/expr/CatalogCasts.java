package io.anabranch.model.expr;

import static io.anabranch.model.type.Type.Kind.BIGINT;
import static io.anabranch.model.type.Type.Kind.INTEGER;
import static io.anabranch.model.type.Type.Kind.SMALLINT;
import static io.anabranch.model.type.Type.Kind.TEXT;

import io.anabranch.model.type.Casts;
import io.anabranch.model.type.Type;
import io.anabranch.model.type.Zone;
import java.util.List;

/**
 * The casts to the catalogs' types oid and name, written as calls. Stored expressions may hold
 * them.
 */
final class CatalogCasts {
  private CatalogCasts() {}

  static void defineIn(Library library) {
    for (Type.Kind from : List.of(SMALLINT, INTEGER, BIGINT, TEXT)) {
      library.define("oid", BIGINT, from).as(a -> cast(a, Type.OID));
    }
    library.define("name", TEXT, TEXT).as(a -> cast(a, Type.NAME));
  }

  private static Object cast(Arguments a, Type to) {
    return Casts.convert(a.type(0), to, a.value(0), true, Zone.UTC);
  }
}
