package io.anabranch.catalog.history;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.LinkedHashMultiset;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import io.anabranch.api.Diff;
import io.anabranch.base.Bytes;
import io.anabranch.catalog.state.Seed;
import io.anabranch.model.change.SchemaChange;
import io.anabranch.model.change.TableChange;
import io.anabranch.model.change.Translator;
import io.anabranch.model.change.UnprovenKeys;
import io.anabranch.model.row.EntryEncoder;
import io.anabranch.model.row.RowChange;
import io.anabranch.model.row.RowText;
import io.anabranch.model.schema.Column;
import io.anabranch.model.schema.ColumnId;
import io.anabranch.model.schema.Hidden;
import io.anabranch.model.schema.Index;
import io.anabranch.model.schema.Reference;
import io.anabranch.model.schema.Schema;
import io.anabranch.model.schema.Table;
import io.anabranch.model.schema.TableId;
import io.anabranch.protocol.Counter;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.protocol.HistoryRequests.Cargo;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Seed rows, and the schema that they are in. */
public final class Seeds {
  private final List<Seed> all;
  private final Schema schema;
  private final Map<TableId, SeedTable> tables = new HashMap<>();

  public Seeds(List<Seed> all, Schema schema) {
    this.all = all;
    this.schema = schema;
  }

  public List<Seed> all() {
    return all;
  }

  Schema schema() {
    return schema;
  }

  SeedTable tableOf(Seed seed) {
    return tables.computeIfAbsent(seed.table(), id -> new SeedTable(schema.table(id)));
  }

  Seeds only(Predicate<Seed> wanted) {
    return new Seeds(all.stream().filter(wanted).toList(), schema);
  }

  int rowCount() {
    return all.stream().mapToInt(seed -> seed.rows().size()).sum();
  }

  /**
   * Returns them as a change leaves them, like any rows of their tables. It throws if one cannot be
   * converted.
   */
  public Seeds across(SchemaChange change) {
    Map<TableId, Translator> translators = new HashMap<>();
    List<Seed> next = new ArrayList<>();
    for (Seed seed : all) {
      switch (change.find(seed.table()).orElse(null)) {
        case TableChange.Altered altered -> {
          Translator translator =
              translators.computeIfAbsent(seed.table(), _ -> new Translator(altered.rows()));
          next.add(
              new Seed(
                  altered.after().id(),
                  seed.rows().stream().map(row -> translator.translate(row).row()).toList(),
                  across(seed.kept(), altered),
                  across(seed.redrawn(), altered),
                  seed.revision(),
                  seed.merged()));
        }
        case TableChange.Dropped _ -> {}
        case null, default -> next.add(seed);
      }
    }
    return new Seeds(next, change.applyTo(schema));
  }

  /** A table that both sides have created takes production's ids. */
  private static Set<ColumnId> across(Set<ColumnId> columns, TableChange.Altered change) {
    boolean sameIds = change.before().id().equals(change.after().id());
    return columns.stream()
        .flatMap(id ->
            (sameIds
                    ? change.after().findColumn(id)
                    : change.after().findColumn(change.before().column(id).name()))
                .stream())
        .map(Column::id)
        .collect(Collectors.toSet());
  }

  public List<Diff.Change> statements() {
    return all.stream()
        .flatMap(seed -> seed.rows().stream().map(row -> tableOf(seed).statement(seed, row)))
        .toList();
  }

  /** Returns the highest value that they keep of each counter, as production would count it. */
  public Map<Counter, Long> highestKept() {
    Map<Counter, Long> highest = new HashMap<>();
    for (Seed seed : all) {
      for (Column column : tableOf(seed).counted(seed.kept())) {
        Counter counter = Counter.ofCounted(DatabaseId.PRODUCTION, column, schema);
        tableOf(seed)
            .numbers(seed, column)
            .max()
            .ifPresent(value -> highest.merge(counter, value, Math::max));
      }
    }
    return highest;
  }

  /** Returns them with production's values in place of the stand-ins, rising in their order. */
  public Seeds redrawn(HistoryCargo.Serials serials) {
    Multiset<Column> needed = LinkedHashMultiset.create();
    all.forEach(seed ->
        tableOf(seed)
            .counted(seed.redrawn())
            .forEach(column -> needed.add(column, seed.rows().size())));
    Map<Column, Iterator<Long>> values =
        Maps.toMap(
            needed.elementSet(),
            column -> serials.draw(column, Long.MIN_VALUE, needed.count(column)).iterator());
    List<Seed> next = new ArrayList<>();
    for (Seed seed : all) {
      List<Bytes> rows = new ArrayList<>(seed.rows());
      for (Column column : tableOf(seed).counted(seed.redrawn())) {
        rows.replaceAll(row ->
            tableOf(seed).with(row, column, Objects.requireNonNull(values.get(column)).next()));
      }
      next.add(seed.with(rows));
    }
    return new Seeds(next, schema);
  }

  /** Returns each shard's rows, as inserts. */
  public List<List<RowChange>> byShard(int shards) {
    List<List<RowChange>> rows =
        Stream.<List<RowChange>>generate(ArrayList::new).limit(shards).toList();
    for (Seed seed : all) {
      SeedTable table = tableOf(seed);
      seed.rows().forEach(row -> rows.get(table.shardOf(row, shards)).add(table.insertOf(row)));
    }
    return rows;
  }

  /**
   * Returns, for each shard, the values that they offer to the foreign keys which a change must
   * prove. They are in the schema that it leaves.
   *
   * @param standIns whether those count, as they do on the branch alone
   */
  List<Map<Long, Set<Bytes>>> parents(SchemaChange change, boolean standIns, int shards) {
    List<Map<Long, Set<Bytes>>> offered =
        Stream.<Map<Long, Set<Bytes>>>generate(HashMap::new).limit(shards).toList();
    for (Reference reference : UnprovenKeys.of(schema, change)) {
      List<Column> columns = reference.parentColumns();
      var encoder =
          new EntryEncoder(reference.parent().layout(), Index.Part.ascending(columns), null);
      for (Seed seed : only(each -> each.table().equals(reference.parent().id())).all) {
        if (standIns || columns.stream().noneMatch(column -> SeedTable.standsIn(seed, column))) {
          for (Bytes row : seed.rows()) {
            EntryEncoder.Entry value = Objects.requireNonNull(encoder.encode(Bytes.EMPTY, row));
            if (!value.hasNull()) {
              offered
                  .get(tableOf(seed).shardOf(row, shards))
                  .computeIfAbsent(reference.key().id(), _ -> new HashSet<>())
                  .add(value.bytes());
            }
          }
        }
      }
    }
    return offered;
  }

  /** Returns how many rows they have in each table, by its name. */
  public Map<String, Long> rowsByTable() {
    return all.stream()
        .collect(
            Collectors.groupingBy(
                seed -> schema.table(seed.table()).name(),
                Collectors.summingLong(seed -> seed.rows().size())));
  }

  /** Adds what a revert deletes to its cargo, and what it must find in the tables that it drops. */
  public void takeBack(List<Cargo> cargoes, SchemaChange revert, ToolRows dropped) {
    List<List<RowChange>> leaving =
        only(seed -> !(revert.find(seed.table()).orElse(null) instanceof TableChange.Dropped))
            .byShard(cargoes.size());
    for (int shard = 0; shard < cargoes.size(); shard++) {
      Cargo cargo = cargoes.get(shard);
      leaving
          .get(shard)
          .forEach(row -> cargo.delete(row.table(), Objects.requireNonNull(row.after())));
      for (ToolRows.Held held : dropped.all()) {
        cargo.seen().put(held.table().id(), held.digests().get(shard));
      }
    }
  }

  /**
   * Describes a row of some tables that is not one of these as it was inserted, if there is any.
   */
  public Optional<String> strangerIn(ToolRows production) {
    HashMultimap<TableId, Bytes> sown = HashMultimap.create();
    all.forEach(seed -> sown.putAll(seed.table(), seed.rows()));
    for (ToolRows.Held held : production.all()) {
      Table table = Hidden.strip(held.table());
      Optional<String> found =
          held.rows() == null
              ? Optional.of("many rows that came later")
              : held.visibleRows().stream()
                  .filter(row -> !sown.containsEntry(table.id(), row))
                  .findFirst()
                  .map(row ->
                      "the row " + RowText.key(table, row) + ", which came or was changed later");
      if (found.isPresent()) {
        return found.map(
            rows -> "the merge added table " + table.name() + ", and it holds " + rows);
      }
    }
    return Optional.empty();
  }
}
