package io.anabranch.query.bind;

import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.schema.Overlap;
import io.anabranch.model.schema.Table;
import io.anabranch.query.run.ParameterSlots;
import io.anabranch.sql.bind.Binder;
import io.anabranch.sql.bind.Scope;
import io.anabranch.sql.syntax.Query;
import io.anabranch.sql.syntax.RelationName;
import io.anabranch.sql.syntax.Term;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The columns and WITH queries that one level of a statement can name. */
public final class Names implements Scope {
  /** A column in reach, and how it is read. A hidden one is found only by its name, and last. */
  record Attribute(ResultColumn column, Expr value, boolean hidden) {
    Attribute(ResultColumn column, Expr value) {
      this(column, value, false);
    }

    String name() {
      return column.name();
    }

    /** The other hidden columns have no number. */
    boolean isOldName() {
      return hidden && column.origin() != null && column.origin().number() > 0;
    }
  }

  /**
   * The columns of one FROM item.
   *
   * @param key columns that the others depend on, or none
   * @param scalar whether its row is one plain value, as that of a function with one column is
   */
  record Range(String alias, List<Attribute> attributes, List<? extends Expr> key, boolean scalar) {
    Range(String alias, List<Attribute> attributes, List<? extends Expr> key) {
      this(alias, attributes, key, false);
    }
  }

  private final Binding binding;
  private final @Nullable Names outer;
  private final List<Range> ranges = new ArrayList<>();
  private final List<Attribute> unqualified = new ArrayList<>();
  private final Map<String, Supplier<BoundQuery>> common = new HashMap<>();
  private boolean limited;

  public Names(Binding binding) {
    this(binding, null);
  }

  private Names(Binding binding, @Nullable Names outer) {
    this.binding = binding;
    this.outer = outer;
  }

  public Names inner() {
    return new Names(binding, this);
  }

  public Binding binding() {
    return binding;
  }

  public Binder binder() {
    return binding.binder(this);
  }

  ParameterSlots slots() {
    return binding.slots();
  }

  /** Notes that this level may stop before it has read all the rows of the levels within it. */
  void noteLimit() {
    limited = true;
  }

  /** Returns whether its reader may want only its first rows. */
  boolean isUnderLimit() {
    return outer != null && (outer.limited || outer.isUnderLimit());
  }

  boolean isOutermost() {
    return outer == null;
  }

  List<Range> ranges() {
    return ranges;
  }

  /** Adds FROM items, and those of their columns that need no qualifier. */
  Names add(List<Range> more, List<Attribute> visible) {
    for (Range range : more) {
      if (!range.alias().equals(Query.UNNAMED) && range(range.alias()).isPresent()) {
        throw new SqlException(
            SqlState.DUPLICATE_ALIAS,
            "table name \"" + range.alias() + "\" specified more than once");
      }
      ranges.add(range);
    }
    unqualified.addAll(visible);
    return this;
  }

  /** Adds a row of a table's columns, and returns their variables. */
  public List<Expr.Parameter> addRow(String alias, List<ResultColumn> columns, Table table) {
    List<Expr.Parameter> variables = slots().registers(ResultColumn.types(columns));
    List<Attribute> attributes =
        withOldNames(
            IntStream.range(0, columns.size())
                .mapToObj(i -> new Attribute(columns.get(i).placedAt(i), variables.get(i)))
                .toList(),
            table);
    add(List.of(new Range(alias, attributes, List.of())), attributes);
    return variables;
  }

  /** Returns a table's columns, and then a hidden one for each old name of its overlap. */
  static List<Attribute> withOldNames(List<Attribute> columns, Table table) {
    if (table.overlap() == null) {
      return columns;
    }
    List<Attribute> all = new ArrayList<>(columns);
    for (Overlap.Alias old : table.overlapping().aliases()) {
      Attribute present = columns.get(table.position(old.column()));
      ResultColumn column = present.column();
      all.add(
          new Attribute(
              new ResultColumn(old.name(), column.type(), column.origin(), column.place()),
              present.value(),
              true));
    }
    return all;
  }

  /** Gives a name to what binds each mention of a WITH query. */
  void define(String name, Supplier<BoundQuery> mention) {
    common.put(name, mention);
  }

  /** Returns whether the name is that of a WITH query. */
  boolean defines(RelationName name) {
    return name.schema() == null
        && (common.containsKey(name.name()) || (outer != null && outer.defines(name)));
  }

  Optional<BoundQuery> mention(RelationName name) {
    Supplier<BoundQuery> own = name.schema() == null ? common.get(name.name()) : null;
    return own != null
        ? Optional.of(own.get())
        : outer == null ? Optional.empty() : outer.mention(name);
  }

  /** Returns the columns that {@code *} or {@code t.*} stands for. */
  List<Attribute> expand(Term.Star star) {
    String alias = star.qualifier();
    if (alias != null) {
      return range(alias)
          .map(Range::attributes)
          .or(() -> Optional.ofNullable(outer).map(around -> around.expand(star)))
          .orElseThrow(() -> missingTable(alias));
    }
    if (ranges.isEmpty()) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR, "SELECT * with no tables specified is not valid");
    }
    return unqualified;
  }

  /** Finds a column of this level alone. */
  Optional<Attribute> find(Term.Name name) {
    Attribute found = null;
    for (Attribute attribute :
        name.qualifier() == null
            ? unqualified
            : range(name.qualifier()).map(Range::attributes).orElse(List.of())) {
      if (attribute.name().equals(name.name())
          && (found == null || found.hidden() || !attribute.hidden())) {
        if (found != null && found.hidden() == attribute.hidden()) {
          throw new SqlException(
              SqlState.AMBIGUOUS_COLUMN, "column reference \"" + name.name() + "\" is ambiguous");
        }
        found = attribute;
      }
    }
    return Optional.ofNullable(found);
  }

  @Override
  public Expr column(Term.Name name) {
    return attribute(name).value();
  }

  /**
   * Finds a column of this level or of one around it, or fails. The name of an item stands for its
   * row only if no level has such a column.
   */
  Attribute attribute(Term.Name name) {
    Range named = null;
    for (Names level = this; level != null; level = level.outer) {
      Optional<Attribute> found = level.find(name);
      if (found.isPresent()) {
        return found.get();
      }
      if (name.qualifier() != null && level.range(name.qualifier()).isPresent()) {
        throw Scope.undefined(name);
      }
      if (named == null) {
        named = level.range(name.name()).orElse(null);
      }
    }
    if (name.qualifier() != null) {
      throw missingTable(name.qualifier());
    }
    if (named != null && named.scalar()) {
      return named.attributes().getFirst();
    }
    throw named != null
        ? SqlException.unsupported("the whole row of \"" + name.name() + "\" as a value")
        : Scope.undefined(name);
  }

  @Override
  public @Nullable Expr intercept(Term term, Binder binder) {
    if (term instanceof Term.Window) {
      throw new SqlException(SqlState.WINDOWING_ERROR, "window functions are not allowed here");
    }
    if (Aggregates.isAggregate(term)) {
      if (outer != null
          && term.contains(Term.Name.class::isInstance)
          && !term.contains(part -> part instanceof Term.Name name && find(name).isPresent())) {
        throw Aggregates.ofOuterQuery();
      }
      throw new SqlException(SqlState.GROUPING_ERROR, "aggregate functions are not allowed here");
    }
    return new GatewayTerms(this, binder).bind(term);
  }

  private Optional<Range> range(String alias) {
    return ranges.stream().filter(range -> range.alias().equals(alias)).findFirst();
  }

  private static SqlException missingTable(String alias) {
    return new SqlException(
        SqlState.UNDEFINED_TABLE, "missing FROM-clause entry for table \"" + alias + "\"");
  }

  @Override
  public boolean isRunAtOnce() {
    return !(binding().database() instanceof SchemaOnly);
  }

  @Override
  public boolean isVolatile(Expr value) {
    return slots().isVolatile(value);
  }

  @Override
  public Expr holding(List<Expr> values, Function<List<Expr>, Expr> form) {
    return slots().holding(values, form);
  }
}
