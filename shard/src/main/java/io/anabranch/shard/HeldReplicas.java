package io.anabranch.shard;

import com.google.common.collect.Maps;
import io.anabranch.base.DurableFiles;
import io.anabranch.base.Failpoints;
import io.anabranch.base.Scheduler;
import io.anabranch.net.Done;
import io.anabranch.net.Mark;
import io.anabranch.net.NodeId;
import io.anabranch.net.NodeKind;
import io.anabranch.net.Topology;
import io.anabranch.net.Transport;
import io.anabranch.net.layout.ForgottenMove;
import io.anabranch.net.layout.KnownLayout;
import io.anabranch.protocol.Router;
import io.anabranch.protocol.control.LayoutRequests;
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
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The replicas that a shard node runs, which it opens and deletes as the layout says. */
public final class HeldReplicas implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(HeldReplicas.class);
  private static final Duration LOOK = Duration.ofMillis(100);
  private static final Duration RETRY = Duration.ofSeconds(2);

  /** The folder of the replicas' folders, one beside it that each start empties, and their room. */
  public record Disk(Path home, Path scratch, LongSupplier freeBytes, LogEnds logs) {}

  /** Reads a closed replica as {@link ShardServer#lastEntryIn} does. */
  public interface LogEnds {
    Optional<Mark> lastEntry(int shard, Path folder) throws IOException;
  }

  private final KnownLayout layout;
  private final Transport transport;
  private final Disk disk;
  private final List<List<NodeId>> holders;

  private final Scheduler scheduler;
  private final IntFunction<ShardServer> opener;
  private final Router router;
  private final Map<Integer, ShardServer> servers = new ConcurrentSkipListMap<>();
  private final CompletableFuture<Done> following;
  private final long startedNanos;
  private volatile boolean closed;

  /** Follows the layout from now on. */
  public HeldReplicas(
      KnownLayout layout,
      Transport transport,
      Scheduler scheduler,
      Disk disk,
      List<ShardServer> opened,
      IntFunction<ShardServer> opener) {
    this.layout = layout;
    this.transport = transport;
    this.disk = disk;

    this.opener = opener;
    this.scheduler = scheduler;
    startedNanos = scheduler.nanos();
    holders =
        transport.kind() == NodeKind.BRANCH_SHARD
            ? layout.topology().branch()
            : layout.topology().production();
    router = Router.withoutDetours(transport, scheduler, holders);
    opened.forEach(server -> servers.put(server.shard(), server));
    transport.serve(
        Topology.NODE_GROUP,
        LayoutRequests.ReadRoom.class,
        Set.of(NodeKind.CATALOG),
        (_, _) -> scheduler.offload(this::room));
    following = scheduler.spawnVital("follow-layout", this::follow);
  }

  public static String folderName(int shard) {
    return "shard-" + shard;
  }

  /** Returns a view of the open replicas, in the order of their shards. */
  public Collection<ShardServer> servers() {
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
        disk.freeBytes().getAsLong(),
        Map.copyOf(Maps.transformValues(servers, ShardServer::diskBytes)),
        Duration.ofNanos(Math.max(0, scheduler.nanos() - startedNanos)),
        Runtime.getRuntime().maxMemory());
  }

  private Done follow() {
    long matchedEpoch = -1;
    while (!closed) {
      refuseForgotten();
      long epoch = layout.get().epoch();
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
    servers.values().forEach(server -> refuseForgotten(server, layout, transport.kind()));
  }

  /** Has a replica refuse all statements for as long as the layout lacks a move of its shard. */
  public static ShardServer refuseForgotten(ShardServer server, KnownLayout layout, NodeKind kind) {
    server.embargo(
        layout.forgotten().stream()
            .filter(move -> move.shard() == server.shard() && move.to().kind() == kind)
            .findFirst()
            .map(ForgottenMove::describe)
            .orElse(null));
    return server;
  }

  /** Returns whether the node now has just the replicas that it should. */
  private boolean match() {
    List<Integer> wanted =
        IntStream.range(0, holders.size())
            .filter(shard -> holders.get(shard).contains(transport.self()))
            .boxed()
            .toList();
    scheduler.budget().shareAmongShards(Math.max(1, wanted.size()));
    boolean matched = true;
    for (int shard = 0; shard < holders.size() && !closed; shard++) {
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
    Path folder = disk.home().resolve(folderName(shard));
    if (!Files.exists(folder)) {
      return true;
    }
    Optional<Mark> last = disk.logs().lastEntry(shard, folder);
    var question = new LayoutRequests.ReadMembership(last.orElse(Mark.START));
    LayoutRequests.Members group = scheduler.await(router.call(shard, question, RETRY));
    if (group.membership().all().contains(transport.self())) {
      return false;
    }
    if (last.isEmpty() || !group.hasAll()) {
      setAside(shard, folder);
      return true;
    }
    Failpoints.reach("move.deleting");
    LOG.info("Shard {} has moved, and its files here are deleted", shard);
    Path trash = disk.scratch().resolve("moved");
    DurableFiles.delete(trash);
    DurableFiles.move(folder, trash);
    DurableFiles.delete(trash);
    return true;
  }

  /** Left in its place, the folder would be opened if the shard ever came back here. */
  private void setAside(int shard, Path folder) throws IOException {
    Path aside = disk.home().resolve("set-aside");
    Path kept = aside.resolve(folderName(shard) + "-" + scheduler.epochMillis());
    DurableFiles.createFolder(aside);
    DurableFiles.move(folder, kept);
    LOG.error(
        "Shard {} has moved, but may lack commits that its files here hold. They are kept in {}",
        shard,
        kept);
  }
}
