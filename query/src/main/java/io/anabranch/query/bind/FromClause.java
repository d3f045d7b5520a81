package io.anabranch.query.bind;

import com.google.common.collect.Sets;
import com.google.common.collect.Streams;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Exprs;
import io.anabranch.model.expr.Typing;
import io.anabranch.model.schema.Column;
import io.anabranch.model.schema.ColumnId;
import io.anabranch.model.schema.Table;
import io.anabranch.model.type.Type;
import io.anabranch.query.access.ShardConditions;
import io.anabranch.query.algebra.Node;
import io.anabranch.query.algebra.StoredRow;
import io.anabranch.query.algebra.Variables;
import io.anabranch.query.run.JoinKind;
import io.anabranch.query.run.ParameterSlots;
import io.anabranch.query.run.RowSource;
import io.anabranch.sql.bind.Binder;
import io.anabranch.sql.print.ViewSource;
import io.anabranch.sql.syntax.Query;
import io.anabranch.sql.syntax.RelationName;
import io.anabranch.sql.syntax.Term;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Binds FROM and WHERE, of a query or of a write, and knows which table rows each row is made from.
 */
public final class FromClause {
  /** An item of FROM, once it is bound. */
  record Item(Node node, List<Names.Range> ranges, List<Names.Attribute> visible) {}

  private final Names names;
  private final Binding binding;
  private final ParameterSlots slots;
  private final Map<String, StoredRow> tables = new LinkedHashMap<>();

  /**
   * The items that FOR UPDATE is refused for: subqueries, catalogs, and what an outer join may
   * leave NULL.
   */
  private final Set<String> unlockable = new HashSet<>();

  /** The variables that decide which rows are joined. */
  private final Set<Expr.Parameter> joinedBy = new HashSet<>();

  private final IdentityHashMap<Query.Source, Item> bound = new IdentityHashMap<>(1);

  private final Node joined;
  private List<Expr> conditions = List.of();
  private int items;

  /** Binds the items, and adds their columns to the names. */
  public FromClause(Query.@Nullable Source source, Names names) {
    this.names = names;
    this.binding = names.binding();
    this.slots = binding.slots();
    if (source == null) {
      joined =
          new Node.Source("Result", List.of(), List.of(), _ -> RowSource.of(List.of(List.of())));
    } else {
      Item all = item(source, names);
      names.add(all.ranges(), all.visible());
      joined = all.node();
    }
  }

  /**
   * Binds the table that a statement writes, which no WITH query can hide, and the items beside it.
   */
  public FromClause(Table target, String alias, Query.@Nullable Source others, Names names) {
    this.names = names;
    this.binding = names.binding();
    this.slots = binding.slots();
    if (!binding.database().pendingValues(target).isEmpty()) {
      throw SqlException.unsupported("writing a table after DDL on it in the same transaction");
    }
    List<Item> all =
        others == null
            ? List.of(stored(target, alias))
            : List.of(stored(target, alias), item(others, names));
    all.forEach(item -> names.add(item.ranges(), item.visible()));
    joined =
        all.stream()
            .map(Item::node)
            .reduce((left, right) -> new Node.Join(JoinKind.INNER, left, right, List.of()))
            .orElseThrow();
  }

  public void where(@Nullable Term where) {
    conditions =
        where == null ? List.of() : Exprs.conjuncts(names.binder().condition(where, "WHERE"));
  }

  public List<Expr> conditions() {
    return conditions;
  }

  public Node rows() {
    return joined.filtered(conditions);
  }

  boolean hasEffectForEachRow() {
    return conditions.stream().anyMatch(this::hasEffectForEachRow);
  }

  private boolean hasEffectForEachRow(Expr condition) {
    return slots.hasEffect(condition)
        && slots.isVolatile(condition)
        && !slots.isPortable(condition, joined.columns());
  }

  /** Returns the rows, with a step before the conditions that have an effect for each. */
  Node rowsThrough(UnaryOperator<Node> step) {
    return step.apply(
            joined.filtered(
                conditions.stream().filter(each -> !hasEffectForEachRow(each)).toList()))
        .filtered(conditions.stream().filter(this::hasEffectForEachRow).toList());
  }

  public StoredRow table(String alias) {
    return Objects.requireNonNull(tables.get(alias));
  }

  /**
   * Returns whether it is one table, whose shards can test the conditions and compute these values.
   */
  public boolean isForShards(List<Expr> values) {
    return joined instanceof Node.Scan scan
        && ShardConditions.among(conditions, scan, slots).size() == conditions.size()
        && values.stream().allMatch(value -> slots.isPortable(value, scan.columns()));
  }

  /** Returns the rows of one table, which its shards lock as they find them. */
  Node lockedByShards(Node.Locking locking) {
    return ((Node.Scan) joined).with(locking).filtered(conditions);
  }

  /** Returns the tables that FOR UPDATE OF these names locks, or with none, FOR UPDATE. */
  List<StoredRow> lockable(List<String> aliases) {
    for (String alias : aliases) {
      if (names.ranges().stream().noneMatch(range -> range.alias().equals(alias))) {
        throw new SqlException(
            SqlState.UNDEFINED_TABLE,
            "relation \"" + alias + "\" in FOR UPDATE clause not found in FROM clause");
      }
    }
    if (aliases.isEmpty()
        ? !unlockable.isEmpty()
        : !Collections.disjoint(unlockable, aliases) || !tables.keySet().containsAll(aliases)) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "FOR UPDATE of anything but a table, or of the nullable side of an outer join, is not supported",
          null,
          "Name the tables to lock: FOR UPDATE OF t.");
    }
    List<StoredRow> rows =
        tables.keySet().stream()
            .filter(alias -> aliases.isEmpty() || aliases.contains(alias))
            .map(this::table)
            .toList();
    if (rows.stream().anyMatch(row -> binding.isWritten(row.table()))) {
      throw SqlException.unsupported("FOR UPDATE of a table that a WITH query writes");
    }
    return rows;
  }

  /** Locks table rows for each row of an input that has all this clause's columns. */
  public Node lock(Node input, List<StoredRow> rows, Node.Locking locking) {
    Set<Expr.Parameter> locked =
        rows.stream()
            .flatMap(row -> row.variables().stream())
            .collect(Collectors.toCollection(LinkedHashSet::new));
    Set<Expr.Parameter> fixed = Sets.union(joinedBy, slots.readsUnseen(conditions));
    return new Node.Lock(
        input,
        rows,
        locking,
        conditions.stream()
            .filter(condition ->
                Exprs.walk(condition)
                    .anyMatch(part ->
                        part instanceof Expr.Parameter variable && locked.contains(variable)))
            .toList(),
        locked.stream().filter(fixed::contains).toList());
  }

  private static Names.Range range(StoredRow row, String alias, int item) {
    Binder.checkCancelled();
    Table table = row.table();
    Map<ColumnId, Integer> numbers = table.numbers();
    List<Names.Attribute> attributes =
        Streams.zip(
                table.columns().stream(),
                row.variables().stream(),
                (column, variable) ->
                    new Names.Attribute(
                        new ResultColumn(
                            column.name(),
                            column.type(),
                            new ResultColumn.Origin(
                                table.id(), column.id(), numbers.getOrDefault(column.id(), 0)),
                            new ResultColumn.Place(List.of(item), column.id())),
                        variable,
                        !numbers.containsKey(column.id())))
            .toList();
    return new Names.Range(alias, Names.withOldNames(attributes, table), row.key());
  }

  Item bound(Query.Source source) {
    return Objects.requireNonNull(bound.get(source));
  }

  /** Binds an item. The given names are those that a lateral one sees. */
  private Item item(Query.Source source, Names lateral) {
    Item item = bind(source, lateral);
    bound.put(source, item);
    return item;
  }

  private Item bind(Query.Source source, Names lateral) {
    return switch (source) {
      case Query.Join join -> join(join, lateral);
      case Query.FromTable table -> named(table.name(), table.alias());
      case Query.FromValues values ->
          item(new SetFunctions(names).values(values.rows()), "*VALUES*", false);
      case Query.FromFunction function -> function(function, lateral);
      case Query.FromQuery query -> {
        if (!(query.query().from() instanceof Query.FromValues)) {
          unlockable.add(query.alias());
        }
        BoundQuery rows =
            QueryBinder.bind(query.query(), (query.lateral() ? lateral : names).inner(), List.of())
                .renamed(query.columnAliases(), binding.positions());
        yield item(new BoundQuery(rows.columns(), tied(rows.node())), query.alias(), false);
      }
    };
  }

  /**
   * A query that draws does so for each row that it mentions, even in a result that nobody reads.
   */
  private Node tied(Node query) {
    Variables variables = binding.variables();
    return variables.free(query).isEmpty() || !variables.isVolatile(query)
        ? query
        : new Node.Lateral(query, List.copyOf(variables.free(query)));
  }

  /** The alias of a function with one column stands for that column too. */
  private Item function(Query.FromFunction function, Names lateral) {
    Item item = item(new SetFunctions(lateral).bind(function), function.alias(), false);

    return item.visible().size() > 1
        ? item
        : new Item(
            item.node(),
            List.of(new Names.Range(function.alias(), item.visible(), List.of(), true)),
            item.visible());
  }

  private Item named(RelationName name, String alias) {
    Database database = binding.database();
    return names
        .mention(name)
        .map(query -> item(query, alias, false))
        .or(() ->
            database
                .catalog(name)
                .map(catalog -> {
                  binding.noteCatalog();
                  unlockable.add(alias);
                  return item(
                      catalog.bound("Catalog " + name.name(), List.of(), slots), alias, true);
                }))
        .or(() -> database.newTable(name).map(created -> created(created, alias)))
        .or(() -> database.view(name).map(view -> view(view, alias)))
        .orElseGet(() -> withPendingValues(database.table(name), alias));
  }

  private Item withPendingValues(Table table, String alias) {
    Item stored = stored(table, alias);
    Map<String, Term> pending = binding.database().pendingValues(table);
    if (pending.isEmpty()) {
      return stored;
    }
    Binder binder = new Names(binding).add(stored.ranges(), stored.visible()).binder();
    var rows = new Extension(stored.node(), slots);
    List<Expr.Parameter> variables = new ArrayList<>(stored.node().columns());
    for (Column column : table.columns()) {
      Term value = pending.get(column.name());
      if (value != null) {
        variables.set(table.position(column.id()), rows.variableFor(binder.assign(value, column)));
      }
    }
    Names.Range range = range(new StoredRow(table, variables), alias, items - 1);
    return new Item(rows.node(), List.of(range), range.attributes());
  }

  /** Under a star a view's columns are known by their ids, as a table's are. */
  private Item view(ViewSource view, String alias) {
    unlockable.add(alias);
    Node rows = binding.view(view.query()).node();
    Names.Range range = range(new StoredRow(view.shape(), rows.columns()), alias, items++);
    return new Item(rows, List.of(range), range.attributes());
  }

  private Item created(Database.NewTable created, String alias) {
    Table table = created.table();
    Item item =
        item(created.rows().bound("New table " + table.name(), List.of(), slots), alias, false);
    List<Expr.Parameter> key = new StoredRow(table, item.node().columns()).key();
    return new Item(
        item.node(), List.of(new Names.Range(alias, item.visible(), key)), item.visible());
  }

  private Item stored(Table table, String alias) {
    binding.noteSource();
    var row = StoredRow.of(table, slots);
    tables.put(alias, row);
    Names.Range range = range(row, alias, items++);
    return new Item(
        new Node.Scan(
            row,
            row.variables(),
            List.of(),
            binding.isWritten(table) ? Node.Plain.AHEAD : Node.Plain.WHEN_NEEDED),
        List.of(range),
        range.attributes());
  }

  private Item item(BoundQuery query, String alias, boolean isCatalog) {
    List<Names.Attribute> attributes = new ArrayList<>();
    List<Expr.Parameter> variables = query.node().columns();
    for (int i = 0; i < variables.size(); i++) {
      ResultColumn column = query.columns().get(i);
      attributes.add(
          new Names.Attribute(
              column.placedAt(i).within(items),
              variables.get(i),
              isCatalog && column.name().equals("tableoid")));
    }
    items++;
    List<Expr> key =
        attributes.stream()
            .filter(each -> isCatalog && each.name().equals("oid"))
            .map(Names.Attribute::value)
            .toList();
    return new Item(query.node(), List.of(new Names.Range(alias, attributes, key)), attributes);
  }

  private Item join(Query.Join join, Names lateral) {
    Item left = item(join.left(), lateral);
    Item right = item(join.right(), lateral.inner().add(left.ranges(), left.visible()));
    List<Names.Range> ranges = Node.concat(left.ranges(), right.ranges());
    List<Names.Attribute> visible = new ArrayList<>(Node.concat(left.visible(), right.visible()));
    List<Expr> on = new ArrayList<>();
    for (String name : sharedNames(join, left, right)) {
      Binder.checkCancelled();
      Names.Attribute first = usingColumn(left, name, "left");
      Names.Attribute second = usingColumn(right, name, "right");
      if (!visible.remove(second)) {
        throw new SqlException(
            SqlState.DUPLICATE_COLUMN,
            "column name \"" + name + "\" appears more than once in USING clause");
      }
      if (join.natural()) {
        binding.note(new NaturalMatch(join, first.column(), second.column()));
      }
      visible.remove(first);
      visible.add(on.size(), merged(join.side(), first, second));
      on.add(Typing.compare(Expr.Comparison.EQUAL, first.value(), second.value()));
    }
    if (join.on() != null) {
      on.addAll(
          Exprs.conjuncts(
              names.inner().add(ranges, visible).binder().condition(join.on(), "JOIN/ON")));
    }
    joinedBy.addAll(slots.reads(on));
    joinedBy.addAll(binding.variables().free(right.node()));
    if (join.side().keepsRight() && binding.variables().dependsOn(right.node(), left.node())) {
      throw new SqlException(
          SqlState.INVALID_COLUMN_REFERENCE,
          "the combining JOIN type must be INNER or LEFT for a LATERAL reference");
    }
    if (join.side().keepsRight()) {
      left.ranges().forEach(range -> unlockable.add(range.alias()));
    }
    if (join.side().keepsLeft()) {
      right.ranges().forEach(range -> unlockable.add(range.alias()));
    }
    Node node =
        switch (join.side()) {
          case INNER -> new Node.Join(JoinKind.INNER, left.node(), right.node(), on);
          case LEFT -> new Node.Join(JoinKind.LEFT, left.node(), right.node(), on);
          case RIGHT -> new Node.Join(JoinKind.LEFT, right.node(), left.node(), on);
          case FULL -> new Node.Join(JoinKind.FULL, left.node(), right.node(), on);
        };
    return new Item(node, ranges, visible);
  }

  static List<String> sharedNames(Query.Join join, Item left, Item right) {
    if (!join.natural()) {
      return join.using();
    }
    Set<String> others =
        right.visible().stream()
            .filter(each -> !each.hidden())
            .map(Names.Attribute::name)
            .collect(Collectors.toSet());
    return left.visible().stream()
        .filter(each -> !each.hidden())
        .map(Names.Attribute::name)
        .filter(others::contains)
        .toList();
  }

  static Names.Attribute usingColumn(Item item, String name, String side) {
    List<Names.Attribute> found =
        item.visible().stream().filter(each -> !each.hidden() && each.name().equals(name)).toList();
    if (found.isEmpty()) {
      found =
          item.visible().stream()
              .filter(each -> each.isOldName() && each.name().equals(name))
              .toList();
    }
    if (found.size() == 1) {
      return found.getFirst();
    }
    throw found.isEmpty()
        ? new SqlException(
            SqlState.UNDEFINED_COLUMN,
            "column \"%s\" specified in USING clause does not exist in %s table"
                .formatted(name, side))
        : new SqlException(
            SqlState.AMBIGUOUS_COLUMN,
            "common column name \"%s\" appears more than once in %s table".formatted(name, side));
  }

  /**
   * Returns the one column that a pair of USING becomes. An inner join prefers the one that needs
   * no cast.
   */
  private static Names.Attribute merged(
      Query.JoinSide side, Names.Attribute left, Names.Attribute right) {
    Type type = Typing.commonType(List.of(left.value(), right.value()), "JOIN/USING");
    Expr first = Typing.assign(left.value(), type, left.name());
    Expr second = Typing.assign(right.value(), type, right.name());
    Expr value =
        switch (side) {
          case INNER ->
              !first.equals(left.value()) && second.equals(right.value()) ? second : first;
          case LEFT -> first;
          case RIGHT -> second;
          case FULL -> new Expr.Coalesce(type, List.of(first, second));
        };
    return new Names.Attribute(
        value.equals(left.value())
            ? left.column()
            : new ResultColumn(left.name(), type, null, left.column().place()),
        value);
  }
}
