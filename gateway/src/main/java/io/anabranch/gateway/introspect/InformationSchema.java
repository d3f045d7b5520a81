package io.anabranch.gateway.introspect;

import com.google.common.collect.ImmutableMap;
import io.anabranch.model.schema.Column;
import io.anabranch.model.schema.Domain;
import io.anabranch.model.schema.ForeignKey;
import io.anabranch.model.schema.Index;
import io.anabranch.model.schema.Reference;
import io.anabranch.model.schema.Table;
import io.anabranch.model.type.Type;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The views of information_schema. They list the user's objects only. */
final class InformationSchema {
  /** An object, and the database that it is in. */
  private record In<T>(String database, T object) {}

  /** A column of a constraint's own table, or of the one that it references. */
  private record KeyColumn(
      Catalog.Constraint constraint, int position, Table table, Column column) {
    static KeyColumn own(Catalog.Constraint constraint, int position) {
      Table table = constraint.table();
      return new KeyColumn(
          constraint, position, table, table.column(constraint.columns().get(position)));
    }

    static KeyColumn used(Catalog.Constraint constraint, int position) {
      return constraint
          .foreign()
          .map(reference ->
              new KeyColumn(
                  constraint,
                  position,
                  reference.parent(),
                  reference.parentColumns().get(position)))
          .orElseGet(() -> own(constraint, position));
    }
  }

  static final ImmutableMap<String, SystemTable<?>> VIEWS =
      ImmutableMap.of(
          "schemata",
              view(Catalog::namespaces)
                  .text("catalog_name", In::database)
                  .text("schema_name", In::object),
          "tables",
              ofRelation(
                      view(catalog ->
                          catalog.relations().stream()
                              .filter(relation ->
                                  relation instanceof Rel.OfTable || relation instanceof Rel.OfView)
                              .toList()))
                  .text(
                      "table_type",
                      row -> row.object() instanceof Rel.OfView ? "VIEW" : "BASE TABLE")
                  .nulls(
                      "self_referencing_column_name reference_generation user_defined_type_catalog user_defined_type_schema user_defined_type_name")
                  .text("is_insertable_into", row -> yesOrNo(row.object() instanceof Rel.OfTable))
                  .fixed("is_typed", "NO")
                  .nulls("commit_action"),
          "columns", columns(),
          "table_constraints",
              ofTable(
                      ofConstraint(view(Catalog::constraints), constraint -> constraint),
                      Catalog.Constraint::table)
                  .text("constraint_type", row -> row.object().kind())
                  .text("is_deferrable", row -> yesOrNo(row.object().is(ForeignKey::isDeferrable)))
                  .text(
                      "initially_deferred",
                      row -> yesOrNo(row.object().is(ForeignKey::isInitiallyDeferred)))
                  .fixed("enforced", "YES"),
          "key_column_usage",
              constraintColumns(constraint -> !constraint.isCheck(), KeyColumn::own)
                  .number("ordinal_position", row -> row.object().position() + 1)
                  .number(
                      "position_in_unique_constraint",
                      row ->
                          row.object()
                              .constraint()
                              .foreign()
                              .map(
                                  reference -> placeInParentKey(reference, row.object().position()))
                              .orElse(null)),
          "constraint_column_usage", constraintColumns(_ -> true, KeyColumn::used),
          "referential_constraints", references(),
          "views",
              ofRelation(view(Catalog::views))
                  .text("view_definition", row -> row.object().definition())
                  .fixed("check_option", "NONE")
                  .fixed("is_updatable is_insertable_into", "NO"));

  private InformationSchema() {}

  private static SystemTable<?> columns() {
    SystemTable<In<Catalog.Attribute>> view =
        ofTable(view(Catalog::columns), Catalog.Attribute::table);
    Function<In<Catalog.Attribute>, Column> column = row -> row.object().column();
    Function<In<Catalog.Attribute>, Type> type = column.andThen(Column::type);
    return view.text("column_name", row -> column.apply(row).name())
        .number("ordinal_position", row -> row.object().number())
        .text(
            "column_default",
            row -> column.apply(row).generated() == null ? row.object().definition() : null)
        .text("is_nullable", row -> yesOrNo(!column.apply(row).notNull()))
        .text(
            "data_type",
            row ->
                type.apply(row).isEnum()
                    ? "USER-DEFINED"
                    : type.apply(row).isArray() ? "ARRAY" : type.apply(row).kind().sqlName())
        .number(
            "character_maximum_length",
            row -> type.apply(row).isText() ? given(type.apply(row).length()) : null)
        .number(
            "character_octet_length",
            row ->
                !type.apply(row).isText()
                    ? null
                    : type.apply(row).length() < 0
                        ? Integer.valueOf(1 << 30)
                        : Integer.valueOf(4 * type.apply(row).length()))
        .number("numeric_precision", row -> precision(type.apply(row)))
        .number("numeric_precision_radix", row -> radix(type.apply(row)))
        .number("numeric_scale", row -> scale(type.apply(row)))
        .number("datetime_precision", row -> timePrecision(type.apply(row)))
        .nulls("interval_type interval_precision character_set_name collation_name")
        .text(
            "domain_name",
            row -> Optional.ofNullable(column.apply(row).domain()).map(Domain::name).orElse(null))
        .text("udt_catalog", In::database)
        .text("udt_schema", row -> type.apply(row).scalar().isEnum() ? "public" : "pg_catalog")
        .text("udt_name", row -> type.apply(row).catalogName())
        .text("is_identity", row -> yesOrNo(!row.object().identity().isEmpty()))
        .text(
            "identity_generation",
            row ->
                switch (row.object().identity()) {
                  case "a" -> "ALWAYS";
                  case "d" -> "BY DEFAULT";
                  default -> null;
                })
        .text(
            "identity_start",
            row ->
                identity(row.object())
                    .map(identity -> String.valueOf(identity.start()))
                    .orElse(null))
        .text(
            "identity_increment",
            row ->
                identity(row.object())
                    .map(identity -> String.valueOf(identity.increment()))
                    .orElse(null))
        .text(
            "identity_maximum",
            row ->
                identity(row.object())
                    .map(_ -> String.valueOf(column.apply(row).largestCount()))
                    .orElse(null))
        .text("identity_minimum", row -> identity(row.object()).map(_ -> "1").orElse(null))
        .fixed("identity_cycle", "NO")
        .text("is_generated", row -> column.apply(row).generated() == null ? "NEVER" : "ALWAYS")
        .text(
            "generation_expression",
            row -> column.apply(row).generated() == null ? null : row.object().definition())
        .fixed("is_updatable", "YES");
  }

  private static SystemTable<In<KeyColumn>> constraintColumns(
      Predicate<Catalog.Constraint> chosen,
      BiFunction<Catalog.Constraint, Integer, KeyColumn> column) {
    SystemTable<In<KeyColumn>> view =
        view(catalog ->
            catalog.constraints().stream()
                .filter(chosen)
                .flatMap(constraint ->
                    IntStream.range(0, constraint.columns().size())
                        .mapToObj(position -> column.apply(constraint, position)))
                .toList());
    return ofTable(ofConstraint(view, KeyColumn::constraint), KeyColumn::table)
        .text("column_name", row -> row.object().column().name());
  }

  private static int placeInParentKey(Reference reference, int position) {
    Column column = reference.parentColumns().get(position);
    Table parent = reference.parent();
    return 1
        + parent
            .findIndex(reference.parentKey())
            .map(index -> index.columns().indexOf(column.id()))
            .orElseGet(() -> parent.keyColumns().indexOf(column));
  }

  private static SystemTable<?> references() {
    Function<In<Catalog.Constraint>, Reference> reference =
        row -> row.object().foreign().orElseThrow();
    Function<In<Catalog.Constraint>, Optional<String>> unique =
        reference.andThen(InformationSchema::uniqueConstraint);
    Function<In<Catalog.Constraint>, ForeignKey.Options> options =
        reference.andThen(each -> each.key().options());
    return ofConstraint(
            view(catalog ->
                catalog.constraints().stream().filter(each -> each.link() != null).toList()),
            constraint -> constraint)
        .text(
            "unique_constraint_catalog",
            row -> unique.apply(row).map(_ -> row.database()).orElse(null))
        .text(
            "unique_constraint_schema",
            row ->
                unique.apply(row).map(_ -> reference.apply(row).parent().schemaName()).orElse(null))
        .text("unique_constraint_name", row -> unique.apply(row).orElse(null))
        .text("match_option", row -> options.apply(row).matchFull() ? "FULL" : "NONE")
        .text("update_rule", row -> options.apply(row).onUpdate().sql())
        .text("delete_rule", row -> options.apply(row).onDelete().sql());
  }

  /** A key may also reference a unique index that is no constraint. */
  private static Optional<String> uniqueConstraint(Reference reference) {
    Optional<Index> index = reference.parent().findIndex(reference.parentKey());
    return index.isEmpty()
        ? Optional.of(reference.parent().primaryKey().name())
        : index.filter(Index::constraint).map(Index::name);
  }

  private static <T> SystemTable<In<T>> view(Function<Catalog, List<T>> objects) {
    return new SystemTable<>(catalog ->
        objects.apply(catalog).stream()
            .map(object -> new In<>(catalog.session.databaseName(), object))
            .toList());
  }

  private static <T> SystemTable<In<T>> ofTable(SystemTable<In<T>> view, Function<T, Table> table) {
    return view.text("table_catalog", In::database)
        .text("table_schema", row -> table.apply(row.object()).schemaName())
        .text("table_name", row -> table.apply(row.object()).name());
  }

  private static <T extends Rel> SystemTable<In<T>> ofRelation(SystemTable<In<T>> view) {
    return view.text("table_catalog", In::database)
        .text("table_schema", row -> row.object().schemaName())
        .text("table_name", row -> row.object().name());
  }

  private static <T> SystemTable<In<T>> ofConstraint(
      SystemTable<In<T>> view, Function<T, Catalog.Constraint> constraint) {
    Function<T, Table> table = constraint.andThen(Catalog.Constraint::table);
    return view.text("constraint_catalog", In::database)
        .text("constraint_schema", row -> table.apply(row.object()).schemaName())
        .text("constraint_name", row -> constraint.apply(row.object()).name());
  }

  private static Optional<Column.Identity> identity(Catalog.Attribute attribute) {
    return Optional.ofNullable(attribute.isSerial() ? null : attribute.column().identity());
  }

  private static @Nullable Integer precision(Type type) {
    return switch (type.kind()) {
      case SMALLINT, INTEGER, BIGINT -> Integer.valueOf(Byte.SIZE * type.size());
      case REAL -> Integer.valueOf(Float.PRECISION);
      case DOUBLE -> Integer.valueOf(Double.PRECISION);
      case NUMERIC -> given(type.length());
      default -> null;
    };
  }

  private static @Nullable Integer radix(Type type) {
    return type.kind() == Type.Kind.NUMERIC
        ? Integer.valueOf(10)
        : precision(type) == null ? null : Integer.valueOf(2);
  }

  private static @Nullable Integer scale(Type type) {
    return type.isInteger()
        ? Integer.valueOf(0)
        : type.kind() == Type.Kind.NUMERIC ? given(type.scale()) : null;
  }

  private static @Nullable Integer timePrecision(Type type) {
    return type.kind() == Type.Kind.DATE
        ? Integer.valueOf(0)
        : type.hasClock() ? Objects.requireNonNullElse(given(type.length()), 6) : null;
  }

  private static @Nullable Integer given(int modifier) {
    return modifier < 0 ? null : modifier;
  }

  private static String yesOrNo(boolean value) {
    return value ? "YES" : "NO";
  }
}
