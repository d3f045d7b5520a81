package io.anabranch.query.run;

import com.google.common.io.CountingOutputStream;
import io.anabranch.base.Bytes;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.model.type.Type;
import io.anabranch.model.type.Values;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Rows in a temporary file, which any number of readers can go through at their own pace. */
final class SpillFile implements AutoCloseable {
  private static final int READ_BUFFER_BYTES = 32 * 1024;
  private static final int BYTES_PER_DISK_CHECK = 1 << 20;

  private final FileChannel file;
  private final List<Type> types;
  private long rows;
  private long bytes;
  private long longestRow;
  private long diskCheckedThrough;

  private SpillFile(FileChannel file, List<Type> types) {
    this.file = file;
    this.types = types;
  }

  /** Writes all the rows that remain. */
  static SpillFile of(Execution execution, List<Type> types, RowSource rows) {
    try {
      // The file is unlinked as it is opened, so not even a crash leaves it behind.
      var spill =
          new SpillFile(
              FileChannel.open(
                  Files.createTempFile(execution.host().scratch(), "sort", null),
                  StandardOpenOption.READ,
                  StandardOpenOption.WRITE,
                  StandardOpenOption.DELETE_ON_CLOSE),
              types);
      try {
        spill.write(execution, rows, 8 * READ_BUFFER_BYTES);
        return spill;
      } catch (IOException | RuntimeException e) {
        spill.close();
        throw e;
      }
    } catch (IOException e) {
      throw failed(e);
    }
  }

  static void requireRoomFor(long bytes) {
    if (bytes > QueryLimits.SORT_DISK_BYTES) {
      throw new SqlException(
          SqlState.CONFIGURATION_LIMIT_EXCEEDED,
          "a sort, a join or a WITH query needs more than "
              + (QueryLimits.SORT_DISK_BYTES >> 30)
              + " GB of temporary files",
          null,
          "Order by the primary key or an index, or add a LIMIT.");
    }
  }

  long bytes() {
    return bytes;
  }

  long longestRow() {
    return longestRow;
  }

  void append(Execution execution, List<List<Object>> more) {
    try {
      write(execution, RowSource.of(more), 4096);
    } catch (IOException e) {
      throw failed(e);
    }
  }

  /** Reads the rows that one {@link #append} has written. */
  List<List<Object>> read(long offset, int length, int count) {
    var input =
        new DataInputStream(
            new BufferedInputStream(new Reader(offset), Math.clamp(length, 1, READ_BUFFER_BYTES)));
    return Stream.generate(() -> readRow(input)).limit(count).toList();
  }

  RowSource read() {
    var input = new DataInputStream(new BufferedInputStream(new Reader(0), READ_BUFFER_BYTES));
    return new RowSource() {
      private long given;

      @Override
      public @Nullable List<Object> next() {
        if (given == rows) {
          return null;
        }
        given++;
        return readRow(input);
      }
    };
  }

  @Override
  public void close() {
    try {
      file.close();
    } catch (IOException e) {
      throw failed(e);
    }
  }

  private void write(Execution execution, RowSource source, int bufferBytes) throws IOException {
    var counted =
        new CountingOutputStream(
            new BufferedOutputStream(Channels.newOutputStream(file), bufferBytes));
    var output = new DataOutputStream(counted);
    for (List<Object> row = source.next(); row != null; row = source.next(), rows++) {
      execution.checkCancelled();
      long start = bytes + counted.getCount();
      if (start >= diskCheckedThrough) {
        requireRoomFor(start);
        requireFreeDisk(execution);
        diskCheckedThrough = start + BYTES_PER_DISK_CHECK;
      }
      writeRow(row, output);
      longestRow = Math.max(longestRow, bytes + counted.getCount() - start);
    }
    output.flush();
    bytes += counted.getCount();
  }

  private static void requireFreeDisk(Execution execution) {
    if (execution.host().freeScratchBytes() < QueryLimits.FREE_DISK_BYTES) {
      throw new SqlException(
          SqlState.DISK_FULL,
          "a query needs temporary files, and the gateway's disk has under "
              + (QueryLimits.FREE_DISK_BYTES >> 20)
              + " MB free",
          null,
          "Work on fewer rows at a time, or free some disk.");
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

  private static SqlException failed(IOException cause) {
    return new SqlException(
        SqlState.IO_ERROR, "could not use a temporary file: " + cause.getMessage());
  }

  /** Keeps a position of its own, where the channel has only one. */
  private final class Reader extends InputStream {
    private long position;

    Reader(long position) {
      this.position = position;
    }

    @Override
    public int read(byte[] into, int from, int length) throws IOException {
      int read = file.read(ByteBuffer.wrap(into, from, length), position);
      position += Math.max(0, read);
      return read;
    }

    @Override
    public int read() throws IOException {
      var one = new byte[1];
      return read(one, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(one[0]);
    }
  }
}
