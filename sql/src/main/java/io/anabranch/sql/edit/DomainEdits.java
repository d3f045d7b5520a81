package io.anabranch.sql.edit;

import com.google.common.collect.Maps;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.model.change.EnumVersions;
import io.anabranch.model.expr.ConstantBudget;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Exprs;
import io.anabranch.model.expr.Typing;
import io.anabranch.model.schema.Check;
import io.anabranch.model.schema.Column;
import io.anabranch.model.schema.ColumnId;
import io.anabranch.model.schema.Dependencies;
import io.anabranch.model.schema.Domain;
import io.anabranch.model.schema.SchemaObject;
import io.anabranch.model.type.Type;
import io.anabranch.sql.bind.Binder;
import io.anabranch.sql.bind.KeptCasts;
import io.anabranch.sql.parse.Names;
import io.anabranch.sql.print.DefinitionPrinter;
import io.anabranch.sql.syntax.Ddl;
import io.anabranch.sql.syntax.RelationName;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.stream.Stream;

/** Edits to domains. Every column of a domain follows it in the same change. */
record DomainEdits(SchemaDraft schema) {
  void create(Ddl.CreateDomain create) {
    schema.requireNamespace(create.name());
    if (!create.name().isPublic()) {
      throw SqlException.unsupported("a type outside schema public");
    }
    String name = create.name().name();
    new EnumEdits(schema).requireFree(name);
    Ddl.ColumnDefinition like = create.like();
    if (Binder.domain(like.type(), schema.types()).isPresent()) {
      throw SqlException.unsupported("a domain over a domain");
    }
    var bare =
        new Domain(
            schema.newId(),
            name,
            Binder.type(like.type(), schema.types()),
            like.notNull(),
            null,
            List.of());
    var domain =
        new Domain(
            bare.id(),
            name,
            bare.base(),
            like.notNull(),
            expressions(bare).defaultValue(like.defaultValue(), bare.value()),
            List.of());
    for (Ddl.CheckCondition check : create.checks()) {
      domain = with(domain, check);
    }
    put(domain);
  }

  void addCheck(Ddl.AddDomainCheck add) {
    put(with(find(add.domain(), false).orElseThrow(), add.check()));
  }

  void dropCheck(Ddl.DropDomainCheck drop) {
    Domain domain = find(drop.domain(), false).orElseThrow();
    if (!has(domain, drop.name())) {
      schema.skipOrThrow(
          drop.ifExists(),
          new SqlException(
              SqlState.UNDEFINED_OBJECT,
              "constraint \"%s\" of domain \"%s\" does not exist"
                  .formatted(drop.name(), domain.name())));
    }
    put(
        domain.withChecks(
            domain.checks().stream().filter(check -> !check.name().equals(drop.name())).toList()));
  }

  void drop(Ddl.DropDomain drop) {
    for (Domain domain :
        drop.names().stream().flatMap(name -> find(name, drop.ifExists()).stream()).toList()) {
      forEachUser(
          domain,
          (table, column) -> {
            throw EnumEdits.inUse(
                Names.quote(domain.name()),
                "column " + column.name() + " of table " + table.name,
                drop.cascade());
          });
      schema.definitions().remove(domain.id());
    }
  }

  /**
   * Gives a table just those checks on a column that the column's domain asks for, if it has one.
   */
  void enforce(TableDraft table, Column column) {
    Map<Check.Origin, Expr> wanted = new LinkedHashMap<>();
    Domain domain = column.domain();
    if (domain != null) {
      ConstantBudget.chargeCopy(Domain.class, domain);
      domain
          .checks()
          .forEach(check ->
              wanted.put(
                  new Check.Origin(domain.name(), check.name()),
                  Exprs.substitute(check.condition(), Map.of(Domain.VALUE, column.reference()))));
    }
    table.checks.removeIf(check ->
        !check.isOfTable()
            && Exprs.columns(check.condition()).contains(column.id())
            && !wanted.remove(check.origin(), check.condition()));
    wanted.forEach((origin, condition) ->
        table.checks.add(
            new Check(
                schema.newId(),
                origin.constraint() + " on " + column.name(),
                condition,
                null,
                origin)));
  }

  /**
   * Refuses new types under which a check or an index would compute otherwise. PostgreSQL keeps the
   * cast from a column's domain to its base type in those, and ours never had one.
   */
  static void requireSameRules(
      TableDraft table, Map<ColumnId, Expr> retyped, Map<ColumnId, Type> bases) {
    if (bases.isEmpty()) {
      return;
    }
    Stream.concat(
            table.checks.stream().filter(Check::isOfTable).map(Check::condition),
            table.indexes.stream().flatMap(index -> index.expressions().stream()))
        .filter(rule -> !(rule instanceof Expr.ColumnRef))
        .forEach(rule -> requireSameRule(rule, retyped, bases));
  }

  private static void requireSameRule(
      Expr rule, Map<ColumnId, Expr> retyped, Map<ColumnId, Type> bases) {
    Map<ColumnId, Expr> castBack = new HashMap<>(retyped);
    Maps.filterKeys(bases, Exprs.columns(rule)::contains)
        .forEach(
            (id, base) -> castBack.computeIfPresent(id, (_, value) -> Typing.cast(value, base)));
    if (!KeptCasts.meaning(KeptCasts.follow(rule, retyped))
        .equals(KeptCasts.meaning(KeptCasts.follow(rule, castBack)))) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "converting a column from a domain is not supported while a check or an index computes with it",
          null,
          "Drop the check or index, change the type, and add it again.");
    }
  }

  private void put(Domain domain) {
    if (domain.value().isCounted()
        || Stream.concat(
                EnumVersions.usedBy(domain.value()),
                domain.checks().stream().map(Check::condition).flatMap(EnumVersions::usedBy))
            .findAny()
            .isPresent()) {
      throw SqlException.unsupported("a domain that uses an enum or a sequence");
    }
    if (Dependencies.castsTo(domain, schema.definitions().values()).findAny().isPresent()) {
      throw SqlException.unsupported("a check on a domain that a view casts to");
    }
    schema.put(domain);
    forEachUser(
        domain,
        (table, column) -> {
          table.replace(column.withDomain(domain));
          enforce(table, column.withDomain(domain));
        });
  }

  private Domain with(Domain domain, Ddl.CheckCondition check) {
    String name =
        check.name() != null
            ? check.name()
            : DefaultNames.choose(domain.name(), List.of(), "check", each -> has(domain, each));
    if (has(domain, name)) {
      throw new SqlException(
          SqlState.DUPLICATE_OBJECT,
          "constraint \"%s\" for domain \"%s\" already exists".formatted(name, domain.name()));
    }
    Expr condition = expressions(domain).check(check.condition());
    if (Exprs.columns(condition).isEmpty()) {
      throw SqlException.unsupported("a domain's check that does not read VALUE");
    }
    return domain.withChecks(
        Stream.concat(domain.checks().stream(), Stream.of(new Check(0, name, condition))).toList());
  }

  private static boolean has(Domain domain, String constraint) {
    return domain.checks().stream().anyMatch(check -> check.name().equals(constraint));
  }

  private StoredExpressions expressions(Domain domain) {
    return new StoredExpressions(new TableDraft(DefinitionPrinter.scope(domain)), schema);
  }

  private void forEachUser(Domain domain, BiConsumer<TableDraft, Column> action) {
    for (TableDraft table : schema.tables()) {
      for (Column column : List.copyOf(table.columns)) {
        if (column.domain() != null && column.domain().name().equals(domain.name())) {
          action.accept(table, column);
        }
      }
    }
  }

  private Optional<Domain> find(RelationName name, boolean ifExists) {
    return schema.definition(SchemaObject.Kind.DOMAIN, name, ifExists).map(Domain.class::cast);
  }
}
