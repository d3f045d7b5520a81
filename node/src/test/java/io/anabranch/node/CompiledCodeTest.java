package io.anabranch.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import io.anabranch.api.ClusterStatus.Cluster;
import io.anabranch.api.ClusterStatus.NodeRole;
import io.anabranch.api.config.NodeConfig;
import io.anabranch.api.config.Size;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.IntSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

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

  /** Makes lambdas until that is optimized. */
  static final class Lambdas {
    private Lambdas() {}

    public static void main(String[] arguments) {
      for (int round = 0; round < 50_000; round++) {
        var _ = constant(round);
      }
    }

    static IntSupplier constant(int value) {
      return () -> value;
    }
  }

  /** Prints each thread's name, and whether it gives way to this one. */
  static final class Priorities {
    private static final int NICENESS_AFTER_NAME = 16;

    private Priorities() {}

    public static void main(String[] arguments) throws IOException {
      Memory.lowerOptimizer();
      int own = niceness(Path.of("/proc/thread-self"));
      try (var threads = Files.newDirectoryStream(Path.of("/proc/self/task"))) {
        for (Path thread : threads) {
          String name = Files.readString(thread.resolve("comm")).strip();
          System.out.println(
              name + " equal=" + (niceness(thread) == own) + " low=" + (niceness(thread) >= 10));
        }
      }
    }

    private static int niceness(Path thread) throws IOException {
      String fields = Files.readString(thread.resolve("stat")).replaceFirst(".*\\) ", "");
      return Integer.parseInt(Splitter.on(' ').splitToList(fields).get(NICENESS_AFTER_NAME));
    }
  }

  @Test
  void aProductionShardKeepsOptimizedCodeThatMeetsANewStepOrType()
      throws IOException, InterruptedException {
    List<String> log = run(Takeover.class, "-Xbatch", "-XX:+PrintCompilation");
    assertThat(log)
        .filteredOn(line -> line.matches(".* 4 +\\S+Takeover::serve .*"))
        .singleElement()
        .asString()
        .doesNotContain("made not entrant");
  }

  @Test
  void itStillMakesLambdasWithoutACallIntoTheJvm() throws IOException, InterruptedException {
    List<String> log =
        run(Lambdas.class, "-Xbatch", "-XX:+UnlockDiagnosticVMOptions", "-XX:+PrintIntrinsics");
    assertThat(log)
        .filteredOn(line -> line.contains("Unsafe::allocateInstance"))
        .isNotEmpty()
        .noneMatch(line -> line.contains("failed"));
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void onlyTheOptimizerGivesWay() throws IOException, InterruptedException {
    List<String> threads = run(Priorities.class, "-XX:CICompilerCount=6");
    assertThat(threads)
        .filteredOn(line -> line.startsWith("C1 "))
        .hasSize(2)
        .allMatch(line -> line.contains("equal=true"));
    assertThat(threads)
        .filteredOn(line -> line.startsWith("C2 "))
        .hasSize(4)
        .allMatch(line -> line.contains("low=true"));
  }

  private static List<String> run(Class<?> program, String... options)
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
    command.addAll(List.of(options));
    command.addAll(List.of("-cp", System.getProperty("java.class.path"), program.getName()));
    Process jvm = new ProcessBuilder(command).redirectErrorStream(true).start();
    String log = new String(jvm.getInputStream().readAllBytes(), UTF_8);
    assertThat(jvm.waitFor()).as(log).isZero();
    return log.lines().toList();
  }
}
