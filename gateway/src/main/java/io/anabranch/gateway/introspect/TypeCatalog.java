package io.anabranch.gateway.introspect;

import io.anabranch.model.schema.Domain;
import io.anabranch.model.schema.Schema;
import io.anabranch.model.schema.Table;
import io.anabranch.model.type.EnumType;
import io.anabranch.model.type.Type;
import io.anabranch.sql.bind.Binder;
import io.anabranch.sql.parse.Parser;
import io.anabranch.sql.print.DefinitionPrinter;
import io.anabranch.sql.print.FullNames;
import io.anabranch.sql.print.SqlPrinter;
import io.anabranch.sql.syntax.TypeName;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The tables pg_type and pg_enum, and the functions that name types. */
final class TypeCatalog {
  /** A row of pg_type: a type, or a domain over it. */
  private record Row(Type type, @Nullable Domain domain) {
    long oid() {
      return domain == null ? Oids.of(type) : Oids.ofId(domain.id());
    }

    boolean isOfSchema() {
      return domain != null || type.scalar().isEnum();
    }

    @Nullable String defaultValue() {
      return domain == null || domain.defaultValue() == null
          ? null
          : SqlPrinter.defaultValue(domain.defaultValue(), DefinitionPrinter.scope(domain));
    }
  }

  /** A row of pg_enum. */
  private record LabelRow(EnumType type, int index, int oid) {}

  private static final int FIRST_LABEL_OID = 2_000_000_000;

  private TypeCatalog() {}

  static SystemTable<?> types() {
    return new SystemTable<>(catalog -> rows(catalog.schema()).toList())
        .number("oid", Row::oid)
        .name(
            "typname", row -> row.domain() == null ? row.type().catalogName() : row.domain().name())
        .number("typnamespace", row -> row.isOfSchema() ? Oids.PUBLIC : Oids.PG_CATALOG)
        .fixed("typowner", Oids.OWNER)
        .number("typlen", row -> row.type().size())
        .letter("typcategory", row -> category(row.type()))
        .text("typinput", row -> row.domain() == null ? input(row.type()) : "domain_in")
        .letter("typtype", row -> row.domain() != null ? "d" : row.type().isEnum() ? "e" : "b")
        .letter("typdelim", _ -> ",")
        .letter("typstorage", _ -> "p")
        .fixed("typisdefined", true)
        .flag("typnotnull", row -> row.domain() != null && row.domain().notNull())
        .number(
            "typelem",
            row -> row.type().isArray() && row.domain() == null ? row.type().scalar().oid() : 0)
        .number(
            "typarray",
            row -> row.type().isArray() || row.domain() != null ? 0 : Oids.of(row.type().array()))
        .fixed("typrelid typcollation typndims", 0)
        .number("typbasetype", row -> row.domain() == null ? 0 : row.type().oid())
        .number("typtypmod", row -> row.domain() == null ? -1 : row.type().typmod())
        .text("typdefault", Row::defaultValue)
        .text("typdefaultbin", Row::defaultValue)
        .nulls("typacl", Type.TEXT.array());
  }

  /**
   * Returns the checks of all domains. They have no ids, so their numbers derive from their names.
   */
  static Stream<Catalog.Constraint> checks(Schema schema) {
    return schema.all(Domain.class).stream()
        .flatMap(domain -> {
          Table scope = DefinitionPrinter.scope(domain);
          return domain.checks().stream()
              .map(check ->
                  new Catalog.Constraint(
                      scope,
                      Oids.ofName(domain.id() + " " + check.name()),
                      check.name(),
                      Catalog.Constraint.OF_DOMAIN,
                      List.of(),
                      List.of(),
                      "CHECK (" + SqlPrinter.condition(check, scope) + ")",
                      true,
                      null));
        });
  }

  static String format(SystemFunction.Call call) {
    int typmod = ((Long) call.optional(1).orElse(-1L)).intValue();
    return Type.ofOid((int) call.number(0))
        .map(type -> new Row(type, null))
        .or(() ->
            rows(call.catalog().schema()).filter(row -> row.oid() == call.number(0)).findFirst())
        .map(row ->
            row.domain() == null
                ? FullNames.of(withTypmod(row.type(), typmod))
                : DefinitionPrinter.name(row.domain()))
        .orElse("???");
  }

  static long oid(SystemFunction.Call call) {
    TypeName name = Parser.parseType(call.text(0));
    return Optional.of(name)
        .filter(given -> !given.array() && !Type.isBuiltIn(given.name()))
        .flatMap(given -> call.catalog().schema().find(Domain.class, given.name()))
        .map(domain -> Oids.ofId(domain.id()))
        .orElseGet(() -> Oids.of(Binder.type(name, own -> call.catalog().schema().findType(own))));
  }

  private static Stream<Row> rows(Schema schema) {
    return Stream.concat(
        Stream.concat(
                Stream.concat(Type.predefined(), Stream.of(Type.INT2VECTOR, Type.OIDVECTOR)),
                schema.types().stream()
                    .map(EnumType::asType)
                    .flatMap(type -> Stream.of(type, type.array())))
            .map(type -> new Row(type, null)),
        schema.all(Domain.class).stream().map(domain -> new Row(domain.base(), domain)));
  }

  private static String input(Type type) {
    return type.isEnum()
        ? "enum_in"
        : type.isArray() && type.alias() == null ? "array_in" : type.catalogName() + "in";
  }

  private static Type withTypmod(Type type, int typmod) {
    if (type.isArray()) {
      return withTypmod(type.scalar(), typmod).array();
    }
    int stored = type.hasClock() ? typmod : typmod - 4;
    return stored < 0 || type.isEnum()
        ? type
        : type.kind() == Type.Kind.NUMERIC
            ? new Type(type.kind(), stored >> 16, stored & 0xffff)
            : new Type(type.kind(), stored, -1);
  }

  static SystemTable<?> labels() {
    return new SystemTable<>(catalog -> labelRows(catalog.schema()))
        .number("oid", LabelRow::oid)
        .number("enumtypid", row -> row.type().oid())
        .column("enumsortorder", Type.REAL, row -> row.index() + 1f)
        .name("enumlabel", row -> row.type().labels().get(row.index()).text());
  }

  /** SQLAlchemy 1.4 sorts an enum's labels by their OIDs. */
  private static List<LabelRow> labelRows(Schema schema) {
    List<LabelRow> rows = new ArrayList<>();
    for (EnumType type : schema.types()) {
      for (int index = 0; index < type.labels().size(); index++) {
        rows.add(new LabelRow(type, index, FIRST_LABEL_OID + rows.size()));
      }
    }
    return rows;
  }

  private static String category(Type type) {
    return switch (type.kind()) {
      case BOOLEAN -> "B";
      case SMALLINT, INTEGER, BIGINT, NUMERIC, REAL, DOUBLE -> "N";
      case TEXT, VARCHAR, CHAR -> "S";
      case INET -> "I";
      case DATE, TIME, TIMESTAMP, TIMESTAMPTZ -> "D";
      case INTERVAL -> "T";
      case ENUM -> "E";
      case ARRAY -> "A";
      case BYTEA, UUID, JSON, JSONB, UNKNOWN -> "U";
    };
  }
}
