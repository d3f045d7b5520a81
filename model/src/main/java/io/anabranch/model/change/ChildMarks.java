package io.anabranch.model.change;

import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Exprs;
import io.anabranch.model.schema.ColumnId;
import io.anabranch.model.schema.ForeignKey;
import io.anabranch.model.schema.Hidden;
import io.anabranch.model.schema.Reference;
import io.anabranch.model.schema.Schema;
import io.anabranch.model.schema.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tells the children that were written after a merge which renumbered their parents and not them.
 * The revert would give those other parents, and no search for orphans could tell. So each child
 * keeps, in {@link Hidden} columns, the values that its key had after the merge.
 */
public final class ChildMarks {
  /**
   * Like casts, they leave their own results alone. So a later child's value had no other parent.
   */
  private static final Set<String> SETTLING =
      Set.of("lower", "upper", "btrim", "ltrim", "rtrim", "abs", "round");

  private record Step(String name, List<Object> operands) {}

  private ChildMarks() {}

  /** Returns the keys of a schema whose children a change must mark. */
  public static List<Reference> neededBy(SchemaChange change, Schema before) {
    return Reference.allOf(before).stream()
        .filter(reference ->
            change.find(reference.parent().id()).orElse(null) instanceof TableChange.Altered parent
                && changeOf(reference.child(), change) instanceof TableChange.Altered child
                && divergeOn(reference.key(), parent, child))
        .toList();
  }

  private static TableChange changeOf(Table table, SchemaChange change) {
    return change.find(table.id()).orElseGet(() -> TableChange.Altered.none(table));
  }

  private static boolean divergeOn(
      ForeignKey key, TableChange.Altered parent, TableChange.Altered child) {
    Map<ColumnId, Expr> parents = parent.rows().valuesById();
    Map<ColumnId, Expr> children = child.rows().valuesById();
    return parents.keySet().containsAll(key.referenced())
        && children.keySet().containsAll(key.columns())
        && IntStream.range(0, key.columns().size())
            .anyMatch(i -> {
              Object ofParents = numbering(parents.get(key.referenced().get(i)), key.referenced());
              return !ofParents.equals(i)
                  && !settles(ofParents, i)
                  && !ofParents.equals(
                      numbering(children.get(key.columns().get(i)), key.columns()));
            });
  }

  /** Only one such function counts, since a nest of them may change its own result again. */
  private static boolean settles(Object numbering, int place) {
    return numbering instanceof Step(String name, List<Object> operands)
        && SETTLING.contains(name)
        && operands.getFirst().equals(place)
        && operands.stream().skip(1).allMatch(Optional.class::isInstance);
  }

  /**
   * Returns the shape of a new value, without its types. A column of the key is its place there.
   */
  private static Object numbering(@Nullable Expr value, List<ColumnId> key) {
    return switch (Objects.requireNonNull(value)) {
      case Expr.ColumnRef column when key.contains(column.column()) -> key.indexOf(column.column());
      case Expr.ColumnRef column -> column;
      case Expr.Constant constant -> Optional.ofNullable(Exprs.value(constant));
      case Expr.Cast _, Expr.Pinned _, Expr.Bounded _ ->
          numbering(Exprs.children(value).getFirst(), key);
      default ->
          new Step(
              value instanceof Expr.Call call ? call.function() : value.getClass().getName(),
              Exprs.children(value).stream().map(child -> numbering(child, key)).toList());
    };
  }

  /** Returns the hidden columns' names for a key, in the order of its columns. */
  static List<String> namesOf(ForeignKey key) {
    return key.columns().stream()
        .map(column -> Hidden.name("child %d %d".formatted(key.id(), column.value())))
        .toList();
  }

  /** Returns, for each marked key of a table, the condition that a row names what it named then. */
  static Stream<Reversal.Requirement> unwritten(Table before, Table stored) {
    return before.foreignKeys().stream()
        .filter(key -> stored.findColumn(namesOf(key).getFirst()).isPresent())
        .map(key -> {
          List<Expr> same = new ArrayList<>();
          List<Expr> harmless = new ArrayList<>();
          for (int i = 0; i < key.columns().size(); i++) {
            Expr present = stored.column(key.columns().get(i)).reference();
            same.add(KeptTable.same(present, stored.column(namesOf(key).get(i)).reference()));
            harmless.add(new Expr.IsNull(present));
          }
          harmless.add(new Expr.And(same));
          return new Reversal.Requirement(
              stored.id(),
              new Expr.Or(harmless),
              "foreign key \"%s\" was written since the merge renumbered its parents, and would name another"
                  .formatted(key.name()));
        });
  }
}
