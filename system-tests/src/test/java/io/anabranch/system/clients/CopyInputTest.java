package io.anabranch.system.clients;

import static io.anabranch.testkit.cluster.TestCluster.PRODUCTION;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.anabranch.testkit.cluster.TestCluster;
import java.io.StringReader;
import java.net.URI;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.postgresql.PGConnection;
import org.postgresql.util.PSQLWarning;

/** What a client sees when the source of its COPY is not what the statement says, or is slow. */
class CopyInputTest {
  @AutoClose private static final TestCluster cluster = TestCluster.start(1, 1);

  private record Sheet(
      String text, Charset charset, String options, String severity, String hint) {}

  @Test
  void psqlShowsWhyAFileWasMisread(@TempDir Path folder) throws Exception {
    cluster.execute(PRODUCTION, "CREATE TABLE sheet (name text PRIMARY KEY, town text)");
    URI production = cluster.url(PRODUCTION);
    for (Sheet sheet :
        List.of(
            new Sheet("\uFEFFa,b\n", UTF_8, "", "WARNING", "byte order mark"),
            new Sheet("town,name\nc,d\n", UTF_8, "HEADER", "WARNING", "in another order"),
            new Sheet("name,town\ne,f\n", UTF_8, "", "WARNING", "Add the option HEADER"),
            new Sheet(
                "Towns,\nname,town\ng,h\n", UTF_8, "HEADER", "WARNING", "The header is on line 2"),
            new Sheet("Towns\nwho,where,why\n", UTF_8, "HEADER", "ERROR", "looks like a title"),
            new Sheet("i;j\n", UTF_8, "", "ERROR", "DELIMITER ';'"),
            new Sheet("k,Köln\n", ISO_8859_1, "", "ERROR", "WINDOWS-1252"),
            new Sheet("l,m\n", UTF_16, "", "ERROR", "UTF-16"),
            new Sheet("n,o\n\n", UTF_8, "", "ERROR", "Line 2 is blank"))) {
      Path file = Files.writeString(folder.resolve("sheet.csv"), sheet.text(), sheet.charset());
      assertThat(
              Program.psql(
                      production,
                      "-c",
                      "TRUNCATE sheet",
                      "-c",
                      "\\copy sheet FROM '" + file + "' CSV " + sheet.options())
                  .await()
                  .output())
          .contains(sheet.severity(), sheet.hint());
    }
  }

  /** psql stops reading a file at the marker, so only other clients send what follows it. */
  @Test
  void rowsAfterTheEndMarkerBringAWarning() throws Exception {
    try (Connection connection = cluster.connect(PRODUCTION)) {
      Sql.execute(connection, "CREATE TABLE marked (k text PRIMARY KEY)");
      var copy = connection.unwrap(PGConnection.class).getCopyAPI();
      assertThat(copy.copyIn("COPY marked FROM STDIN CSV", new StringReader("p\n\\.\nr\n")))
          .isOne();
      assertThat(((PSQLWarning) connection.getWarnings()).getServerErrorMessage().getHint())
          .contains("end marker");
    }
  }

  @Test
  void aCopyThatWaitsForItsSourceIsNotIdle() throws Exception {
    try (Connection connection = cluster.connect(PRODUCTION)) {
      Sql.execute(connection, "CREATE TABLE slowly (k int PRIMARY KEY)");
      connection.setAutoCommit(false);
      Sql.execute(connection, "SET idle_in_transaction_session_timeout = '3s'");
      var copy =
          connection.unwrap(PGConnection.class).getCopyAPI().copyIn("COPY slowly FROM STDIN");
      Thread.sleep(4000);
      copy.writeToCopy(new byte[] {'1', '\n'}, 0, 2);
      assertThat(copy.endCopy()).isOne();
      Thread.sleep(8000);
      assertThatExceptionOfType(SQLException.class).isThrownBy(connection::commit);
    }
  }
}
