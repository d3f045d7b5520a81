package io.anabranch.merge;

import com.google.common.collect.Maps;
import io.anabranch.model.change.ColumnLineage;
import io.anabranch.model.change.Preimages;
import io.anabranch.model.change.SchemaChange;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Exprs;
import io.anabranch.model.schema.Column;
import io.anabranch.model.schema.ColumnId;
import io.anabranch.model.schema.Table;
import io.anabranch.sql.bind.Binder;
import io.anabranch.sql.bind.Retyping;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;

/**
 * Repeats one side's fills on the other side's table, as PostgreSQL would run its statements there.
 * Fills that both sides made are left out, and whatever reads their results reads the target's
 * column, which may have been written since.
 */
final class Replay {
  private final Side target;
  private final Side author;
  private final ColumnLineage.Builder replayed = new ColumnLineage.Builder();

  /** The version here of each of the author's that has been repeated. */
  private final Map<ColumnId, Expr.ColumnRef> versions = new HashMap<>();

  private final Set<ColumnId> failed = new HashSet<>();
  private final Set<ColumnId> redrawn = new LinkedHashSet<>();

  Replay(Side target, Side author) {
    this.target = target;
    this.author = author;
  }

  /**
   * Returns the change from the target's table to the merged one, or nothing after a conflict.
   *
   * @param attempt runs the work for one column, and notes a conflict if that fails
   */
  Optional<SchemaChange> to(Table merged, BiConsumer<ColumnId, Runnable> attempt) {
    ColumnLineage lineage = author.lineage();
    List<ColumnId> wanted =
        merged.columns().stream()
            .filter(column -> column.generated() == null || !target.has(column.id()))
            .map(Column::id)
            .toList();
    Set<ColumnId> needed = lineage.sources(wanted, this::targetHas);
    for (int index = 0; index < lineage.fills().size(); index++) {
      ColumnLineage.Fill fill = lineage.fills().get(index);
      ColumnId version = ColumnLineage.versionOf(index);
      ColumnId column = fill.column().id();
      if (!needed.contains(column)
          || failed.contains(column)
          || index < ModelNames.sharedRenames(target, author, column)) {
        continue;
      }
      // A fill that reads a failed one would only repeat its conflict.
      if (Exprs.columns(fill.value()).stream().map(lineage::columnOf).noneMatch(failed::contains)) {
        attempt.accept(column, () -> versions.put(version, repeat(fill)));
      }
      if (!versions.containsKey(version)) {
        failed.add(column);
      }
    }
    if (!failed.isEmpty()) {
      return Optional.empty();
    }
    merged.columns().stream().filter(this::isStale).forEach(replayed::generate);
    return Optional.of(
        SchemaChange.of(
            target.changeTo(merged, replayed.mapping(target.table(), merged)),
            replayed.build(lineage.flattened(), merged)));
  }

  /** Returns the columns whose random values may differ from those that the author shows. */
  List<ColumnId> redrawn() {
    return List.copyOf(redrawn);
  }

  /** Returns whether the target's column is the merged one as it stands. */
  private boolean targetHas(ColumnId column) {
    return target.has(column)
        && author.has(column)
        && target.addsOrConverts(column)
        && !ModelNames.areSetApart(target, author, column);
  }

  private boolean isStale(Column column) {
    Expr generated = column.generated();
    return generated != null
        && target
            .table()
            .findColumn(column.id())
            .filter(own -> replayed.net(replayed.now(generated)).equals(own.generated()))
            .isEmpty();
  }

  private Expr.ColumnRef repeat(ColumnLineage.Fill fill) {
    Column column = fill.column();
    Optional<Column> ordinary =
        target.table().findColumn(column.id()).filter(own -> own.generated() == null);
    if (column.generated() != null && ordinary.isPresent()) {
      // The target has dropped the expression, so its values are no longer the computed ones.
      return replayed.fill(
          column.withGenerated(null),
          Binder.assign(replayed.now(ordinary.get().reference()), column));
    }
    if (fill.value() instanceof Expr.Seeded(long seed, List<Expr> key, Expr operand)) {
      return replayed.fill(column, seeded(column.id(), seed, key, restate(operand, column)));
    }
    return replayed.fill(column, restate(fill.value(), column));
  }

  /** Any key that tells rows apart will do, but the author's gives the values that it showed. */
  private Expr seeded(ColumnId column, long seed, List<Expr> written, Expr operand) {
    try {
      return new Expr.Seeded(seed, written.stream().map(this::rebind).toList(), operand);
    } catch (Clash _) {
      List<Expr> present = target.table().layout().keyReferences();
      Optional<List<Expr>> before = keyBeforeConversion(written);
      if (before.isEmpty() || !keepsKeysApart()) {
        redrawn.add(column);
      }
      // A row whose key has no way back takes another seed, or it could share a key with one that
      // has.
      return before
          .<Expr>map(old ->
              new Expr.OnError(
                  new Expr.Seeded(seed, old, operand), new Expr.Seeded(~seed, present, operand)))
          .orElseGet(() -> new Expr.Seeded(seed, present, operand));
    }
  }

  private boolean keepsKeysApart() {
    return target.base().primaryKey().columns().stream()
        .allMatch(id -> Preimages.isOneToOne(target.value(id), id));
  }

  /**
   * Works the base's key out backwards, if that is the author's and the target has converted it.
   */
  private Optional<List<Expr>> keyBeforeConversion(List<Expr> written) {
    List<Column> key = target.base().keyColumns();
    List<ColumnId> read =
        written.stream()
            .flatMap(part -> Exprs.columns(part).stream())
            .map(author.lineage()::columnOf)
            .toList();
    if (target.rekeys()
        || !read.equals(target.base().primaryKey().columns())
        || read.stream().anyMatch(author::rewrites)) {
      return Optional.empty();
    }
    List<Expr> parts = new ArrayList<>();
    for (Column old : key) {
      Column present = target.table().column(old.id());
      Optional<Expr> part =
          target.rewrites(old.id())
              ? Preimages.find(target.value(old.id()), old, present)
              : Optional.of(present.reference());
      if (part.isEmpty()) {
        return Optional.empty();
      }
      parts.add(part.get());
    }
    return Optional.of(parts);
  }

  private Expr rebind(Expr part) {
    return Retyping.rebind(part, inputs(part));
  }

  private Expr restate(Expr value, Column column) {
    return Retyping.rebindAssigned(value, inputs(value), column);
  }

  private Map<ColumnId, Expr> inputs(Expr value) {
    return Maps.toMap(Exprs.columns(value), this::read);
  }

  private Expr read(ColumnId version) {
    Expr repeated = versions.get(version);
    if (repeated != null) {
      return repeated;
    }
    ColumnId column = author.lineage().columnOf(version);
    if (!target.has(column)) {
      throw target.dropped(column);
    }
    if (!target.holds(author, version) && !ModelNames.areSetApart(target, author, column)) {
      throw target.rewrote(column);
    }
    return target.table().column(column).reference();
  }
}
