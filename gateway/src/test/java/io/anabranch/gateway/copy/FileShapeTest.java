package io.anabranch.gateway.copy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.query.run.MemoryBudget;
import io.anabranch.sql.parse.Parser;
import io.anabranch.sql.syntax.Copy;
import java.nio.ByteBuffer;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Reads files as spreadsheets and people save them, for a table of three columns. */
class FileShapeTest {
  private static final String HEADER = "id,first_name,city\n";
  private static final String ROW = "1,Zoë,\"Paris, TX\"\n";

  @Test
  void anotherDelimiterIsNamed() {
    assertThat(hint("CSV HEADER", "id;first_name;city\n1;Zoë;Paris, TX\n", 2))
        .contains("DELIMITER ';'");
    assertThat(hint("CSV", "1\tZoë\tParis\n", 1)).contains("DELIMITER E'\\t'");
    assertThat(hint("", ROW, 1)).contains("FORMAT csv, DELIMITER ','");
  }

  @Test
  void linesAboveTheHeaderAreNamed() {
    assertThat(hint("CSV HEADER", "Customers\n\nID,First name,City\n" + ROW, 2))
        .contains("tail -n +3");
    assertThat(hint("CSV HEADER", ("\n" + HEADER + ROW).replace("\n", "\r\n"), 2))
        .contains("tail -n +2");
    assertThat(hint("CSV HEADER", "Kunden,,\nNr,Vorname,Ort\n" + ROW, 2)).contains("a title");
  }

  @Test
  void aBlankLineIsNamedWhereverItIs() {
    assertThat(hint("CSV HEADER", HEADER + "\n" + ROW, 2)).contains("Line 2 is blank");
    assertThat(hint("CSV HEADER", HEADER + ROW.repeat(999) + ",,\n", 1001))
        .contains("Line 1001 is blank");
  }

  @Test
  void aBadValueInAWellFormedFileGetsNoHint() {
    assertThat(hint("CSV HEADER", HEADER + ROW + "x;y;z,b,c\n\n", 3)).isNull();
  }

  @Test
  void rowsThatMayBeMisreadGetAWarning() {
    assertThat(warnings("CSV", HEADER + ROW)).singleElement().asString().contains("HEADER");
    assertThat(warnings("CSV HEADER", "id,city,first_name\n" + ROW))
        .singleElement()
        .asString()
        .contains("another order");
    assertThat(warnings("CSV HEADER", "Customers,,\n" + HEADER + ROW))
        .singleElement()
        .asString()
        .contains("line 2");
    assertThat(warnings("CSV", "\uFEFF" + ROW)).singleElement().asString().contains("order mark");
    assertThat(warnings("CSV", ROW + "\\.\n" + ROW)).singleElement().asString().contains("Line 2");
  }

  @Test
  void aCleanFileGetsNone() {
    assertThat(warnings("CSV HEADER", "\uFEFF" + HEADER + ROW + "\\.\n")).isEmpty();
    assertThat(warnings("CSV HEADER", "a,b,c\n" + ROW)).isEmpty();
    assertThat(warnings("CSV", "")).isEmpty();
  }

  @Test
  void aHeaderInAnotherEncodingIsRefused() {
    for (Charset charset : List.of(StandardCharsets.UTF_16, StandardCharsets.ISO_8859_1)) {
      LineReader reader = reader("CSV HEADER", "id,prénom,city\n".getBytes(charset));
      assertThatExceptionOfType(SqlException.class)
          .isThrownBy(reader::next)
          .matches(error -> error.state() == SqlState.CHARACTER_NOT_IN_REPERTOIRE)
          .extracting(error -> reader.explain(error, 1).hint())
          .asString()
          .contains(charset.equals(StandardCharsets.UTF_16) ? "-f UTF-16" : "-f WINDOWS-1252");
    }
  }

  /** Returns the hint for a line that the table refused. */
  private static @Nullable String hint(String options, String data, int badLine) {
    LineReader reader = reader(options, data.getBytes(StandardCharsets.UTF_8));
    while (reader.line < badLine) {
      assertThat(reader.next()).isTrue();
    }
    return reader.explain(RecordReader.malformed("refused"), badLine).hint();
  }

  private static List<String> warnings(String options, String data) {
    LineReader reader = reader(options, data.getBytes(StandardCharsets.UTF_8));
    for (boolean more = true; more; ) {
      more = reader.next();
    }
    return reader.warnings().stream().map(warning -> String.valueOf(warning.hint())).toList();
  }

  private static LineReader reader(String options, byte[] data) {
    var chunks = new ArrayDeque<>(List.of(ByteBuffer.wrap(data)));
    var copy = (Copy.In) Parser.parse("COPY t FROM STDIN " + options).getFirst().statement();
    return new LineReader(
        () -> Optional.ofNullable(chunks.poll()),
        new MemoryBudget(1 << 30).open(),
        copy.options(),
        List.of("id", "first_name", "city"));
  }
}
