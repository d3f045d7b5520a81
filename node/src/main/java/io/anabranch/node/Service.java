package io.anabranch.node;

import io.anabranch.raft.RaftGroup;
import io.anabranch.raft.RaftStatus;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/** The work of a node: its shards, its gateway or its replica of the catalog. */
interface Service extends java.io.Closeable {
  /** Returns the node's Raft replicas by shard. The catalog's group is shard 0. */
  Map<Integer, RaftGroup<?>> replicas();

  /** Returns whether the node would still be slow as a leader. */
  default boolean warming() {
    return false;
  }

  /** Returns whether a replica has no background work left: nothing to copy, build or delete. */
  default boolean settled(int shard) {
    return problem().isEmpty();
  }

  /** Returns why a shard that it leads answers no statement of production's, if one does not. */
  default Optional<String> refusal() {
    return Optional.empty();
  }

  /** Returns false for a replica that is arriving or has left, on which nothing depends. */
  default boolean counts(RaftGroup<?> replica) {
    return true;
  }

  /** Names a replica that is here but has no vote, if one is. */
  default Optional<String> bystander() {
    return replicas().entrySet().stream()
        .filter(replica -> !counts(replica.getValue()))
        .map(replica ->
            "shard %d: is being moved, and has no vote here%s"
                .formatted(
                    replica.getKey(),
                    Optional.ofNullable(replica.getValue().status().waiting())
                        .map("; it "::concat)
                        .orElse("")))
        .findFirst();
  }

  /** Returns why the node is not ready for work, if it is not. */
  default Optional<String> problem() {
    return replicas().entrySet().stream()
        .flatMap(replica -> {
          RaftStatus status = replica.getValue().status();
          return !counts(replica.getValue()) || status.caughtUp() || status.changingLeader()
              ? Stream.empty()
              : Stream.of(
                  "shard "
                      + replica.getKey()
                      + ": "
                      + Objects.requireNonNullElse(status.waiting(), "catching up"));
        })
        .findFirst();
  }
}
