package io.anabranch.store;

import io.anabranch.base.Bytes;
import io.anabranch.base.Folders;
import io.anabranch.model.change.RowMapping;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Exprs;
import io.anabranch.model.expr.Typing;
import io.anabranch.model.row.RowCodec;
import io.anabranch.model.schema.ColumnId;
import io.anabranch.model.schema.Index;
import io.anabranch.model.schema.Layout;
import io.anabranch.model.type.Json;
import io.anabranch.model.type.Type;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Times the standard change on one store, without the layers above it, under 1,000 writes a second
 * that each sync a log first. Arguments: folder, rows, memory in MB, repeats, and a variant:
 * standard, scattered, unique, rekey, five (indexes), wide (rows of 1 KB), jsonb (of 20 KB, and 10
 * writes a second), ship or reshape.
 */
final class BuildBenchmark {
  private static final TreeId ROOT = new TreeId(1);
  private static final TreeId INDEX = new TreeId(2);
  private static final int ROWS_PER_ACCOUNT = 100;
  private static final long WRITE_INTERVAL_NANOS = 1_000_000;
  private static final List<Type> TYPES =
      List.of(
          Type.BIGINT,
          Type.INTEGER,
          Type.BIGINT,
          Type.INTEGER,
          Type.TEXT,
          Type.TEXT,
          Type.TIMESTAMP,
          Type.TEXT);
  private static final Layout DOCUMENTS = layout(List.of(Type.BIGINT, Type.INTEGER, Type.JSONB));
  private static final int LINES_PER_DOCUMENT = 200;
  private static final Layout LAYOUT = layout(TYPES);
  private static final RowCodec CODEC = new RowCodec(LAYOUT);
  private static final List<String> SERVICES =
      words("Freight Surcharge Demurrage Drayage Customs Handling Detention Storage Insurance");
  private static final List<String> PORTS =
      words("CNSHA SGSIN NLRTM USLAX DEHAM BEANR KRPUS AEJEA USNYC HKHKG ESVLC GBFXT BRSSZ INNSA");
  private static final List<String> OWNERS = words("MSKU MSCU CMAU HLXU TGHU OOLU");
  private static final List<String> STATUSES =
      words("paid invoiced pending overdue disputed refunded");
  private static final List<String> CURRENCIES = words("USD EUR GBP CNY SGD JPY");
  private static final Map<TreeId, TreeDef> TABLE =
      Map.of(ROOT, new TreeDef.Root(LAYOUT), INDEX, index(ROOT, false, 0, 2));

  private final Replica replica;
  private final long rows;
  private final String variant;
  private final Map<TreeId, TreeDef> table;
  private final RandomGenerator random = new SplittableRandom(1);

  private BuildBenchmark(Replica replica, long rows, String variant) {
    this.variant = variant;
    table = variant.equals("jsonb") ? Map.of(ROOT, new TreeDef.Root(DOCUMENTS)) : TABLE;
    this.replica = replica;
    this.rows = rows;
  }

  public static void main(String[] arguments) throws IOException {
    Storage storage = Storage.start(Long.parseLong(arguments[2]) << 20, Replica.SCHEDULER);
    try (Replica replica = new Replica(Path.of(arguments[0]), storage)) {
      BuildBenchmark benchmark =
          new BuildBenchmark(replica, Long.parseLong(arguments[1]), arguments[4]);
      if (arguments[4].equals("reshape")) {
        benchmark.timeReshapes();
        return;
      }
      benchmark.load();
      replica.store.flush();
      for (int i = 0; i < Integer.parseInt(arguments[3]); i++) {
        benchmark.measure();
      }
    }
  }

  private static Layout layout(List<Type> types) {
    return new Layout(
        IntStream.range(0, types.size())
            .mapToObj(i -> new Layout.Field(new ColumnId(i), types.get(i)))
            .toList(),
        List.of(new ColumnId(0), new ColumnId(1)));
  }

  private static Expr column(int number) {
    return new Expr.ColumnRef(TYPES.get(number), new ColumnId(number));
  }

  private static TreeDef index(TreeId source, boolean unique, int... columns) {
    return new TreeDef.Entries(
        source,
        null,
        IntStream.of(columns).mapToObj(c -> new Index.Part(column(c), false, false)).toList(),
        null,
        unique);
  }

  private static List<String> words(String text) {
    return List.of(text.split(" "));
  }

  private static String skewed(List<String> words, RandomGenerator random) {
    return words.get(random.nextInt(1 + random.nextInt(words.size())));
  }

  private String memo() {
    return skewed(SERVICES, random)
        + (" " + skewed(PORTS, random) + "-" + PORTS.get(random.nextInt(PORTS.size())))
        + (" BL" + random.nextInt(100_000_000, 1_000_000_000))
        + (" " + skewed(OWNERS, random) + random.nextInt(1_000_000, 10_000_000));
  }

  private void put(Batch batch, long number, boolean exists) {
    long account = number / ROWS_PER_ACCOUNT;
    long charge = number % ROWS_PER_ACCOUNT;
    Bytes row = variant.equals("jsonb") ? document(account, charge) : charge(account, charge);
    Bytes key = CODEC.keyCodec().encode(List.of(account, charge));
    batch.write(ROOT, key, exists ? batch.get(ROOT, key) : null, row);
  }

  /** The member that the change takes is stored last. */
  private Bytes document(long account, long charge) {
    String lines =
        Stream.generate(() ->
                "{\"memo\": \""
                    + memo()
                    + "\", \"cents\": "
                    + random.nextInt(99_999)
                    + ", \"status\": \""
                    + skewed(STATUSES, random)
                    + "\"}")
            .limit(LINES_PER_DOCUMENT)
            .collect(Collectors.joining(", "));
    Json document = Json.parse("{\"lines\": [" + lines + "], \"reference\": \"" + memo() + "\"}");
    return new RowCodec(DOCUMENTS).encode(List.of(account, charge, document));
  }

  /** Adds a column that holds one member of the document, and an index on that member. */
  private Map<TreeId, TreeDef> extraction() {
    List<Expr> values = new ArrayList<>(RowMapping.identity(DOCUMENTS).values());
    Expr member = Tables.apply(values.getLast(), "->>", Exprs.constant(Type.TEXT, "reference"));
    values.add(member);
    Layout after = layout(values.stream().map(Expr::type).toList());
    Map<TreeId, TreeDef> trees = new HashMap<>(table);
    TreeId shadow = new TreeId(3);
    trees.put(shadow, new TreeDef.Rows(ROOT, null, new RowMapping(DOCUMENTS, after, values)));
    trees.put(new TreeId(4), Tables.index(shadow, null, null, false, member));
    return trees;
  }

  /** The rows are like those of the standard table in {@code anabranch bench}. */
  private Bytes charge(long account, long charge) {
    int memos = variant.equals("wide") ? 22 : 1;
    long seconds = 725_000_000 + charge * 600_000 + random.nextInt(600_000);
    return CODEC.encode(
        List.<Object>of(
            account,
            charge,
            account * 1000 + charge / 8,
            (long) Math.exp(random.nextDouble(6, 14)),
            skewed(CURRENCIES, new SplittableRandom(account)),
            skewed(STATUSES, random),
            seconds * 1_000_000,
            Stream.generate(this::memo).limit(memos).collect(Collectors.joining(" "))));
  }

  private void commit(Consumer<Batch> writes) {
    replica.ask(store -> {
      Batch batch = store.batch();
      writes.accept(batch);
      batch.commit(store.appliedIndex() + 1);
      return true;
    });
  }

  private void reshape(Map<TreeId, TreeDef> trees) {
    commit(batch -> batch.reshape(new Forest(trees, Map.of())));
  }

  private void load() {
    reshape(table);
    long began = System.nanoTime();
    long present = replica.ask(store -> store.tree(ROOT, null).count());
    for (long next = present; next < rows; next += 1000) {
      long from = next;
      commit(batch -> {
        for (long number = from; number < Math.min(rows, from + 1000); number++) {
          put(batch, number, false);
        }
      });
    }
    System.out.printf(
        "loaded %,d rows in %.1f s%n", rows - present, (System.nanoTime() - began) / 1e9);
  }

  /** Times replacing one index among 500 tables of three trees each. */
  private void timeReshapes() {
    Map<TreeId, TreeDef> trees = new HashMap<>();
    for (long id = 0; id < 1500; id++) {
      trees.put(
          new TreeId(id),
          id % 3 == 0 ? new TreeDef.Root(LAYOUT) : index(new TreeId(id / 3 * 3), false, 0, 2));
    }
    List<Double> millis = new ArrayList<>();
    for (long id = 1499; id < 1799; id++) {
      trees.put(new TreeId(id + 1), trees.remove(new TreeId(id)));
      long began = System.nanoTime();
      reshape(trees);
      millis.add((System.nanoTime() - began) / 1e6);
    }
    System.out.println("reshape " + describe(millis.subList(1, millis.size())));
  }

  private Map<TreeId, TreeDef> change() {
    List<Expr> values =
        new ArrayList<>(IntStream.range(0, TYPES.size()).mapToObj(BuildBenchmark::column).toList());
    values.set(3, Typing.cast(column(3), Type.BIGINT));
    values.add(Tables.apply(values.get(3), "/", Tables.number(5)));
    Layout after = layout(values.stream().map(Expr::type).toList());
    if (variant.equals("rekey")) {
      after = new Layout(after.fields(), List.of(new ColumnId(6), new ColumnId(0)));
    }
    Map<TreeId, TreeDef> trees = new HashMap<>(TABLE);
    TreeId shadow = new TreeId(3);
    trees.put(shadow, new TreeDef.Rows(ROOT, null, new RowMapping(LAYOUT, after, values)));
    trees.put(
        new TreeId(4),
        switch (variant) {
          case "scattered" -> index(shadow, false, 6, 5);
          case "unique" -> index(shadow, true, 7);
          default -> index(shadow, false, 0, 5, 2);
        });
    if (variant.equals("five")) {
      trees.put(new TreeId(5), index(shadow, false, 0, 2));
      trees.put(new TreeId(6), index(shadow, false, 3));
      trees.put(new TreeId(7), index(shadow, false, 6));
      trees.put(new TreeId(8), index(shadow, false, 7));
    }
    return trees;
  }

  private void measure() throws IOException {
    CompletableFuture<Void> rest = Replica.SCHEDULER.after(Duration.ofSeconds(4));
    String idle = writeUntil(rest);
    Map<TreeId, TreeDef> trees = variant.equals("jsonb") ? extraction() : change();
    Duration cpu = cpu();
    long builderNanos = builderNanos();
    long began = System.nanoTime();
    reshape(trees);
    String during = writeUntil(Replica.SCHEDULER.spawn("watch", () -> awaitBuilt(trees.keySet())));
    double seconds = (System.nanoTime() - began) / 1e9;
    System.out.printf(
        "%s: %.2f s, %.2fM rows/s, %.2f us of CPU a row, %d ns of it in builders, %.1f bytes a row;"
            + " idle %s; during %s%n",
        variant,
        seconds,
        rows / seconds / 1e6,
        cpu().minus(cpu).toNanos() / 1e3 / rows,
        (builderNanos() - builderNanos) / rows,
        (double) builtBytes(trees.keySet()) / rows,
        idle,
        during);
    if (variant.equals("ship")) {
      ship(trees);
    }
    reshape(table);
    Replica.SCHEDULER.sleep(Duration.ofSeconds(3));
  }

  /**
   * Drops the source, so that only the built trees are exported, and times giving them to another
   * store.
   */
  private void ship(Map<TreeId, TreeDef> trees) throws IOException {
    trees.keySet().removeAll(TABLE.keySet());
    trees.replaceAll((_, tree) ->
        tree instanceof TreeDef.Rows rows ? new TreeDef.Root(rows.mapping().to()) : tree);
    reshape(trees);
    Replica.SCHEDULER.sleep(Duration.ofSeconds(20));
    Path scratch = Path.of(replica.folder + "-ship");
    try (Replica peer = new Replica(scratch.resolve("peer"))) {
      Duration cpu = cpu();
      long began = System.nanoTime();
      long bytes = Shipping.ship(replica.store, peer.store, trees.keySet(), scratch);
      double seconds = (System.nanoTime() - began) / 1e9;
      System.out.printf(
          "shipped %d MB: %.2f s, %.2fM rows/s, %.2f us of CPU a row%n",
          bytes / 1_000_000,
          seconds,
          rows / seconds / 1e6,
          cpu().minus(cpu).toNanos() / 1e3 / rows);
    } finally {
      Folders.delete(scratch);
    }
  }

  private boolean awaitBuilt(Set<TreeId> trees) {
    replica.await(trees, Duration.ofHours(12));
    return true;
  }

  private long builtBytes(Set<TreeId> trees) {
    return replica.ask(store ->
        trees.stream().filter(id -> !TABLE.containsKey(id)).mapToLong(store::diskBytes).sum());
  }

  private static long builderNanos() {
    return Thread.getAllStackTraces().keySet().stream()
        .filter(thread -> thread.getName().startsWith("builder"))
        .mapToLong(
            thread -> ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.threadId()))
        .sum();
  }

  private static Duration cpu() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow();
  }

  /** Writes in an open loop, with one sync for all that are due, and describes the latencies. */
  private String writeUntil(CompletableFuture<?> end) throws IOException {
    long interval = WRITE_INTERVAL_NANOS * (variant.equals("jsonb") ? 100 : 1);
    List<Double> total = new ArrayList<>();
    List<Double> applying = new ArrayList<>();
    try (FileChannel log =
        FileChannel.open(
            replica.folder.resolve("benchmark-log"),
            StandardOpenOption.CREATE,
            StandardOpenOption.WRITE)) {
      // Like the Raft log, this one overwrites zeros, so that a sync changes no metadata.
      while (log.size() < 8 << 20) {
        log.write(ByteBuffer.allocate(4096));
      }
      log.position(0).force(true);
      for (long due = System.nanoTime(); !end.isDone(); ) {
        LockSupport.parkNanos(due - System.nanoTime());
        long count = 1 + Math.max(0, System.nanoTime() - due) / interval;
        log.write(ByteBuffer.allocate(300));
        log.force(false);
        long synced = System.nanoTime();
        commit(batch -> {
          for (int i = 0; i < count; i++) {
            put(batch, (long) (Math.pow(random.nextDouble(), 4) * rows), true);
          }
        });
        applying.add((System.nanoTime() - synced) / 1e6);
        for (int i = 0; i < count; i++, due += interval) {
          total.add((System.nanoTime() - due) / 1e6);
        }
      }
    }
    end.join();
    return describe(total) + " (apply " + describe(applying) + ")";
  }

  private static String describe(List<Double> millis) {
    Collections.sort(millis);
    return "%.2f/%.2f/%.1f"
        .formatted(
            millis.get(millis.size() / 2), millis.get(millis.size() * 99 / 100), millis.getLast());
  }
}
