package io.anabranch.catalog.state;

import io.anabranch.base.version.VersionGate;
import io.anabranch.net.NodeId;
import io.anabranch.net.layout.ClusterLayout;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What the catalog has decided about the nodes themselves.
 *
 * @param layout null while the replicas are where the cluster was founded
 * @param loggedSilences null until a shard node has been silent
 */
public record Machines(
    VersionGate.Level versions,
    @Nullable ClusterLayout layout,
    @Nullable Map<NodeId, Duration> loggedSilences) {
  /** Of a catalog that has logged nothing about them. Every release replays its log from this. */
  static final Machines INITIAL = new Machines(VersionGate.Level.of(5), null, null);

  /** Returns how long the leaders have seen each silent shard node stay so. */
  public Map<NodeId, Duration> silences() {
    return Objects.requireNonNullElse(loggedSilences, Map.of());
  }

  Machines with(VersionGate.Level level) {
    return new Machines(level, layout, loggedSilences);
  }

  Machines with(ClusterLayout next) {
    return new Machines(versions, next, loggedSilences);
  }

  Machines withSilences(Map<NodeId, Duration> silences) {
    return new Machines(versions, layout, silences);
  }
}
