package io.anabranch.node;

import io.anabranch.api.config.ClusterConfig;
import io.anabranch.api.config.NodeConfig;
import io.anabranch.base.DurableFiles;
import io.anabranch.base.Loop;
import io.anabranch.base.Scheduler;
import io.anabranch.catalog.state.CatalogReplica;
import io.anabranch.net.Done;
import io.anabranch.net.NodeId;
import io.anabranch.net.Topology;
import io.anabranch.net.Transport;
import io.anabranch.net.memory.MemoryNetwork;
import io.anabranch.raft.Raft;
import io.anabranch.raft.RaftConfig;
import io.anabranch.raft.RaftGroup;
import io.anabranch.raft.RaftStatus;
import io.anabranch.shard.HeldReplicas;
import io.anabranch.shard.ShardConfig;
import io.anabranch.shard.ShardServer;
import io.anabranch.store.Storage;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileSystemException;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Opens a copy of each replica of a release before 0.4.0, alone and off the network, so that it
 * reads its state and replays its log. If that fails, the process ends with the folder as it was.
 */
final class UpgradeTrial {
  private static final Logger LOG = LoggerFactory.getLogger(UpgradeTrial.class);
  private static final Duration LOOK = Duration.ofMillis(20);

  /** A replica that applies nothing for so long waits for a build or a peer, and has been read. */
  private static final Duration STANDSTILL = Duration.ofSeconds(2);

  private static final Duration LAST_TASKS = Duration.ofSeconds(30);

  private static final Pattern TABLE = Pattern.compile("[.]sst([.]trash)?$");

  private UpgradeTrial() {}

  static void run(
      ClusterConfig cluster,
      NodeConfig node,
      Topology topology,
      DataFolder folder,
      Scheduler scheduler) {
    LOG.info(
        "Trying a copy of {}. If that fails, the release that wrote it still opens it",
        node.dataDir());
    // Once closed, it would time out none of a copy's last calls, which keep the copy on the heap.
    var network = new MemoryNetwork(scheduler);
    Transport alone = network.join(new NodeId(node.id()), Placement.kindOf(node));
    try {
      switch (node.role()) {
        case SHARD -> tryShards(cluster, node, topology, folder, alone, scheduler);
        case CATALOG -> tryCatalog(copy(folder, "catalog"), alone, scheduler);
        case GATEWAY -> {}
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void tryShards(
      ClusterConfig cluster,
      NodeConfig node,
      Topology topology,
      DataFolder folder,
      Transport alone,
      Scheduler scheduler)
      throws IOException {
    List<List<NodeId>> groups = Collections.nCopies(topology.shardCount(), List.of(alone.self()));
    try (Storage storage = ShardService.startStorage(node, folder, scheduler, true)) {
      for (int shard : Placement.shardsOn(node, topology)) {
        Path copy = copy(folder, HeldReplicas.folderName(shard));
        try (var server =
            ShardServer.start(
                new ShardConfig(copy, shard, alone.kind(), groups, null),
                alone,
                scheduler,
                storage,
                host -> ShardService.role(cluster, host, alone, topology))) {
          awaitReplay(server.raft(), scheduler);
        }
        discard(copy, scheduler);
      }
    }
  }

  private static void tryCatalog(Path copy, Transport alone, Scheduler scheduler)
      throws IOException {
    var raft = new CompletableFuture<RaftGroup<Done>>();
    var replica = new CatalogReplica(copy.resolve("state"), scheduler, raft::join, _ -> {});
    var config =
        new RaftConfig(
            copy.resolve("raft"),
            Topology.CATALOG_GROUP,
            alone.self(),
            List.of(alone.self()),
            null);
    try (Loop loop = scheduler.loop("trial");
        RaftGroup<Done> group =
            scheduler.await(
                raft.completeAsync(
                    () -> Raft.open(config, alone, scheduler, loop, replica), loop))) {
      awaitReplay(group, scheduler);
    }
    discard(copy, scheduler);
  }

  /** A closed replica's last tasks on the disk, such as deleting a seed, may still be running. */
  private static void discard(Path copy, Scheduler scheduler) throws IOException {
    long start = scheduler.nanos();
    while (Files.exists(copy)) {
      try {
        DurableFiles.delete(copy);
      } catch (IOException e) {
        if (scheduler.nanos() - start > LAST_TASKS.toNanos()) {
          throw e;
        }
        scheduler.sleep(LOOK);
      }
    }
  }

  private static void awaitReplay(RaftGroup<?> replica, Scheduler scheduler) {
    long applied = -1;
    long sinceNanos = 0;
    for (RaftStatus now = replica.status(); !now.caughtUp(); now = replica.status()) {
      if (now.appliedIndex() != applied) {
        applied = now.appliedIndex();
        sinceNanos = scheduler.nanos();
      } else if (scheduler.nanos() - sinceNanos > STANDSTILL.toNanos()) {
        return;
      }
      scheduler.sleep(LOOK);
    }
  }

  /** Tables, which are nearly all of it, never change, and so are only linked. */
  private static Path copy(DataFolder folder, String name) throws IOException {
    Path from = folder.resolve(name);
    Path to = folder.scratch().resolve("trial-" + name);
    if (Files.exists(from)) {
      try (Stream<Path> all = Files.walk(from, FileVisitOption.FOLLOW_LINKS)) {
        for (Path source : all.toList()) {
          Path target = to.resolve(from.relativize(source));
          if (!TABLE.matcher(source.toString()).find() || !links(target, source)) {
            Files.copy(source, target);
          }
        }
      }
    }
    return to;
  }

  /** A replica's folder may itself be a link to another disk. */
  private static boolean links(Path target, Path source) throws IOException {
    try {
      Files.createLink(target, source);
      return true;
    } catch (FileSystemException _) {
      return false;
    }
  }
}
