package io.anabranch.catalog.history;

import com.google.common.primitives.Longs;
import io.anabranch.base.Bytes;
import io.anabranch.base.MigrationTables;
import io.anabranch.catalog.state.HistoryScript.Cell;
import io.anabranch.catalog.state.HistoryScript.Row;
import io.anabranch.model.expr.Environment;
import io.anabranch.model.expr.Evaluator;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.row.RowCodec;
import io.anabranch.model.row.Sharding;
import io.anabranch.model.schema.Column;
import io.anabranch.model.schema.Hidden;
import io.anabranch.model.schema.Schema;
import io.anabranch.model.schema.Table;
import io.anabranch.model.schema.TablePurpose;
import io.anabranch.model.type.TextFormat;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What the rows of a migration tool's table mean. */
public final class ToolTable {
  static final String PERMISSIONS = "auth_permission";
  static final String TYPE_OF_PERMISSION = "content_type_id";
  static final String BATCH = "batch";
  static final String KNEX_LOCK = "knex_migrations_lock";

  /** Flyway and Liquibase number each row themselves. */
  private static final Set<String> RANKS = Set.of("installed_rank", "orderexecuted");

  /** These say how a migration was run, and not which, nor to what end. */
  private static final Set<String> OF_THE_RUN =
      Set.of(BATCH, "checksum", "execution_time", "installed_by", "logs", "applied_steps_count");

  private final Table table;
  private final RowCodec codec;
  private final List<Column> columns;

  ToolTable(Table table) {
    this.table = table;
    codec = new RowCodec(table.layout());
    columns =
        Hidden.strip(table).visibleColumns().stream()
            .filter(column -> column.generated() == null)
            .toList();
  }

  /** Returns the names of a schema's tables that go with its migrations, given any unusual ones. */
  public static Set<String> namesIn(Schema schema, Set<String> named) {
    return schema.tables().stream()
        .filter(table ->
            named.contains(table.name())
                || isRefilled(table.name())
                || TablePurpose.of(table) == TablePurpose.HISTORY)
        .map(Table::name)
        .collect(Collectors.toCollection(TreeSet::new));
  }

  /**
   * Returns whether a tool inserts whichever rows it misses there, so that two branches may bring
   * the same. Knex takes a second row of its lock for a lock that is held.
   */
  public static boolean isRefilled(String table) {
    return MigrationTables.isRefilled(table) || table.equals(KNEX_LOCK);
  }

  Table table() {
    return table;
  }

  boolean isRefilled() {
    return isRefilled(table.name());
  }

  Row decode(Bytes row) {
    return row(columns, column -> codec.get(row, table.position(column.id())));
  }

  /** Keeps the key of a row whose table declares none. */
  Row decodeWithRowId(Bytes row) {
    return row(
        Hidden.strip(table).columns(), column -> codec.get(row, table.position(column.id())));
  }

  Row decodeKey(Bytes key) {
    List<@Nullable Object> values = codec.decodeKey(key);
    return row(table.keyColumns(), column -> values.get(table.keyColumns().indexOf(column)));
  }

  private static Row row(List<Column> columns, Function<Column, @Nullable Object> values) {
    List<Cell> cells = new ArrayList<>();
    for (Column column : columns) {
      Object value = values.apply(column);
      cells.add(
          new Cell(
              column.name(),
              value == null ? null : TextFormat.format(column.type(), value, ZoneOffset.UTC)));
    }
    return new Row(cells);
  }

  /** A column that the row does not name gets its default. */
  Bytes encode(Row row, Environment now) {
    List<@Nullable Object> values = new ArrayList<>();
    for (Column column : table.columns()) {
      Expr preset = column.defaultValue();
      values.add(
          row.cell(column.name()).isEmpty() && preset != null && !column.isCounted()
              ? Evaluator.constant(preset, List.of(), now)
              : row.text(column.name())
                  .map(text -> TextFormat.parse(column.type(), text, ZoneOffset.UTC))
                  .orElse(null));
    }
    return codec.encode(values);
  }

  Bytes key(Bytes row) {
    return codec.key(row);
  }

  int shardOf(Bytes row, int shards) {
    return shardOf(table, codec, row, shards);
  }

  static int shardOf(Table table, RowCodec codec, Bytes row, int shards) {
    return Sharding.shardOf(
        table.column(table.shardKey()).type(),
        codec.get(row, table.position(table.shardKey())),
        table.shardsUsed(shards));
  }

  List<Column> counted() {
    return columns.stream().filter(Column::isCounted).toList();
  }

  Optional<String> rank() {
    return columns.stream()
        .filter(column ->
            RANKS.contains(column.name()) && column.type().isInteger() && !column.isCounted())
        .map(Column::name)
        .findFirst();
  }

  /** Knex, Laravel and others number each run, and roll back the highest. */
  boolean hasBatches() {
    return table.findColumn(BATCH).filter(column -> column.type().isInteger()).isPresent();
  }

  /** Returns whether each database gives the column values of its own. */
  boolean isNumbered(String column) {
    return table.findColumn(column).filter(Column::isCounted).isPresent()
        || rank().equals(Optional.of(column))
        || (column.equals(BATCH) && hasBatches());
  }

  /** Returns what is the same in every database that is given the row. */
  List<Cell> content(Row row) {
    return row.cells().stream().filter(cell -> !isNumbered(cell.column())).toList();
  }

  /** Returns whether two rows agree in all of that which both have. */
  boolean same(Row one, Row other) {
    return content(one).stream()
        .allMatch(cell -> other.cell(cell.column()).map(cell::equals).orElse(true));
  }

  /** Returns the order in which the tool wrote rows, as far as they tell. */
  Comparator<Row> order() {
    Optional<String> number = rank().or(() -> counted().stream().map(Column::name).findFirst());
    return Comparator.<Row>comparingLong(
            row -> number.map(column -> number(row, column)).orElse(0L))
        .thenComparing(Row::toString);
  }

  static long number(Row row, String column) {
    return row.text(column).map(Longs::tryParse).orElse(0L);
  }

  /** Alembic and golang-migrate list no earlier migration, so all their rows speak of one thing. */
  boolean keepsOnlyThePresent() {
    return MigrationTables.keepsOnlyThePresent(columns.stream().map(Column::name).toList());
  }

  /** Returns what tells the migration of a row from every other. */
  List<Optional<String>> name(Row row) {
    return namingColumns(row).stream().map(row::text).toList();
  }

  private List<String> namingColumns(Row row) {
    if (keepsOnlyThePresent() || table.name().equals(KNEX_LOCK)) {
      return List.of();
    }
    if (isRefilled()) {
      return table.name().equals(PERMISSIONS)
          ? List.of(TYPE_OF_PERMISSION, "codename")
          : List.of("app_label", "model");
    }
    if (table.findColumn("installed_rank").isPresent()) {
      return List.of(row.text("version").isPresent() ? "version" : "script");
    }
    List<String> key = table.keyColumns().stream().map(Column::name).toList();
    if (table.hasPrimaryKey() && key.stream().noneMatch(this::isNumbered) && !hasRandomKey()) {
      return key;
    }
    List<String> usual =
        columns.stream().map(Column::name).filter(MigrationTables::namesMigration).toList();
    return usual.isEmpty()
        ? ofTheMigration().filter(column -> !isTime(column)).map(Column::name).toList()
        : usual;
  }

  /**
   * Returns whether a row says what the one before it said of the same migration. Flyway and goose
   * add a row to undo one, and Flyway runs a script without a version whenever it has changed.
   */
  boolean repeats(Row earlier, Row row) {
    boolean repeatable =
        table.findColumn("installed_rank").isPresent() && row.text("version").isEmpty();
    return !repeatable
        && ofTheMigration()
            .allMatch(column ->
                // Whether a time is set tells a run that failed from one that finished.
                isTime(column)
                    ? earlier.text(column.name()).isPresent() == row.text(column.name()).isPresent()
                    : earlier.text(column.name()).equals(row.text(column.name())));
  }

  private Stream<Column> ofTheMigration() {
    return columns.stream()
        .filter(column -> !isNumbered(column.name()) && !OF_THE_RUN.contains(column.name()))
        .filter(column -> !(hasRandomKey() && table.keyColumns().contains(column)));
  }

  private boolean hasRandomKey() {
    return MigrationTables.hasRandomKey(table.name());
  }

  private static boolean isTime(Column column) {
    return column.type().sqlName().matches("date|time.*");
  }
}
