package io.anabranch.importer;

import com.google.common.escape.Escaper;
import com.google.common.escape.Escapers;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/** Values as PostgreSQL prints them. */
record Row(List<@Nullable String> values) {
  private static final String ESCAPED = "\b\f\n\r\t\013\\";
  private static final String LETTERS = "bfnrtv\\";
  private static final Escaper FOR_COPY =
      Escapers.builder()
          .addEscape('\\', "\\\\")
          .addEscape('\n', "\\n")
          .addEscape('\r', "\\r")
          .addEscape('\t', "\\t")
          .build();

  /** What a value takes in memory beside its characters. */
  private static final int OVERHEAD = 16;

  /** Reads a line that COPY has written. */
  static Row ofLine(byte[] line) {
    List<@Nullable String> values = new ArrayList<>();
    for (String field :
        new String(line, 0, line.length - 1, StandardCharsets.UTF_8).split("\t", -1)) {
      values.add(field.equals("\\N") ? null : unescape(field));
    }
    return new Row(values);
  }

  private static String unescape(String field) {
    var text = new StringBuilder(field.length());
    for (int i = 0; i < field.length(); i++) {
      char next = field.charAt(i);
      text.append(next == '\\' ? ESCAPED.charAt(LETTERS.indexOf(field.charAt(++i))) : next);
    }
    return text.toString();
  }

  byte[] line() {
    var line = new StringJoiner("\t", "", "\n");
    values.forEach(value -> line.add(value == null ? "\\N" : FOR_COPY.escape(value)));
    return line.toString().getBytes(StandardCharsets.UTF_8);
  }

  String literals() {
    var list = new StringJoiner(",", "(", ")");
    values.forEach(value -> list.add(Sql.literal(value)));
    return list.toString();
  }

  Row pick(List<Integer> places) {
    List<@Nullable String> picked = new ArrayList<>(places.size());
    places.forEach(place -> picked.add(values.get(place)));
    return new Row(picked);
  }

  boolean isPartial() {
    return values.contains(PgOutput.UNCHANGED);
  }

  /** Takes the unchanged values from an earlier version. Those are never null. */
  Row completedFrom(Row earlier) {
    if (!isPartial()) {
      return this;
    }
    List<@Nullable String> filled = new ArrayList<>(values);
    for (int i = 0; i < filled.size(); i++) {
      if (PgOutput.UNCHANGED.equals(filled.get(i)) && earlier.values.get(i) != null) {
        filled.set(i, earlier.values.get(i));
      }
    }
    return new Row(filled);
  }

  long weight() {
    long weight = 0;
    for (String value : values) {
      weight += OVERHEAD + (value == null ? 0 : value.length());
    }
    return weight;
  }
}
