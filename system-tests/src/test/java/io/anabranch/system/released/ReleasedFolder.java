package io.anabranch.system.released;

import static io.anabranch.testkit.cluster.TestCluster.PRODUCTION;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.anabranch.base.Folders;
import io.anabranch.testkit.cluster.CommandLine;
import io.anabranch.testkit.cluster.TestCluster;
import java.io.IOException;
import java.io.StringWriter;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import org.postgresql.PGConnection;

/** A cluster's folder as the released version left it. scripts/released-folders makes them. */
record ReleasedFolder(TestCluster cluster) implements AutoCloseable {
  /** Unpacks the folder of one of the script's cases, and starts no node. */
  static ReleasedFolder unpack(String name) throws IOException {
    return new ReleasedFolder(
        TestCluster.unpack(Path.of("src/test/resources/released", name + ".tar.xz")));
  }

  /** Checks every table of every database against the rows that the released version gave. */
  void assertEveryRow() throws IOException, SQLException {
    List<Path> files = Folders.list(cluster.folder().resolve("expected"));
    assertThat(files).isNotEmpty();
    for (Path file : files) {
      String[] names = file.getFileName().toString().split("\\.");
      assertRows(names[0], names[1], names[0]);
    }
  }

  /** Checks that a table now holds the rows that the released version gave for it in a database. */
  void assertRows(String database, String table, String releasedDatabase)
      throws IOException, SQLException {
    Path expected = cluster.folder().resolve("expected").resolve(releasedDatabase + "." + table);
    assertThat(rows(database, table))
        .as("%s on %s", table, database)
        .isEqualTo(Files.readAllLines(expected).stream().sorted().toList());
  }

  List<String> rows(String database, String table) throws IOException, SQLException {
    var text = new StringWriter();
    try (var connection = cluster.connect(database);
        var statement = connection.createStatement()) {
      // The driver sends this machine's zone.
      statement.execute("SET timezone = 'UTC'");
      connection
          .unwrap(PGConnection.class)
          .getCopyAPI()
          .copyOut("COPY (SELECT * FROM " + table + ") TO STDOUT", text);
    }
    return text.toString().lines().sorted().toList();
  }

  void assertUserLogsIn() throws IOException, SQLException {
    var environment = new HashMap<>(cluster.environment());
    environment.put(
        "ANABRANCH_TOKEN",
        new ObjectMapper()
            .readTree(cluster.folder().resolve("ana.json").toFile())
            .get("token")
            .asText());
    String url = CommandLine.run(environment, List.of("url", PRODUCTION)).output().strip();
    try (var connection = TestCluster.connect(URI.create(url))) {
      assertThat(connection.getMetaData().getUserName()).isEqualTo("ana");
    }
  }

  @Override
  public void close() {
    cluster.close();
  }
}
