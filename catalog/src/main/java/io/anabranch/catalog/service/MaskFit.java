package io.anabranch.catalog.service;

import com.google.common.collect.Iterables;
import com.google.common.graph.Traverser;
import io.anabranch.catalog.state.MaskPolicy.Mask;
import io.anabranch.catalog.state.Masks;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Exprs;
import io.anabranch.model.schema.Column;
import io.anabranch.model.schema.Index;
import io.anabranch.model.schema.MaskKind;
import io.anabranch.model.schema.Reference;
import io.anabranch.model.schema.Schema;
import io.anabranch.model.schema.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** Refuses a mask under which a branch could not keep its keys, types and lengths. */
record MaskFit(Schema schema, Masks masks, MaskKind kind) {
  /** They keep different hashes different, since those have one case and no spaces. */
  private static final Set<String> HARMLESS_TO_HASHES =
      Set.of("lower", "upper", "btrim", "ltrim", "rtrim", "md5");

  record Place(Table table, Column column) {
    String name() {
      return table.name() + "." + column.name();
    }
  }

  /** Returns the columns that take the mask, or throws. A keyed one follows foreign keys. */
  List<Place> columnsFor(Place asked) {
    List<Place> places = new ArrayList<>();
    Traverser.<Place>forGraph(place -> isKeyed() ? linked(place) : List.of())
        .breadthFirst(asked)
        .forEach(places::add);
    for (Place place : places) {
      Optional<String> flaw = flawOf(place.table(), place.column());
      if (flaw.isPresent()) {
        throw Guards.refused(
            "%s cannot be masked as %s, since %s %s"
                .formatted(
                    asked.name(),
                    kind.word(),
                    place.equals(asked)
                        ? "it"
                        : "a foreign key joins it to " + place.name() + ", which",
                    flaw.get()));
      }
    }
    return places;
  }

  private boolean isKeyed() {
    return kind != MaskKind.NULL && kind != MaskKind.CLEAR;
  }

  /**
   * Adds the columns that reference some, whose foreign keys may not hold under their own masks.
   */
  List<Place> withChildren(List<Place> places) {
    return Stream.concat(places.stream(), places.stream().flatMap(this::children))
        .distinct()
        .toList();
  }

  /** Returns a column that one with this mask references, and no longer matches. */
  Optional<Place> unlikeParent(Place place) {
    return parents(place)
        .filter(parent -> kind != MaskKind.NULL && kindOf(parent) != kind)
        .findFirst();
  }

  private MaskKind kindOf(Place place) {
    return masks.of(place.table(), place.column()).map(Mask::kind).orElse(MaskKind.CLEAR);
  }

  private List<Place> linked(Place place) {
    return Stream.concat(parents(place), children(place)).toList();
  }

  private Stream<Place> parents(Place place) {
    return place.table().foreignKeys().stream()
        .filter(key -> key.columns().contains(place.column().id()))
        .map(key -> {
          Table parent = schema.table(key.parent());
          int at = key.columns().indexOf(place.column().id());
          return new Place(parent, parent.column(key.referenced().get(at)));
        });
  }

  private Stream<Place> children(Place place) {
    return Reference.allOf(schema).stream()
        .filter(key -> key.parentColumns().contains(place.column()))
        .map(key ->
            new Place(
                key.child(), key.childColumns().get(key.parentColumns().indexOf(place.column()))));
  }

  /** In a ring of foreign keys, one column has to be cleared first. */
  private boolean leadsTo(Place from, Place to) {
    return Iterables.contains(
        Traverser.<Place>forGraph(place -> parents(place).toList()).breadthFirst(from), to);
  }

  private Optional<String> flawOf(Table table, Column column) {
    if (column.generated() != null) {
      return Optional.of(
          "is generated, and so is masked just where its inputs are: "
              + String.join(
                  ", ",
                  Exprs.columns(column.generated()).stream()
                      .map(input -> table.column(input).name())
                      .toList()));
    }
    if (kind == MaskKind.CLEAR) {
      var place = new Place(table, column);
      return parents(place)
          .filter(parent -> kindOf(parent) != MaskKind.CLEAR && !leadsTo(parent, place))
          .map(parent ->
              "holds the values of %s, which is masked; clear that first".formatted(parent.name()))
          .findFirst();
    }
    if (table.primaryKey().columns().contains(column.id())) {
      return Optional.of("is in the primary key or the shard key, by which rows are found");
    }
    if (masks.isTools(table)) {
      return Optional.of("is a migration tool's, whose rows merges carry");
    }
    if (!kind.suits(column.type())) {
      return Optional.of(
          "has the type %s, which cannot hold the result; try %s"
              .formatted(column.type().sqlName(), MaskKind.defaultFor(column.type()).word()));
    }
    if (kind == MaskKind.NULL && column.notNull()) {
      return Optional.of("is NOT NULL");
    }
    if (kind == MaskKind.NULL
        && Reference.allOf(schema).stream()
            .anyMatch(key ->
                key.parentColumns().contains(column)
                    || (key.key().options().matchFull()
                        && key.childColumns().size() > 1
                        && key.childColumns().contains(column)))) {
      return Optional.of("is needed by a foreign key");
    }
    return table.indexes().stream()
        .filter(index -> index.unique() && !staysUnique(index, table, column))
        .map(index -> "would have duplicates in the unique index " + index.name())
        .findFirst();
  }

  private boolean staysUnique(Index index, Table table, Column column) {
    Expr predicate = index.predicate();
    return (predicate == null || onlyAsksForNull(predicate, table, column))
        && index.parts().stream()
            .map(Index.Part::value)
            .filter(value -> reads(value, table, column))
            .allMatch(value -> keepsApart(value, column) && (isKeyed() || index.nullsDistinct()));
  }

  private boolean onlyAsksForNull(Expr expr, Table table, Column column) {
    return !reads(expr, table, column)
        || (isKeyed() && expr.equals(new Expr.IsNull(column.reference())))
        || (!(expr instanceof Expr.ColumnRef)
            && Exprs.children(expr).stream()
                .allMatch(child -> onlyAsksForNull(child, table, column)));
  }

  private boolean keepsApart(Expr value, Column column) {
    return Exprs.storedColumn(value).equals(Optional.of(column.id()))
        || (kind != MaskKind.DIGITS
            && value instanceof Expr.Call call
            && HARMLESS_TO_HASHES.contains(call.function())
            && call.arguments().size() == 1
            && keepsApart(call.arguments().getFirst(), column));
  }

  private static boolean reads(Expr expr, Table table, Column column) {
    return Exprs.columns(expr).stream()
        .map(table::column)
        .anyMatch(read ->
            read.equals(column)
                || (read.generated() != null && reads(read.generated(), table, column)));
  }
}
