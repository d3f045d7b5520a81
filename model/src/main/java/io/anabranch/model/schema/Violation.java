package io.anabranch.model.schema;

import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.base.SqlSubject;
import io.anabranch.model.expr.Exprs;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What PostgreSQL says of a row that breaks one rule of a table, and the objects that it names. */
public record Violation(SqlState state, String message, SqlSubject subject) {
  private static final String PUBLIC = "public";

  public static Violation duplicate(Table table, String key) {
    return new Violation(SqlState.UNIQUE_VIOLATION, duplicateOf(key), constraint(table, key));
  }

  public static String duplicateOf(String key) {
    return "duplicate key value violates unique constraint \"%s\"".formatted(key);
  }

  public static Violation byNewRow(Table table, Column column) {
    Domain domain = column.domain();
    return new Violation(
        SqlState.NOT_NULL_VIOLATION,
        "null value in column \"%s\" of relation \"%s\" violates not-null constraint"
            .formatted(column.name(), table.name()),
        domain != null && domain.notNull() ? domain(domain.name(), null) : column(table, column));
  }

  public static Violation byNewRow(Table table, Check check) {
    Check.Origin origin = check.origin();
    return new Violation(
        SqlState.CHECK_VIOLATION,
        check.violation(table.name()),
        origin == null
            ? constraint(table, check.name())
            : domain(origin.domain(), origin.constraint()));
  }

  /** The row was there before the column became NOT NULL. */
  public static Violation byOldRow(Table table, Column column) {
    return new Violation(
        SqlState.NOT_NULL_VIOLATION,
        "column \"%s\" of relation \"%s\" contains null values"
            .formatted(column.name(), table.name()),
        column(table, column));
  }

  /** The row was there before the check. For a domain's, PostgreSQL then names the column. */
  public static Violation byOldRow(Table table, Check check) {
    return new Violation(
        SqlState.CHECK_VIOLATION,
        "check constraint \"%s\" of relation \"%s\" is violated by some row"
            .formatted(check.name(), table.name()),
        Exprs.columns(check.condition()).stream()
            .filter(_ -> !check.isOfTable())
            .findAny()
            .map(id -> column(table, table.column(id)))
            .orElseGet(() -> constraint(table, check.name())));
  }

  public static Violation byChild(Table child, ForeignKey key) {
    return new Violation(
        SqlState.FOREIGN_KEY_VIOLATION,
        "insert or update on table \"%s\" violates foreign key constraint \"%s\""
            .formatted(child.name(), key.name()),
        constraint(child, key.name()));
  }

  public static Violation byParent(Reference reference) {
    return new Violation(
        SqlState.FOREIGN_KEY_VIOLATION,
        "update or delete on table \"%s\" violates foreign key constraint \"%s\" on table \"%s\""
            .formatted(reference.parent().name(), reference.key().name(), reference.child().name()),
        constraint(reference.child(), reference.key().name()));
  }

  /**
   * Names the rule that a row broke when its table changed. Trees and their definitions store only
   * the message, and equal ones are shared, so they cannot hold more.
   */
  public static Optional<SqlSubject> subjectOf(
      Schema before, Table table, SqlState state, String message) {
    return find(table, message)
        .map(Violation::subject)
        .or(() ->
            state == SqlState.NOT_NULL_VIOLATION
                ? Optional.of(nullInKey(before, table))
                : Optional.empty());
  }

  /** A row without a key is set aside before any column's rule sees it. */
  private static SqlSubject nullInKey(Schema before, Table table) {
    Optional<Table> old = before.findTable(table.id());
    List<Column> suspects =
        table.keyColumns().stream()
            .filter(column ->
                old.flatMap(its -> its.findColumn(column.id())).filter(Column::notNull).isEmpty())
            .toList();
    return suspects.size() == 1
        ? column(table, suspects.getFirst())
        : new SqlSubject(schemaOf(table), table.name(), null, null, null);
  }

  private static Optional<Violation> find(Table table, String message) {
    return Stream.of(
            Stream.concat(
                    Stream.of(table.primaryKey().name()), table.indexes().stream().map(Index::name))
                .map(key -> duplicate(table, key)),
            table.columns().stream()
                .flatMap(column -> Stream.of(byOldRow(table, column), byNewRow(table, column))),
            table.checks().stream()
                .flatMap(check -> Stream.of(byOldRow(table, check), byNewRow(table, check))),
            table.foreignKeys().stream().map(key -> byChild(table, key)))
        .flatMap(rules -> rules)
        .filter(violation -> violation.message.equals(message))
        .findFirst();
  }

  public SqlException error(@Nullable String detail) {
    return new SqlException(state, message, detail, null, subject);
  }

  private static SqlSubject constraint(Table table, String name) {
    return new SqlSubject(schemaOf(table), table.name(), null, null, name);
  }

  private static SqlSubject column(Table table, Column column) {
    return new SqlSubject(schemaOf(table), table.name(), column.name(), null, null);
  }

  private static SqlSubject domain(String name, @Nullable String constraint) {
    return new SqlSubject(PUBLIC, null, null, name, constraint);
  }

  private static String schemaOf(Table table) {
    return Objects.requireNonNullElse(table.namespace(), PUBLIC);
  }
}
