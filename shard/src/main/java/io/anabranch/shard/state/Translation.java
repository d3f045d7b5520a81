package io.anabranch.shard.state;

import io.anabranch.base.Bytes;
import io.anabranch.base.SqlException;
import io.anabranch.model.change.Reversal;
import io.anabranch.model.change.SchemaChange;
import io.anabranch.model.change.TableChange;
import io.anabranch.model.change.TableChange.Altered;
import io.anabranch.model.change.Translator;
import io.anabranch.model.expr.Evaluator;
import io.anabranch.model.row.RowChange;
import io.anabranch.model.schema.Hidden;
import io.anabranch.model.schema.TableId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Carries changes of rows through a schema change. It is for one thread. */
public final class Translation {
  private final SchemaChange change;
  private final Map<TableId, Altered> altered = new HashMap<>();
  private final Set<TableId> dropped = new HashSet<>();
  private final Map<TableId, Translator> translators = new HashMap<>();
  private final Map<TableId, List<Consumer<Bytes>>> requirements = new HashMap<>();

  public Translation(SchemaChange change) {
    this.change = change;
    for (TableChange table : change.tables()) {
      switch (table) {
        case Altered alteration -> altered.put(alteration.before().id(), alteration);
        case TableChange.Dropped drop -> dropped.add(drop.before().id());
        case TableChange.Created _ -> {}
      }
    }
  }

  public SchemaChange change() {
    return change;
  }

  /** Returns how the table is altered, or null if it is dropped or untouched. */
  public @Nullable Altered alteration(TableId table) {
    return altered.get(table);
  }

  /** Returns whether the table is altered or dropped. */
  public boolean affects(TableId table) {
    return altered.containsKey(table) || dropped.contains(table);
  }

  /** Returns whether the table's rows are still found under the same table id and keys. */
  public boolean keepsKeys(TableId table) {
    Altered alteration = altered.get(table);
    return alteration == null
        ? !dropped.contains(table)
        : alteration.after().id().equals(table)
            && !Hidden.is(alteration.after())
            && Translator.keepsKey(alteration.rows());
  }

  /** Translates a row of an altered table, or throws the reason that it does not convert. */
  public Translator.Translated translate(Altered alteration, Bytes row) {
    if (change.reversal() != null) {
      requirements
          .computeIfAbsent(alteration.id(), _ -> requirementsOf(alteration))
          .forEach(check -> check.accept(row));
    }
    return translators
        .computeIfAbsent(alteration.before().id(), table -> new Translator(alteration.rows()))
        .translate(row);
  }

  private List<Consumer<Bytes>> requirementsOf(Altered alteration) {
    return Objects.requireNonNull(change.reversal()).requirementsOf(alteration.id()).stream()
        .<Consumer<Bytes>>map(required -> {
          Evaluator holds = Evaluator.compile(required.condition(), alteration.rows().from());
          return row -> {
            if (Boolean.FALSE.equals(holds.evaluate(row))) {
              throw new SqlException(Reversal.NEW_DATA, required.reason());
            }
          };
        })
        .toList();
  }

  /**
   * Returns what a change becomes: nothing if its table is dropped, and a delete and an insert if
   * the row's new key changes. Throws if the written row does not convert.
   */
  public List<RowChange> apply(RowChange change) {
    Altered alteration = altered.get(change.table());
    if (alteration == null) {
      return dropped.contains(change.table()) ? List.of() : List.of(change);
    }
    TableId table = alteration.after().id();
    Translator.Translated before =
        change.before() == null ? null : translateIfFits(alteration, change.before());
    Translator.Translated after =
        change.after() == null ? null : translate(alteration, change.after());
    Bytes source = change.source();
    if (before != null && after != null && before.key().equals(after.key())) {
      return List.of(new RowChange(table, after.key(), before.row(), after.row(), source));
    }
    if (source != null && before == null && after == null && keepsKeys(change.table())) {
      // The row that it deletes has left the key.
      return List.of(change);
    }
    var parts = new ArrayList<RowChange>(2);
    if (before != null) {
      parts.add(new RowChange(table, before.key(), before.row(), null, source));
    }
    if (after != null) {
      parts.add(
          new RowChange(table, after.key(), null, after.row(), before == null ? source : null));
    }
    return parts;
  }

  /** A row that does not convert is in no shadow, so there is nothing of it to remove. */
  private Translator.@Nullable Translated translateIfFits(Altered alteration, Bytes row) {
    try {
      return translate(alteration, row);
    } catch (SqlException e) {
      return null;
    }
  }
}
