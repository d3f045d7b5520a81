package io.anabranch.query.bind;

import io.anabranch.base.SqlException;
import io.anabranch.model.schema.Schema;
import io.anabranch.model.schema.Table;
import io.anabranch.model.schema.TableId;
import io.anabranch.model.type.Type;
import io.anabranch.sql.print.ViewSource;
import io.anabranch.sql.syntax.RelationName;
import io.anabranch.sql.syntax.Write;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** A schema with no session and no shards, in which a view's query is bound but never run. */
record SchemaOnly(Schema schema) implements Database {
  /** Begins a query with so many parameters, whose types are to be inferred. */
  static Binding binding(Schema schema, int parameters) {
    return new Binding(
        new SchemaOnly(schema), Arrays.asList(new @Nullable Type[parameters]), Map.of());
  }

  @Override
  public int shardCount() {
    return 1;
  }

  @Override
  public Table table(RelationName name) {
    return Database.table(schema, name);
  }

  @Override
  public Optional<ViewSource> view(RelationName name) {
    return ViewSource.find(schema, name);
  }

  @Override
  public Optional<Listing> catalog(RelationName name) {
    return Optional.empty();
  }

  @Override
  public Optional<NewTable> newTable(RelationName name) {
    return Optional.empty();
  }

  /** Finds one of the session's functions that a view may call. */
  @Override
  public Optional<Routine> function(String name) {
    return switch (name) {
      case "current_user",
          "session_user",
          "current_role",
          "user",
          "current_database",
          "current_catalog",
          "current_schema",
          "version" ->
          givingText(0);
      case "current_setting" -> givingText(1, Type.TEXT, Type.BOOLEAN);
      case "quote_ident" -> givingText(1, Type.TEXT);
      default -> Optional.empty();
    };
  }

  @Override
  public Optional<Listing> tableFunction(String name) {
    return Optional.empty();
  }

  @Override
  public Listing write(Write.OfTable write, Names names) {
    throw writing();
  }

  @Override
  public Listing computedFirst(BoundQuery query, BooleanSupplier isRead) {
    throw writing();
  }

  @Override
  public Set<TableId> changedBy(Write.OfTable write) {
    throw writing();
  }

  private static SqlException writing() {
    return SqlException.unsupported("a write in a view");
  }

  private static Optional<Routine> givingText(int required, Type... parameters) {
    return Optional.of(
        new Routine(
            Type.TEXT,
            List.of(parameters),
            required,
            false,
            (_, _) -> {
              throw new IllegalStateException("there is no session");
            }));
  }
}
