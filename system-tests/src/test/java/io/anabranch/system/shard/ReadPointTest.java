package io.anabranch.system.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.base.SqlState;
import io.anabranch.net.NodeId;
import io.anabranch.net.NodeKind;
import io.anabranch.protocol.Router;
import io.anabranch.protocol.client.ReadPoint;
import io.anabranch.protocol.client.Result;
import io.anabranch.protocol.client.ShardSession;
import io.anabranch.protocol.sql.Arguments;
import io.anabranch.protocol.sql.StampRequests.Fence;
import io.anabranch.protocol.sql.StampRequests.ReadAt;
import io.anabranch.protocol.sql.StampRequests.ReadStamp;
import io.anabranch.protocol.sql.StatementRequests.Fetch;
import io.anabranch.protocol.sql.StatementRequests.Query;
import io.anabranch.protocol.sql.StatementRequests.Step;
import io.anabranch.protocol.sql.TransactionId;
import io.anabranch.raft.RaftStatus;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads as of one instant while leaders change, schemas swap and replicas restart. */
class ReadPointTest extends ShardsFixture {
  private static final List<String> AT_FIRST = List.of("1|10", "2|20");
  private static final NodeId FIRST = new NodeId("first");
  private static final NodeId SECOND = new NodeId("second");

  @RegisterExtension static final NewestVersion VERSION = new NewestVersion();

  private int readers;

  @Test
  void aShardThatWasTooLateForAnInstantIsAwaitedForTheNext() {
    long version = shards.schema().version();
    Runnable delay =
        () -> {
          shards.lose((from, to) -> from.equals(Shards.GATEWAY) && shards.replicas(1).contains(to));
        };
    delay.run();
    try (ReadPoint point = session.readPoint(version, Set.of(0), true)) {
      shards.heal();
      assertThat(stateOf(() -> scan(session, 1, point))).isEqualTo(SqlState.SNAPSHOT_TOO_OLD);
    }

    delay.run();
    var healed = shards.scheduler.after(Duration.ofSeconds(2)).thenRun(shards::heal);
    try (ReadPoint point = session.readPoint(version, Set.of(0), true)) {
      assertThat(scan(session, 1, point)).isEqualTo(AT_FIRST);
    }
    healed.join();
  }

  @Test
  void aShardThatIsReadLateShowsNoCommitWithoutAnotherGatewaysEarlierOne() {
    try (ReadPoint point = session.readPoint(shards.schema().version(), Set.of(0, 1), false)) {
      assertThat(scan(session, 0, point)).isEqualTo(AT_FIRST);
      t.set(0, 1, "v", "11").count(sessionOn("first"));
      t.set(1, 1, "v", "11").count(sessionOn("second"));

      assertThat(scan(session, 1, point)).isEqualTo(AT_FIRST);
    }
  }

  /** The gateways have not heard of each other, as when one has just started. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void twoGatewaysCommitsBetweenTwoShardsFencesKeepTheirOrder(boolean firstFallsSilent) {
    ShardSession first = sessionOn(FIRST.name());
    ShardSession second = sessionOn(SECOND.name());
    t.set(1, 2, "v", "20").count(second);
    ShardSession reader =
        readerThatBetweenItsFences(() -> {
          t.set(0, 1, "v", "11").count(first);
          t.set(1, 1, "v", "11").count(second);
          if (firstFallsSilent) {
            shards.isolate(FIRST);
          }
        });

    try (ReadPoint point = reader.readPoint(shards.schema().version(), Set.of(0, 1), false)) {
      assertThat(scan(reader, 0, point)).containsExactly("1|11", "2|20");
      assertThat(scan(reader, 1, point)).containsExactly("1|11", "2|20");
    }
  }

  @Test
  void oneGatewaysCommitsBetweenTwoShardsFencesCostNoInstant() {
    ShardSession writer = sessionOn(FIRST.name());
    t.set(1, 2, "v", "20").count(writer);
    ShardSession reader =
        readerThatBetweenItsFences(() -> {
          t.set(0, 1, "v", "11").count(writer);
          t.set(1, 1, "v", "11").count(writer);
        });

    try (ReadPoint point = reader.readPoint(shards.schema().version(), Set.of(0, 1), false)) {
      assertThat(scan(reader, 0, point)).isEqualTo(AT_FIRST);
      assertThat(scan(reader, 1, point)).isEqualTo(AT_FIRST);
    }
    assertThat(t.scan(1).rows(writer)).containsExactly("1|11", "2|20");
  }

  @Test
  void aCommitGoesOnWithoutAGatewayThatIsCutOffAndAQueryLearnsOfThat() {
    ShardSession first = sessionOn(FIRST.name());
    ShardSession second = sessionOn(SECOND.name());
    ShardSession introducer =
        readerThatBetweenItsFences(() -> {
          t.set(0, 2, "v", "20").count(first);
          t.set(1, 2, "v", "20").count(second);
        });
    introducer.snapshot().point().close();
    ShardSession reader =
        readerThatBetweenItsFences(() -> {
          shards.isolate(SECOND);
          assertThat(t.set(0, 1, "v", "11").count(first)).isOne();
          shards.heal();
          t.set(1, 1, "v", "11").count(second);
        });

    try (ReadPoint point = reader.snapshot().point()) {
      assertThat(scan(reader, 0, point)).containsExactly("1|11", "2|20");
      assertThat(scan(reader, 1, point)).containsExactly("1|11", "2|20");
    }
  }

  /** The work runs once, after shard 0 has fenced the stamp and before shard 1 has. */
  private ShardSession readerThatBetweenItsFences(Runnable work) {
    Router fencer = shards.router(new NodeId("fencer" + ++readers), NodeKind.PRODUCTION_GATEWAY);
    var between = new AtomicBoolean();
    var fences = new AtomicInteger();
    ShardSession reader =
        shards
            .watchedGateway(
                new NodeId("reader" + readers),
                request -> {
                  if (request instanceof Fence fence
                      && fences.incrementAndGet() > 1
                      && between.getAndSet(false)) {
                    fencer.ask(0, fence);
                    work.run();
                  }
                })
            .database(Shards.DATABASE)
            .session();
    // It then knows the leaders and their logs. A write makes its next stamp a new one.
    reader.snapshot().point().close();
    t.set(0, 2, "v", "20").count(reader);
    fences.set(0);
    between.set(true);
    return reader;
  }

  @Test
  void aSnapshotOutlivesItsLeadersAndASwapAndBindsTheNextLeaders() {
    ShardSession other = sessionOn("other");
    try (ReadPoint point = session.snapshot().point()) {
      shards.loseLeader(0);
      shards.changeLeader(1);
      t.set(0, 1, "v", "11").count(other);
      t.delete(1, 2).count(other);
      shards.alter("ALTER TABLE t ALTER v TYPE bigint USING v * 100");

      assertThat(scan(session, 0, point)).isEqualTo(AT_FIRST);
      assertThat(scan(session, 1, point)).isEqualTo(AT_FIRST);
    }
    assertThat(shards.table("t").scan(0).rows(session)).containsExactly("1|1100", "2|2000");
  }

  @Test
  void aShardThatIsReadLateShowsNoCommitWithoutItsConnectionsEarlierOne() {
    ShardSession other = sessionOn("other");
    try (ReadPoint point = session.readPoint(shards.schema().version(), Set.of(0, 1), false)) {
      assertThat(scan(session, 0, point)).isEqualTo(AT_FIRST);
      t.set(0, 1, "v", "11").count(other);
      t.set(1, 1, "v", "11").count(other);

      assertThat(scan(session, 1, point)).isEqualTo(AT_FIRST);
    }
  }

  @Test
  void aSnapshotThatNoReplicaHasAnyMoreIsTooOld() {
    try (ReadPoint point = session.snapshot().point()) {
      t.set(0, 1, "v", "11").count(session);
      restart(0);

      assertThat(stateOf(() -> scan(session, 0, point))).isEqualTo(SqlState.SNAPSHOT_TOO_OLD);
      assertThat(scan(session, 1, point)).isEqualTo(AT_FIRST);
    }
  }

  @Test
  void aQueryWhoseInstantIsLostChoosesAnother() {
    ShardSession other = sessionOn("other");
    var first = new AtomicBoolean(true);
    ShardSession reader =
        shards
            .watchedGateway(
                new NodeId("reader"),
                request -> {
                  if (request instanceof Query && first.getAndSet(false)) {
                    // A slow query is sent again, and that copy must not find the instant either.
                    shards.isolate(new NodeId("reader"));
                    other.snapshot().point().close();
                    t.set(0, 1, "v", "11").count(other);
                    restart(0);
                    shards.heal();
                  }
                })
            .database(Shards.DATABASE)
            .session();
    var both = Map.of(0, t.scan(0).shards().get(0), 1, t.scan(1).shards().get(1));

    assertThat(TestTable.text(reader.execute(t.scan(0).plan(), both)))
        .containsExactly("1|11", "2|20", "1|10", "2|20");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aScanGoesOnAtItsInstantWhenItsNodeIsLost(int shardsRead) {
    t.insertAll(0, IntStream.rangeClosed(3, 50_000).mapToObj(id -> List.<Object>of(id, 7)).toList())
        .count(session);
    Map<Integer, Arguments> routed = new HashMap<>(t.scan(0).shards());
    routed.putAll(t.scan(shardsRead - 1).shards());
    List<String> before = TestTable.text(session.execute(t.scan(0).plan(), routed));

    Result result = session.execute(t.scan(0).plan(), routed);
    t.deleteAll(0).count(sessionOn("other"));
    // Long enough for a snapshot that nobody vouches for to expire.
    shards.scheduler.sleep(Duration.ofSeconds(7));
    shards.crash(shards.leader(0));

    assertThat(TestTable.text(result).equals(before)).isTrue();
  }

  @Test
  void aScanThatGivesOtherRowsOnAnotherNodeFails() {
    t.insertAll(0, IntStream.rangeClosed(3, 50_000).mapToObj(id -> List.<Object>of(id, 7)).toList())
        .count(session);
    TestTable.Statement scan = t.scanWhere(0, "random() < 0.9");
    Result result = session.execute(scan.plan(), scan.shards());
    shards.crash(shards.leader(0));

    assertThat(stateOf(() -> TestTable.text(result))).isEqualTo(SqlState.SERIALIZATION_FAILURE);
  }

  @Test
  void aStatementOnOneShardAsksForNoStampHoweverOftenItReads() {
    var sent = new CopyOnWriteArrayList<Object>();
    ShardSession reader =
        shards.watchedGateway(new NodeId("reader"), sent::add).database(Shards.DATABASE).session();
    t.scan(0).rows(reader);
    try (ReadPoint point = reader.readPoint(shards.schema().version(), Set.of(0), false)) {
      assertThat(scan(reader, 0, point)).isEqualTo(AT_FIRST);
      t.set(0, 1, "v", "11").count(session);
      assertThat(scan(reader, 0, point)).isEqualTo(AT_FIRST);
    }

    assertThat(sent).noneMatch(ReadStamp.class::isInstance);
  }

  @Test
  void aQueryThatReadsAheadOutlivesTheCancelOfAnotherStatement() {
    shards.alter("CREATE TABLE wide (k bigint, id bigint, body text, PRIMARY KEY (k, id))");
    TestTable wide = shards.table("wide");
    IntStream.range(0, 16).forEach(id -> wide.insert(0, id, "x".repeat(1 << 20)).count(session));
    var reader = new AtomicReference<ShardSession>();
    var fetches = new AtomicInteger();
    reader.set(
        shards
            .watchedGateway(
                new NodeId("reader"),
                request -> {
                  if (request instanceof Fetch && fetches.incrementAndGet() == 1) {
                    reader.get().cancel();
                  }
                })
            .database(Shards.DATABASE)
            .session());
    TestTable.Statement ends = wide.scanWhere(0, "id IN (0, 15)");
    Result open = reader.get().execute(ends.plan(), ends.shards());
    shards.until(() -> fetches.get() > 1);
    reader.get().clearCancel();

    assertThat(TestTable.text(open).size()).isEqualTo(2);
  }

  @Test
  void aQueryThatIsSentAgainNamesTheStampOfItsRows() {
    shards.alter("CREATE TABLE wide (k bigint, id bigint, body text, PRIMARY KEY (k, id))");
    TestTable wide = shards.table("wide");
    IntStream.range(0, 8).forEach(id -> wide.insert(0, id, "x".repeat(1 << 20)).count(session));
    var sent = new AtomicReference<Query>();
    ShardSession reader =
        shards
            .watchedGateway(
                new NodeId("reader"),
                request -> {
                  if (request instanceof Query query) {
                    sent.set(query);
                  }
                })
            .database(Shards.DATABASE)
            .session();
    wide.scan(0).rows(reader);
    var query =
        new Query(
            new Step(new TransactionId(new TransactionId.Slot(7, 0), 1), 0, 1, 0),
            sent.get().statement(),
            new ReadAt(ReadAt.NEWEST, true));
    Router router = shards.router(new NodeId("repeater"), NodeKind.PRODUCTION_GATEWAY);

    long first = router.ask(0, query).stamp();
    wide.delete(0, 7).count(session);

    assertThat(router.ask(0, query).stamp()).isEqualTo(first);
  }

  @Test
  void aStatementGoesOnWithoutADeadShardThatItMightHaveRead() {
    long version = shards.schema().version();
    shards.lose((_, to) -> shards.replicas(1).contains(to));

    try (ReadPoint point = session.readPoint(version, Set.of(0), true)) {
      assertThat(scan(session, 0, point)).isEqualTo(AT_FIRST);
    }
    shards.heal();
  }

  /**
   * A replica that was behind would make the versions anew from its log, so none is left behind.
   */
  @SuppressWarnings("ReferenceEquality")
  private void restart(int shard) {
    // A replica that had not applied the fence would take the snapshot anew after its restart.
    t.scan(shard).rows(session);
    NodeId leader = shards.leader(shard);
    // A status is made at each tick, so the present one may be from before the fence.
    RaftStatus earlier = shards.status(leader);
    shards.until(() -> shards.status(leader) != earlier);
    long newest = shards.status(leader).lastIndex();
    shards.until(() ->
        shards.replicas(shard).stream()
            .allMatch(replica -> shards.status(replica).appliedIndex() >= newest));
    shards.replicas(shard).forEach(shards::stop);
    shards.replicas(shard).forEach(shards::start);
  }

  private ShardSession sessionOn(String gateway) {
    return shards.gateway(new NodeId(gateway)).database(Shards.DATABASE).session();
  }

  private List<String> scan(ShardSession reader, int shard, ReadPoint point) {
    return TestTable.text(reader.execute(t.scan(shard).plan(), t.scan(shard).shards(), point));
  }
}
