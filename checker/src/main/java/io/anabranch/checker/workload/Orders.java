package io.anabranch.checker.workload;

import io.anabranch.checker.history.Event;
import io.anabranch.checker.history.Event.Order;
import io.anabranch.checker.history.Event.OrderChange;
import io.anabranch.checker.history.History;
import io.anabranch.checker.history.Span;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * A table with an enum, whose rows are inserted, updated, given other keys and deleted. The
 * statements are right in every {@link OrderEdition}.
 */
final class Orders {
  private static final int KEYS = 400;
  private static final String COLUMNS = "born, id, price, state::text AS label, note, edition";
  private static final List<String> STATES = List.of("low", "high", OrderChange.RENAMED);

  private final String name;
  private final History history;
  private final Map<Integer, OrderChange> byKey = new HashMap<>();
  private int firstKey = 1;
  private int births;

  Orders(String name, History history) {
    this.name = name;
    this.history = history;
  }

  String name() {
    return name;
  }

  /** Changes up to three rows in one commit. Only one thread may call this. */
  void write(Session session, RandomGenerator random) {
    int count = random.nextInt(1, 4);
    int[] keys =
        IntStream.generate(() -> firstKey + (int) (KEYS * Math.pow(random.nextDouble(), 4)))
            .distinct()
            .limit(2L * count)
            .toArray();
    var changes = new ArrayList<OrderChange>();
    var statements = new ArrayList<String>();
    for (int i = 0; i < count; i++) {
      OrderChange change = draw(keys[i], keys[count + i], random);
      changes.add(change);
      statements.add(sql(keys[i], change));
    }
    var returned = new ArrayList<Order>();
    Event.Attempt attempt = session.attempt(0, statements, result -> returned.add(row(result)));
    history.add(new Event.OrderWrite(attempt, changes, returned));
    if (attempt.outcome() == Event.Outcome.ACKNOWLEDGED) {
      IntStream.range(0, count).forEach(i -> byKey.remove(keys[i]));
      changes.stream().filter(it -> !it.deletes()).forEach(it -> byKey.put(it.id(), it));
    } else if (attempt.outcome() == Event.Outcome.UNKNOWN) {
      // Nobody knows which keys are taken now, so those rows stay as they are.
      byKey.clear();
      firstKey += KEYS;
    }
  }

  void readProduction(Session session, boolean byPrice) {
    long start = Span.now();
    read(Event.PRODUCTION, session, byPrice)
        .ifPresent(rows -> history.add(new Event.OrderRead(Span.since(start), rows)));
  }

  /** Returns the rows in the order of their states, apart from the misfit. */
  Optional<List<Order>> read(String database, Session session, boolean byPrice) {
    String sql =
        "SELECT %s FROM %s %s ORDER BY state"
            .formatted(COLUMNS, name, byPrice ? "WHERE price >= 0" : "");
    long start = Span.now();
    try {
      return Optional.of(
          session.query(Orders::row, sql).stream().filter(row -> row.born() != 0).toList());
    } catch (SQLException e) {
      history.add(new Event.SumFailed(database, session.failedSince(start), session.recover(e)));
      return Optional.empty();
    }
  }

  String insertMisfit(String state) {
    return "INSERT INTO %s (id, born, state) VALUES (0, 0, '%s') ON CONFLICT DO NOTHING"
        .formatted(name, state);
  }

  String deleteMisfit() {
    return "DELETE FROM " + name + " WHERE id = 0";
  }

  private OrderChange draw(int key, int otherKey, RandomGenerator random) {
    String state = STATES.get(random.nextInt(STATES.size()));
    OrderChange old = byKey.get(key);
    if (old == null) {
      return new OrderChange(++births, key, 0, state);
    }
    int newKey =
        switch (random.nextInt(6)) {
          case 0 -> OrderChange.NO_KEY;
          case 1, 2 -> byKey.containsKey(otherKey) ? key : otherKey;
          default -> key;
        };
    return new OrderChange(old.born(), newKey, old.version() + 1, state);
  }

  /** The state that merges rename is the column's default, so no statement has to name it. */
  private String sql(int key, OrderChange change) {
    if (change.deletes()) {
      return "DELETE FROM %s WHERE id = %d".formatted(name, key);
    }
    String state =
        change.state().equals(OrderChange.RENAMED) ? "DEFAULT" : "'" + change.state() + "'";
    if (change.version() == 0) {
      return "INSERT INTO %s (id, born, state, note) VALUES (%d, %d, %s, %d) RETURNING %s"
          .formatted(name, key, change.born(), state, change.note(), COLUMNS);
    }
    String move = change.id() == key ? "" : ", id = " + change.id();
    return "UPDATE %s SET price = price + 1, state = %s, note = %d%s WHERE id = %d RETURNING %s"
        .formatted(name, state, change.note(), move, key, COLUMNS);
  }

  private static Order row(ResultSet result) throws SQLException {
    return new Order(
        result.getInt(1),
        result.getInt(2),
        result.getLong(3),
        result.getString(4),
        result.getInt(5),
        result.getInt(6));
  }
}
