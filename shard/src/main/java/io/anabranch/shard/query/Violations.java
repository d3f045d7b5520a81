package io.anabranch.shard.query;

import io.anabranch.base.Bytes;
import io.anabranch.base.SqlException;
import io.anabranch.model.expr.Evaluator;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.schema.Check;
import io.anabranch.model.schema.Column;
import io.anabranch.model.schema.ColumnId;
import io.anabranch.model.schema.Hidden;
import io.anabranch.model.schema.Index;
import io.anabranch.model.schema.IndexId;
import io.anabranch.model.schema.Table;
import io.anabranch.model.schema.Violation;
import io.anabranch.model.type.TextFormat;
import io.anabranch.model.type.Type;
import java.time.ZoneOffset;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The errors of broken constraints, in PostgreSQL's words. */
public final class Violations {
  private static final int VALUE_CHARACTERS = 64;

  private Violations() {}

  /** Returns the error for a row whose value in a unique index, or primary key, is taken. */
  public static SqlException unique(TableRules rules, IndexId index, Bytes row) {
    Table table = rules.table();
    boolean primary = table.primaryKey().id().equals(index);
    List<Expr> parts =
        primary
            ? table.primaryKey().columns().stream()
                .<Expr>map(id -> new Expr.ColumnRef(column(rules, id).type(), id))
                .toList()
            : rules.index(index).parts().stream().map(Index.Part::value).toList();
    String names =
        parts.stream()
            .map(part ->
                part instanceof Expr.ColumnRef reference
                    ? column(rules, reference.column()).name()
                    : "expression")
            .collect(Collectors.joining(", "));
    String values =
        parts.stream()
            .map(part -> text(part.type(), Evaluator.ofIndex(part, rules.layout()).evaluate(row)))
            .collect(Collectors.joining(", "));
    String name = primary ? table.primaryKey().name() : rules.index(index).name();
    return Violation.duplicate(table, name)
        .error("Key (" + names + ")=(" + values + ") already exists.");
  }

  static SqlException notNull(TableRules rules, Column column, Bytes row) {
    return Violation.byNewRow(rules.table(), column).error(failingRow(rules, row));
  }

  static SqlException check(TableRules rules, Check check, Bytes row) {
    return Violation.byNewRow(rules.table(), check)
        .error(check.isOfTable() ? failingRow(rules, row) : null);
  }

  private static String failingRow(TableRules rules, Bytes row) {
    List<Column> columns = Hidden.strip(rules.table()).columns();
    return IntStream.range(0, columns.size())
        .filter(field -> !rules.table().isRowId(columns.get(field).id()))
        .mapToObj(field -> clip(text(columns.get(field).type(), rules.codec().get(row, field))))
        .collect(Collectors.joining(", ", "Failing row contains (", ")."));
  }

  private static Column column(TableRules rules, ColumnId id) {
    return rules.table().columns().get(rules.field(id));
  }

  private static String text(Type type, @Nullable Object value) {
    return value == null ? "null" : TextFormat.format(type, value, ZoneOffset.UTC);
  }

  private static String clip(String text) {
    return text.codePointCount(0, text.length()) <= VALUE_CHARACTERS
        ? text
        : text.substring(0, text.offsetByCodePoints(0, VALUE_CHARACTERS)) + "...";
  }
}
