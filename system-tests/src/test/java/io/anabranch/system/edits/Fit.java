package io.anabranch.system.edits;

import io.anabranch.base.Bytes;
import io.anabranch.base.SqlException;
import io.anabranch.model.change.RowMapping;
import io.anabranch.model.change.Translator;
import io.anabranch.model.expr.Evaluator;
import io.anabranch.model.row.EntryEncoder;
import io.anabranch.model.row.RowCodec;
import io.anabranch.model.schema.Table;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What becomes of production's rows in another schema, worked out one row at a time.
 *
 * @param shown the rows that can be converted, by id
 * @param misfits the rows that cannot, or that break a rule by themselves
 * @param collisions the groups of rows that share a unique value
 */
record Fit(Map<Long, Bytes> shown, Set<Long> misfits, List<Set<Long>> collisions) {
  static Fit of(List<Bytes> rows, RowMapping mapping, Table table) {
    Map<Long, Bytes> shown = new HashMap<>();
    Set<Long> misfits = new TreeSet<>();
    Map<List<Object>, Set<Long>> holders = new HashMap<>();
    for (Bytes source : rows) {
      long id = StoredRows.id(mapping.from(), source);
      try {
        Translator.Translated row = new Translator(mapping).translate(source);
        shown.put(id, row.row());
        uniqueValues(table, row.row())
            .forEach(value -> holders.computeIfAbsent(value, _ -> new TreeSet<>()).add(id));
        if (breaksARule(table, row.row())) {
          misfits.add(id);
        }
      } catch (SqlException _) {
        misfits.add(id);
      }
    }
    return new Fit(
        shown, misfits, holders.values().stream().filter(ids -> ids.size() > 1).toList());
  }

  /** Adds, as misfits, the rows that show on a branch and share a unique value with an own row. */
  Fit under(List<Bytes> ownRows, Predicate<Long> shows, Table table) {
    Set<List<Object>> taken =
        ownRows.stream().flatMap(row -> uniqueValues(table, row)).collect(Collectors.toSet());
    Set<Long> all = new TreeSet<>(misfits);
    shown.forEach((id, row) -> {
      // An index expression may fail on a row that is a misfit already.
      if (!all.contains(id)
          && shows.test(id)
          && uniqueValues(table, row).anyMatch(taken::contains)) {
        all.add(id);
      }
    });
    return new Fit(shown, all, collisions);
  }

  private static Stream<List<Object>> uniqueValues(Table table, Bytes row) {
    Bytes key = new RowCodec(table.layout()).key(row);
    return table.indexes().stream()
        .mapMulti((index, values) -> {
          var entry =
              new EntryEncoder(table.layout(), index.parts(), index.predicate()).encode(key, row);
          if (index.unique() && entry != null && !entry.hasNull()) {
            values.accept(
                List.of(
                    index.id(),
                    Bytes.wrap(Arrays.copyOf(entry.bytes().array(), entry.prefixLength()))));
          }
        });
  }

  boolean isPerfect() {
    return misfits.isEmpty() && collisions.isEmpty();
  }

  /**
   * Returns whether a list has every misfit, all but one row of each collision, and nothing else.
   */
  boolean isListedBy(Set<Long> listed) {
    return listed.containsAll(misfits)
        && collisions.stream()
            .allMatch(ids -> ids.stream().filter(id -> !listed.contains(id)).count() <= 1)
        && listed.stream()
            .allMatch(id ->
                misfits.contains(id) || collisions.stream().anyMatch(ids -> ids.contains(id)));
  }

  private static boolean breaksARule(Table table, Bytes row) {
    return table.columns().stream()
            .anyMatch(column ->
                column.notNull()
                    && Evaluator.compile(column.reference(), table.layout()).evaluate(row) == null)
        || table.checks().stream()
            .anyMatch(check ->
                Boolean.FALSE.equals(
                    Evaluator.compile(check.condition(), table.layout()).evaluate(row)));
  }
}
