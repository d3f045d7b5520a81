package io.anabranch.gateway.exec;

import io.anabranch.base.Bytes;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.gateway.limits.Limits;
import io.anabranch.gateway.limits.MemoryBudget;
import io.anabranch.model.type.Type;
import io.anabranch.model.type.Values;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Sorts any number of rows in bounded memory, by spilling sorted runs to disk. With no keys, it
 * keeps them in order of arrival.
 */
public final class Sorter {
  /** Bounds the open files and read buffers of one sort. */
  private static final int MOST_RUNS = 64;

  private static final int READ_BUFFER_BYTES = 32 * 1024;

  /**
   * A sort may hold this much even when the gateway's budget is spent, so that runs are never tiny.
   */
  private static final int SMALLEST_RUN_BYTES = 1 << 20;

  private record Run(FileChannel file, long rows, long bytes) {}

  private final Execution execution;
  private final List<Type> types;
  private final RowOrder order;
  private final long limit;
  private final MemoryBudget.Account memory;
  private final List<List<Object>> rows = new ArrayList<>();
  private final List<Run> runs = new ArrayList<>();
  private final List<FileChannel> files = new ArrayList<>();
  private final RowSource cleanup;
  private long heldBytes;

  /** Sorts rows of these types, of which only the first {@code limit} are needed. */
  public Sorter(Execution execution, List<Type> types, RowOrder order, long limit) {
    this.execution = execution;
    this.types = types;
    this.order = order;
    this.limit = limit;
    this.memory = execution.session().services().memory().open();
    this.cleanup = execution.owning(RowSource.EMPTY, this::free);
  }

  /** Reads all of the input, and returns it in order. */
  public static RowSource sort(
      Execution execution, RowSource input, List<Type> types, RowOrder order, long limit) {
    Sorter sorter = new Sorter(execution, types, order, limit);
    input.drain(sorter::add);
    return sorter.finish();
  }

  public void add(List<Object> row) {
    execution.checkCancelled();
    rows.add(row);
    long size = RowSizes.of(row);
    heldBytes += size;
    boolean fits = memory.tryReserve(size) || heldBytes < SMALLEST_RUN_BYTES;
    if (!fits || heldBytes > Limits.SORT_MEMORY_BYTES) {
      runs.add(write(sortHeld()));
      forgetHeld();
      if (runs.size() == MOST_RUNS) {
        mergeRuns();
      }
    } else if (rows.size() > 1024 && rows.size() / 2 > limit) {
      rows.sort(order);
      List<List<Object>> kept = List.copyOf(rows.subList(0, (int) limit));
      forgetHeld();
      kept.forEach(this::add);
    }
  }

  public RowSource finish() {
    List<RowSource> sources = new ArrayList<>(runs.stream().map(this::read).toList());
    sources.add(sortHeld());
    return cleanup.feeding(RowSource.merge(sources, order));
  }

  private RowSource sortHeld() {
    rows.sort((left, right) -> {
      execution.checkCancelled();
      return order.compare(left, right);
    });
    return RowSource.of(rows).slice(0, limit);
  }

  private void forgetHeld() {
    rows.clear();
    heldBytes = 0;
    memory.releaseAll();
  }

  private void mergeRuns() {
    Run merged =
        write(RowSource.merge(runs.stream().map(this::read).toList(), order).slice(0, limit));
    runs.forEach(run -> close(run.file()));
    runs.clear();
    runs.add(merged);
  }

  private Run write(RowSource sorted) {
    if (runs.stream().mapToLong(Run::bytes).sum() > Limits.SORT_DISK_BYTES) {
      throw new SqlException(
          SqlState.CONFIGURATION_LIMIT_EXCEEDED,
          "a sort needs more than " + (Limits.SORT_DISK_BYTES >> 30) + " GB of temporary files",
          null,
          "Order by the primary key or an index, or add a LIMIT.");
    }
    try {
      // The file is unlinked as it is opened, so not even a crash leaves it behind.
      FileChannel file =
          FileChannel.open(
              Files.createTempFile(execution.session().services().scratch(), "sort", null),
              StandardOpenOption.READ,
              StandardOpenOption.WRITE,
              StandardOpenOption.DELETE_ON_CLOSE);
      files.add(file);
      var output =
          new DataOutputStream(
              new BufferedOutputStream(Channels.newOutputStream(file), 8 * READ_BUFFER_BYTES));
      long count = 0;
      for (List<Object> row = sorted.next(); row != null; row = sorted.next(), count++) {
        execution.checkCancelled();
        writeRow(row, output);
      }
      output.flush();
      long bytes = file.position();
      return new Run(file.position(0), count, bytes);
    } catch (IOException e) {
      throw failed(e);
    }
  }

  private void writeRow(List<Object> row, DataOutputStream output) throws IOException {
    for (int i = 0; i < types.size(); i++) {
      Object value = row.get(i);
      if (value == null) {
        output.writeInt(-1);
        continue;
      }
      Bytes encoded = Values.encode(types.get(i), value);
      output.writeInt(encoded.length());
      output.write(encoded.array());
    }
  }

  private RowSource read(Run run) {
    var input =
        new DataInputStream(
            new BufferedInputStream(Channels.newInputStream(run.file()), READ_BUFFER_BYTES));
    RowSource endless = () -> readRow(input);
    return endless.slice(0, run.rows());
  }

  private List<Object> readRow(DataInputStream input) {
    try {
      Object[] row = new Object[types.size()];
      for (int i = 0; i < row.length; i++) {
        int length = input.readInt();
        row[i] =
            length < 0 ? null : Values.decode(types.get(i), Bytes.wrap(input.readNBytes(length)));
      }
      return Arrays.asList(row);
    } catch (IOException e) {
      throw failed(e);
    }
  }

  private void free() {
    memory.close();
    files.forEach(Sorter::close);
  }

  private static void close(FileChannel file) {
    try {
      file.close();
    } catch (IOException e) {
      throw failed(e);
    }
  }

  private static SqlException failed(IOException cause) {
    return new SqlException(
        SqlState.IO_ERROR, "could not use a temporary file for sorting: " + cause.getMessage());
  }
}
