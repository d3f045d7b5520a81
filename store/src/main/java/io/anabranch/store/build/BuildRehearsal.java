package io.anabranch.store.build;

import io.anabranch.base.Bytes;
import io.anabranch.base.Folders;
import io.anabranch.base.Futures;
import io.anabranch.base.budget.Priority;
import io.anabranch.model.change.RowMapping;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Exprs;
import io.anabranch.model.expr.Typing;
import io.anabranch.model.row.KeyRange;
import io.anabranch.model.row.RowCodec;
import io.anabranch.model.schema.ColumnId;
import io.anabranch.model.schema.Index;
import io.anabranch.model.schema.Layout;
import io.anabranch.model.type.Type;
import io.anabranch.store.Batch;
import io.anabranch.store.Forest;
import io.anabranch.store.TreeDef;
import io.anabranch.store.TreeId;
import io.anabranch.store.rocks.Rocks;
import io.anabranch.store.rocks.Space;
import io.anabranch.store.rocks.Tuning;
import io.anabranch.store.rocks.View;
import io.anabranch.store.rocks.Writes;
import io.anabranch.store.tree.Build;
import io.anabranch.store.tree.Effort;
import io.anabranch.store.tree.Frozen;
import io.anabranch.store.tree.Ledger;
import io.anabranch.store.tree.Tally;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Builds a made-up table a few times, so that the worker has compiled the builder before a merge
 * needs it. Left to the merge, compiling takes two processors for its first seconds, in which rows
 * cost twice as much.
 */
public final class BuildRehearsal implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(BuildRehearsal.class);
  private static final int ROWS = 100_000;

  /** The JVM drops a method from its compiler's queue unless that method keeps running. */
  private static final int ROUNDS = 16;

  private static final int ROWS_PER_GROUP = 300;
  private static final int CHANGED_ONE_IN = 100;
  private static final long SLOT_ABOVE_TREES = 1000;
  private static final TreeId SOURCE = new TreeId(1);
  private static final TreeId SHADOW = new TreeId(2);
  private static final List<Type> TYPES = List.of(Type.BIGINT, Type.BIGINT, Type.BIGINT, Type.TEXT);
  private static final Layout LAYOUT = layout(TYPES);
  private static final Frozen INPUT = new Frozen(space(0), space(1), Tally.ZERO);

  private final Rocks rocks;
  private final TaskRunner runner;
  private final BuildFolder buildFolder;
  private final RowCodec codec = new RowCodec(LAYOUT);
  private final RandomGenerator random = new SplittableRandom(0);

  private boolean closed;

  /** Prepares a rehearsal in a folder, which closing deletes. Blocks. */
  public BuildRehearsal(Path folder, Tuning tuning, Workers workers, Priority priority) {
    rocks = new Rocks(folder.resolve("source"), tuning, Rocks.Use.COPY);
    buildFolder = BuildFolder.of(folder, workers);
    runner = new TaskRunner(rocks, workers, buildFolder, (long) ROWS * ROUNDS, () -> priority);
  }

  /** Runs in the background, and then closes. */
  public void start() {
    runner
        .workers()
        .scheduler()
        .spawn("rehearsal", this::run)
        .whenComplete((_, failure) -> {
          if (failure != null) {
            LOG.info("The builder's rehearsal ended early: {}", Futures.cause(failure).toString());
          }
        });
  }

  boolean run() {
    try {
      runner.workers().runChore(this::takeSteps);
      runner.workers().runChore(this::writeSource);
      var readBack = new ReadBack(change(), buildFolder, runner);
      for (int round = 0; round < ROUNDS; round++) {
        KeyRange range = new KeyRange(group(round), group(ROWS / ROWS_PER_GROUP - round));
        build(range).files().forEach(readBack::tally);
      }
      return true;
    } finally {
      runner.workers().runChore(this::close);
    }
  }

  @Override
  public synchronized void close() {
    if (!closed) {
      closed = true;
      runner.cancel();
      rocks.close();
      Folders.delete(buildFolder.folder());
    }
  }

  /**
   * Leaves overlapping files, several versions, deletions and before-images, as a table in use has.
   * The JVM compiles only the branches that it has seen, and starts again when it meets another.
   */
  private void writeSource() {
    write(INPUT.live(), 1, row -> row);
    rocks.families().flush();
    for (int step = CHANGED_ONE_IN; step < CHANGED_ONE_IN + 2; step++) {
      write(INPUT.live(), step, row -> row);
      try (View _ = runner.view()) {
        write(INPUT.live(), step, row -> random.nextBoolean() ? row : null);
        rocks.families().flush();
      }
    }
    write(INPUT.images(), CHANGED_ONE_IN, row -> Frozen.image(random.nextBoolean() ? row : null));
  }

  private void write(Space space, int step, Function<Bytes, @Nullable Bytes> stored) {
    Writes writes = new Writes(rocks);
    for (long number = 0; number < ROWS; number += step) {
      Bytes row = row(number);
      writes.set(space, codec.key(row), stored.apply(row));
      if (number % ROWS_PER_GROUP == 0) {
        writes.commit();
      }
    }
    writes.commit();
  }

  private Bytes row(long number) {
    String text = Long.toString(random.nextInt(20), 2).repeat(random.nextInt(1, 40));
    return codec.encode(
        List.of(
            number / ROWS_PER_GROUP,
            number % ROWS_PER_GROUP,
            random.nextLong() >> random.nextInt(64),
            text));
  }

  /** Takes a build through the steps that run on a shard's loop, which link much code when new. */
  private void takeSteps() {
    Ledger ledger = new Ledger(rocks, Long.MAX_VALUE, new Deaf());
    Map<TreeId, TreeDef> trees = new HashMap<>(Map.of(SOURCE, new TreeDef.Root(LAYOUT)));
    commit(ledger, batch -> batch.reshape(new Forest(trees, Map.of())));
    insert(ledger, 0);
    change().members().forEach(member -> trees.put(member.id(), member.definition()));
    commit(ledger, batch -> batch.reshape(new Forest(trees, Map.of())));
    insert(ledger, 1);
    Build placed = ledger.place(ledger.shape().builds().iterator().next());
    ledger.copy(placed, Bytes.EMPTY, () -> true);
    Build loaded = ledger.load(placed, placed.spaces(), Map.of());
    insert(ledger, 2);
    ledger.catchUp(loaded, Bytes.EMPTY, () -> true);
    ledger.complete(loaded, Effort.NONE);
  }

  private void insert(Ledger ledger, long number) {
    Bytes row = row(number);
    commit(ledger, batch -> batch.write(SOURCE, codec.key(row), null, row));
  }

  private static void commit(Ledger ledger, Consumer<Batch> change) {
    Batch batch = ledger.begin();
    change.accept(batch);
    batch.commit(ledger.header().appliedIndex() + 1);
  }

  private record Deaf() implements Ledger.Listener {
    @Override
    public void written(long bytes) {}

    @Override
    public void spilled(long bytes) {}

    @Override
    public void leftGarbage() {}

    @Override
    public void reshaped(boolean leftGarbage) {}
  }

  private Product build(KeyRange range) {
    Meter meter = new Meter(ROWS, new SimpleMeterRegistry().counter("rows"));
    return new BulkLoad(rocks, change(), buildFolder, runner, meter)
        .scan("built", range, meter.part());
  }

  private Bytes group(long number) {
    return codec.keyCodec().encode(List.of(number));
  }

  /** Adds a computed column and an index. */
  private static Build change() {
    List<Expr> values =
        Stream.concat(
                IntStream.range(0, TYPES.size()).mapToObj(BuildRehearsal::column),
                Stream.of(
                    Typing.operator("/", List.of(column(2), Exprs.constant(Type.BIGINT, 3L)))))
            .toList();
    RowMapping mapping =
        new RowMapping(LAYOUT, layout(values.stream().map(Expr::type).toList()), values);
    List<Index.Part> parts =
        Stream.of(0, 3, 2).map(number -> new Index.Part(column(number), false, false)).toList();
    return new Build(
        0,
        SOURCE,
        LAYOUT,
        INPUT,
        List.of(
            new Build.Member(SHADOW, new TreeDef.Rows(SOURCE, null, mapping)),
            new Build.Member(new TreeId(3), new TreeDef.Entries(SHADOW, null, parts, null, false))),
        space(2),
        Map.of(),
        false,
        null);
  }

  private static Space space(int number) {
    return new Space(Space.SHARED_FAMILY, SLOT_ABOVE_TREES + number);
  }

  private static Expr column(int number) {
    return new Expr.ColumnRef(TYPES.get(number), new ColumnId(number));
  }

  private static Layout layout(List<Type> types) {
    return new Layout(
        IntStream.range(0, types.size())
            .mapToObj(number -> new Layout.Field(new ColumnId(number), types.get(number)))
            .toList(),
        List.of(new ColumnId(0), new ColumnId(1)));
  }
}
