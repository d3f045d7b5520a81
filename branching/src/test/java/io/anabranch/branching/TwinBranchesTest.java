package io.anabranch.branching;

import static io.anabranch.branching.ShardPair.PRODUCTION;
import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.base.SqlException;
import io.anabranch.model.change.SchemaChange;
import io.anabranch.model.schema.Column;
import io.anabranch.model.schema.Hidden;
import io.anabranch.model.schema.Index;
import io.anabranch.model.schema.Table;
import io.anabranch.model.type.Type;
import io.anabranch.protocol.BranchRequests;
import io.anabranch.protocol.BranchRequests.Feeding;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.protocol.Misfit;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

/**
 * Lives one random life on branches that compute their rows and on twins that copy them. Both must
 * have the same rows, indexes, misfits, errors and P. In every third life some of the first kind
 * copy too, as after an upgrade. {@code -Dseeds=N} runs more seeds.
 */
@ExtendWith(NewestVersion.class)
final class TwinBranchesTest {
  private static final int MOST_REFUSING_ROWS = 10;

  @TempDir Path folder;

  @TestFactory
  Stream<DynamicTest> computingShowsWhatCopyingDoes() {
    long first = Long.getLong("anabranch.firstSeed", 0);
    return LongStream.range(first, first + Long.getLong("seeds", 3))
        .mapToObj(seed ->
            DynamicTest.dynamicTest(
                "seed " + seed,
                () -> {
                  try (var computing = new ShardPair(folder.resolve(seed + "-computing"));
                      var copying = new ShardPair(folder.resolve(seed + "-copying"))) {
                    var life = new Life(computing, copying, seed);
                    try {
                      life.live();
                    } catch (AssertionError | RuntimeException e) {
                      throw new AssertionError("seed " + seed + "\n" + life.story, e);
                    }
                  }
                }));
  }

  private static final class Life {
    private final ShardPair computing;
    private final ShardPair copying;
    private final RandomGenerator random;
    private final boolean mixed;
    private final List<DatabaseId> branches = new ArrayList<>();
    private final Map<DatabaseId, Long> pausedAt = new HashMap<>();
    private final StringBuilder story = new StringBuilder();
    private int names;

    Life(ShardPair computing, ShardPair copying, long seed) {
      this.computing = computing;
      this.copying = copying;
      random = new SplittableRandom(seed);
      mixed = seed % 3 == 2;
    }

    void live() {
      if (random.nextInt(4) > 0) {
        each("defer builds", ShardPair::deferBuilds);
      }
      ddl(
          PRODUCTION,
          "CREATE TABLE t (s int, k int, a int NOT NULL, b varchar(3), c smallint, PRIMARY KEY (s, k)); CREATE INDEX ON t (a)");
      write(PRODUCTION, 25, false);
      branches.add(branch());
      branches.add(branch());
      for (int step = 0; step < 70; step++) {
        DatabaseId branch = any(branches);
        switch (random.nextInt(24)) {
          case 0, 1, 2, 3, 4, 5, 6 -> ddl(branch, branchEdit(branch));
          case 7 -> {
            String sql = branchEdit(branch);
            branches.forEach(twin -> ddl(twin, sql));
          }
          case 8, 9, 10 -> ddl(PRODUCTION, productionEdit());
          case 11 -> mergeAnother();
          case 12 -> mergeAndRevert();
          case 13 -> write(branch, 2, true);
          case 14 -> replaceBranch();
          case 15 -> pauseOrResume(branch);
          case 16 -> rebase(branch);
          case 17 -> fault();
          case 18, 19 -> write(PRODUCTION, 30, false);
          case 20 -> write(PRODUCTION, 6, true);
          default -> compare();
        }
        write(PRODUCTION, 2, random.nextInt(6) == 0);
      }
      compare();
    }

    private DatabaseId branch() {
      DatabaseId id = both("branch", ShardPair::branch);
      copying.copies(id, true);
      computing.copies(id, mixed && random.nextInt(3) == 0);
      return id;
    }

    private String branchEdit(DatabaseId id) {
      Table table = computing.table(id);
      Column column = any(table.columns().stream().skip(1).toList());
      String fresh = "n" + ++names;
      List<String> edits =
          new ArrayList<>(
              List.of(
                  "CREATE INDEX ON t (@)",
                  "CREATE UNIQUE INDEX ON t (s, k, @)",
                  "CREATE UNIQUE INDEX ON t (s, @) WHERE k >= 26",
                  "CREATE UNIQUE INDEX ON t (s, @) WHERE k < 4",
                  "ALTER TABLE t ALTER @ SET NOT NULL",
                  "ALTER TABLE t ADD # bigint GENERATED ALWAYS AS (k / 2) STORED",
                  "ALTER TABLE t ADD # text GENERATED ALWAYS AS (md5(k::text)) STORED"));
      if (column.type().isText()) {
        edits.addAll(
            List.of(
                "ALTER TABLE t ALTER @ TYPE int USING @::int",
                "ALTER TABLE t ALTER @ TYPE text USING upper(@)",
                "ALTER TABLE t ALTER @ TYPE varchar(2)",
                "ALTER TABLE t ADD # int GENERATED ALWAYS AS (length(@)) STORED",
                "CREATE INDEX ON t (lower(@))",
                "ALTER TABLE t ADD CHECK (@ <> 'z')"));
      } else if (!column.name().equals("k")) {
        edits.addAll(
            List.of(
                "ALTER TABLE t ALTER @ TYPE numeric(14, 2) USING @ / 100.0",
                "ALTER TABLE t ALTER @ TYPE numeric(14, 2) USING @ * 0.01",
                "ALTER TABLE t ALTER @ TYPE numeric",
                "ALTER TABLE t ALTER @ TYPE smallint",
                "ALTER TABLE t ALTER @ TYPE bigint",
                "ALTER TABLE t ALTER @ TYPE text",
                "ALTER TABLE t ADD # int GENERATED ALWAYS AS (@ * 100) STORED",
                "ALTER TABLE t ADD # bigint GENERATED ALWAYS AS (@ / 5) STORED",
                "CREATE INDEX ON t (k, (@ * 3))",
                "CREATE INDEX ON t (k) WHERE @ > 2",
                "ALTER TABLE t ADD CHECK (@ * 2 <> 16)",
                "ALTER TABLE t DROP @"));
      }
      table.indexes().stream().limit(2).forEach(index -> edits.add("DROP INDEX " + index.name()));
      return any(edits).replace("@", column.name()).replace("#", fresh);
    }

    /** The writes need not mind what these ask of a row. */
    private String productionEdit() {
      Table table = Hidden.strip(computing.schema(PRODUCTION)).table("t");
      Column column = any(table.columns().stream().skip(1).toList());
      Type type = column.type();
      String wider = type.isText() ? "text" : type.equals(Type.SMALLINT) ? "int" : "bigint";
      String copy = "ADD # bigint GENERATED ALWAYS AS (k / 2) STORED";
      List<String> edits =
          new ArrayList<>(
              List.of(
                  "ALTER TABLE t " + copy,
                  "CREATE INDEX ON t (@)",
                  "ALTER TABLE t ADD # smallint NOT NULL DEFAULT 3"));
      if (type.kind() != Type.Kind.NUMERIC
          && (!column.name().equals("k") || random.nextInt(4) == 0)) {
        edits.add("ALTER TABLE t ALTER @ TYPE " + wider);
        edits.add("ALTER TABLE t ALTER @ TYPE " + wider + ", " + copy);
        edits.add("ALTER TABLE t ALTER @ TYPE " + wider + ", " + copy);
      }
      if (!column.name().equals("k")) {
        edits.add("CREATE UNIQUE INDEX ON t (s, k, @)");
        edits.add("ALTER TABLE t ALTER @ DROP NOT NULL, " + copy);
        edits.add(any(List.of("ALTER TABLE t DROP @", "ALTER TABLE t DROP @, " + copy)));
        if (type.isInteger() && column.generated() == null) {
          edits.add("ALTER TABLE t ALTER @ TYPE numeric");
        }
      }
      table.indexes().stream()
          .limit(2)
          .forEach(index -> edits.add("DROP INDEX " + index.name() + "; ALTER TABLE t " + copy));
      return any(edits).replace("@", column.name()).replace("#", "p" + ++names);
    }

    /** Returns whether the statements took effect. */
    private boolean ddl(DatabaseId id, String sql) {
      catchUp();
      return both(id + ": " + sql, pair -> refusal(() -> pair.ddl(id, sql))).isEmpty();
    }

    /** Which rows a full list names is not promised. */
    private static List<String> refusal(Supplier<List<Misfit>> change) {
      try {
        List<Misfit> rows = change.get();
        return rows.size() == MOST_REFUSING_ROWS
            ? List.of("many rows")
            : rows.stream().map(Misfit::toString).sorted().toList();
      } catch (SqlException e) {
        return List.of(e.state() + e.getMessage());
      }
    }

    private void write(DatabaseId id, int count, boolean odd) {
      if (!id.equals(PRODUCTION)) {
        catchUp();
      }
      Table table = computing.table(id);
      for (int i = 0; i < count; i++) {
        long key = random.nextInt(30);
        String row =
            table.columns().stream()
                .map(column -> value(column, key, odd && random.nextInt(3) == 0))
                .collect(Collectors.joining(","));
        if (random.nextInt(8) == 0) {
          each(id + ": delete " + row, pair -> pair.delete(id, row));
        } else {
          each(id + ": put " + row, pair -> pair.put(id, row));
        }
      }
    }

    /** An odd value is likely to fail a branch's conversion or constraint. */
    private String value(Column column, long key, boolean odd) {
      if (column.name().equals("k")) {
        return String.valueOf(key);
      }
      if (column.name().equals("s") || column.generated() != null) {
        return String.valueOf(key / 2);
      }
      Type type = column.type();
      if (!odd) {
        return String.valueOf(random.nextInt(7));
      }
      if (!column.notNull() && random.nextInt(4) == 0) {
        return "null";
      }
      if (type.isText()) {
        return any(List.of("z", "y".repeat(type.length() < 0 ? 200 : type.length())));
      }
      long most = type.isInteger() ? Long.MAX_VALUE >> (Long.SIZE - Byte.SIZE * type.size()) : 0;
      return any(List.of("8", type.isInteger() ? String.valueOf(most) : "1.50"));
    }

    private void replaceBranch() {
      if (branches.size() == 3) {
        drop(branches.getFirst());
      }
      branches.add(branch());
    }

    private void drop(DatabaseId branch) {
      branches.remove(branch);
      pausedAt.remove(branch);
      each("drop " + branch, pair -> pair.drop(branch));
    }

    private void pauseOrResume(DatabaseId branch) {
      catchUp();
      if (pausedAt.remove(branch) != null) {
        each("resume " + branch, pair -> pair.resume(branch));
      } else {
        each("pause " + branch, pair -> pair.pause(branch));
        pausedAt.put(branch, computing.position(PRODUCTION));
      }
    }

    private void rebase(DatabaseId branch) {
      catchUp();
      if (!pausedAt.containsKey(branch) && both("conflicts", pair -> !pair.conflicts(branch))) {
        both("rebase " + branch, pair -> refusal(() -> pair.tryRebase(branch)));
      }
    }

    private void mergeAnother() {
      DatabaseId other = branch();
      if (ddl(other, productionEdit())) {
        each("merge " + other, pair -> pair.mergeWithoutRebase(other));
        write(PRODUCTION, 3, false);
        each("await " + other, pair -> pair.await(other));
        both("rows of " + other, pair -> pair.rows(other));
        each("rebase " + other, pair -> pair.rebase(other));
        assertThat(computing.rows(other)).isEqualTo(computing.rows(PRODUCTION));
      }
      drop(other);
    }

    private void mergeAndRevert() {
      String sql = productionEdit();
      catchUp();
      Map<ShardPair, SchemaChange> reverts = new HashMap<>();
      Function<ShardPair, List<Misfit>> merge =
          pair -> {
            reverts.put(pair, pair.mergeKept(sql));
            return List.of();
          };
      // Only a gateway knows what to write to a hidden column.
      if (!sql.contains("DROP")
          && both("merge " + sql, pair -> refusal(() -> merge.apply(pair))).isEmpty()) {
        DatabaseId branch = any(branches);
        ddl(branch, branchEdit(branch));
        if (random.nextBoolean()) {
          replaceBranch();
        }
        compare();
        each("revert", pair -> pair.alterProduction(reverts.get(pair)));
        compare();
      }
    }

    private void fault() {
      catchUp();
      if (random.nextInt(3) == 0) {
        story.append("reseed\n");
        computing.outrunMirror(() -> copying.outrunMirror(() -> write(PRODUCTION, 3, true)));
        catchUp();
      } else {
        each("restart", ShardPair::restartBranches);
      }
    }

    private void catchUp() {
      for (ShardPair pair : List.of(computing, copying)) {
        if (!branches.isEmpty()) {
          pair.awaitMirror();
        }
      }
      for (DatabaseId branch : List.copyOf(branches)) {
        if (pausedAt.containsKey(branch)) {
          continue;
        }
        computing.until(() -> computing.feeding(branch) != Feeding.CATCHING_UP);
        copying.until(() -> copying.feeding(branch) != Feeding.CATCHING_UP);
        assertThat(computing.feeding(branch)).isEqualTo(copying.feeding(branch));
        if (computing.feeding(branch) == Feeding.LIVE) {
          computing.await(branch);
          copying.await(branch);
        }
      }
    }

    private void compare() {
      catchUp();
      for (DatabaseId branch : branches) {
        long position = both("P of " + branch, pair -> pair.position(branch));
        if (computing.feeding(branch) != Feeding.NEEDS_REBASE) {
          assertThat(position)
              .isEqualTo(pausedAt.getOrDefault(branch, computing.position(PRODUCTION)));
        }
        both("rows of " + branch, pair -> pair.rows(branch));
        both("warning of " + branch, pair -> pair.warns(branch));
        both(
            "misfits of " + branch,
            pair ->
                pair.ask(new BranchRequests.ListMisfits(branch, 100)).first().stream()
                    .map(Misfit::toString)
                    .sorted()
                    .toList());
        each("build " + branch, pair -> pair.awaitBuilt(branch));
        each("verify " + branch, pair -> assertThat(pair.verify(branch).differences()).isEmpty());
        for (Index index : computing.table(branch).indexes()) {
          both(index.name() + " of " + branch, pair -> pair.rowsByIndex(branch, index.name()));
        }
      }
    }

    private <T> T both(String what, Function<ShardPair, T> action) {
      story.append(what).append('\n');
      T expected = action.apply(copying);
      assertThat(action.apply(computing)).isEqualTo(expected);
      return expected;
    }

    private void each(String what, Consumer<ShardPair> action) {
      story.append(what).append('\n');
      List.of(copying, computing).forEach(action);
    }

    private <T> T any(List<T> choices) {
      return choices.get(random.nextInt(choices.size()));
    }
  }
}
