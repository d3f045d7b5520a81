package io.anabranch.query.bind;

import io.anabranch.model.schema.Schema;
import io.anabranch.model.schema.Table;
import io.anabranch.model.schema.TableId;
import io.anabranch.model.type.Type;
import io.anabranch.query.run.Execution;
import io.anabranch.sql.syntax.RelationName;
import io.anabranch.sql.syntax.Write;
import java.util.List;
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

  Optional<Listing> catalog(RelationName name);

  /** Finds a table that the open transaction creates. */
  Optional<Listing> newTable(RelationName name);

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
}
