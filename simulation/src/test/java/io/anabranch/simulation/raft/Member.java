package io.anabranch.simulation.raft;

import io.anabranch.net.Membership;
import io.anabranch.net.NodeId;
import io.anabranch.net.NodeKind;
import io.anabranch.net.Transport;
import io.anabranch.raft.RaftConfig;
import io.anabranch.raft.RaftGroup;
import io.anabranch.raft.RaftStatus;
import io.anabranch.raft.RaftTuning;
import io.anabranch.raft.StateMachine;
import io.anabranch.simulation.SimulatedDisk;
import io.anabranch.simulation.SimulatedNetwork;
import io.anabranch.simulation.SimulatedProcess;
import io.anabranch.simulation.World;
import io.anabranch.simulation.raft.History.State;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** One machine of a group: what outlives its processes. */
final class Member {
  private record Image(SimulatedDisk disk, State state, Membership told) {}

  /** What is wrong with the state's files, in a part that applying commands does not read. */
  enum Damage {
    NONE,
    BAD_BLOCK,
    NO_CHECKPOINT
  }

  final NodeId id;
  private final World world;
  private final SimulatedNetwork network;
  private final History history;
  private final RaftConfig config;
  RaftTuning tuning;

  /** How many more operations its clients may begin within a few milliseconds of each. */
  int burst;

  private final List<Image> images = new ArrayList<>();
  private long wholeAtLength;
  private int lives;
  SimulatedDisk disk;
  int processors = 2;
  SimulatedProcess process;
  HashMachine machine;
  State durable = State.EMPTY;
  Duration longestDowntime = Duration.ofSeconds(3);
  Damage damage = Damage.NONE;
  int checkpoints;
  long logBytesForAbsentPeer;
  boolean shortOfDisk;
  Duration readDelay = Duration.ZERO;
  StateMachine.Room room = StateMachine.Room.BESIDE_THE_STATE;
  int unfinishedWork;
  boolean awaitsFirstCopy;
  boolean writing = true;
  boolean needsInstall;
  List<NodeId> notaries = List.of();
  boolean stoppedCleanly;
  Consumer<String> atFailpoint = _ -> {};

  /** The membership that its node has on disk, beside the replica. */
  Membership told;

  /** Whether it stays down after a crash. */
  boolean retired;

  /** What happens to the disk between this life and the next. */
  Runnable whileDown = () -> {};

  Member(World world, SimulatedNetwork network, History history, RaftConfig config) {
    this.world = world;
    this.network = network;
    this.history = history;
    this.config = config;
    id = config.self();
    told = config.membership();
    tuning = config.tuning();
    disk = new SimulatedDisk(world);
    images.add(new Image(disk.image(), durable, told));
  }

  /** Makes the members of a group, with limits drawn at random. */
  static List<Member> group(World world, SimulatedNetwork network, History history, int size) {
    return group(world, network, history, size, 0);
  }

  /** Makes more machines too, which are not among the founders. */
  static List<Member> group(
      World world, SimulatedNetwork network, History history, int size, int spares) {
    var ids = IntStream.range(0, size + spares).mapToObj(i -> new NodeId("n" + i)).toList();
    var tuning =
        new RaftTuning(
            world.pick(List.of(64, 256)),
            world.pick(List.of(512, 2048)),
            world.pick(List.of(0L, 4096L)),
            world.pick(List.of(512L, 8192L)));
    NodeId preferred = world.chance(0.5) ? world.pick(ids) : null;
    return ids.stream()
        .map(id ->
            new Member(
                world,
                network,
                history,
                new RaftConfig(
                    world.folder().resolve(id.name()),
                    0,
                    id,
                    Membership.founding(ids.subList(0, size)),
                    () -> Optional.ofNullable(preferred),
                    () -> false,
                    List::of,
                    tuning)))
        .toList();
  }

  boolean leads() {
    return process.alive() && machine.group().status().role() == RaftStatus.Role.LEADER;
  }

  boolean preferred() {
    return id.equals(config.preferredLeader());
  }

  void start() {
    needsInstall = false;
    whileDown.run();
    whileDown = () -> {};

    process = new SimulatedProcess(world, id + "." + lives++);
    process.processors(processors);
    process.stallWithChance(writing ? world.pick(List.of(0.0, 0.001, 0.01)) : 0);
    process.onCrash(
        () -> world.after(world.between(Duration.ofMillis(1), longestDowntime), this::restart));
    process.onFailpoint(atFailpoint);
    machine = new HashMachine(world, history, this, process);
    stoppedCleanly = false;
    Transport transport = network.join(process, id, NodeKind.PRODUCTION_SHARD);
    transport.relay(config.group(), config.membership().voters()::contains, NodeKind.ANY);
    try {
      machine.open(
          new RaftConfig(
              config.folder(),
              config.group(),
              id,
              told,
              config.preference(),
              config.founded(),
              () -> notaries,
              tuning),
          transport,
          disk.mount(process));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void restart() {
    if (retired) {
      world.after(Duration.ofMillis(200), this::restart);
      return;
    }

    if (world.chance(0.7)) {
      disk.losePower();
    }
    if (world.chance(0.5)) {
      takeImage();
    }
    start();
  }

  /** Deletes the replica, as its node does when it learns that it has been removed. */
  void deleteReplica(Membership without) {
    takeImage();
    whileDown =
        () -> {
          restore(images.getFirst());
          told = without;
          markLoss();
        };
    wholeAtLength = Long.MAX_VALUE;
    retired = true;
    process.crash();
  }

  void stopCleanly() {
    SimulatedProcess stopping = process;
    RaftGroup<Long> group = machine.group();
    stopping.launch(
        "stop",
        () -> {
          group.close();
          stoppedCleanly = true;
          world.count("clean stop");
          stopping.crash();
        });
  }

  void takeImage() {
    images.add(new Image(disk.image(), durable, told));
  }

  /** Goes down, and comes back with an earlier disk, of which the first is empty. */
  void rollBack() {
    rollBackTo(world.pick(images));
  }

  void wipe() {
    rollBackTo(images.getFirst());
  }

  /** Like {@link #wipe}, but never by a clean stop, so that it is down at once. */
  void crashAndWipe() {
    wholeAtLength = Long.MAX_VALUE;
    whileDown =
        () -> {
          restore(images.getFirst());
          markLoss();
        };
    process.crash();
  }

  /** Copies the disk, and returns what puts that copy in its place. */
  Runnable copyDisk() {
    var image = new Image(disk.image(), durable, told);
    return () -> restore(image);
  }

  private void restore(Image image) {
    disk = image.disk().image();
    durable = image.state();
    told = image.told();
  }

  void forgetSinceLastImage() {
    rollBackTo(images.getLast());
  }

  private void rollBackTo(Image image) {
    lose(() -> {
      world.count(image.equals(images.getFirst()) ? "empty disk" : "old disk");
      restore(image);
    });
  }

  /** Goes down, and comes back with a damaged log. It keeps running on the damage for a while. */
  void rot() {
    disk.rot();
    world.count("damaged disk");
    whileDown = this::markLoss;
    wholeAtLength = Long.MAX_VALUE;
    SimulatedProcess rotting = process;
    world.after(world.between(Duration.ofMillis(1), Duration.ofSeconds(3)), rotting::crash);
  }

  /** Gives up its state, which is as much a loss as an old disk until a snapshot has arrived. */
  void refetch() {
    world.count("refetch");
    machine.group().refetch("a fault");

    needsInstall = true;
  }

  private void lose(Runnable loss) {
    wholeAtLength = Long.MAX_VALUE;
    whileDown =
        () -> {
          loss.run();
          markLoss();
        };
    if (world.chance(0.3)) {
      stopCleanly();
    } else {
      process.crash();
    }
  }

  private void markLoss() {
    stoppedCleanly = false;
    wholeAtLength = history.length() + 1;
  }

  /** Returns whether it has made up for its last loss, by applying a command that came after it. */
  boolean whole() {
    if (process.alive()
        && machine.state().count() >= wholeAtLength
        && machine.group().status().caughtUp()) {
      wholeAtLength = 0;
    }
    return wholeAtLength == 0 && !needsInstall;
  }
}
