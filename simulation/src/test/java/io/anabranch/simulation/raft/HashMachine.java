package io.anabranch.simulation.raft;

import io.anabranch.base.Bytes;
import io.anabranch.base.Loop;
import io.anabranch.base.Wire;
import io.anabranch.base.budget.Priority;
import io.anabranch.net.Transport;
import io.anabranch.raft.DamagedStateException;
import io.anabranch.raft.Raft;
import io.anabranch.raft.RaftConfig;
import io.anabranch.raft.RaftException;
import io.anabranch.raft.RaftGroup;
import io.anabranch.raft.RaftStatus;
import io.anabranch.raft.StateMachine;
import io.anabranch.raft.log.Disk;
import io.anabranch.simulation.SimulatedProcess;
import io.anabranch.simulation.World;
import io.anabranch.simulation.raft.History.State;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** A state machine for one life of a member, which also plays the member's clients. */
final class HashMachine implements StateMachine<Long> {
  private static final String BAD_BLOCK = "bad-block";
  private static final String SALVAGED = "salvaged";

  private final World world;
  private final History history;
  private final Member member;
  private final SimulatedProcess process;
  private final Loop loop;
  private final long termAtStart;
  private RaftGroup<Long> group;
  private State state;
  private long term;
  private boolean ledUnwarned;
  private long failedTerm;
  private boolean stalled;
  private boolean wedged;

  /** It applies nothing, as one that first has to copy its data. */
  boolean lacksData;

  boolean cold;

  HashMachine(World world, History history, Member member, SimulatedProcess process) {
    this.world = world;
    this.history = history;
    this.member = member;
    this.process = process;
    loop = process.loop("machine");
    state = member.durable;
    // A stop token proves that the disk forgot nothing, so the peers need not be asked.
    termAtStart = member.stoppedCleanly ? 0 : history.servedTerm();
  }

  void open(RaftConfig config, Transport transport, Disk disk) throws IOException {
    group = new Raft<>(config, transport, process, loop, this, disk);
    act();
  }

  RaftGroup<Long> group() {
    return group;
  }

  State state() {
    return state;
  }

  private void act() {
    loop.schedule(world.between(Duration.ofMillis(1), Duration.ofMillis(150)), this::act);
    RaftStatus status = group.status();
    world.check(
        status.role() == RaftStatus.Role.RECOVERING || status.term() >= termAtStart,
        "a replica past the gate knows every term that it could have voted a leader into",
        member.id,
        status);
    request();
    for (int i = 0; term != 0 && member.writing && i < member.burst; i++) {
      loop.schedule(world.between(Duration.ofNanos(1), Duration.ofMillis(20)), this::request);
    }
    if (world.chance(0.01)) {
      flush();
    }
  }

  private void request() {
    if (term != 0 && world.chance(0.3)) {
      read();
    } else if (term != 0 && member.writing) {
      write(world.random().nextInt(world.chance(0.05) ? 2000 : 40));
    }
  }

  CompletableFuture<Long> write(int bytes) {
    long id = history.nextId();
    long inTerm = term;
    var command = new byte[Long.BYTES + bytes];
    world.random().nextBytes(command);
    ByteBuffer.wrap(command).putLong(id);
    return group
        .propose(inTerm, Bytes.wrap(command))
        .whenComplete((count, failure) -> {
          if (!process.alive()) {
            return;
          }
          if (failure == null) {
            world.check(
                failedTerm != inTerm, "after one proposal fails, the term's later ones do", id);
            history.acknowledge(inTerm, id, count);
            return;
          }
          failedTerm = inTerm;
          world.check(
              term != inTerm, "a leader hears that it stopped before its proposals fail", id);
          if (((RaftException) failure).surelyNotCommitted()) {
            world.count("refused write");
            history.refuse(id);
          }
        });
  }

  CompletableFuture<Void> read() {
    long acknowledged = history.acknowledged();
    return group.readBarrier(term).thenRun(() -> history.read(acknowledged, state));
  }

  void stall(Duration length) {
    stalled = true;
    loop.schedule(
        length,
        () -> {
          stalled = false;
          group.resume();
        });
  }

  @Override
  public boolean isCold() {
    return cold;
  }

  @Override
  public long appliedIndex() {
    return state.applied();
  }

  @Override
  public List<Long> apply(List<Command> commands) {
    var results = new ArrayList<Long>();
    for (Command command : commands) {
      if (wedged || lacksData || (stalled && world.chance(0.8))) {
        break;
      }
      state =
          new State(
              command.index(), state.count() + 1, 31 * state.hash() + command.data().hashCode());
      history.applied(member.id, ByteBuffer.wrap(command.data().array()).getLong(), state);
      results.add(state.count());
    }
    return results;
  }

  @Override
  public void startLeading(long newTerm) {
    world.check(term == 0, "leading starts and stops in turn", member.id);
    term = newTerm;
    ledUnwarned = true;
    history.leads(member.id, newTerm, state);
  }

  @Override
  public CompletableFuture<Boolean> beforeHandOver(HandoverCause cause) {
    ledUnwarned = false;
    return CompletableFuture.completedFuture(true);
  }

  /** Returns whether it has heard of no handover since it last began to lead. */
  boolean ledUnwarned() {
    return ledUnwarned;
  }

  @Override
  public void stopLeading() {
    world.check(term != 0, "leading starts and stops in turn", member.id);
    term = 0;
  }

  @Override
  public long logBytesForAbsentPeer() {
    return member.logBytesForAbsentPeer;
  }

  @Override
  public long durableIndex() {
    return member.durable.applied();
  }

  @Override
  public void flush() {
    member.durable = state;
  }

  @Override
  public long checkpoint(Path folder) {
    member.checkpoints++;
    if (member.damage == Member.Damage.NO_CHECKPOINT) {
      throw new DamagedStateException("a bad list of files", null);
    }
    try {
      Files.write(
          Files.createDirectory(folder).resolve("state"), Wire.encode(State.class, state).array());
      if (member.damage == Member.Damage.BAD_BLOCK) {
        Files.createFile(folder.resolve(BAD_BLOCK));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return state.applied();
  }

  @Override
  public long salvage(Path folder) {
    try {
      Files.write(
          Files.createDirectory(folder).resolve("state"),
          Wire.encode(State.class, member.durable).array());
      Files.createFile(folder.resolve(SALVAGED));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return member.durable.applied();
  }

  /** Applies nothing until its state is replaced, like a store after a failed write. */
  void wedge() {
    wedged = true;
    askForRewind();
  }

  private void askForRewind() {
    if (wedged) {
      group.rewind("a fault");
      loop.schedule(Duration.ofMillis(500), this::askForRewind);
    }
  }

  @Override
  public void verify(Path checkpoint, Supplier<Priority> priority) {
    if (Files.exists(checkpoint.resolve(BAD_BLOCK))) {
      world.count("damaged checkpoint");
      throw new DamagedStateException("a bad block", null);
    }
  }

  @Override
  public int unfinishedWork() {
    return member.unfinishedWork;
  }

  @Override
  public boolean awaitsFirstCopy() {
    return member.awaitsFirstCopy;
  }

  @Override
  public long readDelayNanos() {
    return member.readDelay.toNanos();
  }

  @Override
  public boolean shortOfDisk() {
    return member.shortOfDisk;
  }

  @Override
  public Room roomFor(long bytes) {
    return state.equals(State.EMPTY) && member.room == Room.IN_PLACE_OF_THE_STATE
        ? Room.BESIDE_THE_STATE
        : member.room;
  }

  @Override
  public CompletableFuture<Void> clear() {
    return process.offload(() -> {
      world.count("cleared state");
      state = State.EMPTY;
      flush();
      return null;
    });
  }

  @Override
  public CompletableFuture<Void> install(Path folder) {
    return process.offload(() -> {
      try {
        boolean rewinds = Files.exists(folder.resolve(SALVAGED));
        world.count(rewinds ? "rewind" : "snapshot");
        State installed =
            Wire.decode(State.class, Bytes.wrap(Files.readAllBytes(folder.resolve("state"))));
        world.check(
            rewinds || !history.holds(state) || installed.count() >= state.count(),
            "a snapshot is at least as new as the state",
            installed,
            state);
        world.check(!Files.exists(folder.resolve(BAD_BLOCK)), "damage does not spread", member.id);
        world.check(rewinds || roomFor(1) == Room.BESIDE_THE_STATE, "a snapshot fits its disk");
        member.damage = Member.Damage.NONE;
        state = installed;
        member.needsInstall &= rewinds;
        wedged = false;
        flush();
        return null;
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    });
  }
}
