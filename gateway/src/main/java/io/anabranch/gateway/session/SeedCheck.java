package io.anabranch.gateway.session;

import io.anabranch.base.Bytes;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.model.expr.Evaluator;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.row.KeyCodec;
import io.anabranch.model.row.RowCodec;
import io.anabranch.model.schema.Check;
import io.anabranch.model.schema.Column;
import io.anabranch.model.schema.ColumnId;
import io.anabranch.model.schema.Index;
import io.anabranch.model.schema.Schema;
import io.anabranch.model.schema.Table;
import io.anabranch.sql.bind.Binder;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Finds what a shard would refuse among the first rows of tables that do not exist yet. */
final class SeedCheck {
  private final Table table;
  private final RowCodec codec;
  private final Map<Expr, Evaluator> evaluators = new HashMap<>();
  private final Map<String, Set<Bytes>> takenKeys = new HashMap<>();

  private SeedCheck(Table table) {
    this.table = table;
    this.codec = new RowCodec(table.layout());
  }

  static void run(Schema schema, List<Seed> seeds) {
    Map<String, SeedCheck> checks = new HashMap<>();
    Map<ColumnId, Long> issued = new HashMap<>();
    for (Seed seed : seeds) {
      SeedCheck check =
          checks.computeIfAbsent(seed.table(), name -> new SeedCheck(schema.table(name)));
      seed.rows(
              schema,
              column -> {
                Column.Identity identity = Objects.requireNonNull(column.identity());
                return issued.merge(
                    column.id(), identity.start(), (last, _) -> last + identity.increment());
              })
          .forEach(check::admit);
    }
  }

  private void admit(List<Object> values) {
    Bytes given = codec.encode(values);
    for (int i = 0; i < values.size(); i++) {
      Column column = table.columns().get(i);
      if (column.generated() != null) {
        values.set(i, evaluate(Binder.assign(column.generated(), column), given));
      }
      if (column.notNull() && values.get(i) == null) {
        throw broken(SqlState.NOT_NULL_VIOLATION, "not-null", column.name());
      }
    }
    Bytes row = codec.encode(values);
    for (Check check : table.checks()) {
      if (Objects.equals(evaluate(check.condition(), row), false)) {
        throw broken(SqlState.CHECK_VIOLATION, "check", check.name());
      }
    }
    take(table.primaryKey().name(), codec.key(row));
    for (Index index : table.indexes()) {
      List<Object> parts =
          Arrays.asList(index.parts().stream().map(part -> evaluate(part.value(), row)).toArray());
      if (index.unique()
          && !parts.contains(null)
          && (index.predicate() == null
              || Objects.equals(evaluate(index.predicate(), row), true))) {
        take(index.name(), KeyCodec.forIndex(index.parts()).encode(parts));
      }
    }
  }

  private void take(String constraint, Bytes key) {
    if (!takenKeys.computeIfAbsent(constraint, _ -> new HashSet<>()).add(key)) {
      throw broken(SqlState.UNIQUE_VIOLATION, "unique", constraint);
    }
  }

  private @Nullable Object evaluate(Expr expr, Bytes row) {
    return evaluators
        .computeIfAbsent(expr, _ -> Evaluator.compile(expr, codec.layout()))
        .evaluate(row);
  }

  private SqlException broken(SqlState state, String kind, String name) {
    return new SqlException(
        state,
        "new row for relation \"%s\" violates %s constraint \"%s\""
            .formatted(table.name(), kind, name));
  }
}
