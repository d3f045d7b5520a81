package io.anabranch.catalog.state;

import com.google.common.base.Ascii;
import io.anabranch.base.SqlNotice;
import io.anabranch.base.WireTag;
import io.anabranch.model.change.KeptMerge;
import io.anabranch.model.change.SchemaChange;
import io.anabranch.model.schema.TablePlacement;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.protocol.HistoryRequests;
import io.anabranch.protocol.control.SeedRowRequests;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A command that waits or runs in its database's queue. A branch runs one at a time, in order. For
 * production, see {@link ProductionQueue}.
 *
 * @param id chosen by whoever asked, so that asking again finds the same task
 */
public record Task(
    String id,
    DatabaseId database,
    String databaseName,
    String user,
    Command command,
    boolean cancelled) {
  /** What is to be done. */
  public sealed interface Command {}

  /** A command that does nothing but switch a schema. */
  public sealed interface SwitchCommand extends Command {}

  /** Seeds the mirror if need be, starts the branch at a cut, and may take it back to a time. */
  @WireTag(0x4c6cff)
  public record Create(boolean paused, @Nullable Instant at) implements Command {}

  /** Holds the branch at a cut. */
  @WireTag(0x0e2077)
  public record Pause() implements Command {}

  /** Holds the branch at a cut while a gateway takes a snapshot, and leaves its phase as it is. */
  @WireTag(0x0e2078)
  public record PauseBriefly() implements Command {}

  /** Feeds the branch again. */
  @WireTag(0xddf6a5)
  public record Resume() implements Command {}

  /** Makes the shards refuse the branch's writes, or take them again. */
  @WireTag(0x10c4ee)
  public record SetLock(boolean locked) implements Command {}

  /** Discards the branch's own rows in these tables, or without a list in all. */
  @WireTag(0xd342ce)
  public record Reset(@Nullable List<String> tables) implements SwitchCommand {}

  /**
   * Gives the branch the present masks. From version 7.
   *
   * @param exposure the branch's, if that has to end. It must then have no own rows.
   */
  @WireTag(0x3a5c11)
  public record Remask(@Nullable Long exposure) implements SwitchCommand {}

  /** Removes the branch. */
  @WireTag(0xc5ccb0)
  public record Drop() implements Command {}

  /**
   * Runs statements as one change.
   *
   * @param timeZone that of all statements, in a task that was stored without {@code timeZones}
   * @param timeZones that of each statement
   * @param rides true if rows of its transaction must commit with it
   * @param migration true if a migration session sent it
   * @param loading true if a session that loads a dump sent it
   * @param isoIntervals for each statement, whether its IntervalStyle was iso_8601
   * @param seeds the seed rows of its transaction, if any
   */
  @WireTag(0x4a2363)
  public record RunDdl(
      List<String> statements,
      String timeZone,
      @Nullable List<String> timeZones,
      @Nullable Boolean rides,
      @Nullable List<TablePlacement> placements,
      @Nullable Boolean migration,
      @Nullable Boolean loading,
      @Nullable List<Boolean> isoIntervals,
      SeedRowRequests.@Nullable Seeds seeds)
      implements SwitchCommand {
    public boolean loads() {
      return Boolean.TRUE.equals(loading);
    }

    public TablePlacement placementOf(int statement) {
      return placements == null ? TablePlacement.SHARDED : placements.get(statement);
    }

    public boolean hasIsoIntervals(int statement) {
      return isoIntervals != null && isoIntervals.get(statement);
    }

    public String timeZoneOf(int statement) {
      return timeZones == null ? timeZone : timeZones.get(statement);
    }
  }

  /** Takes production's newer schema changes into the branch. */
  @WireTag(0x5aa376)
  public record Rebase() implements SwitchCommand {}

  /** Rebases a {@link Bystander} that production's rewrite has held, if that is harmless. */
  @WireTag(0x5b2f01)
  public record Follow() implements SwitchCommand {}

  /**
   * Takes a merged branch to the version of production's schema that its merge made.
   *
   * @param history production's tables of migration tools at that version, by shard; null if it had
   *     none
   */
  @WireTag(0xe7628a)
  public record Adopt(
      long productionVersion, SchemaChange change, @Nullable List<HistoryRequests.Found> history)
      implements SwitchCommand {}

  /** Does nothing. 0.5.0 queued it after each rebase of a branch with Flyway's history. */
  @WireTag(0x7a1e21)
  public record Relist() implements Command {}

  /** Applies a merge to production. */
  @WireTag(0x2af68f)
  public record RunMerge(long mergeId) implements SwitchCommand {}

  /**
   * Builds a merge's shadows while it is reviewed.
   *
   * @param kept what its switch keeps for a revert; null until that is planned
   */
  @WireTag(0x10c531)
  public record BuildAhead(long mergeId, @Nullable KeptMerge kept) implements SwitchCommand {}

  /** A command that ends the chance to revert a merge. */
  public sealed interface CloseWindow extends SwitchCommand {
    long mergeId();
  }

  /** Brings back the schema from before a merge. */
  @WireTag(0x7e4a21)
  public record RevertMerge(long mergeId, List<String> fills, boolean discardsNewData)
      implements CloseWindow {}

  /**
   * Frees what was kept for a merge's revert. A user's also ends the merge's overlap.
   *
   * @param allowsBreaking true if it ends an overlap whatever relies on that; otherwise null
   */
  @WireTag(0x7e4a22)
  public record FinishMerge(long mergeId, @Nullable Boolean allowsBreaking)
      implements CloseWindow {}

  /** How a task ended. */
  public record Result(
      String id,
      String databaseName,
      long schemaVersion,
      List<SqlNotice> notices,
      @Nullable Failure failure) {
    private static final int ABRIDGED_CHARACTERS = 1_000;

    Result abridged() {
      Failure brief =
          failure == null || failure.message().length() <= ABRIDGED_CHARACTERS
              ? failure
              : new Failure(
                  failure.kind(),
                  failure.state(),
                  Ascii.truncate(failure.withPlainText().message(), ABRIDGED_CHARACTERS, "..."));
      return new Result(id, databaseName, schemaVersion, List.of(), brief);
    }
  }

  public Task(String id, Branch branch, String user, Command command) {
    this(id, branch.id(), branch.name(), user, command, false);
  }

  public Result done() {
    return done(0, List.of());
  }

  public Result done(long schemaVersion, List<SqlNotice> notices) {
    return new Result(id, databaseName, schemaVersion, notices, null);
  }

  public Result failed(Failure failure) {
    return new Result(id, databaseName, 0, List.of(), failure);
  }

  public Task with(Command next) {
    return new Task(id, database, databaseName, user, next, cancelled);
  }

  Task cancel() {
    return new Task(id, database, databaseName, user, command, true);
  }
}
