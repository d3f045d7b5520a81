package io.anabranch.branching.seed;

import io.anabranch.base.Folders;
import io.anabranch.base.budget.Priority;
import io.anabranch.branching.support.CheckpointTrash;
import io.anabranch.branching.support.Leases;
import io.anabranch.net.Done;
import io.anabranch.net.NodeId;
import io.anabranch.net.NodeKind;
import io.anabranch.net.Transport;
import io.anabranch.net.files.FetchListener;
import io.anabranch.net.files.FileManifest;
import io.anabranch.net.files.FileTransfer;
import io.anabranch.shard.role.ShardHost;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The folders of seeds on this replica, by checkpoint id. The one in use stays. Any other stays for
 * as long as a peer keeps asking for it. Any thread.
 */
public final class SeedFiles implements AutoCloseable {
  private static final Duration LINGER = Duration.ofSeconds(20);
  private static final int MAX_LINGERING = 2;

  private final ShardHost host;
  private final CheckpointTrash trash;
  private final Path root;
  private final FileTransfer transfer;
  private final Leases<String, String> lingering;
  private final Transport.Registration serving;
  private volatile @Nullable String inUse;

  public SeedFiles(ShardHost host, Transport transport) {
    this.host = host;
    trash = new CheckpointTrash(host.scheduler());
    root = host.folder().resolve("seeds");
    Folders.create(root);
    transfer =
        new FileTransfer(transport, host.scheduler(), FileTransfer.Purpose.SEED, host.shard());
    lingering = new Leases<>(host, LINGER, MAX_LINGERING, this::retire);
    serving =
        transfer.serve(
            Set.of(NodeKind.BRANCH_SHARD),
            id -> keep(id) ? Optional.of(folder(id)) : Optional.empty(),
            host::inspect);
  }

  Path folder(String id) {
    return root.resolve(id);
  }

  /** Names the seed that is being copied or awaits adoption, and lets the last one linger. */
  public synchronized void use(@Nullable String id) {
    String old = inUse;
    inUse = id;
    if (old != null && !old.equals(id)) {
      linger(old);
    }
  }

  /** Returns whether no seed is in use, lingers or is being deleted. */
  public synchronized boolean isEmpty() {
    return inUse == null && lingering.isEmpty() && trash.isEmpty();
  }

  void linger(String id) {
    lingering.grant(id, id);
  }

  /** Keeps a folder a while longer, and returns whether it is whole here. */
  boolean keep(String id) {
    return (lingering.use(id).isPresent() || id.equals(inUse)) && Files.exists(folder(id));
  }

  CompletableFuture<Void> fetch(
      NodeId source, FileManifest manifest, Supplier<Priority> priority, FetchListener listener) {
    return transfer.fetch(List.of(source), manifest, folder(manifest.id()), priority, listener);
  }

  /** Removes a copy that cannot be used, whole or not. */
  CompletableFuture<Done> delete(String id) {
    return transfer.delete(folder(id));
  }

  /** Removes what a crash left behind, but for the given seeds. */
  CompletableFuture<Done> sweep(List<String> kept) {
    return host.scheduler()
        .offload(() -> {
          Folders.list(root).stream()
              .filter(path -> kept.stream().noneMatch(path.getFileName().toString()::startsWith))
              .forEach(Folders::delete);
          return Done.DONE;
        });
  }

  /** A snapshot may bring back a seed that had been left, whose folder must then stay. */
  private void retire(String id) {
    if (!id.equals(inUse)) {
      trash.retire(folder(id));
      transfer.deletePartial(folder(id));
    }
  }

  @Override
  public void close() {
    serving.close();
  }
}
