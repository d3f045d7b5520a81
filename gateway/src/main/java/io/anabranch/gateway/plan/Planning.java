package io.anabranch.gateway.plan;

import com.google.common.collect.Sets;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.gateway.exec.Exchange;
import io.anabranch.gateway.exec.LinkedReads;
import io.anabranch.gateway.introspect.PositionFunctions;
import io.anabranch.gateway.introspect.SequenceRows;
import io.anabranch.gateway.introspect.SystemFunctions;
import io.anabranch.gateway.introspect.SystemTable;
import io.anabranch.gateway.introspect.SystemTables;
import io.anabranch.model.schema.Schema;
import io.anabranch.model.schema.Table;
import io.anabranch.model.schema.TableId;
import io.anabranch.model.type.Type;
import io.anabranch.query.bind.Binding;
import io.anabranch.query.bind.BoundQuery;
import io.anabranch.query.bind.Database;
import io.anabranch.query.bind.Listing;
import io.anabranch.query.bind.Names;
import io.anabranch.query.bind.QueryBinder;
import io.anabranch.query.bind.ResultColumn;
import io.anabranch.query.place.Placer;
import io.anabranch.query.place.Step;
import io.anabranch.query.run.ParameterSlots;
import io.anabranch.query.run.Relation;
import io.anabranch.query.run.SharedRows;
import io.anabranch.sql.print.ViewSource;
import io.anabranch.sql.syntax.Query;
import io.anabranch.sql.syntax.RelationName;
import io.anabranch.sql.syntax.SessionStatement;
import io.anabranch.sql.syntax.Statement;
import io.anabranch.sql.syntax.Term;
import io.anabranch.sql.syntax.Write;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The planning of one statement: it tells the binder what names stand for, and gathers the parts of
 * the plan.
 */
final class Planning implements Database {
  private static final long HEAP_PER_VALUE = 250;

  private record FirstStep(Step step, BooleanSupplier isNeeded) {}

  private final Schema schema;

  /** Finds the tables that the transaction creates, which come before the schema's. */
  private final Function<RelationName, Optional<Table>> newTables;

  private final Function<Table, Map<String, Term>> pendingValues;
  private final Function<RelationName, Optional<ViewSource>> views;
  private final int shardCount;
  private final Binding binding;
  private final ShardWork shards;
  private final Placer placer;

  /** What WITH runs to its end before the statement's own work, in order. */
  private final List<FirstStep> firstSteps = new ArrayList<>();

  private final Set<TableId> writtenInWith = new HashSet<>();

  /** The tables that the actions of foreign keys may write because of those writes. */
  private final Set<TableId> cascadedInWith = new HashSet<>();

  private final List<Write.OfTable> writes = new ArrayList<>();

  /** How many values each INSERT has in a row. */
  private final IdentityHashMap<Write.Insert, Integer> widths = new IdentityHashMap<>(1);

  private boolean usesTables;
  private boolean readsCatalogs;
  private boolean readsSequences;
  private boolean usesViews;
  private boolean callsWithEffect;
  private boolean returnsDeleted;
  private boolean isQuery;
  private boolean restrictsAtEnd;

  Planning(
      Schema schema,
      Function<RelationName, Optional<Table>> newTables,
      Function<Table, Map<String, Term>> pendingValues,
      Function<RelationName, Optional<ViewSource>> views,
      int shardCount,
      List<@Nullable Type> declaredParameters,
      Map<Integer, Integer> arrayCapacities) {
    this.schema = schema;
    this.newTables = newTables;
    this.pendingValues = pendingValues;
    this.views = views;
    this.shardCount = shardCount;
    this.binding = new Binding(this, declaredParameters, arrayCapacities);
    this.shards = new ShardWork(schema);
    this.placer = new Placer(binding.variables(), shards);
  }

  Binding binding() {
    return binding;
  }

  ParameterSlots slots() {
    return binding.slots();
  }

  ShardWork shards() {
    return shards;
  }

  Placer placer() {
    return placer;
  }

  List<Step> firstSteps() {
    return firstSteps.stream()
        .filter(first -> first.isNeeded().getAsBoolean())
        .map(FirstStep::step)
        .toList();
  }

  boolean writesInWith() {
    return !writtenInWith.isEmpty();
  }

  Optional<Table> findNewTable(RelationName name) {
    Optional<Table> found = newTables.apply(name);
    usesTables |= found.isPresent();
    return found;
  }

  @Override
  public Schema schema() {
    return schema;
  }

  @Override
  public int shardCount() {
    return shardCount;
  }

  @Override
  public Table table(RelationName name) {
    usesTables = true;
    return Planner.table(schema, name);
  }

  @Override
  public Map<String, Term> pendingValues(Table table) {
    return pendingValues.apply(table);
  }

  @Override
  public Optional<ViewSource> view(RelationName name) {
    Optional<ViewSource> found = views.apply(name);
    usesTables |= found.isPresent();
    usesViews |= found.isPresent();
    return found;
  }

  @Override
  public Optional<Listing> catalog(RelationName name) {
    Optional<SystemTable<?>> found = SystemTables.find(name);
    readsCatalogs |= found.filter(SystemTable::readsSchema).isPresent();
    return found
        .map(table -> new Listing(table.columns(), table))
        .or(() -> SequenceRows.find(schema, name).map(this::sequence));
  }

  private Listing sequence(Query query) {
    readsSequences = true;
    BoundQuery bound = QueryBinder.bind(query, new Names(binding).inner(), List.of());
    Relation row = placer.plan(bound.node());
    return new Listing(
        bound.columns(),
        execution -> {
          Exchange.of(execution).noteSequenceRead();
          return row.open(execution);
        });
  }

  @Override
  public Optional<NewTable> newTable(RelationName name) {
    return findNewTable(name).map(table -> new NewTable(table, NewTablePlanner.scan(table)));
  }

  @Override
  public Optional<Routine> function(String name) {
    callsWithEffect |= SystemFunctions.hasEffect(name);
    return SystemFunctions.find(name)
        .map(function ->
            new Routine(
                function.result(),
                function.parameters(),
                function.required(),
                SystemFunctions.hasEffect(name),
                function::apply));
  }

  @Override
  public Optional<Listing> tableFunction(String name) {
    return PositionFunctions.find(name);
  }

  @Override
  public Set<TableId> changedBy(Write.OfTable write) {
    Table table = table(write.table().name());
    return Sets.union(Set.of(table.id()), KeyActions.writtenAfter(write, table, schema));
  }

  @Override
  public Listing computedFirst(BoundQuery query, BooleanSupplier isRead) {
    return first(query.columns(), placer.plan(query.node()), isRead);
  }

  @Override
  public Listing write(Write.OfTable write, Names names) {
    if (findNewTable(write.table().name()).isPresent()) {
      throw SqlException.unsupported("a write in WITH to a table that its transaction creates");
    }
    WritePlan plan = Planner.write(this, write, names);
    writtenInWith.addAll(changedBy(write));
    cascadedInWith.addAll(KeyActions.writtenAfter(write, table(write.table().name()), schema));
    shards.readsAgainOrLate();
    return first(plan.returning(), plan.step(), () -> true);
  }

  /**
   * Refuses a write that would find the rows which an earlier part of the statement has written.
   */
  void requireUnwritten(Write.OfTable write) {
    // PostgreSQL runs the actions after the whole statement, when they find the inserted rows too.
    if (!cascadedInWith.isEmpty() && cascadedInWith.contains(table(write.table().name()).id())) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "writing a table that an earlier WITH query changes through a foreign key's action is not supported",
          null,
          "Use two statements in one transaction.");
    }
    if (writesInWith()
        && !(write instanceof Write.Insert insert
            && (insert.onConflict() == null || insert.onConflict().assignments().isEmpty()))
        && !Collections.disjoint(writtenInWith, changedBy(write))) {
      throw SqlException.unsupported(
          "updating or deleting in a table that an earlier WITH query writes");
    }
  }

  Planned finish(
      Statement statement,
      @Nullable List<ResultColumn> columns,
      Planned.Command command,
      Planned.Effect effect,
      String verb) {
    List<Type> parameterTypes = binding.parameters().types();
    return new Planned(
        schema.version(),
        parameterTypes,
        ParameterUses.of(
            statement,
            parameterTypes.size(),
            name -> newTables.apply(name).orElseGet(() -> Planner.table(schema, name))),
        binding.arrayParameters(),
        slots(),
        columns,
        binding.positions(),
        CountedPlan.of(command, HEAP_PER_VALUE * binding.valuesOfViews()),
        effect,
        verb,
        usesTables,
        readsCatalogs,
        shards.tables(),
        readsSequences
            || statement instanceof SessionStatement.Explain
            || (!usesTables
                && (binding.namesEnums()
                    || parameterTypes.stream().anyMatch(type -> type.scalar().isEnum())))
            || (usesViews && (callsWithEffect || statement.writes())),
        returnsDeleted,
        HEAP_PER_VALUE * (slots().size() + binding.valuesOfViews()));
  }

  /**
   * Returns the whole statement: its writes in WITH, and then the command, all as of one instant.
   */
  Planned.Command whole(Planned.Command command) {
    Planned.Command stepByStep = stepByStep(command);
    return linked()
        .<Planned.Command>map(
            reads -> execution -> (reads.fetch(execution) ? command : stepByStep).run(execution))
        .orElse(stepByStep);
  }

  Planner.Survey survey(Planned plan) {
    return new Planner.Survey(
        plan, writes, insert -> widths.getOrDefault(insert, 0), binding.naturalMatches());
  }

  void noteWidth(Write.Insert insert, int values) {
    widths.put(insert, values);
  }

  void noteWrite(Write write) {
    if (write instanceof Write.OfTable one) {
      writes.add(one);
    }
    returnsDeleted |= write instanceof Write.Delete delete && !delete.returning().isEmpty();
  }

  /** Notes a write of a stored table, which may add children to a parent that WITH has removed. */
  void noteChildren(Write.OfTable write) {
    restrictsAtEnd |=
        writesInWith()
            && !(write instanceof Write.Delete)
            && KeyActions.restrict(writtenInWith, changedBy(write), schema);
  }

  /** Notes that the statement is a query, and not a write that has one. */
  void noteQuery() {
    isQuery = true;
  }

  /**
   * Returns one request for all that the statement reads, if it only reads and there can be one.
   */
  Optional<LinkedReads> linked() {
    return isQuery && !writesInWith() && !binding.locks()
        ? shards.linked(slots(), shardCount)
        : Optional.empty();
  }

  private Planned.Command stepByStep(Planned.Command command) {
    List<Step> first = firstSteps();
    return shards.atOneInstant(
        first.isEmpty()
            ? command
            : execution -> {
              if (restrictsAtEnd) {
                Exchange.of(execution).session().work().transaction().restrictAtEnd();
              }
              first.forEach(step -> step.open(execution).drain(_ -> {}));
              return command.run(execution);
            });
  }

  private Listing first(List<ResultColumn> columns, Step step, BooleanSupplier isNeeded) {
    List<Type> types = ResultColumn.types(columns);
    Relation rows = execution -> SharedRows.of(execution, step, types).open();
    firstSteps.add(new FirstStep(step.under("WITH query, run first", rows), isNeeded));
    return new Listing(columns, rows);
  }
}
