package io.anabranch.catalog.service;

import io.anabranch.api.ApiException;
import io.anabranch.api.BackfillPlan;
import io.anabranch.api.Problem;
import io.anabranch.base.SqlException;
import io.anabranch.catalog.drive.Leader;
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
import io.anabranch.sql.syntax.Write;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.IntStream;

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
    Schema schema = state.production().current();
    Table table =
        schema
            .findTable(name.name())
            .filter(name::standsFor)
            .orElseThrow(() -> bad("production has no table " + name));
    if (write instanceof Write.Update update) {
      requireKeyKept(update, table, schema);
    }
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
            schema.version(),
            rows(table),
            parts(table, alias));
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
      parts.add(new BackfillPlan.Part(shard, slotOn(shard), condition, key));
    }
    // Without a primary key the shard key may be NULL, which no range holds.
    if (!table.hasPrimaryKey() && key.size() > 1) {
      parts.add(
          new BackfillPlan.Part(shards, slotOn(0), shardKey + " IS NULL", List.of(key.getLast())));
    }
    return parts;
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
