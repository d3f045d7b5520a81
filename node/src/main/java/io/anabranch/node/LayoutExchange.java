package io.anabranch.node;

import com.google.common.collect.Maps;
import io.anabranch.api.config.ClusterConfig;
import io.anabranch.base.Futures;
import io.anabranch.base.Scheduler;
import io.anabranch.base.version.VersionGate;
import io.anabranch.net.Done;
import io.anabranch.net.NodeId;
import io.anabranch.net.NodeKind;
import io.anabranch.net.Peer;
import io.anabranch.net.Topology;
import io.anabranch.net.layout.ClusterLayout;
import io.anabranch.net.layout.KnownLayout;
import io.anabranch.net.layout.Machine;
import io.anabranch.net.tcp.TcpTransport;
import io.anabranch.protocol.control.LayoutRequests.Later;
import io.anabranch.protocol.control.LayoutRequests.PostLayout;
import io.anabranch.protocol.control.LayoutRequests.ReadLayout;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a node's layout up to date. The catalog posts each new one, and a node that missed it gets
 * it from the others, of which it asks one every second. Shard nodes also ask the catalog what it
 * knows of {@link Strangers}.
 */
final class LayoutExchange {
  private static final Logger LOG = LoggerFactory.getLogger(LayoutExchange.class);
  private static final Duration INTERVAL = Duration.ofSeconds(1);
  private static final Duration RETRY = Duration.ofMillis(100);
  private static final Duration TIMEOUT = Duration.ofSeconds(3);

  /**
   * A cluster is put back by a start, so the catalog is asked in every round at first, and after it
   * was silent.
   */
  private static final int EAGER_ROUNDS = 30;

  private static final int ROUNDS_BETWEEN_CHECKS = 10;

  private final ClusterConfig cluster;
  private final LayoutFile file;
  private final TcpTransport transport;
  private final VersionGate gate;
  private final Scheduler scheduler;
  private volatile @Nullable KnownLayout known;
  private volatile Optional<Strangers> strangers = Optional.empty();
  private volatile CompletableFuture<Done> saving = CompletableFuture.completedFuture(Done.DONE);
  private final AtomicInteger eagerRounds = new AtomicInteger(EAGER_ROUNDS);

  LayoutExchange(
      ClusterConfig cluster,
      LayoutFile file,
      TcpTransport transport,
      VersionGate gate,
      Scheduler scheduler) {
    this.gate = gate;
    this.cluster = cluster;
    this.file = file;
    this.transport = transport;
    this.scheduler = scheduler;
    file.read().ifPresent(this::begin);
    transport.serve(
        Topology.NODE_GROUP,
        ReadLayout.class,
        NodeKind.ANY,
        (caller, request) -> CompletableFuture.completedFuture(answer(caller, request)));
  }

  private Later answer(Peer caller, ReadLayout request) {
    KnownLayout own = known;
    if (own == null) {
      return LayoutSearch.answerWithoutLayout(file);
    }
    strangers.ifPresent(watch -> watch.heardFrom(caller, request.after()));
    ClusterLayout layout = own.get();
    return new Later(
        layout.epoch() > request.after() ? layout.withReplacements(transport::addressOf) : null,
        own.forgotten(),
        gate.level());
  }

  /**
   * Returns the layout, and keeps it up to date from now on. An empty folder must not work it out
   * from the cluster file: nodes that were added together would found a second copy of a shard.
   *
   * @param waiting hears why, whenever no node has given one
   */
  KnownLayout await(Consumer<String> waiting) {
    while (known == null) {
      ClusterLayout founding = Placement.founding(cluster);
      var search =
          new LayoutSearch(
              new Peer(transport.self(), transport.kind()), founding, file.readInherited());
      scheduler
          .await(search.run(informants(founding), node -> askMember(node, -1)))
          .ifPresentOrElse(
              found -> {
                file.write(found);
                begin(found);
              },
              () -> {
                waiting.accept(file.exists() ? LayoutSearch.UNTRUSTED : LayoutSearch.EMPTY);
                scheduler.sleep(RETRY);
              });
    }
    KnownLayout layout = known;
    transport.serve(
        Topology.NODE_GROUP,
        PostLayout.class,
        Set.of(NodeKind.CATALOG),
        (_, request) -> take(layout, request.layout()));
    askAround(layout, 0);
    return layout;
  }

  /** Holds a shard node's start while its replicas may be from before a move. */
  void awaitStrangers(KnownLayout layout) {
    List<NodeId> listed =
        Placement.founding(cluster).machinesOf(transport.kind()).stream().map(Machine::id).toList();
    new UnknownPeers(
            layout,
            new Peer(transport.self(), transport.kind()),
            listed,
            node ->
                ask(node, layout.get().epoch())
                    .thenApply(answer -> Optional.ofNullable(answer.layout())),
            () -> {
              checkWithCatalog(layout);
              catchUp(layout);
            },
            scheduler)
        .await();
  }

  private void begin(ClusterLayout first) {
    admit(first);
    var layout = new KnownLayout(first, this::keep);
    if (transport.kind() == NodeKind.CATALOG) {
      strangers =
          Optional.of(
              new Strangers(
                  layout,
                  node ->
                      ask(node, layout.get().epoch() - 1)
                          .thenApply(answer -> Optional.ofNullable(answer.layout())),
                  () -> catchUp(layout)));
    }
    known = layout;
  }

  private void keep(ClusterLayout later) {
    Map<NodeId, Machine> before =
        Maps.uniqueIndex(Objects.requireNonNull(known).get().machines(), Machine::id);
    for (Machine machine : later.machines()) {
      Machine old = before.get(machine.id());
      if (old == null || !old.address().equals(machine.address())) {
        transport.admitAnew(new Peer(machine.id(), machine.kind()), machine.address());
      }
    }
    admit(later);
    // It must find the leaders even if its disk fails or hangs. After a restart that is an old
    // disk.
    saving = saving.thenCompose(_ -> scheduler.spawn("save-layout", () -> save(later)));
    scheduler.await(CompletableFuture.anyOf(saving, scheduler.after(INTERVAL)));
  }

  private Done save(ClusterLayout layout) {
    try {
      file.write(layout);
    } catch (UncheckedIOException e) {
      LOG.warn("Could not save the layout; the other nodes will give it again", e);
    }
    return Done.DONE;
  }

  private void admit(ClusterLayout layout) {
    transport.confine(layout.retired());
    layout
        .machines()
        .forEach(
            machine -> transport.admit(new Peer(machine.id(), machine.kind()), machine.address()));
  }

  private void askAround(KnownLayout layout, long round) {
    learnFrom(informants(layout.get()).getFirst(), layout);
    strangers.ifPresent(Strangers::examineAll);
    if (layout.get().has(transport.self())
        && (eagerRounds.getAndUpdate(left -> Math.max(0, left - 1)) > 0
            || round % ROUNDS_BETWEEN_CHECKS == 0
            || !layout.forgotten().isEmpty())) {
      checkWithCatalog(layout);
    }
    if (!transport.kind().holdsShards()
        && transport.kind() != NodeKind.CATALOG
        && round % ROUNDS_BETWEEN_CHECKS == 0) {
      followBack(layout);
    }
    scheduler.after(INTERVAL).thenRun(() -> askAround(layout, round + 1));
  }

  /**
   * A gateway holds nothing, so it follows a cluster that was put back. It does once most of the
   * catalog and of its shard nodes have an earlier layout, and none that answers has its own.
   */
  private void followBack(KnownLayout layout) {
    ClusterLayout own = layout.get();
    Futures.successes(own.catalog().stream().map(node -> ask(node, own.epoch() - 1)).toList())
        .thenAccept(answers -> {
          if (!answers.isEmpty() && answers.stream().allMatch(answer -> answer.layout() == null)) {
            layoutsOf(own.catalog())
                .thenAccept(theirs ->
                    theirs.values().stream()
                        .max(Comparator.comparingLong(ClusterLayout::epoch))
                        .ifPresent(earlier -> followBack(layout, own, earlier)));
          }
        });
  }

  private void followBack(KnownLayout layout, ClusterLayout own, ClusterLayout earlier) {
    layoutsOf(
            Stream.concat(informants(own).stream(), informants(earlier).stream())
                .distinct()
                .toList())
        .thenCompose(theirs ->
            scheduler.offload(() -> {
              if (theirs.values().stream().allMatch(other -> other.epoch() < own.epoch())
                  && LayoutSearch.mostOf(own.catalog(), theirs.keySet())
                  && LayoutSearch.mostOf(shardNodes(earlier), theirs.keySet())) {
                layout.goBack(own, earlier);
              }
              return Done.DONE;
            }));
  }

  private CompletableFuture<Map<NodeId, ClusterLayout>> layoutsOf(List<NodeId> nodes) {
    Map<NodeId, ClusterLayout> given = new ConcurrentHashMap<>();
    return Futures.successes(
            nodes.stream()
                .map(node ->
                    ask(node, -1)
                        .thenApply(answer -> {
                          Optional.ofNullable(answer.layout())
                              .ifPresent(theirs -> given.put(node, theirs));
                          return Done.DONE;
                        }))
                .toList())
        .thenApply(_ -> given);
  }

  private void checkWithCatalog(KnownLayout layout) {
    Futures.successes(layout.get().catalog().stream().map(node -> learnFrom(node, layout)).toList())
        .thenAccept(answers -> {
          if (answers.isEmpty()) {
            eagerRounds.set(EAGER_ROUNDS);
          } else {
            layout.noteForgotten(
                answers.stream().flatMap(answer -> answer.forgotten().stream()).toList());
          }
        });
  }

  /** Asks every informant of a catalog node, and counts the catalog nodes heard, with this one. */
  private CompletableFuture<Integer> catchUp(KnownLayout layout) {
    return Futures.successes(
            informants(layout.get()).stream()
                .map(node -> learnFrom(node, layout).thenApply(_ -> node))
                .toList())
        .thenApply(
            heard -> 1 + (int) layout.get().catalog().stream().filter(heard::contains).count());
  }

  private CompletableFuture<Later> learnFrom(NodeId node, KnownLayout layout) {
    return askMember(node, layout.get().epoch())
        .thenCompose(answer ->
            answer.layout() == null
                ? CompletableFuture.completedFuture(answer)
                : take(layout, answer.layout()).thenApply(_ -> answer));
  }

  /** Returns, shuffled, the catalog and the shard nodes of this node's own side. */
  private List<NodeId> informants(ClusterLayout layout) {
    var nodes = new ArrayList<>(layout.catalog());
    nodes.addAll(shardNodes(layout));
    nodes.remove(transport.self());
    Collections.shuffle(nodes, scheduler.random());
    return nodes;
  }

  private List<NodeId> shardNodes(ClusterLayout layout) {
    return layout
        .machinesOf(
            transport.kind().believes(NodeKind.BRANCH_SHARD)
                ? NodeKind.BRANCH_SHARD
                : NodeKind.PRODUCTION_SHARD)
        .stream()
        .map(Machine::id)
        .toList();
  }

  /** An empty or old folder also learns which version is in use, even while the catalog is down. */
  private CompletableFuture<Later> askMember(NodeId node, long afterEpoch) {
    return ask(node, afterEpoch)
        .thenCompose(answer -> {
          VersionGate.Level theirs = answer.versions();
          return theirs == null || gate.level().max(theirs).equals(gate.level())
              ? CompletableFuture.completedFuture(answer)
              : scheduler.offload(() -> {
                gate.raise(theirs);
                return answer;
              });
        });
  }

  private CompletableFuture<Later> ask(NodeId node, long afterEpoch) {
    return transport.call(node, Topology.NODE_GROUP, new ReadLayout(afterEpoch), TIMEOUT);
  }

  private CompletableFuture<Done> take(KnownLayout layout, ClusterLayout heard) {
    return scheduler.offload(() -> {
      layout.offer(heard);
      return Done.DONE;
    });
  }
}
