package io.anabranch.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.fail;

import com.google.common.collect.HashMultiset;
import io.anabranch.api.config.ClusterConfig;
import io.anabranch.api.config.ClusterFile;
import io.anabranch.api.config.NodeConfig;
import io.anabranch.base.Bytes;
import io.anabranch.base.DurableFiles;
import io.anabranch.base.Wire;
import io.anabranch.base.version.Release;
import io.anabranch.base.version.VersionGate;
import io.anabranch.catalog.drive.HeapShares;
import io.anabranch.net.NodeId;
import io.anabranch.net.NodeKind;
import io.anabranch.net.Peer;
import io.anabranch.net.Topology;
import io.anabranch.net.tcp.AddressBook;
import io.anabranch.net.tls.Identity;
import io.anabranch.protocol.control.VersionRequests;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PlacementTest {
  @TempDir Path folder;

  private ClusterConfig cluster(int shards, int nodes, int zones) throws IOException {
    var text = new StringBuilder("version = 1\nshards = " + shards + "\n");
    Map.of(
            "production shard",
            nodes,
            "branch shard",
            3,
            "production gateway",
            1,
            "branch gateway",
            1,
            "control catalog",
            3)
        .forEach((kind, count) ->
            IntStream.range(0, count)
                .forEach(i ->
                    text.append(
                        "[[node]]\nid = '%s'\nhost = '%<s.test'\ncluster = '%s'\nrole = '%s'\nzone = 'z%d'\n"
                            .formatted(
                                kind.replace(' ', '-') + i,
                                kind.split(" ")[0],
                                kind.split(" ")[1],
                                i % zones))));
    return ClusterConfig.read(Files.writeString(folder.resolve("cluster.toml"), text));
  }

  @Test
  void onlyANodeThatCouldLeadMoreThanItsShareGivesTheLeadBack() throws IOException {
    List<List<NodeId>> apart = Placement.of(cluster(2, 6, 3)).production();
    NodeId first = apart.getFirst().getFirst();
    assertThat(Placement.preferredLeader(apart, 0, first)).isEqualTo(first);
    assertThat(Placement.preferredLeader(apart, 0, apart.getFirst().getLast())).isNull();

    List<List<NodeId>> shared = Placement.of(cluster(2, 3, 3)).production();
    assertThat(Placement.preferredLeader(shared, 0, shared.getFirst().getLast()))
        .isEqualTo(shared.getFirst().getFirst());
  }

  @ParameterizedTest
  @CsvSource({"4,3", "48,12", "48,48", "48,144", "12,9"})
  void spreadsReplicasOverZonesAndLeadersOverNodes(int shards, int nodes) throws IOException {
    ClusterConfig config = cluster(shards, nodes, 3);
    List<List<NodeId>> placed = Placement.of(config).production();
    assertThat(placed)
        .allSatisfy(replicas ->
            assertThat(replicas.stream().map(id -> config.node(id.name()).zone()))
                .containsExactlyInAnyOrder("z0", "z1", "z2"));
    assertThat(HashMultiset.create(placed.stream().flatMap(List::stream).toList()).entrySet())
        .allMatch(node -> node.getCount() == shards * 3 / nodes);
    assertThat(HashMultiset.create(placed.stream().map(List::getFirst).toList()).entrySet())
        .allMatch(node -> node.getCount() <= Math.ceilDiv(shards, nodes));
    assertThat(Placement.criticalZones(config)).isEmpty();
  }

  @Test
  void namesTheZonesThatHoldAMajority() throws IOException {
    assertThat(Placement.criticalZones(cluster(2, 3, 2))).containsExactly("z0");
  }

  @Test
  void namesAZoneThatHoldsAllGatewaysOfACluster() throws IOException {
    assertThat(Placement.soleGatewayZones(cluster(2, 3, 3))).containsExactly("z0");
  }

  @Test
  void aNewMachineDoesNotStartTheOnlyReplicaEmpty() throws IOException {
    Path file = cluster(2, 3, 3).file();
    Files.writeString(file, "replicas = 1\n" + Files.readString(file));
    ClusterConfig config =
        ClusterFile.read(file).replacing("production-shard0", "new.test", null, 1).resolve(file);
    NodeConfig node = config.node("production-shard0");
    Topology topology = Placement.of(config);
    assertThatThrownBy(() -> DataFolder.requireOnlyCopies(node, topology, List.of()))
        .hasMessageContaining("only replica");
    DataFolder.requireOnlyCopies(node, topology, Placement.shardsOn(node, topology));
    DataFolder.open(node, topology).close();
    DataFolder.requireOnlyCopies(node, topology, List.of());
  }

  @Test
  void aFolderKnowsOfReplacedMachinesOnlyUnderItsOwnAuthority() throws IOException {
    ClusterConfig config = cluster(2, 3, 3);
    var peer = new NodeId("production-shard1");
    var later = new AddressBook.Entry("new.test", 7000, 2);
    Bytes own = Bytes.wrap(new byte[] {1});
    try (var data = DataFolder.open(config.node("production-shard0"), Placement.of(config))) {
      // This is how 0.2.0 wrote the file.
      record Released(Map<NodeId, AddressBook.Entry> entries) {}
      DurableFiles.write(
          data.resolve("addresses"),
          Wire.encode(Released.class, new Released(Map.of(peer, later))).array());
      assertThat(data.addressBook(config, own, Runnable::run).find(peer)).contains(later);
      assertThat(
              data.addressBook(config, Bytes.wrap(new byte[] {2}), Runnable::run)
                  .find(peer)
                  .orElseThrow()
                  .generation())
          .isOne();
      assertThat(data.addressBook(config, own, Runnable::run).find(peer)).contains(later);
    }
  }

  @Test
  void noFlippedBitInALabelOrTheAddressesStopsOrMisleadsTheNode() throws IOException {
    ClusterConfig config = cluster(1, 3, 3);
    NodeConfig node = config.node("production-shard0");
    var peer = new NodeId("production-shard1");
    var known = new AddressBook.Entry("production-shard1.test", config.node(peer.name()).port(), 1);
    Bytes own = Bytes.wrap(new byte[] {1});
    try (var data = DataFolder.open(node, Placement.of(config))) {
      record Released(Map<NodeId, AddressBook.Entry> entries) {}
      DurableFiles.write(
          data.resolve("addresses"),
          Wire.encode(Released.class, new Released(Map.of(peer, known))).array());
      data.addressBook(config, own, Runnable::run);
    }
    for (String name : List.of("label", "addresses")) {
      Path file = node.dataDir().resolve(name);
      byte[] sound = Files.readAllBytes(file);
      for (int at = 0; at < Math.min(sound.length, 80); at++) {
        byte[] damaged = sound.clone();
        damaged[at] ^= 4;
        Files.write(file, damaged);
        try (var data = DataFolder.open(node, Placement.of(config))) {
          assertThat(data.addressBook(config, own, Runnable::run).find(peer)).contains(known);
        }
      }
    }
  }

  @Test
  void aFolderOfAnEarlierReleaseIsClosedToItOnceItHasBeenRead() throws IOException {
    ClusterConfig config = cluster(1, 3, 3);
    NodeConfig node = config.node("production-shard0");
    Path file = label(config, node, 1);
    byte[] released = Files.readAllBytes(file);
    try (var data = DataFolder.open(node, Placement.of(config))) {
      data.label().openGate(true, () -> assertThat(file).hasBinaryContent(released));
    }
    assertThat(Wire.decode(Label.class, Bytes.wrap(Files.readAllBytes(file))).format())
        .isEqualTo(Release.VERSIONS.oldest());
  }

  /** The trial knows nothing of moves, and trusts notes that 0.4.0 may have taken wrongly. */
  @Test
  void aFolderOfVersion5OpensWithoutTheTrial() throws IOException {
    ClusterConfig config = cluster(1, 3, 3);
    NodeConfig node = config.node("production-shard0");
    label(config, node, 5);
    try (var data = DataFolder.open(node, Placement.of(config))) {
      assertThat(data.label().openGate(true, () -> fail("the trial ran")).level())
          .isEqualTo(VersionGate.Level.of(Release.VERSIONS.oldest()));
    }
  }

  @Test
  void aFolderOfALaterReleaseIsRefused() throws IOException {
    ClusterConfig config = cluster(1, 3, 3);
    NodeConfig node = config.node("production-shard0");
    label(config, node, Release.VERSIONS.newest() + 1);
    assertThatThrownBy(() -> DataFolder.open(node, Placement.of(config)))
        .hasMessageContaining("but this version reads format");
  }

  private record Label(int format, NodeId owner, Topology topology) {}

  private static Path label(ClusterConfig config, NodeConfig node, int format) throws IOException {
    return Files.write(
        Files.createDirectories(node.dataDir()).resolve("label"),
        Wire.encode(Label.class, new Label(format, new NodeId(node.id()), Placement.of(config)))
            .array());
  }

  @Test
  void aNodeThatCannotSaveAVersionSaysSoBeforeTheUpgradeUnlessItHoldsNoData() throws IOException {
    ClusterConfig config = cluster(1, 3, 3);
    try (var data = DataFolder.open(config.node("production-shard0"), Placement.of(config))) {
      Files.createDirectories(data.resolve("version/in-the-way"));
      VersionGate withData = data.label().openGate(true, () -> {});
      VersionGate without = data.label().openGate(false, () -> {});
      var newest = VersionGate.Level.of(Release.VERSIONS.newest());

      assertThatThrownBy(() -> new VersionRequests.Raise(withData.level()).applyTo(withData))
          .isInstanceOf(UncheckedIOException.class);
      assertThat(new VersionRequests.Raise(newest).applyTo(without).level()).isEqualTo(newest);
    }
  }

  @Test
  void anOlderClusterFileIssuesNoGenerationASecondTime() throws IOException {
    ClusterConfig config = cluster(1, 3, 3);
    String id = "production-shard0";
    ClusterCredentials.generate(config);
    ClusterCredentials.replace(config.file(), id, "second.test", null, Instant.EPOCH);
    ClusterFile again =
        ClusterCredentials.replace(config.file(), id, "third.test", null, Instant.EPOCH);
    assertThat(again.resolve(config.file()).node(id).generation()).isEqualTo(3);
    assertThatThrownBy(() -> ClusterCredentials.generate(config))
        .hasMessageContaining("has been replaced since");
  }

  @Test
  void theLaterOfTwoFoldersReplacementsHasTheLaterGeneration() throws IOException {
    Path file = cluster(1, 3, 3).file();
    Path copy = Files.copy(file, Files.createDirectory(folder.resolve("copy")).resolve("c.toml"));
    ClusterCredentials.generate(ClusterConfig.read(file));
    ClusterCredentials.generate(ClusterConfig.read(copy));
    String id = "production-shard0";
    Instant now = Instant.parse("2027-01-10T00:00:00Z");
    List<Integer> generations = new ArrayList<>();
    for (Path each : List.of(file, copy, file)) {
      now = now.plusSeconds(1);
      ClusterFile changed = ClusterCredentials.replace(each, id, "new.test", null, now);
      generations.add(changed.resolve(each).node(id).generation());
    }
    assertThat(generations).doesNotHaveDuplicates().isSorted();
  }

  @Test
  void aFileFromBeforeASwapOfMachinesGivesTheSameLimits() throws IOException {
    ClusterConfig old = cluster(8, 3, 3);
    Path swapped = folder.resolve("swapped.toml");
    Files.writeString(swapped, Files.readString(old.file()).replace("-shard", "-new"));
    Topology moved = Placement.of(ClusterConfig.read(swapped));
    assertThat(moved.production()).doesNotContainAnyElementsOf(Placement.of(old).production());

    HeapShares before = Memory.heapShares(old, Placement.of(old));
    assertThat(Memory.cautiousShares(old, moved)).isEqualTo(before);
    assertThat(Memory.heapShares(old, moved).schemas().heapBytes())
        .as("no guess may excuse a move")
        .isGreaterThan(before.schemas().heapBytes());
  }

  @Test
  void aGatewayThatIsTakenOutOfTheFileIsRefusedUntilItIsPutBack() throws IOException {
    Path file = cluster(1, 3, 3).file();
    String without = Files.readString(file);
    String with =
        without + "[[node]]\nid = 'g'\nhost = 'g.test'\ncluster = 'production'\nrole = 'gateway'\n";
    var gateway = new Identity(new Peer(new NodeId("g"), NodeKind.PRODUCTION_GATEWAY), 1);
    List<Boolean> refused = new ArrayList<>();
    for (String text : List.of(without, with, without, without, with)) {
      ClusterConfig config = ClusterConfig.read(Files.writeString(file, text));
      try (var data = DataFolder.open(config.node("production-shard0"), Placement.of(config))) {
        AddressBook book = data.addressBook(config, Bytes.utf8("own"), Runnable::run);
        refused.add(book.isReplaced(gateway));
        assertThat(book.isReplaced(new Identity(gateway.peer(), 2))).isFalse();
      }
    }
    assertThat(refused).containsExactly(false, false, true, true, false);
  }

  @Test
  void aMissingSettingHidesNoOtherMistake() throws IOException {
    Path file = cluster(2, 3, 3).file();
    Files.writeString(
        file, "replicas = 2\n" + Files.readString(file).replace("host = 'branch-shard0.test'", ""));
    assertThatThrownBy(() -> ClusterConfig.read(file))
        .hasMessageContainingAll("needs a host", "replicas must be");
  }

  @Test
  void aDataFolderRefusesAnotherPlacementOrOwner() throws IOException {
    ClusterConfig config = cluster(4, 3, 3);
    NodeConfig node = config.node("production-shard0");
    NodeConfig other = config.node("production-shard1");
    DataFolder.open(node, Placement.of(config)).close();
    assertThatThrownBy(() -> DataFolder.open(node, Placement.of(cluster(5, 3, 3))))
        .hasMessageContaining("places shards differently");
    Files.move(node.dataDir(), other.dataDir());
    assertThatThrownBy(() -> DataFolder.open(other, Placement.of(config)))
        .hasMessageContaining("holds the data of production-shard0");
  }
}
