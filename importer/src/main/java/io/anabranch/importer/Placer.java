package io.anabranch.importer;

import com.google.common.graph.GraphBuilder;
import com.google.common.graph.Graphs;
import com.google.common.graph.MutableGraph;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Shards each table whose keys allow that. A shard key must be in every unique key, and every
 * foreign key must lead from one to another, so tables that are linked are placed together.
 */
final class Placer {
  private record Link(String child, SourceTable.Reference key) {
    boolean pairs(String childKey, String parentKey) {
      return IntStream.range(0, key.columns().size())
          .anyMatch(i ->
              key.columns().get(i).equals(childKey) && key.referenced().get(i).equals(parentKey));
    }
  }

  private Placer() {}

  /** Returns a placement for each table by its name. Those that are fixed stay. */
  static Map<String, Placement> place(List<SourceTable> tables, Map<String, Placement> fixed) {
    Map<String, List<String>> choices = new HashMap<>();
    MutableGraph<String> graph = GraphBuilder.undirected().allowsSelfLoops(true).build();
    for (SourceTable table : tables) {
      Placement given = fixed.get(table.name());
      choices.put(
          table.name(),
          given == null
              ? candidates(table)
              : given.isSingle() ? List.of() : List.of(given.shardKey()));
      graph.addNode(table.name());
    }
    List<Link> links =
        tables.stream()
            .flatMap(table -> table.references().stream().map(key -> new Link(table.name(), key)))
            .filter(link -> choices.containsKey(link.key().parent()))
            .toList();
    links.forEach(link -> graph.putEdge(link.child(), link.key().parent()));
    Map<String, Placement> placed = new HashMap<>();
    for (SourceTable table : tables) {
      if (!placed.containsKey(table.name())) {
        Set<String> linked = Graphs.reachableNodes(graph, table.name());
        List<Link> own = links.stream().filter(link -> linked.contains(link.child())).toList();
        Map<String, String> keys =
            Objects.requireNonNull(choices.get(table.name())).stream()
                .flatMap(key -> spread(Map.of(table.name(), key), own, choices).stream())
                .findFirst()
                .orElse(Map.of());
        linked.forEach(name ->
            placed.put(name, fixed.getOrDefault(name, new Placement(keys.getOrDefault(name, "")))));
      }
    }
    return placed;
  }

  /** Returns the columns that could be the table's shard key, the best first. */
  static List<String> candidates(SourceTable table) {
    List<String> plain =
        table.stored().stream()
            .filter(SourceTable.Column::isComparable)
            .map(SourceTable.Column::name)
            .toList();
    var columns = new ArrayList<>(table.key().isEmpty() ? plain : table.key());
    columns.retainAll(plain);
    table.uniqueKeys().forEach(columns::retainAll);
    return columns;
  }

  /** Carries one table's shard key along the links, and returns all if every link then holds. */
  private static Optional<Map<String, String>> spread(
      Map<String, String> start, List<Link> links, Map<String, List<String>> choices) {
    Map<String, String> keys = new HashMap<>(start);
    for (int known = 0; known < keys.size(); ) {
      known = keys.size();
      for (Link link : links) {
        String child = keys.get(link.child());
        String parent = keys.get(link.key().parent());
        if (child == null && parent == null) {
          continue;
        }
        String open = child == null ? link.child() : link.key().parent();
        Optional<String> fitting =
            (child != null && parent != null
                    ? List.of(parent)
                    : Objects.requireNonNull(choices.get(open)))
                .stream()
                    .filter(key ->
                        child == null
                            ? link.pairs(key, Objects.requireNonNull(parent))
                            : link.pairs(child, key))
                    .findFirst();
        if (fitting.isEmpty()) {
          return Optional.empty();
        }
        keys.put(open, fitting.get());
      }
    }
    return Optional.of(keys);
  }
}
