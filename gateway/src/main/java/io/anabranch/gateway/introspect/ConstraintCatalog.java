package io.anabranch.gateway.introspect;

import io.anabranch.model.schema.ForeignKey;
import io.anabranch.model.type.ArrayValue;
import io.anabranch.model.type.Type;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The table pg_constraint. */
final class ConstraintCatalog {
  private ConstraintCatalog() {}

  static SystemTable<?> table() {
    return new SystemTable<>(Catalog::allConstraints)
        .number("oid", Catalog.Constraint::oid)
        .name("conname", Catalog.Constraint::name)
        .number("connamespace", constraint -> Oids.ofNamespace(constraint.table().schemaName()))
        .letter("contype", constraint -> constraint.kind().substring(0, 1).toLowerCase(Locale.ROOT))
        .number(
            "conrelid",
            constraint -> constraint.isOfDomain() ? 0 : Oids.of(constraint.table().id()))
        .number(
            "contypid",
            constraint -> constraint.isOfDomain() ? Oids.of(constraint.table().id()) : 0)
        .number(
            "conindid",
            constraint ->
                constraint
                    .foreign()
                    .map(reference -> Oids.of(reference.parentKey()))
                    .orElse(constraint.isCheck() ? 0 : constraint.oid()))
        .numbers("conkey", Type.SMALLINT.array(), constraint -> constraint.columnNumbers().stream())
        .flag("condeferrable", constraint -> constraint.is(ForeignKey::isDeferrable))
        .flag("condeferred", constraint -> constraint.is(ForeignKey::isInitiallyDeferred))
        .flag("convalidated", Catalog.Constraint::valid)
        .fixed("conislocal", true)
        .flag("connoinherit", constraint -> !constraint.isCheck())
        .fixed("conparentid coninhcount", 0)
        .number(
            "confrelid",
            constraint ->
                constraint.foreign().map(reference -> Oids.of(reference.parent().id())).orElse(0L))
        .letter(
            "confupdtype", constraint -> option(constraint, options -> letter(options.onUpdate())))
        .letter(
            "confdeltype", constraint -> option(constraint, options -> letter(options.onDelete())))
        .letter(
            "confmatchtype",
            constraint -> option(constraint, options -> options.matchFull() ? "f" : "s"))
        .column(
            "confkey",
            Type.SMALLINT.array(),
            constraint -> numbers(constraint, Catalog.Link::referenced))
        .column(
            "confdelsetcols",
            Type.SMALLINT.array(),
            constraint -> numbers(constraint, Catalog.Link::setOnDelete));
  }

  private static String option(
      Catalog.Constraint constraint, Function<ForeignKey.Options, String> letter) {
    return constraint
        .foreign()
        .map(reference -> letter.apply(reference.key().options()))
        .orElse(" ");
  }

  private static String letter(ForeignKey.Action action) {
    return switch (action) {
      case NO_ACTION -> "a";
      case RESTRICT -> "r";
      case CASCADE -> "c";
      case SET_NULL -> "n";
      case SET_DEFAULT -> "d";
    };
  }

  private static @Nullable ArrayValue numbers(
      Catalog.Constraint constraint, Function<Catalog.Link, List<Integer>> which) {
    List<Integer> columns = Optional.ofNullable(constraint.link()).map(which).orElse(List.of());
    return columns.isEmpty()
        ? null
        : new ArrayValue(columns.stream().<@Nullable Object>map(Integer::longValue).toList(), 1);
  }
}
