package io.anabranch.api.config;

import io.anabranch.api.ApiClient;
import io.anabranch.api.Operation;
import java.nio.file.Path;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** What the command line gives to a command of another module, as picocli's parent command. */
public interface CommandContext {
  /** A cluster on this machine. Closing it, or Ctrl-C, stops it and deletes its folder. */
  interface TemporaryCluster extends AutoCloseable {
    ApiClient client();

    Path folder();

    @Override
    void close();
  }

  /** A progress bar on standard error, which is a line now and then if that is not a terminal. */
  interface Progress extends AutoCloseable {
    /** Shows the work done so far. A total of 0 is unknown; a new activity starts a new bar. */
    void update(String activity, long done, long total, Operation.Unit unit);

    /**
     * Shows a share of some work, and the time that the server expects its slowest shard to need.
     */
    void update(String activity, double share, @Nullable Number secondsLeft);

    /** Shows how far one of the catalog's operations is. */
    void update(Operation step);

    @Override
    void close();
  }

  /** Returns a client of the cluster that {@code --dir} or {@code --server} names. */
  ApiClient client();

  /** Returns the file of the authority that signed that cluster's certificates, if it has TLS. */
  Optional<Path> authority();

  /** Whether standard output must be one JSON document. */
  boolean json();

  /**
   * Returns where temporary servers keep data. Unlike /tmp, /var/tmp is on a disk, where fsync
   * means something.
   */
  static Path scratchFolder() {
    return Path.of(System.getenv().getOrDefault("TMPDIR", "/var/tmp"));
  }

  Progress progress();

  /** Starts a cluster in a new folder and on free ports, and returns when it is ready. */
  TemporaryCluster startTemporary(int shards, int replicas, int nodes);
}
