package io.anabranch.protocol.client;

import io.anabranch.net.NodeId;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;

/**
 * The gateways of one cluster.
 *
 * @param longestWait how long a commit waits for another to hear of it. One that is slower is not
 *     awaited again until it has answered
 */
public record Gateways(Supplier<List<NodeId>> all, Duration longestWait) {
  public Gateways(Supplier<List<NodeId>> all) {
    this(all, Duration.ofMillis(50));
  }
}
