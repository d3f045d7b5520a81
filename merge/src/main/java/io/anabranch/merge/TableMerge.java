package io.anabranch.merge;

import io.anabranch.model.change.TableChange;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Exprs;
import io.anabranch.model.expr.Volatility;
import io.anabranch.model.schema.Check;
import io.anabranch.model.schema.Column;
import io.anabranch.model.schema.ColumnId;
import io.anabranch.model.schema.Index;
import io.anabranch.model.schema.Table;
import io.anabranch.sql.bind.Retyping;
import io.anabranch.sql.print.SqlPrinter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** Merges a table that both sides changed. */
final class TableMerge {
  /** The way from each side's table to the merged one. */
  record Merged(TableChange.Altered forProduction, TableChange.Altered forBranch) {}

  private final Table base;
  private final Side production;
  private final Side branch;
  private final Conflicts conflicts;
  private final Map<ColumnId, Column> columns = new LinkedHashMap<>();
  private final List<Rule> rules = new ArrayList<>();

  TableMerge(Side production, Side branch, Conflicts conflicts) {
    this.base = production.base();
    this.production = production;
    this.branch = branch;
    this.conflicts = conflicts;
  }

  /**
   * Returns nothing if there is a conflict in a part of the table, and throws if it is in the
   * whole.
   */
  Optional<Merged> merge() {
    Table.PrimaryKey key = primaryKey();
    int known = conflicts.count();
    Stream.of(production, branch)
        .flatMap(side -> side.table().columns().stream())
        .map(Column::id)
        .distinct()
        .forEach(id ->
            conflicts.attempt(
                () -> subject(id),
                () ->
                    new ColumnMerge(production, branch)
                        .merge(id)
                        .ifPresent(column -> columns.put(id, column))));
    // All else is written in terms of the columns, and would only repeat their conflicts.
    if (conflicts.count() > known) {
      return Optional.empty();
    }
    List.copyOf(columns.values()).stream()
        .filter(column -> column.generated() != null)
        .forEach(
            column -> conflicts.attempt(() -> subject(column.id()), () -> mergeGenerated(column)));
    mergeRules();
    String name = Clash.pick("name", base.name(), production.table().name(), branch.table().name());
    if (conflicts.count() > known) {
      return Optional.empty();
    }
    Table merged =
        new Table(
            base.id(),
            name,
            List.copyOf(columns.values()),
            key,
            base.shardKey(),
            rules.stream()
                .flatMap(rule ->
                    rule instanceof Rule.OfIndex(Index index) ? Stream.of(index) : Stream.empty())
                .toList(),
            rules.stream()
                .flatMap(rule ->
                    rule instanceof Rule.OfCheck(Check check) ? Stream.of(check) : Stream.empty())
                .toList());
    Map<ColumnId, Expr> forProduction = values(production, branch);
    Map<ColumnId, Expr> forBranch = values(branch, production);
    return conflicts.count() > known
        ? Optional.empty()
        : Optional.of(
            new Merged(
                production.changeTo(merged, forProduction), branch.changeTo(merged, forBranch)));
  }

  private Table.PrimaryKey primaryKey() {
    Table.PrimaryKey ours = production.table().primaryKey();
    Table.PrimaryKey theirs = branch.table().primaryKey();
    if (!ours.columns().equals(theirs.columns())) {
      throw new Clash(
          "A new primary key changes what identifies a row, so it cannot be merged with another change to its table. It is %s that has one."
              .formatted((production.rekeys() ? production : branch).label()),
          Clash.START_AGAIN);
    }
    return new Table.PrimaryKey(
        ours.id(),
        Clash.pick(
            "name for its primary key", base.primaryKey().name(), ours.name(), theirs.name()),
        ours.columns());
  }

  private void mergeGenerated(Column column) {
    boolean isNew = !production.has(column.id()) || !branch.has(column.id());
    List<Expr> versions = new ArrayList<>();
    for (Side side : List.of(production, branch)) {
      side.table()
          .findColumn(column.id())
          .map(Column::generated)
          .ifPresent(expr ->
              versions.add(
                  immutable(Retyping.rebindAssigned(expr, retyped(expr, side, isNew), column))));
    }
    if (base.findColumn(column.id()).isEmpty()
        && !Expressions.alike(versions.getFirst(), versions.getLast())) {
      throw Clash.addedTwice();
    }
    columns.put(column.id(), column.withGenerated(versions.getFirst()));
  }

  private void mergeRules() {
    Set<Rule> matched = new HashSet<>();
    for (Rule ours : Rule.allOf(production.table())) {
      Optional<Rule> old = ours.in(base);
      Optional<Rule> theirs = old.isPresent() ? ours.in(branch.table()) : twinOnBranch(ours);
      theirs.ifPresent(matched::add);
      mergeRule(old, Optional.of(ours), theirs);
    }
    Rule.allOf(branch.table()).stream()
        .filter(theirs -> !matched.contains(theirs))
        .forEach(theirs -> mergeRule(theirs.in(base), Optional.empty(), Optional.of(theirs)));
  }

  private Optional<Rule> twinOnBranch(Rule ours) {
    return Rule.allOf(branch.table()).stream()
        .filter(rule ->
            rule.getClass() == ours.getClass()
                && rule.name().equals(ours.name())
                && rule.in(base).isEmpty())
        .findFirst();
  }

  private void mergeRule(Optional<Rule> old, Optional<Rule> ours, Optional<Rule> theirs) {
    Rule present = ours.or(() -> theirs).orElseThrow();
    conflicts.attempt(
        () ->
            new Conflicts.Subject(
                old.orElse(present).object(base),
                describe(old, base),
                describe(ours, production.table()),
                describe(theirs, branch.table())),
        () -> {
          if (ours.isPresent() && theirs.isPresent()) {
            rules.add(
                old.isPresent()
                    ? keptByBoth(old.get(), ours.get(), theirs.get())
                    : addedByBoth(ours.get(), theirs.get()));
          } else if (old.isEmpty()) {
            rules.add(carry(present, ours.isPresent() ? production : branch, true));
          } else if (!present.name().equals(old.get().name())) {
            throw Clash.droppedAndChanged(ours.isEmpty());
          }
        });
  }

  private Rule keptByBoth(Rule old, Rule ours, Rule theirs) {
    Rule retyped =
        ours.definition().equals(old.definition())
            ? carry(theirs, branch, false)
            : carry(ours, production, false);
    return retyped.withName(Clash.pick("name", old.name(), ours.name(), theirs.name()));
  }

  private Rule addedByBoth(Rule ours, Rule theirs) {
    Rule rule = carry(ours, production, true);
    if (!rule.definition().equals(carry(theirs, branch, true).definition())) {
      throw Clash.addedTwice();
    }
    return rule;
  }

  /**
   * Brings a rule into the merged table. An index on a plain column takes whatever values the
   * column has.
   */
  private Rule carry(Rule rule, Side author, boolean isNew) {
    return rule.map(expr ->
        immutable(
            Retyping.rebind(
                expr,
                retyped(
                    expr,
                    author,
                    isNew
                        && !(rule instanceof Rule.OfIndex(Index index)
                            && expr instanceof Expr.ColumnRef
                            && !expr.equals(index.predicate()))))));
  }

  /**
   * Returns the columns of an expression that have another type once merged. A new expression also
   * needs their old values.
   */
  private Map<ColumnId, Expr> retyped(Expr expr, Side author, boolean isNew) {
    Side other = author.isProduction() ? branch : production;
    Map<ColumnId, Expr> retyped = new HashMap<>();
    for (ColumnId id : Exprs.columns(expr)) {
      Column column = columns.get(id);
      if (column == null) {
        throw other.dropped(id);
      }
      if (isNew && other.has(id) && other.rewrites(id) && !other.agreesWith(author, id)) {
        throw other.rewrote(id);
      }
      if (!column.type().equals(author.table().column(id).type())) {
        retyped.put(id, column.reference());
      }
    }
    return retyped;
  }

  /** Returns each merged column's value over one side's columns. */
  private Map<ColumnId, Expr> values(Side side, Side other) {
    Map<ColumnId, Expr> values = new HashMap<>();
    for (Column column : columns.values()) {
      ColumnId id = column.id();
      if (column.generated() != null) {
        continue;
      }
      if (side.has(id) && (side.converts(id) || !other.has(id) || !other.converts(id))) {
        values.put(id, side.table().column(id).reference());
      } else {
        conflicts.attempt(
            () -> subject(id), () -> values.put(id, new Replay(side, other).of(column)));
      }
    }
    for (Column column : columns.values()) {
      if (column.generated() != null) {
        Expr computed = Exprs.substitute(column.generated(), values);
        values.put(
            column.id(),
            side.table()
                .findColumn(column.id())
                .filter(own -> computed.equals(own.generated()))
                .<Expr>map(Column::reference)
                .orElse(computed));
      }
    }
    return values;
  }

  private static Expr immutable(Expr expr) {
    if (Exprs.volatility(expr) != Volatility.IMMUTABLE) {
      throw new Clash("With the merged types it would depend on the time zone.", Clash.START_AGAIN);
    }
    return expr;
  }

  private Conflicts.Subject subject(ColumnId id) {
    Optional<Column> old = base.findColumn(id);
    String name =
        old.or(() -> production.table().findColumn(id))
            .orElseGet(() -> branch.table().column(id))
            .name();
    return new Conflicts.Subject(
        "column " + base.name() + "." + name,
        old.map(column -> SqlPrinter.column(base, column)).orElse(Conflicts.ABSENT),
        production.describe(id),
        branch.describe(id));
  }

  private static String describe(Optional<Rule> rule, Table table) {
    return rule.map(each -> each.sql(table)).orElse(Conflicts.ABSENT);
  }
}
