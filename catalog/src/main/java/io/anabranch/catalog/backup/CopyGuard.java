package io.anabranch.catalog.backup;

import com.google.common.collect.ImmutableMap;
import io.anabranch.base.Futures;
import io.anabranch.catalog.drive.Leader;
import io.anabranch.catalog.state.BackupState;
import io.anabranch.catalog.state.Draft;
import io.anabranch.catalog.state.Edit;
import io.anabranch.net.NodeId;
import io.anabranch.net.Topology;
import io.anabranch.net.Transport;
import io.anabranch.protocol.control.HealthRequests;
import java.time.Duration;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a copy of the cluster from going on with the original's backup. The copy's disks say that
 * it is the original, so the backup's record notes where the nodes of the catalog and of
 * production's first shard run. A cluster with none of them in its place is a copy.
 */
final class CopyGuard {
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  private record Refusal(Map<NodeId, String> noted, String message) {}

  private final Leader leader;
  private volatile boolean admitted;
  private volatile @Nullable Refusal refusal;

  CopyGuard(Leader leader) {
    this.leader = leader;
  }

  /** Returns whether this cluster may write the running backup. If so, it notes the places. */
  boolean admits() {
    Map<NodeId, String> present = askPlaces(leader);
    leader
        .term()
        .update(draft ->
            draft.state().backups().running().ifPresent(backup -> judge(draft, backup, present)));
    return admitted;
  }

  /** Starting the backup again is the operator's word that this cluster is the one. */
  Optional<String> problem(BackupState.Backup backup) {
    return Optional.ofNullable(refusal)
        .filter(last -> !admitted && last.noted().equals(backup.places()))
        .map(Refusal::message);
  }

  private void judge(Draft draft, BackupState.Backup backup, Map<NodeId, String> present) {
    Map<NodeId, String> noted = Objects.requireNonNullElse(backup.places(), Map.of());
    if (!admitted
        && !noted.isEmpty()
        && Collections.disjoint(noted.entrySet(), present.entrySet())) {
      String message =
          "this cluster may be a copy, so it writes nothing to %s: no node of its catalog or of shard 0 runs where it did, such as in %s. If it has taken the original's place, run: anabranch backup start --to '%1$s'"
              .formatted(backup.id().location(), Collections.min(noted.values()));
      refusal = new Refusal(noted, message);
      return;
    }
    admitted = true;
    Map<NodeId, String> places = new LinkedHashMap<>(noted);
    places.putAll(present);
    if (!places.equals(noted)) {
      draft.add(new Edit.PutBackups(draft.state().backups().with(backup.withPlaces(places))));
    }
  }

  static Map<NodeId, String> askPlaces(Leader leader) {
    Transport transport = leader.production().router().transport();
    return ImmutableMap.copyOf(
        leader
            .scheduler()
            .await(
                Futures.successes(
                    Stream.concat(
                            leader.topology().catalog().stream(),
                            leader.topology().production().getFirst().stream())
                        .map(node ->
                            transport
                                .call(
                                    node,
                                    Topology.NODE_GROUP,
                                    new HealthRequests.ReadPlace(),
                                    TIMEOUT)
                                .thenApply(place -> Map.entry(node, place.description())))
                        .toList())));
  }
}
