package io.anabranch.simulation.cluster;

import com.google.common.collect.Maps;
import io.anabranch.gateway.frontend.SqlConnection;
import io.anabranch.simulation.World;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The model: every transaction that a client sent, and what it was told. A transaction writes one
 * entry for each account that it touches, so any view of the tables shows exactly which are in it.
 */
final class Ledger {
  static final String PRODUCTION = "production";
  static final int ACCOUNTS = 12;

  enum Outcome {
    UNKNOWN,
    COMMITTED,
    FAILED
  }

  /** One transaction. Its positions are known only if its client lived to ask for them. */
  static final class Transfer {
    final int id;
    final int connection;
    final String database;
    final Map<Integer, Integer> amounts;
    final Map<Integer, Long> positions = new TreeMap<>();
    Outcome outcome = Outcome.UNKNOWN;
    long commitSentAt = Long.MAX_VALUE;
    long acknowledgedAt = Long.MAX_VALUE;

    /** When the first read that showed any of it had ended. */
    private long shownAt = Long.MAX_VALUE;

    private Transfer(int id, int connection, String database, Map<Integer, Integer> amounts) {
      this.id = id;
      this.connection = connection;
      this.database = database;
      this.amounts = amounts;
    }

    @Override
    public String toString() {
      return "transfer "
          + id
          + " on "
          + database
          + " "
          + amounts
          + " "
          + outcome
          + " at "
          + positions;
    }
  }

  /** What a reader saw, between two readings of the positions. */
  record View(
      String database,
      long startedAt,
      Map<Integer, Long> before,
      Map<Integer, Map<Integer, Integer>> amounts,
      Map<Integer, Integer> balances,
      Map<Integer, Long> after) {}

  private final World world;
  private final List<Transfer> transfers = new ArrayList<>();
  private final Map<Integer, Integer> shardOfAccount = new TreeMap<>();
  private final List<Runnable> checks = new ArrayList<>();

  Ledger(World world) {
    this.world = world;
  }

  void learnShards(SqlConnection connection) {
    for (int account = 0; account < ACCOUNTS; account++) {
      shardOfAccount.put(
          account,
          Integer.valueOf(
              connection.run("SELECT anabranch_shard_of(" + account + ")").getFirst().getFirst()));
    }
  }

  Transfer begin(int connection, String database, Map<Integer, Integer> amounts) {
    transfers.add(new Transfer(transfers.size() + 1, connection, database, amounts));
    return transfers.getLast();
  }

  static Map<Integer, Long> positions(SqlConnection connection, String function) {
    var positions = new TreeMap<Integer, Long>();
    connection
        .run("SELECT * FROM " + function + "()")
        .forEach(
            row -> positions.put(Integer.valueOf(row.getFirst()), Long.valueOf(row.getLast())));
    return positions;
  }

  View read(String database, SqlConnection connection) {
    long startedAt = world.nanos();
    var before = positions(connection, "anabranch_positions");
    var amounts = entries(database, connection, "");
    var balances = new TreeMap<Integer, Integer>();
    connection
        .run("SELECT id, balance FROM accounts")
        .forEach(row -> balances.put(Integer.valueOf(row.get(0)), Integer.valueOf(row.get(1))));
    var view =
        new View(
            database,
            startedAt,
            before,
            amounts,
            balances,
            positions(connection, "anabranch_positions"));
    checks.add(() -> checkAgainstPositions(view));
    return view;
  }

  static List<Integer> allAccounts() {
    return IntStream.range(0, ACCOUNTS).boxed().toList();
  }

  /** Reads the entries of some of production's accounts in one statement, beside the writers. */
  Map<Integer, Map<Integer, Integer>> readInstant(
      SqlConnection connection, List<Integer> accounts) {
    return readInstant(connection, accounts, "");
  }

  /** The suffix is the rest of the statement, which must keep its rows as they are. */
  Map<Integer, Map<Integer, Integer>> readInstant(
      SqlConnection connection, List<Integer> accounts, String suffix) {
    long startedAt = world.nanos();
    String list = accounts.stream().map(String::valueOf).collect(Collectors.joining(", "));
    var amounts = entries(PRODUCTION, connection, " WHERE account IN (" + list + ")" + suffix);
    var missedByConnection = new HashMap<Integer, Transfer>();
    for (Transfer transfer : transfers) {
      var wanted = Maps.filterKeys(transfer.amounts, accounts::contains);
      Map<Integer, Integer> seen = amounts.get(transfer.id);
      if (seen != null) {
        world.check(
            seen.equals(wanted), "a statement sees all of a transaction or none", transfer, seen);
        world.check(
            !missedByConnection.containsKey(transfer.connection),
            "a statement sees no commit without its connection's earlier ones",
            transfer,
            missedByConnection.get(transfer.connection));
        transfer.shownAt = Math.min(transfer.shownAt, world.nanos());
      } else if (transfer.database.equals(PRODUCTION) && !wanted.isEmpty()) {
        world.check(
            Math.min(transfer.acknowledgedAt, transfer.shownAt) >= startedAt,
            "a statement sees all that was acknowledged or shown before it began",
            transfer);
        if (transfer.outcome == Outcome.COMMITTED) {
          missedByConnection.putIfAbsent(transfer.connection, transfer);
        }
      }
    }
    world.count("read of several shards");
    return amounts;
  }

  /**
   * Checks that a transaction which has just locked an account sees all that its earlier holders
   * wrote for another. The other is read first, since reading the locked one might wait for them.
   */
  void readUnderLock(SqlConnection connection, Transfer own, int locked, int other) {
    var elsewhere = entries(PRODUCTION, connection, " WHERE account = " + other);
    for (int id : entries(PRODUCTION, connection, " WHERE account = " + locked).keySet()) {
      Transfer earlier = transfers.get(id - 1);
      world.check(
          id == own.id
              || earlier.amounts.size() == 1
              || !earlier.amounts.containsKey(other)
              || elsewhere.containsKey(id),
          "the holder of a lock sees all that its earlier holders wrote",
          own,
          earlier);
    }
    world.count("read under a lock");
  }

  private Map<Integer, Map<Integer, Integer>> entries(
      String database, SqlConnection connection, String where) {
    var amounts = new TreeMap<Integer, Map<Integer, Integer>>();
    for (List<String> row :
        connection.run("SELECT transfer, account, amount FROM entries" + where)) {
      Integer repeated =
          amounts
              .computeIfAbsent(Integer.valueOf(row.get(0)), _ -> new TreeMap<>())
              .put(Integer.valueOf(row.get(1)), Integer.valueOf(row.get(2)));
      world.check(repeated == null, "a row appears once", database, row);
    }
    return amounts;
  }

  /**
   * Adds the checks for a view that no write could disturb: a paused branch, or anything at rest.
   */
  void expectConsistent(View view) {
    checks.add(() -> checkConsistent(view));
  }

  /** Checks every view, now that each client has had its answer. */
  void checkViews() {
    checks.forEach(Runnable::run);
  }

  /** A branch that stood between two commits that are out of order would show what never was. */
  void checkOrderOfPositions() {
    for (int shard : new TreeSet<>(shardOfAccount.values())) {
      List<Transfer> inOrder =
          transfers.stream()
              .filter(each -> each.database.equals(PRODUCTION) && each.positions.containsKey(shard))
              .sorted(Comparator.comparing(each -> each.positions.get(shard)))
              .toList();
      Transfer sentLast = null;
      for (Transfer transfer : inOrder) {
        if (sentLast != null) {
          world.check(
              sentLast.commitSentAt <= transfer.acknowledgedAt,
              "a commit that begins after another's acknowledgement gets a higher position",
              sentLast,
              transfer);
        }
        if (sentLast == null || transfer.commitSentAt > sentLast.commitSentAt) {
          sentLast = transfer;
        }
      }
    }
  }

  private void checkAgainstPositions(View view) {
    view.amounts()
        .forEach((id, seen) ->
            world.check(
                id <= transfers.size()
                    && transfers.get(id - 1).amounts.entrySet().containsAll(seen.entrySet()),
                "a row is as it was written",
                view.database(),
                id,
                seen));
    for (Transfer transfer : transfers) {
      Map<Integer, Integer> seen = view.amounts().getOrDefault(transfer.id, Map.of());
      if (transfer.outcome == Outcome.FAILED) {
        world.check(seen.isEmpty(), "a failed write leaves nothing", view.database(), transfer);
      } else if (transfer.database.equals(view.database())) {
        world.check(
            transfer.acknowledgedAt >= view.startedAt() || seen.equals(transfer.amounts),
            "an acknowledged write is never lost",
            view.database(),
            transfer,
            seen);
      } else if (!transfer.database.equals(PRODUCTION)) {
        world.check(
            seen.isEmpty(), "a branch's write stays on its branch", view.database(), transfer);
      }
      if (transfer.database.equals(PRODUCTION) && !transfer.positions.isEmpty()) {
        for (int account : transfer.amounts.keySet()) {
          int shard = shardOfAccount.get(account);
          long position = transfer.positions.getOrDefault(shard, 0L);
          world.check(
              position > 0, "a commit has a position on each shard that it wrote", transfer);
          world.check(
              seen.containsKey(account)
                  ? position <= view.after().get(shard)
                  : position > view.before().get(shard),
              "a commit is in a database exactly when its position is at most P",
              view.database(),
              transfer,
              seen,
              view.before(),
              view.after());
        }
      }
    }
  }

  private void checkConsistent(View view) {
    var sums = new TreeMap<Integer, Integer>();
    IntStream.range(0, ACCOUNTS).forEach(account -> sums.put(account, 0));
    var missedByConnection = new HashMap<Integer, Transfer>();
    for (Transfer transfer : transfers) {
      Map<Integer, Integer> seen = view.amounts().get(transfer.id);
      if (seen != null) {
        seen.forEach((account, amount) -> sums.merge(account, amount, Integer::sum));
        world.check(
            seen.equals(transfer.amounts),
            "a transaction is on all its shards or none",
            view.database(),
            transfer,
            seen,
            view.after());
        world.check(
            !missedByConnection.containsKey(transfer.connection),
            "a cut holds no commit without its connection's earlier ones",
            view.database(),
            transfer,
            missedByConnection.get(transfer.connection),
            view.after());
      } else if (transfer.outcome == Outcome.COMMITTED) {
        missedByConnection.putIfAbsent(transfer.connection, transfer);
      }
    }
    world.check(
        sums.equals(view.balances()),
        "each update is applied once",
        view.database(),
        sums,
        view.balances());
  }
}
