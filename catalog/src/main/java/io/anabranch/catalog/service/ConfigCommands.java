package io.anabranch.catalog.service;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.anabranch.api.ApiException;
import io.anabranch.api.ClusterStatus.Cluster;
import io.anabranch.api.ClusterStatus.NodeRole;
import io.anabranch.api.MoveList;
import io.anabranch.api.Problem;
import io.anabranch.api.config.ClusterConfig;
import io.anabranch.api.config.ClusterFile;
import io.anabranch.api.config.ConfigException;
import io.anabranch.api.config.NodeConfig;
import io.anabranch.catalog.drive.HeapShares;
import io.anabranch.catalog.drive.Leader;
import io.anabranch.catalog.moves.Healer;
import io.anabranch.catalog.moves.Layouts;
import io.anabranch.catalog.state.CatalogTerm;
import io.anabranch.net.NodeId;
import io.anabranch.net.NodeKind;
import io.anabranch.net.layout.ClusterLayout;
import io.anabranch.net.layout.Machine;
import io.anabranch.net.layout.ShardLayout;
import io.anabranch.net.tcp.AddressBook;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Adding and draining shard nodes. */
final class ConfigCommands {
  private static final Path FILE = Path.of(ClusterConfig.FILE_NAME);

  private final CatalogTerm term;
  private final Layouts layouts;
  private final Healer healer;
  private final HeapShares heap;
  private final HeapShares.Sizing sizing;

  ConfigCommands(Leader leader, Layouts layouts, Healer healer, HeapShares.Sizing sizing) {
    this.term = leader.term();
    this.heap = healer.heap();
    this.sizing = sizing;
    this.layouts = layouts;
    this.healer = healer;
  }

  MoveList apply(Caller caller, MoveList.Apply request) {
    layouts.catchUp();
    layouts.forgotten().stream()
        .findFirst()
        .ifPresent(move -> {
          throw Guards.refused(move.describe());
        });
    ClusterConfig config = read(request);
    List<Machine> wanted = shardNodes(config);
    for (Machine machine : wanted) {
      if (!layouts.latest().has(machine.id())) {
        layouts
            .laterGeneration(machine)
            .ifPresent(generation -> {
              throw Guards.refused(
                  "an earlier %s was replaced, so its first certificates stay refused; give the new machine another id, or generation = %d in the file and new credentials"
                      .formatted(machine.id(), generation));
            });
      }
    }
    List<NodeId> absent = layouts.absentNewcomers(wanted);
    if (!absent.isEmpty()) {
      throw Guards.refused("start the added nodes first; these do not answer: " + absent);
    }
    Set<NodeId> listed =
        config.nodes().stream().map(node -> new NodeId(node.id())).collect(Collectors.toSet());
    Map<NodeId, Integer> departed = layouts.departed(listed);
    caller.once(
        term,
        draft -> {
          Guards.requireNoRestore(draft.state());
          Set<String> before =
              new TreeSet<>(names(layouts.latest().machines().stream().map(Machine::id)));
          Set<String> after = new TreeSet<>(names(wanted.stream().map(Machine::id)));
          ClusterLayout next = layouts.plan(draft, wanted, listed, departed);
          Set<String> retired =
              new TreeSet<>(names(departed.keySet().stream().filter(next.retired()::containsKey)));
          sizing
              .of(config, next.planned())
              .refusalInPlaceOf(heap, draft.state())
              .ifPresent(reason -> {
                throw Guards.refused("after these moves " + reason);
              });
          draft.audit(
              caller.name(),
              "config.apply",
              "cluster",
              "adds %s, drains %s"
                      .formatted(Sets.difference(after, before), Sets.difference(before, after))
                  + (retired.isEmpty() ? "" : ", retires " + retired));
          return 0;
        });
    return moves();
  }

  MoveList moves() {
    ClusterLayout layout = layouts.latest();
    Set<NodeId> silent = healer.silent();
    var moves = new ArrayList<MoveList.Move>();
    for (int place = 0; place < layout.shards().size(); place++) {
      ShardLayout shard = layout.shards().get(place);
      if (shard.isMoving()) {
        moves.add(
            new MoveList.Move(
                place < layout.shardCount() ? Cluster.PRODUCTION : Cluster.BRANCH,
                layout.numberAt(place),
                names(shard.leaving().stream()),
                names(shard.arriving().stream()),
                shard.move() != null,
                names(shard.planned().stream().filter(silent::contains)),
                names(
                    shard.arriving().stream()
                        .filter(node -> shard.move() == null && layouts.full().contains(node)))));
      }
    }
    return new MoveList(moves, names(layout.machines().stream().map(Machine::id)));
  }

  private ClusterConfig read(MoveList.Apply request) {
    if (request.file() == null) {
      throw new ApiException(
          Problem.Kind.BAD_REQUEST, "\"file\" must hold the cluster file's text");
    }
    ClusterConfig config;
    try {
      config = ClusterFile.parse(request.file(), FILE).resolve(FILE);
    } catch (ConfigException | InvalidPathException e) {
      throw new ApiException(Problem.Kind.BAD_REQUEST, String.valueOf(e.getMessage()));
    }
    ClusterLayout layout = layouts.latest();
    int replicas = layout.shards().getFirst().planned().size();
    List<String> catalog = config.catalogNodes().stream().map(NodeConfig::id).sorted().toList();
    if (config.shards() != layout.shardCount()
        || config.replicas() != replicas
        || !catalog.equals(names(layout.catalog().stream()))) {
      throw Guards.refused(
          "only shard nodes can be added or taken out: the file must keep %d shards, %d replicas and the catalog nodes %s"
              .formatted(layout.shardCount(), replicas, layout.catalog()));
    }
    return config;
  }

  private List<Machine> shardNodes(ClusterConfig config) {
    Map<NodeId, Machine> present = Maps.uniqueIndex(layouts.latest().machines(), Machine::id);
    var machines = new ArrayList<Machine>();
    for (NodeConfig node : config.nodes()) {
      var id = new NodeId(node.id());
      NodeKind kind =
          node.cluster() == Cluster.BRANCH ? NodeKind.BRANCH_SHARD : NodeKind.PRODUCTION_SHARD;
      Machine old = present.get(id);
      if (old != null && (node.role() != NodeRole.SHARD || old.kind() != kind)) {
        throw Guards.refused(id + " cannot change its cluster or its role; give it a new id");
      }
      if (node.role() == NodeRole.SHARD) {
        var given =
            new Machine(
                id,
                kind,
                node.zone(),
                new AddressBook.Entry(node.host(), node.port(), node.generation()),
                false);
        machines.add(old == null ? given : layouts.revised(old, given));
      }
    }
    return machines;
  }

  private static List<String> names(Stream<NodeId> nodes) {
    return nodes.map(NodeId::name).toList();
  }
}
