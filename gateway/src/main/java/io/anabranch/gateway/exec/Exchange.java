package io.anabranch.gateway.exec;

import com.google.common.collect.Sets;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.gateway.session.Session;
import io.anabranch.model.expr.Environment;
import io.anabranch.model.schema.Table;
import io.anabranch.model.schema.TableId;
import io.anabranch.model.type.Zone;
import io.anabranch.protocol.client.ReadPoint;
import io.anabranch.protocol.client.Result;
import io.anabranch.query.run.Execution;
import io.anabranch.query.run.MemoryBudget;
import io.anabranch.query.run.ParameterSlots;
import io.anabranch.query.run.RowSource;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One run of a statement as the gateway sees it: its session, and the instant at which it reads the
 * shards.
 */
public final class Exchange implements Execution.Host {
  private final Session session;
  private Set<TableId> warnedOf = Set.of();
  private @Nullable ReadSet reads;
  private @Nullable ReadSet onlyRead;
  private @Nullable ReadPoint readPoint;
  private LinkedReads.@Nullable Answer linked;
  private boolean sentToShards;
  private boolean askedShards;
  private boolean schemaIsSure;
  private boolean cursor;
  private boolean startsAtFetch;
  private boolean readsSequence;

  private Exchange(Session session) {
    this.session = session;
  }

  public static Execution begin(Session session, ParameterSlots slots, List<Object> parameters) {
    return new Execution(new Exchange(session), slots, parameters);
  }

  public static Exchange of(Execution execution) {
    return (Exchange) execution.host();
  }

  public Session session() {
    return session;
  }

  public int shardCount() {
    return session.services().cluster().shardCount();
  }

  /**
   * Says that the statement may go to the shards more than once, for these reads. Only the first
   * call counts, so it must name them all.
   */
  public void expect(ReadSet several) {
    if (reads == null) {
      reads = several;
    }
  }

  /** Names the statement's one read, which chooses its own instant unless a row comes first. */
  public void expectOnly(ReadSet read) {
    onlyRead = read;
  }

  void noteLinked(LinkedReads.Answer answer) {
    linked = answer;
  }

  /** Returns whether one answer has brought the rows of all the statement's reads. */
  public boolean isLinked() {
    return linked != null;
  }

  public RowSource linkedRows(LinkedReads.Read read, Execution execution) {
    return Objects.requireNonNull(linked).rows(read, execution);
  }

  /** Notes that other statements may run before this one's last row is sent. */
  public void noteCursor() {
    cursor = true;
  }

  /** Notes that a cursor must compute nothing until a row is asked for. */
  public void noteStartAtFetch() {
    startsAtFetch = true;
  }

  public boolean startsAtFetch() {
    return startsAtFetch;
  }

  public boolean isCursor() {
    return cursor;
  }

  /**
   * Notes that it looks at tables only for a sequence's position, which a dump needs in any case.
   */
  public void noteSequenceRead() {
    readsSequence = true;
  }

  void noteSent() {
    sentToShards = true;
  }

  /** Returns whether a shard has had the chance to find the plan stale. */
  public boolean wasSent() {
    return sentToShards || askedShards;
  }

  /** Makes sure that the planned schema is the newest, if a write has ended without any shard. */
  public void requireSchemaOfWrite(long version) {
    if (!askedShards) {
      session.confirmation().require(version);
    }
  }

  /** Takes note of the shards' answer, and warns of misfits, once for each table. */
  public void noteResult(Result result, Table table) {
    askedShards = true;
    if (result.misfits() && !warnedOf.contains(table.id())) {
      warnedOf = Sets.union(warnedOf, Set.of(table.id())).immutableCopy();
      String message =
          "table \""
              + table.name()
              + "\" has production rows that do not fit this branch's schema (misfits)";
      String hint = "Run `anabranch branch misfits " + session.databaseName() + "` to list them.";
      // pg_dump shows no warning.
      if (session.settings().areOfDump() && !readsSequence) {
        throw new SqlException(
            SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
            message,
            "A dump would lack them, or fail to load. --exclude-table-data leaves out the table's rows.",
            hint);
      }
      session.warn(new SqlException(SqlState.WARNING, message, null, hint));
    }
  }

  /**
   * Makes sure that the planned schema is production's or the branch's, also for reads that are
   * still to come or were never needed. Once a row has gone to the client, the statement can no
   * longer be planned again.
   */
  public void requireSchema(Execution execution, long version) {
    if (session.isolation().transactionPoint() != null) {
      return;
    }
    if (!askedShards && onlyRead != null) {
      expect(onlyRead);
    }
    if (reads != null) {
      session.isolation().requireSchema(Objects.requireNonNull(readPoint(execution)), version);
      schemaIsSure = true;
    } else if (!askedShards) {
      session.confirmation().require(version);
    }
  }

  /** Returns whether a read that is still to come may make the statement start again. */
  public boolean mayNeedNewInstant() {
    return readPoint != null && readPoint.lacksShards();
  }

  /** Returns whether it has its first row, and an instant for the reads that are still to come. */
  public boolean isSchemaSure() {
    return schemaIsSure;
  }

  /** Returns the instant to read as of, or null if the statement's only read may choose one. */
  @Nullable ReadPoint readPoint(Execution execution) {
    ReadPoint ofTransaction = session.isolation().transactionPoint();
    if (ofTransaction != null) {
      return ofTransaction;
    }
    if (readPoint == null && reads != null) {
      readPoint = reads.choose(execution);
    }
    return readPoint;
  }

  @Override
  public Environment environment() {
    return session.work().statementEnvironment();
  }

  @Override
  public Zone zone() {
    return session.settings().zone();
  }

  @Override
  public MemoryBudget memory() {
    return session.services().memory();
  }

  @Override
  public Path scratch() {
    return session.services().scratch();
  }

  @Override
  public long freeScratchBytes() {
    return scratch().toFile().getUsableSpace();
  }

  @Override
  public long nanos() {
    return session.services().scheduler().nanos();
  }

  @Override
  public void checkCancelled() {
    session.cancellation().check();
  }

  @Override
  public void yieldAndCheck() {
    session.cancellation().yieldAndCheck();
  }

  @Override
  public void close() {
    if (readPoint != null) {
      readPoint.close();
    }
  }
}
