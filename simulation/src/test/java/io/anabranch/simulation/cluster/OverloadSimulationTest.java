package io.anabranch.simulation.cluster;

import io.anabranch.branching.production.LogRetention;
import io.anabranch.gateway.frontend.SqlConnection;
import io.anabranch.net.NodeKind;
import io.anabranch.simulation.Seeds;
import io.anabranch.simulation.SimulatedProcess;
import io.anabranch.simulation.World;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** Production's shards can do a few hundred writes a second, and are offered more. */
class OverloadSimulationTest {
  private static final int SEEDS = 2;
  private static final int CROWD = 700;

  @Test
  void onlyLastingOverloadIsRefusedAndNoRefusedWriteCommits() {
    Seeds.runInForks(SEEDS, Scenario.class);
  }

  @Test
  void waitingForTheFollowersDisksIsNoOverload() {
    Seeds.runInForks(SEEDS, SlowFollowers.class);
  }

  @Test
  void anOverloadOfReadsIsRefusedToo() {
    Seeds.runInForks(1, Readers.class);
  }

  @Test
  void aSaturatedLeadersSuccessorGoesOnRefusing() {
    Seeds.runInForks(1, Successor.class);
  }

  @Test
  void failoversThatKeepComingExcuseNoOverload() {
    Seeds.runInForks(1, Failovers.class);
  }

  @Test
  void theUsualLoadIsNotRefusedWhileMachinesAreSlowForAFewSeconds() {
    Seeds.runInForks(1, SlowSpell.class);
  }

  private static final class SlowSpell implements Consumer<World> {
    @Override
    public void accept(World world) {
      play(world, Play::slowSpell);
    }
  }

  private static final class Failovers implements Consumer<World> {
    @Override
    public void accept(World world) {
      play(world, Play::failovers);
    }
  }

  private static final class Successor implements Consumer<World> {
    @Override
    public void accept(World world) {
      play(world, Play::successor);
    }
  }

  private static final class Scenario implements Consumer<World> {
    @Override
    public void accept(World world) {
      play(world, Play::run);
    }
  }

  private static final class SlowFollowers implements Consumer<World> {
    @Override
    public void accept(World world) {
      play(world, Play::slowFollowers);
    }
  }

  private static final class Readers implements Consumer<World> {
    @Override
    public void accept(World world) {
      play(world, Play::readers);
    }
  }

  private static void play(World world, Consumer<Play> part) {
    try (var cluster = new Cluster(world, new LogRetention(1 << 30, Duration.ofDays(1)))) {
      world.run(Duration.ofMinutes(5), director -> part.accept(new Play(world, cluster, director)));
    }
  }

  private static final class Play {
    private final World world;
    private final Cluster cluster;
    private final SimulatedProcess director;
    private final Client client;
    private final List<Machine> production;
    private final Set<Long> confirmed = new TreeSet<>();
    private final Set<Long> refused = new TreeSet<>();
    private long nextId;
    private int writers;

    Play(World world, Cluster cluster, SimulatedProcess director) {
      this.world = world;
      this.cluster = cluster;
      this.director = director;
      client = new Client(world, cluster, director);
      production =
          cluster.machines().stream()
              .filter(machine -> machine.kind == NodeKind.PRODUCTION_SHARD)
              .toList();
    }

    private void prepare() {
      client.insist(Ledger.PRODUCTION, on -> on.run("CREATE TABLE bills (id bigint PRIMARY KEY)"));
      director.sleep(Duration.ofSeconds(15));
    }

    /** The first machine leads the first shard. */
    void slowFollowers() {
      prepare();
      production.stream()
          .skip(1)
          .forEach(machine -> machine.process().slowDisk(Duration.ofMillis(200)));
      launch(CROWD * cluster.shardCount(), Duration.ofSeconds(7));
      requireNoneRefused("the followers' disks");
    }

    void readers() {
      prepare();
      // A request for the schema is never refused, so the gateways learn it first.
      launch(20, Duration.ZERO, this::read);
      awaitWriters();
      production.forEach(machine -> machine.process().costShardTasks(Duration.ofMillis(3)));
      launch(CROWD * cluster.shardCount(), Duration.ofSeconds(6), this::read);
      awaitWriters();
      world.check(!refused.isEmpty(), "overload is refused");
    }

    /** Makes the shards slow, and returns a read of one row of the first. */
    private Consumer<SqlConnection> costlyRead() {
      prepare();
      String id =
          client
              .insist(
                  Ledger.PRODUCTION,
                  on ->
                      on.run(
                          "SELECT min(g) FROM generate_series(1, 99) g WHERE anabranch_shard_of(g) = 0"))
              .getFirst()
              .getFirst();
      Consumer<SqlConnection> read =
          on -> attempt(on, "SELECT id FROM bills WHERE id = " + id, List.of(0L));
      launch(20, Duration.ZERO, read);
      awaitWriters();
      production.forEach(machine -> machine.process().costShardTasks(Duration.ofMillis(3)));
      return read;
    }

    /** No machine runs for 10 s on end, so no leader outlives its excuse. */
    void failovers() {
      Consumer<SqlConnection> read = costlyRead();
      production.getFirst().process().pause(Duration.ofSeconds(1));
      launch(CROWD, Duration.ofSeconds(18), read);
      for (int turn = 1; writers > 0; turn++) {
        director.sleep(Duration.ofMillis(2500));
        production.get(turn % production.size()).process().pause(Duration.ofSeconds(1));
      }
      world.check(!refused.isEmpty(), "overload is refused");
    }

    /**
     * The spell comes twice. Only the second lasts long enough to be no different from overload.
     */
    void slowSpell() {
      prepare();
      launch(
          CROWD * cluster.shardCount(),
          Duration.ofSeconds(31),
          on -> {
            on.scheduler().sleep(world.between(Duration.ofSeconds(1), Duration.ofSeconds(3)));
            write(on);
          });
      director.sleep(Duration.ofSeconds(12));
      costShardTasks(Duration.ofMillis(8));
      director.sleep(Duration.ofMillis(4500));
      costShardTasks(Duration.ZERO);
      director.sleep(Duration.ofSeconds(5));
      world.check(refused.isEmpty(), "nothing is refused for a slow spell");
      costShardTasks(Duration.ofMillis(8));
      awaitWriters();
      world.check(!refused.isEmpty(), "lasting slowness is refused");
    }

    private void costShardTasks(Duration each) {
      production.forEach(machine -> machine.process().costShardTasks(each));
    }

    void successor() {
      launch(CROWD, Duration.ofSeconds(12), costlyRead());
      director.sleep(Duration.ofSeconds(6));
      production.getFirst().process().pause(Duration.ofSeconds(7));
      director.sleep(Duration.ofSeconds(3));
      refused.clear();
      director.sleep(Duration.ofSeconds(3));
      world.check(!refused.isEmpty(), "the overload is still refused");
      awaitWriters();
    }

    void run() {
      prepare();
      int crowd = CROWD * cluster.shardCount();

      production.forEach(machine -> machine.process().slowDisk(Duration.ofMillis(300)));
      launch(100, Duration.ofSeconds(5));
      requireNoneRefused("a slow disk");
      production.forEach(machine -> machine.process().slowDisk(Duration.ZERO));
      director.sleep(Duration.ofSeconds(15));

      production.forEach(machine -> machine.process().costShardTasks(Duration.ofMillis(3)));
      launch(crowd, Duration.ZERO);
      requireNoneRefused("a burst");
      director.sleep(Duration.ofSeconds(2));

      production.forEach(machine -> machine.process().pause(Duration.ofSeconds(3)));
      launch(crowd / 2, Duration.ZERO);
      requireNoneRefused("an outage");
      director.sleep(Duration.ofSeconds(15));

      launch(crowd, Duration.ofSeconds(25));
      director.sleep(Duration.ofSeconds(15));
      world.check(!refused.isEmpty(), "overload is refused");
      cluster.network.loseWithChance(0.02);
      awaitWriters();
      cluster.network.loseWithChance(0);
      checkRows();

      refused.clear();
      director.sleep(Duration.ofSeconds(1));
      launch(100, Duration.ofSeconds(1));
      requireNoneRefused("an overload that has ended");
    }

    private void checkRows() {
      var present = new TreeSet<Long>();
      client
          .insist(Ledger.PRODUCTION, on -> on.run("SELECT id FROM bills"))
          .forEach(row -> present.add(Long.parseLong(row.getFirst())));
      world.check(present.containsAll(confirmed), "confirmed writes are kept");
      world.check(Collections.disjoint(present, refused), "no refused write commits");
    }

    private void requireNoneRefused(String cause) {
      awaitWriters();
      world.check(refused.isEmpty(), "nothing is refused for " + cause, refused.size());
    }

    private void awaitWriters() {
      while (writers > 0) {
        director.sleep(Duration.ofMillis(100));
      }
    }

    private void launch(int count, Duration length) {
      launch(count, length, this::write);
    }

    private void launch(int count, Duration length, Consumer<SqlConnection> statement) {
      long end = world.nanos() + length.toNanos();
      writers += count;
      for (int i = 0; i < count; i++) {
        director.launch(
            "writer",
            () -> {
              client.insist(
                  Ledger.PRODUCTION,
                  connection -> {
                    do {
                      statement.accept(connection);
                    } while (world.nanos() < end);
                    return true;
                  });
              writers--;
            });
      }
    }

    private void read(SqlConnection connection) {
      long id = ++nextId;
      attempt(connection, "SELECT id FROM bills WHERE id = " + id, List.of(id));
    }

    /** Two rows may lie on two shards, and then take a transaction. */
    private void write(SqlConnection connection) {
      long id = ++nextId;
      List<Long> ids = world.chance(0.2) ? List.of(id, -id) : List.of(id);
      attempt(
          connection,
          "INSERT INTO bills VALUES "
              + String.join(", ", ids.stream().map("(%d)"::formatted).toList()),
          ids);
    }

    private void attempt(SqlConnection connection, String sql, List<Long> ids) {
      try {
        connection.run(sql);
        confirmed.addAll(ids);
      } catch (SqlConnection.Failure e) {
        if (e.state.startsWith("53")) {
          refused.addAll(ids);
        } else if (!Client.TRANSIENT.contains(e.state)) {
          throw e;
        }
        connection.scheduler().sleep(world.between(Duration.ofMillis(300), Duration.ofMillis(900)));
      }
    }
  }
}
