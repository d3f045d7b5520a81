package io.anabranch.raft.benchmark;

import io.anabranch.net.NodeId;
import io.anabranch.net.NodeKind;
import io.anabranch.net.Peer;
import io.anabranch.net.tls.Authority;
import io.anabranch.net.tls.Identity;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Measures three replicas, each a process on one core: processor time and latency at 750 writes a
 * second, idle cost, and the time from a leader's death or last commit to its successor's first
 * commit. Takes a new folder, the first of three ports, the first of three cores, and options for
 * the replicas' JVMs.
 */
final class RaftBenchmark {
  private static final int RATE = 750;
  private static final int WINDOW_SECONDS = 10;

  private record Line(int from, String text) {}

  private final Path folder;
  private final int firstPort;
  private final int firstCore;
  private final List<String> options;
  private final Process[] replicas = new Process[3];
  private final BlockingQueue<Line> lines = new LinkedBlockingQueue<>();
  private int leader;
  private long ledAtNanos;

  private RaftBenchmark(String[] arguments) {
    folder = Path.of(arguments[0]);
    firstPort = Integer.parseInt(arguments[1]);
    firstCore = Integer.parseInt(arguments[2]);
    options = Stream.of(arguments).skip(3).toList();
  }

  public static void main(String[] arguments) throws Exception {
    var benchmark = new RaftBenchmark(arguments);
    try {
      benchmark.run();
    } finally {
      Stream.of(benchmark.replicas).filter(Objects::nonNull).forEach(Process::destroyForcibly);
    }
  }

  static NodeId id(int number) {
    return new NodeId("n" + number);
  }

  private void run() throws Exception {
    var authority = Authority.open(folder.resolve("authority"));
    for (int i = 0; i < replicas.length; i++) {
      authority.issue(
          new Identity(new Peer(id(i), NodeKind.CATALOG), 1),
          List.of("127.0.0.1"),
          folder.resolve(id(i).name()).resolve("credentials"));
      start(i);
    }
    await("leads");
    load("warm-up", 2000, 40);
    load("warm-up", RATE, WINDOW_SECONDS);
    for (int i = 0; i < 3; i++) {
      load("steady", RATE, WINDOW_SECONDS);
    }
    measure(
        "idle",
        () -> {
          Thread.sleep(Duration.ofSeconds(WINDOW_SECONDS));
          return "";
        });
    for (int i = 0; i < 10; i++) {
      replaceLeader(i % 2 == 0);
    }
  }

  private void start(int number) throws IOException {
    var command =
        new ArrayList<>(
            List.of(
                "taskset",
                "--cpu-list",
                Integer.toString(firstCore + number),
                ProcessHandle.current().info().command().orElseThrow(),
                "-cp",
                System.getProperty("java.class.path")));
    command.addAll(options);
    command.addAll(
        List.of(
            BenchmarkReplica.class.getName(),
            folder.resolve(id(number).name()).toString(),
            Integer.toString(number)));
    IntStream.range(0, replicas.length).forEach(i -> command.add(Integer.toString(firstPort + i)));
    Process process =
        new ProcessBuilder(command)
            .redirectError(folder.resolve(id(number) + ".log").toFile())
            .start();
    replicas[number] = process;
    Thread.ofPlatform()
        .daemon()
        .start(
            () -> process.inputReader().lines().forEach(text -> lines.add(new Line(number, text))));
  }

  private String await(String prefix) throws InterruptedException {
    while (true) {
      Line line = Objects.requireNonNull(lines.poll(1, TimeUnit.MINUTES), "no replica reports");
      if (line.text().startsWith("leads")) {
        ledAtNanos = nanosIn(line.text());
        leader = line.from();
      }
      if (line.text().startsWith(prefix)) {
        return line.text();
      }
    }
  }

  private void tellLeader(String command) throws IOException {
    replicas[leader].outputWriter().append(command).append('\n').flush();
  }

  private void load(String name, int rate, int seconds) throws Exception {
    measure(
        name,
        () -> {
          tellLeader(rate + " " + seconds);
          return await("loaded");
        });
  }

  private void measure(String name, Callable<String> window) throws Exception {
    long start = System.nanoTime();
    long[] before = processorNanos();
    String result = window.call();
    long[] after = processorNanos();
    double percent = (System.nanoTime() - start) / 100.0;
    int follower = (leader + 1) % replicas.length;
    IO.println(
        "%s: leader %.1f%% follower %.1f%% %s"
            .formatted(
                name,
                (after[leader] - before[leader]) / percent,
                (after[follower] - before[follower]) / percent,
                result));
  }

  private long[] processorNanos() {
    return Stream.of(replicas)
        .mapToLong(process -> process.info().totalCpuDuration().orElseThrow().toNanos())
        .toArray();
  }

  /** Processes on one machine share their monotonic clock. */
  private void replaceLeader(boolean kill) throws Exception {
    int old = leader;
    long ledBefore = ledAtNanos;
    long start = System.nanoTime();
    if (kill) {
      replicas[old].destroyForcibly();
    } else {
      tellLeader("stop");
      start = nanosIn(await("last"));
    }
    if (ledAtNanos == ledBefore) {
      await("leads");
    }
    IO.println("%s: %d ms".formatted(kill ? "kill" : "stop", (ledAtNanos - start) / 1_000_000));
    replicas[old].waitFor();
    start(old);
    Thread.sleep(Duration.ofSeconds(6));
  }

  private static long nanosIn(String line) {
    return Long.parseLong(line.split(" ")[1]);
  }
}
