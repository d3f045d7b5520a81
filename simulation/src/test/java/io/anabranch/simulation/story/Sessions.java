package io.anabranch.simulation.story;

import io.anabranch.base.Scheduler;
import io.anabranch.gateway.frontend.SqlConnection;
import io.anabranch.net.NodeKind;
import io.anabranch.simulation.SimulatedProcess;
import io.anabranch.simulation.cluster.Client;
import io.anabranch.simulation.cluster.Cluster;
import io.anabranch.simulation.story.model.Action;
import io.anabranch.simulation.story.model.Answer;
import io.anabranch.simulation.story.model.Connection;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.regex.Pattern;

/** The story's connections. Each stays with one gateway, and ends with it. */
final class Sessions {
  private static final Pattern LITERAL = Pattern.compile("'(-?\\d+)'");
  private static final String SET_TIMEOUT = "SET lock_timeout = '300ms'";
  private static final Duration RETRY = Duration.ofMillis(100);

  private final Cluster cluster;
  private final Client client;
  private final Scheduler director;
  private final Map<Connection, Session> open = new TreeMap<>();

  Sessions(Cluster cluster, Client client, Scheduler director) {
    this.cluster = cluster;
    this.client = client;
    this.director = director;
  }

  /** Forgets the connections whose gateways have died, and returns them. */
  List<Connection> takeLost() {
    var lost =
        open.keySet().stream().filter(each -> !open.get(each).gateway.process().alive()).toList();
    lost.forEach(open::remove);
    return lost;
  }

  void closeAllOf(String database) {
    List.copyOf(open.keySet()).stream()
        .filter(each -> each.database().equals(database))
        .forEach(this::close);
  }

  private void close(Connection connection) {
    Session session = open.remove(connection);
    session.inside(() -> {
      session.sql().close();
      return new Reply(Answer.Plain.DONE);
    });
  }

  Reply send(Action.Sql action) {
    Session session = open.get(action.connection());
    if (session == null) {
      session = new Session(awaitGateway(action.connection()), action.connection());
      open.put(action.connection(), session);
    }
    Reply reply = session.send(action);
    if (reply.answer() == Answer.Plain.UNKNOWN && open.containsKey(action.connection())) {
      close(action.connection());
    }
    return reply;
  }

  private Cluster.Gateway awaitGateway(Connection connection) {
    NodeKind kind = connection.onBranch() ? NodeKind.BRANCH_GATEWAY : NodeKind.PRODUCTION_GATEWAY;
    var machines = cluster.machines().stream().filter(each -> each.kind == kind).toList();
    while (true) {
      Cluster.Gateway gateway =
          cluster.gatewayOn(machines.get(connection.number() % machines.size()));
      if (gateway != null && gateway.process().alive()) {
        return gateway;
      }
      director.sleep(RETRY);
    }
  }

  private final class Session {
    private final Cluster.Gateway gateway;
    private final Connection connection;
    private SqlConnection connected;
    private List<String> parameters = List.of();
    private List<String> preparedColumns = List.of();
    private List<String> cursorColumns = List.of();

    Session(Cluster.Gateway gateway, Connection connection) {
      this.gateway = gateway;
      this.connection = connection;
    }

    SqlConnection sql() {
      if (connected == null) {
        connected =
            Reader.owns(connection)
                ? Reader.logIn(gateway)
                : gateway.connect(connection.database());
        connected.run(SET_TIMEOUT);
      }
      return connected;
    }

    Reply inside(Supplier<Reply> work) {
      return Optional.of(gateway.process())
          .filter(SimulatedProcess::alive)
          .flatMap(process -> client.inside(process, () -> Optional.of(work.get())))
          .orElse(new Reply(Answer.Plain.UNKNOWN, "the gateway died"));
    }

    Reply send(Action.Sql action) {
      return inside(() -> {
        try {
          return new Reply(answer(action));
        } catch (SqlConnection.Failure e) {
          sql().run("ROLLBACK");
          return new Reply(
              e.state.equals("40003") ? Answer.Plain.UNKNOWN : new Answer.Failed(e.state),
              e.getMessage());
        }
      });
    }

    private Answer answer(Action.Sql action) {
      return switch (action.way()) {
        case QUERY -> {
          SqlConnection.Result result = sql().query(action.text());
          yield read(result, result.columns());
        }
        case PATIENTLY -> {
          sql().run("SET lock_timeout = 0");
          try {
            SqlConnection.Result result = sql().query(action.text());
            yield read(result, result.columns());
          } finally {
            sql().run(SET_TIMEOUT);
          }
        }
        case COPY -> {
          String[] parts = action.text().split("; ");
          yield read(sql().copy(parts[0], parts[1].replace(' ', '\n')), List.of());
        }
        case PREPARE -> {
          parameters = LITERAL.matcher(action.text()).results().map(each -> each.group(1)).toList();
          var number = new AtomicInteger();
          preparedColumns =
              sql()
                  .prepare(
                      "prepared",
                      LITERAL
                          .matcher(action.text())
                          .replaceAll(_ -> "\\$" + number.incrementAndGet()));
          yield Answer.Plain.DONE;
        }
        case EXECUTE -> read(sql().execute("prepared", parameters, "", 0), preparedColumns);
        case OPEN -> {
          cursorColumns = sql().prepare("", action.text());
          yield read(sql().execute("", List.of(), "cursor", 1), cursorColumns);
        }
        case FETCH -> read(sql().fetch("cursor", 1), cursorColumns);
      };
    }
  }

  private static Answer read(SqlConnection.Result result, List<String> columns) {
    if (!columns.isEmpty()) {
      return new Answer.Rows(result.rows().stream().map(row -> named(row, columns)).toList());
    }
    return result.tag().matches("(INSERT 0|UPDATE|DELETE|COPY) \\d+")
        ? new Answer.Count(Integer.parseInt(result.tag().replaceFirst(".* ", "")))
        : Answer.Plain.DONE;
  }

  private static Map<String, String> named(List<String> row, List<String> columns) {
    var values = new TreeMap<String, String>();
    for (int i = 0; i < row.size(); i++) {
      values.put(columns.get(i), String.valueOf(row.get(i)));
    }
    return values;
  }
}
