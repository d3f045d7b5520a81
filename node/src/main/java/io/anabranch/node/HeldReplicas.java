package io.anabranch.node;

import com.google.common.collect.Maps;
import io.anabranch.base.DurableFiles;
import io.anabranch.base.Failpoints;
import io.anabranch.base.Scheduler;
import io.anabranch.net.Done;
import io.anabranch.net.Mark;
import io.anabranch.net.NodeKind;
import io.anabranch.net.Topology;
import io.anabranch.net.layout.ForgottenMove;
import io.anabranch.protocol.Router;
import io.anabranch.protocol.control.LayoutRequests;
import io.anabranch.shard.ShardServer;
import io.anabranch.store.Storage;
import io.micrometer.core.instrument.Metrics;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.IntFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The replicas that a shard node runs, which it opens and deletes as the layout says. */
final class HeldReplicas implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(HeldReplicas.class);
  private static final Duration LOOK = Duration.ofMillis(100);
  private static final Duration RETRY = Duration.ofSeconds(2);

  private final NodeRuntime node;
  private final Storage storage;
  private final Scheduler scheduler;
  private final IntFunction<ShardServer> opener;
  private final Router router;
  private final Map<Integer, ShardServer> servers = new ConcurrentSkipListMap<>();
  private final CompletableFuture<Done> following;
  private volatile boolean closed;

  HeldReplicas(
      NodeRuntime node,
      Storage storage,
      List<ShardServer> opened,
      IntFunction<ShardServer> opener) {
    this.node = node;
    this.storage = storage;
    this.opener = opener;
    scheduler = node.scheduler();
    router =
        Router.withoutDetours(
            node.transport(), scheduler, Placement.clusterOf(node.config(), node.topology()));
    opened.forEach(server -> servers.put(server.shard(), server));
    node.transport()
        .serve(
            Topology.NODE_GROUP,
            LayoutRequests.ReadRoom.class,
            Set.of(NodeKind.CATALOG),
            (_, _) -> scheduler.offload(this::room));
    following = scheduler.spawn("follow-layout", this::follow);
  }

  /** Returns a view of the open replicas, in the order of their shards. */
  Collection<ShardServer> servers() {
    return servers.values();
  }

  @Override
  public void close() {
    closed = true;
    scheduler.await(following);
    servers().stream()
        .map(server ->
            scheduler.spawn(
                "stop-shard",
                () -> {
                  server.close();
                  return Done.DONE;
                }))
        .toList()
        .forEach(scheduler::await);
  }

  private LayoutRequests.Room room() {
    return new LayoutRequests.Room(
        node.config().dataDir().toFile().getUsableSpace(),
        Map.copyOf(Maps.transformValues(servers, ShardServer::diskBytes)));
  }

  private Done follow() {
    long matchedEpoch = -1;
    while (!closed) {
      refuseForgotten();
      long epoch = node.layout().get().epoch();
      if (epoch == matchedEpoch || match()) {
        matchedEpoch = epoch;
        scheduler.sleep(LOOK);
      } else {
        scheduler.sleep(RETRY);
      }
    }
    return Done.DONE;
  }

  private void refuseForgotten() {
    List<ForgottenMove> moves = node.layout().forgotten();
    servers.forEach((shard, server) ->
        server.embargo(
            moves.stream()
                .filter(
                    move -> move.shard() == shard && move.to().kind() == node.transport().kind())
                .findFirst()
                .map(ForgottenMove::describe)
                .orElse(null)));
  }

  /** Returns whether the node now has just the replicas that it should. */
  private boolean match() {
    List<Integer> wanted = Placement.shardsOn(node.config(), node.topology());
    scheduler.budget().turns().shareAmong(Math.max(1, wanted.size()));
    boolean matched = true;
    for (int shard = 0; shard < node.topology().shardCount() && !closed; shard++) {
      try {
        if (!wanted.contains(shard)) {
          matched &= giveUp(shard);
        } else if (!servers.containsKey(shard)) {
          LOG.info("This node gets a replica of shard {}", shard);
          servers.put(shard, opener.apply(shard));
          Failpoints.reach("move.opened");
        }
      } catch (IOException | RuntimeException e) {
        LOG.warn("The replica of shard {} cannot follow the layout yet: {}", shard, e.toString());
        matched = false;
      }
    }
    return matched;
  }

  /** A layout may be out of date, so files go only on the word of the shard's own leader. */
  private boolean giveUp(int shard) throws IOException {
    ShardServer server = servers.remove(shard);
    if (server != null) {
      server.close();
      Metrics.globalRegistry.getMeters().stream()
          .filter(meter -> Integer.toString(shard).equals(meter.getId().getTag("shard")))
          .forEach(Metrics.globalRegistry::remove);
    }
    Path folder = node.folder().resolve(ShardService.folderName(shard));
    if (!Files.exists(folder)) {
      return true;
    }
    Optional<Mark> last = ShardServer.lastEntryIn(folder, storage, scheduler);
    var question = new LayoutRequests.ReadMembership(last.orElse(Mark.START));
    LayoutRequests.Members group = scheduler.await(router.call(shard, question, RETRY));
    if (group.membership().all().contains(node.transport().self())) {
      return false;
    }
    if (last.isEmpty() || !group.hasAll()) {
      setAside(shard, folder);
      return true;
    }
    Failpoints.reach("move.deleting");
    LOG.info("Shard {} has moved, and its files here are deleted", shard);
    Path trash = node.folder().scratch().resolve("moved");
    DurableFiles.delete(trash);
    DurableFiles.move(folder, trash);
    DurableFiles.delete(trash);
    return true;
  }

  /** Left in its place, the folder would be opened if the shard ever came back here. */
  private void setAside(int shard, Path folder) throws IOException {
    Path aside = node.folder().resolve("set-aside");
    Path kept = aside.resolve(ShardService.folderName(shard) + "-" + scheduler.epochMillis());
    DurableFiles.createFolder(aside);
    DurableFiles.move(folder, kept);
    LOG.error(
        "Shard {} has moved, but may lack commits that its files here hold. They are kept in {}",
        shard,
        kept);
  }
}
