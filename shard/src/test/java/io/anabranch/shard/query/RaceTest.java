package io.anabranch.shard.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.base.Bytes;
import io.anabranch.model.expr.Environment;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Exprs;
import io.anabranch.model.expr.Typing;
import io.anabranch.model.row.KeyCodec;
import io.anabranch.model.row.KeyRange;
import io.anabranch.model.row.RowCursor;
import io.anabranch.model.schema.Column;
import io.anabranch.model.schema.ColumnId;
import io.anabranch.model.schema.Index;
import io.anabranch.model.schema.IndexId;
import io.anabranch.model.schema.Table;
import io.anabranch.model.schema.TableId;
import io.anabranch.model.type.Type;
import io.anabranch.protocol.sql.Arguments;
import io.anabranch.protocol.sql.Operation;
import io.anabranch.protocol.sql.Operation.Locking;
import io.anabranch.protocol.sql.Plan;
import io.anabranch.protocol.sql.Rivals;
import io.anabranch.protocol.sql.Tuple;
import io.anabranch.shard.role.TableReader;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Compares scans that have rivals with the same scans alone, on a table in memory. */
class RaceTest {
  private static final int ROWS = 20_000;
  private static final Column ID = column(10, "id");
  private static final Column STATUS = column(11, "status");
  private static final Column CARRIER = column(12, "carrier");
  private static final Column DAY = column(13, "day");
  private static final Index BY_STATUS = index(20, STATUS, DAY);
  private static final Index BY_CARRIER = index(21, CARRIER);
  private static final Index BY_CARRIER_AND_DAY = index(22, CARRIER, DAY);
  private static final Table TABLE =
      new Table(
          new TableId(1),
          "t",
          List.of(ID, STATUS, CARRIER, DAY),
          new Table.PrimaryKey(new IndexId(3), "t_pkey", List.of(ID.id())),
          ID.id(),
          List.of(BY_STATUS, BY_CARRIER, BY_CARRIER_AND_DAY),
          List.of(),
          null,
          null);

  private enum Order {
    NONE,
    OF_THE_PLAN,
    SORTED_BY_ID
  }

  private final TableRules rules = new TableRules(TABLE);
  private final Map<IndexId, NavigableMap<Bytes, Bytes>> trees = new HashMap<>();
  private final Random random = new Random(1);
  private LongUnaryOperator distortion = count -> count;
  private long lookups;

  /** What the last run went by, and what the next is told to go by. */
  private Rivals.Estimates reported;

  private Rivals.Estimates earlier;

  RaceTest() {
    for (long id = 0; id < ROWS; id++) {
      Bytes row = row(id);
      Bytes key = rules.key(row);
      trees.computeIfAbsent(null, _ -> new TreeMap<>()).put(key, row);
      for (Index index : TABLE.indexes()) {
        trees
            .computeIfAbsent(index.id(), _ -> new TreeMap<>())
            .put(rules.placeIn(index.id(), key, row), row);
      }
    }
  }

  /** Most rows have status 0, and a third have carrier 0. */
  private Bytes row(long id) {
    return rules
        .codec()
        .encode(
            List.of(
                id,
                random.nextInt(20) == 0 ? 1L : 0L,
                random.nextInt(3) == 0 ? 0L : random.nextLong(100),
                random.nextLong(365)));
  }

  @Test
  void anyEstimatesGiveThePlannedRowsInThePlannedOrder() {
    int changed = 0;
    for (int run = 0; run < 1500; run++) {
      distortion =
          random.nextBoolean() ? count -> count : _ -> random.nextLong(1L << random.nextInt(20));
      Order order = pick(Order.values());
      boolean locks = random.nextInt(4) == 0;
      long limit = pick(Arguments.NO_LIMIT, Arguments.NO_LIMIT, 1L, 10L, 300L, 19_000L);
      var query =
          new Query(
              random.nextInt(5) == 0 ? 1 : 0,
              pick(null, 0L, 7L, 999L),
              pick(1L, 3L, 50L, 5000L),
              order,
              random.nextBoolean(),
              locks,
              random.nextInt(4) == 0,
              limit);
      OwnRows own = ownRows(pick(0, 0, 5, 500));
      int pageBytes = pick(64, 4096, Arguments.PAGE_BYTES);

      lookups = 0;
      List<Tuple> expected = query.run(false, own, pageBytes);
      long alone = lookups;
      lookups = 0;
      List<Tuple> found = query.run(true, own, pageBytes);
      changed += lookups < alone ? 1 : 0;

      assertThat(new HashSet<>(found).size())
          .as("%s", query)
          .isEqualTo(found.size())
          .isEqualTo(expected.size());
      if (locks || order == Order.SORTED_BY_ID) {
        assertThat(found).as("%s", query).isEqualTo(expected);
      } else {
        assertThat(new HashSet<>(query.unlimited().run(false, own, pageBytes)).containsAll(found))
            .as("%s", query)
            .isTrue();
        if (order == Order.OF_THE_PLAN) {
          assertThat(days(found)).as("%s", query).isEqualTo(days(expected));
        }
      }
    }
    assertThat(changed).isGreaterThan(300);
  }

  /** So a query can go on at another replica, whose store and clock differ. */
  @Test
  void aRunWithAnothersEstimatesRepeatsItsOrder() {
    distortion = _ -> random.nextLong(1L << random.nextInt(20));
    for (int run = 0; run < 200; run++) {
      var query =
          new Query(
              0,
              pick(null, 0L),
              pick(1L, 3L),
              pick(Order.NONE, Order.OF_THE_PLAN),
              random.nextBoolean(),
              false,
              false,
              pick(Arguments.NO_LIMIT, 3000L));
      earlier = null;
      List<Tuple> first = query.run(true, OwnRows.NONE, Arguments.PAGE_BYTES);
      earlier = reported;
      assertThat(query.run(true, OwnRows.NONE, 4096).equals(first)).as("%s", query).isTrue();
    }
  }

  @Test
  void aValueThatMostRowsHaveCostsFewLookups() {
    for (Order order : Order.values()) {
      for (long limit : new long[] {Arguments.NO_LIMIT, 10}) {
        for (Long carrier : new Long[] {null, 7L}) {
          for (boolean locks : new boolean[] {false, true}) {
            var query = new Query(0, carrier, 500, order, false, locks, false, limit);
            lookups = 0;
            query.run(true, OwnRows.NONE, Arguments.PAGE_BYTES);
            assertThat(lookups).as("%s", query).isLessThan(ROWS / 10);
          }
        }
      }
    }
  }

  /**
   * Reads one status by its index, with more conditions. A narrowed one leaves the status out of
   * its filter, as a join does.
   */
  private final class Query {
    private final long status;
    private final Long carrier;
    private final long oneIn;
    private final Order order;
    private final boolean reverse;
    private final boolean locks;
    private final boolean narrowed;
    private final long limit;

    Query(
        long status,
        Long carrier,
        long oneIn,
        Order order,
        boolean reverse,
        boolean locks,
        boolean narrowed,
        long limit) {
      this.status = status;
      this.carrier = carrier;
      this.oneIn = oneIn;
      this.order = order;
      this.reverse = reverse;
      this.locks = locks;
      this.narrowed = narrowed;
      this.limit = limit;
    }

    Query unlimited() {
      return new Query(status, carrier, oneIn, order, reverse, locks, narrowed, Arguments.NO_LIMIT);
    }

    private Expr filter() {
      List<Expr> all = new ArrayList<>();
      all.add(apply("=", apply("%", ID.reference(), number(oneIn)), number(0)));
      // This divides by zero on every row of the other status.
      all.add(
          apply(
              "<>",
              apply("/", number(1), apply("-", STATUS.reference(), number(1 - status))),
              number(0)));
      if (narrowed) {
        all.removeLast();
      } else {
        all.add(apply("=", STATUS.reference(), number(status)));
      }
      if (carrier != null) {
        all.add(apply("=", CARRIER.reference(), number(carrier)));
      }
      return all.size() == 1 ? all.getFirst() : new Expr.And(all);
    }

    private Rivals rivals() {
      List<Rivals.Way> ways = new ArrayList<>();
      ways.add(
          new Rivals.Way(
              null,
              List.of(KeyRange.ALL),
              order == Order.SORTED_BY_ID && reverse,
              order != Order.OF_THE_PLAN));
      if (carrier != null) {
        ways.add(
            new Rivals.Way(
                BY_CARRIER.id(), under(BY_CARRIER, carrier), false, order == Order.NONE));
        ways.add(
            new Rivals.Way(
                BY_CARRIER_AND_DAY.id(),
                under(BY_CARRIER_AND_DAY, carrier),
                reverse,
                order != Order.SORTED_BY_ID));
      }
      return new Rivals(ways, order == Order.OF_THE_PLAN, narrowed);
    }

    List<Tuple> run(boolean withRivals, OwnRows own, int pageBytes) {
      var select =
          new Operation.Select(
              new Operation.Source(
                  TABLE.id(), BY_STATUS.id(), order == Order.OF_THE_PLAN && reverse, filter()),
              List.of(DAY.reference(), ID.reference()),
              order == Order.SORTED_BY_ID
                  ? List.of(new Index.Part(ID.reference(), reverse, false))
                  : List.of(),
              locks ? Locking.WAIT : Locking.NONE);
      Arguments arguments =
          new Plan(1, select, List.of())
              .arguments(List.of(), Environment.DEFAULT)
              .withLimit(limit)
              .withPageBytes(pageBytes)
              .withRanges(under(BY_STATUS, status), withRivals ? rivals() : null)
              .withEstimates(earlier);
      var plan = new CompiledPlan(new Plan.Definition(select, List.of()), rules);
      // Slices end after uneven numbers of rows.
      long[] now = {0};
      List<Tuple> results = new ArrayList<>();
      try (var scan = new Scan(plan, arguments, new InMemory(), own)) {
        Scan.Slice slice = scan.glance(() -> now[0] += random.nextInt(1_000_000));
        for (results.addAll(slice.results()); slice.more(); results.addAll(slice.results())) {
          slice = scan.next(() -> now[0] += random.nextInt(5_000_000));
        }
        reported = slice.estimates();
      }
      return results;
    }

    @Override
    public String toString() {
      return "status %d, carrier %s, one in %d, %s, reverse %b, locks %b, narrowed %b, limit %d"
          .formatted(status, carrier, oneIn, order, reverse, locks, narrowed, limit);
    }
  }

  private OwnRows ownRows(int count) {
    var own = new OwnRows(new HashSet<>(), new TreeMap<>());
    LongStream.range(0, count)
        .forEach(_ -> {
          Bytes row = row(random.nextLong(ROWS + ROWS / 4));
          Bytes key = rules.key(row);
          if (own.written().add(key) && random.nextInt(4) > 0) {
            own.rows().put(rules.placeIn(BY_STATUS.id(), key, row), row);
          }
        });
    return own;
  }

  private final class InMemory implements TableReader {
    @Override
    public Bytes get(Bytes key) {
      return trees.get(null).get(key);
    }

    @Override
    public RowCursor scan(KeyRange range, boolean reverse) {
      return scanIndex(null, range, reverse);
    }

    @Override
    public RowCursor scanIndex(IndexId index, KeyRange range, boolean reverse) {
      NavigableMap<Bytes, Bytes> part = OwnRows.within(trees.get(index), range);
      Iterator<Map.Entry<Bytes, Bytes>> entries =
          (reverse ? part.descendingMap() : part).entrySet().iterator();
      return new RowCursor() {
        private Map.Entry<Bytes, Bytes> entry;

        @Override
        public boolean next() {
          lookups += index == null ? 0 : 1;
          entry = entries.hasNext() ? entries.next() : null;
          return entry != null;
        }

        @Override
        public Bytes key() {
          return entry.getKey();
        }

        @Override
        public Bytes value() {
          return entry.getValue();
        }

        @Override
        public void close() {}
      };
    }

    @Override
    public OptionalLong estimateRows(IndexId index, List<KeyRange> ranges) {
      return OptionalLong.of(
          distortion.applyAsLong(OwnRows.within(trees.get(index), ranges.getFirst()).size()));
    }
  }

  @SafeVarargs
  private <T> T pick(T... choices) {
    return choices[random.nextInt(choices.length)];
  }

  private static List<Object> days(List<Tuple> rows) {
    return rows.stream()
        .map(row -> row.decode(List.of(Type.BIGINT, Type.BIGINT)).getFirst())
        .toList();
  }

  private static List<KeyRange> under(Index index, long value) {
    return List.of(KeyCodec.forIndex(index.parts()).prefix(List.of(value)));
  }

  private static Expr apply(String operator, Expr left, Expr right) {
    return Typing.operator(operator, List.of(left, right));
  }

  private static Expr number(long value) {
    return Exprs.constant(Type.BIGINT, value);
  }

  private static Column column(int id, String name) {
    return new Column(new ColumnId(id), name, Type.BIGINT, true, null, null, null);
  }

  private static Index index(int id, Column... columns) {
    return new Index(
        new IndexId(id),
        "i" + id,
        Stream.of(columns).map(column -> new Index.Part(column.reference(), false, false)).toList(),
        null,
        false,
        false,
        null);
  }
}
