package io.anabranch.cli.local;

import io.anabranch.api.ApiClient;
import io.anabranch.api.config.ClusterConfig;
import io.anabranch.api.config.CommandContext;
import io.anabranch.api.config.NodeConfig;
import io.anabranch.base.DurableFiles;
import io.anabranch.base.Secrets;
import io.anabranch.node.ClusterCredentials;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** A local cluster for one run of the demo or the benchmark, which leaves nothing behind. */
public final class Temporary implements CommandContext.TemporaryCluster {
  /** Below the ports that Linux hands to outgoing connections. */
  private static final int FIRST_PORT = 2_000;

  private static final int LAST_PORT = 9_000;
  private static final int ATTEMPTS = 20;

  private final Path folder;
  private final Path file;

  private Temporary(Path folder) {
    this.folder = folder;
    file = folder.resolve(ClusterConfig.FILE_NAME);
  }

  /** Without a port it finds some that are free. */
  public static Temporary start(int shards, int replicas, int nodes, @Nullable Integer port) {
    try {
      var cluster =
          new Temporary(Files.createTempDirectory(CommandContext.scratchFolder(), "anabranch-"));
      Runtime.getRuntime().addShutdownHook(new Thread(cluster::close));
      cluster
          .launch(
              port == null
                  ? cluster.onFreePorts(shards, replicas, nodes)
                  : new Shape(shards, replicas, nodes, port, null, null, null))
          .awaitAll();
      return cluster;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public ApiClient client() {
    ClusterConfig config = ClusterConfig.read(file);
    try {
      return new ApiClient(
          config.catalogNodes().stream().map(NodeConfig::apiUrl).toList(),
          Secrets.read(config.credentials().resolve(ClusterCredentials.ADMIN_TOKEN)),
          null);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public Path folder() {
    return folder;
  }

  @Override
  public synchronized void close() {
    if (Files.exists(file)) {
      new LocalCluster(ClusterConfig.read(file)).kill();
    }
    try {
      DurableFiles.delete(folder);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Excludes {@link #close}, so that Ctrl-C cannot miss a node that is being started. */
  private synchronized LocalCluster launch(Shape shape) throws IOException {
    return LocalCluster.launch(folder, shape);
  }

  private Shape onFreePorts(int shards, int replicas, int nodes) throws IOException {
    for (int attempt = 1; ; attempt++) {
      var shape =
          new Shape(
              shards,
              replicas,
              nodes,
              ThreadLocalRandom.current().nextInt(FIRST_PORT, LAST_PORT),
              null,
              null,
              null);
      try {
        LocalCluster.requireFreePorts(shape.toFile().resolve(file));
        return shape;
      } catch (IOException taken) {
        if (attempt == ATTEMPTS) {
          throw taken;
        }
      }
    }
  }
}
