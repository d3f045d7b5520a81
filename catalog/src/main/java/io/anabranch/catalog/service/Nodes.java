package io.anabranch.catalog.service;

import com.google.common.collect.Maps;
import io.anabranch.api.ApiException;
import io.anabranch.api.ClusterStatus;
import io.anabranch.api.Messages;
import io.anabranch.api.Problem;
import io.anabranch.base.Futures;
import io.anabranch.base.Scheduler;
import io.anabranch.net.NodeId;
import io.anabranch.net.NodeKind;
import io.anabranch.net.Request;
import io.anabranch.net.Topology;
import io.anabranch.net.Transport;
import io.anabranch.net.layout.ClusterLayout;
import io.anabranch.net.layout.KnownLayout;
import io.anabranch.net.layout.Machine;
import io.anabranch.protocol.control.HealthRequests;
import io.anabranch.protocol.control.HealthRequests.Health;
import io.anabranch.protocol.control.HealthRequests.Latency;
import io.anabranch.protocol.control.HealthRequests.SqlAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Asks the nodes themselves how they are, which needs no catalog leader. */
public final class Nodes {
  private static final Duration TIMEOUT = Duration.ofSeconds(1);
  private static final List<NodeKind> GATEWAYS =
      List.of(NodeKind.PRODUCTION_GATEWAY, NodeKind.BRANCH_GATEWAY);

  private final List<Member> listed;
  private final Map<NodeId, SqlAddress> announced = new ConcurrentHashMap<>();
  private final KnownLayout layout;
  private final Transport transport;
  private final Scheduler scheduler;

  public Nodes(List<Member> listed, KnownLayout layout, Transport transport, Scheduler scheduler) {
    this.listed = listed;
    this.layout = layout;
    this.transport = transport;
    this.scheduler = scheduler;
  }

  ClusterStatus status() {
    List<Member> members = withAddedGateways();
    List<Optional<Health>> answers = ask(members, new HealthRequests.CheckHealth());
    return new ClusterStatus(
        IntStream.range(0, members.size())
            .mapToObj(i ->
                describe(members.get(i), answers.get(i).orElseGet(() -> silent(members.get(i)))))
            .toList());
  }

  Messages.WriteLatency latency() {
    Latency worst =
        ask(ofKind(NodeKind.PRODUCTION_GATEWAY), new HealthRequests.SampleLatency()).stream()
            .flatMap(Optional::stream)
            .reduce(
                new Latency(0, 0, 0, 0),
                (a, b) ->
                    new Latency(
                        a.writes() + b.writes(),
                        Math.max(a.p50Micros(), b.p50Micros()),
                        Math.max(a.p99Micros(), b.p99Micros()),
                        Math.max(a.maxMicros(), b.maxMicros())));
    return new Messages.WriteLatency(
        worst.writes(),
        worst.p50Micros() / 1000.0,
        worst.p99Micros() / 1000.0,
        worst.maxMicros() / 1000.0);
  }

  /** Returns a gateway's address as it last gave it, or else as the cluster file does. */
  SqlAddress sqlAddress(NodeKind kind, String key) {
    Member gateway = gateway(kind, key);
    ask(List.of(gateway), new HealthRequests.ReadSqlAddress())
        .getFirst()
        .ifPresent(address -> announced.put(gateway.id(), address));
    return Optional.ofNullable(announced.get(gateway.id()))
        .or(() ->
            Optional.ofNullable(gateway.sqlAddress())
                .map(address -> new SqlAddress(address, gateway.sqlTls())))
        .orElseThrow(
            () -> new ApiException(Problem.Kind.FAILED, gateway.id() + " does not answer"));
  }

  /**
   * Picks a gateway that is up, if any is. The same key gets the same one, and different keys
   * spread.
   */
  private Member gateway(NodeKind kind, String key) {
    List<Member> gateways = new ArrayList<>(ofKind(kind));
    if (gateways.isEmpty()) {
      throw new ApiException(Problem.Kind.FAILED, "that cluster has no gateway");
    }
    if (gateways.size() == 1) {
      return gateways.getFirst();
    }
    Collections.rotate(gateways, key.hashCode());
    List<Optional<Health>> answers = ask(gateways, new HealthRequests.CheckHealth());
    return gateways.get(
        IntStream.range(0, gateways.size())
            .filter(i -> answers.get(i).filter(health -> health.problem() == null).isPresent())
            .findFirst()
            .orElse(0));
  }

  /**
   * Asks every node, and gives the answers that came in time. One that was added since this node
   * read its cluster file is known only by its calls, and counts if it answers.
   */
  <R> SequencedMap<NodeId, Optional<R>> askAll(Request<R> request) {
    List<NodeId> members = members().stream().map(Member::id).toList();
    var others =
        Futures.successes(
            transport.knownNodes().stream()
                .filter(node -> !members.contains(node))
                .sorted(Comparator.comparing(NodeId::name))
                .map(node ->
                    transport
                        .call(node, Topology.NODE_GROUP, request, TIMEOUT)
                        .thenApply(answer -> Map.entry(node, Optional.of(answer))))
                .toList());
    SequencedMap<NodeId, Optional<R>> answers = askEach(members(), request);
    scheduler.await(others).forEach(other -> answers.put(other.getKey(), other.getValue()));
    return answers;
  }

  <R> SequencedMap<NodeId, Optional<R>> askSome(Predicate<NodeId> which, Request<R> request) {
    return askEach(members().stream().filter(member -> which.test(member.id())).toList(), request);
  }

  <R> SequencedMap<NodeId, Optional<R>> askGateways(Predicate<NodeId> which, Request<R> request) {
    return askEach(
        GATEWAYS.stream()
            .flatMap(kind -> ofKind(kind).stream())
            .filter(member -> which.test(member.id()))
            .toList(),
        request);
  }

  public <R> SequencedMap<NodeId, Optional<R>> askProductionGateways(
      Predicate<NodeId> which, Request<R> request) {
    return askEach(
        ofKind(NodeKind.PRODUCTION_GATEWAY).stream()
            .filter(member -> which.test(member.id()))
            .toList(),
        request);
  }

  <R> SequencedMap<NodeId, Optional<R>> askBranchGateways(Request<R> request) {
    return askEach(ofKind(NodeKind.BRANCH_GATEWAY), request);
  }

  private <R> SequencedMap<NodeId, Optional<R>> askEach(List<Member> asked, Request<R> request) {
    List<Optional<R>> answers = ask(asked, request);
    var byNode = new LinkedHashMap<NodeId, Optional<R>>();
    for (int i = 0; i < asked.size(); i++) {
      byNode.put(asked.get(i).id(), answers.get(i));
    }
    return byNode;
  }

  /** The layout says which shard nodes there are, and this node's cluster file says the rest. */
  private List<Member> members() {
    ClusterLayout now = layout.get();
    if (now.epoch() == 0) {
      return listed;
    }
    var unlisted = new LinkedHashMap<>(Maps.uniqueIndex(now.machines(), Machine::id));
    var members = new ArrayList<Member>();
    for (Member member : listed) {
      if (unlisted.remove(member.id()) != null
          || !(member.kind().holdsShards() || isRetired(member.id()))) {
        members.add(member);
      }
    }
    unlisted
        .values()
        .forEach(machine ->
            members.add(
                new Member(
                    machine.id(), machine.kind(), machine.address().host(), "", null, false)));
    return members;
  }

  /** A gateway that is newer than this node's cluster file counts while it is connected. */
  private List<Member> withAddedGateways() {
    List<Member> members = members();
    return Stream.concat(
            members.stream(),
            transport.callers().stream()
                .filter(caller -> GATEWAYS.contains(caller.kind()) && !isRetired(caller.id()))
                .filter(
                    caller -> members.stream().noneMatch(member -> member.id().equals(caller.id())))
                .sorted(Comparator.comparing(caller -> caller.id().name()))
                .map(caller -> new Member(caller.id(), caller.kind(), "", "", null, false)))
        .toList();
  }

  private boolean isRetired(NodeId node) {
    Integer last = layout.get().retired().get(node);
    return last != null && transport.generations().getOrDefault(node, last) <= last;
  }

  private List<Member> ofKind(NodeKind kind) {
    return withAddedGateways().stream().filter(member -> member.kind() == kind).toList();
  }

  private <R> List<Optional<R>> ask(List<Member> nodes, Request<R> request) {
    return nodes.stream()
        .map(node ->
            transport
                .call(node.id(), Topology.NODE_GROUP, request, TIMEOUT)
                .thenApply(Optional::of)
                .exceptionally(_ -> Optional.empty()))
        .toList()
        .stream()
        .map(scheduler::await)
        .toList();
  }

  private Health silent(Member member) {
    Topology topology = layout.topology();
    List<List<NodeId>> groups =
        switch (member.kind()) {
          case PRODUCTION_SHARD -> topology.production();
          case BRANCH_SHARD -> topology.branch();
          case CATALOG -> List.of(topology.catalog());
          case PRODUCTION_GATEWAY, BRANCH_GATEWAY -> List.of();
        };
    return new Health(
        0,
        member.dataDir(),
        "it does not answer",
        null,
        false,
        IntStream.range(0, groups.size())
            .filter(shard -> groups.get(shard).contains(member.id()))
            .mapToObj(shard -> new HealthRequests.ReplicaHealth(shard, false, false))
            .toList());
  }

  private static ClusterStatus.Node describe(Member member, Health health) {
    ClusterStatus.Cluster cluster =
        switch (member.kind()) {
          case PRODUCTION_SHARD, PRODUCTION_GATEWAY -> ClusterStatus.Cluster.PRODUCTION;
          case BRANCH_SHARD, BRANCH_GATEWAY -> ClusterStatus.Cluster.BRANCH;
          case CATALOG -> ClusterStatus.Cluster.CONTROL;
        };
    ClusterStatus.NodeRole role =
        switch (member.kind()) {
          case PRODUCTION_SHARD, BRANCH_SHARD -> ClusterStatus.NodeRole.SHARD;
          case PRODUCTION_GATEWAY, BRANCH_GATEWAY -> ClusterStatus.NodeRole.GATEWAY;
          case CATALOG -> ClusterStatus.NodeRole.CATALOG;
        };
    return new ClusterStatus.Node(
        member.id().name(),
        cluster,
        role,
        health.pid(),
        health.dataDir(),
        health.problem() == null,
        health.warming(),
        health.replicas().stream()
            .map(replica ->
                new ClusterStatus.Replica(replica.shard(), replica.leader(), replica.settled()))
            .toList(),
        health.trouble(),
        null);
  }
}
