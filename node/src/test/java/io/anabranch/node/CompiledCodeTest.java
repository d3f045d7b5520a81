package io.anabranch.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.api.ClusterStatus.Cluster;
import io.anabranch.api.ClusterStatus.NodeRole;
import io.anabranch.api.config.NodeConfig;
import io.anabranch.api.config.Size;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Runs a JVM with a node's options, and reads from its log what the compiler did. */
@Timeout(120)
class CompiledCodeTest {
  /** Has a method optimized for one step and one type, and then shows it others. */
  static final class Takeover {
    private Takeover() {}

    public static void main(String[] arguments) {
      Collection<Object> rehearsed = new ArrayList<>();
      Collection<Object> real = new ArrayDeque<>();
      for (int round = 0; round < 50_000; round++) {
        serve(rehearsed, false);
      }
      for (int round = 0; round < 100; round++) {
        serve(real, false);
        serve(real, true);
      }
    }

    static void serve(Collection<Object> backlog, boolean busy) {
      if (busy) {
        backlog.add(backlog);
      } else {
        backlog.clear();
      }
    }
  }

  @Test
  void aProductionShardKeepsOptimizedCodeThatMeetsANewStepOrType()
      throws IOException, InterruptedException {
    var node =
        new NodeConfig(
            "production-1",
            Cluster.PRODUCTION,
            NodeRole.SHARD,
            "a",
            "127.0.0.1",
            "127.0.0.1",
            1,
            0,
            0,
            Path.of("unused"),
            new Size(256 << 20),
            1,
            List.of());
    var command = new ArrayList<String>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(Memory.javaOptions(node));
    command.addAll(
        List.of(
            "-Xbatch",
            "-XX:+PrintCompilation",
            "-cp",
            System.getProperty("java.class.path"),
            Takeover.class.getName()));
    Process jvm = new ProcessBuilder(command).redirectErrorStream(true).start();
    String log = new String(jvm.getInputStream().readAllBytes(), UTF_8);

    assertThat(jvm.waitFor()).as(log).isZero();
    assertThat(log.lines().filter(line -> line.matches(".* 4 +\\S+Takeover::serve .*")))
        .singleElement()
        .asString()
        .doesNotContain("made not entrant");
  }
}
