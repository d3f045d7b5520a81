package io.anabranch.protocol;

import io.anabranch.base.Bytes;
import io.anabranch.base.Wire;
import io.anabranch.base.WireTag;
import io.anabranch.base.version.VersionGate;
import io.anabranch.model.change.RowMapping;
import io.anabranch.model.schema.IndexId;
import io.anabranch.model.schema.TableId;
import io.anabranch.net.Done;
import io.anabranch.net.Request;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What the catalog sends to shard leaders to switch a schema. Every request may be repeated. Switch
 * ids and attempts only rise, and a shard refuses one that it knows to have ended. Several switches
 * of production may be pending, but only one at a time is armed.
 */
public final class SwitchRequests {
  /** The shard of each cluster that holds the decision records. */
  public static final int DECISION_SHARD = 0;

  private SwitchRequests() {}

  /** How an attempt ends. */
  public enum Outcome {
    @WireTag(0x0bdb5c)
    COMMIT,
    @WireTag(0xdcfe70)
    ABORT
  }

  /** Where a shard is in a switch. */
  public enum Phase {
    @WireTag(0x63a039)
    UNKNOWN,
    @WireTag(0x38ef37)
    BUILDING,
    @WireTag(0xc2e2cf)
    VERIFYING,
    @WireTag(0x61d4a7)
    PAUSED,
    @WireTag(0x066f91)
    READY,
    @WireTag(0x637ec9)
    ARMED,
    @WireTag(0x9756c4)
    SWAPPED,
    @WireTag(0x0066e5)
    CANCELLED,
    @WireTag(0x4e0f05)
    FAILED
  }

  /**
   * What keeps a shard from being READY.
   *
   * @param done the share of the work that is behind it, verification included
   * @param what words that follow "waits for"
   */
  public record Wait(double done, String what) {
    /** The shadows are ready, and no swap may come before a large commit has drained. */
    public static final Wait LARGE_COMMIT = new Wait(1, "a large transaction to end");

    /** Said once each time that writes have made the search for orphans start again. */
    public static final Wait NEW_SEARCH = new Wait(1, "a new search for orphans");

    /** A branch's switch, or the feed before it, may need tables that are still being copied. */
    public static final Wait FIRST_COPY = new Wait(0, "production's tables to arrive");
  }

  /**
   * A shard's report. Misfits are listed from READY on; the swap position is 0 until SWAPPED.
   *
   * @param awaited null from READY on, and until a new leader has heard from its followers
   */
  public record Progress(
      Phase phase,
      long rowsCopied,
      long rowsTotal,
      long bytesCopied,
      Misfit.Listing misfits,
      long swapPosition,
      long longestBlockMicros,
      @Nullable String failure,
      @Nullable Wait awaited) {
    /** Reports on a switch that has no shadows. */
    public static Progress of(Phase phase, @Nullable String failure) {
      return new Progress(phase, 0, 0, 0, Misfit.Listing.NONE, 0, 0, failure, null);
    }

    public Progress withRowsAtLeast(long rows) {
      return new Progress(
          phase,
          Math.max(rowsCopied, rows),
          Math.max(rowsTotal, rows),
          bytesCopied,
          misfits,
          swapPosition,
          longestBlockMicros,
          failure,
          awaited);
    }

    public Progress failing(String reason) {
      return new Progress(
          phase,
          rowsCopied,
          rowsTotal,
          bytesCopied,
          misfits,
          swapPosition,
          longestBlockMicros,
          reason,
          awaited);
    }

    public Progress with(Misfit.Listing found) {
      return new Progress(
          phase,
          rowsCopied,
          rowsTotal,
          bytesCopied,
          found,
          swapPosition,
          longestBlockMicros,
          failure,
          awaited);
    }
  }

  /**
   * Starts to build the shadows. A large plan would hold the network's thread if that decoded it.
   */
  public record Begin(DatabaseId database, long switchId, Bytes encodedPlan)
      implements Request<Progress> {
    public Begin(DatabaseId database, long switchId, SwitchPlan plan) {
      this(database, switchId, Wire.encode(SwitchPlan.class, plan));
    }

    /** Decodes the plan. */
    public SwitchPlan plan() {
      return Wire.decode(SwitchPlan.class, encodedPlan);
    }
  }

  /** Reports progress, waiting up to the given time while the shard is building or verifying. */
  public record Watch(DatabaseId database, long switchId, int waitMillis)
      implements Request<Progress> {}

  /** Slows a database's large transactions for about a second, since a swap or a cut waits. */
  public record MakeWay(DatabaseId database) implements Request<Done> {}

  /** Stops the building of the shadows, or starts it again. An armed switch is left as it is. */
  public record Pause(DatabaseId database, long switchId, boolean paused)
      implements Request<Progress> {}

  /**
   * Asks for a vote. Any phase but ARMED is a refusal of this attempt.
   *
   * @param schemaVersion the one that the swap leads on from. A shard that has lost an earlier swap
   *     refuses, or it would get a schema that no other has.
   * @param cargo the rows that commit with this attempt. If production contradicts them, the
   *     refusal has a failure
   */
  public record Arm(
      DatabaseId database,
      long switchId,
      long attempt,
      long schemaVersion,
      HistoryRequests.@Nullable Cargo cargo)
      implements Request<Progress> {
    public Arm(DatabaseId database, long switchId, long attempt, long schemaVersion) {
      this(database, switchId, attempt, schemaVersion, null);
    }
  }

  /** Writes the decision record if it is still empty, and returns what it holds. */
  public record Decide(DatabaseId database, long switchId, long attempt, Outcome proposed)
      implements Request<Outcome> {}

  /** Swaps or disarms, as the decision record says. */
  public record Finish(DatabaseId database, long switchId, long attempt, Outcome outcome)
      implements Request<Progress> {}

  /** Ends a switch. Sent to the decision shard first, which answers SWAPPED if it is too late. */
  public record Cancel(DatabaseId database, long switchId) implements Request<Progress> {}

  /**
   * Asks for exact row counts and disk use.
   *
   * @param copies the conversions whose growth is to be forecast, if any
   */
  public record Measure(DatabaseId database, @Nullable Map<TableId, RowMapping> copies)
      implements Request<Sizes> {
    public Measure(DatabaseId database) {
      this(database, null);
    }
  }

  /** One shard's tables, and the room and processors of its leader's machine. */
  public record Sizes(List<TableSize> tables, long freeDiskBytes, int processors) {}

  /**
   * One table on one shard, with its indexes.
   *
   * @param growthBytes about how much more disk its converted rows take, if that was asked
   * @param indexBytes the share of each index; null before version 7
   */
  public record TableSize(
      TableId table,
      long rows,
      long diskBytes,
      @Nullable Long growthBytes,
      @Nullable Map<IndexId, Long> indexBytes) {
    public TableSize(TableId table, long rows, long diskBytes) {
      this(table, rows, diskBytes, null, null);
    }

    public TableSize withIndexes(Map<IndexId, Long> bytes) {
      return new TableSize(
          table, rows, diskBytes, growthBytes, VersionGate.allows(7) ? bytes : null);
    }

    public Map<IndexId, Long> ofIndexes() {
      return indexBytes == null ? Map.of() : indexBytes;
    }

    public TableSize growingBy(long bytes) {
      return new TableSize(table, rows, diskBytes, bytes, indexBytes);
    }

    public long diskBytesOfCopy() {
      return diskBytes + (growthBytes == null ? 0 : growthBytes);
    }
  }
}
