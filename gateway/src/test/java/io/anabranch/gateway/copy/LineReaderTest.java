package io.anabranch.gateway.copy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.anabranch.query.run.MemoryBudget;
import io.anabranch.sql.parse.Parser;
import io.anabranch.sql.syntax.Copy;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Clients cut their data anywhere, so each input is read in chunks of every size. */
class LineReaderTest {
  @Test
  void textEscapesAreUndone() {
    assertReads(
        "", "a\\tb\t\\N\t\\\\N\n\\101\\x41\\xg\t\t\\\n\n", "1:[a\tb, null, \\N]", "2:[AAxg, , \n]");
  }

  @Test
  void aBackslashThatEndsTheInputIsNoPartOfItsField() {
    assertReads("(NULL '')", "a\t\\", "1:[a, null]");
    assertReads("", "\\N\\", "1:[null]");
    assertReads("", "a\\\\", "1:[a\\]");
  }

  @Test
  void quotedFieldsSpanLinesAndCountThem() {
    assertReads("CSV", "\"a\r\n\"\"b\",,\"\"\r\nx\"y,z\"", "2:[a\r\n\"b, null, ]", "3:[xy,z]");
  }

  @Test
  void theEndMarkerEndsTheData() {
    assertReads("CSV", "\"\\.\"\r\\.\rignored", "1:[\\.]");
  }

  @Test
  void malformedDataIsRefused() {
    assertThatThrownBy(() -> read("", "a\nb\r\n", 1))
        .hasMessage("literal carriage return found in data");
    assertThatThrownBy(() -> read("", "a\\.b\n", 1)).hasMessageContaining("end-of-copy marker");
    assertThatThrownBy(() -> read("CSV", "a,\"b\n", 1)).hasMessage("unterminated CSV quoted field");
  }

  @Test
  void aLineMayBeLongerThanTheBuffer() {
    String value = "x".repeat(1 << 20);
    assertThat(read("", "a\n" + value + "\tb\n", 70_000))
        .containsExactly("1:[a]", "2:[" + value + ", b]");
  }

  private static void assertReads(String options, String data, String... records) {
    for (int chunk = 1; chunk <= data.length(); chunk++) {
      assertThat(read(options, data, chunk)).as("chunks of %d", chunk).containsExactly(records);
    }
  }

  private static List<String> read(String options, String data, int chunk) {
    Iterator<String> chunks =
        com.google.common.base.Splitter.fixedLength(chunk).split(data).iterator();
    var copy = (Copy.In) Parser.parse("COPY t FROM STDIN " + options).getFirst().statement();
    var reader =
        new LineReader(
            () ->
                chunks.hasNext()
                    ? Optional.of(StandardCharsets.UTF_8.encode(chunks.next()))
                    : Optional.empty(),
            new MemoryBudget(1 << 30).open(),
            copy.options(),
            List.of());
    List<String> records = new ArrayList<>();
    while (reader.next()) {
      records.add(
          reader.line
              + ":"
              + IntStream.range(0, reader.fieldCount())
                  .mapToObj(i ->
                      reader.isNull(i)
                          ? null
                          : new String(
                              reader.buffer,
                              reader.start(i),
                              reader.end(i) - reader.start(i),
                              StandardCharsets.UTF_8))
                  .toList());
    }
    return records;
  }
}
