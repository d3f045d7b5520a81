package io.anabranch.catalog.moves;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import io.anabranch.net.NodeId;
import io.anabranch.net.NodeKind;
import io.anabranch.net.layout.Machine;
import io.anabranch.net.tcp.AddressBook;
import io.anabranch.protocol.control.LayoutRequests.Room;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SilencesTest {
  private static final Duration LIMIT = Duration.ofMinutes(10);
  private static final Duration STEP = Duration.ofSeconds(5);
  private static final Duration LONG = Duration.ofDays(1);
  private static final Machine SILENT = machine("p0", NodeKind.PRODUCTION_SHARD);
  private static final Machine PEER = machine("p1", NodeKind.PRODUCTION_SHARD);
  private static final Machine OF_BRANCHES = machine("b0", NodeKind.BRANCH_SHARD);

  @Test
  void aNewLeaderCountsNothingBeforeItsFirstLook() {
    Silences first = look(inherited(STEP), LONG, PEER, OF_BRANCHES);
    assertThat(first.counted()).isEqualTo(Map.of(SILENT.id(), STEP));
    assertThat(look(first, LONG, PEER, OF_BRANCHES).counted())
        .isEqualTo(Map.of(SILENT.id(), STEP.multipliedBy(2)));
  }

  @Test
  void aNewLeaderGivesNoNodeUpAtOneMissedLook() {
    Silences first = look(inherited(LIMIT), LONG, PEER, OF_BRANCHES);
    assertThat(first.lost()).isEmpty();
    assertThat(look(first, LONG, PEER, OF_BRANCHES).lost()).containsExactly(SILENT.id());
    assertThat(look(first, LONG, SILENT, PEER, OF_BRANCHES).counted()).isEmpty();
  }

  @Test
  void theCountStandsStillWhileItsWholeClusterIsSilent() {
    Silences dark = look(look(inherited(STEP), LONG, OF_BRANCHES), LONG, OF_BRANCHES);
    assertThat(dark.counted()).isEqualTo(Map.of(SILENT.id(), STEP));
  }

  @Test
  void aSilenceIsNoLongerThanItsClusterHasRun() {
    Silences dark = look(inherited(LIMIT), LONG);
    Silences restarted = look(dark, STEP, PEER, OF_BRANCHES);
    assertThat(restarted.counted()).isEqualTo(Map.of(SILENT.id(), STEP));
    assertThat(restarted.lost()).isEmpty();
  }

  private static Silences inherited(Duration count) {
    return Silences.inherited(LIMIT, Map.of(SILENT.id(), count));
  }

  private static Silences look(Silences before, Duration uptime, Machine... answering) {
    return before.after(
        STEP,
        List.of(SILENT, PEER, OF_BRANCHES),
        Maps.toMap(List.of(answering), _ -> new Room(0, Map.of(), uptime, null)));
  }

  private static Machine machine(String name, NodeKind kind) {
    return new Machine(
        new NodeId(name), kind, name, new AddressBook.Entry("localhost", 1, 1), false);
  }
}
