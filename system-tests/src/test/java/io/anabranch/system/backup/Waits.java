package io.anabranch.system.backup;

import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.anabranch.testkit.cluster.TestCluster;
import java.time.Duration;
import java.time.Instant;
import java.util.function.Predicate;

/** Waits for a cluster's backup. */
final class Waits {
  private Waits() {}

  static JsonNode status(TestCluster cluster, Predicate<JsonNode> wanted) {
    return await()
        .atMost(Duration.ofMinutes(2))
        .until(() -> cluster.ok("backup", "status"), wanted);
  }

  /** Returns the time of a saved moment that holds all that has been acknowledged. */
  static Instant saved(TestCluster cluster) {
    // The first moment that ends after now may have begun before.
    return savedAfter(cluster, savedAfter(cluster, Instant.now()));
  }

  static Instant savedAfter(TestCluster cluster, Instant time) {
    return time(
        status(cluster, status -> status.has("latest") && time(status, "latest").isAfter(time)),
        "latest");
  }

  static Instant time(JsonNode answer, String field) {
    return Instant.parse(answer.get(field).asText());
  }
}
