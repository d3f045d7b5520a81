package io.anabranch.catalog.service;

import static io.anabranch.sql.syntax.Term.Form.Kind.IS_NULL;
import static io.anabranch.sql.syntax.Term.Form.Kind.NOT;

import io.anabranch.api.ApiException;
import io.anabranch.api.BackfillPlan;
import io.anabranch.api.Problem;
import io.anabranch.base.SqlException;
import io.anabranch.base.version.VersionGate;
import io.anabranch.catalog.drive.Leader;
import io.anabranch.catalog.drive.Overlapping;
import io.anabranch.catalog.state.CatalogState;
import io.anabranch.model.row.Sharding;
import io.anabranch.model.schema.Cascades;
import io.anabranch.model.schema.Column;
import io.anabranch.model.schema.Schema;
import io.anabranch.model.schema.Table;
import io.anabranch.model.type.Type;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.protocol.SwitchRequests;
import io.anabranch.sql.parse.Parser;
import io.anabranch.sql.parse.StatementText;
import io.anabranch.sql.print.SqlPrinter;
import io.anabranch.sql.syntax.Parsed;
import io.anabranch.sql.syntax.RelationName;
import io.anabranch.sql.syntax.Syntax;
import io.anabranch.sql.syntax.Term;
import io.anabranch.sql.syntax.Write;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The catalog's part of {@code backfill}, which does the rest as an SQL client. */
final class BackfillPlanner {
  private final Leader leader;

  BackfillPlanner(Leader leader) {
    this.leader = leader;
  }

  BackfillPlan plan(Caller caller, BackfillPlan.Request request) {
    String sql = Objects.requireNonNullElse(request.sql(), "");
    List<Parsed> statements = parse(sql);
    if (statements.size() != 1
        || !(statements.getFirst().statement() instanceof Write.OfTable write)
        || write instanceof Write.Insert
        || !write.returning().isEmpty()) {
      throw bad("a backfill is one UPDATE or DELETE, without WITH or RETURNING");
    }
    RelationName name = write.table().name();
    CatalogState state = leader.term().state();
    Schema schema = Overlapping.schema(state);
    Table table =
        schema
            .findAnswering(name.name())
            .filter(name::standsFor)
            .orElseThrow(() -> bad("production has no table " + name));
    if (write instanceof Write.Update update) {
      requireKeyKept(update, table, schema);
    }
    var reads = new BackfillReads(schema, table, write);
    reads
        .findWritten()
        .ifPresent(written -> {
          throw Guards.refused(
              "a backfill cannot read %s in other rows while it changes that, since each batch would see the earlier ones. Put what it reads into a constant or another table first. A column's name without a table's counts for every table that has it"
                  .formatted(written));
        });
    String text = statements.getFirst().text();
    StatementText.Split split = StatementText.atWhere(text);
    String alias = SqlPrinter.identifier(write.table().alias());
    var plan =
        new BackfillPlan(
            StatementText.fingerprint(text),
            split.head(),
            split.condition(),
            SqlPrinter.name(table) + " AS " + alias,
            target(write, table),
            state.production().keysKeptSince(table.id()),
            reads.meaning(),
            reads.columns().mapToLong(state.production()::valuesKeptSince).max().orElse(0),
            skipsDoneRows(write),
            schema.version(),
            rows(table),
            parts(table, alias),
            reads.readsClock(),
            VersionGate.allows(7));
    if (Boolean.TRUE.equals(request.again())) {
      return plan;
    }
    caller.once(
        leader.term(),
        draft -> {
          draft.audit(caller.name(), "backfill", CatalogState.PRODUCTION_NAME, text);
          return 0;
        });
    return plan;
  }

  private static List<Parsed> parse(String sql) {
    try {
      return Parser.parse(sql);
    } catch (SqlException e) {
      throw bad(e.getMessage());
    }
  }

  private static void requireKeyKept(Write.Update update, Table table, Schema schema) {
    for (Write.Assignment assignment : update.assignments()) {
      Cascades cascades =
          Cascades.ofUpdate(
              schema,
              table,
              table.findColumn(assignment.column()).map(Column::id).stream().toList());
      if (table.keyColumns().stream().map(Column::id).anyMatch(cascades::maySet)) {
        throw bad(
            "a backfill cannot set %s, since a row with a new key could be reached twice"
                .formatted(assignment.column()));
      }
    }
  }

  private static String target(Write.OfTable write, Table table) {
    List<Long> ids = new ArrayList<>(List.of(table.id().value()));
    if (write instanceof Write.Update update) {
      for (Write.Assignment assignment : update.assignments()) {
        table.findColumn(assignment.column()).ifPresent(column -> ids.add(column.id().value()));
      }
    }
    return ids.toString();
  }

  /** Returns whether the statement plainly does nothing more to a row that it has changed. */
  private static boolean skipsDoneRows(Write.OfTable write) {
    // A second pass would give the rows that a random condition left out another chance.
    if (Syntax.all(write, Term.Call.class).stream()
        .anyMatch(call -> call.name().equals("random"))) {
      return false;
    }
    if (!(write instanceof Write.Update update)) {
      return true;
    }
    List<Term> conditions =
        Stream.ofNullable(update.where()).flatMap(BackfillPlanner::conjuncts).toList();
    BiPredicate<Write.Assignment, Term.Form.Kind> requires =
        (assignment, test) ->
            Stream.of(
                    new Term.Name(null, assignment.column()),
                    new Term.Name(update.table().alias(), assignment.column()))
                .anyMatch(name -> conditions.contains(new Term.Form(test, List.of(name))));
    return update.assignments().stream().allMatch(each -> requires.test(each, IS_NULL))
        || update.assignments().stream()
            .anyMatch(each ->
                each.value().equals(new Term.Truth(true))
                    && (requires.test(each, NOT) || requires.test(each, IS_NULL)));
  }

  private static Stream<Term> conjuncts(Term term) {
    return term instanceof Term.Form form && form.kind() == Term.Form.Kind.AND
        ? form.operands().stream().flatMap(BackfillPlanner::conjuncts)
        : Stream.of(term);
  }

  private static Type widest(Type type) {
    return type.isInteger() ? Type.BIGINT : type.unlimited();
  }

  private long rows(Table table) {
    return leader.production().askAll(new SwitchRequests.Measure(DatabaseId.PRODUCTION)).stream()
        .flatMap(sizes -> sizes.tables().stream())
        .filter(size -> size.table().equals(table.id()))
        .mapToLong(SwitchRequests.TableSize::rows)
        .sum();
  }

  private List<BackfillPlan.Part> parts(Table table, String alias) {
    Function<Column, BackfillPlan.KeyColumn> written =
        column ->
            new BackfillPlan.KeyColumn(
                alias + "." + SqlPrinter.identifier(column.name()),
                widest(column.type()).sqlName());
    List<BackfillPlan.KeyColumn> key = table.keyColumns().stream().map(written).toList();
    String shardKey = written.apply(table.column(table.shardKey())).name();
    int shards = table.shardsUsed(leader.production().count());
    List<BackfillPlan.Part> parts = new ArrayList<>();
    for (int shard = 0; shard < shards; shard++) {
      String condition =
          shards == 1
              ? shardKey + " IS NOT NULL"
              : "anabranch_shard_of(" + shardKey + ") = " + shard;
      parts.add(new BackfillPlan.Part(shard, slotOn(shard), condition, key, watch(table, shard)));
    }
    // Without a primary key the shard key may be NULL, which no range holds.
    if (!table.hasPrimaryKey() && key.size() > 1) {
      int home = Sharding.shardOf(table.column(table.shardKey()).type(), null, shards);
      parts.add(
          new BackfillPlan.Part(
              shards,
              slotOn(0),
              shardKey + " IS NULL",
              List.of(key.getLast()),
              watch(table, home)));
    }
    return parts;
  }

  private static BackfillPlan.Watch watch(Table table, int shard) {
    return new BackfillPlan.Watch(table.id().value(), shard);
  }

  private int slotOn(int shard) {
    return IntStream.iterate(0, slot -> slot + 1)
        .filter(slot ->
            Sharding.shardOf(Type.INTEGER, (long) slot, leader.production().count()) == shard)
        .findFirst()
        .orElseThrow();
  }

  private static ApiException bad(String message) {
    return new ApiException(Problem.Kind.BAD_REQUEST, message);
  }
}
