package io.anabranch.merge;

import io.anabranch.model.change.SchemaChange;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Exprs;
import io.anabranch.model.expr.IndexZones;
import io.anabranch.model.expr.Volatility;
import io.anabranch.model.schema.Check;
import io.anabranch.model.schema.Column;
import io.anabranch.model.schema.ColumnId;
import io.anabranch.model.schema.Index;
import io.anabranch.model.schema.Table;
import io.anabranch.sql.bind.KeptCasts;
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
import java.util.function.BiConsumer;
import java.util.stream.Stream;

/** Merges a table that both sides changed. */
final class TableMerge {
  /** The way from each side's table to the merged one. */
  record Merged(SchemaChange forProduction, SchemaChange forBranch) {}

  private final Table base;
  private final Side production;
  private final Side branch;
  private final Set<Long> restored;
  private final Conflicts conflicts;
  private final Map<ColumnId, Column> columns = new LinkedHashMap<>();
  private final List<Rule> rules = new ArrayList<>();

  TableMerge(Side production, Side branch, Set<Long> restored, Conflicts conflicts) {
    this.base = production.base();
    this.production = production;
    this.branch = branch;
    this.restored = restored;
    this.conflicts = conflicts;
  }

  /**
   * Returns nothing if there is a conflict in a part of the table, and throws if it is in the
   * whole.
   */
  Optional<Merged> merge() {
    Table.PrimaryKey key = primaryKey();
    int known = conflicts.count();
    var updated = new UpdatedColumns(production, branch);
    Stream.of(production, branch)
        .flatMap(side -> side.table().columns().stream())
        .map(Column::id)
        .distinct()
        .forEach(id ->
            conflicts.attempt(
                () -> subject(id),
                () -> {
                  new ColumnMerge(production, branch, restored)
                      .merge(id)
                      .ifPresent(column -> columns.put(id, column));
                  updated.requireUnchanged(id);
                }));
    if (conflicts.count() == known) {
      SharedSteps.requireCertain(production, branch);
    }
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
        base.with(
            base.id(),
            name,
            List.copyOf(columns.values()),
            key,
            production.table().shardKey(),
            rules.stream()
                .flatMap(rule ->
                    rule instanceof Rule.OfIndex(Index index) ? Stream.of(index) : Stream.empty())
                .toList(),
            rules.stream()
                .flatMap(rule ->
                    rule instanceof Rule.OfCheck(Check check) ? Stream.of(check) : Stream.empty())
                .toList());
    BiConsumer<ColumnId, Runnable> attempt =
        (id, work) -> conflicts.attempt(() -> subject(id), work);
    var onProduction = new Replay(production, branch);
    Optional<SchemaChange> forProduction = onProduction.to(merged, attempt);
    onProduction.redrawn().forEach(id -> conflicts.addUntilRebase(subject(id), Clash.redrawn()));
    Optional<SchemaChange> forBranch = new Replay(branch, production).to(merged, attempt);
    return forProduction.flatMap(ours -> forBranch.map(theirs -> new Merged(ours, theirs)));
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
    if (ours.columns().stream()
        .anyMatch(id ->
            !Expressions.draws(production.value(id)).equals(Expressions.draws(branch.value(id))))) {
      throw new Clash(
          production.table().hasPrimaryKey()
              ? "Production and the branch each filled its primary key with their own random values or time, so they know its rows by different keys."
              : "Production and the branch each dropped its primary key, so they know its rows by different ids.",
          Clash.START_AGAIN);
    }
    return new Table.PrimaryKey(
        ours.id(),
        Clash.pick(
            "name for its primary key", base.primaryKey().name(), ours.name(), theirs.name()),
        ours.columns());
  }

  private void mergeGenerated(Column column) {
    boolean isNew = base.findColumn(column.id()).isEmpty();
    List<Expr> versions = new ArrayList<>();
    for (Side side : List.of(production, branch)) {
      side.table()
          .findColumn(column.id())
          .map(Column::generated)
          .ifPresent(expr ->
              versions.add(
                  immutable(Retyping.rebindAssigned(expr, retyped(expr, side, isNew), column))));
    }
    if (isNew && !Expressions.alike(versions.getFirst(), versions.getLast())) {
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
    return retyped
        .withName(Clash.pick("name", old.name(), ours.name(), theirs.name()))
        .withValidity(Clash.pick("validity", old.isValid(), ours.isValid(), theirs.isValid()));
  }

  private Rule addedByBoth(Rule ours, Rule theirs) {
    Rule rule = carry(ours, production, true);
    if (!asWritten(rule).equals(asWritten(carry(theirs, branch, true)))) {
      throw Clash.addedTwice();
    }
    return rule.withValidity(ours.isValid() || theirs.isValid());
  }

  private static Rule asWritten(Rule rule) {
    return rule.map(Retyping::withoutIdleCasts).map(IndexZones::withoutAny).definition();
  }

  /**
   * Brings a rule into the merged table. An index on a plain column takes whatever values the
   * column has.
   */
  private Rule carry(Rule rule, Side author, boolean isNew) {
    return rule.map(expr -> {
      boolean isPlainColumn =
          rule instanceof Rule.OfIndex(Index index)
              && expr instanceof Expr.ColumnRef
              && !expr.equals(index.predicate());
      Map<ColumnId, Expr> retyped = retyped(expr, author, isNew && !isPlainColumn);
      // The branch's new rules come after production's new types, and all others before them.
      return immutable(
          isNew && !author.isProduction()
              ? Retyping.rebind(expr, retyped)
              : KeptCasts.follow(expr, retyped));
    });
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

  private static Expr immutable(Expr expr) {
    if (Exprs.volatility(expr) != Volatility.IMMUTABLE) {
      throw new Clash("With the merged types it would depend on the time zone.", Clash.START_AGAIN);
    }
    return expr;
  }

  private Conflicts.Subject subject(ColumnId id) {
    Optional<Column> old = base.findColumn(id);
    String name =
        Stream.of(base, production.table(), branch.table())
            .flatMap(table -> table.findColumn(id).stream())
            .findFirst()
            .or(() -> production.lineage().findColumn(id))
            .or(() -> branch.lineage().findColumn(id))
            .orElseThrow()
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
