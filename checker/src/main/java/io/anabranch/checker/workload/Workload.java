package io.anabranch.checker.workload;

import io.anabranch.checker.history.Event;
import io.anabranch.checker.history.History;
import io.anabranch.checker.history.Span;
import java.net.URI;
import java.sql.SQLException;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** All the clients of a run, from the creation of their tables to the last read at rest. */
public final class Workload implements AutoCloseable {
  private static final int ACCOUNTS = 3000;
  private static final int CLIENTS = 8;
  private static final int LONG_WRITERS = 2;
  private static final int HICCUP_MILLIS = 30;
  private final Tool tool;
  private final History history;
  private final Tables tables;
  private final URI url;
  private final Crew clients;
  private final Crew control;
  private final Cycles cycles;

  /** Starts the clients. Each ordinary one rests for {@code pauseMillis} between requests. */
  public Workload(Tool tool, History history, String prefix, long seed, int pauseMillis)
      throws SQLException {
    this.tool = tool;
    this.history = history;
    tables = new Tables(prefix, ACCOUNTS);
    var commands = new Commands(tool, history);
    url = commands.url(Event.PRODUCTION);
    try (var session = new Session(url)) {
      history.add(tables.create(session));
    }
    clients = new Crew(history);
    control = new Crew(history);
    var random = new SplittableRandom(seed);
    for (int i = 0; i < CLIENTS; i++) {
      startTraffic(random.split(), pauseMillis);
    }
    for (int i = 0; i < LONG_WRITERS; i++) {
      startLongWriter(i, random.split());
    }
    startReaders(random.split());
    clients.repeat("hiccup meter", 0, this::measureHiccup, () -> {});
    cycles = new Cycles(commands, tables, history, connect(), random.split());
    control.repeat("cycles", 0, cycles::runOne, cycles::finish);
  }

  public Cycles cycles() {
    return cycles;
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
    clients.close();
    try (Client last = connect()) {
      List<Long> positions = last.positions(Span.now());
      last.readCut(positions, false);
      last.readCut(positions, true);
    } catch (Patience.Exhausted e) {
      history.add(new Event.Breakdown(Span.now(), e.toString()));
    }
  }

  private void startTraffic(RandomGenerator random, int pauseMillis) {
    Client client = connect();
    clients.repeat(
        "client",
        pauseMillis,
        new Traffic(client, () -> tables.skewed(random), random)::step,
        client::close);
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

  private Client connect() {
    return new Client(Event.PRODUCTION, url, tables, history);
  }
}
