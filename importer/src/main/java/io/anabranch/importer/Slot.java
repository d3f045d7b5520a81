package io.anabranch.importer;

import io.anabranch.api.ApiException;
import io.anabranch.api.Problem;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import org.postgresql.PGConnection;
import org.postgresql.replication.LogSequenceNumber;
import org.postgresql.replication.PGReplicationStream;
import org.postgresql.replication.ReplicationSlotInfo;

/** The replication slot and the publication that an import keeps on the source, under one name. */
record Slot(String name) {
  private static final int PUBLISHES_GENERATED_FROM = 18;
  private static final String OWN =
      " FROM pg_replication_slots WHERE slot_name = ? AND database = current_database()";

  /** A snapshot that lasts while its connection does, and its exact place in the log. */
  record Snapshot(String name, long position) {}

  Slot {
    if (!name.matches("[a-z0-9_]+")) {
      throw new ApiException(Problem.Kind.FAILED, "the import's record in production is damaged");
    }
  }

  /**
   * Returns whether the source can send all from a position on. Asked for one outside its slot's
   * reach, it would skip transactions without a word.
   */
  boolean reaches(Connection source, long position) throws SQLException {
    return !Sql.texts(
            source,
            "SELECT slot_name"
                + OWN
                + " AND wal_status IS DISTINCT FROM 'lost' AND ? BETWEEN confirmed_flush_lsn - '0/0' AND pg_current_wal_flush_lsn() - '0/0'",
            name,
            position)
        .isEmpty();
  }

  boolean isOn(Connection source) throws SQLException {
    return isPublishing(source) || !Sql.texts(source, "SELECT slot_name" + OWN, name).isEmpty();
  }

  private boolean isPublishing(Connection source) throws SQLException {
    return !Sql.texts(source, "SELECT pubname FROM pg_publication WHERE pubname = ?", name)
        .isEmpty();
  }

  /** Publishes exactly the planned tables, and returns whether that changed anything. */
  boolean publish(Connection source, SourceSchema schema, Plan plan) throws SQLException {
    List<SourceTable> wanted = plan.tables();
    boolean isNew = !isPublishing(source);
    if (isNew) {
      // From 18 on, a table whose identity is the full row refuses updates without this option.
      Sql.run(
          source,
          "CREATE PUBLICATION "
              + name
              + (source.getMetaData().getDatabaseMajorVersion() >= PUBLISHES_GENERATED_FROM
                  ? " WITH (publish_generated_columns = stored)"
                  : ""));
    }
    boolean changed = isNew;
    // One table at a time, so that no lock is held while another is awaited.
    for (SourceTable table : schema.tables()) {
      if (table.published() != wanted.contains(table)) {
        String verb = table.published() ? "DROP" : "ADD";
        Sql.run(
            source, "ALTER PUBLICATION %s %s TABLE ONLY %s".formatted(name, verb, table.name()));
        changed = true;
      }
    }
    return changed;
  }

  /** Makes the slot anew, and returns its start. That waits for the transactions that are open. */
  long recreate(Connection source) throws SQLException {
    dropSlot(source);
    return Long.parseLong(
        Sql.text(
            source,
            "SELECT lsn - '0/0' FROM pg_create_logical_replication_slot(?::name, 'pgoutput')",
            name));
  }

  Snapshot export(Connection replication) throws SQLException {
    ReplicationSlotInfo slot =
        replication
            .unwrap(PGConnection.class)
            .getReplicationAPI()
            .createReplicationSlot()
            .logical()
            .withSlotName(name + "_copy_" + UUID.randomUUID().toString().substring(0, 8))
            .withOutputPlugin("pgoutput")
            .withTemporaryOption()
            .make();
    return new Snapshot(String.valueOf(slot.getSnapshotName()), slot.getConsistentPoint().asLong());
  }

  PGReplicationStream stream(Connection source, Connection replication, long position)
      throws SQLException {
    endReader(source);
    return replication
        .unwrap(PGConnection.class)
        .getReplicationAPI()
        .replicationStream()
        .logical()
        .withSlotName(name)
        .withStartPosition(LogSequenceNumber.valueOf(position))
        .withSlotOption("proto_version", 1)
        .withSlotOption("publication_names", name)
        .withStatusInterval(1, TimeUnit.SECONDS)
        // The source may forget only what production has committed.
        .withAutomaticFlush(false)
        .start();
  }

  void drop(Connection source) throws SQLException {
    dropSlot(source);
    Sql.run(source, "DROP PUBLICATION IF EXISTS " + name);
  }

  private void dropSlot(Connection source) throws SQLException {
    endReader(source);
    Sql.texts(source, "SELECT pg_drop_replication_slot(slot_name)" + OWN, name);
  }

  /** The session of a command that has died or hangs would keep the slot for a minute or more. */
  private void endReader(Connection source) throws SQLException {
    Sql.texts(
        source,
        "SELECT pg_terminate_backend(active_pid, 5000)" + OWN + " AND active_pid IS NOT NULL",
        name);
  }

  String leftBehind() {
    return "The replication slot %s is left on the source, which keeps its log until the import goes on. To give the import up, run 'anabranch import cancel', and on the source: %s"
        .formatted(name, removal());
  }

  String abandoned() {
    return "The replication slot %s is left on the source, and keeps its log from being dropped. Run there: %s"
        .formatted(name, removal());
  }

  private String removal() {
    return "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE slot_name = '%1$s'; DROP PUBLICATION IF EXISTS %1$s;"
        .formatted(name);
  }
}
