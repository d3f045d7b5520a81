package io.anabranch.gateway.copy;

import io.anabranch.base.Bytes;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.model.type.Texts;
import io.anabranch.query.run.MemoryBudget;
import io.anabranch.sql.syntax.Copy;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Reads COPY's text and CSV formats by PostgreSQL's rules. Fields are unescaped in place, since
 * they only shrink.
 */
final class LineReader extends RecordReader {
  /** The first line's ending, which every other line must share. */
  private enum Ending {
    UNKNOWN,
    LF,
    CR,
    CRLF
  }

  private final boolean csv;
  private final byte delimiter;
  private final byte quote;
  private final byte escape;
  private final byte[] nullMarker;
  private final BitSet forceNotNull;
  private final BitSet forceNull;
  private final FileShape shape;
  private Ending ending = Ending.UNKNOWN;
  private int endingLength;
  private long firstBlankLine;
  private boolean dataAfterEndMarker;

  LineReader(
      Supplier<Optional<ByteBuffer>> chunks,
      MemoryBudget.Account memory,
      Copy.Options format,
      List<String> columns) {
    this(chunks, memory, format, columns, new FileShape(format, columns));
  }

  private LineReader(
      Supplier<Optional<ByteBuffer>> chunks,
      MemoryBudget.Account memory,
      Copy.Options format,
      List<String> columns,
      FileShape shape) {
    super(() -> chunks.get().map(shape::observe), memory);
    this.shape = shape;
    this.csv = format.format() == Copy.Format.CSV;
    this.delimiter = (byte) format.delimiter();
    this.quote = (byte) format.quote();
    this.escape = (byte) format.escape();
    this.nullMarker = Bytes.utf8(format.nullText()).array();
    this.forceNotNull = positions(columns, format.forceNotNull());
    this.forceNull = positions(columns, format.forceNull());
  }

  @Override
  boolean next() {
    boolean first = line++ == 0;
    if (!available(1)) {
      return false;
    }
    int length = csv ? measureCsvLine() : measureTextLine();
    int start = position;
    position += length + endingLength;
    // Values are checked as they are parsed. That misses a header, and comes too late to say that
    // a whole file is in another encoding.
    if (first) {
      var _ = Texts.fromUtf8(buffer, start, length);
    }
    if (length == 2 && buffer[start] == '\\' && buffer[start + 1] == '.') {
      dataAfterEndMarker = available(1);
      return false;
    }
    if (firstBlankLine == 0 && isBlank(start, start + length)) {
      firstBlankLine = line;
    }
    clearFields();
    int end = start + length;
    while (start <= end) {
      start = 1 + (csv ? csvField(start, end) : textField(start, end));
    }
    return true;
  }

  @Override
  SqlException explain(SqlException error, long failedLine) {
    boolean blamesData =
        error.state().code().startsWith("22") || error.state() == SqlState.NOT_NULL_VIOLATION;
    if (!blamesData || error.hint() != null) {
      return error;
    }
    Optional<String> blank =
        Optional.of(
                "Line %d is blank, and COPY reads every line as a row. Remove it."
                    .formatted(failedLine))
            .filter(_ -> failedLine == firstBlankLine);
    return shape
        .hint(error, failedLine)
        .or(() -> blank)
        .map(hint ->
            new SqlException(
                error.state(), error.getMessage(), error.detail(), hint, error.subject()))
        .orElse(error);
  }

  @Override
  List<SqlException> warnings() {
    Optional<String> ignored =
        Optional.of(
                "Line %d is the end marker \\., and all that follows it was ignored. If it is a value, %s."
                    .formatted(line, csv ? "quote it" : "double its backslash"))
            .filter(_ -> dataAfterEndMarker);
    return Stream.concat(shape.warning().stream(), ignored.stream())
        .map(hint ->
            new SqlException(
                SqlState.WARNING, "COPY may not have read the data as it was meant", null, hint))
        .toList();
  }

  private boolean isBlank(int start, int end) {
    int next = start;
    while (next < end && (buffer[next] == delimiter || buffer[next] == ' ')) {
      next++;
    }
    return next == end;
  }

  private int measureTextLine() {
    int length = 0;
    for (; position + length < limit || available(length + 1); length++) {
      byte next = buffer[position + length];
      if (next == '\n' || next == '\r') {
        return endLine(length);
      }
      if (next == '\\' && available(length + 2)) {
        length++;
      }
    }
    endingLength = 0;
    return length;
  }

  private int measureCsvLine() {
    boolean quoted = false;
    int length = 0;
    for (; position + length < limit || available(length + 1); length++) {
      byte next = buffer[position + length];
      if (quoted
          && next == escape
          && escape != quote
          && available(length + 2)
          && isEscapable(buffer[position + length + 1])) {
        length++;
      } else if (next == quote) {
        quoted = !quoted;
      } else if (next == '\n' || next == '\r') {
        if (!quoted) {
          return endLine(length);
        }
        line += next == (ending == Ending.CR ? '\r' : '\n') ? 1 : 0;
      }
    }
    endingLength = 0;
    return length;
  }

  private int endLine(int length) {
    Ending found = Ending.LF;
    if (buffer[position + length] == '\r') {
      found =
          ending != Ending.CR && available(length + 2) && buffer[position + length + 1] == '\n'
              ? Ending.CRLF
              : Ending.CR;
    }
    if (ending != Ending.UNKNOWN && ending != found) {
      String name = found == Ending.LF ? "newline" : "carriage return";
      throw new SqlException(
          SqlState.BAD_COPY_FILE_FORMAT,
          (csv ? "unquoted " : "literal ") + name + " found in data",
          null,
          "Every line must end as the first does. Inside a value, "
              + (csv ? "quote it." : "write \\n or \\r."));
    }
    ending = found;
    endingLength = found == Ending.CRLF ? 2 : 1;
    return length;
  }

  /** Adds the field that begins at the start, and returns where it stops. */
  private int textField(int start, int lineEnd) {
    int stop = start;
    boolean escaped = false;
    for (; stop < lineEnd && buffer[stop] != delimiter; stop++) {
      if (buffer[stop] == '\\') {
        escaped = true;
        stop++;
      }
    }
    // A backslash that ends the input is dropped.
    int end = stop > lineEnd ? lineEnd - 1 : stop;
    if (isNullMarker(start, end)) {
      addNull();
    } else {
      addField(start, escaped ? unescape(start, end) : end);
    }
    return stop;
  }

  private int unescape(int start, int stop) {
    int written = start;
    int read = start;
    while (read < stop) {
      int value = buffer[read++];
      if (value == '\\') {
        boolean hex =
            buffer[read] == 'x' && read + 1 < stop && Character.digit(buffer[read + 1], 16) >= 0;
        if (hex || Character.digit(buffer[read], 8) >= 0) {
          int radix = hex ? 16 : 8;
          int last = Math.min(stop, read + 3);
          value = 0;
          for (read += hex ? 1 : 0;
              read < last && Character.digit(buffer[read], radix) >= 0;
              read++) {
            value = value * radix + Character.digit(buffer[read], radix);
          }
        } else {
          value = escapedCharacter(buffer[read++]);
        }
      }
      buffer[written++] = (byte) value;
    }
    return written;
  }

  private static int escapedCharacter(byte letter) {
    return switch (letter) {
      case 'b' -> '\b';
      case 'f' -> '\f';
      case 'n' -> '\n';
      case 'r' -> '\r';
      case 't' -> '\t';
      case 'v' -> 0x0b;
      case '.' -> throw malformed("end-of-copy marker is not alone on its line");
      default -> letter;
    };
  }

  private int csvField(int start, int lineEnd) {
    int written = start;
    int read = start;
    boolean quoted = false;
    boolean sawQuote = false;
    for (; read < lineEnd && (quoted || buffer[read] != delimiter); read++) {
      byte next = buffer[read];
      if (quoted && next == escape && read + 1 < lineEnd && isEscapable(buffer[read + 1])) {
        buffer[written++] = buffer[++read];
      } else if (next == quote) {
        quoted = !quoted;
        sawQuote = true;
      } else {
        buffer[written++] = next;
      }
    }
    if (quoted) {
      throw malformed("unterminated CSV quoted field");
    }
    boolean mayBeNull = sawQuote ? forceNull.get(fieldCount()) : !forceNotNull.get(fieldCount());
    if (mayBeNull && isNullMarker(start, written)) {
      addNull();
    } else {
      addField(start, written);
    }
    return read;
  }

  private boolean isEscapable(byte next) {
    return next == quote || next == escape;
  }

  private boolean isNullMarker(int start, int end) {
    return end - start == nullMarker.length
        && Arrays.equals(buffer, start, end, nullMarker, 0, nullMarker.length);
  }

  private static BitSet positions(List<String> columns, List<String> chosen) {
    var positions = new BitSet();
    for (int i = 0; i < columns.size(); i++) {
      positions.set(i, chosen.contains(columns.get(i)));
    }
    return positions;
  }
}
