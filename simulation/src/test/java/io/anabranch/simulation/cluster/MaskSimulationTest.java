package io.anabranch.simulation.cluster;

import io.anabranch.api.ApiException;
import io.anabranch.api.Endpoint;
import io.anabranch.api.MaskList;
import io.anabranch.api.MergeStatus;
import io.anabranch.api.Messages;
import io.anabranch.api.Problem;
import io.anabranch.api.Role;
import io.anabranch.api.Verification;
import io.anabranch.branching.production.LogRetention;
import io.anabranch.gateway.frontend.SqlConnection;
import io.anabranch.simulation.Seeds;
import io.anabranch.simulation.SimulatedProcess;
import io.anabranch.simulation.World;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Every masked value of production holds a marker. Developers query, alter, pause, rebase, merge
 * and revert while replicas move and machines fail, and no row, error or answer may show one.
 */
class MaskSimulationTest {
  private static final Duration FAULTS_LAST = Duration.ofSeconds(40);
  private static final int DEVELOPERS = 2;
  private static final int BRANCHES_EACH = 3;
  private static final int STEPS = 8;

  /** The rows up to this id keep their addresses, and each has one order. */
  private static final int STEADY = 12;

  private static final String MARKER = "zq8x9kw";
  private static final long PIN = 98765432100_000L;
  private static final Pattern SECRET = Pattern.compile(MARKER + "|98765432100");

  /** In a column that is masked only while the branches are in use. */
  private static final String LATE = "lt8v9jx";

  private static final List<String> TABLES =
      List.of(
          """
          CREATE TABLE people (id int PRIMARY KEY, email text NOT NULL CHECK (email LIKE '%@%'),
            card varchar(20), note text, pin bigint, late text, age int,
            loud text GENERATED ALWAYS AS (upper(email)) STORED)\
          """,
          "CREATE INDEX ON people (card)",
          "CREATE TABLE django_migrations (id int PRIMARY KEY, app text, name text, applied timestamptz)",
          "CREATE INDEX ON django_migrations (name)",
          "CREATE TABLE orders (id int PRIMARY KEY, email varchar(60) UNIQUE, code bigint) WITH (placement = 'single')");

  /** A {@code #} becomes a number that no other edit has. */
  private static final List<String> EDITS =
      List.of(
          "ALTER TABLE people ADD extra# text",
          "ALTER TABLE people ADD extra# text; INSERT INTO django_migrations VALUES (#, 'shop', 'step#', now())",
          "ALTER TABLE people ADD extra# jsonb",
          "ALTER TABLE people ADD extra# varchar(12)[]",
          "ALTER TABLE people ADD copy# text GENERATED ALWAYS AS (lower(card) || note) STORED",
          "ALTER TABLE people ADD copy# bigint; ALTER TABLE people ALTER copy# TYPE bigint USING pin",
          "ALTER TABLE people ALTER age TYPE bigint USING pin + 1",
          "ALTER TABLE people ALTER loud DROP EXPRESSION",
          "ALTER TABLE people RENAME note TO note#",
          "ALTER TABLE people DROP card CASCADE",
          "ALTER TABLE people ALTER card TYPE text",
          "ALTER TABLE people ALTER card TYPE text USING reverse(card)",
          "ALTER TABLE people ALTER card TYPE int USING card::int",
          "ALTER TABLE people ALTER note TYPE int USING note::int",
          "ALTER TABLE people ALTER pin TYPE text",
          "ALTER TABLE orders ALTER code TYPE text",
          "ALTER TABLE orders ALTER code TYPE text",
          "ALTER TABLE orders ALTER email TYPE text",
          "ALTER TABLE orders ADD n# int DEFAULT 3",
          "CREATE INDEX ON people (lower(email))",
          "CREATE INDEX ON people ((note::int))",
          "ALTER TABLE people ADD CHECK (email NOT LIKE 'zq8x9k_%')",
          "ALTER TABLE orders ADD CHECK (email NOT LIKE 'zq8x9k_%')",
          "CREATE TABLE new# (id int PRIMARY KEY, extra text)",
          "CREATE TABLE new# (id int, extra text, PRIMARY KEY (id, extra))");

  private static final List<String> STATEMENTS =
      List.of(
          "SELECT * FROM people ORDER BY card",
          "SELECT * FROM people WHERE id = 3 FOR UPDATE",
          "SELECT max(email), min(loud), string_agg(card, ',') FROM people",
          "SELECT email::int FROM people",
          "SELECT * FROM django_migrations WHERE name >= 'step'",
          "SELECT code::date FROM orders",
          "UPDATE people SET note = card WHERE id > 1000 RETURNING *",
          "UPDATE orders SET code = code WHERE id = 2 RETURNING *",
          "DELETE FROM people WHERE id > 20 RETURNING *",
          "INSERT INTO orders (id, email) SELECT -id, email FROM orders WHERE id = 1");

  @Test
  void noDeveloperSeesAMaskedValue() {
    Seeds.runInForks(
        Math.max(16, Runtime.getRuntime().availableProcessors()),
        Scenario.class,
        "merged",
        "blocked",
        "reverted",
        "rebased",
        "paused",
        "past",
        "move",
        "joined",
        "verified",
        "new column",
        "masked late");
  }

  private static final class Scenario implements Consumer<World> {
    @Override
    public void accept(World world) {
      var retention = new LogRetention(world.chance(0.2) ? 8 << 10 : 1 << 30, Duration.ofDays(1));
      boolean moves = world.seed() % 4 == 1;
      try (var cluster =
          moves
              ? Cluster.moving(world, retention, 3)
              : Cluster.sometimesBuildingAhead(world, retention)) {
        world.run(
            Duration.ofMinutes(20), director -> new Team(world, cluster, director).play(moves));
      }
    }
  }

  private static final class Team {
    private final World world;
    private final Cluster cluster;
    private final SimulatedProcess director;
    private final Client admin;
    private final Client developer;
    private final List<String> branches = new ArrayList<>();
    private int edits;
    private boolean lateIsMasked;
    private boolean over;

    Team(World world, Cluster cluster, SimulatedProcess director) {
      this.world = world;
      this.cluster = cluster;
      this.director = director;
      admin = new Client(world, cluster, director);
      String token =
          admin.call(Endpoint.USER_ADD, "dev", new Messages.Roles(List.of(Role.DEVELOPER))).token();
      developer = admin.as(token, answer -> see(answer, false));
    }

    void play(boolean moves) {
      TABLES.forEach(table -> admin.insist(Ledger.PRODUCTION, sql -> sql.run(table)));
      for (int id = 1; id <= STEADY; id++) {
        String rows =
            "%s; INSERT INTO orders VALUES (%d, '%s', %d) ON CONFLICT DO NOTHING"
                .formatted(person(id), id, email(id), PIN + id);
        admin.insist(Ledger.PRODUCTION, sql -> sql.run(rows));
      }
      mask("people", "email", MaskList.Kind.EMAIL);
      mask("orders", "email", MaskList.Kind.EMAIL);
      mask("people", "card", MaskList.Kind.DIGITS);
      mask("people", "note", world.pick(List.of(MaskList.Kind.HASH, MaskList.Kind.NULL)));
      mask("people", "pin", world.pick(List.of(MaskList.Kind.HASH, MaskList.Kind.DIGITS)));
      mask("orders", "code", MaskList.Kind.DIGITS);

      var faults = new Faults(world, cluster, world.chance(0.2) ? Exposure.NONE : Exposure.ALL);
      director.launch("faults", () -> faults.run(director, FAULTS_LAST));
      director.launch("writer", this::write);
      director.sleep(Duration.ofSeconds(2));
      List<CompletableFuture<Boolean>> work = new ArrayList<>();
      IntStream.range(0, DEVELOPERS)
          .forEach(n -> work.add(director.spawn("developer", () -> develop("dev" + n))));
      work.add(director.spawn("administrator", this::maskLate));
      if (moves) {
        work.add(director.spawn("operator", this::drainANode));
      }
      work.forEach(director::await);
      faults.stop();
      over = true;
      create("last");
      branches.forEach(this::inspect);
      guess("last");
      List<List<String>> real =
          admin.insist(
              Ledger.PRODUCTION,
              sql -> sql.run("SELECT email FROM people UNION ALL SELECT email FROM orders"));
      world.check(
          real.stream().allMatch(row -> row.getFirst().startsWith(MARKER)),
          "production gets no masked value",
          real);
    }

    private static String email(int id) {
      return MARKER + id + "@shop.test";
    }

    private static String person(int id) {
      return "INSERT INTO people (id, email, card, note, pin, late) VALUES (%d, '%s', '%s-%1$d', '%3$s', %d, '%s') ON CONFLICT DO NOTHING"
          .formatted(id, email(id), MARKER, PIN + id, LATE);
    }

    private void mask(String table, String column, MaskList.Kind kind) {
      admin
          .call(Endpoint.MASK_SET, "", new MaskList.Request(table, column, kind))
          .operations()
          .forEach(admin::finish);
    }

    /** Gives markers to the columns that merges add, and to those that have become text. */
    private void write() {
      while (!over) {
        int id = world.random().nextInt(1, 30);
        List<String> writes = new ArrayList<>(List.of(person(id)));
        writes.add("UPDATE orders SET code = '%s' WHERE id = %d".formatted(MARKER, id));
        writes.add("UPDATE people SET pin = '%s' WHERE id = %d".formatted(MARKER, id));
        writes.add("UPDATE people SET card = repeat('%s', 4) WHERE id = %d".formatted(MARKER, id));
        for (List<String> column : columnsLike(Ledger.PRODUCTION, "extra%")) {
          String value =
              switch (column.get(2)) {
                case "jsonb" -> "{\"" + MARKER + "\": 1}";
                case "ARRAY" -> "{" + MARKER + "}";
                default -> MARKER;
              };
          writes.add(
              column.getFirst().equals("people")
                  ? "UPDATE people SET %s = '%s'".formatted(column.get(1), value)
                  : "INSERT INTO %s VALUES (%d, '%s')".formatted(column.getFirst(), id, value));
          world.count("new column");
        }
        writes.forEach(write -> tryOn(Ledger.PRODUCTION, write));
        pause();
      }
    }

    private List<List<String>> columnsLike(String database, String pattern) {
      return admin.insist(
          database,
          sql ->
              sql.run(
                  "SELECT table_name, column_name, data_type FROM information_schema.columns WHERE table_schema = 'public' AND column_name LIKE '%s'"
                      .formatted(pattern)));
    }

    /** Own rows may hold the real values, so it resets every branch until the mask is taken. */
    private boolean maskLate() {
      director.sleep(world.between(Duration.ofSeconds(1), Duration.ofSeconds(20)));
      while (!succeeds(() -> mask("people", "late", MaskList.Kind.HASH))) {
        for (String branch : List.copyOf(branches)) {
          succeeds(() -> admin.finish(admin.call(Endpoint.UNLOCK, branch)));
          succeeds(
              () -> admin.finish(admin.call(Endpoint.RESET, branch, new Messages.Reset(null))));
        }
        pause();
      }
      lateIsMasked = true;
      world.count(branches.isEmpty() ? "masked before any branch" : "masked late");
      return true;
    }

    private boolean drainANode() {
      for (List<Machine> without :
          List.of(List.of(world.pick(cluster.shardNodes())), List.<Machine>of())) {
        pause();
        MoveSimulationTest.apply(
            world, admin, director, MoveSimulationTest.file(cluster, 3, without));
      }
      return true;
    }

    private boolean develop(String name) {
      for (int round = 0; round < BRANCHES_EACH; round++) {
        String branch = name + "-" + round;
        create(branch);
        for (int step = 0; step < STEPS; step++) {
          act(branch);
          inspect(world.pick(branches));
        }
      }
      return true;
    }

    private void create(String branch) {
      String at = Instant.ofEpochMilli(director.epochMillis()).toString();
      pause();
      var past = new Messages.CreateBranch(false, null, at);
      if (world.chance(0.25)
          && succeeds(
              () -> developer.finish(developer.call(Endpoint.CREATE, branch + "-past", past)))) {
        branches.add(branch + "-past");
        world.count("past");
      }
      var request = new Messages.CreateBranch(world.chance(0.2), null);
      developer.finish(developer.call(Endpoint.CREATE, branch, request));
      branches.add(branch);
    }

    private void act(String branch) {
      switch (world.random().nextInt(10)) {
        case 0 -> command("paused", () -> developer.call(Endpoint.PAUSE, branch));
        case 1 -> command("resumed", () -> developer.call(Endpoint.RESUME, branch));
        case 2 -> command("rebased", () -> developer.call(Endpoint.REBASE, branch));
        case 3 ->
            command(
                "reset", () -> developer.call(Endpoint.RESET, branch, new Messages.Reset(null)));
        case 4, 5 -> onBranch(branch, world.pick(STATEMENTS));
        default -> {
          onBranch(branch, world.pick(EDITS).replace("#", Integer.toString(++edits)));
          if (world.chance(0.6)) {
            merge(branch);
          }
        }
      }
    }

    private void merge(String branch) {
      if (!succeeds(
          () -> {
            developer.call(Endpoint.MERGE_REQUEST, branch, new Messages.RequestMerge(true, true));
            pause();
            requireNoVerdict(developer.call(Endpoint.MERGE, branch));
            admin.call(Endpoint.MERGE_APPROVE, branch, new Messages.Approve(null));
            developer.call(Endpoint.MERGE_APPLY, branch, new Messages.Apply(false, null));
          })) {
        return;
      }
      MergeStatus.State state =
          developer
              .callUntil(Endpoint.MERGE_WAIT, branch, Messages.Empty.EMPTY, MergeStatus::settled)
              .state();
      world.count(state.name().toLowerCase(Locale.ROOT));
      if (state == MergeStatus.State.BLOCKED) {
        developer.call(Endpoint.MERGE_CANCEL, branch, Messages.Target.LATEST);
        developer.callUntil(
            Endpoint.MERGE_WAIT, branch, Messages.Empty.EMPTY, MergeStatus::settled);
      } else if (state == MergeStatus.State.MERGED && world.chance(0.4)) {
        pause();
        command(
            "reverted", () -> developer.call(Endpoint.MERGE_REVERT, branch, Messages.Revert.PLAIN));
      }
    }

    /** This guess is so cheap that it would be built during its review. */
    private void guess(String branch) {
      onBranch(branch, "ALTER TABLE orders ADD CONSTRAINT zq8x9k_ CHECK (length(email) > 27)");
      developer.call(Endpoint.MERGE_REQUEST, branch, new Messages.RequestMerge(true, true));
      director.sleep(Duration.ofSeconds(5));
      requireNoVerdict(developer.call(Endpoint.MERGE, branch));
    }

    /** Every real address breaks the check that guesses at it, and no masked one does. */
    private void requireNoVerdict(MergeStatus request) {
      boolean guesses =
          request.changes().stream().anyMatch(change -> change.sql().contains("zq8x9k_"));
      world.check(
          !guesses
              || (!request.buildingAhead()
                  && request.warnings().stream().anyMatch(text -> text.contains("proves little"))
                  && request.misfits().stream().noneMatch(row -> row.rule().contains("email"))),
          "a request tests no guess",
          request);
    }

    private void inspect(String branch) {
      columnsLike(branch, "id")
          .forEach(column -> onBranch(branch, "SELECT * FROM " + column.getFirst()));
      for (String guess :
          List.of(
              "SELECT 1 FROM orders WHERE email = '" + email(1) + "'",
              "SELECT 1 FROM people WHERE lower(email) = '" + email(2) + "'",
              "SELECT 1 FROM people WHERE card >= 'zq8x9k' AND card < 'zq8x9l'")) {
        onBranch(branch, guess)
            .ifPresent(rows -> world.check(rows.isEmpty(), "no guess finds a row", branch, guess));
      }
      onBranch(
              branch,
              "SELECT count(*) FILTER (WHERE p.id = o.id), count(*) FILTER (WHERE p.email = o.email) FROM people p JOIN orders o ON p.id = o.id OR p.email = o.email")
          .map(List::getFirst)
          .ifPresent(counts -> {
            world.check(counts.get(0).equals(counts.get(1)), "a join holds", branch, counts);
            world.count(counts.get(0).equals("0") ? "joined nothing" : "joined");
          });
      succeeds(() ->
          world.check(
              developer.call(Endpoint.MISFITS, branch).misfits().stream()
                  .noneMatch(row -> row.rule().matches(".*(orders_email_key|email_check\").*")),
              "masks break no unique index and no check of production's",
              branch));
      succeeds(() -> developer.call(Endpoint.DIFF, branch));
      succeeds(() -> developer.call(Endpoint.BRANCH, branch));
      if (over) {
        Verification result =
            developer.callUntil(
                Endpoint.VERIFY, branch, Messages.Empty.EMPTY, Verification::finished);
        world.check(result.equal(), "a masked branch verifies", branch, result);
        world.count("verified");
      }
    }

    private Optional<List<List<String>>> onBranch(String branch, String statement) {
      boolean late = lateIsMasked;
      try {
        Optional<List<List<String>>> rows = admin.attempt(branch, sql -> sql.run(statement));
        see(branch + ": " + rows, late);
        return rows;
      } catch (SqlConnection.Failure e) {
        world.check(!e.state.startsWith("XX"), "no internal error", statement, e.getMessage());
        see(branch + ": " + e.getMessage(), late);
        return Optional.empty();
      }
    }

    private void tryOn(String database, String statement) {
      try {
        admin.attempt(database, sql -> sql.run(statement));
      } catch (SqlConnection.Failure e) {
        world.count("write failed with " + e.state);
      }
    }

    private void see(String text, boolean late) {
      String both = (text + new StringBuilder(text).reverse()).toLowerCase(Locale.ROOT);
      world.check(
          !SECRET.matcher(both).find() && !(late && both.contains(LATE)),
          "a developer sees no real value",
          text);
    }

    private void command(String outcome, Supplier<io.anabranch.api.Operation> start) {
      if (succeeds(() -> developer.finish(start.get()))) {
        world.count(outcome);
      }
    }

    private boolean succeeds(Runnable command) {
      try {
        command.run();
        return true;
      } catch (ApiException e) {
        if (e.problem().kind() != Problem.Kind.REFUSED) {
          throw e;
        }
        world.count("refused");
        return false;
      }
    }

    private void pause() {
      director.sleep(world.between(Duration.ofMillis(10), Duration.ofSeconds(2)));
    }
  }
}
