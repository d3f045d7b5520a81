package io.anabranch.gateway.introspect;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Streams;
import io.anabranch.model.schema.ColumnId;
import io.anabranch.model.schema.SequenceCalls;
import io.anabranch.model.schema.Table;
import io.anabranch.model.type.EnumType;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** The table pg_depend, by which tools find a column's sequence and pg_restore orders its work. */
final class DependCatalog {
  /** An object of a catalog, or its column with a number above 0. */
  private record Address(String catalog, long oid, int column) {
    static Address relation(long oid) {
      return new Address("pg_class", oid, 0);
    }

    static Address of(Table table) {
      return relation(Oids.of(table.id()));
    }

    static Address of(Catalog.Attribute column) {
      return new Address("pg_class", column.relation(), column.number());
    }

    static Address constraint(long oid) {
      return new Address("pg_constraint", oid, 0);
    }

    Dependency needs(Address other) {
      return new Dependency(this, other, "n");
    }

    Dependency goesWith(Address other) {
      return new Dependency(this, other, "a");
    }

    Dependency isPartOf(Address other) {
      return new Dependency(this, other, "i");
    }
  }

  private record Dependency(Address object, Address referenced, String kind) {}

  private DependCatalog() {}

  static SystemTable<?> table() {
    return new SystemTable<>(DependCatalog::all)
        .number("classid", row -> Oids.CATALOGS.get(row.object().catalog()))
        .number("objid", row -> row.object().oid())
        .number("objsubid", row -> row.object().column())
        .number("refclassid", row -> Oids.CATALOGS.get(row.referenced().catalog()))
        .number("refobjid", row -> row.referenced().oid())
        .number("refobjsubid", row -> row.referenced().column())
        .letter("deptype", Dependency::kind);
  }

  private static List<Dependency> all(Catalog catalog) {
    List<Rel.OfSequence> sequences = catalog.sequences();
    ListMultimap<String, Rel.OfSequence> byName = Multimaps.index(sequences, Rel::name);
    ListMultimap<Optional<ColumnId>, Rel.OfSequence> byOwner =
        Multimaps.index(sequences, each -> Optional.ofNullable(each.sequence().owner()));
    List<Catalog.Attribute> columns = catalog.columns();
    return Streams.concat(
            columns.stream()
                .flatMap(column ->
                    byOwner.get(Optional.of(column.column().id())).stream()
                        .map(owned -> ofOwned(owned, column))),
            columns.stream()
                .flatMap(column ->
                    Stream.concat(
                            Stream.ofNullable(column.sequenceName()).filter(_ -> column.isSerial()),
                            SequenceCalls.usedBy(column.column()))
                        .flatMap(name -> byName.get(name).stream())
                        .map(used ->
                            new Address("pg_attrdef", Oids.of(column.column().id()), 0)
                                .needs(Address.relation(used.oid())))),
            columns.stream()
                .filter(column -> column.typeOid() >= EnumType.FIRST_OID)
                .map(column ->
                    Address.of(column).needs(new Address("pg_type", column.typeOid(), 0))),
            catalog.views().stream().flatMap(view -> ofView(view, catalog)),
            catalog.keys().stream().map(DependCatalog::ofIndex),
            catalog.constraints().stream().flatMap(DependCatalog::ofConstraint))
        .toList();
  }

  private static Dependency ofOwned(Rel.OfSequence owned, Catalog.Attribute column) {
    Address sequence = Address.relation(owned.oid());
    return owned.counted() == null || column.isSerial()
        ? sequence.goesWith(Address.of(column))
        : sequence.isPartOf(Address.of(column));
  }

  private static Stream<Dependency> ofView(Rel.OfView view, Catalog catalog) {
    var rule = new Address("pg_rewrite", view.oid(), 0);
    List<Long> sources = view.view().sources();
    Stream<Address> needed =
        Stream.concat(
            view.view()
                .needs()
                .map(id ->
                    new Address(sources.contains(id) ? "pg_class" : "pg_type", Oids.ofId(id), 0)),
            view.view().keys().stream()
                .map(key ->
                    Address.constraint(
                        Oids.of(catalog.schema().table(key.table()).primaryKey().id()))));
    return Stream.concat(
        Stream.of(rule.isPartOf(Address.relation(view.oid()))), needed.distinct().map(rule::needs));
  }

  private static Dependency ofIndex(Catalog.Key key) {
    Address index = Address.relation(key.oid());
    return key.index().constraint()
        ? index.isPartOf(Address.constraint(key.oid()))
        : index.goesWith(Address.of(key.table()));
  }

  private static Stream<Dependency> ofConstraint(Catalog.Constraint constraint) {
    Address address = Address.constraint(constraint.oid());
    return Stream.concat(
        Stream.of(address.goesWith(Address.of(constraint.table()))),
        constraint.foreign().stream()
            .flatMap(key ->
                Stream.of(Address.of(key.parent()), Address.relation(Oids.of(key.parentKey()))))
            .map(address::needs));
  }
}
