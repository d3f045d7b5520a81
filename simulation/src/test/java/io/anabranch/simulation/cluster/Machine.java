package io.anabranch.simulation.cluster;

import io.anabranch.base.DurableFiles;
import io.anabranch.base.Loop;
import io.anabranch.base.Scheduler;
import io.anabranch.net.Mark;
import io.anabranch.net.NodeId;
import io.anabranch.net.NodeKind;
import io.anabranch.net.Transport;
import io.anabranch.raft.Raft;
import io.anabranch.raft.RaftConfig;
import io.anabranch.raft.RaftGroup;
import io.anabranch.raft.RaftTuning;
import io.anabranch.raft.ReadSharing;
import io.anabranch.raft.StateMachine;
import io.anabranch.shard.role.ShardHost;
import io.anabranch.shard.role.ShardRole;
import io.anabranch.simulation.SimulatedDisk;
import io.anabranch.simulation.SimulatedNetwork;
import io.anabranch.simulation.SimulatedProcess;
import io.anabranch.simulation.World;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiConsumer;

/** A node across its lives: its folder, the disks of its logs, and what it runs. */
public final class Machine {
  /** Starts what a node serves, in a task of its new process. */
  interface Program {
    void start(Machine machine, SimulatedProcess process, Transport transport);
  }

  /** One of its shards, as it is in this life. */
  record Replica(ShardHost host, ShardRole role) {}

  private static final RaftTuning SMALL_LOG = new RaftTuning(2 << 10, 8 << 10, 4 << 10, 16 << 10);

  public final NodeId id;
  ReadSharing readSharing = ReadSharing.UNDER_LOAD;
  public final NodeKind kind;
  private final World world;
  private final SimulatedNetwork network;
  private final Program program;
  private final List<Runnable> releases = new ArrayList<>();
  private final List<Runnable> cleanStops = new ArrayList<>();
  private final List<RaftGroup<?>> groups = new ArrayList<>();
  private final Map<Integer, Replica> replicas = new TreeMap<>();
  private Map<Integer, SimulatedDisk> disks = new TreeMap<>();
  private Map<Integer, SimulatedDisk> imagedDisks = new TreeMap<>();
  private BiConsumer<Machine, String> failpoints = (_, _) -> {};
  private SimulatedProcess process;
  private boolean rollBack;
  private boolean destroyed;

  private int lives;

  Machine(World world, SimulatedNetwork network, NodeId id, NodeKind kind, Program program) {
    this.world = world;
    this.network = network;
    this.id = id;
    this.kind = kind;
    this.program = program;
  }

  public SimulatedProcess process() {
    return process;
  }

  Path folder() {
    return world.folder().resolve(id.name());
  }

  public List<RaftGroup<?>> groups() {
    return groups;
  }

  ShardRole hold(ShardHost host, ShardRole role) {
    replicas.put(host.shard(), new Replica(host, role));
    return role;
  }

  List<Replica> replicas() {
    return List.copyOf(replicas.values());
  }

  Optional<Replica> replica(int shard) {
    return Optional.ofNullable(replicas.get(shard));
  }

  java.util.Collection<SimulatedDisk> disks() {
    return disks.values();
  }

  public void onFailpoint(BiConsumer<Machine, String> listener) {
    failpoints = listener;
  }

  /** Adds a way to free native resources without writing anything. The newest runs first. */
  void onRelease(Runnable release) {
    releases.add(release);
  }

  void onCleanStop(Runnable stop) {
    cleanStops.add(stop);
  }

  void start() {
    process = new SimulatedProcess(world, id + "." + lives++);
    process.onFailpoint(name -> failpoints.accept(this, name));
    process.onCrash(() ->
        world.after(world.between(Duration.ofMillis(20), Duration.ofSeconds(2)), this::restart));
    Transport transport = network.join(process, id, kind);
    process.launch("start", () -> program.start(this, process, transport));
  }

  <R> RaftGroup<R> openRaft(
      RaftConfig config,
      Transport transport,
      Scheduler scheduler,
      Loop loop,
      StateMachine<R> machine) {
    var small =
        new RaftConfig(
            config.folder(),
            config.group(),
            config.self(),
            config.membership(),
            config.preference(),
            config.founded(),
            config.notaries(),
            SMALL_LOG.with(readSharing));
    try {
      var group =
          new Raft<>(
              small,
              transport,
              scheduler,
              loop,
              machine,
              disks.computeIfAbsent(config.group(), _ -> new SimulatedDisk(world)).mount(process));
      groups.add(group);
      return group;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public void stopCleanly() {
    SimulatedProcess stopping = process;
    var stops = List.copyOf(cleanStops);
    cleanStops.clear();
    if (!stops.isEmpty()) {
      stopping.launch(
          "stop",
          () -> {
            stops.forEach(Runnable::run);
            stopping.crash();
          });
    }
  }

  /** Crashes, and comes back with the disk of an earlier restart, or with an empty one. */
  public void loseDisk() {
    rollBack = true;
    process.crash();
  }

  /** Its log is not in the replica's folder, so it does not go with that. */
  void eraseDisk(int group) {
    disks.remove(group);
  }

  Optional<Mark> lastEntry(int group) throws IOException {
    return Raft.lastEntryOn(
        disks.computeIfAbsent(group, _ -> new SimulatedDisk(world)).mount(process), 0);
  }

  void destroy() {
    destroyed = true;
    process.crash();
  }

  private void restart() {
    release();
    if (destroyed) {
      return;
    }
    disks.values().forEach(SimulatedDisk::losePower);
    Path image = world.folder().resolve(id + "-image");
    if (rollBack) {
      world.count(imagedDisks.isEmpty() ? "empty disk" : "old disk");
      rollBack = false;
      disks = copy(imagedDisks);
      copy(image, folder());
    } else if (world.chance(0.5)) {
      imagedDisks = copy(disks);
      copy(folder(), image);
    }
    start();
  }

  private static Map<Integer, SimulatedDisk> copy(Map<Integer, SimulatedDisk> disks) {
    var copies = new TreeMap<Integer, SimulatedDisk>();
    disks.forEach((group, disk) -> copies.put(group, disk.image()));
    return copies;
  }

  private static void copy(Path from, Path to) {
    try {
      DurableFiles.delete(to);
      try (var files = Files.walk(Files.createDirectories(from))) {
        for (Path file : files.toList()) {
          Files.copy(file, to.resolve(from.relativize(file)));
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  void release() {
    releases.reversed().forEach(Runnable::run);
    releases.clear();
    cleanStops.clear();
    groups.clear();
    replicas.clear();
  }
}
