package io.anabranch.gateway.plan;

import io.anabranch.gateway.exec.Outcome;
import io.anabranch.model.schema.ColumnId;
import io.anabranch.model.schema.TableId;
import io.anabranch.model.type.Type;
import io.anabranch.query.access.AccessPath;
import io.anabranch.query.bind.Positions;
import io.anabranch.query.bind.ResultColumn;
import io.anabranch.query.run.Execution;
import io.anabranch.query.run.ParameterSlots;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A statement planned on one version of a schema. Sessions share it.
 *
 * @param arrayParameters the parameters that are arrays of their type
 * @param columns the result's columns, or null if the statement gives no rows
 * @param verb what to call it when a read-only transaction refuses it
 * @param readsCatalogs whether it names a system catalog that shows the schema
 * @param needsNewestSchema whether it is only explained, or uses a type or a sequence or acts on a
 *     view's rows before any shard sees it
 * @param returnsDeleted whether its rows may be all that is left of rows that it deletes
 * @param heapBytes about what it takes beyond what follows from the length of its statement
 */
public record Planned(
    long schemaVersion,
    List<Type> parameterTypes,
    List<ParameterUses.Use> parameterUses,
    Set<Integer> arrayParameters,
    ParameterSlots slots,
    @Nullable List<ResultColumn> columns,
    Positions positions,
    Command command,
    Effect effect,
    String verb,
    boolean usesTables,
    boolean readsCatalogs,
    Tables tables,
    boolean needsNewestSchema,
    boolean returnsDeleted,
    long heapBytes) {
  public static final String TRUNCATE = "TRUNCATE TABLE";

  public boolean writes() {
    return effect == Effect.WRITES || effect == Effect.WRITES_AT_ONCE;
  }

  /**
   * The stored tables that it reads, and those whose rows it locks.
   *
   * @param written those that it names to write, without what foreign keys reach from them
   * @param isOneScan whether its rows are those that one request to the shards gives
   * @param skipsChangedRows whether its cursor leaves out the rows that its transaction changes
   * @param paths how it finds all those rows
   * @param fetched the columns from which its queries take values, and do not only choose rows
   */
  public record Tables(
      Set<TableId> read,
      Set<TableId> locked,
      Set<TableId> written,
      boolean isOneScan,
      boolean skipsChangedRows,
      List<AccessPath> paths,
      Set<ColumnId> fetched) {}

  /** Runs the statement. */
  public interface Command {
    Outcome run(Execution execution);
  }

  /** What a statement does to rows, from least to most. */
  public enum Effect {
    READS,
    LOCKS,
    /** Writes in one step, so it needs no transaction around it. */
    WRITES_AT_ONCE,
    WRITES
  }
}
