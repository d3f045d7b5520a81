package io.anabranch.branching.seed;

import io.anabranch.base.Bytes;
import io.anabranch.base.DurableFiles;
import io.anabranch.base.Folders;
import io.anabranch.base.Wire;
import io.anabranch.base.WireException;
import io.anabranch.base.budget.Priority;
import io.anabranch.branching.log.FeedRequests;
import io.anabranch.branching.support.CheckpointTrash;
import io.anabranch.branching.support.Leases;
import io.anabranch.net.Done;
import io.anabranch.net.NodeId;
import io.anabranch.net.NodeKind;
import io.anabranch.net.Transport;
import io.anabranch.net.files.FetchListener;
import io.anabranch.net.files.FileTransfer;
import io.anabranch.shard.role.ShardHost;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The folders of seeds on this replica, by checkpoint id. The one in use stays. Any other stays for
 * as long as a peer keeps asking for it. Any thread.
 */
public final class SeedFiles implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(SeedFiles.class);
  private static final Duration LINGER = Duration.ofSeconds(20);
  private static final int MAX_LINGERING = 2;
  private static final Pattern ID = Pattern.compile("\\w+");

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
    serving = transfer.serve(Set.of(NodeKind.BRANCH_SHARD), this::served, host::inspect);
  }

  Path folder(String id) {
    return root.resolve(id);
  }

  /** Returns where a piece of a seed goes. Only the head has the seed's own id. */
  Path folder(String seed, String piece) {
    return piece.equals(seed) ? folder(seed) : laterPieces(seed).resolve(piece);
  }

  private Path laterPieces(String seed) {
    return root.resolve(seed + ".parts");
  }

  /** Notes the later checkpoint that a seed's tables come from, for after a crash. Blocks. */
  void remember(String seed, FeedRequests.@Nullable Checkpoint later) {
    try {
      if (later == null) {
        Files.deleteIfExists(loanFile(seed));
      } else {
        Folders.create(laterPieces(seed));
        DurableFiles.write(
            loanFile(seed), Wire.encode(FeedRequests.Checkpoint.class, later).array());
      }
    } catch (IOException | UncheckedIOException e) {
      LOG.warn("A crash would repeat the table under way: {}", e.toString());
    }
  }

  /** Blocks. */
  Optional<FeedRequests.Checkpoint> recall(String seed) {
    try {
      return Optional.of(
          Wire.decode(
              FeedRequests.Checkpoint.class, Bytes.wrap(Files.readAllBytes(loanFile(seed)))));
    } catch (IOException | WireException _) {
      return Optional.empty();
    }
  }

  private Path loanFile(String seed) {
    return laterPieces(seed).resolve("later.checkpoint");
  }

  private Optional<Path> served(String piece) {
    String seed = FeedRequests.Checkpoint.idOfWhole(piece);
    return ID.matcher(piece).matches() && keep(seed)
        ? Optional.of(folder(seed, piece))
        : Optional.empty();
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
      NodeId source, Piece piece, Supplier<Priority> priority, FetchListener listener) {
    return transfer.fetch(List.of(source), piece.manifest, piece.folder, priority, listener);
  }

  CompletableFuture<Path> wholeFiles(Piece piece) {
    return transfer.wholeFiles(piece.folder);
  }

  /** Removes a copy that cannot be used, whole or not. */
  CompletableFuture<Done> delete(Piece piece) {
    piece.forget();
    return transfer.delete(piece.folder);
  }

  /** Removes what has come of a piece unless it is whole, also before a crash. */
  CompletableFuture<Done> deletePartial(Piece piece) {
    if (piece.bytesLeft() > 0) {
      piece.forget();
    }
    return transfer.deletePartial(piece.folder);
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
      trash.retire(laterPieces(id));
      transfer.deletePartial(folder(id));
    }
  }

  @Override
  public void close() {
    serving.close();
  }
}
