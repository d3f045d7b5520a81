package io.anabranch.bench;

import static com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly;

import io.anabranch.api.config.CommandContext;
import io.anabranch.bench.cycle.Cluster;
import io.anabranch.bench.peers.Cores;
import io.anabranch.bench.report.Comparison;
import io.anabranch.bench.report.Printable;
import io.anabranch.bench.workload.ClientConnection;
import io.anabranch.bench.workload.SharedRate;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.function.Function;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParentCommand;
import picocli.CommandLine.ScopeType;

/**
 * The {@code bench} command: the standard cycle as a whole, and its steps for runs on many
 * machines.
 */
@Command(
    name = "bench",
    addMethodSubcommands = false,
    description =
        "Load generated rows, run branch, alter and merge under live writes, and check every row.")
@SuppressWarnings("NullAway.Init") // Picocli sets the fields.
public final class BenchCommand implements Callable<Integer> {
  private static final int USUAL_SHARDS = 4;
  private static final Duration POLL = Duration.ofSeconds(1);

  @ParentCommand CommandContext context;
  @Mixin final Settings settings = new Settings();

  @Option(
      names = "--shards",
      paramLabel = "N",
      scope = ScopeType.INHERIT,
      description = "Run on a temporary cluster of this many shards, and not on an existing one.")
  int shards;

  @Option(
      names = "--replicas",
      paramLabel = "R",
      scope = ScopeType.INHERIT,
      description = "The temporary cluster's replicas of each shard (default: 3).")
  int replicas = 3;

  /** A part of a benchmark. */
  interface Step {
    Printable run(Cluster cluster) throws IOException;
  }

  private record Message(String message) implements Printable {
    @Override
    public String text() {
      return message + "\n";
    }
  }

  @Override
  public Integer call() throws IOException {
    return onCluster(cluster -> new Run(cluster, settings).all());
  }

  @Command(
      name = "prepare",
      description = "Create the tables, once, before the machines load them.")
  int prepare() throws IOException {
    return onCluster(cluster -> {
      new Run(cluster, settings).prepare();
      SharedRate.create(cluster.production(), settings.rate);
      return new Message("The tables are ready.");
    });
  }

  @Command(name = "load", description = "Load this machine's slice.")
  int load() throws IOException {
    return onCluster(cluster -> new Run(cluster, settings).load());
  }

  @Command(
      name = "traffic",
      description = "Write and read this machine's slice, then check every row of it.")
  int traffic(
      @Option(
              names = "--seconds",
              paramLabel = "N",
              defaultValue = "3600",
              description = "The longest that the load runs (default: 3600).")
          int seconds)
      throws IOException {
    Path stop = settings.out.resolve("stop");
    Files.deleteIfExists(stop);
    return onCluster(cluster ->
        new Run(cluster, settings)
            .traffic(traffic -> {
              cluster.show("traffic, until " + stop + " exists", 0, 0);
              try (ClientConnection session = new ClientConnection(cluster.production())) {
                for (long start = System.nanoTime();
                    !Files.exists(stop) && System.nanoTime() - start < seconds * 1e9; ) {
                  SharedRate.get(session)
                      .ifPresent(rate -> traffic.setRate((double) rate / settings.slices));
                  sleepUninterruptibly(POLL);
                }
              }
            }));
  }

  @Command(
      name = "cycle",
      description =
          "Run the standard cycle, or undo it, while other machines run the traffic at --rate.")
  int cycle() throws IOException {
    return onCluster(cluster -> {
      var run = new Run(cluster, settings);
      run.requireOwnTables();
      SharedRate.set(cluster.production(), settings.rate);
      return new Message(
          run.cycle().phases().stream()
              .map(phase -> phase.name() + ": " + phase.seconds() + " s")
              .collect(Collectors.joining(", ")));
    });
  }

  @Command(
      name = "report",
      description = "Add up the results of the cycle and of every slice, gathered in one folder.")
  int report(
      @Option(
              names = "--faults",
              paramLabel = "FILE",
              description =
                  "Lines of START END NAME, in Unix seconds. Each gets a row in the report.")
          Optional<Path> faults,
      @Option(
              names = "--unchecked",
              description = "Report while the traffic still runs, and so without its check.")
          boolean unchecked)
      throws IOException {
    Settings.require(faults.stream().allMatch(Files::isRegularFile), "--faults names no file");
    String text = faults.isPresent() ? Files.readString(faults.get()) : "";
    return Run.report(settings, FaultList.parse(text), !unchecked).print(context.json());
  }

  @Command(
      name = "peers",
      description =
          "Run Anabranch, PostgreSQL's tools and pt-online-schema-change on the same cores, rows and load.")
  int peers(
      @Option(
              names = "--only",
              paramLabel = "SYSTEM",
              split = ",",
              defaultValue = "anabranch,postgresql,mysql",
              description = "Which to run (default: anabranch,postgresql,mysql).")
          Set<Peers.Contender> only,
      @Option(
              names = "--mysqld",
              paramLabel = "FILE",
              defaultValue = "/usr/sbin/mysqld",
              description = "MySQL's server (default: /usr/sbin/mysqld).")
          Path mysqld,
      @Option(
              names = "--server-cores",
              paramLabel = "LIST",
              defaultValue = "",
              description =
                  "The cores of servers and tools, such as 0-7 (default: all). Repeat it to run again on other cores, with rows and shards in proportion.")
          List<String> serverCores,
      @Option(
              names = "--load-cores",
              paramLabel = "LIST",
              defaultValue = "",
              description = "The cores of the load, such as 8-11 (default: all).")
          String loadCores)
      throws IOException {
    Settings.require(
        !only.contains(Peers.Contender.MYSQL) || Files.isExecutable(mysqld),
        mysqld + " is missing: pass --mysqld, or leave mysql out of --only");
    Settings.require(
        settings.slices == 1 && !settings.reuse && settings.gateways.isEmpty(),
        "peers starts its own servers on this machine");
    List<Cores> sizes = serverCores.stream().map(Cores::new).toList();
    int first = sizes.getFirst().count();
    Comparison all = new Comparison(List.of(), List.of());
    for (Cores cores : sizes) {
      int shardCount = Math.max(1, (shards == 0 ? USUAL_SHARDS : shards) * cores.count() / first);
      var peers =
          new Peers(context, settings.forCores(cores.count(), first), cores, new Cores(loadCores));
      // Three replicas of both clusters on a core or two would measure only their crowding.
      int copies = cores.equals(sizes.getFirst()) ? replicas : 1;
      all = all.and(peers.run(only, shardCount, copies, mysqld));
    }
    return all.print(context.json());
  }

  @Command(
      name = "wide",
      description =
          "Time COPY, reads, branch commands, long rows, many indexes, many tables and catching up, on a temporary cluster.")
  int wide(
      @Option(
              names = "--launcher",
              paramLabel = "FILE",
              defaultValue = "./anabranch",
              description = "The command whose start-up is timed (default: ./anabranch).")
          Path launcher)
      throws IOException {
    Settings.require(Files.isExecutable(launcher), launcher + " is missing: pass --launcher");
    shards = shards == 0 ? USUAL_SHARDS : shards;
    return onCluster(cluster -> new Wide(cluster, settings).run(launcher));
  }

  private int onCluster(Step step) throws IOException {
    settings.dataset();
    if (shards == 0) {
      return run(
          context,
          progress ->
              new Cluster(context.client(), progress, settings.gateways, context.authority()),
          step);
    }
    try (CommandContext.TemporaryCluster temporary =
        context.startTemporary(shards, replicas, replicas)) {
      return run(context, progress -> new Cluster(temporary.client(), progress), step);
    }
  }

  static int run(
      CommandContext context, Function<CommandContext.Progress, Cluster> cluster, Step step)
      throws IOException {
    Printable result;
    try (CommandContext.Progress progress = context.progress()) {
      result = step.run(cluster.apply(progress));
    }
    return result.print(context.json());
  }
}
