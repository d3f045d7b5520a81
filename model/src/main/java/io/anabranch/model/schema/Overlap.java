package io.anabranch.model.schema;

import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Exprs;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What a table of production does for the code from before a merge, until that merge is finished.
 * Like {@link Hidden} columns, it is no part of the catalog's schemas or of a branch's. From
 * version 7.
 *
 * @param oldName null if the table kept its name
 */
public record Overlap(@Nullable String oldName, List<Alias> aliases, List<Fill> fills) {
  public static final Overlap NONE = new Overlap(null, List.of(), List.of());

  public Overlap {
    aliases = List.copyOf(aliases);
    fills = List.copyOf(fills);
  }

  /** A column's old name, which no column of the table has now. */
  public record Alias(String name, ColumnId column) {}

  /** A column's value over the same row. It reads no generated column, and no filled one. */
  public record Fill(ColumnId column, Expr value) {
    /** A random value reads the key only to tell rows apart. */
    public Set<ColumnId> inputs() {
      return Exprs.columns(Exprs.unseeded(value));
    }
  }

  public Optional<String> oldNameOf(ColumnId column) {
    return aliases.stream().filter(old -> old.column().equals(column)).map(Alias::name).findFirst();
  }

  public Optional<Expr> fillOf(ColumnId column) {
    return fills.stream().filter(fill -> fill.column().equals(column)).map(Fill::value).findFirst();
  }

  /** Returns what an update of some columns computes again, over the updated row. */
  public Map<ColumnId, Expr> afterUpdateOf(Collection<ColumnId> given) {
    return missedBy(given, fill -> !Collections.disjoint(fill.inputs(), given));
  }

  /** Does the same for an insert, which also gives each column its default. */
  public Map<ColumnId, Expr> afterInsertOf(Collection<ColumnId> given, Table table) {
    return missedBy(
        given,
        fill ->
            fill.inputs().stream()
                .anyMatch(input -> given.contains(input) || !table.column(input).hasNoDefault()));
  }

  private Map<ColumnId, Expr> missedBy(Collection<ColumnId> given, Predicate<Fill> hasNewInput) {
    Map<ColumnId, Expr> values = new LinkedHashMap<>();
    for (Fill fill : fills) {
      if (!given.contains(fill.column()) && hasNewInput.test(fill)) {
        values.put(fill.column(), fill.value());
      }
    }
    return values;
  }
}
