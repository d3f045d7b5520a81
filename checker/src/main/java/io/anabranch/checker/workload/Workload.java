package io.anabranch.checker.workload;

import com.google.common.collect.Iterators;
import com.google.common.util.concurrent.RateLimiter;
import io.anabranch.checker.history.Event;
import io.anabranch.checker.history.History;
import io.anabranch.checker.history.Span;
import java.net.URI;
import java.sql.SQLException;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** All the clients of a run, from the creation of their tables to the last read at rest. */
public final class Workload implements AutoCloseable {
  private static final int ACCOUNTS = 3000;
  private static final int CLIENTS = 8;
  private static final int LONG_WRITERS = 2;
  private static final int SIDE_TABLES = 2;
  private static final int HICCUP_MILLIS = 30;
  private static final int PAUSE_MILLIS = 20;

  /** With an index, this many rows a shard make a transaction large. */
  private static final int LARGE_COMMIT_ROWS = 10_000;

  /** This many are more than the long suite's log retains. */
  private static final int HUGE_COMMIT_ROWS = 100_000;

  /** The crowd gathers over this long, while the nodes compile their code. */
  private static final int RAMP_MILLIS = 15_000;

  /** A client of the crowd keeps this rate as long as a write takes under 25 ms. */
  private static final int RATE_PER_CLIENT = 40;

  /** The crowd leaves these accounts alone, or it would be timing their row locks. */
  private static final int HOT_ACCOUNTS = 100;

  private final Tool tool;
  private final History history;
  private final Tables tables;
  private final URI url;
  private final Iterator<URI> gateways;
  private final Crew clients;
  private final Crew control;
  private final Cycles cycles;
  private final @Nullable LargeTable large;
  private final @Nullable OrderMerges orderMerges;
  private final @Nullable HotRow hotRow;

  /**
   * How much a run asks of the cluster.
   *
   * @param rate single-row writes a second on each shard, on top of the ordinary clients'
   */
  public record Load(int rate, Extra extra) {}

  /** What a run has beside the ordinary clients. */
  public enum Extra {
    NONE,
    /** Some hundred megabytes on each shard. */
    IDLE_ROWS,
    /** Large commits, DDL with rows, sums and resets. */
    BULK,
    /**
     * Side tables that are merged and reverted, a hot row, and a branch that is rebased by itself.
     */
    EVERYDAY,
    /**
     * The orders, and huge commits. Their merges take the place of the cycles, whose branches each
     * rewrite would hold.
     */
    REVERTS
  }

  /**
   * Creates the tables and starts the clients.
   *
   * @param addresses of production's gateways, which clients take in turn; with none, all use the
   *     one that {@code url} prints
   */
  public Workload(
      Tool tool, History history, String prefix, long seed, Load load, List<String> addresses)
      throws SQLException {
    this.tool = tool;
    this.history = history;
    Extra extra = load.extra();
    tables = new Tables(prefix, ACCOUNTS, extra == Extra.IDLE_ROWS, extra == Extra.BULK);
    var commands = new Commands(tool, history);
    url = commands.url(Event.PRODUCTION);
    gateways =
        Iterators.cycle(
            addresses.isEmpty() ? List.of(url) : addresses.stream().map(this::urlAt).toList());
    int shards;
    try (var session = new Session(url)) {
      shards = session.positions().size();
      history.add(tables.create(session));
    }
    var loader =
        new Loader(
            url, tables, history, shards, extra == Extra.REVERTS ? Loader.LARGE : Loader.ORDINARY);
    clients = new Crew(history);
    control = new Crew(history);
    clients.repeat("hiccup meter", 0, this::measureHiccup, () -> {});
    var random = new SplittableRandom(seed);
    for (int i = 0; i < CLIENTS; i++) {
      startTraffic(random.split());
    }
    if (load.rate() > 0) {
      startCrowd(load.rate() * shards, random.split());
    }
    for (int i = 0; i < LONG_WRITERS; i++) {
      startLongWriter(i, random.split());
    }
    startReaders(random.split());
    clients.repeat("loader", 0, loader::step, loader::close);
    switch (extra) {
      case BULK -> {
        large = new LargeTable(tables, history, LARGE_COMMIT_ROWS * shards);
        new Bulk(commands, tables, history, large).start(url, clients, random.split());
        orderMerges = null;
      }
      case REVERTS -> {
        large = new LargeTable(tables, history, HUGE_COMMIT_ROWS * shards);
        orderMerges = startReverts(large, commands, random.split());
      }
      default -> {
        large = null;
        orderMerges = null;
      }
    }
    hotRow = extra == Extra.EVERYDAY ? new HotRow(tables, history) : null;
    if (hotRow != null) {
      startEveryday(hotRow, commands, random.split());
    }
    cycles =
        new Cycles(commands, tables, history, connect(), random.split(), extra == Extra.EVERYDAY);
    if (orderMerges == null) {
      control.repeat("cycles", 0, cycles::runOne, cycles::finish);
    }
  }

  public Cycles cycles() {
    return cycles;
  }

  public OrderMerges orderMerges() {
    return Objects.requireNonNull(orderMerges);
  }

  public Tool tool() {
    return tool;
  }

  public URI url() {
    return url;
  }

  public boolean isBroken() {
    return control.isBroken() || clients.isBroken();
  }

  /** Finishes the cycle under way, stops the clients, and reads what production ended with. */
  @Override
  public void close() {
    control.close();
    cycles.abandon();
    clients.close();
    try (Client last = connect()) {
      List<Long> positions = last.positions(Span.now());
      last.readCut(positions, false);
      last.readCut(positions, true);
      if (large != null) {
        large.countAtRest(url);
      }
      if (hotRow != null) {
        hotRow.readAtRest(url);
      }
    } catch (Patience.Exhausted e) {
      history.add(new Event.Breakdown(Span.now(), e.toString()));
    }
  }

  private void startEveryday(HotRow hot, Commands commands, SplittableRandom seeds)
      throws SQLException {
    List<SideTable> sides =
        IntStream.range(0, SIDE_TABLES)
            .mapToObj(i -> new SideTable(tables.named("@side" + i), history))
            .toList();
    try (var session = new Session(url)) {
      hot.create(session);
      for (SideTable side : sides) {
        side.create(session);
      }
    }
    hot.start(gateways::next, clients);
    for (SideTable side : sides) {
      side.start(gateways::next, clients, seeds.split());
      List<String> moreEdits = side.equals(sides.getFirst()) ? List.of(hot.edit()) : List.of();
      var merges = new SideMerges(side, moreEdits, commands, tables, seeds.split());
      control.repeat("side merges", 0, merges::runOne, () -> {});
    }
  }

  private OrderMerges startReverts(LargeTable huge, Commands commands, SplittableRandom seeds)
      throws SQLException {
    var orders = new Orders(tables.named("@orders"), history);
    var merges = new OrderMerges(orders, huge, commands, tables, history, url, seeds.split());
    try (var session = new Session(url)) {
      merges.create(session);
      huge.create(session);
    }
    repeat("order writer", 10, seeds.split(), orders::write);
    repeat(
        "order reader",
        500,
        seeds.split(),
        (session, paths) -> orders.readProduction(session, paths.nextBoolean()));
    repeat("huge writer", 15_000, seeds.split(), (session, _) -> huge.update(session));
    repeat(
        "huge reader",
        2000,
        seeds.split(),
        (session, paths) -> huge.count(Event.PRODUCTION, session, paths.nextBoolean()));
    control.repeat("order merges", 0, merges::runOne, merges::close);
    return merges;
  }

  private void repeat(
      String name,
      long pauseMillis,
      RandomGenerator random,
      BiConsumer<Session, RandomGenerator> step) {
    var session = new Session(url);
    clients.repeat(name, pauseMillis, () -> step.accept(session, random), session::close);
  }

  private void startTraffic(RandomGenerator random) {
    Client client = connect();
    clients.repeat(
        "client",
        PAUSE_MILLIS,
        new Traffic(client, () -> tables.skewed(random), random)::step,
        client::close);
  }

  /** Keeps a steady rate of writes, and after a stall makes up for at most a second of them. */
  private void startCrowd(int rate, SplittableRandom seeds) {
    RateLimiter pace = RateLimiter.create(rate);
    for (int i = 0; i < Math.ceilDiv(rate, RATE_PER_CLIENT); i++) {
      Client client = connect();
      SplittableRandom random = seeds.split();
      var traffic =
          new Traffic(
              client, () -> random.nextInt(HOT_ACCOUNTS, ACCOUNTS - Tables.RESERVED), random);
      clients.repeat(
          "crowd",
          0,
          () -> {
            pace.acquire();
            traffic.update();
          },
          client::close);
      Patience.sleep(RAMP_MILLIS * RATE_PER_CLIENT / rate);
    }
  }

  private void startLongWriter(int number, RandomGenerator random) {
    int share = Tables.RESERVED / (LONG_WRITERS + 1);
    long first = ACCOUNTS - Tables.RESERVED + (long) number * share;
    Client client = connect();
    var traffic = new Traffic(client, () -> first + random.nextInt(share), random);
    clients.repeat(
        "long writer", 0, () -> traffic.transfer(random.nextInt(200, 2500)), client::close);
  }

  private void startReaders(RandomGenerator random) {
    Client reader = connect();
    clients.repeat(
        "long reader", 4000, () -> reader.scanSlowly(random.nextBoolean()), reader::close);
    Client watcher = connect();
    clients.repeat("position reader", 200, () -> watcher.positions(Span.now()), watcher::close);
  }

  private void measureHiccup() {
    long start = Span.now();
    Patience.sleep(5);
    Span slept = Span.since(start);
    if (slept.millis() > HICCUP_MILLIS) {
      history.add(new Event.Hiccup(slept));
    }
  }

  private URI urlAt(String address) {
    return URI.create(url.toString().replace(url.getHost() + ":" + url.getPort(), address));
  }

  private Client connect() {
    return new Client(Event.PRODUCTION, gateways.next(), tables, history);
  }
}
