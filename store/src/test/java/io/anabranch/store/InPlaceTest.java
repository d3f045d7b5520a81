package io.anabranch.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.base.Bytes;
import io.anabranch.base.Failpoints;
import io.anabranch.base.Folders;
import io.anabranch.model.change.RowMapping;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Exprs;
import io.anabranch.model.row.EntryEncoder;
import io.anabranch.model.row.KeyRange;
import io.anabranch.model.row.RowCodec;
import io.anabranch.model.schema.ColumnId;
import io.anabranch.model.schema.Index;
import io.anabranch.model.schema.Layout;
import io.anabranch.model.type.Type;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.io.TempDir;

/** A root is given other layouts while it is written, frozen, built from, copied and crashed. */
class InPlaceTest {
  private static final TreeId ROOT = new TreeId(0);
  private static final ColumnId KEY = new ColumnId(0);

  @TempDir Path folder;

  /** {@code -Dseeds=N} runs more seeds. */
  @TestFactory
  Stream<DynamicTest> everyReaderSeesThePresentLayout() {
    return LongStream.range(0, Long.getLong("seeds", 2))
        .mapToObj(seed ->
            DynamicTest.dynamicTest(
                "seed " + seed,
                () -> {
                  Path own = folder.resolve("seed-" + seed);
                  try (Replica replica = new Replica(own.resolve("store"))) {
                    Table table = new Table(replica, new SplittableRandom(seed));
                    table.changeAtRandom();
                    table.checkCopy(own);
                  }
                }));
  }

  @Test
  void droppedValuesLeaveTheDiskOnceNothingKeepsThem() throws IOException {
    try (Replica replica = new Replica(folder)) {
      Table table = new Table(replica, new SplittableRandom(1));
      table.write(400);
      ColumnId secret = table.shown.get(1);
      table.freeze();
      table.write(50);
      List<String> values =
          table.rows.values().stream()
              .map(row -> (String) row.get(secret))
              .filter(value -> value != null && value.length() > 30)
              .toList();
      Replica.until(replica.store::settled);
      replica.store.flush();
      assertThat(onDisk(values)).hasSizeGreaterThan(values.size() / 2);

      table.drop(secret);
      table.add();
      table.write(50);
      Replica.until(replica.store::settled);
      table.check();

      table.thaw();
      replica.crash();
      replica.ask(Store::forest);
      Replica.until(replica.store::settled);
      table.check();
      assertThat(onDisk(values)).isEmpty();
    }
  }

  @Test
  void aPurgeKeepsWhatIsWrittenOrAddedAfterItHasReadTheRows() {
    try (Replica replica = new Replica(folder)) {
      Table table = new Table(replica, new SplittableRandom(3));
      table.write(600);
      var overtaken = new AtomicInteger();
      Failpoints.listen(point -> {
        if (point.equals("store.purge-drafted") && overtaken.incrementAndGet() <= 4) {
          if (overtaken.get() == 3) {
            table.add();
          }
          table.write(800);
        }
      });
      table.drop(table.shown.get(1));
      Replica.until(() -> overtaken.get() > 4 && replica.store.settled());
      table.check();
      // A build compares the stored rows with their tally.
      replica.await(List.of(table.copy(null, table.shown)));
    } finally {
      Failpoints.listen(null);
    }
  }

  @Test
  void replicasThatPurgedAtDifferentTimesHaveTheSameDigests() {
    try (Replica early = new Replica(folder.resolve("early"));
        Replica late = new Replica(folder.resolve("late"))) {
      List<List<Long>> digests = new ArrayList<>();
      for (Replica replica : List.of(early, late)) {
        Table table = new Table(replica, new SplittableRandom(2));
        table.write(300);
        table.add();
        table.write(100);
        table.drop(table.shown.get(1));
        if (replica == early) {
          Replica.until(replica.store::settled);
        }
        table.add();
        table.write(100);
        long root = replica.ask(store -> store.tree(ROOT, null).digest());
        TreeId copy = table.copy(null, table.shown);
        replica.await(List.of(copy));
        digests.add(List.of(root, replica.ask(store -> store.tree(copy, null).digest())));
      }
      assertThat(digests.getFirst()).isEqualTo(digests.getLast());
    }
  }

  /** Random text is not compressed, so a value that is in a file can be found there. */
  private List<String> onDisk(List<String> values) throws IOException {
    StringBuilder files = new StringBuilder();
    for (Path file : Folders.list(folder)) {
      if (file.toString().contains(".sst")) {
        files.append(Files.readString(file, StandardCharsets.ISO_8859_1));
      }
    }
    return values.stream().filter(value -> files.indexOf(value.substring(4, 24)) >= 0).toList();
  }

  /** Changes a store's root, and keeps by column what it should hold. */
  private static final class Table {
    private record Past(List<ColumnId> shown, TreeMap<Bytes, Map<ColumnId, Object>> rows) {}

    private final Replica replica;
    private final RandomGenerator random;
    private final List<ColumnId> shown = new ArrayList<>();
    private final TreeMap<Bytes, Map<ColumnId, Object>> rows = new TreeMap<>();
    private final Map<TreeId, TreeDef> trees = new LinkedHashMap<>();
    private final Map<FreezeId, Past> freezes = new LinkedHashMap<>();
    private long lastId = 3;

    Table(Replica replica, RandomGenerator random) {
      this.replica = replica;
      this.random = random;
      LongStream.rangeClosed(0, lastId).mapToObj(ColumnId::new).forEach(shown::add);
      define(Map.of());
    }

    void changeAtRandom() {
      write(600);
      for (int step = 0; step < 120; step++) {
        List<ColumnId> others = shown.stream().filter(column -> !column.equals(KEY)).toList();
        switch (random.nextInt(24)) {
          case 0, 1, 2 -> add();
          case 3, 4 -> any(others, this::drop);
          case 5 -> any(others, this::move);
          case 8 -> freeze();
          case 9, 10 -> thaw();
          case 11 -> copy(null, shown);
          case 12 -> any(freezes.keySet(), at -> copy(at, freezes.get(at).shown()));
          case 13, 14 -> any(shown, this::index);
          case 15 -> replica.crash();
          case 16 -> replica.store.flush();
          case 17 -> Replica.until(replica.store::settled);
          case 18, 19 -> check();
          default -> write(40);
        }
        write(3);
      }
      replica.await(trees.keySet());
      check();
    }

    void write(int count) {
      RowCodec codec = new RowCodec(layout(shown));
      List<Consumer<Batch>> writes = new ArrayList<>();
      for (int i = 0; i < count; i++) {
        Map<ColumnId, Object> row = new HashMap<>();
        shown.forEach(column -> row.put(column, value()));
        row.put(KEY, random.nextLong(800));
        Bytes key = codec.key(encode(shown, row));
        Map<ColumnId, Object> old = random.nextInt(5) == 0 ? rows.remove(key) : rows.put(key, row);
        Bytes before = old == null ? null : encode(shown, old);
        Bytes after = rows.containsKey(key) ? encode(shown, row) : null;
        writes.add(batch -> {
          assertThat(batch.get(ROOT, key)).isEqualTo(before);
          batch.write(ROOT, key, before, after);
        });
      }
      replica.apply(batch -> writes.forEach(write -> write.accept(batch)));
    }

    /** Few values are usual, so that a written one often equals the one that old rows have. */
    private String value() {
      byte[] noise = new byte[random.nextInt(10) == 0 ? 100 : 16];
      random.nextBytes(noise);
      return switch (random.nextInt(4)) {
        case 0 -> null;
        case 1 -> "usual";
        default -> HexFormat.of().formatHex(noise);
      };
    }

    void add() {
      ColumnId column = new ColumnId(++lastId);
      String value = value();
      shown.add(random.nextInt(4) == 0 ? random.nextInt(shown.size()) : shown.size(), column);
      rows.values().forEach(row -> row.put(column, value));
      define(Map.of(column, Exprs.constant(Type.TEXT, value)));
    }

    void drop(ColumnId column) {
      shown.remove(column);
      trees.values().removeIf(tree -> readsLive(tree, column));
      define(Map.of());
    }

    private static boolean readsLive(TreeDef tree, ColumnId column) {
      return switch (tree) {
        case TreeDef.Rows copy ->
            copy.at() == null && copy.mapping().to().findField(column).isPresent();
        case TreeDef.Entries index -> index.parts().getFirst().value().equals(reference(column));
        case TreeDef.Root _, TreeDef.Rule _ -> false;
      };
    }

    private void move(ColumnId column) {
      shown.remove(column);
      shown.add(random.nextInt(shown.size() + 1), column);
      define(Map.of());
    }

    void freeze() {
      TreeMap<Bytes, Map<ColumnId, Object>> copy = new TreeMap<>();
      rows.forEach((key, row) -> copy.put(key, new HashMap<>(row)));
      freezes.put(new FreezeId(++lastId), new Past(List.copyOf(shown), copy));
      reshape();
    }

    void thaw() {
      any(
          freezes.keySet(),
          at -> {
            freezes.remove(at);
            trees.values().removeIf(tree -> tree instanceof TreeDef.Rows r && at.equals(r.at()));
            reshape();
          });
    }

    TreeId copy(FreezeId at, List<ColumnId> columns) {
      return derive(new TreeDef.Rows(ROOT, at, RowMapping.identity(layout(columns))));
    }

    private void index(ColumnId column) {
      var part = new Index.Part(reference(column), false, false);
      derive(new TreeDef.Entries(ROOT, null, List.of(part), null, false));
    }

    private TreeId derive(TreeDef definition) {
      TreeId id = new TreeId(++lastId);
      trees.put(id, definition);
      reshape();
      return id;
    }

    private void define(Map<ColumnId, Expr.Constant> added) {
      trees.replaceAll((_, tree) ->
          tree instanceof TreeDef.Rows copy && copy.at() == null
              ? new TreeDef.Rows(
                  ROOT,
                  null,
                  new RowMapping(layout(shown), copy.mapping().to(), copy.mapping().values()))
              : tree);
      trees.put(ROOT, new TreeDef.Root(layout(shown), added));
      reshape();
    }

    private void reshape() {
      Map<FreezeId, Set<TreeId>> held = new HashMap<>();
      freezes.keySet().forEach(at -> held.put(at, Set.of(ROOT)));
      Forest forest = new Forest(new LinkedHashMap<>(trees), held);
      replica.apply(batch -> batch.reshape(forest));
    }

    void check() {
      try (Snapshot snapshot = replica.ask(Store::snapshot)) {
        trees.forEach((id, tree) -> {
          if (snapshot.isComplete(id)) {
            expected(tree).check(snapshot.tree(id, null), id + " " + tree);
          }
        });
        freezes.forEach((at, past) ->
            content(past.shown(), past.rows()).check(snapshot.tree(ROOT, at), at.toString()));
      }
    }

    /** Takes the root into another store as a seed does. */
    void checkCopy(Path scratch) {
      replica.store.export(scratch.resolve("export"), List.of());
      try (Replica mirror = new Replica(scratch.resolve("mirror"))) {
        try (Store.Donor donor = mirror.store.openDonor(scratch.resolve("export"))) {
          donor.stage(Map.of(ROOT, ROOT));
        }
        mirror.reshape(Map.of(ROOT, trees.get(ROOT)));
        Replica.until(mirror.store::settled);
        try (Snapshot snapshot = mirror.ask(Store::snapshot)) {
          assertThat(Content.read(snapshot.tree(ROOT, null), KeyRange.ALL, false))
              .isEqualTo(List.copyOf(content(shown, rows).entries().entrySet()));
        }
      }
    }

    private Content expected(TreeDef tree) {
      if (tree instanceof TreeDef.Entries index) {
        var encoder = new EntryEncoder(layout(shown), index.parts(), null);
        Map<Bytes, Bytes> entries = new HashMap<>();
        rows.forEach(
            (key, row) -> entries.put(encoder.encode(key, encode(shown, row)).bytes(), key));
        return Content.ofRoot(entries);
      }
      return tree instanceof TreeDef.Rows copy
          ? content(
              copy.mapping().to().fields().stream().map(Layout.Field::id).toList(),
              copy.at() == null ? rows : freezes.get(copy.at()).rows())
          : content(shown, rows);
    }

    private static Content content(List<ColumnId> columns, Map<Bytes, Map<ColumnId, Object>> rows) {
      Map<Bytes, Bytes> encoded = new HashMap<>();
      rows.forEach((key, row) -> encoded.put(key, encode(columns, row)));
      return Content.ofRoot(encoded);
    }

    private <T> void any(Collection<T> choices, Consumer<T> action) {
      if (!choices.isEmpty()) {
        action.accept(List.copyOf(choices).get(random.nextInt(choices.size())));
      }
    }

    private static Bytes encode(List<ColumnId> columns, Map<ColumnId, Object> row) {
      return new RowCodec(layout(columns)).encode(columns.stream().map(row::get).toList());
    }

    private static Layout layout(List<ColumnId> columns) {
      return new Layout(
          columns.stream().map(id -> new Layout.Field(id, reference(id).type())).toList(),
          List.of(KEY));
    }

    private static Expr reference(ColumnId column) {
      return new Expr.ColumnRef(column.equals(KEY) ? Type.BIGINT : Type.TEXT, column);
    }
  }
}
