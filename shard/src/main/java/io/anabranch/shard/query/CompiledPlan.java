package io.anabranch.shard.query;

import io.anabranch.base.Bytes;
import io.anabranch.base.Heap;
import io.anabranch.base.LargeWork;
import io.anabranch.model.change.OnRead;
import io.anabranch.model.change.RowMapping;
import io.anabranch.model.expr.Evaluator;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Exprs;
import io.anabranch.model.expr.Frame;
import io.anabranch.model.expr.Steps;
import io.anabranch.model.expr.Volatility;
import io.anabranch.model.row.Buffer;
import io.anabranch.model.row.RowCodec;
import io.anabranch.model.row.RowFormat;
import io.anabranch.model.row.RowLimits;
import io.anabranch.model.schema.ColumnId;
import io.anabranch.model.schema.Index;
import io.anabranch.model.schema.Layout;
import io.anabranch.model.schema.Table;
import io.anabranch.model.type.ArrayValue;
import io.anabranch.model.type.Type;
import io.anabranch.model.type.Values;
import io.anabranch.protocol.sql.Arguments;
import io.anabranch.protocol.sql.Operation;
import io.anabranch.protocol.sql.Operation.Assignment;
import io.anabranch.protocol.sql.Operation.Source;
import io.anabranch.protocol.sql.Plan;
import io.anabranch.protocol.sql.Rivals;
import io.anabranch.protocol.sql.Tuple;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A plan's expressions, compiled for its table. Any thread may evaluate them. */
public final class CompiledPlan {

  private static final int MANY_NODES = 5_000;
  private static final long HEAP_PER_NODE = 150;

  private final Plan.Definition definition;
  private final Table table;
  private final @Nullable RowMapping translation;
  private final Layout layout;
  private final RowCodec codec;
  private final @Nullable Source source;
  private final @Nullable Evaluator condition;
  private final List<Evaluator> output;

  /** For each output, the field that holds it as it is, or -1 if it must be computed. */
  private final int[] outputFields;

  private final List<Type> resultTypes;
  private final Evaluator[] keys;
  private final List<Evaluator> aggregated;
  private final ComputedFields setters;
  private final @Nullable ComputedFields refills;
  private final boolean assignsShardKey;
  private final boolean volatileCondition;
  private final long heapBytes;
  private final MemoryAccount memory = new MemoryAccount();
  private final Brevity brevity = new Brevity();
  private int scans;
  private volatile @Nullable Restated restated;

  /**
   * This plan for the rows that a mapping reads, or null if it is better run on their translation.
   */
  private record Restated(RowMapping mapping, @Nullable CompiledPlan plan) {}

  /** The expressions of an operation, by the part that they play. */
  private record Parts(
      @Nullable Source source,
      @Nullable Expr condition,
      List<Expr> output,
      List<Expr> keys,
      List<Expr> aggregated,
      List<Assignment> assignments) {
    static Parts reading(Source source, List<Expr> output, List<Expr> keys, List<Expr> aggregated) {
      return new Parts(source, source.filter(), output, keys, aggregated, List.of());
    }

    static Parts writing(
        @Nullable Source source,
        @Nullable Expr condition,
        List<Expr> returning,
        List<Assignment> assignments) {
      return new Parts(source, condition, returning, List.of(), List.of(), assignments);
    }

    /** Writes the expressions of a read another way. */
    Parts map(UnaryOperator<Expr> restate) {
      return new Parts(
          source,
          condition == null ? null : restate.apply(condition),
          output.stream().map(restate).toList(),
          keys.stream().map(restate).toList(),
          aggregated.stream().map(restate).toList(),
          assignments);
    }

    long nodes() {
      return Stream.of(
              Stream.ofNullable(condition),
              output.stream(),
              keys.stream(),
              aggregated.stream(),
              assignments.stream().map(Assignment::value))
          .flatMap(expressions -> expressions)
          .flatMap(Exprs::walk)
          .count();
    }

    static Parts of(Operation operation) {
      return switch (operation) {
        case Operation.Select select ->
            reading(
                select.source(),
                select.output(),
                select.order().stream().map(Index.Part::value).toList(),
                List.of());
        case Operation.Summarize summary ->
            reading(
                summary.source(),
                List.of(),
                summary.groups(),
                summary.aggregates().stream()
                    .map(aggregate -> Objects.requireNonNullElse(aggregate.argument(), Exprs.TRUE))
                    .toList());
        case Operation.Insert insert ->
            insert.onConflict() == null
                ? writing(null, null, insert.returning(), List.of())
                : writing(
                    null,
                    insert.onConflict().condition(),
                    insert.returning(),
                    insert.onConflict().assignments());
        case Operation.Update update ->
            writing(
                update.source(),
                update.source().filter(),
                update.returning(),
                update.assignments());
        case Operation.Delete delete ->
            writing(delete.source(), delete.source().filter(), delete.returning(), List.of());
        case Operation.Advisory _, Operation.CheckKeys _, Operation.Linked _ ->
            writing(null, null, List.of(), List.of());
      };
    }
  }

  CompiledPlan(Plan.Definition definition, TableRules rules) {
    this(definition, Parts.of(definition.operation()), rules.table(), rules.codec(), null);
  }

  private CompiledPlan(
      Plan.Definition definition,
      Parts parts,
      Table table,
      RowCodec codec,
      @Nullable RowMapping translation) {
    long nodes = parts.nodes();
    this.heapBytes = nodes < MANY_NODES ? 0 : HEAP_PER_NODE * nodes;
    this.definition = definition;
    this.table = table;
    this.translation = translation;
    this.layout = codec.layout();
    this.codec = codec;
    this.source = parts.source();
    this.condition = parts.condition() == null ? null : Evaluator.filter(parts.condition(), layout);
    this.volatileCondition =
        parts.condition() != null && Exprs.volatility(parts.condition()) == Volatility.VOLATILE;
    this.output = compile(parts.output(), layout);
    this.outputFields =
        parts.output().stream().mapToInt(value -> RowCodec.storedField(layout, value)).toArray();
    this.assignsShardKey =
        parts.assignments().stream().anyMatch(set -> set.column().equals(table.shardKey()));
    this.resultTypes = definition.operation().resultTypes();
    this.keys = compile(parts.keys(), layout).toArray(Evaluator[]::new);
    this.aggregated = compile(parts.aggregated(), layout);
    this.setters =
        new ComputedFields(
            layout,
            parts.assignments().stream()
                .collect(
                    Collectors.toMap(Assignment::column, Assignment::value, (_, last) -> last)));
    this.refills =
        ComputedFields.ofOverlap(
            table, parts.assignments().stream().map(Assignment::column).toList());
  }

  /**
   * Returns a plan that gives this query's results from the rows that a mapping reads, and so
   * computes only the columns that the query uses. Returns null if there is none.
   */
  @Nullable CompiledPlan over(RowMapping mapping) {
    Restated known = restated;
    if (known == null || !known.mapping().equals(mapping)) {
      known = new Restated(mapping, restate(mapping));
      restated = known;
    }
    return known.plan();
  }

  private @Nullable CompiledPlan restate(RowMapping mapping) {
    if (heapBytes > 0 || !OnRead.suits(mapping)) {
      return null;
    }
    Map<ColumnId, Expr> values = mapping.valuesById();
    Parts parts = Parts.of(operation()).map(expr -> Exprs.substitute(expr, values));
    return parts.nodes() < MANY_NODES
        ? new CompiledPlan(definition, parts, table, new RowCodec(mapping.from()), mapping)
        : null;
  }

  /** Counts a large plan once, for as long as scans on any of the node's shards use it. */
  void scanOpened() {
    if (heapBytes > 0) {
      synchronized (memory) {
        memory.add(scans == 0 ? heapBytes : 0);
        scans++;
      }
    }
  }

  void scanClosed() {
    if (heapBytes > 0) {
      synchronized (memory) {
        if (--scans == 0) {
          memory.close();
        }
      }
    }
  }

  public Brevity brevity() {
    return brevity;
  }

  public Operation operation() {
    return definition.operation();
  }

  /** Returns whether two tests of one row against its condition may differ. */
  public boolean hasVolatileCondition() {
    return volatileCondition;
  }

  public boolean assignsShardKey() {
    return assignsShardKey;
  }

  /** Returns whether it gives a row, perhaps of no values, for each that it affects. */
  public boolean returnsRows() {
    return !output.isEmpty() || operation() instanceof Operation.Select;
  }

  /** Returns whether it adds every row that it is given, and tells only their number. */
  public boolean onlyInserts() {
    return operation() instanceof Operation.Insert insert
        && insert.onConflict() == null
        && !returnsRows();
  }

  /** Returns where the rows come from, for any operation but an insert. */
  public Source source() {
    return Objects.requireNonNull(source);
  }

  public Frame frame(Arguments arguments, Steps steps) {
    return new Frame(layout, parameters(arguments), arguments.environment()).counting(steps);
  }

  /** Returns a frame for ON CONFLICT, in which the proposed row follows the parameters. */
  public Frame frame(Arguments arguments, Bytes proposedRow, Steps steps) {
    var parameters = new ArrayList<>(parameters(arguments));
    parameters.addAll(codec.decode(proposedRow));
    return new Frame(layout, parameters, arguments.environment()).counting(steps);
  }

  /** Returns whether the frame's row passes the filter, or the condition of ON CONFLICT. */
  public boolean matches(Frame frame) {
    return condition == null || condition.test(frame);
  }

  public Tuple output(Frame frame) {
    try {
      return computeOutput(frame);
    } finally {
      frame.makeRoomForRow(0);
    }
  }

  private Tuple computeOutput(Frame frame) {
    Buffer out = new Buffer();
    RowFormat.begin(out);
    for (int i = 0; i < outputFields.length; i++) {
      if (outputFields[i] >= 0) {
        frame.view().copyFields(outputFields[i], outputFields[i], out);
      } else {
        RowFormat.put(resultTypes.get(i), output.get(i).evaluate(frame), out);
      }
      RowLimits.require(out.length(), mostComputed(frame));
      // The buffer is copied as it grows, and at its end.
      frame.makeRoomForRow(2L * out.length());
    }
    return new Tuple(out.toBytes());
  }

  /** Returns the row after the assignments. */
  public Bytes assign(Frame frame, Bytes row) {
    Bytes assigned = setters.applyTo(frame.row(row));
    return refills == null ? assigned : refills.applyTo(frame.row(assigned));
  }

  /**
   * Returns the values by which the frame's row is sorted or grouped, and takes room to encode
   * them.
   */
  @Nullable Object[] keys(Frame frame) {
    @Nullable Object[] values = new Object[keys.length];
    long bytes = 0;
    long heap = 0;
    for (int i = 0; i < keys.length; i++) {
      Object value = keys[i].evaluate(frame);
      long weight = Values.weight(value);
      bytes += weight;
      heap += heapOf(value, weight);
      LargeWork.expect(bytes);
      RowLimits.require(bytes, mostComputed(frame));
      frame.makeRoomForRow(heap + 2 * bytes);
      values[i] = value;
    }
    return values;
  }

  /** Returns the heap of a value that has this {@link Values#weight}. */
  static long heapOf(@Nullable Object value, long weight) {
    return Heap.ofArray(weight) + (value instanceof ArrayValue array ? array.heapBytes() : 0);
  }

  List<Evaluator> aggregated() {
    return aggregated;
  }

  List<Type> resultTypes() {
    return resultTypes;
  }

  /** Returns what turns the rows that it is run on into its table's, if they differ. */
  @Nullable RowMapping translation() {
    return translation;
  }

  Table table() {
    return table;
  }

  /** Returns the way that the plan names. */
  Rivals.Way way(Arguments arguments) {
    boolean sorts = operation() instanceof Operation.Select select && !select.order().isEmpty();
    return new Rivals.Way(source().index(), arguments.ranges(), source().reverse(), !sorts);
  }

  RowCodec codec() {
    return codec;
  }

  private List<@Nullable Object> parameters(Arguments arguments) {
    return LongParameters.decode(arguments.parameters(), definition.parameterTypes());
  }

  private static List<Evaluator> compile(List<Expr> expressions, Layout layout) {
    return expressions.stream().map(expression -> Evaluator.compile(expression, layout)).toList();
  }

  /** A row that is already stored can be read, however large it is. */
  static int mostComputed(Frame frame) {
    return Math.max(RowLimits.COMPUTED_BYTES, frame.view().length());
  }
}
