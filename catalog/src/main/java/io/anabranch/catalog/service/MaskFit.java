package io.anabranch.catalog.service;

import com.google.common.graph.Traverser;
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

  private List<Place> linked(Place place) {
    List<Place> others = new ArrayList<>();
    for (Reference key : Reference.allOf(schema)) {
      for (int i = 0; i < key.childColumns().size(); i++) {
        var child = new Place(key.child(), key.childColumns().get(i));
        var parent = new Place(key.parent(), key.parentColumns().get(i));
        if (child.equals(place) || parent.equals(place)) {
          others.add(child.equals(place) ? parent : child);
        }
      }
    }
    return others;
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
      return Optional.empty();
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
