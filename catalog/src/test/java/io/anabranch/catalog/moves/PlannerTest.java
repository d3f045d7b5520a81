package io.anabranch.catalog.moves;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import io.anabranch.net.NodeId;
import io.anabranch.net.NodeKind;
import io.anabranch.net.Topology;
import io.anabranch.net.layout.ClusterLayout;
import io.anabranch.net.layout.Machine;
import io.anabranch.net.layout.ShardLayout;
import io.anabranch.net.tcp.AddressBook;
import io.anabranch.protocol.control.LayoutRequests.Room;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PlannerTest {
  private static final long HEAP = 1L << 30;
  private static final NodeKind KIND = NodeKind.PRODUCTION_SHARD;
  private static final long GIGABYTE = 1L << 30;

  @ParameterizedTest
  @CsvSource({
    "12, 3, 6, 18",
    "12, 3, 4, 6",
    "12, 6, 3, 18",
    "12, 6, 6, 0",
    "48, 9, 12, 36",
    "480, 720, 1440, 720"
  })
  void movesTheFewestReplicasAndKeepsZonesApart(int shards, int before, int after, int moves) {
    List<Machine> machines =
        IntStream.range(0, Math.max(before, after))
            .mapToObj(i -> i < after ? machine(i) : machine(i).drained())
            .toList();
    Map<NodeId, Machine> byId = Maps.uniqueIndex(machines, Machine::id);
    List<ShardLayout> planned =
        new Planner(machines, layout(shards, before).shardsOf(KIND)).rebalance();
    assertThat(planned).flatMap(ShardLayout::arriving).hasSize(moves);
    for (ShardLayout shard : planned) {
      assertThat(shard.planned())
          .map(byId::get)
          .noneMatch(Machine::draining)
          .map(Machine::zone)
          .doesNotHaveDuplicates();
    }
    assertThat(new Planner(machines, planned).rebalance()).as("planned again").isEqualTo(planned);
  }

  @Test
  void aNodeTakesPartInTwoMovesAtATime() {
    ClusterLayout three = layout(12, 3);
    List<Machine> six = layout(12, 6).machines();
    ClusterLayout planned = three.next(six, new Planner(six, three.shardsOf(KIND)).rebalance());
    assertThat(MoveDriver.startMoves(planned, Set.of(), Set.of(), unknown()))
        .filteredOn(shard -> shard.move() != null)
        .hasSize(2);
  }

  @Test
  void ofTwoThatLeaveAShardTheAilingOneGoesFirst() {
    ClusterLayout three = layout(1, 3);
    ClusterLayout moving =
        three.next(
            layout(1, 5).machines(),
            List.of(three.shards().getFirst().withPlan(List.of(id(0), id(3), id(4)))));
    for (int ailing : List.of(1, 2)) {
      moving =
          moving.next(
              moving.machines(),
              MoveDriver.startMoves(moving, Set.of(), Set.of(id(ailing)), unknown()));
      assertThat(moving.shards().getFirst().move().voters()).doesNotContain(id(ailing));
      assertThat(MoveDriver.startMoves(moving, Set.of(), Set.of(), unknown()))
          .as("once it has recovered")
          .isEqualTo(moving.shards());
    }
  }

  @Test
  void aLostNodeIsRebuiltInItsZone() {
    assertThat(arrivals(6, 100 * GIGABYTE, 0)).hasSize(6).containsOnly(id(3));
    assertThat(arrivals(4, 100 * GIGABYTE, 1)).as("with no other node in its zone").isEmpty();
  }

  @Test
  void onlyAsManyReplicasAreRebuiltAsFit() {
    assertThat(arrivals(6, 5 * GIGABYTE, 0)).hasSize(2);
  }

  @Test
  void nothingMovesWhenSeveralNodesVanish() {
    assertThat(arrivals(6, 100 * GIGABYTE, 0, 4)).isEmpty();
  }

  @Test
  void onlyAsManyReplicasAreRebuiltAsTheHeapHolds() {
    assertThat(arrivals(6, 100 * GIGABYTE, HEAP / 2 / 8, Set.of(id(0)))).hasSize(2);
  }

  @Test
  void aMoveStartsOnlyOnceItsNewNodeHasTheDisk() {
    ClusterLayout three = layout(2, 3);
    ClusterLayout planned =
        three.next(
            layout(2, 4).machines(),
            three.shards().stream()
                .limit(2)
                .map(shard -> shard.withPlan(List.of(id(0), id(1), id(3))))
                .toList());
    planned =
        planned.next(
            planned.machines(),
            Stream.concat(planned.shards().stream(), three.shards().stream().skip(2)).toList());
    var holder = new Room(0, Map.of(0, GIGABYTE, 1, GIGABYTE), Duration.ZERO, null);

    for (int gigabytes = 1; gigabytes <= 3; gigabytes++) {
      var empty = new Room(gigabytes * GIGABYTE, Map.of(), Duration.ZERO, null);
      var vacancies =
          new Vacancies(Map.of(machine(0), holder, machine(3), empty), Vacancies.Margin.MOVE);
      assertThat(MoveDriver.startMoves(planned, Set.of(), Set.of(), vacancies))
          .filteredOn(shard -> shard.move() != null)
          .hasSize(gigabytes - 1);
      assertThat(vacancies.full()).hasSize(gigabytes < 3 ? 1 : 0);
    }
  }

  private static Vacancies unknown() {
    return new Vacancies(Map.of(), Vacancies.Margin.MOVE);
  }

  private static List<NodeId> arrivals(int nodes, long freeBytes, int... silent) {
    return arrivals(
        nodes,
        freeBytes,
        0,
        IntStream.of(silent).mapToObj(PlannerTest::id).collect(Collectors.toSet()));
  }

  private static List<NodeId> arrivals(
      int nodes, long freeBytes, long schemaBytes, Set<NodeId> lost) {
    ClusterLayout layout = layout(12, nodes);

    var room =
        new Room(
            freeBytes,
            Maps.toMap(IntStream.range(0, 12).iterator(), _ -> GIGABYTE),
            Duration.ofDays(1),
            HEAP);
    Map<Machine, Room> rooms =
        Maps.toMap(
            layout.machines().stream().filter(machine -> !lost.contains(machine.id())).iterator(),
            _ -> room);
    return Healer.heal(
            layout, KIND, rooms, lost, shares -> shares.schemas().heapBytes() >= schemaBytes)
        .stream()
        .flatMap(shard -> shard.arriving().stream())
        .toList();
  }

  private static ClusterLayout layout(int shards, int nodes) {
    List<List<NodeId>> groups =
        IntStream.range(0, shards)
            .map(shard -> shard % (nodes / 3) * 3)
            .mapToObj(first -> List.of(id(first), id(first + 1), id(first + 2)))
            .toList();
    return ClusterLayout.founding(
        new Topology(groups, groups, List.of()),
        IntStream.range(0, nodes).mapToObj(PlannerTest::machine).toList());
  }

  private static Machine machine(int number) {
    return new Machine(
        id(number), KIND, "zone" + number % 3, new AddressBook.Entry("host", 1, 1), false);
  }

  private static NodeId id(int number) {
    return new NodeId("n" + number);
  }
}
