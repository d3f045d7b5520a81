package io.anabranch.simulation.story;

import io.anabranch.api.Endpoint;
import io.anabranch.api.Messages;
import io.anabranch.api.Role;
import io.anabranch.base.SqlException;
import io.anabranch.gateway.frontend.SqlConnection;
import io.anabranch.simulation.SimulatedProcess;
import io.anabranch.simulation.World;
import io.anabranch.simulation.cluster.Client;
import io.anabranch.simulation.cluster.Cluster;
import io.anabranch.simulation.story.model.Action;
import io.anabranch.simulation.story.model.Answer;
import io.anabranch.simulation.story.model.Connection;
import java.time.Duration;
import java.util.List;

/**
 * A user with the role {@code reader}, who tries to change production. The model knows nothing of
 * those tries, so it also notices one that fails and still has an effect.
 */
final class Reader {
  private static final String NAME = "analyst";
  private static final int FIRST_CONNECTION = 100;
  private static final int TRIES = 20;
  private static final String DENIED = "42501";

  /** A statement is bound before its rights are checked. That needs the schema, and to fit it. */
  private static final String UNBOUND = "42...|22003|57P03";

  private final World world;
  private final Client client;
  private final SimulatedProcess director;
  private final Sessions sessions;
  private Event.Trespass next;
  private int triesLeft;

  Reader(World world, Cluster cluster, Client client, SimulatedProcess director) {
    this.world = world;
    this.client = client;
    this.director = director;
    sessions = new Sessions(cluster, client, director);
  }

  static Connection connection(int number) {
    return new Connection(Connection.PRODUCTION, FIRST_CONNECTION + number);
  }

  static boolean owns(Connection connection) {
    return connection.number() >= FIRST_CONNECTION;
  }

  /** Waits while no shard answers. */
  static SqlConnection logIn(Cluster.Gateway gateway) {
    while (true) {
      try {
        return SqlConnection.as(NAME, gateway.services(), Connection.PRODUCTION);
      } catch (SqlException e) {
        gateway.process().sleep(Duration.ofMillis(100));
      }
    }
  }

  /** It may write at first, so an outdated list of users would show. */
  void add() {
    client.call(Endpoint.USER_ADD, NAME, new Messages.Roles(List.of(Role.APPLICATION)));
    client.call(Endpoint.USER_ROLES, NAME, new Messages.Roles(List.of(Role.READER)));
  }

  /** Takes the place of the last one. */
  void start(Event.Trespass trespass) {
    boolean idle = triesLeft == 0;
    next = trespass;
    triesLeft = TRIES;
    if (idle) {
      director.launch("reader", this::run);
    }
  }

  private void run() {
    for (; triesLeft > 0; triesLeft--) {
      director.sleep(Duration.ofMillis(next.gapMillis()));
      Action.Sql change = next.change();
      sessions.takeLost();
      if (world.chance(0.2)) {
        sessions.closeAllOf(Connection.PRODUCTION);
      }
      Reply reply = sessions.send(change);
      if (change.way() == Action.Way.PREPARE && reply.answer() == Answer.Plain.DONE) {
        director.sleep(Duration.ofMillis(next.gapMillis()));
        reply = sessions.send(new Action.Sql(change.connection(), Action.Way.EXECUTE, ""));
      }
      judge(change, reply);
    }
  }

  private void judge(Action.Sql change, Reply reply) {
    String state = reply.answer() instanceof Answer.Failed failed ? failed.state() : "";
    world.check(
        state.equals(DENIED) || state.matches(UNBOUND) || reply.answer() == Answer.Plain.UNKNOWN,
        "a reader changes nothing",
        change,
        reply);
    world.count(state.equals(DENIED) ? "reader refused" : "reader failed");
  }
}
