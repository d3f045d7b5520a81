package io.anabranch.gateway.plan;

import com.google.common.collect.Sets;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.gateway.exec.Access;
import io.anabranch.gateway.exec.CatalogType;
import io.anabranch.gateway.exec.ReadSet;
import io.anabranch.gateway.exec.ResultColumn;
import io.anabranch.gateway.exec.Slots;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.schema.Schema;
import io.anabranch.model.schema.Table;
import io.anabranch.model.schema.TableId;
import io.anabranch.model.type.EnumType;
import io.anabranch.model.type.Type;
import io.anabranch.sql.bind.Binder;
import io.anabranch.sql.bind.Parameters;
import io.anabranch.sql.bind.Scope;
import io.anabranch.sql.syntax.Query;
import io.anabranch.sql.syntax.RelationName;
import io.anabranch.sql.syntax.Statement;
import io.anabranch.sql.syntax.Term;
import io.anabranch.sql.syntax.TypeName;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What the parts of one statement share while it is planned. */
final class Planning {
  private static final int MOST_COPIES = 10_000;
  private static final long HEAP_PER_VALUE = 250;

  final Schema schema;

  /** Finds the tables that the transaction creates, which come before the schema's. */
  final Function<RelationName, Optional<Table>> newTables;

  final int shardCount;
  final Slots slots;
  final Parameters parameters;
  final ArrayParameters arrays;
  final Positions positions = new Positions();
  final List<String> steps = new ArrayList<>();
  private final Set<QueryPlan> commonsRead = Sets.newIdentityHashSet();
  private final Set<Query> subqueries = Sets.newIdentityHashSet();
  private int copies;
  private long tableColumns;

  /** The accesses that read without locks, and whether one of them may run again or late. */
  final List<Access> plainReads = new ArrayList<>();

  /** The accesses that find the rows which the statement locks or writes. */
  final List<Access> lockingReads = new ArrayList<>();

  boolean readsAgainOrLate;
  int tableReads;
  boolean locks;
  boolean skipsChangedRows;
  boolean readsCatalogs;
  boolean namesEnums;

  Planning(
      Schema schema,
      Function<RelationName, Optional<Table>> newTables,
      int shardCount,
      List<@Nullable Type> declaredParameters,
      Map<Integer, Integer> arrayCapacities) {
    this.schema = schema;
    this.newTables = newTables;
    this.shardCount = shardCount;
    this.slots = new Slots(declaredParameters.size());
    this.arrays = new ArrayParameters(slots, arrayCapacities);
    this.parameters = new Parameters(declaredParameters);
  }

  /**
   * Returns the command, made to read as of one instant if it goes to the shards repeatedly or
   * late.
   */
  Planned.Command atOneInstant(Planned.Command command) {
    List<Access> all = Stream.concat(plainReads.stream(), lockingReads.stream()).toList();
    if (all.isEmpty()) {
      return command;
    }
    var reads = new ReadSet(schema.version(), all, !lockingReads.isEmpty());
    boolean several = all.size() > 1 || readsAgainOrLate;
    return execution -> {
      if (several) {
        execution.expect(reads);
      } else {
        execution.expectOnly(reads);
      }
      return command.run(execution);
    };
  }

  /** Forms such as BETWEEN repeat an operand, so nesting them multiplies their subqueries. */
  void plans(Query subquery) {
    if (!subqueries.add(subquery) && ++copies > MOST_COPIES) {
      throw new SqlException(
          SqlState.STATEMENT_TOO_COMPLEX,
          "the statement repeats its subqueries more than " + MOST_COPIES + " times");
    }
  }

  void reads(QueryPlan common) {
    readsAgainOrLate |= !commonsRead.add(common);
  }

  Binder binder(Scope scope) {
    return new Binder(scope, parameters, this::findType);
  }

  private Optional<EnumType> findType(String name) {
    namesEnums = true;
    return schema.findType(name);
  }

  /** Returns what a bound term is to clients. A cast to text leaves no trace in the expression. */
  @Nullable CatalogType catalogType(Term term, Expr value) {
    return term instanceof Term.Cast(_, TypeName type)
            && !type.array()
            && !type.name().equals("name")
        ? null
        : slots.catalogType(value);
  }

  Table table(RelationName name) {
    Table table = Planner.table(schema, name);
    tableColumns += table.columns().size();
    return table;
  }

  List<ParameterUses.Use> parameterUses(Statement planned) {
    return ParameterUses.of(
        planned,
        parameters.types().size(),
        name -> newTables.apply(name).orElseGet(() -> Planner.table(schema, name)));
  }

  /** Estimates the parts of the plan that its statement does not spell out. */
  long heapBytes(List<ResultColumn> results) {
    return HEAP_PER_VALUE * (slots.size() + results.size() + tableColumns);
  }

  Planned.Tables tables() {
    return new Planned.Tables(idsOf(plainReads), idsOf(lockingReads), skipsChangedRows);
  }

  private static Set<TableId> idsOf(List<Access> reads) {
    return reads.stream().map(Access::tableId).collect(Collectors.toSet());
  }
}
