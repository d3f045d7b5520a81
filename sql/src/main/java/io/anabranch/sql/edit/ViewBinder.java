package io.anabranch.sql.edit;

import io.anabranch.base.SqlException;
import io.anabranch.model.expr.Environment;
import io.anabranch.model.schema.Schema;
import io.anabranch.model.schema.View;
import io.anabranch.model.schema.ViewPart;
import io.anabranch.model.type.Type;
import io.anabranch.sql.syntax.Query;
import java.util.List;

/**
 * Works out what a view's query means in a schema. That takes the algebra, which is built on this
 * module.
 */
public interface ViewBinder {
  /** For edits that are known to create no view. */
  ViewBinder NONE =
      (_, _, _) -> {
        throw SqlException.unsupported("CREATE VIEW here");
      };

  /** A query as a view keeps it, with the names and types of its results. */
  record Bound(List<String> names, List<Type> types, List<ViewPart> text, List<View.Key> keys) {}

  /**
   * Binds a query, or fails as PostgreSQL does. Times in it are read in the environment, once and
   * for all.
   */
  Bound bind(Query query, Schema schema, Environment environment);
}
