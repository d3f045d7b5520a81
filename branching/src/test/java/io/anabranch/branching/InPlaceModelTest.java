package io.anabranch.branching;

import static io.anabranch.branching.ShardPair.PRODUCTION;
import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.base.SqlException;
import io.anabranch.model.schema.Column;
import io.anabranch.model.schema.Index;
import io.anabranch.model.schema.Table;
import io.anabranch.model.type.Type;
import io.anabranch.protocol.BranchRequests.Feeding;
import io.anabranch.protocol.DatabaseId;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.io.TempDir;

/**
 * Lives one random life on shards that alter tables in place and on shards that copy them.
 * Production and every branch must show the same on both. {@code -Dseeds=N} runs more seeds.
 */
final class InPlaceModelTest {
  @TempDir Path folder;

  @TestFactory
  Stream<DynamicTest> alteringInPlaceShowsWhatCopyingDoes() {
    long first = Long.getLong("anabranch.firstSeed", 0);
    return LongStream.range(first, first + Long.getLong("seeds", 2))
        .mapToObj(seed ->
            DynamicTest.dynamicTest(
                "seed " + seed,
                () -> {
                  try (var inPlace = new ShardPair(folder.resolve(seed + "-in-place"));
                      var copying = ShardPair.copying(folder.resolve(seed + "-copying"))) {
                    new Life(inPlace, copying, new SplittableRandom(seed)).live(seed % 8 == 0);
                  }
                }));
  }

  private static final class Life {
    private final ShardPair inPlace;
    private final ShardPair copying;
    private final RandomGenerator random;
    private final List<DatabaseId> branches = new ArrayList<>();
    private final List<DatabaseId> paused = new ArrayList<>();
    private final StringBuilder story = new StringBuilder();
    private int names;

    Life(ShardPair inPlace, ShardPair copying, RandomGenerator random) {
      this.inPlace = inPlace;
      this.copying = copying;
      this.random = random;
    }

    void live(boolean reseeds) {
      if (random.nextBoolean()) {
        each("defer builds", ShardPair::deferBuilds);
      }
      ddl(
          PRODUCTION,
          "CREATE TABLE t (k int PRIMARY KEY, a int NOT NULL, b varchar(3), c smallint); CREATE INDEX ON t (a)");
      write(PRODUCTION, 70);
      branches.add(both("branch", ShardPair::branch));
      for (int step = 0; step < 70; step++) {
        DatabaseId branch = any(branches);
        switch (random.nextInt(20)) {
          case 0, 1, 2, 3, 4, 5 -> ddl(PRODUCTION, edit(PRODUCTION));
          case 6, 7, 8 -> ddl(branch, edit(branch));
          case 9 -> write(branch, 2);
          case 10, 11 -> replaceBranch();
          case 12 -> pauseOrResume(branch);
          case 13, 14 -> mergeAnother();
          case 16, 17 -> compare();
          default -> write(PRODUCTION, 10);
        }
        write(PRODUCTION, 2);
        if (reseeds && step == 50) {
          reseed();
        }
      }
      compare();
    }

    private String edit(DatabaseId id) {
      Table table = inPlace.table(id);
      Column column = any(table.columns());
      String name = column.name();
      boolean text = column.type().isText();
      String fresh = "n" + ++names;
      return switch (random.nextInt(16)) {
        case 0 -> "ALTER TABLE t ADD " + fresh + any(List.of(" int", " varchar(3)"));
        case 1 -> "ALTER TABLE t ADD " + fresh + " smallint NOT NULL DEFAULT 3";
        case 2 ->
            "ALTER TABLE t ADD %1$s int DEFAULT 1 + 1, ADD %1$sb int DEFAULT 2; CREATE INDEX ON t (%1$s); CREATE INDEX ON t (%1$sb)"
                .formatted(fresh);
        case 3, 4 ->
            name.equals("k") ? "ALTER TABLE t ALTER k TYPE bigint" : "ALTER TABLE t DROP " + name;
        case 5, 6, 7, 8 -> "ALTER TABLE t ALTER " + name + " TYPE " + wider(column.type());
        case 9 -> "CREATE INDEX ON t (" + name + ")";
        case 10 ->
            any(text
                    ? List.of("CREATE INDEX ON t (upper(@))", "CREATE INDEX ON t (k) WHERE @ = 'x'")
                    : List.of("CREATE INDEX ON t ((@ / 2))", "CREATE INDEX ON t (k) WHERE @ > 2"))
                .replace("@", name);
        case 11 ->
            name.equals("k")
                ? "CREATE INDEX ON t (k DESC)"
                : "CREATE UNIQUE INDEX ON t (k, " + name + ")";
        case 12 ->
            "ALTER TABLE t ADD CHECK (%s <> %s)"
                .formatted(name, text ? "'no'" : id.equals(PRODUCTION) ? "-1" : "5");
        case 13 ->
            table.indexes().isEmpty()
                ? "CREATE INDEX ON t (k)"
                : "DROP INDEX " + any(table.indexes()).name();
        case 14 -> "ALTER TABLE t ADD g" + fresh + " bigint GENERATED ALWAYS AS (k / 2) STORED";
        default ->
            "ALTER TABLE t ALTER %s %s NOT NULL".formatted(name, any(List.of("SET", "DROP")));
      };
    }

    private static String wider(Type type) {
      if (type.isText()) {
        return type.length() == 3 ? "varchar(8)" : "text";
      }
      return type.equals(Type.SMALLINT) ? "int" : "bigint";
    }

    /** Returns whether the statements took effect. */
    private boolean ddl(DatabaseId id, String sql) {
      catchUp();
      return both(
          id + ": " + sql,
          pair -> {
            try {
              return pair.ddl(id, sql).isEmpty();
            } catch (SqlException _) {
              return false;
            }
          });
    }

    private void write(DatabaseId id, int count) {
      if (!id.equals(PRODUCTION)) {
        catchUp();
      }
      Table table = inPlace.table(id);
      for (int i = 0; i < count; i++) {
        boolean wide = table.column("k").type().equals(Type.BIGINT) && random.nextInt(8) == 0;
        long key = random.nextInt(90) + (wide ? 5_000_000_000L : 0);
        String row =
            table.columns().stream()
                .map(column -> value(column, key))
                .collect(Collectors.joining(","));
        if (random.nextInt(6) == 0) {
          each(id + ": delete " + row, pair -> pair.delete(id, row));
        } else {
          each(id + ": put " + row, pair -> pair.put(id, row));
        }
      }
    }

    /** Some values are the largest that the type holds, and so do not fit an older branch. */
    private String value(Column column, long key) {
      if (column.name().equals("k") || column.generated() != null) {
        return String.valueOf(column.generated() == null ? key : key / 2);
      }
      Type type = column.type();
      boolean large = random.nextInt(6) == 0;
      if (!column.notNull() && random.nextInt(8) == 0) {
        return "null";
      }
      if (type.isText()) {
        return large ? "y".repeat(type.length() < 0 ? 200 : type.length()) : any(List.of("x", "z"));
      }
      return String.valueOf(
          large ? Long.MAX_VALUE >> (Long.SIZE - Byte.SIZE * type.size()) : random.nextInt(7));
    }

    private void replaceBranch() {
      if (branches.size() == 3) {
        DatabaseId oldest = branches.removeFirst();
        paused.remove(oldest);
        each("drop " + oldest, pair -> pair.drop(oldest));
      }
      branches.add(both("branch", ShardPair::branch));
    }

    private void pauseOrResume(DatabaseId branch) {
      catchUp();
      if (paused.remove(branch)) {
        each("resume " + branch, pair -> pair.resume(branch));
      } else {
        paused.add(branch);
        each("pause " + branch, pair -> pair.pause(branch));
      }
    }

    private void mergeAnother() {
      DatabaseId other = both("branch", ShardPair::branch);
      String sql = edit(other);
      // Production would have to refuse the later rows that break a branch's checks.
      if (!sql.contains("CHECK") && ddl(other, sql)) {
        each("merge " + other, pair -> pair.merge(other));
        write(PRODUCTION, 3);
        inPlace.await(other);
        assertThat(inPlace.rows(other)).as(story::toString).isEqualTo(inPlace.rows(PRODUCTION));
      }
      each("drop " + other, pair -> pair.drop(other));
    }

    private void reseed() {
      catchUp();
      story.append("reseed\n");
      inPlace.outrunMirror(() -> write(PRODUCTION, 3));
      catchUp();
    }

    private void catchUp() {
      for (ShardPair pair : List.of(inPlace, copying)) {
        if (!branches.isEmpty()) {
          pair.awaitMirror();
        }
        branches.stream().filter(branch -> !paused.contains(branch)).forEach(pair::await);
      }
    }

    private void compare() {
      catchUp();
      both("rows of production", pair -> pair.rows(PRODUCTION));
      compareIndexes(PRODUCTION);
      for (DatabaseId branch : branches) {
        assertThat(inPlace.feeding(branch))
            .as(story::toString)
            .isEqualTo(paused.contains(branch) ? Feeding.PAUSED : Feeding.LIVE);
        both("rows of " + branch, pair -> pair.rows(branch));
        both(
            "misfits of " + branch,
            pair -> pair.misfits(branch).stream().map(line -> line.split(" ", 2)[0]).toList());
        each(
            "verify " + branch,
            pair -> assertThat(pair.verify(branch).differences()).as(story::toString).isEmpty());
        compareIndexes(branch);
      }
    }

    private void compareIndexes(DatabaseId id) {
      for (Index index : inPlace.table(id).indexes()) {
        both(index.name() + " of " + id, pair -> pair.rowsByIndex(id, index.name()));
      }
    }

    private <T> T both(String what, Function<ShardPair, T> action) {
      story.append(what).append('\n');
      T expected = action.apply(copying);
      assertThat(action.apply(inPlace)).as(story::toString).isEqualTo(expected);
      return expected;
    }

    private void each(String what, Consumer<ShardPair> action) {
      story.append(what).append('\n');
      List.of(copying, inPlace).forEach(action);
    }

    private <T> T any(List<T> choices) {
      return choices.get(random.nextInt(choices.size()));
    }
  }
}
