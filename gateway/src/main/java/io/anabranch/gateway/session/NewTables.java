package io.anabranch.gateway.session;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.model.expr.Environment;
import io.anabranch.model.expr.Evaluator;
import io.anabranch.model.schema.Column;
import io.anabranch.model.schema.ForeignKey;
import io.anabranch.model.schema.RowIds;
import io.anabranch.model.schema.Table;
import io.anabranch.protocol.Counter;
import io.anabranch.query.run.RowSizes;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.stream.Stream;

/**
 * The rows of the tables that an open transaction creates. No shard has those tables before the
 * commit, and no other session can see them, so until then the gateway holds their rows.
 */
public final class NewTables {
  private static final int MOST_BYTES = 8 << 20;

  /** One version of a row. It is kept after its deletion, which a savepoint may undo. */
  public static final class Row {
    private final Table table;
    private final List<Object> values;
    private final int written;

    /** For a table that ends up without a primary key. */
    private final Object id =
        Objects.requireNonNull(Evaluator.constant(RowIds.NEXT, List.of(), Environment.DEFAULT));

    private int deleted = Integer.MAX_VALUE;

    private Row(Table table, List<Object> values, int written) {
      this.table = table;
      this.values = values;
      this.written = written;
    }

    public List<Object> values() {
      return values;
    }

    Object id() {
      return id;
    }
  }

  /** What one statement does to one table. None of it shows before {@link #apply}. */
  public final class Change {
    private final Table table;
    private final List<Row> added = new ArrayList<>();
    private final List<Row> removed = new ArrayList<>();
    private long addedBytes;

    private Change(Table table) {
      this.table = table;
    }

    public void add(List<Object> values) {
      addedBytes += RowSizes.of(values);
      if (bytes + addedBytes > MOST_BYTES) {
        throw tooMany((MOST_BYTES >> 20) + " MB");
      }
      added.add(new Row(table, values, steps + 1));
    }

    public void remove(Row row) {
      removed.add(row);
    }

    public void apply() {
      PendingSeeds seeds = session.work().seeds();
      if (seeds.isInserting()) {
        seeds.computed(
            table,
            added.stream()
                .map(row -> Stream.concat(row.values.stream(), Stream.of(row.id)).toList())
                .toList());
      }
      steps++;
      bytes += addedBytes;
      removed.forEach(row -> row.deleted = steps);
      versions.addAll(added);
      if (!added.isEmpty()) {
        written.put(table.name(), table);
      }
    }
  }

  /** A column is known by its names, since it gets its id only at the commit. */
  private record Counted(String table, String column) {}

  private final Session session;
  private final List<Row> versions = new ArrayList<>();
  private final Map<String, Table> written = new LinkedHashMap<>();
  private final Multiset<Counted> drawn = HashMultiset.create();
  private final Map<String, Table> drawnFor = new LinkedHashMap<>();
  private int steps;
  private long bytes;

  NewTables(Session session) {
    this.session = session;
  }

  public List<Row> rows(Table table) {
    return versions.stream()
        .filter(row -> row.deleted > steps)
        .filter(row -> row.table.name().equals(table.name()))
        .toList();
  }

  public Change change(Table table) {
    // The commit checks all of a table's rows or none, and could not tell these from earlier ones.
    if (!table.foreignKeys().stream().allMatch(ForeignKey::valid)) {
      throw PendingDdl.mixed(
          "writing a new table after giving it a NOT VALID foreign key in the same transaction");
    }
    return new Change(table);
  }

  /** Returns the next value of a serial or identity column. */
  public long next(Table table, Column column) {
    OptionalLong seeded = session.work().seeds().draw(database -> Counter.of(database, column));
    if (seeded.isPresent()) {
      return seeded.getAsLong();
    }
    drawnFor.put(table.name(), table);
    int nth = drawn.add(new Counted(table.name(), column.name()), 1);
    Counter counter = Counter.of(session.databaseId(), column);
    return session.draws().note(counter, counter.valueAt(counter.floor() + nth));
  }

  /** Moves the counters of a table that has its ids past the values that were drawn here. */
  void advanceCounters(Table provisional, Table table) {
    for (Column column : table.columns()) {
      int count = drawn.count(new Counted(table.name(), column.name()));
      if (count > 0 && column.identity() != null) {
        Counter counter = Counter.of(session.databaseId(), column);
        session
            .services()
            .counters()
            .skipTo(session.databaseId(), counter, counter.floor() + count, /* afterValue= */ true);
        provisional
            .findColumn(column.name())
            .ifPresent(old -> session.draws().carryOver(old.id().value(), counter.id()));
      }
    }
  }

  /** Returns the tables that have given values, also to rows that were rolled back. */
  Collection<Table> drawnFor() {
    return drawnFor.values();
  }

  /** Returns the tables that were given rows, as they were then. */
  Collection<Table> written() {
    return written.values();
  }

  public int mark() {
    return steps;
  }

  void undoTo(int mark) {
    if (mark == steps) {
      return;
    }
    steps = mark;
    while (!versions.isEmpty() && versions.getLast().written > mark) {
      bytes -= RowSizes.of(versions.removeLast().values);
    }
    written.clear();
    for (Row row : versions) {
      written.put(row.table.name(), row.table);
      if (row.deleted > mark) {
        row.deleted = Integer.MAX_VALUE;
      }
    }
  }

  void clear() {
    undoTo(0);
    drawn.clear();
    drawnFor.clear();
  }

  static SqlException tooMany(String limit) {
    return new SqlException(
        SqlState.PROGRAM_LIMIT_EXCEEDED,
        "a transaction may put at most " + limit + " in the tables that it creates",
        null,
        "Commit the DDL first, and then load the rows.");
  }
}
