package io.anabranch.shard.query;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Sets;
import com.google.common.collect.Streams;
import com.google.common.util.concurrent.Runnables;
import io.anabranch.base.Bytes;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.model.expr.CostlyExpressions;
import io.anabranch.model.expr.Evaluator;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Frame;
import io.anabranch.model.expr.Steps;
import io.anabranch.model.row.EntryEncoder;
import io.anabranch.model.row.KeyCodec;
import io.anabranch.model.row.KeyRange;
import io.anabranch.model.row.RowCodec;
import io.anabranch.model.row.RowLimits;
import io.anabranch.model.row.RowView;
import io.anabranch.model.row.Sharding;
import io.anabranch.model.schema.Check;
import io.anabranch.model.schema.Column;
import io.anabranch.model.schema.ColumnId;
import io.anabranch.model.schema.Hidden;
import io.anabranch.model.schema.Index;
import io.anabranch.model.schema.IndexId;
import io.anabranch.model.schema.Layout;
import io.anabranch.model.schema.Table;
import io.anabranch.shard.keys.Links;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What a table demands of a row, compiled. It is for one thread. */
public final class TableRules {
  /** A row's value in a unique index. */
  public record UniqueValue(IndexId index, Bytes value) {
    /** Returns the range of the index's entries that have this value. */
    public KeyRange entries() {
      return KeyCodec.startingWith(value);
    }
  }

  /** No value's form in a key is more than so many times as long as its stored form. */
  private static final int KEY_BYTES_PER_BYTE = 16;

  private record Condition(Check rule, Evaluator holds) {}

  /**
   * An index's encoders. They differ for one from before 0.3.0, which has no bound on its work and
   * must give stored rows their entries for ever. New rows are tried with the bound.
   */
  private record Encoder(Index index, EntryEncoder entries, EntryEncoder bounded) {}

  private final Table table;
  private final Links links;
  private final Layout layout;
  private final RowCodec codec;
  private final Steps steps;
  private final int nanosPerStep;

  /** These are left out of the count, since the row's write counts its entries. */
  private long stepsOfFinding;

  private final List<Encoder> slow;
  private final Frame frame;
  private final RowView view;
  private final int visibleFields;
  private final int keyParts;
  private final int shardKeyField;
  private final @Nullable HiddenFields hidden;
  private final @Nullable ComputedFields generated;
  private final Map<List<ColumnId>, Optional<ComputedFields>> refills = new HashMap<>();
  private final List<Condition> checks = new ArrayList<>();
  private final List<Encoder> encoders = new ArrayList<>();
  private final List<Encoder> uniques;
  private final List<Encoder> fallible;

  /** Looks at the work so far on the row that is being completed, and may throw. */
  private Runnable watch = Runnables.doNothing();

  /** Makes rules that know nothing of foreign keys, for rows that no statement is writing. */
  public TableRules(Table table) {
    this(table, Links.NONE);
  }

  TableRules(Table table, Links links) {
    this(table, links, null);
  }

  private TableRules(Table table, Links links, @Nullable Steps counter) {
    this.steps = counter != null ? counter : Steps.boundedForEachRow(() -> watch.run(), _ -> {});
    this.table = table;
    this.links = links;
    this.layout = table.layout();
    this.codec = new RowCodec(layout);
    this.view = new RowView(layout);
    this.frame = new Frame(layout).counting(steps);
    this.hidden = Hidden.hasColumns(table) ? new HiddenFields(table) : null;
    this.shardKeyField = field(table.shardKey());
    this.visibleFields = Hidden.strip(table).columns().size();
    this.keyParts =
        table.indexes().stream().mapToInt(index -> index.parts().size() + layout.key().size()).sum()
            + layout.key().size();
    var expressions = new HashMap<ColumnId, Expr>();
    for (Column column : table.columns()) {
      if (column.generated() != null) {
        expressions.put(column.id(), column.generated());
      }
    }
    this.generated = expressions.isEmpty() ? null : new ComputedFields(layout, expressions);
    // PostgreSQL tries checks in the order of their names.
    table.checks().stream()
        .sorted(Comparator.comparing(Check::name))
        .forEach(check ->
            checks.add(new Condition(check, Evaluator.compile(check.condition(), layout))));
    table.indexes().forEach(index -> encoders.add(compile(index)));
    this.slow =
        encoders.stream()
            .filter(each -> expressionsOf(each.index()).anyMatch(CostlyExpressions::mayBeSlow))
            .toList();
    this.nanosPerStep =
        CostlyExpressions.nanosPerStep(
            Streams.concat(
                    expressions.values().stream(),
                    table.checks().stream().map(Check::condition),
                    slow.stream().flatMap(each -> expressionsOf(each.index())))
                .toList());
    this.uniques = encoders.stream().filter(encoder -> encoder.index().unique()).toList();
    this.fallible = encoders.stream().filter(encoder -> hasExpressions(encoder.index())).toList();
  }

  private Encoder compile(Index index) {
    var bounded = new EntryEncoder(layout, index.parts(), index.predicate()).counting(steps);
    return EntryEncoder.isBounded(index.parts()) || !hasExpressions(index)
        ? new Encoder(index, bounded, bounded)
        : new Encoder(index, new EntryEncoder(layout, index.parts(), index.predicate()), bounded);
  }

  private static Stream<Expr> expressionsOf(Index index) {
    return Stream.concat(
        index.parts().stream().map(Index.Part::value), Stream.ofNullable(index.predicate()));
  }

  /** Returns a copy for another thread. */
  public TableRules countingBy(Steps counter) {
    return new TableRules(table, links, counter);
  }

  /** Returns about how long all its expressions have taken so far, by their count of steps. */
  public long countedNanos() {
    return (steps.total() - stepsOfFinding) * nanosPerStep;
  }

  /** Returns likewise what a commit will spend on the expressions of a row's index entries. */
  public long nanosOfEntries(Bytes key, @Nullable Bytes row) {
    long earlier = countedNanos();
    for (int i = 0; row != null && i < slow.size(); i++) {
      var _ = entryIfAny(slow.get(i).bounded(), key, row);
      watch.run();
    }
    return countedNanos() - earlier;
  }

  public Table table() {
    return table;
  }

  public Links links() {
    return links;
  }

  public Layout layout() {
    return layout;
  }

  public RowCodec codec() {
    return codec;
  }

  public int field(ColumnId column) {
    return table.columns().stream().map(Column::id).toList().indexOf(column);
  }

  /** Returns a row in which some columns were updated, with what the overlap computes from them. */
  public Bytes refill(Bytes row, List<ColumnId> updated) {
    try {
      return refills
          .computeIfAbsent(
              updated, _ -> Optional.ofNullable(ComputedFields.ofOverlap(table, updated)))
          .map(fields -> fields.applyTo(frame.row(row)))
          .orElse(row);
    } finally {
      letGo();
    }
  }

  /** Returns a new row with its generated columns computed, or throws the rule that it breaks. */
  public Bytes complete(Bytes given) {
    return complete(given, null);
  }

  /**
   * Does the same for a row that replaces another, which may be past a limit if it does not grow.
   */
  public Bytes complete(Bytes given, @Nullable Bytes replaced) {
    try {
      Bytes row = hidden == null ? given : hidden.addTo(given);
      Bytes completed = generated == null ? row : generated.applyTo(frame.row(row));
      requireSize(completed, replaced);
      check(completed, true);
      requireSizeOfKeys(completed, replaced);
      return completed;
    } finally {
      letGo();
    }
  }

  /** Does the same, and now and then reports the steps so far to a watcher, which may throw. */
  public Bytes complete(Bytes given, @Nullable Bytes replaced, LongConsumer watcher) {
    return watched(watcher, () -> complete(given, replaced));
  }

  /** Returns whether a row's index entries can take far more work than its length. */
  public boolean hasSlowIndex() {
    return !slow.isEmpty();
  }

  /** Computes a stored row's slow entries, under such a watcher, so that they are at hand. */
  public long findEntries(Bytes row, LongConsumer watcher) {
    long earlier = steps.total();
    try {
      return watched(watcher, () -> nanosOfEntries(Bytes.EMPTY, row));
    } finally {
      stepsOfFinding += steps.total() - earlier;
    }
  }

  private <T> T watched(LongConsumer watcher, Supplier<T> work) {
    long earlier = steps.total();
    watch = () -> watcher.accept(Math.max(steps.total() - earlier, steps.effort()));
    try {
      return work.get();
    } finally {
      watch = Runnables.doNothing();
    }
  }

  private void requireSize(Bytes row, @Nullable Bytes replaced) {
    if (row.length() > RowLimits.STORED_BYTES) {
      int bytes = view.wrap(row).lengthOfFirst(visibleFields);
      if (replaced == null || bytes > view.wrap(replaced).lengthOfFirst(visibleFields)) {
        RowLimits.require(bytes, RowLimits.STORED_BYTES);
      }
    }
  }

  private void requireSizeOfKeys(Bytes row, @Nullable Bytes replaced) {
    if (fallible.isEmpty() && hasShortKeys(row)) {
      return;
    }
    long most = RowLimits.KEYS_BYTES;
    if (keysBytes(row, most) > most) {
      most = replaced == null ? most : keysBytes(replaced, Long.MAX_VALUE);
      if (keysBytes(row, most) > most) {
        throw new SqlException(
            SqlState.PROGRAM_LIMIT_EXCEEDED,
            "the key and the index entries of a row of \"%s\" take more than %d MB"
                .formatted(table.name(), RowLimits.KEYS_BYTES >> 20),
            null,
            "Index a hash or a prefix of the long value.");
      }
    }
  }

  /** Returns whether a row is too short for the entries of its plain columns to reach any limit. */
  private boolean hasShortKeys(Bytes row) {
    return (long) row.length() * keyParts * KEY_BYTES_PER_BYTE < RowLimits.ENTRY_BYTES;
  }

  /** Adds up a row's key and entries, and stops once they are past a size. */
  private long keysBytes(Bytes row, long most) {
    Bytes key = key(row);
    long bytes = key.length();
    for (int i = 0; i < encoders.size() && bytes <= most; i++) {
      EntryEncoder.Entry entry = entryIfAny(encoders.get(i).entries(), key, row);
      bytes += entry == null ? 0 : entry.bytes().length();
    }
    return bytes;
  }

  /** A shard caches the rules of thousands of tables, so they must not hold on to rows. */
  private void letGo() {
    view.release();
    frame.view().release();
  }

  public Bytes key(Bytes row) {
    return codec.key(row);
  }

  /**
   * Throws if a row from before the schema breaks a rule other than uniqueness or a check that is
   * NOT VALID.
   */
  public void validate(Bytes row) {
    try {
      check(row, false);
    } finally {
      letGo();
    }
  }

  private void check(Bytes row, boolean isNew) {
    List<Column> columns = table.columns();
    view.wrap(row);
    for (int field = 0; field < columns.size(); field++) {
      if (columns.get(field).notNull() && view.isNull(field)) {
        throw Violations.notNull(this, columns.get(field), row);
      }
    }
    for (Condition check : checks) {
      if ((isNew || check.rule().isValid())
          && Boolean.FALSE.equals(check.holds().evaluate(frame.row(row)))) {
        throw Violations.check(this, check.rule(), row);
      }
      watch.run();
    }
    List<Encoder> tried = hasShortKeys(row) ? fallible : encoders;
    Bytes key = tried.isEmpty() ? Bytes.EMPTY : key(row);
    for (Encoder encoder : tried) {
      encoder.bounded().encode(key, row);
      watch.run();
    }
  }

  /** Returns the row's values in the unique indexes. A value with a NULL is like no other. */
  public List<UniqueValue> uniqueValues(@Nullable Bytes row) {
    if (row == null || uniques.isEmpty()) {
      return List.of();
    }
    var values = new ArrayList<UniqueValue>(uniques.size());
    for (Encoder encoder : uniques) {
      EntryEncoder.Entry entry = entryIfAny(encoder.entries(), Bytes.EMPTY, row);
      if (entry != null && !entry.hasNull()) {
        values.add(new UniqueValue(encoder.index().id(), entry.bytes()));
      }
    }
    return values;
  }

  /** Returns whether a row has a unique value, and computes none of its others. */
  public boolean has(@Nullable Bytes row, UniqueValue value) {
    EntryEncoder.Entry entry =
        row == null ? null : entryIfAny(encoder(value.index()).entries(), Bytes.EMPTY, row);
    return entry != null && !entry.hasNull() && entry.bytes().equals(value.value());
  }

  /**
   * Returns the values that a write gives up or takes.
   *
   * @param fed whether the feed may change the row under its lock, so that those it keeps count too
   */
  public Set<UniqueValue> valuesToLock(@Nullable Bytes before, @Nullable Bytes after, boolean fed) {
    Set<UniqueValue> had = ImmutableSet.copyOf(uniqueValues(before));
    Set<UniqueValue> has = ImmutableSet.copyOf(uniqueValues(after));
    return fed ? Sets.union(had, has) : Sets.symmetricDifference(had, has);
  }

  /** Returns whether two rows' unique values differ in an index of whole columns and all rows. */
  public boolean differInKeys(List<UniqueValue> one, List<UniqueValue> other) {
    return !one.equals(other) && !plain(one).equals(plain(other));
  }

  private List<UniqueValue> plain(List<UniqueValue> values) {
    return values.stream().filter(value -> !hasExpressions(index(value.index()))).toList();
  }

  /** Returns the row's entry in an index, or null if the index leaves it out. */
  public @Nullable Bytes entry(IndexId index, Bytes key, Bytes row) {
    EntryEncoder.Entry entry = entryIfAny(encoder(index).entries(), key, row);
    return entry == null ? null : entry.bytes();
  }

  /** Returns where a scan of an index gives the row, also if that is one of its misfits. */
  public @Nullable Bytes placeIn(IndexId index, Bytes key, Bytes row) {
    Bytes entry = entry(index, key, row);
    return entry != null ? entry : encoder(index).entries().placeOfMisfit(key, row);
  }

  public int shardOf(Bytes row, int shardCount) {
    return Sharding.shardOf(
        table.columns().get(shardKeyField).type(),
        codec.get(row, shardKeyField),
        table.shardsUsed(shardCount));
  }

  Index index(IndexId id) {
    return encoder(id).index();
  }

  private Encoder encoder(IndexId id) {
    for (Encoder encoder : encoders) {
      if (encoder.index().id().equals(id)) {
        return encoder;
      }
    }
    throw new NoSuchElementException(table.name() + " has no index " + id);
  }

  /** A branch may show a misfit whose index expression fails. It has no entry, but can be fixed. */
  private static EntryEncoder.@Nullable Entry entryIfAny(
      EntryEncoder encoder, Bytes key, Bytes row) {
    try {
      return encoder.encode(key, row);
    } catch (SqlException e) {
      return null;
    }
  }

  private static boolean hasExpressions(Index index) {
    return index.predicate() != null
        || index.parts().stream().anyMatch(part -> !(part.value() instanceof Expr.ColumnRef));
  }
}
