package io.anabranch.bench;

import io.anabranch.api.config.CommandContext;
import io.anabranch.bench.cycle.Cluster;
import io.anabranch.bench.cycle.Cycle;
import java.io.IOException;
import java.util.Locale;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ParentCommand;

/** The {@code demo} command: the standard cycle on a small temporary cluster. */
@Command(
    name = "demo",
    description =
        "Start a small cluster, run branch, alter and merge under live writes, check the result, and stop.")
@SuppressWarnings("NullAway.Init") // Picocli sets the field.
public final class DemoCommand implements Callable<Integer> {
  private static final int SHARDS = 2;
  private static final int REPLICAS = 3;

  @ParentCommand CommandContext context;

  @Override
  public Integer call() throws IOException {
    Settings settings = new Settings();
    settings.rows = 1_000_000;
    settings.rate = 300;
    settings.connections = 16;
    settings.warmUpSeconds = 10;
    settings.idleSeconds = 5;
    System.err.printf(
        Locale.ROOT,
        """
        Starting production and a branch cluster, each with %d shards of %d replicas.
        The demo loads %,d rows, keeps %d writes a second going, creates a branch, and runs there:

          %s;

        Then it merges the branch, with a transaction held open across the swap, and checks every row.

        """,
        SHARDS,
        REPLICAS,
        settings.rows,
        settings.rate,
        String.join(";\n  ", Cycle.CHANGE));
    try (CommandContext.TemporaryCluster temporary =
        context.startTemporary(SHARDS, REPLICAS, REPLICAS)) {
      settings.out = temporary.folder().resolve("results");
      return BenchCommand.run(
          context,
          progress -> new Cluster(temporary.client(), progress),
          cluster -> new Run(cluster, settings).all());
    }
  }
}
