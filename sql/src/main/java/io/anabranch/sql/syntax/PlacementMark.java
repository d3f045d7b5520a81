package io.anabranch.sql.syntax;

import io.anabranch.model.schema.TablePlacement;
import java.util.ArrayList;
import java.util.List;

/**
 * A table's placement, written as a check that always holds. PostgreSQL refuses {@code WITH
 * (shard_key = ...)}, but keeps such a check, and pg_dump prints it inside CREATE TABLE.
 */
public record PlacementMark(String name, String condition) {
  private static final String SHARD_KEY = "anabranch_shard_key";
  private static final Term TRUE = new Term.Truth(true);

  public static final PlacementMark SINGLE = new PlacementMark("anabranch_single_shard", "true");

  public static PlacementMark shardedBy(String quotedColumn) {
    return new PlacementMark(SHARD_KEY, "true OR " + quotedColumn + " IS NULL");
  }

  /** Turns a statement's marks into the options that they stand for, unless it has its own. */
  public static Ddl.CreateTable readFrom(Ddl.CreateTable table) {
    String shardKey = null;
    TablePlacement placement = null;
    List<Ddl.Constraint> others = new ArrayList<>();
    for (Ddl.Constraint constraint : table.constraints()) {
      if (constraint.equals(new Ddl.CheckCondition(SINGLE.name, TRUE, true))) {
        placement = TablePlacement.SINGLE;
      } else if (constraint instanceof Ddl.CheckCondition check
          && SHARD_KEY.equals(check.name())
          && lastLeaf(check.condition()) instanceof Term.Name column
          && check.condition().equals(naming(column))) {
        shardKey = column.name();
      } else {
        others.add(constraint);
      }
    }
    boolean placed = table.shardKey() != null || table.placement() != null;
    return new Ddl.CreateTable(
        table.name(),
        table.ifNotExists(),
        table.columns(),
        List.copyOf(others),
        placed ? table.shardKey() : shardKey,
        placed ? table.placement() : placement);
  }

  private static Term lastLeaf(Term term) {
    return term.children().isEmpty() ? term : lastLeaf(term.children().getLast());
  }

  private static Term naming(Term column) {
    return new Term.Form(
        Term.Form.Kind.OR, List.of(TRUE, new Term.Form(Term.Form.Kind.IS_NULL, List.of(column))));
  }
}
