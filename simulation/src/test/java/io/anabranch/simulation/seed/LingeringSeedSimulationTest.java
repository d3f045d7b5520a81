package io.anabranch.simulation.seed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import io.anabranch.base.Folders;
import io.anabranch.base.Loop;
import io.anabranch.base.budget.Priority;
import io.anabranch.branching.seed.SeedFiles;
import io.anabranch.net.NodeId;
import io.anabranch.net.NodeKind;
import io.anabranch.net.files.FileManifest;
import io.anabranch.net.files.FileTransfer;
import io.anabranch.shard.role.ShardHost;
import io.anabranch.simulation.Seeds;
import io.anabranch.simulation.SimulatedNetwork;
import io.anabranch.simulation.SimulatedProcess;
import io.anabranch.simulation.World;
import io.anabranch.store.Storage;
import io.anabranch.store.Store;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.Test;

/** A replica that is done with a seed keeps its files for a slower one, and no longer. */
class LingeringSeedSimulationTest {
  private static final NodeId FAST = new NodeId("fast");
  private static final NodeId SLOW = new NodeId("slow");

  @Test
  void filesStayWhileTheyAreReadAndGoAfterwards() {
    Seeds.run(
        5,
        world ->
            world.run(
                Duration.ofMinutes(5),
                process -> {
                  try (Storage storage = Storage.simulated(process)) {
                    play(world, process, storage);
                  }
                }));
  }

  private static void play(World world, SimulatedProcess process, Storage storage) {
    var network = new SimulatedNetwork(world);
    Loop loop = process.loop("shard");
    Store store = storage.open(world.folder().resolve("store"), loop);
    Path seeds = world.folder().resolve("seeds");
    var files =
        new SeedFiles(
            host(process, loop, store, world.folder()),
            network.join(process, FAST, NodeKind.BRANCH_SHARD));
    store.export(seeds.resolve("seed"), List.of());
    var manifest = FileManifest.of("seed", seeds.resolve("seed"));
    files.use("seed");
    files.use(null);

    var slow =
        new FileTransfer(
            network.join(process, SLOW, NodeKind.BRANCH_SHARD),
            process,
            FileTransfer.Purpose.SEED,
            0);
    for (int read = 0; read < 6; read++) {
      process.sleep(Duration.ofSeconds(15));
      Path copy = world.folder().resolve("copy-" + read);
      process.await(slow.fetch(List.of(FAST), manifest, copy, () -> Priority.BEHIND, _ -> {}));
      assertThat(FileManifest.of("seed", copy)).isEqualTo(manifest);
      assertThat(files.isEmpty()).isFalse();
    }

    process.sleep(Duration.ofSeconds(25));
    assertThat(Folders.list(seeds)).isEmpty();
    assertThat(files.isEmpty()).isTrue();
    assertThatThrownBy(() ->
            process.await(
                slow.fetch(
                    List.of(FAST),
                    manifest,
                    world.folder().resolve("late"),
                    () -> Priority.BEHIND,
                    _ -> {})))
        .isInstanceOf(FileTransfer.SourceGoneException.class);
  }

  /** Returns as much of a shard as a copier uses when nothing fails. */
  private static ShardHost host(SimulatedProcess process, Loop loop, Store store, Path folder) {
    Map<String, Object> answers =
        Map.of("shard", 0, "scheduler", process, "loop", loop, "store", store, "folder", folder);
    return Reflection.newProxy(
        ShardHost.class,
        (_, method, _) -> Objects.requireNonNull(answers.get(method.getName()), method.getName()));
  }
}
