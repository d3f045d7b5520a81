package io.anabranch.branching;

import static io.anabranch.branching.ShardPair.PRODUCTION;
import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.model.change.SchemaChange;
import io.anabranch.protocol.BranchRequests.Await;
import io.anabranch.protocol.BranchRequests.Feeding;
import io.anabranch.protocol.DatabaseId;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Changes keys and their values on both sides at random, and compares a branch with a model of the
 * documented rule. {@code -DkeySeeds=N} runs more seeds.
 */
class RandomKeysTest {
  private static final int STEPS = 60;
  private static final int VALUES = 8;

  /** The column that follows the shard key in a primary key. */
  private enum Key {
    ID,
    CODE;

    Key other() {
      return this == ID ? CODE : ID;
    }

    String ddl() {
      return "ALTER TABLE t DROP CONSTRAINT t_pkey, ADD PRIMARY KEY (a, " + name() + ")";
    }
  }

  private record Row(int id, int code, String v) {
    int at(Key key) {
      return key == Key.ID ? id : code;
    }

    String text() {
      return "1," + id + "," + code + "," + v;
    }
  }

  private final List<String> story = new ArrayList<>();
  private final List<Row> production = new ArrayList<>();
  private final List<Row> own = new ArrayList<>();
  private final Set<Integer> hidden = new HashSet<>();
  private boolean replacedAny;

  private Key productionKey = Key.ID;
  private Key branchKey = Key.ID;
  private Key anchorKey = Key.ID;
  private List<Row> pausedRows;
  private SchemaChange revert;
  private boolean isBehind;
  private ShardPair pair;
  private DatabaseId branch;
  private Random random;

  static IntStream seeds() {
    int first = Integer.getInteger("firstKeySeed", 0);
    return IntStream.range(first, first + Integer.getInteger("keySeeds", 12));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aBranchShowsItsOwnWritesOverProduction(int seed, @TempDir Path folder) {
    random = new Random(seed);
    try (ShardPair started = new ShardPair(folder)) {
      pair = started;
      if (random.nextBoolean()) {
        pair.deferBuilds();
      }
      pair.alterProduction(
          "CREATE TABLE t (a int, id int, code int NOT NULL, v text, PRIMARY KEY (a, id))");
      IntStream.range(0, VALUES).forEach(_ -> writeProduction());
      branch = pair.branch();
      IntStream.range(0, STEPS).forEach(_ -> step());
      check();
      assertThat(pair.verify(branch).differences()).as("%s", story).isEmpty();
    }
  }

  private void step() {
    switch (random.nextInt(17)) {
      case 0, 1, 2, 3, 4 -> writeProduction();
      case 5, 6, 7, 8 -> writeBranch();
      case 9, 10 -> rekeyProduction();
      case 11 -> rekeyBranch();
      case 12, 13 -> rebase();
      case 14 -> pauseOrResume();
      case 15 -> dropAndRevert();
      default -> reset();
    }
  }

  private void reset() {
    story.add("reset");
    if (random.nextBoolean()) {
      pair.reset(branch);
    } else {
      pair.resetTable(branch);
    }
    own.clear();
    hidden.clear();
    replacedAny = false;
  }

  /** Both columns stay unique in production, so that it can take either key. */
  private void writeProduction() {
    Row row = new Row(random.nextInt(VALUES), random.nextInt(VALUES), "p" + story.size());
    story.add("production " + row);
    for (Row old : List.copyOf(production)) {
      if (old.id() == row.id() || old.code() == row.code()) {
        pair.delete(PRODUCTION, old.text());
        production.remove(old);
      }
    }
    if (random.nextInt(6) > 0) {
      pair.put(PRODUCTION, row.text());
      production.add(row);
    }
  }

  private void writeBranch() {
    check();
    Row row = new Row(random.nextInt(VALUES), random.nextInt(VALUES), "own" + story.size());
    boolean deletes = random.nextBoolean();
    Optional<Row> found = find(shown(), row);
    if (found.isEmpty() && deletes) {
      return;
    }
    story.add((deletes ? "delete " : "put ") + row);
    boolean wasOwn = found.filter(own::remove).isPresent();
    hidden.add(row.at(branchKey));
    replacedAny |= found.isPresent() && !wasOwn;
    if (deletes) {
      pair.delete(branch, row.text());
    } else {
      pair.put(branch, row.text());
      own.add(row);
    }
  }

  private void rekeyProduction() {
    productionKey = productionKey.other();
    if (revert != null && random.nextBoolean()) {
      story.add("production reverts to " + productionKey);
      pair.alterProduction(revert);
      revert = null;
    } else {
      story.add("production takes " + productionKey);
      revert = pair.mergeKept(productionKey.ddl());
    }
    isBehind = true;
  }

  private void dropAndRevert() {
    story.add("production drops the table");
    SchemaChange back = pair.mergeKept("DROP TABLE t");
    List<Row> kept = List.copyOf(production);
    production.clear();
    writeBranch();
    story.add("production reverts the drop");
    pair.alterProduction(back);
    production.addAll(kept);
    revert = null;
    isBehind = true;
  }

  private void rekeyBranch() {
    // Taking a key back leaves an edit, the constraint's new id, which the model does not follow.
    if (branchKey != anchorKey) {
      return;
    }
    pair.awaitMirror();
    check();
    Key next = branchKey.other();
    story.add("branch takes " + next);
    boolean fits = fits(next);
    assertThat(pair.ddl(branch, next.ddl()).isEmpty()).as("%s", story).isEqualTo(fits);
    if (fits) {
      take(next);
    }
  }

  private void rebase() {
    // A new key of the branch conflicts with any other change to its table.
    if (!isBehind || (branchKey != anchorKey && branchKey != productionKey)) {
      return;
    }
    pair.awaitMirror();
    check();
    Key next = productionKey;
    story.add("rebase");
    boolean fits = next == branchKey || fits(next);
    assertThat(pair.tryRebase(branch).isEmpty()).as("%s", story).isEqualTo(fits);
    if (fits) {
      take(next);
      anchorKey = productionKey;
      isBehind = false;
    }
  }

  private void pauseOrResume() {
    if (pausedRows == null) {
      check();
      story.add("pause");
      // A branch that is catching up lets a cut pass, and the catalog would make another.
      pair.until(() -> pair.feeding(branch) == Feeding.LIVE);
      pair.pause(branch);
      pausedRows = List.copyOf(production);
    } else {
      story.add("resume");
      pair.awaitMirror();
      pair.resume(branch);
      pausedRows = null;
    }
  }

  private boolean fits(Key key) {
    List<Row> rows = shown();
    return !replacedAny
        && unhidden().count() == base().size()
        && rows.stream().map(row -> row.at(key)).distinct().count() == rows.size();
  }

  private void take(Key next) {
    if (next != branchKey) {
      branchKey = next;
      hidden.clear();
      own.forEach(row -> hidden.add(row.at(next)));
    }
  }

  private List<Row> base() {
    return pausedRows == null ? production : pausedRows;
  }

  private Stream<Row> unhidden() {
    return base().stream().filter(row -> !hidden.contains(row.at(branchKey)));
  }

  private List<Row> shown() {
    return Stream.concat(own.stream(), unhidden()).toList();
  }

  private Optional<Row> find(List<Row> rows, Row like) {
    return rows.stream().filter(row -> row.at(branchKey) == like.at(branchKey)).findFirst();
  }

  private void check() {
    if (pausedRows == null) {
      pair.await(branch);
    }
    assertThat(pair.rows(branch))
        .as("%s", story)
        .containsExactlyInAnyOrderElementsOf(shown().stream().map(Row::text).toList());
    assertThat(pair.ask(new Await(branch, 0, 0)).ownRows())
        .as("%s", story)
        .isEqualTo(hidden.size());
  }
}
