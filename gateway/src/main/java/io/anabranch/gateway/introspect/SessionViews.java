package io.anabranch.gateway.introspect;

import com.google.common.collect.ImmutableMap;
import io.anabranch.gateway.introspect.SessionSurvey.Lock;
import io.anabranch.gateway.session.AdvisoryLocks;
import io.anabranch.model.type.DateTimes;
import io.anabranch.model.type.Type;
import io.anabranch.net.NodeId;
import io.anabranch.protocol.control.Activity;
import io.anabranch.protocol.control.SessionRequests.SessionReport;
import io.anabranch.protocol.sql.LockRequests;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The views pg_stat_activity and pg_locks. */
final class SessionViews {
  static final ImmutableMap<String, SystemTable<?>> VIEWS =
      ImmutableMap.of("pg_stat_activity", activity(), "pg_locks", locks());

  private record Row(NodeId gateway, SessionReport session, @Nullable Lock awaited) {
    Activity activity() {
      return session.activity();
    }
  }

  private SessionViews() {}

  private static List<Row> rowsOf(SessionSurvey survey) {
    return survey.sessions().stream()
        .map(seen ->
            new Row(
                seen.gateway(), seen.report(), survey.awaitedBy(seen.report().pid()).orElse(null)))
        .toList();
  }

  private static SystemTable<?> activity() {
    return SystemTable.live(execution -> rowsOf(SessionSurvey.of(execution)))
        .number("datid", row -> Oids.ofDatabase(row.session().database()))
        .name("datname", row -> row.session().database())
        .number("pid", row -> row.session().pid())
        .number("leader_pid", _ -> null)
        .fixed("usesysid", Oids.OWNER)
        .name("usename", row -> row.session().user())
        .text("application_name", row -> row.activity().application())
        .text("client_addr", row -> row.session().clientAddress())
        .nulls("client_hostname")
        .number("client_port", row -> row.session().clientPort())
        .column("backend_start", Type.TIMESTAMPTZ, row -> time(row.session().started()))
        .column("xact_start", Type.TIMESTAMPTZ, row -> time(row.activity().transactionStart()))
        .column("query_start", Type.TIMESTAMPTZ, row -> time(row.activity().queryStart()))
        .column("state_change", Type.TIMESTAMPTZ, row -> time(row.activity().since()))
        .text("wait_event_type", row -> row.awaited() == null ? null : "Lock")
        .text("wait_event", row -> row.awaited() == null ? null : typeOf(row.awaited()))
        .text("state", row -> row.activity().state().label())
        .nulls("backend_xid backend_xmin")
        .column("query_id", Type.BIGINT, _ -> null)
        .text("query", row -> row.activity().query())
        .fixed("backend_type", "client backend")
        .text("gateway", row -> row.gateway().name());
  }

  private static SystemTable<?> locks() {
    return SystemTable.live(execution -> SessionSurvey.of(execution).locks())
        .text("locktype", SessionViews::typeOf)
        .number("database", lock -> Oids.ofDatabase(lock.owner().database()))
        .number(
            "relation",
            lock ->
                lock.lock().subject() instanceof LockRequests.Rows(long object)
                    ? Oids.ofId(object)
                    : null)
        .nulls("page tuple virtualxid transactionid")
        .column("classid", Type.BIGINT, lock -> advisoryPart(lock, 0))
        .column("objid", Type.BIGINT, lock -> advisoryPart(lock, 1))
        .column("objsubid", Type.SMALLINT, lock -> advisoryPart(lock, 2))
        .nulls("virtualtransaction")
        .number("pid", lock -> lock.owner().pid())
        .text(
            "mode", lock -> typeOf(lock).equals("relation") ? "RowExclusiveLock" : "ExclusiveLock")
        .flag("granted", Lock::isGranted)
        .fixed("fastpath", false)
        .column("waitstart", Type.TIMESTAMPTZ, _ -> null)
        .number("shard", Lock::shard);
  }

  private static String typeOf(Lock lock) {
    return switch (lock.lock().subject()) {
      case LockRequests.Advisory _ -> "advisory";
      case LockRequests.Rows _ -> lock.isGranted() ? "relation" : "tuple";
    };
  }

  /** PostgreSQL shows a key as two unsigned halves, and then how many numbers were given. */
  private static @Nullable Long advisoryPart(Lock lock, int part) {
    if (!(lock.lock().subject() instanceof LockRequests.Advisory(String text))) {
      return null;
    }
    List<Long> key = AdvisoryLocks.decode(text);
    long high = key.size() == 1 ? key.getFirst() >>> Integer.SIZE : key.getFirst();
    return List.of(high, key.getLast(), (long) key.size()).get(part) & 0xffffffffL;
  }

  private static @Nullable Long time(long epochMillis) {
    return epochMillis == 0 ? null : DateTimes.ofEpochMillis(epochMillis);
  }
}
