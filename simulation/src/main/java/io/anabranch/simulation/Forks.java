package io.anabranch.simulation;

import com.google.common.math.IntMath;
import io.anabranch.base.Bytes;
import io.anabranch.base.DurableFiles;
import io.anabranch.base.Wire;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.math.RoundingMode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Shares seeds among several JVMs. Within one, all stores wait for RocksDB's one flush thread and
 * for the kernel's lock on the process's memory map, and so keep only a dozen processors busy.
 */
final class Forks {
  /** With fewer, more is lost to each JVM's own compilers than is won. */
  private static final int THREADS_PER_FORK = Integer.getInteger("threadsPerFork", 4);

  /** A JVM with no more seeds ends before the optimizing compiler has repaid its own time. */
  private static final int FEW_SEEDS = 16;

  private static final List<String> PASSED_ON = List.of("failures", "repeatEvery");

  private record Fork(Process process, Path results, Path log) {
    Results read() throws IOException {
      if (process.exitValue() != 0) {
        throw new AssertionError(
            "a JVM ended with status " + process.exitValue() + ":\n" + Files.readString(log));
      }
      return Wire.decode(Results.class, Bytes.wrap(Files.readAllBytes(results)));
    }
  }

  private Forks() {}

  static Results play(List<Long> seeds, Class<? extends Consumer<World>> scenario) {
    int threads = Math.clamp(seeds.size(), 1, Runtime.getRuntime().availableProcessors());
    int count = IntMath.divide(threads, THREADS_PER_FORK, RoundingMode.CEILING);
    var forks = new ArrayList<Fork>();
    try {
      Path root = Files.createTempDirectory("anabranch-forks");
      try {
        for (int i = 0; i < count; i++) {
          forks.add(
              start(
                  root.resolve(Integer.toString(i)),
                  scenario,
                  share(seeds, i, count),
                  IntMath.divide(threads, count, RoundingMode.CEILING)));
        }
        return collect(forks);
      } finally {
        // For an ended process, onExit would wait for whichever one has its id by now.
        forks.stream()
            .map(Fork::process)
            .filter(Process::isAlive)
            .forEach(process -> process.destroyForcibly().onExit().join());
        DurableFiles.delete(root);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static List<Long> share(List<Long> seeds, int index, int count) {
    return IntStream.range(0, seeds.size())
        .filter(i -> i % count == index)
        .mapToObj(seeds::get)
        .toList();
  }

  private static Fork start(Path folder, Class<?> scenario, List<Long> seeds, int threads)
      throws IOException {
    Files.createDirectory(folder);
    Files.write(folder.resolve("seeds"), seeds.stream().map(String::valueOf).toList());
    var command = new ArrayList<String>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(ManagementFactory.getRuntimeMXBean().getInputArguments());
    PASSED_ON.stream()
        .filter(name -> System.getProperty(name) != null)
        .forEach(name -> command.add("-D" + name + "=" + System.getProperty(name)));
    if (seeds.size() <= FEW_SEEDS) {
      // The first option alone would also shrink the room for compiled code to a fifth.
      command.addAll(List.of("-XX:TieredStopAtLevel=1", "-XX:ReservedCodeCacheSize=240m"));
    }
    command.addAll(
        List.of(
            "-ea",
            "-Xmx2g",
            // Not ActiveProcessorCount: the product reads it, so a seed would replay differently.
            "-XX:ParallelGCThreads=" + threads,
            "-XX:CICompilerCount=3",
            "-Djava.io.tmpdir=" + folder,
            "-cp",
            System.getProperty("java.class.path"),
            Forks.class.getName(),
            scenario.getName(),
            folder.toString(),
            Integer.toString(threads)));
    Path log = folder.resolve("log");
    return new Fork(
        new ProcessBuilder(command).redirectErrorStream(true).redirectOutput(log.toFile()).start(),
        folder.resolve("results"),
        log);
  }

  private static Results collect(List<Fork> forks) throws IOException {
    Results total = Results.NONE;
    var running = new ArrayList<>(forks);
    while (!running.isEmpty() && !total.hasEnoughFailures()) {
      Fork ended =
          (Fork)
              CompletableFuture.anyOf(
                      running.stream()
                          .map(fork -> fork.process().onExit().thenApply(_ -> fork))
                          .toArray(CompletableFuture<?>[]::new))
                  .join();
      running.remove(ended);
      total = total.plus(ended.read());
    }
    return total;
  }

  @SuppressWarnings("unchecked")
  static Consumer<World> create(Class<?> scenario) {
    try {
      var constructor = scenario.getDeclaredConstructor();
      constructor.setAccessible(true);
      return (Consumer<World>) constructor.newInstance();
    } catch (ReflectiveOperationException e) {
      throw new IllegalArgumentException(scenario + " needs a constructor without parameters", e);
    }
  }

  /**
   * Runs in a fork. Takes the scenario's class, the folder of its seeds and results, and its
   * threads.
   */
  public static void main(String[] arguments) throws IOException, ClassNotFoundException {
    ProcessHandle.current()
        .parent()
        .ifPresent(parent -> parent.onExit().thenRun(() -> Runtime.getRuntime().halt(1)));
    Path folder = Path.of(arguments[1]);
    List<Long> seeds =
        Files.readAllLines(folder.resolve("seeds")).stream().map(Long::valueOf).toList();
    Results results =
        Seeds.play(seeds, create(Class.forName(arguments[0])), Integer.parseInt(arguments[2]));
    Files.write(folder.resolve("results"), Wire.encode(Results.class, results).array());
  }
}
