package io.anabranch.checker.workload;

import com.fasterxml.jackson.databind.JsonNode;
import io.anabranch.checker.history.Event;
import io.anabranch.checker.history.History;
import io.anabranch.checker.history.Span;
import java.net.URI;
import java.util.List;

/** A branch that the workload created, driven by the command line and read by SQL. */
final class Branch {
  private static final int DIFFERENCE_FOUND = 4;
  private final String name;
  private final Commands commands;
  private final Tables tables;
  private final History history;
  private final URI url;
  private final Client client;

  Branch(
      String name,
      int generation,
      boolean paused,
      Commands commands,
      Tables tables,
      History history) {
    this.name = name;
    this.commands = commands;
    this.tables = tables;
    this.history = history;
    long start = Span.now();
    String[] create =
        paused
            ? new String[] {"branch", "create", name, "--paused"}
            : new String[] {"branch", "create", name};
    if (!commands.insist(answer -> answer.errorKind().equals("already_exists"), create).ok()) {
      Patience.until("the seed of " + name, () -> !state().equals("seeding"));
    }
    history.add(new Event.Reshape(name, Span.since(start), generation));
    url = commands.url(name);
    client = connect();
    client.positions(start);
  }

  String name() {
    return name;
  }

  Client connect() {
    return new Client(name, url, tables, history);
  }

  void alter(Event.Generation from, Event.Generation to) {
    long start = Span.now();
    history.add(to);
    tables.edits(from, to).forEach(client::alter);
    history.add(new Event.Reshape(name, Span.since(start), to.number()));
  }

  /** Pauses the branch, reads it, and returns where it stands. */
  List<Long> pause() {
    commands.insist("branch", "pause", name);
    List<Long> held = client.positions(0);
    client.readCut(held, false);
    return held;
  }

  /** Has the product verify the paused branch, reads it again by index, and lets it go on. */
  void resume(List<Long> held) {
    commands.insist(answer -> answer.exitCode() == DIFFERENCE_FOUND, "branch", "verify", name);
    client.readCut(held, true);
    commands.insist("branch", "resume", name);
  }

  void catchUp() {
    long start = Span.now();
    commands.insist("branch", "wait", name);
    client.positions(start);
    client.scan(true);
  }

  void rebase(int generation) {
    state();
    client.scan(false);
    long start = Span.now();
    commands.insist("branch", "rebase", name);
    history.add(new Event.Reshape(name, Span.since(start), generation));
  }

  /** Asks for a rebase that would change the key of its own writes, which must stay as they are. */
  void failToRebase() {
    state();
    client.scan(false);
    var answer = commands.insist(it -> it.errorKind().equals("refused"), "branch", "rebase", name);
    if (!answer.toString().contains("branch reset " + name + " --table")) {
      throw new IllegalStateException("a rebase over own writes was not refused: " + answer);
    }
    client.scan(true);
  }

  /** Waits for the rebase that a rewrite, allowed since then, must bring about by itself. */
  void followRewrite(long allowed, int generation) {
    commands.insist("branch", "wait", name);
    history.add(new Event.Reshape(name, Span.since(allowed), generation));
  }

  void drop() {
    client.close();
    commands.insist(answer -> answer.errorKind().equals("not_found"), "branch", "drop", name);
  }

  private String state() {
    long start = Span.now();
    JsonNode status = commands.insist("branch", "status", name);
    String state = status.get("state").asText();
    if (!state.equals("seeding")) {
      history.add(
          new Event.Positions(
              name,
              Span.since(start),
              status
                  .get("shards")
                  .valueStream()
                  .map(shard -> shard.get("applied_position").asLong())
                  .toList(),
              0));
    }
    return state;
  }
}
