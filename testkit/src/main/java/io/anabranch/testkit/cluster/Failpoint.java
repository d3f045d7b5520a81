package io.anabranch.testkit.cluster;

import static org.awaitility.Awaitility.await;

import io.anabranch.base.DurableFiles;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;

/** A step at which the first node to reach it will crash or freeze. Closing it thaws the node. */
public final class Failpoint implements AutoCloseable {
  private final Path armed;
  private final Path reached;
  private final Path all;

  Failpoint(Path folder, String name, String action) throws IOException {
    armed = folder.resolve(name);
    reached = folder.resolve(name + ".reached");
    all = folder.resolve(name + ".all");
    DurableFiles.write(armed, action.getBytes(StandardCharsets.UTF_8));
  }

  /** Also freezes every thread that comes after the first. Call it before any can. */
  public Failpoint andAllOthers() throws IOException {
    Files.createFile(all);
    return this;
  }

  /** Returns the process that got there. */
  public long awaitReached() {
    return Long.parseLong(
        await("failpoint " + armed.getFileName())
            .atMost(TestCluster.PATIENCE)
            .pollInterval(Duration.ofMillis(10))
            .until(
                () -> Files.exists(reached) ? Files.readString(reached) : "",
                text -> text.matches("\\d+")));
  }

  @Override
  public void close() throws IOException {
    Files.deleteIfExists(all);
    Files.deleteIfExists(armed);
    Files.deleteIfExists(reached);
  }
}
