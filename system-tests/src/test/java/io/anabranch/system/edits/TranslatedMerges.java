package io.anabranch.system.edits;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.common.collect.Maps;
import io.anabranch.base.Bytes;
import io.anabranch.base.SqlException;
import io.anabranch.base.Wire;
import io.anabranch.gateway.exec.Outcome;
import io.anabranch.merge.MergeResult;
import io.anabranch.merge.ThreeWayMerge;
import io.anabranch.model.change.RowMapping;
import io.anabranch.model.change.SchemaChange;
import io.anabranch.model.change.TableChange;
import io.anabranch.model.change.Translator;
import io.anabranch.model.expr.Environment;
import io.anabranch.model.expr.Evaluator;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Exprs;
import io.anabranch.model.row.RowCodec;
import io.anabranch.model.schema.Column;
import io.anabranch.model.schema.Schema;
import io.anabranch.model.schema.Table;
import io.anabranch.sql.bind.Binder;
import io.anabranch.sql.bind.Parameters;
import io.anabranch.sql.bind.Scope;
import io.anabranch.sql.edit.EditContext;
import io.anabranch.sql.edit.SchemaEditor;
import io.anabranch.sql.parse.Parser;
import io.anabranch.testkit.cluster.TestCluster;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;

/** The editor, the three-way merge and the translator, with rows in memory and no cluster. */
final class TranslatedMerges implements MergeSubject {
  private static final class Database {
    Schema schema = Schema.EMPTY;
    SortedMap<Integer, Bytes> rows = new TreeMap<>();
    Schema base = Schema.EMPTY;
    SchemaChange edits = SchemaChange.NONE;
    int mergesSeen;

    Table table() {
      return schema.table("t");
    }

    /** Throws if a row does not fit. */
    SortedMap<Integer, Bytes> rowsAfter(SchemaChange change) {
      return change.tables().stream().findFirst().orElse(null)
              instanceof TableChange.Altered altered
          ? translate(rows, altered.rows())
          : rows;
    }

    void apply(SchemaChange change) {
      rows = rowsAfter(change);
      schema = change.applyTo(schema);
    }
  }

  private final AtomicLong ids = new AtomicLong();
  private final Database production = new Database();
  private final Map<String, Database> databases =
      new HashMap<>(Map.of(TestCluster.PRODUCTION, production));
  private final List<SchemaChange> merges = new ArrayList<>();

  @Override
  public void start(List<String> statements) {
    statements.forEach(sql -> production.apply(plan(production, sql, "UTC")));
  }

  @Override
  public void createBranch(String name) {
    Database branch = new Database();
    branch.schema = production.schema;
    anchor(branch, SchemaChange.NONE);
    databases.put(name, branch);
  }

  @Override
  public void dropBranch(String name) {
    databases.remove(name);
  }

  @Override
  public boolean edit(String name, List<String> statements, String zone) {
    Database branch = databases.get(name);
    try {
      SchemaChange change = plan(branch, String.join("; ", statements), zone);
      branch.apply(change);
      branch.edits = stored(branch.edits.then(change));
      return true;
    } catch (SqlException _) {
      return false;
    }
  }

  private SchemaChange plan(Database database, String sql, String zone) {
    return SchemaEditor.apply(
            database.schema,
            sql,
            new EditContext(ids::incrementAndGet, Instant.EPOCH, ids.incrementAndGet(), zone))
        .change();
  }

  @Override
  public void write(String name, Timeline.RowWrite write) {
    Database database = databases.get(name);
    Table table = database.table();
    RowCodec codec = new RowCodec(table.layout());
    Bytes old = database.rows.get(write.row());
    List<Object> values = new ArrayList<>();
    for (Column column : table.columns()) {
      String written = write.values().get(column.name());
      Expr value =
          written == null
              ? Objects.requireNonNullElse(column.defaultValue(), Exprs.NULL)
              : new Binder(Scope.EMPTY, Parameters.none())
                  .assign(Parser.parseTerm(written), column);
      values.add(
          written == null && old != null
              ? codec.get(old, values.size())
              : Evaluator.constant(value, List.of(), Environment.DEFAULT));
    }
    List<Expr> generated =
        table.columns().stream()
            .map(column -> Objects.requireNonNullElse(column.generated(), column.reference()))
            .toList();
    database.rows.put(
        write.row(),
        new Translator(new RowMapping(table.layout(), table.layout(), generated))
            .translate(codec.encode(values))
            .row());
  }

  @Override
  public Outcome merge(String name) {
    Database branch = databases.get(name);
    MergeResult diff = diff(branch);
    if (!diff.isClean()) {
      return Outcome.CONFLICT;
    }
    try {
      production.rowsAfter(diff.forProduction());
    } catch (SqlException _) {
      return Outcome.MISFIT;
    }
    assertScriptAgrees(diff);
    production.apply(diff.forProduction());
    merges.add(stored(diff.forProduction()));
    follow(branch, diff.forBranch(), SchemaChange.NONE);
    return Outcome.DONE;
  }

  /** An approver reads the SQL, so that must give the rows that the merge gives. */
  private void assertScriptAgrees(MergeResult diff) {
    String script =
        diff.changes().stream().map(MergeResult.Change::sql).collect(Collectors.joining(";\n"));
    if (diff.warnings().stream().anyMatch(warning -> warning.contains("time zone"))
        || script.contains("gen_random_uuid")) {
      return;
    }
    SchemaChange scripted = plan(production, script, "UTC");
    Table merged = diff.forProduction().applyTo(production.schema).table("t");
    List<String> columns = merged.columns().stream().map(Column::name).toList();
    assertThat(
            text(
                scripted.applyTo(production.schema).table("t"),
                production.rowsAfter(scripted),
                columns))
        .as(script)
        .isEqualTo(text(merged, production.rowsAfter(diff.forProduction()), columns));
  }

  @Override
  public Outcome rebase(String name) {
    Database branch = databases.get(name);
    MergeResult diff = diff(branch);
    return diff.isClean()
        ? follow(branch, diff.forBranch(), diff.forProduction())
        : Outcome.CONFLICT;
  }

  private Outcome follow(Database branch, SchemaChange change, SchemaChange edits) {
    try {
      branch.apply(change);
    } catch (SqlException _) {
      return Outcome.MISFIT;
    }
    anchor(branch, edits);
    return Outcome.DONE;
  }

  private void anchor(Database branch, SchemaChange edits) {
    branch.base = production.schema;
    branch.edits = stored(edits);
    branch.mergesSeen = merges.size();
  }

  private MergeResult diff(Database branch) {
    SchemaChange since =
        merges.stream().skip(branch.mergesSeen).reduce(SchemaChange.NONE, SchemaChange::then);
    MergeResult diff = ThreeWayMerge.merge(branch.base, since, branch.edits);
    assertThat(ThreeWayMerge.merge(branch.base, branch.edits, since).isClean())
        .as("the verdict with the sides swapped")
        .isEqualTo(diff.isClean());
    return diff;
  }

  @Override
  public Table table(String database) {
    return databases.get(database).table();
  }

  @Override
  public List<String> rows(String database, Collection<String> columns) {
    return text(table(database), databases.get(database).rows, columns);
  }

  @Override
  public Optional<List<String>> olderRows(Collection<String> columns) {
    if (merges.getLast().isEmpty()) {
      return Optional.of(rows(TestCluster.PRODUCTION, columns));
    }
    var last = (TableChange.Altered) merges.getLast().tables().getFirst();
    return last.rows()
        .inverse(last.before())
        .map(back -> text(last.before(), translate(production.rows, back.rows()), columns));
  }

  private static SchemaChange stored(SchemaChange change) {
    return Wire.decode(SchemaChange.class, Wire.encode(SchemaChange.class, change));
  }

  private static SortedMap<Integer, Bytes> translate(
      SortedMap<Integer, Bytes> rows, RowMapping mapping) {
    Translator translator = new Translator(mapping);
    return new TreeMap<>(Maps.transformValues(rows, row -> translator.translate(row).row()));
  }

  private static List<String> text(
      Table table, SortedMap<Integer, Bytes> rows, Collection<String> columns) {
    return rows.values().stream()
        .map(row -> Splitter.on('|').splitToList(StoredRows.text(table, List.of(row)).getFirst()))
        .map(values ->
            columns.stream()
                .map(name -> values.get(table.position(table.column(name).id())))
                .collect(Collectors.joining("|")))
        .toList();
  }
}
