package io.anabranch.simulation.story.model;

import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.pcollections.PVector;
import org.pcollections.TreePVector;

/**
 * A branch: production's rows, translated, with its own writes on top (branches.md).
 *
 * @param base production's schema when it was made or last rebased
 * @param frozen where it stands, if it is paused or held: one snapshot, or each shard's rows
 * @param held whether it needs a rebase
 * @param merging whether its merge is ready or blocked
 */
record Branch(
    Snapshot base,
    PVector<Edit> edits,
    Writes own,
    @Nullable List<Snapshot> frozen,
    boolean paused,
    boolean held,
    boolean merging,
    Guard guard) {

  /** Whether own writes let a swap happen. */
  enum Consent {
    YES,
    PERHAPS,
    NO
  }

  static Branch of(Snapshot production) {
    return new Branch(
        production.withoutRows(),
        TreePVector.empty(),
        Writes.NONE,
        null,
        false,
        false,
        false,
        Guard.NEW);
  }

  Schema schema() {
    return base.schema().after(edits);
  }

  Branch edited(PVector<Edit> newEdits) {
    return new Branch(base, newEdits, own, frozen, paused, held, merging, guard);
  }

  Branch owning(Writes writes) {
    return new Branch(
        base,
        edits,
        writes,
        frozen,
        paused,
        held,
        merging,
        guard.withMigrated(guard.migrated(), writes));
  }

  Branch merging(boolean now) {
    return new Branch(base, edits, own, frozen, paused, held, now, guard);
  }

  Branch guarded(UnaryOperator<Guard> change) {
    return new Branch(base, edits, own, frozen, paused, held, merging, change.apply(guard));
  }

  Branch basedOn(Snapshot production) {
    return new Branch(production.withoutRows(), edits, own, frozen, paused, held, merging, guard)
        .standing(paused, false, production);
  }

  /** A branch that stands still already stays where it is. */
  Branch standing(boolean nowPaused, boolean nowHeld, Snapshot at) {
    List<Snapshot> stop =
        nowPaused || nowHeld ? Objects.requireNonNullElse(frozen, List.of(at)) : null;
    return new Branch(base, edits, own, stop, nowPaused, nowHeld, merging, guard);
  }

  Branch standingAt(List<Snapshot> shards) {
    return new Branch(base, edits, own, shards, paused, held, merging, guard);
  }

  /** Returns what may become of a held branch at a change of production. */
  List<Branch> fedIfItFollows(Snapshot production) {
    if (!held || !Feed.unfollowed(production.schema(), this).isEmpty()) {
      return List.of(this);
    }
    Branch fed = standing(paused, false, production);
    return rewrittenBy(production.editsBeyond(base), production).isEmpty()
        ? List.of(fed)
        : List.of(this, fed);
  }

  /** A rewrite may hold a branch even if it is of a column that one side lacks. */
  List<Integer> rewrittenBy(List<Edit> merged, Snapshot production) {
    return merged.stream()
        .filter(Edit.Rewrite.class::isInstance)
        .map(Edit::table)
        .filter(table -> schema().has(table) && production.schema().has(table))
        .toList();
  }

  /** A row that only clashes with an own row is listed too. */
  boolean hasMisfits(Snapshot production) {
    return hasMisfits(schema().tables().keySet(), production);
  }

  boolean hasMisfits(Collection<Integer> tables, Snapshot production) {
    List<Snapshot> sources = sources(production);
    return schema().tables().values().stream()
        .filter(table ->
            tables.contains(table.id())
                && sources.stream().anyMatch(source -> source.schema().has(table.id())))
        .anyMatch(table ->
            fed(table.id(), production).size()
                    < sources.stream()
                        .filter(source -> source.schema().has(table.id()))
                        .mapToInt(source -> source.rows(table.id()).size())
                        .sum()
                || !table.violations(fed(table.id(), production)).isEmpty()
                || !table.violations(rows(table.id(), production)).isEmpty()
                || isFedOrphans(table, production));
  }

  private boolean isFedOrphans(Table table, Snapshot production) {
    List<Rule> broken = new Parents(table).broken(fed(table.id(), production));
    Unmodelled.when(
        broken.stream().anyMatch(rule -> !edits.contains(new Edit.AddRule(table.id(), rule))),
        "an orphan under a key that the branch did not add");
    return !broken.isEmpty();
  }

  List<Row> fed(int table, Snapshot production) {
    return sources(production).stream()
        .flatMap(source -> Feed.translate(source, base, edits, table).stream())
        .toList();
  }

  private List<Snapshot> sources(Snapshot production) {
    return Objects.requireNonNullElse(frozen, List.of(production)).stream()
        .map(stop -> source(stop, production))
        .toList();
  }

  /** A merge that was reverted since the branch stopped counts only while its base has it. */
  private Snapshot source(Snapshot stop, Snapshot production) {
    Snapshot source = stop;
    for (Merge merge : source.merges().minusAll(production.merges()).minusAll(base.merges())) {
      Unmodelled.when(
          merge.edits().stream()
              .anyMatch(edit -> edit instanceof Edit.DropTable || edit instanceof Edit.DropColumn),
          "a paused branch that may lack dropped values");
      source =
          Unmodelled.ifNull(
              source
                  .across(merge.backward(source.schema(), true), source.merges().minus(merge))
                  .orElse(null),
              "paused rows with no way back");
    }
    return source;
  }

  List<Row> rows(int id, Snapshot production) {
    Table table = schema().table(id);
    return own.over(table, Feed.firstOfEachKey(table, fed(id, production)));
  }

  boolean conflictsWith(Snapshot production) {
    return Conflicts.between(
        base.schema(),
        new Conflicts.Side(changesOf(production), production.schema()),
        new Conflicts.Side(edits, schema()));
  }

  private List<Edit> changesOf(Snapshot production) {
    Stream<Edit> reverted =
        base.editsBeyond(production).stream()
            .map(edit -> edit instanceof Edit.Retype retype ? retype.undone() : edit);
    return Stream.concat(reverted, production.editsBeyond(base).stream()).toList();
  }

  /** A rebase runs production's edits on the own rows. */
  Swap rebaseOnto(Snapshot production) {
    Schema from = schema();
    Schema to = production.schema().after(edits);
    return new Swap(
        from,
        to,
        changesOf(production),
        (table, row) -> {
          Unmodelled.when(
              Edit.of(table, base.editsBeyond(production)).stream().anyMatch(Edit::destroys),
              "own rows taken back through a revert");
          Row converted = Edit.convertAll(production.editsBeyond(base), table, row);
          return Optional.of(
              to.has(table) ? to.table(table).read(converted, to.table(table)) : row);
        });
  }

  /** A key may not change while own writes hide rows by it. */
  Consent consentTo(Swap swap, Snapshot production) {
    Consent consent = Consent.YES;
    for (int id : swap.tables()) {
      if (own.touches(id) && swap.to().has(id) && base.schema().has(id) && !swap.keepsKeyOf(id)) {
        if (!swap.narrowsKeyOf(id) && hidesRows(id, production)) {
          return Consent.NO;
        }
        consent = own.replacing().contains(id) || swap.narrowsKeyOf(id) ? Consent.PERHAPS : consent;
      } else if (own.touches(id)
          && base.schema().has(id)
          && swap.narrowsKeyOnTheWay(id)
          && hidesRows(id, production)) {
        consent = Consent.PERHAPS;
      }
    }
    return consent;
  }

  boolean hidesRows(int id, Snapshot production) {
    return fed(id, production).stream()
        .map(schema().table(id)::keyOf)
        .anyMatch(own.byKey()::containsKey);
  }

  /** Takes the own rows through a swap, if they fit. */
  Optional<Branch> across(Swap swap) {
    Writes writes = own;
    for (int id : swap.tables()) {
      if (!swap.to().has(id)) {
        writes = writes.without(id);
      } else if (own.touches(id)) {
        Optional<List<Row>> rows = swap.fitting(id, own.rows(id));
        if (rows.isEmpty()) {
          return Optional.empty();
        }
        Table table = swap.to().table(id);
        writes = writes.translated(table, rows.get(), swap.keepsKeyOf(id) || swap.narrowsKeyOf(id));
      }
    }
    return Optional.of(owning(writes));
  }
}
