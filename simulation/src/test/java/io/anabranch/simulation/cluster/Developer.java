package io.anabranch.simulation.cluster;

import io.anabranch.api.ApiException;
import io.anabranch.api.Endpoint;
import io.anabranch.api.MergeStatus;
import io.anabranch.api.Messages;
import io.anabranch.api.Problem;
import io.anabranch.api.Verification;
import io.anabranch.base.Scheduler;
import io.anabranch.base.SqlState;
import io.anabranch.gateway.frontend.SqlConnection;
import io.anabranch.simulation.World;
import io.anabranch.simulation.cluster.Ledger.View;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Takes a schema change from a new branch to a merge, and looks at the branches on the way. */
final class Developer {
  static final String CHANGED = "changed";
  static final String BYSTANDER = "bystander";
  private static final String CHANGE =
      """
      ALTER TABLE entries ALTER COLUMN amount TYPE bigint, ADD COLUMN doubled bigint GENERATED ALWAYS AS (amount * 2) STORED;
      CREATE UNIQUE INDEX by_amount ON entries (account, amount, transfer);
      ALTER TABLE accounts ALTER COLUMN balance TYPE bigint, ADD COLUMN tier int NOT NULL DEFAULT 7;
      CREATE INDEX by_tier ON accounts (tier, balance);
      ALTER TABLE labels ALTER COLUMN size TYPE smallint, ADD COLUMN colour text;
      ALTER TABLE seats ADD COLUMN aisle boolean;
      CREATE UNIQUE INDEX one_seat_each ON seats (flight, holder)\
      """;

  /** Without this, these tables are altered in place. */
  private static final String COPIES =
      """
      ; ALTER TABLE accounts ALTER COLUMN tier TYPE int USING 7 + id * 0;
      ALTER TABLE seats ALTER COLUMN aisle TYPE boolean USING seat < 0;
      ALTER TABLE pages ADD COLUMN folio int GENERATED ALWAYS AS (page + 1) STORED\
      """;

  private static final String NEW_KEY =
      "; ALTER TABLE entries DROP CONSTRAINT entries_pkey, ADD PRIMARY KEY (account, amount, transfer)";

  /** It cannot be undone on a row, so other branches must hold until they rebase. */
  private static final String REWRITE =
      "; ALTER TABLE accounts ALTER COLUMN name TYPE int USING length(name)";

  private final World world;
  private final boolean rewrites;
  private final String change;
  private final Client client;
  private final Ledger ledger;
  private final Application application;
  private final Scheduler director;
  private final Map<String, Map<Integer, Long>> reached = new LinkedHashMap<>();

  Developer(
      World world, Client client, Ledger ledger, Application application, Scheduler director) {
    this.world = world;
    this.client = client;
    this.ledger = ledger;
    this.application = application;
    this.director = director;
    rewrites = world.chance(0.25);
    change =
        CHANGE
            + "; "
            + Publisher.CHANGE
            + (world.chance(0.5) ? COPIES : "; ALTER TABLE pages DROP COLUMN proof")
            + (world.chance(0.25) ? NEW_KEY : "")
            + (rewrites ? REWRITE : "");
  }

  void createTables() {
    client.insist(
        Ledger.PRODUCTION,
        sql ->
            sql.run(
                """
                CREATE TABLE IF NOT EXISTS accounts (id int PRIMARY KEY, balance int NOT NULL, name text);
                CREATE TABLE IF NOT EXISTS entries (account int, transfer int, amount int NOT NULL, PRIMARY KEY (account, transfer));
                CREATE TABLE IF NOT EXISTS seats (flight int, seat int, holder int, PRIMARY KEY (flight, seat));
                CREATE TABLE IF NOT EXISTS labels (id int PRIMARY KEY, size int)\
                """));
    client.insist(Ledger.PRODUCTION, sql -> sql.run(Publisher.TABLE));
    client.insist(Ledger.PRODUCTION, sql -> sql.run(Publisher.firstEdition()));
    String rows =
        IntStream.range(0, Ledger.ACCOUNTS)
            .mapToObj(id -> "(" + id + ", 0)")
            .collect(Collectors.joining(", "));
    client.insist(
        Ledger.PRODUCTION,
        sql -> {
          ledger.learnShards(sql);
          sql.run("INSERT INTO seats VALUES (2, 0, NULL), (2, 1, NULL) ON CONFLICT DO NOTHING");
          return sql.run(
              "INSERT INTO accounts (id, balance) VALUES %1$s ON CONFLICT DO NOTHING; INSERT INTO labels VALUES %1$s ON CONFLICT DO NOTHING"
                  .formatted(rows));
        });
  }

  void work() {
    create(CHANGED);
    if (world.chance(0.6)) {
      create(BYSTANDER);
    }
    browse();
    alter();
    readNewIndex();
    browse();
    if (reached.containsKey(BYSTANDER) && world.chance(0.5)) {
      whilePaused(BYSTANDER, this::merge);
    } else {
      merge();
    }
    if (reached.containsKey(BYSTANDER) && (rewrites || world.chance(0.3))) {
      look(BYSTANDER);
      client.finish(client.call(Endpoint.REBASE, BYSTANDER));
      world.count(rewrites ? "rebase of a held branch" : "rebase");
    }
    browse();
    if (world.chance(0.2)) {
      reached.keySet().forEach(branch -> client.finish(client.call(Endpoint.DROP, branch)));
      reached.clear();
      create("fresh");
      browse();
    }
  }

  /** Writes on a new branch, perhaps alters it, and goes on to the merge after a mishap. */
  void workThrough(Runnable mishap) {
    create(CHANGED);
    application.noteOnBranch(CHANGED);
    if (world.chance(0.5)) {
      alter();
    }
    application.noteOnBranch(CHANGED);
    look(CHANGED);
    mishap.run();
    look(CHANGED);
    browse();
    alter();
    merge();
  }

  private void verify(String branch) {
    Verification verification =
        client.callUntil(Endpoint.VERIFY, branch, Messages.Empty.EMPTY, Verification::finished);
    world.check(verification.equal(), "a branch verifies against production", branch, verification);
  }

  private void create(String branch) {
    client.finish(client.call(Endpoint.CREATE, branch, new Messages.CreateBranch(false, null)));
    reached.put(branch, Map.of());
  }

  private void browse() {
    for (int left = 1 + world.random().nextInt(3); left > 0; left--) {
      String branch = world.pick(List.copyOf(reached.keySet()));
      application.noteOnBranch(branch);
      look(branch);
      while (world.chance(0.6)) {
        whilePaused(
            branch,
            () -> director.sleep(world.between(Duration.ofMillis(10), Duration.ofSeconds(1))));
      }
    }
  }

  private View look(String branch) {
    View view = client.insist(branch, sql -> ledger.read(branch, sql));
    reached
        .get(branch)
        .forEach((shard, earlier) ->
            world.check(
                earlier <= view.before().get(shard),
                "P never goes back",
                branch,
                shard,
                earlier,
                view.before()));
    reached.put(branch, view.after());
    client.insist(branch, application.publisher()::readOnBranch);
    return view;
  }

  private void whilePaused(String branch, Runnable meanwhile) {
    if (world.chance(0.3)) {
      application.burst();
    }
    client.finish(client.call(Endpoint.PAUSE, branch));
    View first = look(branch);
    ledger.expectConsistent(first);
    Set<Integer> edition = client.insist(branch, application.publisher()::readStill);
    meanwhile.run();
    View second = look(branch);
    world.check(
        first.before().equals(second.after())
            && first.amounts().equals(second.amounts())
            && first.balances().equals(second.balances())
            && edition.equals(client.insist(branch, application.publisher()::readStill)),
        "a paused branch holds still",
        first,
        second);
    world.count("paused branch");
    client.finish(client.call(Endpoint.RESUME, branch));
  }

  /** An attempt whose gateway died may still take effect, so each one looks first. */
  private void alter() {
    while (!client.insist(
        CHANGED, sql -> sql.run("SELECT * FROM accounts LIMIT 1").getFirst().size() > 3)) {
      try {
        client.attempt(CHANGED, sql -> sql.run(change));
      } catch (SqlConnection.Failure e) {
        if (!Set.of(
                SqlState.NUMERIC_VALUE_OUT_OF_RANGE.code(),
                SqlState.UNIQUE_VIOLATION.code(),
                SqlState.DUPLICATE_COLUMN.code(),
                SqlState.DUPLICATE_TABLE.code())
            .contains(e.state)) {
          throw e;
        }
        director.sleep(Duration.ofMillis(100));
      }
    }
  }

  /** The index is built after its statement has returned, so this may have to wait for it. */
  private void readNewIndex() {
    var counts =
        client.insist(
            CHANGED,
            sql ->
                sql.run(
                        "SELECT (SELECT count(*) FROM accounts WHERE tier = 7), (SELECT count(*) FROM accounts)")
                    .getFirst());
    world.check(counts.getFirst().equals(counts.getLast()), "a new index has every row", counts);
  }

  private void merge() {
    boolean cancel = world.chance(0.25);
    MergeStatus status = start();
    if (cancel) {
      director.sleep(world.between(Duration.ofMillis(5), Duration.ofSeconds(1)));
      status = cancel();
    }
    while (status.state() != MergeStatus.State.MERGED) {
      director.sleep(Duration.ofMillis(20));
      status = status.settled() ? carryOn(status) : client.call(Endpoint.MERGE_WAIT, CHANGED);
    }
    world.count(status.swapAttempts() > 1 ? "merge after an aborted swap" : "merge");
    application.merged();
  }

  private MergeStatus carryOn(MergeStatus status) {
    return switch (status.state()) {
      case CANCELLED -> restart();
      case BLOCKED -> apply();
      case READY -> client.call(Endpoint.MERGE_SWAP, CHANGED, Messages.Target.LATEST);
      default -> throw new AssertionError("a merge without conflicts stopped: " + status);
    };
  }

  private MergeStatus start() {
    client.call(Endpoint.MERGE_REQUEST, CHANGED, new Messages.RequestMerge(true, false));
    client.call(Endpoint.MERGE_APPROVE, CHANGED, new Messages.Approve(null));
    return apply();
  }

  private MergeStatus restart() {
    world.count("cancelled merge");
    world.check(
        client.insist(Ledger.PRODUCTION, sql -> sql.run("SELECT * FROM accounts")).stream()
            .allMatch(row -> row.size() == 3),
        "a cancelled merge changes nothing");
    return start();
  }

  private MergeStatus apply() {
    return client.call(Endpoint.MERGE_APPLY, CHANGED, new Messages.Apply(world.chance(0.2)));
  }

  private MergeStatus cancel() {
    try {
      return client.call(Endpoint.MERGE_CANCEL, CHANGED, Messages.Target.LATEST);
    } catch (ApiException tooLate) {
      world.check(
          tooLate.problem().kind() == Problem.Kind.REFUSED,
          "a late cancel is refused",
          tooLate.problem());
      return client.call(Endpoint.MERGE, CHANGED);
    }
  }

  /** With the writers stopped, every database must hold all that was committed. */
  void audit() {
    client.insist(Ledger.PRODUCTION, sql -> sql.run("SELECT id FROM accounts FOR UPDATE"));
    client.insist(Ledger.PRODUCTION, sql -> sql.run("SELECT page FROM pages FOR UPDATE"));
    View production = client.insist(Ledger.PRODUCTION, sql -> ledger.read(Ledger.PRODUCTION, sql));
    ledger.expectConsistent(production);
    auditIndex(Ledger.PRODUCTION, production);
    client.insist(
        Ledger.PRODUCTION,
        sql -> {
          application.publisher().proofread(sql);
          return true;
        });
    Set<Integer> edition = client.insist(Ledger.PRODUCTION, application.publisher()::readStill);
    for (String branch : List.copyOf(reached.keySet())) {
      var positions = new Messages.WaitFor(List.copyOf(production.after().values()));
      client.callUntil(Endpoint.WAIT, branch, positions, Messages.Waited::reached);
      View view = look(branch);
      ledger.expectConsistent(view);
      world.check(
          view.amounts().entrySet().containsAll(production.amounts().entrySet())
              && edition.equals(client.insist(branch, application.publisher()::readStill)),
          "a branch catches up with production",
          branch);
      auditIndex(branch, view);
      verify(branch);
    }
    ledger.checkViews();
    ledger.checkOrderOfPositions();
  }

  private void auditIndex(String database, View view) {
    for (int account = 0; account < Ledger.ACCOUNTS; account++) {
      int key = account;
      var found =
          client.insist(
              database,
              sql ->
                  sql.run(
                      "SELECT transfer FROM entries WHERE account = "
                          + key
                          + " AND amount = 0 ORDER BY transfer"));
      var expected =
          view.amounts().keySet().stream()
              .filter(id -> Objects.equals(view.amounts().get(id).get(key), 0))
              .map(id -> List.of(id.toString()))
              .toList();
      world.check(
          found.equals(expected),
          "an index agrees with its table",
          database,
          account,
          found,
          expected);
    }
  }
}
