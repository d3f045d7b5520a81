package io.anabranch.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.anabranch.base.Bytes;
import io.anabranch.base.DurableFiles;
import io.anabranch.base.Folders;
import io.anabranch.base.Loop;
import io.anabranch.base.Scheduler;
import io.anabranch.base.SystemScheduler;
import io.anabranch.base.Wire;
import io.anabranch.net.Mark;
import io.anabranch.net.Membership;
import io.anabranch.net.NodeId;
import io.anabranch.net.NodeKind;
import io.anabranch.net.memory.MemoryNetwork;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Groups on real threads and files. The simulation covers the interleavings. */
@org.junit.jupiter.api.Timeout(30)
class RaftGroupTest {
  private static final RaftTuning SMALL = new RaftTuning(1 << 10, 16 << 10, 4 << 10, 32 << 10);
  private static final Duration HEARTBEATS = Duration.ofMillis(600);
  private final Scheduler scheduler = new SystemScheduler();
  private final MemoryNetwork network = new MemoryNetwork(scheduler);
  private final List<Member> members = new ArrayList<>();
  @TempDir Path folder;

  /** Its state is the lengths of the commands so far. */
  private final class Member implements StateMachine<Integer> {
    record State(long applied, List<Integer> lengths) {}

    final RaftConfig config;
    final Loop loop = scheduler.loop("machine");
    volatile State state = new State(0, List.of());
    volatile long leading;
    volatile boolean stalled;
    volatile Duration applyTime = Duration.ZERO;
    volatile boolean shortOfDisk;
    volatile boolean installed;
    RaftGroup<Integer> group;

    Member(RaftConfig config) {
      this.config = config;
    }

    void open() {
      group =
          Raft.open(config, network.join(config.self(), NodeKind.CATALOG), scheduler, loop, this);
    }

    void crash() {
      network.leave(config.self());
      group.close();
    }

    void wipe() throws IOException {
      DurableFiles.delete(config.folder());
      state = new State(0, List.of());
    }

    @Override
    public long appliedIndex() {
      return state.applied();
    }

    @Override
    public List<Integer> apply(List<Command> commands) {
      if (stalled) {
        return List.of();
      }
      scheduler.sleep(applyTime);
      var results = commands.stream().map(command -> command.data().length()).toList();
      state =
          new State(
              commands.getLast().index(),
              Stream.concat(state.lengths().stream(), results.stream()).toList());
      return results;
    }

    @Override
    public void startLeading(long term) {
      leading = term;
    }

    @Override
    public void stopLeading() {
      leading = 0;
    }

    @Override
    public long durableIndex() {
      return state.applied();
    }

    @Override
    public void flush() {}

    @Override
    public boolean shortOfDisk() {
      return shortOfDisk;
    }

    @Override
    public long checkpoint(Path target) {
      State copy = state;
      try {
        Files.write(
            Files.createDirectory(target).resolve("state"), Wire.encode(State.class, copy).array());
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      return copy.applied();
    }

    @Override
    public CompletableFuture<Void> install(Path source) {
      try {
        state = Wire.decode(State.class, Bytes.wrap(Files.readAllBytes(source.resolve("state"))));
      } catch (IOException e) {
        return CompletableFuture.failedFuture(e);
      }
      installed = true;
      return CompletableFuture.completedFuture(null);
    }
  }

  private void start(int size) {
    start(size, null);
  }

  private void start(int size, NodeId preferred) {
    var ids = IntStream.range(0, size).mapToObj(i -> new NodeId("n" + i)).toList();
    ids.forEach(id ->
        members.add(
            new Member(new RaftConfig(folder.resolve(id.name()), 0, id, ids, preferred, SMALL))));
    members.forEach(Member::open);
  }

  @AfterEach
  void stop() {
    members.forEach(Member::crash);
    network.close();
  }

  private void until(BooleanSupplier condition) {
    while (!condition.getAsBoolean()) {
      assertThat(Thread.currentThread().isInterrupted()).as("timed out").isFalse();
      scheduler.sleep(Duration.ofMillis(5));
    }
  }

  private Member leader() {
    until(() -> members.stream().anyMatch(member -> member.leading > 0));
    return members.stream().max(Comparator.comparingLong(member -> member.leading)).orElseThrow();
  }

  private List<Member> followers() {
    Member leader = leader();
    return members.stream().filter(member -> member != leader).toList();
  }

  private int write(int length) {
    Member leader = leader();
    return scheduler.await(leader.group.propose(leader.leading, Bytes.wrap(new byte[length])));
  }

  private void startWaiting(int size, String folderPrefix) {
    IntStream.range(0, size)
        .forEach(
            i -> members.add(new Member(foundedConfig(new NodeId("n" + i), size, folderPrefix))));
    members.forEach(Member::open);
    until(() ->
        members.stream()
            .allMatch(member ->
                String.valueOf(member.group.status().waiting())
                    .contains("none of its replicas has its data")));
  }

  private RaftConfig foundedConfig(NodeId id, int size, String folderPrefix) {
    return new RaftConfig(
        folder.resolve(folderPrefix + id.name()),
        0,
        id,
        Membership.founding(IntStream.range(0, size).mapToObj(i -> new NodeId("n" + i)).toList()),
        Optional::empty,
        () -> true,
        List::of,
        SMALL);
  }

  private void awaitEverywhere(Integer... lengths) {
    until(
        () -> members.stream().allMatch(member -> member.state.lengths().equals(List.of(lengths))));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void emptyReplicasOfAFoundedGroupWaitForAnOverride(int size) {
    startWaiting(size, "");
    assertThat(members).allMatch(member -> member.leading == 0);
    members.getLast().group.overrideGate();
    write(1);
    awaitEverywhere(1);
  }

  @Test
  void replicasThatWaitForTheirDataTakeOneFolderOfIt() {
    start(3);
    write(1);
    awaitEverywhere(1);
    members.forEach(Member::crash);
    members.clear();
    startWaiting(3, "empty-");

    members.removeLast().crash();
    members.add(new Member(foundedConfig(new NodeId("n2"), 3, "")));
    members.getLast().open();

    write(2);
    awaitEverywhere(1, 2);
  }

  @Test
  void loneReplicaReplaysItsLog() {
    start(1);
    write(1);
    write(5000);
    leader().crash();
    members.getFirst().state = new Member.State(0, List.of());
    members.getFirst().open();
    scheduler.await(leader().group.readBarrier(leader().leading));
    assertThat(leader().state.lengths()).containsExactly(1, 5000);
  }

  @Test
  void loneReplicaStartsOnADamagedLogOnlyIfItsStateHasEveryEntry() throws IOException {
    start(1);
    Member lone = leader();
    scheduler.await(lone.group.propose(lone.leading, Bytes.utf8("spoiled")));
    Member.State early = lone.state;
    write(1);
    write(2);
    lone.crash();
    for (Path file : Folders.list(lone.config.folder().resolve("log"))) {
      String content = Files.readString(file, StandardCharsets.ISO_8859_1);
      Files.writeString(file, content.replace("spoiled", "SPOILED"), StandardCharsets.ISO_8859_1);
    }
    Member.State whole = lone.state;
    lone.state = early;
    assertThatThrownBy(lone::open).hasMessageContaining("damaged");
    network.leave(lone.config.self());
    lone.state = whole;
    lone.open();
    until(() -> lone.group.status().caughtUp() && lone.leading == lone.group.status().term());
    write(3);
    awaitEverywhere(7, 1, 2, 3);
  }

  @Test
  void fiveReplicasGetCommandsLargerThanASegment() {
    start(5);
    assertThat(write(300_000)).isEqualTo(300_000);
    write(2);
    awaitEverywhere(300_000, 2);
  }

  @Test
  void cutOffLeaderReportsAnUnknownOutcomeAndAnswersNoRead() {
    start(3);
    Member old = leader();
    long term = old.leading;
    network.lose((from, to) -> from.equals(old.config.self()) || to.equals(old.config.self()));
    var write = old.group.propose(term, Bytes.utf8("lost"));
    var read = old.group.readBarrier(term);
    assertThatThrownBy(() -> scheduler.await(write))
        .isInstanceOfSatisfying(
            RaftException.class, e -> assertThat(e.surelyNotCommitted()).isFalse());
    assertThatThrownBy(() -> scheduler.await(read)).isInstanceOf(RaftException.class);
    assertThatThrownBy(() -> scheduler.await(old.group.propose(term, Bytes.EMPTY)))
        .isInstanceOfSatisfying(
            RaftException.class, e -> assertThat(e.surelyNotCommitted()).isTrue());
    write(7);
    network.lose((_, _) -> false);
    awaitEverywhere(7);
  }

  @Test
  void laterLeaderCoversAnEndThatNeverCommitted() throws IOException {
    start(3);
    write(1);
    Member old = leader();
    network.lose((from, to) -> from.equals(old.config.self()) || to.equals(old.config.self()));
    var lost = old.group.propose(old.leading, Bytes.utf8("lost"));
    until(lost::isDone);
    old.crash();
    until(() -> old.leading == 0);
    write(2);
    Mark end = Raft.lastEntryIn(old.config.folder(), old.appliedIndex()).orElseThrow();
    assertThat(leader().group.history().holds(end)).isFalse();
    assertThat(leader().group.history().covers(end)).isTrue();
  }

  @Test
  void groupThatWasPutBackDoesNotCoverLaterCommitsOfTheSameTerm() throws IOException {
    start(1);
    write(1);
    Member lone = leader();
    Path own = lone.config.folder();
    Path copy = Files.createDirectories(folder.resolve("copy/log"));
    for (Path file : Folders.list(own.resolve("log"))) {
      Files.copy(file, copy.resolve(file.getFileName()));
    }
    Member.State early = lone.state;
    write(2);
    lone.crash();
    Mark copied = Raft.lastEntryIn(copy.getParent(), early.applied()).orElseThrow();
    Mark end = Raft.lastEntryIn(own, lone.appliedIndex()).orElseThrow();
    assertThat(Raft.lastEntryIn(copy.getParent(), lone.appliedIndex())).isEmpty();

    lone.wipe();
    Files.move(copy.getParent(), own);
    lone.state = early;
    lone.open();
    until(() -> lone.group.status().caughtUp() && lone.leading == lone.group.status().term());
    write(3);
    assertThat(lone.group.history().covers(copied)).isTrue();
    assertThat(lone.group.history().covers(end)).isFalse();
  }

  @Test
  void emptyDiskIsFilledFromASnapshot() throws IOException {
    start(3);
    Member wiped = followers().getFirst();
    write(200_000);
    write(1);
    scheduler.sleep(Duration.ofMillis(1500));
    wiped.crash();
    wiped.wipe();
    wiped.open();
    write(2);
    awaitEverywhere(200_000, 1, 2);
    assertThat(wiped.installed).isTrue();
  }

  @Test
  void crashedReplicaWaitsForAMissingPeerUntilOverridden() {
    start(3);
    write(1);
    Member restarted = followers().getFirst();
    followers().getLast().crash();
    restarted.crash();
    restarted.open();
    until(() -> members.stream().allMatch(member -> member.leading == 0));
    scheduler.sleep(Duration.ofSeconds(1));
    assertThat(members).allMatch(member -> member.leading == 0);
    assertThat(restarted.group.status().role()).isEqualTo(RaftStatus.Role.RECOVERING);
    assertThat(restarted.group.status().waiting()).contains("must hear from");
    restarted.group.overrideGate();
    write(2);
    assertThat(leader().state.lengths()).containsExactly(1, 2);
  }

  @Test
  void replicaWhoseWritesAnOverrideDroppedReplacesItsState() throws IOException {
    start(3);
    write(1);
    awaitEverywhere(1);
    Member old = leader();
    Member behind = followers().getFirst();
    Member wiped = followers().getLast();
    behind.crash();
    write(2);
    network.lose((from, to) -> from.equals(old.config.self()) || to.equals(old.config.self()));
    wiped.crash();
    wiped.wipe();
    for (Member member : List.of(behind, wiped)) {
      member.open();
      member.group.overrideGate();
    }
    until(() -> behind.leading > 0);
    write(3);
    network.lose((_, _) -> false);
    awaitEverywhere(1, 3);
  }

  @Test
  void cleanStopNeedsNoMissingPeer() {
    start(3);
    write(1);
    Member restarted = followers().getFirst();
    followers().getLast().crash();
    until(() -> restarted.group.status().caughtUp());
    restarted.group.close();
    restarted.open();
    until(() -> restarted.group.status().caughtUp());
    assertThat(write(2)).isEqualTo(2);
  }

  @Test
  void leaderShortOfDiskHandsOverToThePeerWithRoom() {
    start(3);
    Member old = leader();
    Member roomy = followers().getLast();
    followers().getFirst().shortOfDisk = true;
    old.shortOfDisk = true;
    until(() -> old.leading == 0);
    assertThat(leader()).isSameAs(roomy);
    write(1);
    awaitEverywhere(1);
  }

  @Test
  void handoverPassesOverAColdPeer() {
    start(3);
    for (int handover = 0; handover < 4; handover++) {
      Member old = leader();
      Member warm = followers().getLast();
      var warming = new CompletableFuture<Void>();
      followers().getFirst().group.coldUntil(warming);
      scheduler.sleep(HEARTBEATS);
      scheduler.await(old.group.handOver());
      until(() -> old.leading == 0);
      assertThat(leader()).isSameAs(warm);
      warming.complete(null);
    }
  }

  @Test
  void closingLeaderServesUntilASuccessorIsWarm() {
    start(3);
    Member old = leader();
    Member first = followers().getLast();
    var warming = new CompletableFuture<Void>();
    first.group.coldUntil(warming);
    followers().getFirst().group.coldUntil(new CompletableFuture<>());
    scheduler.sleep(HEARTBEATS);
    var closed = CompletableFuture.runAsync(old.group::close);
    scheduler.sleep(HEARTBEATS);
    write(1);
    assertThat(leader()).isSameAs(old);
    warming.complete(null);
    closed.join();
    until(() -> old.leading == 0);
    assertThat(leader()).isSameAs(first);
  }

  @Test
  void leadershipReturnsToThePreferredReplicaOnlyOnceItIsWarm() {
    start(3, new NodeId("n0"));
    Member preferred = members.getFirst();
    var warming = new CompletableFuture<Void>();
    leader();
    preferred.group.coldUntil(warming);
    until(() -> {
      scheduler.await(preferred.group.handOver());
      return leader() != preferred;
    });
    scheduler.sleep(Ticks.LENGTH.multipliedBy(Ticks.PREFERRED_STEADY).plus(HEARTBEATS));
    assertThat(leader()).isNotSameAs(preferred);
    warming.complete(null);
    until(() -> preferred.leading > 0);
  }

  @Test
  void replayingLeaderHandsOverOnlyToAPeerThatHasFinished() {
    start(3, new NodeId("n0"));
    Member slow = members.getFirst();
    IntStream.range(0, 150).forEach(_ -> write(100));
    until(() -> members.stream().allMatch(member -> member.state.lengths().size() == 150));
    members.forEach(member -> network.leave(member.config.self()));
    for (Member member : members) {
      member.crash();
      until(() -> member.leading == 0);
      member.state = new Member.State(0, List.of());
      member.applyTime = Duration.ofMillis(member == slow ? 200 : 80);
    }
    members.forEach(Member::open);
    until(() -> members.stream().anyMatch(member -> member.group.status().leader() != null));
    long term =
        members.stream().mapToLong(member -> member.group.status().term()).max().orElseThrow();
    until(() ->
        slow.group.status().term() > term
            || members.stream().anyMatch(member -> member.leading > 0));
    assertThat(members).anyMatch(member -> member.state.lengths().size() > 130);
  }

  @Test
  void coldPeersStillReplaceALostLeader() {
    start(3);
    Member old = leader();
    followers().forEach(peer -> peer.group.coldUntil(new CompletableFuture<>()));
    until(() -> members.stream().allMatch(member -> member.group.status().caughtUp()));
    network.leave(old.config.self());
    until(() -> leader() != old);
    assertThat(write(3)).isEqualTo(3);
  }

  @Test
  void stalledLeaderHandsOverAndResumesLater() {
    start(3);
    Member old = leader();
    old.stalled = true;
    old.group.propose(old.leading, Bytes.wrap(new byte[1]));
    until(() -> old.leading == 0);
    write(2);
    assertThat(old.state.lengths()).isEmpty();
    old.stalled = false;
    old.group.resume();
    awaitEverywhere(1, 2);
  }
}
