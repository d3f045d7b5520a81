package io.anabranch.gateway.copy;

import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.gateway.exec.Defaults;
import io.anabranch.gateway.exec.Exchange;
import io.anabranch.gateway.exec.Refills;
import io.anabranch.gateway.exec.RowBatch;
import io.anabranch.gateway.exec.ShardStep;
import io.anabranch.gateway.plan.Planner;
import io.anabranch.gateway.session.Session;
import io.anabranch.gateway.wire.FatalException;
import io.anabranch.gateway.wire.LocatedException;
import io.anabranch.gateway.wire.Message;
import io.anabranch.gateway.wire.MessageReader;
import io.anabranch.gateway.wire.MessageWriter;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.schema.Column;
import io.anabranch.model.schema.Schema;
import io.anabranch.model.schema.Table;
import io.anabranch.model.type.BinaryFormat;
import io.anabranch.model.type.TextFormat;
import io.anabranch.model.type.Texts;
import io.anabranch.model.type.Type;
import io.anabranch.model.type.Values;
import io.anabranch.model.type.Zone;
import io.anabranch.protocol.sql.Operation;
import io.anabranch.protocol.sql.Plan;
import io.anabranch.query.run.Execution;
import io.anabranch.query.run.Formula;
import io.anabranch.query.run.MemoryBudget;
import io.anabranch.query.run.ParameterSlots;
import io.anabranch.query.run.RowSizes;
import io.anabranch.sql.syntax.Copy;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.ObjLongConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * COPY FROM STDIN. It parses one batch of rows while the shards take the one before, all in the
 * session's transaction.
 *
 * <p>The input cannot be read twice, so a schema switch in mid-copy does not plan the statement
 * again: parsing keeps the columns that it began with, and the shards translate the rows like those
 * that they had stored.
 */
public final class CopyIn {
  /** One batch is being filled and one is on its way, and each takes about twice its bytes. */
  private static final int HEAP_PER_BATCH_BYTE = 4;

  /**
   * A long load's batches grow so much, if memory is spare, so that shards can fill their pieces.
   */
  private static final int GROWTH = 8;

  private static final int BATCHES_OF_A_SHORT_LOAD = 8;
  private static final int SHOWN_CHARACTERS = 100;

  /**
   * An error in one line of the data. The column, if one is to blame, is as the client reads it.
   */
  private static final class BadLine extends RuntimeException {
    private final SqlException error;
    private final long line;
    private final String column;

    BadLine(SqlException error, long line, String column) {
      super(error.getMessage(), error, false, false);
      this.error = error;
      this.line = line;
      this.column = column;
    }
  }

  private final Session session;
  private final Copy.Options options;
  private final Table table;
  private final List<Column> columns;
  private final List<String> names;
  private final Refills refills;
  private final int[] positions;
  private final RowBatch.Target target;
  private final Schema schema;
  private final Plan plan;
  private final Zone zone;

  private final Delivery delivery;

  /** The lines that wait for their defaults, with which they may fill many batches. */
  private final Deque<Consumer<ObjLongConsumer<Object[]>>> readAhead = new ArrayDeque<>();

  private boolean hasUnread;
  private long batchBytes;

  /** Takes whether it is all of its transaction, which it then commits. */
  public CopyIn(Session session, Copy.In statement, boolean alone) {
    this.schema = session.work().withOwnTypes(session.confirmation().newest());
    this.session = session;
    this.options = statement.options();
    if (session.work().newTable(statement.table()).isPresent()) {
      session.work().requireNoDdl();
    }
    this.table = Planner.table(schema, statement.table());
    session.work().requireUnchanged(table.id());
    session.work().requireNotImported(schema, Set.of(table.id()));
    this.columns = CopyColumns.of(table, statement.columns());
    this.names = CopyColumns.names(table, statement.columns());
    this.refills = Refills.of(table, columns);
    this.positions = columns.stream().mapToInt(column -> table.position(column.id())).toArray();
    this.target = new RowBatch.Target(table);
    this.plan =
        ShardStep.of(schema, table, _ -> new Operation.Insert(table.id(), null, List.of())).plan();
    this.delivery =
        new Delivery(session, plan, alone, (error, line) -> new BadLine(error, line, ""));
    this.zone = session.settings().zone();
    CopyColumns.requireAmong(names, options.forceNotNull(), "FORCE_NOT_NULL");
    CopyColumns.requireAmong(names, options.forceNull(), "FORCE_NULL");
  }

  /** Asks the client for its data, inserts all of it, and returns the number of rows. */
  public long run(MessageReader input, MessageWriter output) {
    CopyColumns.announce('G', options, columns.size(), output);
    output.flush();
    Supplier<Optional<ByteBuffer>> chunks = () -> nextChunk(input);
    MemoryBudget.Account memory = session.services().memory().open();
    RecordReader records =
        options.format() == Copy.Format.BINARY
            ? new BinaryReader(chunks, memory)
            : new LineReader(chunks, memory, options, names);
    ParameterSlots slots = new ParameterSlots(0);
    List<Formula> defaults =
        Formula.all(
            table.columns().stream()
                .map(column ->
                    columns.contains(column)
                        ? new Expr.Constant(column.type(), null)
                        : Defaults.of(column, schema, slots))
                .toList());
    try (memory;
        delivery;
        Execution execution = Exchange.begin(session, slots, List.of())) {
      batchBytes = RowBatch.fullBytes(Exchange.of(execution).shardCount());
      memory.reserve(HEAP_PER_BATCH_BYTE * batchBytes, "COPY");
      try {
        load(records, defaults, execution, memory);
        records.drain();
        records.warnings().forEach(session::warn);
        session.work().noteTablesUsed(plan.schemaVersion());
        return delivery.finish();
      } catch (BadLine bad) {
        throw new LocatedException(
            records.explain(bad.error, bad.line),
            "COPY " + table.name() + ", line " + bad.line + bad.column);
      }
    }
  }

  private void load(
      RecordReader records,
      List<Formula> defaults,
      Execution execution,
      MemoryBudget.Account memory) {
    long batches = 0;
    for (boolean more = true; more; ) {
      if (batches++ == BATCHES_OF_A_SHORT_LOAD) {
        growBatches(memory);
      }
      RowBatch batch = new RowBatch(target, Exchange.of(execution).shardCount());
      try {
        more = fill(batch, records, defaults, execution);
      } catch (BadLine e) {
        // The shards may refuse an earlier line, and the first bad line is the one to report.
        if (e.error.state() != SqlState.QUERY_CANCELED) {
          delivery.send(batch);
        }
        delivery.await();
        throw e;
      }
      delivery.send(batch);
    }
    delivery.await();
  }

  private void growBatches(MemoryBudget.Account memory) {
    long more = Math.min(RowBatch.MOST_BYTES, GROWTH * batchBytes) - batchBytes;
    if (more > 0 && memory.reserveIfSpare(HEAP_PER_BATCH_BYTE * more)) {
      batchBytes += more;
    }
  }

  /** Returns whether the batch was full before the data ended. */
  private boolean fill(
      RowBatch batch, RecordReader records, List<Formula> defaults, Execution execution) {
    int[] defaulted =
        IntStream.range(0, defaults.size())
            .filter(position -> !columns.contains(table.columns().get(position)))
            .toArray();
    ObjLongConsumer<Object[]> add =
        (values, line) -> {
          try {
            for (int position : defaulted) {
              values[position] = defaults.get(position).evaluate(execution);
            }
            batch.add(refills.applyTo(Arrays.asList(values)), line);
          } catch (SqlException e) {
            throw new BadLine(e, line, "");
          }
        };
    if (Arrays.stream(defaulted).mapToObj(table.columns()::get).noneMatch(Column::isCounted)) {
      return read(records, execution, batch::bytes, add);
    }
    if (readAhead.isEmpty()) {
      readAhead(records, execution);
    }
    while (!readAhead.isEmpty() && batch.bytes() < batchBytes) {
      execution.checkCancelled();
      readAhead.remove().accept(add);
    }
    return hasUnread || !readAhead.isEmpty();
  }

  /**
   * A row that is sent after a RESTART or a new START must not draw from before it, so the rows are
   * read first.
   */
  private void readAhead(RecordReader records, Execution execution) {
    var bytes = new AtomicLong();
    try {
      hasUnread =
          read(
              records,
              execution,
              bytes::get,
              (values, line) -> {
                Object[] own = values.clone();
                readAhead.add(add -> add.accept(own, line));
                bytes.addAndGet(RowSizes.of(Arrays.asList(values)));
              });
    } catch (BadLine e) {
      readAhead.add(_ -> {
        throw e;
      });
    }
    Defaults.renewSequences(execution);
  }

  /** Passes on rows with their lines, and returns whether they filled a batch. */
  private boolean read(
      RecordReader records,
      Execution execution,
      LongSupplier bytes,
      ObjLongConsumer<Object[]> next) {
    Object[] values = new Object[table.columns().size()];
    try {
      if (records.line == 0 && options.header() != Copy.Header.NONE && !readHeader(records)) {
        return false;
      }
      while (bytes.getAsLong() < batchBytes && records.next()) {
        execution.checkCancelled();
        parse(records, values);
        next.accept(values, records.line);
      }
      return bytes.getAsLong() >= batchBytes;
    } catch (SqlException e) {
      throw new BadLine(e, records.line, "");
    }
  }

  /** Returns false if there is no line at all. */
  private boolean readHeader(RecordReader records) {
    boolean found = records.next();
    if (options.header() == Copy.Header.MATCHED) {
      CopyColumns.requireHeader(names, found ? records.texts() : List.of());
    }
    return found;
  }

  private void parse(RecordReader record, Object[] values) {
    boolean emptyLine =
        record instanceof LineReader
            && record.fieldCount() == 1
            && (record.isNull(0) || record.start(0) == record.end(0));
    if (record.fieldCount() > positions.length && !emptyLine) {
      throw RecordReader.malformed("extra data after last expected column");
    }
    for (int field = 0; field < positions.length; field++) {
      Column column = columns.get(field);
      if (field == record.fieldCount()) {
        throw RecordReader.malformed("missing data for column \"" + column.name() + "\"");
      }
      try {
        values[positions[field]] =
            record.isNull(field)
                ? null
                : value(column.type(), record.buffer, record.start(field), record.end(field));
      } catch (SqlException e) {
        String text =
            new String(
                record.buffer,
                record.start(field),
                Math.min(SHOWN_CHARACTERS, record.end(field) - record.start(field)),
                StandardCharsets.UTF_8);
        throw new BadLine(
            e,
            record.line,
            ", column "
                + column.name()
                + (record instanceof BinaryReader ? "" : ": \"" + text + "\""));
      }
    }
  }

  private Object value(Type type, byte[] bytes, int start, int end) {
    return Values.fit(
        type,
        options.format() == Copy.Format.BINARY
            ? BinaryFormat.parse(type, Arrays.copyOfRange(bytes, start, end))
            : TextFormat.parse(type, Texts.fromUtf8(bytes, start, end - start), zone),
        false);
  }

  private static Optional<ByteBuffer> nextChunk(MessageReader input) {
    while (true) {
      Message message = input.next();
      switch (message.type()) {
        case 'd' -> {
          return Optional.of(message.rest());
        }
        case 'c' -> {
          return Optional.empty();
        }
        case 'f' ->
            throw new SqlException(
                SqlState.QUERY_CANCELED, "COPY from stdin failed: " + message.string());
        case 'H', 'S' -> {
          /* Clients send these before they can know that the statement is a COPY. */
        }
        default ->
            throw new FatalException(
                Message.violation(
                    "unexpected message type '" + message.type() + "' during COPY from stdin"));
      }
    }
  }
}
