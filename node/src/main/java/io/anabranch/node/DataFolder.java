package io.anabranch.node;

import io.anabranch.api.config.ClusterConfig;
import io.anabranch.api.config.ConfigException;
import io.anabranch.api.config.NodeConfig;
import io.anabranch.base.Bytes;
import io.anabranch.base.DurableFiles;
import io.anabranch.base.Wire;
import io.anabranch.base.WireException;
import io.anabranch.net.NodeId;
import io.anabranch.net.Topology;
import io.anabranch.net.tcp.AddressBook;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's folder, locked against a second process and labelled against use by another node. */
final class DataFolder implements java.io.Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(DataFolder.class);
  private static final int FORMAT = 1;

  /** A process that was just killed holds its lock until the kernel has torn it down. */
  private static final Duration LOCK_PATIENCE = Duration.ofSeconds(15);

  private record Label(int format, NodeId owner, Topology topology) {}

  /** Generations mean something only under the authority that certified them. 0.2.0 named none. */
  private record Addresses(Map<NodeId, AddressBook.Entry> entries, @Nullable Bytes authority) {}

  private final Path path;
  private final FileChannel lock;

  private DataFolder(Path path, FileChannel lock) {
    this.path = path;
    this.lock = lock;
  }

  static DataFolder open(NodeConfig node, Topology topology) throws IOException {
    DurableFiles.createFolder(node.dataDir());
    var folder =
        new DataFolder(
            node.dataDir(),
            FileChannel.open(
                node.dataDir().resolve("lock"),
                StandardOpenOption.CREATE,
                StandardOpenOption.WRITE));
    try {
      folder.lock();
      folder.claim(new Label(FORMAT, new NodeId(node.id()), topology));
      DurableFiles.delete(folder.scratch());
      DurableFiles.createFolder(folder.scratch());
      return folder;
    } catch (IOException | RuntimeException e) {
      folder.close();
      throw e;
    }
  }

  /**
   * Refuses a new machine that would start empty a shard of which its forerunner has the only copy.
   */
  static void requireOnlyCopies(NodeConfig node, Topology topology, List<Integer> lossAccepted) {
    List<Integer> alone =
        switch (node.role()) {
          case GATEWAY -> List.of();
          case CATALOG -> topology.catalog().size() == 1 ? List.of(0) : List.of();
          case SHARD ->
              Placement.clusterOf(node, topology).getFirst().size() == 1
                  ? Placement.shardsOn(node, topology)
                  : List.of();
        };
    if (node.generation() > 1
        && !lossAccepted.containsAll(alone)
        && !Files.exists(node.dataDir().resolve("label"))) {
      throw new ConfigException(
          "%s replaces a machine that held the only replica of shards %s, and has no peer to copy them from. Copy that machine's data folder to %s. To start empty, give --accept-data-loss for each of them."
              .formatted(node.id(), alone, node.dataDir()));
    }
  }

  Path resolve(String name) {
    return path.resolve(name);
  }

  /** Returns a folder that is emptied at each start. */
  Path scratch() {
    return path.resolve("scratch");
  }

  /**
   * Returns the file's addresses, except where a later generation has announced itself. What a
   * folder learned in another cluster is left out, since this node would pass it on to its peers.
   */
  AddressBook addressBook(ClusterConfig config, Bytes authority, Executor writer)
      throws IOException {
    Path file = path.resolve("addresses");
    var entries = new HashMap<NodeId, AddressBook.Entry>();
    if (Files.exists(file)) {
      Addresses saved = read(Addresses.class, file);
      if (saved.authority == null) {
        save(file, new Addresses(saved.entries, authority));
      }
      if (saved.authority == null || saved.authority.equals(authority)) {
        entries.putAll(saved.entries);
      }
    }

    for (NodeConfig node : config.nodes()) {
      entries.merge(
          new NodeId(node.id()),
          new AddressBook.Entry(node.host(), node.port(), node.generation()),
          (learned, listed) -> learned.generation() > listed.generation() ? learned : listed);
    }
    return new AddressBook(
        entries,
        changed ->
            writer.execute(() -> {
              try {
                save(file, new Addresses(changed, authority));
              } catch (IOException e) {
                LOG.warn(
                    "Could not save the new addresses; their nodes will announce them again", e);
              }
            }));
  }

  @Override
  public void close() throws IOException {
    lock.close();
  }

  private static void save(Path file, Addresses addresses) throws IOException {
    DurableFiles.write(file, Wire.encode(Addresses.class, addresses).array());
  }

  private void lock() throws IOException {
    long deadline = System.nanoTime() + LOCK_PATIENCE.toNanos();
    while (lock.tryLock() == null) {
      if (System.nanoTime() - deadline > 0) {
        throw new IOException("another process is using " + path);
      }
      LockSupport.parkNanos(Duration.ofMillis(20).toNanos());
    }
  }

  private void claim(Label wanted) throws IOException {
    Path file = path.resolve("label");
    if (!Files.exists(file)) {
      DurableFiles.write(file, Wire.encode(Label.class, wanted).array());
      return;
    }
    Label found = read(Label.class, file);
    if (found.format != FORMAT) {
      throw new ConfigException(
          path + " is in format " + found.format + ", but this version reads format " + FORMAT);
    }
    if (!found.owner.equals(wanted.owner)) {
      throw new ConfigException(
          path + " holds the data of " + found.owner + ", not of " + wanted.owner);
    }
    if (!found.topology.equals(wanted.topology)) {
      throw new ConfigException(
          "the cluster file places shards differently than when "
              + path
              + " was created. Restore shards, replicas, and the ids and zones of the shard and catalog nodes.");
    }
  }

  private static <T> T read(Class<T> type, Path file) throws IOException {
    try {
      return Wire.decode(type, Bytes.wrap(Files.readAllBytes(file)));
    } catch (WireException e) {
      throw new IOException(file + " is damaged: " + e.getMessage(), e);
    }
  }
}
