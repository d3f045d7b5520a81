package io.anabranch.shard.leader;

import io.anabranch.base.Bytes;
import io.anabranch.base.LargeWork;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.model.change.RowMapping;
import io.anabranch.model.change.Translator;
import io.anabranch.model.expr.CostlyExpressions;
import io.anabranch.model.expr.Steps;
import io.anabranch.model.row.KeyRange;
import io.anabranch.model.row.RowCursor;
import io.anabranch.model.schema.TableId;
import io.anabranch.protocol.SwitchRequests.TableSize;
import io.anabranch.shard.query.MemoryAccount;
import io.anabranch.shard.role.Database;
import io.anabranch.shard.role.TableReader;
import io.anabranch.store.Compression;
import io.anabranch.store.Snapshot;
import java.io.ByteArrayOutputStream;
import java.time.Duration;
import java.util.Arrays;
import java.util.Map;
import java.util.function.LongSupplier;

/** Converts some rows of each table of one request, on one thread, within one budget. */
final class GrowthSample {
  private static final int ROWS_OF_AN_END = 128;
  private static final int BYTES_OF_AN_END = 1 << 20;

  /** After so long, which costly conversions or many tables can take, a sample is a row. */
  private static final long PATIENCE_NANOS = Duration.ofMillis(250).toNanos();

  /** Counted by steps, so that it also ends a row half way. Later rows are taken not to grow. */
  private static final long BUDGET_NANOS = Duration.ofSeconds(1).toNanos();

  private final LongSupplier nanos;
  private final long startNanos;
  private final Steps steps = Steps.boundedForEachRow(this::requireBudget, _ -> {});
  private long nanosPerStep;

  GrowthSample(LongSupplier nanos) {
    this.nanos = nanos;
    this.startNanos = nanos.getAsLong();
  }

  /** A mapping of another layout than its table has now is passed over. */
  TableSize of(
      TableSize size, Map<TableId, RowMapping> copies, Database database, Snapshot snapshot) {
    RowMapping mapping = copies.get(size.table());
    if (mapping == null || !database.schema().table(size.table()).layout().equals(mapping.from())) {
      return size;
    }
    TableReader table = database.table(size.table(), snapshot);
    Translator translator = translator(mapping);
    double perRow =
        MemoryAccount.LARGE_SCANS.run(
            () -> (perRow(table, translator, false) + perRow(table, translator, true)) / 2);
    return size.growingBy(Math.round(Math.max(0, perRow) * size.rows()));
  }

  /** Returns a translator that fails once the budget is spent. */
  Translator translator(RowMapping mapping) {
    nanosPerStep = Math.max(nanosPerStep, CostlyExpressions.nanosPerStep(mapping.values()));
    return new Translator(mapping).counting(steps);
  }

  private void requireBudget() {
    if (steps.total() * nanosPerStep > BUDGET_NANOS) {
      throw new SqlException(SqlState.PROGRAM_LIMIT_EXCEEDED, "the sample takes too many steps");
    }
  }

  /** The two ends of a table are often its oldest and its newest rows. */
  private double perRow(TableReader table, Translator translator, boolean fromTheEnd) {
    var before = new ByteArrayOutputStream();
    var after = new ByteArrayOutputStream();
    int count = 0;
    long ofLongRows = 0;
    long longBytes = 0;
    try (RowCursor rows = table.scan(KeyRange.ALL, fromTheEnd)) {
      while (count < ROWS_OF_AN_END
          && longBytes + before.size() + after.size() < BYTES_OF_AN_END
          && (count == 0 || nanos.getAsLong() - startNanos < PATIENCE_NANOS)
          && rows.next()) {
        Bytes row = rows.value();
        LargeWork.expect(row.length());
        Bytes grown = translated(translator, row);
        if (Math.max(row.length(), grown.length()) > BYTES_OF_AN_END) {
          ofLongRows += sizeOfLong(grown) - sizeOfLong(row);
          longBytes += (long) row.length() + grown.length();
        } else {
          before.writeBytes(row.array());
          after.writeBytes(grown.array());
        }
        count++;
      }
    }
    int growth = Compression.sizeOf(after.toByteArray()) - Compression.sizeOf(before.toByteArray());
    return (double) (growth + ofLongRows) / Math.max(count, 1);
  }

  /** Compresses only a row's start, since a few copies of all of it could fill the heap. */
  private static long sizeOfLong(Bytes row) {
    int sampled = Math.min(row.length(), BYTES_OF_AN_END);
    return (long) Compression.sizeOf(Arrays.copyOf(row.array(), sampled)) * row.length() / sampled;
  }

  private Bytes translated(Translator translator, Bytes row) {
    try {
      requireBudget();
      return translator.translate(row).row();
    } catch (SqlException _) {
      // The merge reports a row that does not fit.
      return row;
    }
  }
}
