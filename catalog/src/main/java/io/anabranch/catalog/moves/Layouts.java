package io.anabranch.catalog.moves;

import com.google.common.collect.ImmutableMap;
import io.anabranch.base.Futures;
import io.anabranch.base.Scheduler;
import io.anabranch.catalog.state.Bystander;
import io.anabranch.catalog.state.CatalogState;
import io.anabranch.catalog.state.CatalogTerm;
import io.anabranch.catalog.state.Draft;
import io.anabranch.catalog.state.Edit;
import io.anabranch.net.Done;
import io.anabranch.net.NodeId;
import io.anabranch.net.NodeKind;
import io.anabranch.net.Peer;
import io.anabranch.net.Request;
import io.anabranch.net.Topology;
import io.anabranch.net.Transport;
import io.anabranch.net.layout.ClusterLayout;
import io.anabranch.net.layout.ForgottenMove;
import io.anabranch.net.layout.KnownLayout;
import io.anabranch.net.layout.Machine;
import io.anabranch.net.layout.ShardLayout;
import io.anabranch.net.tcp.AddressBook;
import io.anabranch.protocol.control.HealthRequests;
import io.anabranch.protocol.control.LayoutRequests;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The layout as the catalog's leader reads and changes it. Its methods block. */
public final class Layouts {
  static final List<NodeKind> CLUSTERS = List.of(NodeKind.PRODUCTION_SHARD, NodeKind.BRANCH_SHARD);
  private static final Duration TIMEOUT = Duration.ofSeconds(2);
  private static final Duration RETRY_PAUSE = Duration.ofMillis(200);

  private final CatalogTerm term;
  private final KnownLayout known;
  private final Transport transport;
  private final Scheduler scheduler;

  private volatile Set<NodeId> full = Set.of();

  public Layouts(CatalogTerm term, KnownLayout known, Transport transport, Scheduler scheduler) {
    this.term = term;
    this.known = known;
    this.transport = transport;
    this.scheduler = scheduler;
  }

  public ClusterLayout latest() {
    return in(term.state());
  }

  /** Returns the nodes that lacked the disk for a move, when moves were last started. */
  public Set<NodeId> full() {
    return full;
  }

  void noteFull(Set<NodeId> nodes) {
    full = nodes;
  }

  /** Takes any later layout from the nodes, which a catalog that was put back has forgotten. */
  public void catchUp() {
    ClusterLayout layout = latest();
    ask(layout.machines(), new LayoutRequests.ReadLayout(layout.epoch()))
        .forEach((node, answer) -> {
          if (answer.layout() != null && transport.kind().believes(node.kind())) {
            known.offer(answer.layout());
          }
        });
  }

  /** Returns the forgotten moves to nodes whose layout {@link #catchUp} would take. */
  public List<ForgottenMove> forgotten() {
    return known.forgotten().stream()
        .filter(move -> transport.kind().believes(move.to().kind()))
        .toList();
  }

  /** Returns the generation that has shut out a machine's own, if one has. */
  public Optional<Integer> laterGeneration(Machine machine) {
    return transport
        .addressOf(machine.id())
        .map(AddressBook.Entry::generation)
        .filter(known -> known > machine.address().generation());
  }

  /**
   * Returns a machine of the layout as a file gives it. Every node follows a changed address at
   * once, so within a generation that is taken only if this node was started with it.
   */
  public Machine revised(Machine present, Machine given) {
    boolean keepsAddress =
        given.address().generation() == present.address().generation()
            && !transport.addressOf(given.id()).equals(Optional.of(given.address()));
    return keepsAddress
        ? new Machine(given.id(), given.kind(), given.zone(), present.address(), given.draining())
        : given.orLater(present.address());
  }

  /** Returns those of the machines that are new to the cluster and do not answer. */
  public List<NodeId> absentNewcomers(List<Machine> wanted) {
    Set<NodeId> present = ids(latest().machines());
    List<Machine> added =
        wanted.stream().filter(machine -> !present.contains(machine.id())).toList();
    added.forEach(
        machine -> transport.admitAnew(new Peer(machine.id(), machine.kind()), machine.address()));
    // One that was shut out until now needs a moment to get its layout and start.
    var absent = new ArrayList<>(added);
    for (long end = scheduler.nanos() + TIMEOUT.toNanos(); ; scheduler.sleep(RETRY_PAUSE)) {
      absent.removeAll(ask(absent, new LayoutRequests.ReadRoom()).keySet());
      if (absent.isEmpty() || scheduler.nanos() - end > 0) {
        return absent.stream().map(Machine::id).toList();
      }
    }
  }

  /**
   * Returns the nodes, with their generations, that a cluster file lacks and that do not answer. A
   * gateway that runs may only be newer than the file.
   */
  public Map<NodeId, Integer> departed(Set<NodeId> listed) {
    ClusterLayout layout = latest();
    var gone = new HashMap<>(transport.generations());
    gone.entrySet()
        .removeIf(node ->
            listed.contains(node.getKey())
                || layout.has(node.getKey())
                || layout.retired().getOrDefault(node.getKey(), -1) >= node.getValue());
    scheduler
        .await(
            Futures.successes(
                gone.keySet().stream()
                    .map(node ->
                        transport
                            .call(
                                node,
                                Topology.NODE_GROUP,
                                new HealthRequests.CheckHealth(),
                                TIMEOUT)
                            .thenApply(_ -> node))
                    .toList()))
        .forEach(gone::remove);
    return gone;
  }

  /**
   * Plans for just these shard nodes, from where the replicas are now.
   *
   * @param listed all nodes of the cluster file
   */
  public ClusterLayout plan(
      Draft draft, List<Machine> wanted, Set<NodeId> listed, Map<NodeId, Integer> departed) {
    ClusterLayout layout = in(draft.state());
    Set<NodeId> kept = ids(wanted);
    List<Machine> machines =
        Stream.concat(
                wanted.stream(),
                layout.machines().stream()
                    .filter(machine -> !kept.contains(machine.id()))
                    .map(Machine::drained))
            .toList();
    var shards = new ArrayList<ShardLayout>();
    for (NodeKind kind : CLUSTERS) {
      List<Machine> own = machines.stream().filter(machine -> machine.kind() == kind).toList();
      List<ShardLayout> present =
          layout.shardsOf(kind).stream()
              .map(shard ->
                  shard.arriving().isEmpty()
                      ? shard
                      : shard.withPlan(
                          shard.move() != null && kept.containsAll(shard.move().voters())
                              ? shard.move().voters()
                              : shard.settled().voters()))
              .toList();
      shards.addAll(new Planner(own, present).rebalance());
    }
    ClusterLayout next = layout.next(machines, shards).retiring(departed, listed);
    draft.add(new Edit.PutLayout(next));
    return next;
  }

  /**
   * Gives a shard of one replica back to its former holder, if both that node and the present one
   * were put back to before the move. The plan stays, so the move is made again.
   */
  public Done takeOffer(Peer caller, LayoutRequests.OfferReplica offer) {
    int shard = offer.shard();
    ShardLayout asked = latest().shardsOf(NodeKind.PRODUCTION_SHARD).get(shard);
    if (!caller.equals(new Peer(offer.holder().id(), offer.holder().kind()))
        || asked.holders().size() != 1
        || !scheduler
            .await(
                transport.call(
                    asked.holders().getFirst(),
                    Topology.NODE_GROUP,
                    new LayoutRequests.IsPutBack(shard),
                    TIMEOUT))
            .beforeTheMove()) {
      return Done.DONE;
    }
    catchUp();
    term.update(draft -> {
      ClusterLayout layout = in(draft.state());
      var shards = new ArrayList<>(layout.shards());
      if (shards.set(shard, asked.backAt(caller.id())).equals(asked)) {
        var machines = new ArrayList<>(layout.machines());
        if (!layout.has(caller.id())) {
          machines.add(offer.holder().drained());
        }
        draft.add(new Edit.PutLayout(layout.next(machines, shards)));
        draft.audit(
            Bystander.SYSTEM_USER,
            "config.rebuild",
            "cluster",
            "shard %d was put back to before its move, and is taken from %s"
                .formatted(shard, caller.id()));
      }
    });
    return Done.DONE;
  }

  /** Logs what a function makes of the shards if that differs, and then a note with it. */
  void update(Function<ClusterLayout, List<ShardLayout>> change, Consumer<Draft> note) {
    term.update(draft -> {
      ClusterLayout layout = in(draft.state());
      List<ShardLayout> shards = change.apply(layout);
      if (!shards.equals(layout.shards())) {
        draft.add(new Edit.PutLayout(layout.next(layout.machines(), shards)));
        note.accept(draft);
      }
    });
  }

  /** Logs the layout that a function makes of the latest, if it makes one. */
  void amend(Function<ClusterLayout, Optional<ClusterLayout>> change) {
    term.update(
        draft -> change.apply(in(draft.state())).map(Edit.PutLayout::new).ifPresent(draft::add));
  }

  /** Sends a layout to every node. One that misses it learns it from another. */
  void post(ClusterLayout layout) {
    known.offer(layout);
    transport.knownNodes().stream()
        .sorted(Comparator.comparing(NodeId::name))
        .forEach(node ->
            transport.call(
                node, Topology.NODE_GROUP, new LayoutRequests.PostLayout(layout), TIMEOUT));
  }

  /** Returns the answers that come in time. */
  <R> Map<Machine, R> ask(List<Machine> machines, Request<R> request) {
    return ImmutableMap.copyOf(
        scheduler.await(
            Futures.successes(
                machines.stream()
                    .map(machine ->
                        transport
                            .call(machine.id(), Topology.NODE_GROUP, request, TIMEOUT)
                            .thenApply(answer -> Map.entry(machine, answer)))
                    .toList())));
  }

  private ClusterLayout in(CatalogState state) {
    ClusterLayout logged = state.machines().layout();
    ClusterLayout heard = known.get();
    return logged != null && logged.epoch() >= heard.epoch() ? logged : heard;
  }

  private static Set<NodeId> ids(List<Machine> machines) {
    return machines.stream().map(Machine::id).collect(Collectors.toSet());
  }
}
