package io.anabranch.system.shard;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.anabranch.base.Failpoints;
import io.anabranch.base.Scheduler;
import io.anabranch.base.version.Release;
import io.anabranch.base.version.VersionGate;
import io.anabranch.net.NodeId;
import io.anabranch.protocol.SwitchRequests.Outcome;
import io.anabranch.protocol.SwitchRequests.Phase;
import io.anabranch.protocol.SwitchRequests.Wait;
import io.anabranch.shard.role.ShardRole;
import io.anabranch.store.Storage;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Switches in which some replicas of one shard build late. */
class LateReplicaTest extends ShardsFixture {
  private static final String WIDEN = "ALTER TABLE t ALTER v TYPE bigint USING v + 1";
  private static final int SHARD = 1;

  private final Map<NodeId, CompletableFuture<Void>> holds = new ConcurrentHashMap<>();
  private final Set<NodeId> losingAWrite = ConcurrentHashMap.newKeySet();
  private final Set<NodeId> held = ConcurrentHashMap.newKeySet();
  private NodeId leader;
  private List<NodeId> followers;

  @BeforeEach
  void restartWithFaults() {
    for (NodeId node : shards.replicas(SHARD)) {
      shards.stop(node);
      shards.start(
          node, Storage.start(64 << 20, holdingBuilds(node)), role -> losingWrites(node, role));
      shards.until(() -> shards.status(node).caughtUp());
    }
    leader = shards.leader(SHARD);
    followers = new ArrayList<>(shards.replicas(SHARD));
    followers.remove(leader);
  }

  @AfterEach
  void forgetVersion() {
    Failpoints.listen(null);
    VersionGate.unsaved(Release.VERSIONS).install();
  }

  @AfterEach
  void releaseAll() {
    holds.values().forEach(hold -> hold.complete(null));
  }

  @Test
  void aSlowLeaderHandsOverAndCatchesUpAfterTheSwap() {
    hold(leader);
    shards.alter(WIDEN);
    NodeId successor = shards.leader(SHARD);
    assertThat(successor).isNotEqualTo(leader);
    shards.until(() -> !shards.status(leader).caughtUp());

    // With the successor gone, every commit needs the replica that has not built.
    shards.stop(successor);
    shards.table("t").insert(SHARD, 3, 30).count(session);
    assertThat(shards.leader(SHARD)).isNotEqualTo(leader);

    releaseAll();
    assertThat(rowsOn(leader)).containsExactly("1|11", "2|21", "3|30");
  }

  @Test
  void aSlowLeaderLeavesForTheFirstToBuildAndItsOwnBuildStillCounts() {
    hold(leader);
    hold(followers.getFirst());
    shards.beginBeside(WIDEN);
    shards.until(() -> held.containsAll(List.of(leader, followers.getFirst())));
    shards.until(() -> shards.leader(SHARD).equals(followers.getLast()));
    assertThat(shards.phases()).element(SHARD).isEqualTo(Phase.BUILDING);

    holds.get(leader).complete(null);
    shards.awaitReady();
    shards.swap(1);
    assertThat(shards.table("t").scan(SHARD).rows(session)).containsExactly("1|11", "2|21");
  }

  @Test
  void aBuildThatFailsOnTheLeaderAloneFailsNoSwitch() {
    failBuilds(leader);
    followers.forEach(this::hold);
    shards.beginBeside(WIDEN);
    shards.until(() -> held.containsAll(shards.replicas(SHARD)));
    for (int look = 0; look < 5; look++) {
      shards.scheduler.sleep(Duration.ofMillis(100));
      assertThat(shards.phases()).element(SHARD).isEqualTo(Phase.BUILDING);
    }
    releaseAll();
    shards.awaitReady();
    shards.swap(1);
    assertThat(shards.table("t").scan(SHARD).rows(session)).containsExactly("1|11", "2|21");
  }

  @Test
  void aBuildThatFailsOnAMajorityFailsTheSwitch() {
    failBuilds(leader);
    failBuilds(followers.getFirst());
    shards.beginBeside(WIDEN);
    shards.until(() -> shards.phases().get(SHARD) == Phase.FAILED);
    assertThat(shards.progress().get(SHARD).failure()).contains("Input/output error");
  }

  @Test
  void aLeaderThatHasNotHeardFromItsFollowersDoesNotTakeThemForBuilt() {
    followers.forEach(this::hold);
    shards.beginBeside(WIDEN);
    shards.until(() -> {
      Wait awaited = shards.progress().get(SHARD).awaited();
      return awaited != null && awaited.what().startsWith(followers.getFirst() + " to build");
    });

    // A leader that has heard from its peers picks the only one that has built, for a new term.
    shards.until(() -> {
      shards.scheduler.sleep(Duration.ofMillis(500));
      shards.changeLeader(SHARD);
      return shards.leader(SHARD).equals(leader);
    });

    assertThat(shards.phases()).element(SHARD).isEqualTo(Phase.BUILDING);
  }

  @Test
  void oneBuiltReplicaIsNotEnoughAndTheShardSaysWhomItWaitsFor() {
    followers.forEach(this::hold);
    CompletableFuture<?> built =
        shards.spawn(() -> {
          shards.build(WIDEN);
          return true;
        });
    shards.until(() -> {
      Wait awaited = shards.progress().get(SHARD).awaited();
      return awaited != null && awaited.what().startsWith(followers.getFirst() + " to build");
    });
    assertThat(shards.arm(1)).element(SHARD).isEqualTo(Phase.BUILDING);

    holds.get(followers.getLast()).complete(null);
    built.join();
  }

  @Test
  void aReplicaThatIsLateForOneSwitchDoesNotCountForAnother() {
    shards.alter("CREATE TABLE u (k bigint, id bigint, v integer, PRIMARY KEY (k, id))");
    shards.table("u").insert(SHARD, 1, 10).count(session);
    hold(followers.getFirst());
    long first = shards.beginBeside(WIDEN);
    shards.awaitReady();
    shards.until(() -> held.contains(followers.getFirst()));
    CompletableFuture<Void> lateForFirst = holds.remove(followers.getFirst());
    hold(followers.getLast());
    long second = shards.beginBeside(WIDEN.replace(" t ", " u "), first);
    shards.awaitReady();

    shards.turnTo(first);
    shards.swap(1);
    shards.turnTo(second);
    // The second swap would stall the only follower that can still serve.
    assertThat(shards.arm(2).get(SHARD)).isIn(Phase.BUILDING, Phase.VERIFYING);
    shards.decide(2, Outcome.ABORT);

    lateForFirst.complete(null);
    shards.awaitReady();
    shards.swap(3);
    assertThat(shards.table("u").scan(SHARD).rows(session)).containsExactly("1|11");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLateReplicaThatBuiltOtherRowsIsFetchedAnew(boolean peersRestart) {
    NodeId late = followers.getFirst();
    hold(late);
    losingAWrite.add(late);
    t.insert(SHARD, 3, 30).count(session);
    shards.alter(WIDEN);
    shards.until(() -> !shards.status(late).caughtUp());
    assertThat(losingAWrite).isEmpty();
    if (peersRestart) {
      for (NodeId peer : List.of(followers.getLast(), leader)) {
        shards.stop(peer);
        shards.start(peer);
        shards.until(() -> shards.status(peer).caughtUp());
      }
    }

    releaseAll();
    shards.until(() -> Files.exists(folder.resolve(late.name()).resolve("store-2")));
    shards.stop(followers.getLast());
    assertThat(rowsOn(late)).containsExactly("1|11", "2|21", "3|31");
  }

  @Test
  void aLateReplicaIsJudgedByTheLogIfItsPeersHaveNoNotes() throws IOException {
    new VersionGate(Release.VERSIONS, VersionGate.Level.of(Release.VERSIONS.newest()), _ -> {})
        .install();
    NodeId late = followers.getFirst();
    hold(late);
    losingAWrite.add(late);
    t.insert(SHARD, 3, 30).count(session);
    var logged = new AtomicInteger();
    Failpoints.listen(point -> logged.addAndGet(point.equals("switch.agreed") ? 1 : 0));
    shards.alter(WIDEN);
    shards.until(() -> !shards.status(late).caughtUp() && logged.get() >= Shards.COUNT);
    for (NodeId peer : List.of(followers.getLast(), leader)) {
      shards.stop(peer);
      Files.deleteIfExists(folder.resolve(peer.name()).resolve("digests"));
      shards.start(peer);
      shards.until(() -> shards.status(peer).caughtUp());
    }

    releaseAll();
    shards.until(() -> Files.exists(folder.resolve(late.name()).resolve("store-2")));
    shards.stop(followers.getLast());
    assertThat(rowsOn(late)).containsExactly("1|11", "2|21", "3|31");
  }

  /** Makes one of the two running replicas lead, and reads there. */
  private List<String> rowsOn(NodeId node) {
    shards.until(() -> shards.status(node).caughtUp());
    if (!shards.leader(SHARD).equals(node)) {
      shards.changeLeader(SHARD);
    }
    List<String> rows = shards.table("t").scan(SHARD).rows(session);
    assertThat(shards.leader(SHARD)).isEqualTo(node);
    return rows;
  }

  private void failBuilds(NodeId node) {
    holds.put(node, CompletableFuture.failedFuture(new IOException("Input/output error")));
  }

  private void hold(NodeId node) {
    holds.put(node, new CompletableFuture<>());
  }

  private Scheduler holdingBuilds(NodeId node) {
    return Reflection.newProxy(
        Scheduler.class,
        (_, method, arguments) -> {
          CompletableFuture<Void> hold = holds.get(node);
          if (hold != null && method.getName().equals("spawn") && arguments[0].equals("build")) {
            held.add(node);
            return hold.thenCompose(_ -> shards.spawn((Supplier<?>) arguments[1]));
          }
          return invoke(method, shards.scheduler, arguments);
        });
  }

  private ShardRole losingWrites(NodeId node, ShardRole role) {
    return Reflection.newProxy(
        ShardRole.class,
        (_, method, arguments) -> {
          if (method.getName().equals("commit")
              && ((List<?>) arguments[2]).size() == 1
              && losingAWrite.remove(node)) {
            arguments[2] = List.of();
          }
          return invoke(method, role, arguments);
        });
  }

  private static Object invoke(Method method, Object target, Object[] arguments) throws Throwable {
    try {
      return method.invoke(target, arguments);
    } catch (InvocationTargetException e) {
      throw e.getCause();
    }
  }
}
