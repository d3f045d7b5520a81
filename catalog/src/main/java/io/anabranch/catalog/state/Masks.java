package io.anabranch.catalog.state;

import io.anabranch.catalog.state.MaskPolicy.Mask;
import io.anabranch.model.change.Fallibility;
import io.anabranch.model.change.Masking;
import io.anabranch.model.change.RowMapping;
import io.anabranch.model.change.SchemaChange;
import io.anabranch.model.change.TableChange;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Exprs;
import io.anabranch.model.expr.MaskCalls;
import io.anabranch.model.schema.Column;
import io.anabranch.model.schema.ColumnId;
import io.anabranch.model.schema.ForeignKey;
import io.anabranch.model.schema.Index;
import io.anabranch.model.schema.MaskKind;
import io.anabranch.model.schema.Schema;
import io.anabranch.model.schema.Table;
import io.anabranch.model.schema.TableId;
import io.anabranch.model.schema.TablePurpose;
import io.anabranch.model.type.Type;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Says which columns are masked, in any version of production's schema.
 *
 * @param policy null until the first mask is set
 * @param histories the unusual names of migration tools' tables, whose new columns stay clear
 */
public record Masks(@Nullable MaskPolicy policy, Set<String> histories) {
  public static final Masks NONE = new Masks(null, Set.of());

  public boolean areInUse() {
    return policy != null;
  }

  /** Returns a column's mask. A generated one has that of its first masked input. */
  public Optional<Mask> of(Table table, Column column) {
    if (policy == null || table.isRowId(column.id())) {
      return Optional.empty();
    }
    Optional<Column> input = hiddenInputs(table, column).findFirst();
    if (input.isPresent()) {
      return of(table, input.get());
    }
    Mask known = policy.columns().get(column.id());
    var unreviewed =
        new Mask(MaskKind.defaultFor(column.type()), false, known != null && known.wasShown());
    if (known != null) {
      // A merge may have changed the column since.
      boolean fits =
          known.kind().suits(column.type()) && !(known.kind() == MaskKind.NULL && column.notNull());
      return Optional.of(fits ? known : unreviewed);
    }
    return !policy.earlier().contains(column.id())
            && column.generated() == null
            && mayHoldText(column.type().scalar())
            && !isTools(table)
        ? Optional.of(unreviewed)
        : Optional.empty();
  }

  /** Returns whether a table is a migration tool's, by its name. */
  public boolean isTools(Table table) {
    return TablePurpose.of(table) != TablePurpose.DATA || histories.contains(table.name());
  }

  private static boolean mayHoldText(Type type) {
    return type.isText()
        || type.isJson()
        || type.kind() == Type.Kind.BYTEA
        || type.kind() == Type.Kind.INET;
  }

  public boolean hides(Table table, Column column) {
    return of(table, column).filter(Mask::hides).isPresent();
  }

  public List<Column> hiddenIn(Table table) {
    return table.columns().stream().filter(column -> hides(table, column)).toList();
  }

  /** Returns the hidden columns of a branch's base, and those that its edits compute from them. */
  public Set<ColumnId> hiddenAfter(Schema base, SchemaChange edits) {
    Set<ColumnId> ids = new HashSet<>();
    base.tables().forEach(table -> hiddenIn(table).forEach(column -> ids.add(column.id())));
    for (TableChange table : edits.tables()) {
      if (table instanceof TableChange.Altered(Table before, _, RowMapping rows)) {
        rows.valuesById()
            .forEach((id, value) -> {
              if (hiddenAmong(before, Exprs.columns(value).stream()).findAny().isPresent()) {
                ids.add(id);
              }
            });
      }
    }
    return ids;
  }

  /** Returns those of the hidden columns that no open branch shows clear, or has copies of. */
  public List<Column> sealedIn(Table table) {
    return table.columns().stream().filter(column -> isSealed(table, column)).toList();
  }

  private boolean isSealed(Table table, Column column) {
    return of(table, column).filter(mask -> mask.hides() && !mask.wasShown()).isPresent();
  }

  /** Rows are found and placed by their real keys, so those cannot be shown masked. */
  public boolean withholds(Table table) {
    return table.keyColumns().stream().anyMatch(column -> hides(table, column));
  }

  /** Returns what a branch sees of a version of production's schema. */
  public Masking over(Schema schema) {
    Map<TableId, Map<ColumnId, Expr>> values = new HashMap<>();
    Set<TableId> withheld = new HashSet<>();
    for (Table table : schema.tables()) {
      if (withholds(table)) {
        withheld.add(table.id());
      } else if (!hiddenIn(table).isEmpty()) {
        values.put(table.id(), standIns(table));
      }
    }
    return new Masking(values, withheld);
  }

  /** Returns what stands for each masked column of a table, over its real row. */
  public Map<ColumnId, Expr> standIns(Table table) {
    Map<ColumnId, Expr> values = new HashMap<>();
    hiddenIn(table).forEach(column -> values.put(column.id(), standIn(table, column)));
    return values;
  }

  private Expr standIn(Table table, Column column) {
    Expr generated = column.generated();
    if (generated == null || hiddenInputs(table, column).findAny().isEmpty()) {
      return MaskCalls.of(
          of(table, column).orElseThrow().kind(),
          Objects.requireNonNull(policy).key(),
          column.reference());
    }
    Map<ColumnId, Expr> inputs = new HashMap<>();
    hiddenInputs(table, column).forEach(input -> inputs.put(input.id(), standIn(table, input)));
    Expr value = Exprs.substitute(generated, inputs);
    return Fallibility.canFail(value)
        ? new Expr.OnError(value, Exprs.constant(column.type(), null))
        : value;
  }

  /** Returns the policy after a change of production: what comes from a masked value is masked. */
  @Nullable MaskPolicy after(SchemaChange change) {
    if (policy == null) {
      return null;
    }
    Map<ColumnId, Mask> heirs = new HashMap<>();
    for (TableChange table : change.tables()) {
      switch (table) {
        case TableChange.Created(Table after) ->
            parentsKinds(after, after.foreignKeys().stream())
                .forEach((id, kind) -> heirs.put(id, new Mask(kind, false, false)));
        case TableChange.Altered altered -> heirs.putAll(heirsIn(altered));
        case TableChange.Dropped _ -> {}
      }
    }
    heirs.keySet().removeIf(id -> recorded(id).filter(Mask::reviewed).isPresent());
    return heirs.isEmpty() ? policy : policy.with(heirs);
  }

  private Map<ColumnId, Mask> heirsIn(TableChange.Altered change) {
    Table before = change.before();
    Map<ColumnId, MaskKind> kinds = new HashMap<>();
    change
        .rows()
        .valuesById()
        .forEach((id, value) -> {
          Column column = change.after().column(id);
          if (column.generated() == null
              && recorded(id).isEmpty()
              && hiddenAmong(before, Exprs.columns(value).stream()).findAny().isPresent()) {
            kinds.put(id, MaskKind.defaultFor(column.type()));
          }
        });
    kinds.putAll(parentsKinds(change.after(), newKeys(change)));
    Map<ColumnId, Mask> heirs = new HashMap<>();
    kinds.forEach((id, kind) -> {
      boolean shown = before.findColumn(id).filter(old -> !isSealed(before, old)).isPresent();
      heirs.put(id, new Mask(kind, false, shown));
    });
    return heirs;
  }

  /** A foreign key's columns hold its parent's values, and join it only under the same mask. */
  private Map<ColumnId, MaskKind> parentsKinds(Table table, Stream<ForeignKey> keys) {
    Map<ColumnId, MaskKind> kinds = new HashMap<>();
    keys.forEach(key -> {
      for (int i = 0; i < key.columns().size(); i++) {
        ColumnId child = key.columns().get(i);
        recorded(key.referenced().get(i))
            .filter(_ -> table.column(child).generated() == null)
            .ifPresent(mask -> kinds.put(child, mask.kind()));
      }
    });
    return kinds;
  }

  /** Returns the mask that hides a column, unless it has only the default of new ones. */
  private Optional<Mask> recorded(ColumnId column) {
    return Optional.ofNullable(policy).map(all -> all.columns().get(column)).filter(Mask::hides);
  }

  /** Names the tables whose rows branches will no longer show after a change of production. */
  public List<String> withheldBy(SchemaChange change) {
    var next = new Masks(after(change), histories);
    return change.tables().stream()
        .flatMap(table ->
            switch (table) {
              case TableChange.Created(Table after) -> Stream.of(after);
              case TableChange.Altered(Table before, Table after, _) ->
                  withholds(before) ? Stream.<Table>empty() : Stream.of(after);
              case TableChange.Dropped _ -> Stream.<Table>empty();
            })
        .filter(next::withholds)
        .map(Table::name)
        .toList();
  }

  /** Names the masked columns on whose values the outcome of a change depends. */
  public List<String> readBy(SchemaChange change, Schema production) {
    List<String> names = new ArrayList<>();
    for (TableChange table : change.tables()) {
      if (policy != null && table instanceof TableChange.Altered altered) {
        hiddenAmong(altered.before(), judged(altered))
            .forEach(column -> names.add(altered.before().name() + "." + column.name()));
        newKeys(altered)
            .forEach(key ->
                production
                    .findTable(key.parent())
                    .ifPresent(parent ->
                        hiddenAmong(parent, key.referenced().stream())
                            .forEach(column -> names.add(parent.name() + "." + column.name()))));
      }
    }
    return names.stream().distinct().toList();
  }

  /** Returns the old columns that a change computes with, or holds to a new rule. */
  private static Stream<ColumnId> judged(TableChange.Altered change) {
    Table before = change.before();
    Table after = change.after();
    Map<ColumnId, Expr> values = change.rows().valuesById();
    Stream<ColumnId> ruled =
        Stream.of(
                after.columns().stream()
                    .filter(column ->
                        !Exprs.storedColumn(Objects.requireNonNull(values.get(column.id())))
                                .equals(Optional.of(column.id()))
                            || (column.notNull() && !before.column(column.id()).notNull()))
                    .map(Column::id),
                after.validChecks().stream()
                    .filter(check -> !before.validChecks().contains(check))
                    .flatMap(check -> Exprs.columns(check.condition()).stream()),
                after.indexes().stream()
                    .filter(index -> !before.indexes().contains(index))
                    .map(Index::expressions)
                    .flatMap(List::stream)
                    .flatMap(expr -> Exprs.columns(expr).stream()),
                newKeys(change).flatMap(key -> key.columns().stream()),
                change.rows().keepsKey()
                    ? Stream.<ColumnId>empty()
                    : after.primaryKey().columns().stream())
            .flatMap(columns -> columns);
    return ruled.flatMap(id -> Exprs.columns(Objects.requireNonNull(values.get(id))).stream());
  }

  private static Stream<ForeignKey> newKeys(TableChange.Altered change) {
    return change.after().foreignKeys().stream()
        .filter(key -> !change.before().foreignKeys().contains(key));
  }

  private Stream<Column> hiddenInputs(Table table, Column column) {
    return hiddenAmong(
        table,
        Stream.ofNullable(column.generated()).flatMap(value -> Exprs.columns(value).stream()));
  }

  private Stream<Column> hiddenAmong(Table table, Stream<ColumnId> ids) {
    return ids.flatMap(id -> table.findColumn(id).stream()).filter(column -> hides(table, column));
  }
}
