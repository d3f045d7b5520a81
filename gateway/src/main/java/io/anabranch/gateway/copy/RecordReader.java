package io.anabranch.gateway.copy;

import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.gateway.limits.Limits;
import io.anabranch.model.type.Texts;
import io.anabranch.query.run.MemoryBudget;
import io.anabranch.query.run.QueryLimits;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Splits the data of a COPY into records, whose fields are ranges of one reused buffer. */
abstract sealed class RecordReader permits LineReader, BinaryReader {
  private static final int NULL = -1;

  /** A field becomes a text, perhaps of two bytes a character, and then a part of a row. */
  private static final int COPIES_TO_PARSE = 4;

  private final Supplier<Optional<ByteBuffer>> chunks;
  private final MemoryBudget.Account memory;
  private boolean exhausted;
  private int[] starts = new int[16];
  private int[] ends = new int[16];
  private int fieldCount;
  private long recordBytes;
  private long longestRecord = 64 << 10;

  byte[] buffer = new byte[128 * 1024];

  /** Where the next record starts. */
  int position;

  int limit;
  long line;

  RecordReader(Supplier<Optional<ByteBuffer>> chunks, MemoryBudget.Account memory) {
    this.chunks = chunks;
    this.memory = memory;
  }

  /** Reads the next record, or returns false at the end of the data. */
  abstract boolean next();

  /** Returns an error at this line, with a hint of its cause if the data suggests one. */
  SqlException explain(SqlException error, long failedLine) {
    return error;
  }

  /** Returns, after the last record, the signs that the data was not read as its author meant. */
  List<SqlException> warnings() {
    return List.of();
  }

  final int fieldCount() {
    return fieldCount;
  }

  final boolean isNull(int field) {
    return starts[field] == NULL;
  }

  final int start(int field) {
    return starts[field];
  }

  final int end(int field) {
    return ends[field];
  }

  /** Returns the record's fields as text, with NULL as the empty string. */
  final List<String> texts() {
    return IntStream.range(0, fieldCount)
        .mapToObj(field ->
            isNull(field) ? "" : Texts.fromUtf8(buffer, start(field), end(field) - start(field)))
        .toList();
  }

  /** Reads past whatever follows an end marker, up to the client's last chunk. */
  final void drain() {
    do {
      position = limit;
    } while (readMore());
  }

  final void clearFields() {
    fieldCount = 0;
    recordBytes = 0;
  }

  /** The room stays reserved, since the row goes on to its shard while the next is read. */
  private void makeRoomToParse(int fieldBytes) {
    recordBytes += fieldBytes;
    if (recordBytes > longestRecord) {
      memory.reserve(COPIES_TO_PARSE * (recordBytes - longestRecord), "a row of COPY data");
      longestRecord = recordBytes;
    }
  }

  final void addNull() {
    addField(NULL, NULL);
  }

  final void addField(int start, int end) {
    if (fieldCount > QueryLimits.RESULT_COLUMNS) {
      throw malformed("extra data after last expected column");
    }
    if (fieldCount == starts.length) {
      starts = Arrays.copyOf(starts, 2 * fieldCount);
      ends = Arrays.copyOf(ends, 2 * fieldCount);
    }
    if (start != NULL) {
      makeRoomToParse(end - start);
    }
    starts[fieldCount] = start;
    ends[fieldCount++] = end;
  }

  /**
   * Makes this many bytes readable from the position, which it may move. False if the data ends
   * first.
   */
  final boolean available(int length) {
    while (limit - position < length) {
      if (!readMore()) {
        return false;
      }
    }
    return true;
  }

  static SqlException malformed(String problem) {
    return new SqlException(SqlState.BAD_COPY_FILE_FORMAT, problem);
  }

  private boolean readMore() {
    ByteBuffer chunk = exhausted ? null : chunks.get().orElse(null);
    if (chunk == null) {
      exhausted = true;
      return false;
    }
    int kept = limit - position;
    if (kept > Limits.MESSAGE_BYTES) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a row of COPY data is over the limit of " + Limits.MESSAGE_BYTES + " bytes",
          null,
          "Look for a quote that is never closed.");
    }
    int length = chunk.remaining();
    if (limit + length > buffer.length) {
      int size =
          kept + length > buffer.length
              ? Math.max(kept + length, 2 * buffer.length)
              : buffer.length;
      memory.reserve(size - buffer.length, "a row of COPY data");
      byte[] target = size == buffer.length ? buffer : new byte[size];
      System.arraycopy(buffer, position, target, 0, kept);
      buffer = target;
      position = 0;
      limit = kept;
    }
    chunk.get(buffer, limit, length);
    limit += length;
    return true;
  }
}
