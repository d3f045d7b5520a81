package io.anabranch.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.api.ClusterStatus.Cluster;
import io.anabranch.api.ClusterStatus.Node;
import io.anabranch.api.ClusterStatus.NodeRole;
import io.anabranch.api.ClusterStatus.Replica;
import java.util.List;
import org.junit.jupiter.api.Test;

class RestartCommandTest {
  private enum State {
    DOWN,
    WARMING,
    WARM
  }

  private final Node leaving = node("leaving", Cluster.PRODUCTION, 0, State.WARM);
  private final Node cold = node("cold", Cluster.PRODUCTION, 0, State.WARMING);

  private static Node node(String id, Cluster cluster, int shard, State state) {
    List<Replica> shards = List.of(new Replica(shard, false, true));
    return new Node(
        id,
        cluster,
        NodeRole.SHARD,
        1,
        "",
        state != State.DOWN,
        state == State.WARMING,
        shards,
        null,
        "noon");
  }

  @Test
  void oneWarmPeerIsEnoughButEveryNodeMustBeUp() {
    Node warm = node("warm", Cluster.PRODUCTION, 0, State.WARM);
    Node down = node("down", Cluster.BRANCH, 1, State.DOWN);
    assertThat(RestartCommand.awaited(leaving, List.of(cold, warm))).isEmpty();
    assertThat(RestartCommand.awaited(leaving, List.of(cold, warm, down))).containsExactly(down);
  }

  @Test
  void onlyTheReplicasOfItsOwnShardsCount() {
    Node otherShard = node("other", Cluster.PRODUCTION, 1, State.WARM);
    Node branch = node("branch", Cluster.BRANCH, 0, State.WARM);
    assertThat(RestartCommand.awaited(leaving, List.of(cold, otherShard, branch)))
        .containsExactly(cold);
    assertThat(RestartCommand.awaited(branch, List.of(cold))).isEmpty();
  }

  @Test
  void aNodeIsBackOnceItHasStartedAgainEvenWithTheSameProcessId() {
    var again =
        new Node(
            "leaving",
            Cluster.PRODUCTION,
            NodeRole.SHARD,
            1,
            "",
            true,
            false,
            List.of(),
            null,
            "later");
    assertThat(RestartCommand.isBack(leaving, leaving)).isFalse();
    assertThat(RestartCommand.isBack(leaving, again)).isTrue();
  }
}
