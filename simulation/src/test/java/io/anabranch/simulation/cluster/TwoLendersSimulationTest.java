package io.anabranch.simulation.cluster;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import io.anabranch.api.Endpoint;
import io.anabranch.api.Messages;
import io.anabranch.base.Bytes;
import io.anabranch.base.Folders;
import io.anabranch.branching.production.LogRetention;
import io.anabranch.net.NodeId;
import io.anabranch.net.NodeKind;
import io.anabranch.simulation.Seeds;
import io.anabranch.simulation.SimulatedProcess;
import io.anabranch.simulation.World;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Tables of many files come slowly from two lenders, under writes. Each seed has one kind of
 * trouble, at random steps of the copy.
 */
class TwoLendersSimulationTest {
  private enum Trouble {
    NONE,
    SILENT_LENDER,
    RESTARTED_LENDER,
    DAMAGED_LENDER,
    CRASHED_RECEIVER,
    SWAP,
    MOVE,
    PAUSE
  }

  private static final Set<String> STEPS =
      Set.of("seed.second-lender", "seed.parts-met", "store.arriving", "seed.parts-mixed");

  @Test
  void aBranchIsRightWhoeverSentItsFiles() {
    play(EvenPieces.class);
  }

  @Test
  void alsoWhenEachPieceIsPacedByItsSize() {
    play(RealSizes.class);
  }

  private static void play(Class<? extends Consumer<World>> scenario) {
    Seeds.runInForks(
        Trouble.values().length, scenario, "seed.second-lender", "seed.parts-mixed", "strike");
  }

  private static final class EvenPieces implements Consumer<World> {
    @Override
    public void accept(World world) {
      world.priceEveryPieceAs(16_000);
      playIn(world);
    }
  }

  private static final class RealSizes implements Consumer<World> {
    @Override
    public void accept(World world) {
      world.forgoReplay();
      playIn(world);
    }
  }

  private static void playIn(World world) {
    try (var cluster = Cluster.moving(world, new LogRetention(1 << 30, Duration.ofDays(1)), 3)) {
      world.run(Duration.ofMinutes(10), director -> new Play(world, cluster, director).run());
    }
  }

  private static final class Play {
    private final World world;
    private final Cluster cluster;
    private final SimulatedProcess director;
    private final Client client;
    private final Trouble trouble;
    private final List<Machine> lenders = new ArrayList<>();
    private final Set<Machine> slow = new HashSet<>();
    private final SetMultimap<Integer, NodeId> borrowers = LinkedHashMultimap.create();

    /** For each node that has begun to overtake, the shards whose leaders were slow just then. */
    private final Map<NodeId, Set<Integer>> overtaking = new HashMap<>();

    private final Map<Integer, NodeId> overtakers = new HashMap<>();
    private int strikesLeft = 3;
    private int mixed;

    Play(World world, Cluster cluster, SimulatedProcess director) {
      this.world = world;
      this.cluster = cluster;
      this.director = director;
      client = new Client(world, cluster, director);
      trouble = Trouble.values()[(int) (world.seed() % Trouble.values().length)];
    }

    void run() {
      var archives = new Archives(world, client);
      archives.run(
          "INSERT INTO letters SELECT id + 1000 * i, n, words FROM scans, generate_series(1, 3) i");
      // A merge leaves each table in many files of the lowest level.
      client.merge(
          "wide",
          Archives.TABLES.stream()
              .map("ALTER TABLE %s ALTER n TYPE bigint USING n + 1"::formatted)
              .collect(Collectors.joining(";")));
      client.finish(client.call(Endpoint.DROP, "wide"));
      archives.change();
      director.sleep(Duration.ofSeconds(5));
      cluster.machines().forEach(machine -> machine.onFailpoint(this::atStep));
      cluster.network.listen(this::noteBorrower);
      var branch = new Messages.CreateBranch(trouble == Trouble.PAUSE, null);
      client.finish(client.call(Endpoint.CREATE, Developer.CHANGED, branch));
      if (trouble != Trouble.PAUSE) {
        for (int round = 0; round < 10; round++) {
          archives.change();
          director.sleep(Duration.ofSeconds(2));
          if (round == 3) {
            disturb();
          }
        }
        var now = new Messages.WaitFor(client.positions());
        client.callUntil(Endpoint.WAIT, Developer.CHANGED, now, Messages.Waited::reached);
      }
      archives.audit();
      world.check(trouble != Trouble.NONE || mixed > 0, "a table came from both lenders");
      awaitEveryReplica();
      archives.audit();
      world.check(!borrowers.isEmpty(), "production's files are seen to be sent");
      // Each leader copies for itself, and only a crash or a follower that overtakes changes it.
      world.check(
          trouble == Trouble.CRASHED_RECEIVER
              || borrowers.size() <= borrowers.keySet().size() + overtakers.size(),
          "production sends a shard's tables to one replica, and to one that overtakes it",
          borrowers,
          overtakers);
    }

    /** Only pieces of files are answered with plain bytes. */
    private void noteBorrower(NodeId caller, NodeId server, int group, Object answer) {
      if (answer instanceof Bytes piece
          && piece.length() > 0
          && branchMachines().anyMatch(machine -> machine.id.equals(caller))
          && branchMachines().noneMatch(machine -> machine.id.equals(server))
          && borrowers.put(group, caller)) {
        // A node overtakes one shard at a time, so that is the next one for which it borrows.
        Set<Integer> slowShards = overtaking.remove(caller);
        if (slowShards != null && slowShards.contains(group)) {
          overtakers.putIfAbsent(group, caller);
          world.count("overtaker");
        }
      }
    }

    /** A shard's first borrower is its leader. */
    private Set<Integer> shardsOfSlowLeaders() {
      return borrowers.keySet().stream()
          .filter(shard -> {
            NodeId leader = borrowers.get(shard).iterator().next();
            return slow.stream().anyMatch(machine -> machine.id.equals(leader));
          })
          .collect(Collectors.toSet());
    }

    private Stream<Machine> branchMachines() {
      return cluster.machines().stream().filter(machine -> machine.kind == NodeKind.BRANCH_SHARD);
    }

    private void awaitEveryReplica() {
      while (!branchMachines()
          .allMatch(machine ->
              machine.process().alive()
                  && machine.groups().stream().allMatch(group -> group.status().caughtUp())
                  && machine.replicas().stream().allMatch(Play::hasTheMirror))) {
        director.sleep(Duration.ofSeconds(1));
      }
    }

    private static boolean hasTheMirror(Machine.Replica replica) {
      return !replica.host().stalled() && replica.host().store().absentTrees().isEmpty();
    }

    private void disturb() {
      if (trouble == Trouble.SWAP) {
        client.merge("index", "CREATE INDEX ON letters (n)");
      } else if (trouble == Trouble.MOVE) {
        var leaving = List.of(world.pick(lenders));
        MoveSimulationTest.apply(
            world, client, director, MoveSimulationTest.file(cluster, 3, leaving));
      }
    }

    private void atStep(Machine machine, String step) {
      world.check(!step.equals("seed.given-up"), "a sound mirror is kept", machine.id);
      // Heads come at once, and other files slowly.
      if (step.equals("seed.part-begun")) {
        slow.add(machine);
      } else if (step.equals("seed.second-lender")) {
        slow.remove(machine);
      } else if (step.equals("seed.overtaking")) {
        overtaking.put(machine.id, shardsOfSlowLeaders());
      }
      if (step.equals("seed.checkpointed")) {
        lenders.add(machine);
      } else if (step.equals("transfer.file-copied") && slow.contains(machine)) {
        machine.process().sleep(world.between(Duration.ofSeconds(1), Duration.ofSeconds(5)));
      } else if (STEPS.contains(step)) {
        world.count(step);
        mixed += step.equals("seed.parts-mixed") ? 1 : 0;
        if (strikesLeft > 0 && world.chance(0.3)) {
          strikesLeft--;
          world.count("strike");
          strike(machine, world.pick(lenders));
        }
      }
    }

    private void strike(Machine receiver, Machine lender) {
      switch (trouble) {
        case SILENT_LENDER ->
            cluster.network.delay(
                (from, to) -> from.equals(lender.id) && to.equals(receiver.id),
                Duration.ofSeconds(15));
        case RESTARTED_LENDER -> lender.process().crash();
        case DAMAGED_LENDER -> damageLoans(lender);
        case CRASHED_RECEIVER -> receiver.process().crash();
        case NONE, SWAP, MOVE, PAUSE -> {}
      }
    }

    /** Replaces the links, so that the lender's own store stays sound. */
    private static void damageLoans(Machine lender) {
      Folders.list(lender.folder()).stream()
          .map(replica -> replica.resolve("role/lent"))
          .filter(Files::isDirectory)
          .flatMap(lent -> Folders.list(lent).stream())
          .filter(loan -> !loan.getFileName().toString().contains("."))
          .flatMap(loan -> Folders.list(loan).stream())
          .filter(file -> file.toString().endsWith(".sst"))
          .forEach(Play::damage);
    }

    private static void damage(Path file) {
      try {
        byte[] bytes = Files.readAllBytes(file);
        bytes[0]++;
        Files.delete(file);
        Files.write(file, bytes);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }
}
