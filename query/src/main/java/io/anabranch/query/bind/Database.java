package io.anabranch.query.bind;

import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.model.schema.Schema;
import io.anabranch.model.schema.Table;
import io.anabranch.model.schema.TableId;
import io.anabranch.model.schema.View;
import io.anabranch.model.type.Type;
import io.anabranch.query.run.Execution;
import io.anabranch.sql.print.ViewSource;
import io.anabranch.sql.syntax.RelationName;
import io.anabranch.sql.syntax.Term;
import io.anabranch.sql.syntax.Write;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** What a statement's names may stand for, beside the functions that shards know too. */
public interface Database {
  /**
   * A function that needs the session or the schema.
   *
   * @param parameters an unknown one takes any value, as its text
   * @param required how many of the parameters must be given
   */
  record Routine(
      Type result,
      List<Type> parameters,
      int required,
      boolean hasEffect,
      BiFunction<Execution, List<Object>, @Nullable Object> body) {}

  Schema schema();

  int shardCount();

  /** Returns a table that the shards hold, or fails as PostgreSQL does. */
  Table table(RelationName name);

  /** Returns, by column, what the open transaction's edits make of a table's stored row. */
  default Map<String, Term> pendingValues(Table table) {
    return Map.of();
  }

  Optional<ViewSource> view(RelationName name);

  Optional<Listing> catalog(RelationName name);

  /** Finds a table that the open transaction creates. */
  Optional<NewTable> newTable(RelationName name);

  /** A table that the transaction creates, and the rows that it has so far. */
  record NewTable(Table table, Listing rows) {}

  Optional<Routine> function(String name);

  /** Finds a function of the session that takes nothing and returns rows. */
  Optional<Listing> tableFunction(String name);

  /**
   * Plans a write of WITH, which runs before the rest of the statement, and returns its RETURNING.
   */
  Listing write(Write.OfTable write, Names names);

  /**
   * Plans a query of WITH that runs to its end before the writes that follow it, unless the whole
   * statement turns out not to read it.
   */
  Listing computedFirst(BoundQuery query, BooleanSupplier isRead);

  /** Returns the tables whose rows a write may change. */
  Set<TableId> changedBy(Write.OfTable write);

  /** Returns the user's table with this name, or fails as PostgreSQL does. */
  static Table table(Schema schema, RelationName name) {
    return schema
        .findAnswering(name.name())
        .filter(name::standsFor)
        .orElseThrow(() -> noTable(schema, name));
  }

  private static SqlException noTable(Schema schema, RelationName name) {
    if (schema.find(View.class, name.name()).filter(name::standsFor).isPresent()) {
      return new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "anything but SELECT on view \"" + name + "\" is not supported",
          null,
          "Write to the view's tables. To copy its rows, use COPY (SELECT ...) TO.");
    }
    return "pg_catalog".equals(name.schema())
            || "information_schema".equals(name.schema())
            || (name.schema() == null && name.name().startsWith("pg_"))
        ? SqlException.unsupported("this use of the system catalog " + name)
        : new SqlException(SqlState.UNDEFINED_TABLE, "relation \"" + name + "\" does not exist");
  }
}
