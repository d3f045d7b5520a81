package io.anabranch.api.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClusterFileTest {
  private static final Path EXAMPLE = Path.of("../deploy/cluster.toml");
  @TempDir Path folder;

  @Test
  void theExampleIsValidAndNeedsTls() {
    assertThat(ClusterConfig.read(EXAMPLE).nodes()).isNotEmpty().allMatch(NodeConfig::needsTls);
  }

  @Test
  void aFileSavedOnWindowsReadsTheSame() throws IOException {
    String text = "\uFEFF" + Files.readString(EXAMPLE).replace("\n", "\r\n");
    assertThat(ClusterFile.read(Files.writeString(folder.resolve("cluster.toml"), text)))
        .isEqualTo(ClusterFile.read(EXAMPLE));
  }

  @Test
  void deepNestingIsAMistakeOfTheFile() throws IOException {
    String text = "a = " + "[".repeat(5000) + "]".repeat(5000);
    Path file = Files.writeString(folder.resolve("cluster.toml"), text);
    assertThatThrownBy(() -> ClusterFile.read(file))
        .isInstanceOf(ConfigException.class)
        .hasMessageContaining("nesting");
  }

  @Test
  void aReplacementKeepsItsZoneAndSurvivesBeingWritten() throws IOException {
    ClusterFile changed =
        ClusterFile.read(EXAMPLE).replacing("production-1", "new.example.com", null, 1);
    Path file = Files.writeString(folder.resolve("cluster.toml"), changed.toToml());
    assertThat(ClusterFile.read(file)).isEqualTo(changed);
    assertThat(ClusterConfig.read(file).node("production-1"))
        .extracting(NodeConfig::host, NodeConfig::zone, NodeConfig::generation)
        .containsExactly("new.example.com", "a", 2);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          version = 1         | version = 2         | must start with: version = 1
          shards = 12         | shard = 12          | shard is not a setting
          shards = 12         | shards = 0          | shards must be from 1
          shards = 12         | shards = 1.5        | shards:
          shards = 12         | shards 12           | line
          replicas = 3        | replicas = 5        | too few for 5 replicas
          "16GB"              | "16 gallons"        | is not a size
          "16GB"              | "99999999999TB"     | is not a size
          id = "production-2" | id = "production-1" | both use the id production-1
          id = "production-2" | id = "../etc"       | must be 1 to 63 letters
          db-2.example.com    | db-1.example.com    | both use port 7410
          db-2.example.com    | 127.0.0.1           | every host is loopback or none
          role = "gateway"    | role = "proxy"      | role:
          """)
  void saysWhatIsWrong(String right, String wrong, String complaint) throws IOException {
    Path file =
        Files.writeString(
            folder.resolve("cluster.toml"), Files.readString(EXAMPLE).replace(right, wrong));
    assertThatThrownBy(() -> ClusterConfig.read(file))
        .isInstanceOf(ConfigException.class)
        .hasMessageContaining(complaint);
  }

  @ParameterizedTest
  @CsvSource({"4096,4096,4KB", "64MB,67108864,64MB", "1 gib,1073741824,1GB", "1025,1025,1025"})
  void readsAndWritesSizes(String text, long bytes, String written) {
    assertThat(Size.parse(text)).isEqualTo(new Size(bytes)).hasToString(written);
  }
}
