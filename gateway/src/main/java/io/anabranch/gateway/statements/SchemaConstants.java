package io.anabranch.gateway.statements;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.common.collect.Streams;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Exprs;
import io.anabranch.model.schema.Schema;
import io.anabranch.model.schema.Sequence;
import io.anabranch.model.schema.Table;
import io.anabranch.model.schema.View;
import io.anabranch.model.type.EnumType;
import io.anabranch.sql.edit.DefaultNames;
import io.anabranch.sql.parse.Template.SchemaWords;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The constants and names of a schema on which a statement can depend. None is a user's value. */
public final class SchemaConstants {
  private static final LoadingCache<Schema, SchemaWords> KNOWN =
      CacheBuilder.newBuilder().weakKeys().build(CacheLoader.from(SchemaConstants::collect));

  private SchemaConstants() {}

  public static SchemaWords of(Schema schema) {
    return KNOWN.getUnchecked(schema);
  }

  private static SchemaWords collect(Schema schema) {
    return new SchemaWords(
        constants(schema),
        Streams.concat(
                schema.tables().stream().map(Table::name),
                schema.all(View.class).stream().map(View::name),
                schema.all(Sequence.class).stream().map(Sequence::name),
                DefaultNames.sequences(schema).values().stream())
            .collect(Collectors.toUnmodifiableSet()));
  }

  private static Set<String> constants(Schema schema) {
    return Stream.concat(
            schema.types().stream()
                .flatMap(type -> type.labels().stream())
                .map(EnumType.Label::text),
            schema.tables().stream()
                .flatMap(table -> table.indexes().stream())
                .flatMap(index -> index.expressions().stream())
                .flatMap(Exprs::walk)
                .flatMap(part ->
                    Stream.ofNullable(
                        part instanceof Expr.Constant constant ? Exprs.value(constant) : null))
                .map(Object::toString))
        .collect(Collectors.toUnmodifiableSet());
  }
}
