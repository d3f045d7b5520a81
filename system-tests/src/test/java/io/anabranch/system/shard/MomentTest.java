package io.anabranch.system.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.backup.BackupRequests;
import io.anabranch.backup.archive.Archive;
import io.anabranch.backup.archive.BackupId;
import io.anabranch.backup.archive.Generation;
import io.anabranch.backup.archive.LogEnd;
import io.anabranch.backup.store.Location;
import io.anabranch.branching.log.FeedRequests;
import io.anabranch.branching.log.LogEntry;
import io.anabranch.branching.log.LogEvent;
import io.anabranch.net.NodeId;
import io.anabranch.net.NodeKind;
import io.anabranch.protocol.Moment;
import io.anabranch.protocol.MomentMaker;
import io.anabranch.protocol.Router;
import io.anabranch.protocol.SwitchRequests.Outcome;
import io.anabranch.protocol.client.ShardSession;
import io.anabranch.protocol.client.Transaction;
import io.anabranch.protocol.sql.TransactionId;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Fixes moments at awkward times, and then reads the change logs to see what each one holds. */
class MomentTest extends ShardsFixture {
  private MomentMaker maker() {
    return new MomentMaker(shards.catalog, shards.scheduler);
  }

  @Test
  void everyMomentHoldsEachTransactionOnBothShardsOrOnNeither() {
    var stop = new AtomicBoolean();
    List<CompletableFuture<Integer>> writers =
        Stream.of(1, 1, 2).map(row -> shards.spawn(() -> writeBoth(row, stop))).toList();
    MomentMaker maker = maker();
    List<Moment> moments = new ArrayList<>();
    while (moments.size() < 150) {
      maker.begin();
      moments.addAll(maker.takeSealed());
      if (moments.size() % 50 == 49) {
        shards.changeLeader(moments.size() / 50 % 2);
      }
    }
    stop.set(true);
    writers.forEach(writer -> assertThat(writer.join()).isPositive());

    List<List<LogEntry>> logs = List.of(log(0), log(1));
    for (Moment moment : moments) {
      assertThat(updates(held(logs.get(0), moment, 0)))
          .isEqualTo(updates(held(logs.get(1), moment, 1)));
    }
    assertThat(updates(held(logs.get(0), moments.getLast(), 0))).isNotEmpty();
  }

  @Test
  void aMomentHoldsWhatWasAcknowledgedAndNothingThatBeganLater() {
    MomentMaker maker = maker();
    t.set(0, 1, "v", "11").count(session);
    maker.begin();
    shards.loseLeader(0);
    t.set(0, 1, "v", "12").count(session);

    Moment moment = maker.takeSealed().getFirst();
    assertThat(updates(log(0))).hasSize(2);
    assertThat(updates(held(log(0), moment, 0))).hasSize(1);
  }

  @Test
  void aMomentHoldsAllOfALargeCommitOrNoneOfIt() {
    int rows = 60_000;
    var load =
        shards.spawn(() ->
            t.insertAll(
                    0, IntStream.range(3, 3 + rows).mapToObj(id -> List.<Object>of(id, 7)).toList())
                .count(session));
    MomentMaker maker = maker();
    List<Moment> moments = new ArrayList<>();
    for (boolean last = false; !last; ) {
      last = load.isDone();
      maker.begin();
      moments.addAll(maker.takeSealed());
    }

    List<LogEntry> log = log(0);
    assertThat(log)
        .anyMatch(entry -> !entry.isCommit() && entry.event() instanceof LogEvent.LargeBegun);
    assertThat(
            moments.stream()
                .map(moment -> held(log, moment, 0))
                .distinct()
                .map(MomentTest::changes))
        .contains(2 + rows)
        .isSubsetOf(2, 2 + rows);
  }

  @Test
  void aMomentIsGivenUpIfAShardLosesItsWritesBeforeItIsSealed() throws IOException {
    MomentMaker maker = maker();
    save(0, "before");
    t.set(0, 1, "v", "11").count(session);
    maker.begin();

    putBack(0, "before");
    t.set(0, 1, "v", "12").count(shards.session());
    t.set(0, 1, "v", "13").count(shards.session());
    maker.begin();

    assertThat(maker.takeSealed()).hasSize(1);
  }

  @Test
  void noMomentFallsInsideASwap() {
    MomentMaker maker = maker();
    shards.build("ALTER TABLE t ALTER v TYPE bigint USING v * 100");
    shards.arm(1);
    maker.begin();
    // Or shard 1 would find the decision by itself.
    shards.lose((from, to) -> between(1, 0, from, to));
    assertThat(shards.decide(1, Outcome.COMMIT)).isEqualTo(Outcome.COMMIT);
    shards.finish(0, 1, Outcome.COMMIT);
    maker.begin();
    assertThat(maker.takeSealed()).isEmpty();

    shards.heal();
    shards.finish(1, 1, Outcome.COMMIT);
    maker.begin();
    assertThat(maker.takeSealed()).extracting(Moment::schemaVersion).containsExactly(2L);
  }

  @Test
  void aRestoreLeavesOutALaterCommitThatLiesBeforeTheMomentsPosition() {
    var backup = new BackupId(Location.parse(folder + "/backup"), UUID.randomUUID());
    Archive.at(backup.location()).claim(backup.owner(), Shards.COUNT);
    Generation.Base base =
        ((BackupRequests.BaseSent)
                carryOut(shards, new BackupRequests.SendBase(backup, 1, 0, null)))
            .base();
    MomentMaker maker = maker();
    t.insert(0, 3, 30).count(session);
    maker.begin();
    t.insert(0, 4, 40).count(session);
    Moment moment = maker.takeSealed().getFirst();
    long through = moment.positions().getFirst();
    carryOut(
        shards,
        new BackupRequests.SendLog(
            backup,
            1,
            new LogEnd(base.position(), null),
            List.of(LogEnd.allOf(moment).getFirst()),
            null));

    try (var empty = new Shards(folder.resolve("empty"))) {
      assertThat(
              carryOut(
                  empty,
                  new BackupRequests.Rebuild(
                      1,
                      backup,
                      1,
                      base,
                      moment.stamp(),
                      through,
                      LogEnd.allOf(moment).getFirst())))
          .isEqualTo(new BackupRequests.Rebuilt(shards.schema(), 3, null));
    }
  }

  private static BackupRequests.Report carryOut(Shards cluster, BackupRequests.Order order) {
    NodeId replica = cluster.leader(0);
    return Stream.generate(() -> cluster.catalog.callReplica(replica, 0, order).join())
        .limit(120)
        .filter(report -> !(report instanceof BackupRequests.Working))
        .findFirst()
        .orElseThrow();
  }

  private int writeBoth(int row, AtomicBoolean stop) {
    ShardSession own = shards.session();
    int commits = 0;
    for (; !stop.get(); commits++) {
      Transaction transaction = own.begin();
      t.blindSet(0, row, "v + 1").count(transaction);
      t.blindSet(1, row, "v - 1").count(transaction);
      transaction.commit();
    }
    return commits;
  }

  private static List<LogEntry> held(List<LogEntry> log, Moment moment, int shard) {
    List<LogEntry> held =
        log.stream().filter(entry -> entry.origin().stamp() <= moment.stamp()).toList();
    assertThat(held.getLast().position()).isLessThanOrEqualTo(moment.positions().get(shard));
    return held;
  }

  private static Set<TransactionId> updates(List<LogEntry> entries) {
    return entries.stream()
        .filter(entry ->
            entry.event() instanceof LogEvent.Commit commit
                && commit.changes().getFirst().before() != null)
        .map(entry -> Objects.requireNonNull(entry.origin().transaction()))
        .collect(Collectors.toSet());
  }

  private static int changes(List<LogEntry> entries) {
    return entries.stream()
        .mapToInt(
            entry -> entry.event() instanceof LogEvent.Commit commit ? commit.changes().size() : 0)
        .sum();
  }

  private List<LogEntry> log(int shard) {
    Router reader = shards.router(new NodeId("reader"), NodeKind.BRANCH_SHARD);
    List<LogEntry> entries = new ArrayList<>();
    FeedRequests.LogPage page;
    do {
      page = reader.ask(shard, new FeedRequests.ReadLog(entries.size() + 1L, 0, 0));
      entries.addAll(page.run().entries());
    } while (entries.size() < page.lastPosition());
    return entries;
  }
}
