package io.anabranch.importer;

import io.anabranch.base.SqlException;
import io.anabranch.importer.Item.Kind;
import io.anabranch.importer.Report.Finding;
import io.anabranch.model.schema.Schema;
import io.anabranch.query.bind.ViewDefinitions;
import io.anabranch.sql.edit.EditContext;
import io.anabranch.sql.edit.SchemaEditor;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The schema that production is to have. Each statement is tried on production's own editor, in
 * memory, so what would not load is known before anything is changed.
 */
final class Plan {
  private static final String OR_EXCLUDE = ", or leave it out with --exclude ";

  private final Map<String, SourceTable> tables = new LinkedHashMap<>();
  private final Map<String, Placement> placements;
  private final List<Item> items = new ArrayList<>();
  private final List<Finding> blockers = new ArrayList<>();
  private final List<Finding> leftOut = new ArrayList<>();
  private final EditContext context;
  private Schema rehearsed = Schema.EMPTY;

  /** A table that production has already stays where it is, unless the user chooses otherwise. */
  Plan(SourceSchema source, Choices choices, Map<String, Ledger.Entry> present, int shards) {
    context =
        new EditContext(new AtomicLong(1_000)::incrementAndGet, Instant.EPOCH, 0).onShards(shards);
    Map<String, Placement> fixed = new HashMap<>();
    for (SourceTable table : source.tables()) {
      if (choices.excludes(table.name())) {
        leftOut.add(new Finding("table " + table.name(), "it is excluded"));
      } else if (table.obstacle() != null) {
        block(table, table.obstacle());
      } else {
        tables.put(table.name(), table);
        Ledger.Entry entry = present.get(table.id());
        if (entry != null && entry.isCurrentFor(table)) {
          fixed.put(table.name(), entry.placement());
        }
        choices.placementOf(table).ifPresent(chosen -> fixed.put(table.name(), chosen));
      }
    }
    placements = Placer.place(tables(), fixed);
    Stream.concat(
            tables.values().stream().map(table -> table.item(placementOf(table.name()))),
            source.items().stream().filter(item -> !choices.excludes(item.name())))
        .collect(Collectors.groupingBy(Item::kind))
        .entrySet()
        .stream()
        .sorted(Map.Entry.comparingByKey())
        .forEach(kind -> rehearse(kind.getValue()));
    leftOut.addAll(source.absent());
  }

  /** Views and domains may need others of their kind, so those that fail are tried again. */
  private void rehearse(List<Item> ofOneKind) {
    Map<Item, SqlException> failed = new LinkedHashMap<>();
    for (Item item : ofOneKind) {
      if (item.table().isEmpty() || tables.containsKey(item.table())) {
        try {
          rehearsed =
              SchemaEditor.apply(rehearsed, item.create(), context, ViewDefinitions::bind)
                  .change()
                  .applyTo(rehearsed);
          items.add(item);
        } catch (SqlException e) {
          failed.put(item, e);
        }
      }
    }
    if (!failed.isEmpty() && failed.size() < ofOneKind.size()) {
      rehearse(List.copyOf(failed.keySet()));
    } else {
      failed.forEach(this::refuse);
    }
  }

  private void refuse(Item item, SqlException error) {
    if (item.kind() == Kind.TABLE) {
      block(
          Objects.requireNonNull(tables.remove(item.name())),
          error.getMessage() + ". Change that on the source");
    } else {
      String advice =
          error.getMessage().contains("shard")
              ? "Keep it with --placement single"
              : "Production goes without it, unless you change it on the source";
      leftOut.add(new Finding(item.id(), error.getMessage() + ". " + advice));
    }
  }

  void block(SourceTable table, String reason) {
    blockers.add(new Finding("table " + table.name(), reason + OR_EXCLUDE + table.name()));
  }

  void block(Item item, String reason) {
    blockers.add(new Finding(item.id(), reason));
  }

  List<SourceTable> tables() {
    return List.copyOf(tables.values());
  }

  SourceTable table(String name) {
    return Objects.requireNonNull(tables.get(name));
  }

  Placement placementOf(String table) {
    return Objects.requireNonNull(placements.get(table));
  }

  /** Returns what loads, in an order in which it does. */
  List<Item> items() {
    return List.copyOf(items);
  }

  /** Returns what production must lose, in an order in which it can. */
  List<Ledger.Entry> outdated(Map<String, Ledger.Entry> present) {
    Set<String> current = new HashSet<>();
    for (Item item : items) {
      Ledger.Entry entry = present.get(item.id());
      if (entry != null
          && item.kind() != Kind.FOREIGN_KEY
          && (item.kind() == Kind.TABLE
              ? entry.isCurrentFor(table(item.name()))
                  && entry.placement().equals(placementOf(item.name()))
              : entry.signature().equals(item.signature()))) {
        current.add(item.id());
      }
    }
    List<Ledger.Entry> changed =
        present.values().stream().filter(entry -> !current.contains(entry.id())).toList();
    Set<String> lostTables =
        changed.stream()
            .filter(entry -> entry.kind() == Kind.TABLE)
            .map(Ledger.Entry::table)
            .collect(Collectors.toSet());
    boolean mayBreakViews =
        changed.stream()
            .anyMatch(
                entry -> entry.kind() == Kind.VIEW || entry.kind().compareTo(Kind.TABLE) <= 0);
    return present.values().stream()
        .filter(entry ->
            !current.contains(entry.id())
                || lostTables.contains(entry.table())
                || (mayBreakViews && entry.kind() == Kind.VIEW))
        .sorted(Comparator.comparing(Ledger.Entry::kind).reversed())
        .toList();
  }

  Report report() {
    return new Report(
        tables.keySet().stream()
            .map(name ->
                placementOf(name).isSingle()
                    ? new Report.Table(name, "single", null)
                    : new Report.Table(name, "sharded", placementOf(name).shardKey()))
            .toList(),
        List.copyOf(blockers),
        List.copyOf(leftOut));
  }
}
