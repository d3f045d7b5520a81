package io.anabranch.gateway.introspect;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Lists;
import com.google.common.hash.Hashing;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.base.version.VersionGate;
import io.anabranch.gateway.activity.SessionDirectory;
import io.anabranch.gateway.exec.Exchange;
import io.anabranch.gateway.session.Databases;
import io.anabranch.gateway.session.Session;
import io.anabranch.model.schema.IndexId;
import io.anabranch.model.schema.Table;
import io.anabranch.model.schema.TableId;
import io.anabranch.model.type.DateTimes;
import io.anabranch.model.type.Type;
import io.anabranch.net.NodeId;
import io.anabranch.net.Request;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.protocol.control.TrafficRequests;
import io.anabranch.protocol.control.TrafficRequests.Counted;
import io.anabranch.protocol.control.TrafficRequests.Scans;
import io.anabranch.protocol.control.TrafficRequests.Totals;
import io.anabranch.query.run.Execution;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The views of what all production's gateways have run. A silent one is named in a warning. */
final class StatementViews {
  static final ImmutableMap<String, SystemTable<?>> VIEWS =
      ImmutableMap.of(
          "pg_stat_statements", statements(),
          "pg_stat_user_indexes", indexes(),
          "pg_stat_user_tables", tables());

  /** Bounds the memory of the answers that are not summed yet. */
  private static final int GATEWAYS_AT_ONCE = 4;

  private record KeyUse(Catalog.Key key, @Nullable Long scans) {}

  private record TableUse(
      Table table, @Nullable Long wholeScans, @Nullable Long indexScans, @Nullable Long rows) {}

  private StatementViews() {}

  private static SystemTable<?> statements() {
    return SystemTable.live(StatementViews::counted)
        .fixed("userid", Oids.OWNER)
        .number("dbid", _ -> Oids.ofDatabase(Databases.PRODUCTION))
        .fixed("toplevel", true)
        .column(
            "queryid",
            Type.BIGINT,
            row -> Hashing.farmHashFingerprint64().hashUnencodedChars(row.sql()).asLong())
        .text("query", Counted::sql)
        .column("calls", Type.BIGINT, row -> row.totals().calls())
        .column("total_exec_time", Type.DOUBLE, row -> row.totals().nanos() / 1e6)
        .column("max_exec_time", Type.DOUBLE, row -> row.totals().longestNanos() / 1e6)
        .column(
            "mean_exec_time",
            Type.DOUBLE,
            row -> row.totals().nanos() / 1e6 / Math.max(1, row.totals().calls()))
        .column("rows", Type.BIGINT, row -> row.totals().rows())
        .name("usename", Counted::user)
        .column(
            "last_seen",
            Type.TIMESTAMPTZ,
            row -> DateTimes.ofEpochMillis(row.totals().lastMillis()));
  }

  private static SystemTable<?> indexes() {
    return SystemTable.ofSchema(
            execution -> {
              Scans scans = scans(execution);
              return Catalog.of(execution).keys().stream()
                  .map(key ->
                      new KeyUse(
                          key,
                          scans == null
                              ? null
                              : scans.ofIndexes().getOrDefault(key.index().id(), 0L)))
                  .toList();
            })
        .number("relid", use -> Oids.of(use.key().table().id()))
        .number("indexrelid", use -> use.key().oid())
        .name("schemaname", use -> use.key().table().schemaName())
        .name("relname", use -> use.key().table().name())
        .name("indexrelname", use -> use.key().index().name())
        .column("idx_scan", Type.BIGINT, KeyUse::scans);
  }

  private static SystemTable<?> tables() {
    return SystemTable.ofSchema(
            execution -> {
              Scans scans = scans(execution);
              Sizes sizes = Sizes.of(execution);
              return Catalog.of(execution).tables().stream()
                  .map(table ->
                      new TableUse(
                          table,
                          scans == null ? null : scans.ofTables().getOrDefault(table.id(), 0L),
                          scans == null ? null : indexScans(table, scans),
                          sizes.rows(table)))
                  .toList();
            })
        .number("relid", use -> Oids.of(use.table().id()))
        .name("schemaname", use -> use.table().schemaName())
        .name("relname", use -> use.table().name())
        .column("seq_scan", Type.BIGINT, TableUse::wholeScans)
        .column("idx_scan", Type.BIGINT, TableUse::indexScans)
        .column("n_live_tup", Type.BIGINT, TableUse::rows);
  }

  private static long indexScans(Table table, Scans scans) {
    return Stream.concat(
            Stream.of(table.primaryKey().id()), table.indexes().stream().map(index -> index.id()))
        .mapToLong(id -> scans.ofIndexes().getOrDefault(id, 0L))
        .sum();
  }

  private static List<Counted> counted(Execution execution) {
    record Key(String user, String sql) {}
    Session session = Exchange.of(execution).session();
    Map<Key, Totals> sums = new LinkedHashMap<>();
    if (isOnProduction(session)) {
      var viewer = session.services().sessions().viewer(session.id());
      askAll(
          session,
          new TrafficRequests.ListStatements(viewer),
          session.services().statistics().list(viewer),
          list -> {
            for (Counted each : list.statements()) {
              var key = new Key(each.user(), each.sql());
              if (!sums.containsKey(key)) {
                execution.hold(List.of(each.sql()), "the list of statements");
              }
              sums.merge(key, each.totals(), Totals::plus);
            }
          });
    }
    return sums.entrySet().stream()
        .map(sum -> new Counted(sum.getKey().user(), sum.getKey().sql(), sum.getValue()))
        .toList();
  }

  /** Returns null on a branch, where nothing is counted. */
  private static @Nullable Scans scans(Execution execution) {
    Session session = Exchange.of(execution).session();
    if (!isOnProduction(session)) {
      return null;
    }
    Map<IndexId, Long> ofIndexes = new HashMap<>();
    Map<TableId, Long> ofTables = new HashMap<>();
    askAll(
        session,
        new TrafficRequests.ReadScans(),
        session.services().statistics().scans(),
        scans -> {
          scans.ofIndexes().forEach((id, count) -> ofIndexes.merge(id, count, Long::sum));
          scans.ofTables().forEach((id, count) -> ofTables.merge(id, count, Long::sum));
        });
    return new Scans(ofIndexes, ofTables);
  }

  private static boolean isOnProduction(Session session) {
    return session.databaseId().equals(DatabaseId.PRODUCTION);
  }

  private static <R> void askAll(Session session, Request<R> request, R own, Consumer<R> answers) {
    answers.accept(own);
    SessionDirectory directory = session.services().sessions();
    List<NodeId> others = directory.otherGateways();
    if (!others.isEmpty() && !VersionGate.allows(TrafficRequests.VERSION)) {
      warn(session, "only this gateway's statements are counted until: anabranch upgrade finish");
      return;
    }
    for (List<NodeId> some : Lists.partition(others, GATEWAYS_AT_ONCE)) {
      session.cancellation().check();
      Map<NodeId, R> given = directory.askOthers(some, request);
      given.values().forEach(answers);
      some.stream()
          .filter(gateway -> !given.containsKey(gateway))
          .forEach(gateway ->
              warn(
                  session,
                  "gateway "
                      + gateway.name()
                      + " does not answer, so its statements are left out"));
    }
  }

  private static void warn(Session session, String message) {
    session.warn(new SqlException(SqlState.WARNING, message));
  }
}
