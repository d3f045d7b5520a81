package io.anabranch.merge;

import io.anabranch.model.expr.Expr;
import io.anabranch.model.schema.Column;
import io.anabranch.model.schema.ColumnId;
import io.anabranch.sql.bind.Retyping;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Merges the attributes of one column, each by itself. A generation expression waits until every
 * column's type is known.
 */
final class ColumnMerge {
  private final Side production;
  private final Side branch;
  private final Set<Long> restored;

  ColumnMerge(Side production, Side branch, Set<Long> restored) {
    this.production = production;
    this.branch = branch;
    this.restored = restored;
  }

  /** Returns the merged column, or nothing if it is dropped. */
  Optional<Column> merge(ColumnId id) {
    Column base = production.base().findColumn(id).orElse(null);
    if (production.has(id) && branch.has(id)) {
      return Optional.of(base == null ? addedByBoth(id) : keptByBoth(base));
    }
    Side holder = production.has(id) ? production : branch;
    if (base == null) {
      return holder.table().findColumn(id);
    }
    if (holder.has(id) && holder.changes(base)) {
      throw Clash.droppedAndChanged(!holder.isProduction());
    }
    return Optional.empty();
  }

  private Column addedByBoth(ColumnId id) {
    if (restored.contains(id.value())) {
      throw Clash.restored();
    }
    Column ours = production.table().column(id);
    Column theirs = branch.table().column(id);
    if (!production.agreesWith(branch, id)
        || (ours.generated() == null) != (theirs.generated() == null)
        || !Expressions.sameDefinition(ours.withGenerated(null), theirs.withGenerated(null))) {
      throw Clash.addedTwice();
    }
    return ours;
  }

  private Column keptByBoth(Column base) {
    ColumnId id = base.id();
    Column ours = production.table().column(id);
    Column theirs = branch.table().column(id);
    if (production.converts(id)
        && branch.converts(id)
        && !production.agreesWith(branch, id)
        && !ModelNames.areSetApart(production, branch, id)) {
      throw new Clash(
          "Production and the branch each converted it, to different types or values.",
          Clash.START_AGAIN);
    }
    Side converter = branch.converts(id) ? branch : production;
    Column converted = converter.table().column(id);
    boolean generated = ours.generated() != null && theirs.generated() != null;
    if (!generated
        && production.converts(id) != branch.converts(id)
        && converted.generated() != null) {
      throw new Clash(
          "One side changed its type, and the other dropped its generation expression.",
          Clash.START_AGAIN);
    }
    var merged =
        new Column(
                id,
                Clash.pick("name", base.name(), ours.name(), theirs.name()),
                converted.type(),
                Clash.pick("nullability", base.notNull(), ours.notNull(), theirs.notNull()),
                defaultValue(base, converted),
                generated ? converted.generated() : null,
                identity(base),
                pick("domain", base, Column::domain))
            .withScale(ours.scale());
    if (merged.identity() != null
        && merged.identity().kind() != Column.Identity.Kind.SERIAL
        && (merged.defaultValue() != null || !merged.notNull() || !merged.type().isInteger())) {
      throw new Clash(
          "One side made it an identity column, which it cannot be after the other's edits.",
          Clash.START_AGAIN);
    }
    return merged.withNotNull(
        merged.notNull() || (merged.domain() != null && merged.domain().notNull()));
  }

  /** A rename stores the name of a counter's sequence, which is no change to the counter. */
  private Column.@Nullable Identity identity(Column base) {
    Column.Identity counter =
        pick("identity", base, column -> column.withoutSequenceName().identity());
    return counter == null
        ? null
        : counter.withSequence(
            pick(
                "sequence",
                base,
                column -> column.identity() == null ? null : column.identity().sequence()));
  }

  private <T> @Nullable T pick(String what, Column base, Function<Column, @Nullable T> attribute) {
    return Clash.pick(
            what,
            Optional.ofNullable(attribute.apply(base)),
            Optional.ofNullable(attribute.apply(production.table().column(base.id()))),
            Optional.ofNullable(attribute.apply(branch.table().column(base.id()))))
        .orElse(null);
  }

  private @Nullable Expr defaultValue(Column base, Column converted) {
    List<Column> chosen =
        Stream.of(production, branch)
            .filter(side -> setsDefault(base, side.table().column(base.id())))
            .map(side -> converted.withDefault(newDefault(side, converted)))
            .toList();
    if (chosen.isEmpty()) {
      return converted.defaultValue();
    }
    if (!Expressions.sameDefinition(chosen.getFirst(), chosen.getLast())) {
      throw Clash.bothChanged("default");
    }
    return chosen.getLast().defaultValue();
  }

  /** A serial column's counter is its default, so to lose it is to change that. */
  private static boolean setsDefault(Column before, Column after) {
    return Expressions.changesDefault(before, after)
        || (before.identity() != null
            && before.identity().kind() == Column.Identity.Kind.SERIAL
            && after.identity() == null);
  }

  private @Nullable Expr newDefault(Side side, Column converted) {
    ColumnId id = converted.id();
    Side other = side.isProduction() ? branch : production;
    Column column = side.table().column(id);
    if (column.defaultValue() != null && other.rewrites(id) && !other.agreesWith(side, id)) {
      throw new Clash(
          "A new default was written for its old values, which %s converted."
              .formatted(other.label()),
          Clash.START_AGAIN);
    }
    return Retyping.defaultOf(column, converted.type());
  }
}
