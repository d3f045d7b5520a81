package io.anabranch.simulation.raft;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.anabranch.net.NodeId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** A busy leader sends few messages, and no client waits long for what it holds back. */
class BatchingSimulationTest {
  private static final Duration ONE_WAY = Duration.ofNanos(1_500_000);
  private static final Duration SLOW = Duration.ofMillis(200);

  /** Far less than anything that is slow here, and less than a tick. */
  private static final Duration PROMPT = Duration.ofMillis(45);

  private record Scene(Group group, Member leader, Multiset<NodeId> received) {
    /** Begins an operation each millisecond, and returns the time of the slowest. */
    Duration load(int operations, Supplier<CompletableFuture<?>> operation) {
      List<CompletableFuture<Long>> times = new ArrayList<>();
      long due = group.world.nanos();
      for (int i = 0; i < operations; i++) {
        long start = group.world.nanos();
        times.add(operation.get().thenApply(_ -> group.world.nanos() - start));
        due += Duration.ofMillis(1).toNanos();
        if (due > start) {
          group.director.sleep(Duration.ofNanos(due - start));
        }
      }
      return Duration.ofNanos(times.stream().mapToLong(group.director::await).max().orElseThrow());
    }

    CompletableFuture<?> readOrWrite() {
      return group.world.chance(0.3) ? leader.machine.read() : leader.machine.write(8);
    }

    Member busierFollower() {
      return Collections.max(
          group.others(leader), Comparator.comparingInt(member -> received.count(member.id)));
    }

    void isPrompt(int operations, Supplier<CompletableFuture<?>> operation) {
      Duration slowest = load(operations, operation);
      group.world.check(slowest.compareTo(PROMPT) < 0, "no client waits long", slowest);
    }
  }

  @Test
  void readsAndWritesShareFewMessages() {
    underLoad(scene -> {
      scene.received.clear();
      scene.load(500, scene::readOrWrite);
      scene.group.world.check(scene.received.size() < 300, "they are batched", scene.received);
    });
  }

  @Test
  void besideIdleProcessorsBothFollowersHearOfEachAtOnce() {
    underLoad(
        64,
        scene -> {
          scene.received.clear();
          scene.load(500, scene.leader.machine::read);
          scene.group.world.check(scene.received.size() > 600, "none is held back", scene.received);
        });
  }

  /** A lone write, since any later one would make the leader look again. */
  @Test
  void aSpareStandsInForAFollowerThatStops() {
    underLoad(scene -> {
      scene.busierFollower().process.pause(SLOW);
      scene.isPrompt(1, scene::readOrWrite);
      scene.isPrompt(100, scene::readOrWrite);
    });
  }

  @Test
  void aSpareStandsInForTheLeadersDisk() {
    underLoad(scene -> {
      scene.leader.process.slowDisk(SLOW);
      scene.isPrompt(300, scene::readOrWrite);
    });
  }

  @Test
  void aReadDoesNotWaitForSlowDisks() {
    underLoad(scene -> {
      scene.group.members.forEach(member -> member.process.slowDisk(SLOW));
      scene.isPrompt(
          100,
          () -> {
            scene.leader.machine.write(8);
            return scene.leader.machine.read();
          });
    });
  }

  private static void underLoad(Consumer<Scene> scenario) {
    underLoad(2, scenario);
  }

  private static void underLoad(int processors, Consumer<Scene> scenario) {
    Group.runWithRoom(
        3,
        processors,
        group -> {
          var scene = new Scene(group, group.calmLeader(), HashMultiset.create());
          group.members.forEach(member -> member.writing = false);
          group.network.makeLate((from, to, _) -> {
            scene.received.add(to, from.equals(scene.leader.id) ? 1 : 0);
            return ONE_WAY;
          });
          scene.load(300, scene::readOrWrite);
          scenario.accept(scene);
        });
  }
}
