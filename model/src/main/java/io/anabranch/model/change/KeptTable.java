package io.anabranch.model.change;

import io.anabranch.base.version.VersionGate;
import io.anabranch.model.expr.Environment;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Exprs;
import io.anabranch.model.expr.Typing;
import io.anabranch.model.expr.Volatility;
import io.anabranch.model.schema.Check;
import io.anabranch.model.schema.Column;
import io.anabranch.model.schema.ColumnId;
import io.anabranch.model.schema.ForeignKey;
import io.anabranch.model.schema.Hidden;
import io.anabranch.model.schema.Table;
import io.anabranch.model.type.Casts;
import io.anabranch.model.type.TextFormat;
import io.anabranch.model.type.Type;
import io.anabranch.model.type.Zone;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A table that a merge altered, with {@link Hidden} columns for whatever the merge would destroy.
 * So the old row is a pure function of the stored one, and a revert is a schema change like any
 * other.
 *
 * <ul>
 *   <li>A dropped column stays, under its own id.
 *   <li>A rewritten column has its old value, and the value that the merge gave it. While it still
 *       has the latter, the former is right. Of a type that may be long it has only a fingerprint
 *       of the latter, or a large row would be stored three times.
 *   <li>An added column that differs from row to row has the value that the merge gave it, which
 *       tells whether a client has written another.
 *   <li>A NOT VALID check on a rewritten column and another has whether the row broke it then.
 *   <li>A foreign key may have its {@link ChildMarks}.
 *   <li>One boolean is true in the rows that the merge found, and NULL in those inserted since.
 * </ul>
 *
 * @param merged the change as clients see it
 * @param stored the table on the shards after it
 */
record KeptTable(TableChange.Altered merged, Table stored) {
  private static final String FOUND = Hidden.name("found");
  private static final Set<Type.Kind> LONG_KINDS =
      Set.of(
          Type.Kind.TEXT,
          Type.Kind.VARCHAR,
          Type.Kind.BYTEA,
          Type.Kind.JSON,
          Type.Kind.JSONB,
          Type.Kind.ARRAY);

  /** Returns a visible change with the hidden columns added to its result. */
  static TableChange.Altered keep(
      TableChange.Altered merged,
      List<ForeignKey> marked,
      LongSupplier ids,
      Environment now,
      long seed) {
    Table after = merged.after();
    Map<ColumnId, Expr> forward = merged.rows().valuesById();
    List<Column> hidden = new ArrayList<>();
    List<Expr> values = new ArrayList<>(merged.rows().values());
    for (Column old : writable(merged.before())) {
      Expr value = forward.get(old.id());
      if (value == null) {
        Expr preset =
            (old.defaultValue() == null || old.isCounted())
                ? null
                : Exprs.pin(
                    old.defaultValue(),
                    now,
                    seed + old.id().value(),
                    after.layout().keyReferences());
        hidden.add(hidden(old.id(), oldName(old), old.type(), preset));
        values.add(old.reference());
      } else if (undo(merged, old.id()).isEmpty()) {
        hidden.add(hidden(new ColumnId(ids.getAsLong()), oldName(old), old.type(), null));
        values.add(old.reference());
        boolean mayBeLong = LONG_KINDS.contains(value.type().kind());
        Expr mark = mayBeLong ? fingerprint(value) : value;
        hidden.add(
            hidden(
                new ColumnId(ids.getAsLong()),
                mayBeLong ? fingerprintName(old) : mergedName(old),
                mark.type(),
                null));
        values.add(mark);
      }
    }
    if (!hidden.isEmpty()) {
      hidden.add(hidden(new ColumnId(ids.getAsLong()), FOUND, Type.BOOLEAN, null));
      values.add(Exprs.TRUE);
    }
    for (Column added : added(merged)) {
      Expr value = Objects.requireNonNull(forward.get(added.id()));
      if (!Conversions.isConstant(value)) {
        hidden.add(
            hidden(
                new ColumnId(ids.getAsLong()),
                mergedName(added),
                added.type(),
                fixedDefault(added)));
        values.add(value);
      }
    }
    for (Check check : merged.before().checks()) {
      if (!check.isValid() && mixesValues(check, merged)) {
        hidden.add(hidden(new ColumnId(ids.getAsLong()), sparedName(check), Type.BOOLEAN, null));
        Expr breaks = same(Unpinned.settle(check.condition()), Exprs.FALSE);
        values.add(new Expr.OnError(breaks, Exprs.TRUE));
      }
    }
    for (ForeignKey key : merged.before().foreignKeys()) {
      for (int i = 0; marked.contains(key) && i < key.columns().size(); i++) {
        Expr value = Objects.requireNonNull(forward.get(key.columns().get(i)));
        hidden.add(
            hidden(
                new ColumnId(ids.getAsLong()), ChildMarks.namesOf(key).get(i), value.type(), null));
        values.add(value);
      }
    }
    Table stored = Hidden.extend(after, hidden);
    return new TableChange.Altered(
        merged.before(), stored, new RowMapping(merged.rows().from(), stored.layout(), values));
  }

  /** Returns an old column's value over its new one, if that is exact for every value. */
  static Optional<Expr> undo(TableChange.Altered merged, ColumnId column) {
    boolean wasGenerated = merged.before().findColumn(column).map(Column::generated).isPresent();
    return merged
        .after()
        .findColumn(column)
        .filter(next -> (next.generated() != null) == wasGenerated)
        .map(_ -> merged.rows().valuesById().get(column))
        .flatMap(value -> Conversions.undo(value, column))
        .map(KeptTable::straight)
        .map(KeptTable::exact);
  }

  /**
   * Skips the narrower integers at which the merge only stopped. A cast stays even if the merge
   * ended at the old type, since a revert that changed nothing would not be paired with its merge.
   */
  private static Expr straight(Expr back) {
    Expr direct = Detours.straight(back);
    return direct instanceof Expr.ColumnRef && !direct.equals(back)
        ? new Expr.ExactCast(direct.type(), direct, null)
        : direct;
  }

  /** An exact cast to a narrower integer is known to keep the stored bytes, so it needs no copy. */
  private static Expr exact(Expr back) {
    return back instanceof Expr.Cast cast
            && cast.type().isInteger()
            && !Casts.keepsBytes(cast.operand().type(), cast.type())
        ? new Expr.ExactCast(cast.type(), cast.operand(), null)
        : back;
  }

  /**
   * A cast takes an interval of 24 hours to the start of a day, and the merge made it of the end.
   */
  private static Expr withEndOfDay(Expr back) {
    if (back instanceof Expr.ExactCast cast
        && cast.type().kind() == Type.Kind.TIME
        && cast.operand().type().kind() == Type.Kind.INTERVAL) {
      Function<Type, Expr> end =
          type -> Exprs.constant(type, TextFormat.parse(type, "24:00:00", Zone.UTC));
      var isEnd = same(cast.operand(), end.apply(cast.operand().type()));
      return new Expr.Case(
          cast.type(), List.of(new Expr.When(isEnd, end.apply(cast.type()))), back);
    }
    // An array needs the revised cast. Only the catalog's leader plans a revert.
    return VersionGate.allows(7) ? EndOfDay.kept(back) : back;
  }

  /** Returns the old columns that the merge dropped or rewrote. */
  static List<Column> destroyed(TableChange.Altered merged) {
    return writable(merged.before()).stream()
        .filter(old -> !merged.before().isRowId(old.id()) && undo(merged, old.id()).isEmpty())
        .toList();
  }

  /**
   * Returns the change back to the old table.
   *
   * @param fills for fillable columns, the value where the old one is not known
   */
  TableChange.Altered revert(Map<ColumnId, Expr> fills) {
    Table before = merged.before();
    Map<ColumnId, Expr> intact = new HashMap<>();
    for (Column old : before.columns()) {
      undo(merged, old.id()).ifPresent(value -> intact.put(old.id(), value));
    }
    Map<ColumnId, Expr> back = new HashMap<>();
    for (Column old : writable(before)) {
      back.put(
          old.id(),
          undo(merged, old.id())
              .map(KeptTable::withEndOfDay)
              .orElseGet(() -> keptValue(old, fills.get(old.id()), intact)));
    }
    for (Column old : before.columns()) {
      Expr generated = old.generated();
      if (generated != null) {
        back.put(
            old.id(), undo(merged, old.id()).orElseGet(() -> Exprs.substitute(generated, back)));
      }
    }
    back.replaceAll((_, value) -> Unpinned.settle(InPlace.copiedIfItPads(value)));
    return new TableChange.Altered(
        stored, before, RowMapping.of(stored.layout(), before.layout(), back));
  }

  private Expr keptValue(Column old, @Nullable Expr fill, Map<ColumnId, Expr> intact) {
    Expr kept = stored.column(oldName(old)).reference();
    Expr found = stored.column(FOUND).reference();
    Expr forward = merged.rows().valuesById().get(old.id());
    if (forward == null) {
      return fill == null
          ? kept
          : new Expr.Case(old.type(), List.of(new Expr.When(found, kept)), fill);
    }
    Column present = merged.after().column(old.id());
    var unchanged = new Expr.When(new Expr.And(List.of(found, hasMergedValue(present))), kept);
    Expr solved =
        orElse(unchanged, ifRefilled(old, Preimages.of(forward, old, present, intact)), old, fill);
    return RowMapping.isSmall(solved)
        ? solved
        : orElse(unchanged, Preimages.unknown(old, present), old, fill);
  }

  /**
   * A value that the overlap would compute stays, since old code may have written it too. In a
   * column of another type it cannot stay, and counts as any other write.
   */
  private Expr ifRefilled(Column old, Expr otherwise) {
    Column present = merged.after().column(old.id());
    return refilled(present)
        .filter(_ -> present.type().equals(old.type()))
        .map(value -> new Expr.When(same(present.reference(), value), present.reference()))
        .<Expr>map(when -> new Expr.Case(old.type(), List.of(when), otherwise))
        .orElse(otherwise);
  }

  /** Returns what the overlap would give a column of the row as it is now. */
  private Optional<Expr> refilled(Column column) {
    return stored
        .overlapping()
        .fillOf(column.id())
        .map(
            value -> new Expr.OnError(Unpinned.settle(value), Exprs.constant(column.type(), null)));
  }

  private static Expr orElse(Expr.When unchanged, Expr preimage, Column old, @Nullable Expr fill) {
    Expr back =
        fill == null
            ? preimage
            : new Expr.OnError(
                old.notNull() ? new Expr.Coalesce(old.type(), List.of(preimage, fill)) : preimage,
                fill);
    return new Expr.Case(old.type(), List.of(unchanged), back);
  }

  /** Returns, for each added column, the condition that no client has written to it. */
  List<Reversal.Requirement> unwritten() {
    Map<ColumnId, Expr> forward = merged.rows().valuesById();
    return added(merged).stream()
        .map(added -> {
          Stream<Expr> untouched =
              stored
                  .findColumn(mergedName(added))
                  .map(first -> Stream.<Expr>of(first.reference()))
                  .orElseGet(() ->
                      Stream.concat(
                          Stream.of(Objects.requireNonNull(forward.get(added.id()))),
                          Stream.ofNullable(fixedDefault(added))));
          return new Reversal.Requirement(
              stored.id(),
              new Expr.Or(
                  Stream.concat(untouched, refilled(added).stream())
                      .distinct()
                      .map(value -> same(added.reference(), value))
                      .toList()),
              "column \"%s\" has a value that was written since the merge".formatted(added.name()));
        })
        .toList();
  }

  /**
   * Returns what later rows must meet for the old constraints, and no build or search would ask.
   */
  Stream<Reversal.Requirement> oldRules(Map<ColumnId, Expr> fills) {
    return Stream.concat(
        ChildMarks.unwritten(merged.before(), stored),
        merged.before().checks().stream()
            .filter(check -> !check.isValid())
            .flatMap(check -> onComputedValues(check, fills).stream()));
  }

  /** A check that is NOT VALID spares the values that come back, and not those that are made up. */
  private Optional<Reversal.Requirement> onComputedValues(Check check, Map<ColumnId, Expr> fills) {
    Set<ColumnId> read = readBy(check, merged.before());
    List<Column> lost = destroyed(merged).stream().filter(old -> read.contains(old.id())).toList();
    if (lost.isEmpty()) {
      return Optional.empty();
    }
    List<Expr> kept = new ArrayList<>(List.of(stored.column(FOUND).reference()));
    lost.forEach(
        old -> merged.after().findColumn(old.id()).map(this::hasMergedValue).ifPresent(kept::add));
    stored.findColumn(sparedName(check)).map(Column::reference).ifPresent(kept::add);
    Expr holds = Exprs.substitute(check.condition(), revert(fills).rows().valuesById());
    // A row with no way back is listed for that.
    Expr condition =
        new Expr.Case(
            Type.BOOLEAN,
            List.of(new Expr.When(new Expr.And(kept), Exprs.TRUE)),
            new Expr.OnError(Unpinned.settle(holds), Exprs.TRUE));
    return Optional.of(
        new Reversal.Requirement(stored.id(), condition, check.violation(merged.before().name())));
  }

  /** Returns the columns that a check reads, also through generated ones. */
  private static Set<ColumnId> readBy(Check check, Table table) {
    return Exprs.columns(check.condition()).stream()
        .flatMap(id ->
            Optional.ofNullable(table.column(id).generated())
                .map(generated -> Exprs.columns(generated).stream())
                .orElseGet(() -> Stream.of(id)))
        .collect(Collectors.toSet());
  }

  /** Returns whether a row can come back with an old value beside one that was written since. */
  private static boolean mixesValues(Check check, TableChange.Altered merged) {
    Set<ColumnId> read = readBy(check, merged.before());
    List<ColumnId> lost =
        destroyed(merged).stream().map(Column::id).filter(read::contains).toList();
    return lost.size() < read.size()
        && lost.stream().anyMatch(id -> merged.after().findColumn(id).isPresent());
  }

  private static String sparedName(Check check) {
    return Hidden.name("spared " + check.id());
  }

  /** Equality is not enough: '1 month' equals '30 days', and 1.0 equals 1.00. */
  static Expr same(Expr left, Expr right) {
    return new Expr.Call(Type.BOOLEAN, "anabranch_identical", List.of(left, right));
  }

  private static List<Column> writable(Table table) {
    return table.columns().stream().filter(column -> column.generated() == null).toList();
  }

  /** Returns the columns that clients can write now and could not before. */
  private static List<Column> added(TableChange.Altered merged) {
    return writable(merged.after()).stream()
        .filter(column -> !merged.after().isRowId(column.id()))
        .filter(column ->
            merged
                .before()
                .findColumn(column.id())
                .filter(old -> old.generated() == null)
                .isEmpty())
        .toList();
  }

  /** Returns what an insert that leaves the column out gives it, if that is always the same. */
  private static @Nullable Expr fixedDefault(Column column) {
    Expr value = StoredChanges.valueOnInsert(column);
    return Exprs.volatility(value) == Volatility.IMMUTABLE && Conversions.isConstant(value)
        ? value
        : null;
  }

  private static Column hidden(ColumnId id, String name, Type type, @Nullable Expr onInsert) {
    return new Column(id, name, type, false, onInsert, null, null);
  }

  private static String oldName(Column column) {
    return Hidden.name("old " + column.id().value());
  }

  private Expr hasMergedValue(Column present) {
    return stored
        .findColumn(fingerprintName(present))
        .map(mark -> same(fingerprint(present.reference()), mark.reference()))
        .orElseGet(() -> same(present.reference(), stored.column(mergedName(present)).reference()));
  }

  private static Expr fingerprint(Expr value) {
    return Typing.function("anabranch_fingerprint", List.of(value));
  }

  private static String fingerprintName(Column column) {
    return Hidden.name("fingerprint " + column.id().value());
  }

  private static String mergedName(Column column) {
    return Hidden.name("merged " + column.id().value());
  }
}
