package io.anabranch.system.edits;

import static io.anabranch.testkit.cluster.TestCluster.PRODUCTION;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Multiset;
import io.anabranch.model.schema.Column;
import io.anabranch.system.edits.MergeSubject.Outcome;
import io.anabranch.system.edits.Migration.Kind;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Two or three branches that share migrations and build on them, and merge one after another while
 * production is written. After each merge production must hold what PostgreSQL does after the same
 * writes and migrations, where one that two branches made runs once. A branch's own rows must do
 * the same across a rebase.
 */
final class ComposedLife {
  private static final Pattern UUID_TEXT = Pattern.compile("\\w{8}(-\\w{4}){3}-\\w{12}");

  private static final class Branch {
    final Timeline own;
    List<Migration> pending = new ArrayList<>();
    int seen;

    Branch(Timeline own, int seen) {
      this.own = own;
      this.seen = seen;
    }
  }

  private final RandomSql random;
  private final RandomMigrations migrations;
  private final MergeSubject subject;
  private final Oracle oracle;
  private final Multiset<String> counts;
  private final Timeline production;
  private final Map<String, Branch> branches = new TreeMap<>();
  private final Map<String, List<Integer>> rows = new HashMap<>();
  private final List<String> story = new ArrayList<>();
  private int lastRow;

  /** Prepares a life that adds what became of its merges and rebases to the counts. */
  ComposedLife(int seed, MergeSubject subject, Oracle oracle, Multiset<String> counts) {
    story.add("seed " + seed);
    this.random = new RandomSql(seed);
    this.migrations = new RandomMigrations(random);
    this.subject = subject;
    this.oracle = oracle;
    this.counts = counts;
    this.production = new Timeline(oracle, PRODUCTION);
  }

  void live() throws Exception {
    try {
      setUp();
      List<String> names = List.of("one", "two", "three").subList(0, 2 + random.below(2));
      for (String name : names) {
        create(name);
      }
      boolean goesOn = true;
      for (int round = 0; round < 2 && goesOn; round++) {
        goesOn = round(names);
      }
      for (String name : names) {
        subject.dropBranch(name);
      }
    } catch (AssertionError | RuntimeException failure) {
      throw new AssertionError(String.join("\n", story) + "\n" + failure.getMessage(), failure);
    }
  }

  private void setUp() throws Exception {
    assertThat(production.run(migrations.setUp())).isEqualTo(Session.SUCCESS);
    List<Timeline.Field> fields =
        production.fields().stream().filter(field -> !field.type().matches("time.*|date")).toList();
    if (random.below(3) == 0 && !fields.isEmpty()) {
      Migration generated = migrations.generate(fields.getFirst(), fields);
      assertThat(production.run(List.of(generated))).isEqualTo(Session.SUCCESS);
    }
    List<String> statements = new ArrayList<>(List.of(Timeline.CREATE));
    production.log().forEach(migration -> statements.addAll(production.sql(migration)));
    story.addAll(statements);
    subject.start(statements);
    write(production, 4);
  }

  /**
   * Returns false once PostgreSQL has refused what a merge did, and so cannot follow any further.
   */
  private boolean round(List<String> names) throws Exception {
    boolean rekeys = random.below(12) == 0;
    for (String name : names) {
      edit(name, 1 + random.below(4));
      if (rekeys) {
        attempt(name, migrations.addRandom());
        attempt(name, RandomMigrations.rekey());
      }
    }
    List<String> waiting = new ArrayList<>(names);
    while (!waiting.isEmpty()) {
      if (!merge(waiting.remove(random.below(3) == 0 ? random.below(waiting.size()) : 0))) {
        return false;
      }
      for (String name : names) {
        if (subject.rebasedItself(name)) {
          assertThat(subject.olderRows(List.of("n")))
              .as("an older branch could not go on")
              .isEmpty();
          rebase(name);
        }
      }
      write(production, 5);
      for (String name : waiting) {
        if (random.below(3) == 0) {
          rebase(name);
        }
        edit(name, random.below(2));
      }
    }
    return true;
  }

  private void create(String name) throws Exception {
    story.add("create " + name);
    subject.createBranch(name);
    Timeline own = new Timeline(oracle, name);
    assertThat(own.run(production.log())).isEqualTo(Session.SUCCESS);
    branches.put(name, new Branch(own, production.log().size()));
    rows.remove(name);
  }

  private void replace(String name) throws Exception {
    subject.dropBranch(name);
    create(name);
  }

  private void edit(String name, int count) {
    Branch branch = branches.get(name);
    for (int made = 0, tries = 0; made < count && tries < 20; tries++) {
      List<Migration> others = new ArrayList<>(news(branch));
      branches.values().forEach(other -> others.addAll(other.pending));
      others.removeAll(branch.pending);
      Migration migration =
          others.isEmpty() || random.below(5) < 2 + Math.min(made, 2)
              ? migrations.edit(branch.own.fields())
              : random.below(3) == 0 ? random.oneOf(others) : others.getFirst();
      made += attempt(name, migration) ? 1 : 0;
    }
    write(branch.own, random.below(3));
  }

  private boolean attempt(String name, Migration migration) {
    Branch branch = branches.get(name);
    List<String> statements = branch.own.sql(migration);
    if (!leavesATrace(branch.own, migration) || !subject.edit(name, statements, migration.zone())) {
      return false;
    }
    story.add(name + " in " + migration.zone() + ": " + statements);
    assertThat(branch.own.run(List.of(migration))).isEqualTo(Session.SUCCESS);
    branch.pending.add(migration);
    return true;
  }

  /**
   * A merge carries a branch's net change, so edits that do nothing or undo earlier ones are left
   * out here. PostgreSQL would apply them to what production has become.
   */
  private static boolean leavesATrace(Timeline own, Migration migration) {
    String column = migration.column();
    List<Migration> log = own.log();
    List<Migration> onColumn = log.stream().filter(old -> old.column().equals(column)).toList();
    if (!own.names().keySet().containsAll(migration.inputs())
        || (!migration.adds()
            && migration.kind() != Kind.REKEY
            && !own.names().containsKey(column))) {
      return false;
    }
    return switch (migration.kind()) {
      case ADD, GENERATE, REKEY -> onColumn.isEmpty();
      case DROP_EXPRESSION, RENAME -> !onColumn.contains(migration);
      case DEFAULT ->
          onColumn.stream().noneMatch(old -> old.kind() == Kind.DEFAULT)
              && (migration.actions().getFirst().contains("SET")
                  || onColumn.getFirst().actions().getFirst().contains("DEFAULT"));
      case RETYPE -> !own.hasHad(column, migration.detail()) || rewrites(own, migration);
      case DROP ->
          onColumn.stream().allMatch(old -> old.inputs().isEmpty())
              && (log.indexOf(onColumn.getFirst()) < 3
                  || log.stream()
                      .anyMatch(
                          old -> old.kind() != Kind.GENERATE && old.inputs().contains(column)));
    };
  }

  private static boolean rewrites(Timeline own, Migration migration) {
    return own.types().get(own.names().get(migration.column())).equals(migration.detail())
        && (!migration.inputs().isEmpty() || migration.actions().getFirst().matches(".*[*/+|].*"));
  }

  private void write(Timeline timeline, int count) {
    List<Timeline.Field> fields = timeline.fields();
    List<Integer> present = rows.computeIfAbsent(timeline.database(), _ -> new ArrayList<>());
    boolean isOwn = !timeline.database().equals(PRODUCTION);
    boolean mayRepeatIds = !isOwn && timeline.log().contains(RandomMigrations.rekey());
    for (int step = 0; step < count; step++) {
      boolean isInsert = present.size() < 2 || random.below(3) == 0;
      int row =
          isInsert ? ++lastRow + (isOwn ? MergeSubject.FIRST_OWN_ROW : 0) : random.oneOf(present);
      Timeline.RowWrite write = migrations.write(fields, row, isInsert, mayRepeatIds ? 1 : row);
      if (timeline.session().attempt(write.sql()).equals(Session.SUCCESS)) {
        story.add(timeline.database() + ": " + write.sql());
        subject.write(timeline.database(), write);
        if (isInsert) {
          present.add(row);
        }
      }
    }
    check(timeline);
  }

  private List<Migration> news(Branch branch) {
    List<Migration> log = production.log();
    return log.subList(branch.seen, log.size());
  }

  private boolean merge(String name) throws Exception {
    Branch branch = branches.get(name);
    List<Migration> news = news(branch);
    List<Migration> left = Migration.without(branch.pending, news);
    Map<String, String> oldNames = new TreeMap<>(production.names());
    Map<String, List<String>> oldValues = new HashMap<>();
    oldNames.forEach(
        (column, old) -> oldValues.put(column, subject.rows(PRODUCTION, List.of(old))));
    story.add("merge " + name);
    Outcome outcome = subject.merge(name);
    String kind =
        news.isEmpty()
            ? "first merge"
            : left.size() == branch.pending.size()
                ? "later merge"
                : "later merge with shared edits";
    if (outcome == Outcome.CONFLICT) {
      assertThat(news).isNotEmpty();
      counts.add(kind + ": " + outcome);
      replace(name);
      return true;
    }
    if (!agrees(kind, outcome, production.run(left))) {
      return false;
    }
    check(production);
    oldNames.keySet().retainAll(production.names().keySet());
    checkOlderBranch(oldNames, oldValues);
    if (branch.own.run(Migration.without(news, branch.pending)).equals(Session.SUCCESS)) {
      check(branch.own);
      branch.pending = new ArrayList<>();
      branch.seen = production.log().size();
    } else {
      replace(name);
    }
    return true;
  }

  private void rebase(String name) throws Exception {
    Branch branch = branches.get(name);
    List<Migration> news = news(branch);
    story.add("rebase " + name);
    Outcome outcome = subject.rebase(name);
    if (outcome == Outcome.DONE
        && agrees("rebase", outcome, branch.own.run(Migration.without(news, branch.pending)))) {
      check(branch.own);
      branch.pending = Migration.without(branch.pending, news);
      branch.seen = production.log().size();
      return;
    }
    if (outcome != Outcome.DONE) {
      counts.add("rebase: " + outcome);
    }
    replace(name);
  }

  /**
   * Returns whether both succeeded. Rows may fail only where they do in PostgreSQL, which also
   * fails on steps whose values no column ends up with.
   */
  private boolean agrees(String kind, Outcome outcome, String state) {
    boolean succeeded = state.equals(Session.SUCCESS);
    story.add(outcome + ", and PostgreSQL gave " + state);
    assertThat(outcome == Outcome.MISFIT && succeeded).as("a misfit that fits").isFalse();
    counts.add(
        kind
            + ": "
            + (outcome == Outcome.DONE && !succeeded
                ? "only PostgreSQL failed, " + state
                : outcome));
    return succeeded;
  }

  private void checkOlderBranch(Map<String, String> names, Map<String, List<String>> values) {
    boolean goesOn = subject.olderRows(List.of("n")).isPresent();
    counts.add("older branch: " + (goesOn ? "goes on" : "holds"));
    if (goesOn) {
      names.forEach((column, name) ->
          assertThat(subject.olderRows(List.of(name)))
              .as("%s on an older branch", name)
              .contains(values.get(column)));
    }
  }

  private void check(Timeline timeline) {
    SortedMap<String, String> types = timeline.types();
    assertThat(
            subject.table(timeline.database()).columns().stream()
                .collect(Collectors.toMap(Column::name, column -> column.type().sqlName())))
        .as(timeline.database())
        .isEqualTo(types);
    String query = "SELECT " + String.join(", ", types.keySet()) + " FROM t ORDER BY n";
    assertThat(numbered(subject.rows(timeline.database(), types.keySet())))
        .as("%s: %s", timeline.database(), query)
        .isEqualTo(numbered(timeline.session().query(query)));
  }

  /** Random values cannot be equal to PostgreSQL's, but they must repeat in the same places. */
  private static String numbered(List<String> rows) {
    Map<String, Integer> numbers = new HashMap<>();
    return UUID_TEXT
        .matcher(String.join("\n", rows))
        .replaceAll(match -> "#" + numbers.computeIfAbsent(match.group(), _ -> numbers.size()));
  }
}
