package io.anabranch.query.bind;

import com.google.common.base.CharMatcher;
import com.google.common.collect.Sets;
import com.google.common.primitives.Longs;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.model.schema.Domain;
import io.anabranch.model.schema.Table;
import io.anabranch.model.schema.TableId;
import io.anabranch.model.type.EnumType;
import io.anabranch.model.type.Type;
import io.anabranch.query.algebra.Variables;
import io.anabranch.query.run.ParameterSlots;
import io.anabranch.query.run.QueryLimits;
import io.anabranch.sql.bind.Binder;
import io.anabranch.sql.bind.Parameters;
import io.anabranch.sql.bind.Scope;
import io.anabranch.sql.parse.Parser;
import io.anabranch.sql.syntax.Query;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What the parts of one statement share while it is bound. */
public final class Binding {
  private static final int MOST_COPIES = 10_000;
  private static final int CHARACTERS_PER_VALUE = 20;

  private final Database database;
  private final ParameterSlots slots;
  private final Variables variables;
  private final Parameters parameters;
  private final ArrayParameters arrays;
  private final Positions positions = new Positions();
  private final Set<Query> subqueries = Sets.newIdentityHashSet();
  private Set<TableId> written = Set.of();
  private final Set<TableId> groupedByKey = new LinkedHashSet<>();
  private final List<NaturalMatch> naturalMatches = new ArrayList<>();
  private int depthOfViews;
  private long tokensOfViews;
  private long valuesOfViews;
  private int copies;
  private int sources;
  private boolean readsCatalogs;
  private boolean namesEnums;
  private boolean locks;

  /**
   * Begins a statement. A null parameter type is to be inferred.
   *
   * @param arrayCapacities by array parameter, how many elements the plan must take, if more than
   *     one
   */
  public Binding(
      Database database,
      List<@Nullable Type> declaredParameters,
      Map<Integer, Integer> arrayCapacities) {
    this.database = database;
    this.slots = new ParameterSlots(declaredParameters.size());
    this.variables = new Variables(slots);
    this.parameters = new Parameters(declaredParameters);
    this.arrays = new ArrayParameters(slots, arrayCapacities);
  }

  public ParameterSlots slots() {
    return slots;
  }

  public Variables variables() {
    return variables;
  }

  public Parameters parameters() {
    return parameters;
  }

  /** Returns the parameters that are arrays whose lengths the plan depends on. */
  public Set<Integer> arrayParameters() {
    return arrays.used();
  }

  public Positions positions() {
    return positions;
  }

  /** Returns whether it has looked up a type of the schema by name. */
  public boolean namesEnums() {
    return namesEnums;
  }

  public boolean locks() {
    return locks;
  }

  /** Binds a part that runs once the statement has written these tables, and must not see that. */
  public <T> T afterWritesTo(Set<TableId> tables, Supplier<T> part) {
    Set<TableId> before = written;
    written = Set.copyOf(tables);
    T bound = part.get();
    written = before;
    return bound;
  }

  public Set<TableId> written() {
    return written;
  }

  boolean isWritten(Table table) {
    return written.contains(table.id());
  }

  Database database() {
    return database;
  }

  ArrayParameters arrays() {
    return arrays;
  }

  /** Returns whether it reads a system catalog, whose clients may use a few more forms. */
  boolean readsCatalogs() {
    return readsCatalogs;
  }

  void noteCatalog() {
    readsCatalogs = true;
  }

  void note(NaturalMatch match) {
    naturalMatches.add(match);
  }

  public List<NaturalMatch> naturalMatches() {
    return List.copyOf(naturalMatches);
  }

  void noteLocks() {
    locks = true;
  }

  void noteSource() {
    if (++sources > QueryLimits.TABLES) {
      throw new SqlException(
          SqlState.STATEMENT_TOO_COMPLEX,
          "a statement may name tables at most " + QueryLimits.TABLES + " times");
    }
  }

  /** Forms such as BETWEEN repeat an operand, so nesting them multiplies their subqueries. */
  void noteSubquery(Query subquery) {
    if (!subqueries.add(subquery) && ++copies > MOST_COPIES) {
      throw new SqlException(
          SqlState.STATEMENT_TOO_COMPLEX,
          "the statement repeats its subqueries more than " + MOST_COPIES + " times");
    }
  }

  /** Binds a view's query, which sees no name of the statement. */
  BoundQuery view(String sql) {
    Parser.Part part = Parser.parsePart(sql);
    depthOfViews += part.depth();
    tokensOfViews += part.tokens();
    // One string may be an array, which is then written out as a list is.
    long listed = 2L * CharMatcher.is(',').countIn(sql);
    valuesOfViews += Longs.max(part.tokens(), listed, sql.length() / CHARACTERS_PER_VALUE);
    if (depthOfViews > Parser.MAX_DEPTH || tokensOfViews > Parser.MAX_TOKENS) {
      throw new SqlException(
          SqlState.STATEMENT_TOO_COMPLEX,
          "written out, the statement's views are nested more than %d levels deep or have more than %d tokens"
              .formatted(Parser.MAX_DEPTH, Parser.MAX_TOKENS));
    }
    BoundQuery bound = QueryBinder.bind(part.query(), new Names(this).inner(), List.of());
    depthOfViews -= part.depth();
    return bound;
  }

  /** Returns about how many values the texts of its views add to the plan. */
  public long valuesOfViews() {
    return valuesOfViews;
  }

  void noteGroupedByKey(TableId table) {
    if (depthOfViews == 0) {
      groupedByKey.add(table);
    }
  }

  /**
   * Returns the tables whose other columns the statement's own text reads in groups by their keys.
   */
  Set<TableId> groupedByKey() {
    return groupedByKey;
  }

  Binder binder(Scope scope) {
    return new Binder(
        scope,
        parameters,
        new Binder.Enums() {
          @Override
          public Optional<EnumType> findType(String name) {
            namesEnums = true;
            return database.schema().findType(name);
          }

          @Override
          public Optional<Domain> findDomain(String name) {
            namesEnums = true;
            return database.schema().find(Domain.class, name);
          }
        });
  }
}
