package io.anabranch.gateway.session;

import com.google.common.collect.Sets;
import io.anabranch.model.schema.Column;
import io.anabranch.model.schema.ColumnId;
import io.anabranch.model.schema.RowIds;
import io.anabranch.model.schema.Schema;
import io.anabranch.model.schema.Table;
import io.anabranch.model.schema.TableId;
import io.anabranch.model.type.TextFormat;
import io.anabranch.protocol.Counter;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.protocol.control.SeedRowRequests;
import io.anabranch.protocol.control.SeedRowRequests.Ground;
import io.anabranch.protocol.control.SeedRowRequests.Insert;
import io.anabranch.protocol.control.SeedRowRequests.Seeds;
import io.anabranch.protocol.control.SeedRowRequests.Value;
import io.anabranch.sql.syntax.Term;
import io.anabranch.sql.syntax.Write;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The seed rows of an open transaction. Each INSERT writes the branch like any other, so that the
 * transaction sees its rows. Their values also go to the catalog at the commit, as an edit, and the
 * rows ride that edit's switch.
 */
public final class PendingSeeds {
  /** The INSERT that is running, and the rows of its latest try. */
  private static final class Running {
    private final Ground ground;
    private Table table;
    private List<List<Object>> rows = List.of();

    private Running(Ground ground, Table table) {
      this.ground = ground;
      this.table = table;
    }
  }

  private final Session session;
  private final List<Insert> inserts = new ArrayList<>();

  /** By counter, the highest value that the transaction has drawn. */
  private final Map<Long, Long> highest = new HashMap<>();

  private @Nullable Ground ground;
  private @Nullable Running running;
  private int rowCount;
  private long characters;

  PendingSeeds(Session session) {
    this.session = session;
  }

  /** Runs an INSERT that {@link Migration#seedsOf} has passed, and keeps its rows. */
  public <T> T insert(Write.Insert insert, Table table, Supplier<T> statement) {
    session.isolation().requireNoSnapshot("a migration's INSERT", false);
    if (ground == null || inserts.isEmpty()) {
      ground =
          session
              .services()
              .schemaChanges()
              .ask(new SeedRowRequests.ReadGround(session.databaseId()), false);
    }
    Work work = session.work();
    if (ground.altered().contains(table.id())) {
      throw SeedRowRequests.besideAlteration(table.name());
    }
    List<List<Term>> terms = ((Write.Values) insert.rows()).rows();
    if (ground.rows() + rowCount + terms.size() > SeedRowRequests.MOST_ROWS) {
      throw SeedRowRequests.tooMany(SeedRowRequests.MOST_ROWS + " seed rows");
    }
    var run = new Running(ground, table);
    Schema schema = session.work().visibleSchema();
    Predicate<Column> isOwn =
        column -> isOwn(run.ground, Counter.ofCounted(DatabaseId.PRODUCTION, column, schema).id());
    Set<Column> drawn = new HashSet<>();
    terms.forEach(row -> drawn.addAll(SeedRules.drawn(insert, table, row)));
    SeedRules.requireUnreturned(insert, table, Sets.filter(drawn, isOwn.negate()::test));
    work.requireWritable("INSERT");
    work.transaction().noteSeeds();
    running = run;
    try {
      T result = statement.get();
      for (int i = 0; i < run.rows.size(); i++) {
        Map<Boolean, Set<String>> byOwn =
            SeedRules.drawn(insert, run.table, terms.get(i)).stream()
                .collect(
                    Collectors.partitioningBy(
                        isOwn, Collectors.mapping(Column::name, Collectors.toSet())));
        add(
            run.table,
            run.rows.get(i),
            byOwn.getOrDefault(true, Set.of()),
            byOwn.getOrDefault(false, Set.of()),
            i > 0);
      }
      return result;
    } finally {
      running = null;
    }
  }

  public boolean isInserting() {
    return running != null;
  }

  /** Takes the rows of the running INSERT, with the values of all their table's columns. */
  public void computed(Table table, List<List<Object>> rows) {
    Running run = Objects.requireNonNull(running);
    run.table = table;
    run.rows = rows;
  }

  /**
   * Returns the next value of a counter that only the branch has, if a seed row is drawing. Such
   * values are production's, which has yet to give any, so that no later branch draws them again.
   */
  public OptionalLong draw(Function<DatabaseId, Counter> counterIn) {
    if (running == null) {
      return OptionalLong.empty();
    }
    Counter counter = counterIn.apply(DatabaseId.PRODUCTION);
    if (!isOwn(running.ground, counter.id())) {
      return OptionalLong.empty();
    }
    SeedRowRequests.Taken earlier = running.ground.ownCounters().get(counter.id());
    if (earlier != null && earlier.highest() != null) {
      highest.merge(counter.id(), earlier.highest(), Math::max);
    }
    Long last = highest.get(counter.id());
    long value =
        counter.valueAt(
            last == null
                ? counter.floor()
                : counter.aligned(Math.max(counter.floor(), counter.positionAfter(last, true))));
    highest.put(counter.id(), value);
    return OptionalLong.of(session.draws().note(counter, value));
  }

  private static boolean isOwn(Ground ground, long counter) {
    return counter > PendingDdl.UNISSUED_IDS || ground.ownCounters().containsKey(counter);
  }

  private void add(
      Table table, List<Object> row, Set<String> kept, Set<String> redrawn, boolean mayJoin) {
    List<String> names = new ArrayList<>();
    List<Value> values = new ArrayList<>();
    for (int i = 0; i < row.size(); i++) {
      // A new table has no row ids before the commit, and its rows bring theirs last.
      Column column =
          i < table.columns().size() ? table.columns().get(i) : RowIds.column(new ColumnId(0));
      String text =
          row.get(i) == null ? null : TextFormat.format(column.type(), row.get(i), ZoneOffset.UTC);
      characters += text == null ? 1 : text.length();
      names.add(column.name());
      values.add(new Value(text));
    }
    // Text may be several times as long as what is stored, which the catalog limits.
    if (characters > 2L * SeedRowRequests.MOST_BYTES) {
      throw SeedRowRequests.tooMany((SeedRowRequests.MOST_BYTES >> 20) + " MB of seed rows");
    }
    if (!(mayJoin
        && inserts.getLast().kept().equals(kept)
        && inserts.getLast().redrawn().equals(redrawn))) {
      inserts.add(new Insert(table.name(), names, new ArrayList<>(), kept, redrawn));
    }
    inserts.getLast().rows().add(values);
    rowCount++;
  }

  boolean isEmpty() {
    return inserts.isEmpty();
  }

  @Nullable Seeds toSend() {
    return isEmpty()
        ? null
        : new Seeds(Objects.requireNonNull(ground).version(), List.copyOf(inserts));
  }

  Set<TableId> tablesIn(Schema schema) {
    return inserts.stream()
        .flatMap(insert -> schema.findTable(insert.table()).stream())
        .map(Table::id)
        .collect(Collectors.toSet());
  }

  int mark() {
    return inserts.size();
  }

  void undoTo(int mark) {
    while (inserts.size() > mark) {
      rowCount -= inserts.removeLast().rows().size();
    }
  }

  void clear() {
    undoTo(0);
    highest.clear();
    characters = 0;
  }
}
