package io.anabranch.gateway.statements;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Exprs;
import io.anabranch.model.schema.Schema;
import io.anabranch.model.type.EnumType;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The constants of a schema on which a plan can depend. They are no user's values. */
final class SchemaConstants {
  private static final LoadingCache<Schema, Set<String>> KNOWN =
      CacheBuilder.newBuilder().weakKeys().build(CacheLoader.from(SchemaConstants::collect));

  private SchemaConstants() {}

  static Set<String> of(Schema schema) {
    return KNOWN.getUnchecked(schema);
  }

  private static Set<String> collect(Schema schema) {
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
