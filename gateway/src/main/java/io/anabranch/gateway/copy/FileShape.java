package io.anabranch.gateway.copy;

import com.google.common.base.CharMatcher;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.sql.syntax.Copy;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;

/**
 * Looks at the first lines of text or CSV data for the ways in which a file from a spreadsheet
 * differs from what the COPY says of it. It only explains: the rows are read as PostgreSQL reads
 * them, whatever it finds.
 */
final class FileShape {
  private static final int OPENING_BYTES = 8 * 1024;
  private static final int OPENING_LINES = 20;
  private static final String BYTE_ORDER_MARK = "\uFEFF";
  private static final List<Character> DELIMITERS = List.of(',', ';', '\t', '|');
  private static final CharMatcher NAME_NOISE =
      CharMatcher.whitespace().or(CharMatcher.anyOf("_-\"" + BYTE_ORDER_MARK));

  private final Copy.Options options;
  private final List<String> columns;
  private final ByteBuffer opening = ByteBuffer.allocate(OPENING_BYTES);

  FileShape(Copy.Options options, List<String> columns) {
    this.options = options;
    this.columns = columns.stream().map(FileShape::plain).toList();
  }

  /** Keeps what fits of a chunk, without consuming it. */
  ByteBuffer observe(ByteBuffer chunk) {
    opening.put(chunk.slice(chunk.position(), Math.min(chunk.remaining(), opening.remaining())));
    return chunk;
  }

  /** Returns the likely cause of an error in the data. */
  Optional<String> hint(SqlException error, long line) {
    if (error.state() == SqlState.CHARACTER_NOT_IN_REPERTOIRE) {
      return Optional.of(encodingHint());
    }
    // The file's shape is right if many rows have loaded.
    List<String> lines = line <= OPENING_LINES ? lines() : List.of();
    return otherDelimiter(lines).or(() -> misreading(lines)).or(() -> title(lines));
  }

  /** Returns why rows that were loaded may not be what the user meant. */
  Optional<String> warning() {
    return misreading(lines());
  }

  private String encodingHint() {
    int start = Short.toUnsignedInt(opening.getShort(0));
    return start == 0xfffe || start == 0xfeff
        ? "The data is in UTF-16. Convert it first: iconv -f UTF-16 -t UTF-8."
        : "COPY reads UTF-8 without zero bytes. Convert another encoding first, as with iconv -f WINDOWS-1252 -t UTF-8.";
  }

  /** Goes by the first line that any delimiter splits into the columns, which passes a title. */
  private Optional<String> otherDelimiter(List<String> lines) {
    for (String line : lines) {
      if (fields(line, options.delimiter()).size() == columns.size()) {
        break;
      }
      for (char other : DELIMITERS) {
        if (fields(line, other).size() == columns.size()) {
          return Optional.of(
              "The fields seem to be separated by %s. Use the options (FORMAT csv, DELIMITER %s)."
                  .formatted(
                      other == '\t' ? "tabs" : "\"" + other + "\"",
                      other == '\t' ? "E'\\t'" : "'" + other + "'"));
        }
      }
    }
    return Optional.empty();
  }

  private Optional<String> misreading(List<String> lines) {
    for (int number = 1; number <= lines.size(); number++) {
      List<String> names =
          fields(lines.get(number - 1), options.delimiter()).stream()
              .map(FileShape::plain)
              .toList();
      // In a table of one column, a value may well equal the column's name.
      if (names.size() == columns.size()
          && Set.copyOf(names).equals(Set.copyOf(columns))
          && (columns.size() > 1 || number == 1)) {
        return misplacedNames(number, names.equals(columns));
      }
    }
    return !skipsHeader() && !lines.isEmpty() && lines.getFirst().startsWith(BYTE_ORDER_MARK)
        ? Optional.of(
            "The data starts with a byte order mark, which is read as part of the first value. Remove it: tail -c +4.")
        : Optional.empty();
  }

  private Optional<String> misplacedNames(int line, boolean inOrder) {
    if (line > 1) {
      return Optional.of(
          "The header is on line %d, below a title or a blank line, and HEADER skips only line 1. Remove the lines above it: tail -n +%d."
              .formatted(line, line));
    }
    if (!skipsHeader()) {
      return Optional.of("Line 1 names the columns, and is read as a row. Add the option HEADER.");
    }
    return inOrder
        ? Optional.empty()
        : Optional.of(
            "The header names the columns in another order, and COPY goes by position. List them after the table's name, in the file's order.");
  }

  /** Finds a title above a header whose names are not the table's. */
  private Optional<String> title(List<String> lines) {
    if (!skipsHeader() || lines.size() < 2 || columns.size() == 1) {
      return Optional.empty();
    }
    long filled =
        fields(lines.getFirst(), options.delimiter()).stream()
            .filter(field -> !field.isBlank())
            .count();
    return filled > 1
        ? Optional.empty()
        : Optional.of(
            "Line 1 looks like a title or a blank line, and HEADER skips only that line. Remove the lines above the header.");
  }

  private boolean skipsHeader() {
    return options.header() != Copy.Header.NONE;
  }

  private List<String> lines() {
    return new String(opening.array(), 0, opening.position(), StandardCharsets.UTF_8)
        .lines()
        .limit(OPENING_LINES)
        .toList();
  }

  private static List<String> fields(String line, char delimiter) {
    List<String> fields = new ArrayList<>();
    boolean quoted = false;
    int start = 0;
    for (int i = 0; i < line.length(); i++) {
      quoted ^= line.charAt(i) == '"';
      if (!quoted && line.charAt(i) == delimiter) {
        fields.add(line.substring(start, i));
        start = i + 1;
      }
    }
    fields.add(line.substring(start));
    return fields;
  }

  private static String plain(String name) {
    return NAME_NOISE.removeFrom(name).toLowerCase(Locale.ROOT);
  }
}
