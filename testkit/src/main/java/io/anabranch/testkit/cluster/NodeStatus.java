package io.anabranch.testkit.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Predicate;

/** One node, as {@code anabranch status} reports it. */
public record NodeStatus(
    String id,
    String cluster,
    String role,
    long pid,
    Path dataDir,
    boolean up,
    List<Integer> shards,
    List<Integer> leads) {
  static NodeStatus of(JsonNode node) {
    return new NodeStatus(
        node.get("id").asText(),
        node.get("cluster").asText(),
        node.get("role").asText(),
        node.get("pid").asLong(),
        Path.of(node.get("data_dir").asText()),
        node.get("up").asBoolean(),
        shards(node, _ -> true),
        shards(node, replica -> replica.get("leader").asBoolean()));
  }

  private static List<Integer> shards(JsonNode node, Predicate<JsonNode> wanted) {
    return node.get("shards")
        .valueStream()
        .filter(wanted)
        .map(replica -> replica.get("shard").asInt())
        .toList();
  }
}
