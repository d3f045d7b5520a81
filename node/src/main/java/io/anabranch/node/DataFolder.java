package io.anabranch.node;

import com.google.common.hash.Hashing;
import io.anabranch.api.config.ClusterConfig;
import io.anabranch.api.config.ConfigException;
import io.anabranch.api.config.NodeConfig;
import io.anabranch.base.Bytes;
import io.anabranch.base.DurableFiles;
import io.anabranch.base.Wire;
import io.anabranch.base.WireException;
import io.anabranch.net.NodeId;
import io.anabranch.net.Topology;
import io.anabranch.net.layout.ClusterLayout;
import io.anabranch.net.layout.ShardLayout;
import io.anabranch.net.tcp.AddressBook;
import io.anabranch.shard.HeldReplicas;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's folder, locked against a second process and labelled against use by another node. */
final class DataFolder implements java.io.Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(DataFolder.class);
  private static final String ADDRESSES = "addresses";

  /** A process that was just killed holds its lock until the kernel has torn it down. */
  private static final Duration LOCK_PATIENCE = Duration.ofSeconds(15);

  /**
   * Generations mean something only under the authority that certified them. A damaged one would
   * shut a sound machine out. 0.2.0 wrote only the entries.
   *
   * @param listed the last generation of every node that this node's cluster files have ever had
   */
  private record Addresses(
      Map<NodeId, AddressBook.Entry> entries,
      @Nullable Bytes authority,
      @Nullable Map<String, Integer> listed,
      @Nullable Integer checksum) {
    static Addresses of(
        Map<NodeId, AddressBook.Entry> entries,
        @Nullable Bytes authority,
        Map<String, Integer> listed) {
      var sorted = new TreeMap<NodeId, AddressBook.Entry>(Comparator.comparing(NodeId::name));
      sorted.putAll(entries);
      var bare = new Addresses(sorted, authority, new TreeMap<>(listed), null);
      int checksum = Hashing.crc32c().hashBytes(Wire.encode(Addresses.class, bare).array()).asInt();
      return new Addresses(sorted, authority, bare.listed, checksum);
    }

    Map<String, Integer> everListed() {
      return listed == null ? Map.of() : listed;
    }

    boolean intact() {
      return Objects.equals(
          checksum, authority == null ? null : of(entries, authority, everListed()).checksum);
    }
  }

  private final Path path;
  private final FileChannel lock;
  private final FolderLabel label;

  private DataFolder(Path path, FileChannel lock, FolderLabel label) {
    this.label = label;
    this.path = path;
    this.lock = lock;
  }

  static DataFolder open(NodeConfig node, Topology topology) throws IOException {
    DurableFiles.createFolder(node.dataDir());
    FileChannel lock =
        FileChannel.open(
            node.dataDir().resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    try {
      take(lock, node.dataDir());
      var folder =
          new DataFolder(
              node.dataDir(),
              lock,
              FolderLabel.claim(node.dataDir(), new NodeId(node.id()), topology));
      DurableFiles.delete(folder.scratch());
      DurableFiles.deleteDrafts(node.dataDir());
      DurableFiles.createFolder(folder.scratch());
      return folder;
    } catch (IOException | RuntimeException e) {
      lock.close();
      throw e;
    }
  }

  /**
   * Refuses a new machine that would start empty a shard of which its forerunner has the only copy.
   */
  static void requireOnlyCopies(NodeConfig node, Topology topology, List<Integer> lossAccepted) {
    if (!FolderLabel.exists(node.dataDir())) {
      requireOnlyCopiesIn(ClusterLayout.founding(topology, List.of()), node, lossAccepted);
    }
  }

  /**
   * Does so for any folder. Replicas move, so only the layout knows. One that is arriving is no
   * copy.
   */
  static void requireOnlyCopiesIn(
      ClusterLayout layout, NodeConfig node, List<Integer> lossAccepted) {
    List<ShardLayout> shards = layout.shardsOf(Placement.kindOf(node));
    List<Integer> alone =
        switch (node.role()) {
          case GATEWAY -> List.of();
          case CATALOG ->
              layout.catalog().size() == 1 && !FolderLabel.exists(node.dataDir())
                  ? List.of(0)
                  : List.of();
          case SHARD ->
              IntStream.range(0, shards.size())
                  .boxed()
                  .filter(shard ->
                      shards.get(shard).settled().voters().equals(List.of(new NodeId(node.id()))))
                  .filter(shard ->
                      !Files.exists(node.dataDir().resolve(HeldReplicas.folderName(shard))))
                  .toList();
        };
    if (node.generation() > 1 && !lossAccepted.containsAll(alone)) {
      throw new ConfigException(
          "%s replaces a machine that held the only replica of shards %s, and has no peer to copy them from. Copy that machine's data folder to %s. To start empty, give --accept-data-loss for each of them."
              .formatted(node.id(), alone, node.dataDir()));
    }
  }

  FolderLabel label() {
    return label;
  }

  Path resolve(String name) {
    return path.resolve(name);
  }

  /** Returns a folder that is emptied at each start. */
  Path users() {
    return path.resolve("users");
  }

  Path scratch() {
    return path.resolve("scratch");
  }

  /**
   * Returns the file's addresses, except where a later generation has announced itself. What a
   * folder learned in another cluster is left out, since this node would pass it on to its peers. A
   * node that the file lacks may be newer than the file, unless an earlier file had it.
   */
  AddressBook addressBook(ClusterConfig config, Bytes authority, Executor writer) {
    Path file = path.resolve(ADDRESSES);
    var entries = new HashMap<NodeId, AddressBook.Entry>();
    var retired = new HashMap<String, Integer>();
    // Without a sound file, the peers tell of each replacement again.
    Addresses saved = savedAddresses().orElse(null);
    boolean foreign =
        saved != null && saved.authority != null && !saved.authority.equals(authority);
    if (saved != null && !foreign) {
      entries.putAll(saved.entries);
      retired.putAll(saved.everListed());
    }
    var listed = new HashMap<>(retired);
    for (NodeConfig node : config.nodes()) {
      listed.merge(node.id(), node.generation(), Math::max);
      retired.remove(node.id());
    }
    if (!foreign && (saved == null || !listed.equals(saved.everListed()))) {
      save(file, Addresses.of(entries, authority, listed));
    }
    for (NodeConfig node : config.nodes()) {
      entries.merge(
          new NodeId(node.id()),
          new AddressBook.Entry(node.host(), node.port(), node.generation()),
          (learned, given) -> learned.generation() > given.generation() ? learned : given);
    }
    return new AddressBook(
        entries,
        retired.entrySet().stream()
            .collect(Collectors.toMap(node -> new NodeId(node.getKey()), Map.Entry::getValue)),
        changed -> writer.execute(() -> save(file, Addresses.of(changed, authority, listed))));
  }

  /** Returns the authority under which the node last took part in a cluster. */
  Optional<Bytes> savedAuthority() {
    return savedAddresses().map(Addresses::authority);
  }

  private Optional<Addresses> savedAddresses() {
    return read(Addresses.class, path.resolve(ADDRESSES)).filter(Addresses::intact);
  }

  @Override
  public void close() throws IOException {
    lock.close();
  }

  private static void save(Path file, Addresses addresses) {
    try {
      DurableFiles.write(file, Wire.encode(Addresses.class, addresses).array());
    } catch (IOException e) {
      LOG.warn("Could not save the addresses; their nodes will announce them again", e);
    }
  }

  private static void take(FileChannel lock, Path path) throws IOException {
    long deadline = System.nanoTime() + LOCK_PATIENCE.toNanos();
    while (lock.tryLock() == null) {
      if (System.nanoTime() - deadline > 0) {
        throw new IOException("another process is using " + path);
      }
      LockSupport.parkNanos(Duration.ofMillis(20).toNanos());
    }
  }

  /** Returns nothing if the file is missing, unreadable or damaged. */
  static <T> Optional<T> read(Class<T> type, Path file) {
    try {
      return Optional.of(Wire.decode(type, Bytes.wrap(Files.readAllBytes(file))));
    } catch (NoSuchFileException _) {
      return Optional.empty();
    } catch (IOException | WireException e) {
      LOG.warn("{} is damaged: {}", file, e.toString());
      return Optional.empty();
    }
  }
}
