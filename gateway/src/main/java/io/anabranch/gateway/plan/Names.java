package io.anabranch.gateway.plan;

import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.gateway.exec.ResultColumn;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.schema.Table;
import io.anabranch.sql.bind.Binder;
import io.anabranch.sql.bind.Scope;
import io.anabranch.sql.syntax.RelationName;
import io.anabranch.sql.syntax.Term;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The columns and WITH queries that one level of a statement can name. */
final class Names implements Scope {
  /** A column in reach, and how it is read. */
  record Attribute(ResultColumn column, Expr value) {}

  /**
   * The columns of one FROM item. Those of EXCLUDED, and the second of a USING pair, need their
   * qualifier.
   */
  record Range(String alias, List<Attribute> attributes, Set<String> qualifiedOnly) {}

  final Planning planning;

  /** The ranges whose columns were named since this was last cleared. */
  final BitSet rangesRead = new BitSet();

  /** The condition of this level, while its one subquery in FROM is being planned. */
  @Nullable OuterCondition offered;

  private final @Nullable Names outer;
  private final Set<Expr> rowIds = new HashSet<>();
  private final List<Range> ranges = new ArrayList<>();
  private final Map<String, CommonQuery> common = new HashMap<>();
  private final Map<Term, Expr> boundTerms = new HashMap<>();
  private final Set<Term> toBindOnce = new HashSet<>();
  private final List<Attribute> ownMentions = new ArrayList<>();
  private final Map<Expr, Expr> catalogKeys = new HashMap<>();
  private boolean correlated;
  private boolean onShards;
  private boolean limited;
  private boolean inExists;
  private int outerMentions;

  Names(Planning planning) {
    this(planning, null);
  }

  private Names(Planning planning, @Nullable Names outer) {
    this.planning = planning;
    this.outer = outer;
  }

  Names inner() {
    return new Names(planning, this);
  }

  /** Binds a clause that is evaluated before the terms which {@link #supply} was given. */
  void withoutSupplied(Runnable binding) {
    Map<Term, Expr> supplied = Map.copyOf(boundTerms);
    Set<Term> unbound = Set.copyOf(toBindOnce);
    boundTerms.clear();
    toBindOnce.clear();
    binding.run();
    toBindOnce.addAll(unbound);
    boundTerms.putAll(supplied);
  }

  Binder binder() {
    return planning.binder(this);
  }

  /** Returns whether this level depends on the row at hand of an outer one. */
  boolean isCorrelated() {
    return correlated;
  }

  /** Returns whether one run of the statement may run this level more than once. */
  boolean mayRunAgain() {
    return correlated || (outer != null && outer.mayRunAgain());
  }

  /** Notes that this level may stop before it has read all the rows of the levels within it. */
  void noteLimit() {
    limited = true;
  }

  void noteExists() {
    inExists = true;
  }

  boolean isInExists() {
    return inExists;
  }

  /** Notes that the last range is a system catalog, whose OID, if it has one, is its key. */
  void noteCatalog() {
    List<Attribute> attributes = ranges.getLast().attributes();
    for (Attribute key : attributes) {
      if (key.column().name().equals("oid")) {
        attributes.forEach(attribute -> catalogKeys.put(attribute.value(), key.value()));
      }
    }
  }

  /** Returns the key of the system catalog that this is a column of. */
  Optional<Expr> catalogKey(Expr column) {
    return Optional.ofNullable(catalogKeys.get(column));
  }

  /** Returns whether its reader may want only its first rows. */
  boolean isUnderLimit() {
    return inExists || (outer != null && (outer.limited || outer.isUnderLimit()));
  }

  /** Returns how many mentions of outer columns have been bound so far. */
  int outerMentions() {
    return outerMentions;
  }

  /** Returns how many mentions of this level's columns have been bound so far. */
  int ownMentions() {
    return ownMentions.size();
  }

  /** Returns the columns of this level that were mentioned after so many mentions. */
  List<Attribute> mentionsAfter(int count) {
    return List.copyOf(ownMentions.subList(count, ownMentions.size()));
  }

  void forgetMentionsAfter(int count) {
    ownMentions.subList(count, ownMentions.size()).clear();
  }

  @Nullable OuterCondition outerCondition() {
    return outer == null ? null : outer.offered;
  }

  boolean isOutermost() {
    return outer == null;
  }

  List<Range> ranges() {
    return ranges;
  }

  void add(Range range) {
    if (!range.alias().isEmpty()
        && ranges.stream().anyMatch(other -> other.alias().equals(range.alias()))) {
      throw SqlException.unsupported("naming table \"" + range.alias() + "\" twice in FROM");
    }
    ranges.add(range);
  }

  /**
   * Returns whether this level's rows exist only on shards, where the gateway's own terms cannot
   * read them.
   */
  boolean isOnShards() {
    return onShards;
  }

  /** Adds values that only the shards can compute. */
  void addOnShards(Range range) {
    onShards = true;
    add(range);
  }

  void add(Table table, String alias) {
    table.rowId().ifPresent(column -> rowIds.add(column.reference()));
    addOnShards(
        new Range(
            alias,
            table.columns().stream()
                .map(column ->
                    new Attribute(
                        new ResultColumn(
                            column.name(),
                            column.type(),
                            new ResultColumn.Origin(
                                table.id(), column.id(), table.number(column.id())),
                            null,
                            new ResultColumn.Place(List.of(), column.id())),
                        column.reference()))
                .toList(),
            Set.of()));
  }

  /** Adds columns that are read from new registers, and returns those. */
  List<Expr.Parameter> add(String alias, List<ResultColumn> columns, Set<String> qualifiedOnly) {
    List<Expr.Parameter> registers =
        columns.stream()
            .map(column ->
                planning.slots.holding(
                    column.catalogType(), planning.slots.register(column.type())))
            .toList();
    add(
        new Range(
            alias,
            IntStream.range(0, columns.size())
                .mapToObj(i ->
                    new Attribute(
                        columns.get(i).placedAt(i).within(ranges.size()), registers.get(i)))
                .toList(),
            qualifiedOnly));
    return registers;
  }

  void define(String name, CommonQuery query) {
    if (common.putIfAbsent(name, query) != null) {
      throw new SqlException(
          SqlState.DUPLICATE_ALIAS, "WITH query name \"" + name + "\" specified more than once");
    }
  }

  Optional<CommonQuery> common(RelationName name) {
    CommonQuery own = name.schema() == null ? common.get(name.name()) : null;
    if (own != null || outer == null) {
      return Optional.ofNullable(own);
    }
    Optional<CommonQuery> found = outer.common(name);
    correlated |= found.filter(CommonQuery::isCorrelated).isPresent();
    return found;
  }

  /** Makes a term, such as a window function, stand for a value that an earlier stage supplies. */
  void supply(Term term, Expr value) {
    boundTerms.put(term, value);
  }

  /** Makes every mention of a term stand for what its first mention is bound to. */
  void bindOnce(Term term) {
    toBindOnce.add(term);
  }

  /** Returns the columns that {@code *} or {@code t.*} stands for. */
  List<Attribute> expand(Term.Star star) {
    List<Range> chosen =
        ranges.stream()
            .filter(range ->
                star.qualifier() == null
                    ? !range.alias().isEmpty()
                    : range.alias().equals(star.qualifier()))
            .toList();
    if (chosen.isEmpty()) {
      throw star.qualifier() == null
          ? new SqlException(
              SqlState.SYNTAX_ERROR, "SELECT * with no tables specified is not valid")
          : missingTable(star.qualifier());
    }
    if (star.qualifier() == null
        && chosen.stream().anyMatch(range -> !range.qualifiedOnly().isEmpty())) {
      throw SqlException.unsupported("* over a join with USING");
    }
    return chosen.stream()
        .flatMap(range -> range.attributes().stream())
        .filter(attribute -> !rowIds.contains(attribute.value()))
        .toList();
  }

  /** Finds a column of this level alone. */
  Optional<Attribute> find(Term.Name name) {
    Attribute found = null;
    for (int i = 0; i < ranges.size(); i++) {
      Range range = ranges.get(i);
      if (name.qualifier() == null
          ? range.qualifiedOnly().contains(name.name())
          : !range.alias().equals(name.qualifier())) {
        continue;
      }
      for (Attribute attribute : range.attributes()) {
        if (attribute.column().name().equals(name.name())) {
          if (found != null) {
            throw new SqlException(
                SqlState.AMBIGUOUS_COLUMN, "column reference \"" + name.name() + "\" is ambiguous");
          }
          found = attribute;
          rangesRead.set(i);
        }
      }
    }
    return Optional.ofNullable(found);
  }

  @Override
  public Expr column(Term.Name name) {
    Optional<Attribute> own = find(name);
    if (own.isPresent()) {
      ownMentions.add(own.get());
      return own.get().value();
    }
    if (name.qualifier() != null
        && ranges.stream().anyMatch(range -> range.alias().equals(name.qualifier()))) {
      throw Scope.undefined(name);
    }
    if (outer == null) {
      throw name.qualifier() == null ? Scope.undefined(name) : missingTable(name.qualifier());
    }
    correlated = true;
    outerMentions++;
    Expr value = outer.column(name);
    if (outer.onShards && outer.find(name).isPresent()) {
      throw SqlException.unsupported("a subquery that reads a column of the outer table");
    }
    return value;
  }

  @Override
  public @Nullable Expr intercept(Term term, Binder binder) {
    if (!toBindOnce.isEmpty() && toBindOnce.remove(term)) {
      supply(term, binder().bind(term));
    }
    Expr supplied = boundTerms.isEmpty() ? null : boundTerms.get(term);
    return supplied != null ? supplied : new GatewayTerms(this, binder).bind(term);
  }

  private static SqlException missingTable(String alias) {
    return new SqlException(
        SqlState.UNDEFINED_TABLE, "missing FROM-clause entry for table \"" + alias + "\"");
  }
}
