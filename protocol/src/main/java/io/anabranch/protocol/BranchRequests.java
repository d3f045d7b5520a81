package io.anabranch.protocol;

import io.anabranch.base.Bytes;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.base.WireTag;
import io.anabranch.model.change.SchemaChange;
import io.anabranch.model.schema.ForeignKey;
import io.anabranch.model.schema.Schema;
import io.anabranch.model.schema.TableId;
import io.anabranch.net.Done;
import io.anabranch.net.Request;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What the catalog and gateways send to the leaders of branch shards. Every request may be
 * repeated. A step is a number that the catalog only raises: a shard ignores a command whose step
 * is not above the last that it took for the same branch, or for the mirror.
 */
public final class BranchRequests {
  private BranchRequests() {}

  /** Seeds the mirror if there is none. Answers once it is seeded, or after the wait. */
  public record KeepMirror(long step, int waitMillis) implements Request<MirrorReport> {}

  /** Answers true once a majority of the replicas has the mirror, or false after the wait. */
  public record SecureMirror(int waitMillis) implements Request<Boolean> {}

  /** Deletes the mirror, unless a branch exists. */
  public record ReleaseMirror(long step) implements Request<Done> {}

  /** Sent before the cut is made, and again with a new cut id if that one was void. */
  public record CreateAt(DatabaseId branch, long step, String name, long cutId, boolean paused)
      implements Request<Done> {}

  /**
   * Takes a branch that was started paused, and is not yet open, back to a moment. Reports once it
   * is there, or after the wait. Fails with 55000 if that cannot be done exactly.
   *
   * @param schema production's at the moment, as clients saw it
   * @param missing from version 7: the tables that are left out, each with the reason
   */
  public record Rewind(
      DatabaseId branch,
      long cutId,
      Moment moment,
      Schema schema,
      int waitMillis,
      @Nullable Map<TableId, String> missing)
      implements Request<Rewinding> {}

  /**
   * How far a branch has been taken back, in entries of the change log.
   *
   * @param missing from version 7: further tables that interrupted it, and that every shard must
   *     leave out
   */
  public record Rewinding(
      State state, long done, long total, @Nullable Map<TableId, String> missing) {
    public Rewinding(State state, long done, long total) {
      this(state, done, total, null);
    }

    /** One that is interrupted stands nowhere, and must be started again at a new cut. */
    public enum State {
      @WireTag(0xbac040)
      UNDER_WAY,
      @WireTag(0xbac041)
      ARRIVED,
      @WireTag(0xbac042)
      INTERRUPTED
    }
  }

  /** Lets clients find a branch, once the catalog has recorded that its cut was true. */
  public record Open(DatabaseId branch) implements Request<Done> {}

  /** Sent before the cut is made, and again with a new cut id if that one was void. */
  public record PauseAt(DatabaseId branch, long step, long cutId) implements Request<Done> {}

  /** Feeds a paused branch again. */
  public record Resume(DatabaseId branch, long step) implements Request<Done> {}

  /**
   * Refuses a branch's writes from now on, or takes them again. Answers false if commits that came
   * before the lock are still under way after a short wait.
   */
  public record Lock(DatabaseId branch, long step, boolean locked) implements Request<Boolean> {
    /** Returns what a statement gets that would change a locked branch. */
    public static SqlException refusal(String name, boolean lacksTables) {
      return new SqlException(
          SqlState.READ_ONLY_SQL_TRANSACTION,
          "branch " + name + " is locked",
          null,
          lacksTables
              ? "It lacks some tables of its time, so it stays locked. See: anabranch branch status "
                  + name
              : "Its owner or an administrator can run: anabranch branch unlock " + name);
    }
  }

  /** A branch shard asks the catalog this, from version 7. */
  public record ReadLocks() implements Request<Locks> {}

  /** The branches that the catalog lists as locked. */
  public record Locks(Set<DatabaseId> branches) {}

  /** Gives these names to those of the branches that the shard has. */
  public record Rename(Map<DatabaseId, String> names) implements Request<Done> {
    /** Returns what a branch is called that has returned to find its name taken. */
    public static String forgottenName(DatabaseId id) {
      return "forgotten-" + id.value();
    }
  }

  /** Removes the branch, and whatever only it used. */
  public record Drop(DatabaseId branch, long step) implements Request<Done> {}

  /**
   * Reports once the branch has started, its P has reached the position and it awaits no cut, or
   * after the wait.
   */
  public record Await(DatabaseId branch, long position, int waitMillis)
      implements Request<BranchReport> {}

  /** Reports on the mirror and every branch. */
  public record Inspect() implements Request<ShardReport> {}

  /** Asks any replica why its shard does not answer. */
  public record Explain() implements Request<Outage> {}

  /** Why no replica can serve, if this one knows. */
  public record Outage(@Nullable String reason) {}

  /** Finds a branch that answers queries, or fails with 3D000. */
  public record Resolve(String name) implements Request<DatabaseId> {}

  /** Lists the branches that answer queries. */
  public record ListNames() implements Request<Names> {}

  /** The names of branches. */
  public record Names(List<String> names) {}

  /** Counts one branch's misfits, with more searching than a report on all branches can afford. */
  public record CountMisfits(DatabaseId branch) implements Request<MisfitCount> {}

  /** A number of misfits, and whether it is in part that of an earlier search. */
  public record MisfitCount(long rows, boolean trails) {}

  /**
   * Lists misfits.
   *
   * @param bytes without a merge, the listing ends with the row that takes it to this size
   * @param merge if given, only the rows that would block this change of production
   * @param seeded by the id of a foreign key, the values that seed rows offer; null if there is
   *     none
   */
  public record ListMisfits(
      DatabaseId branch,
      int limit,
      int bytes,
      @Nullable SchemaChange merge,
      @Nullable Map<Long, Set<Bytes>> seeded)
      implements Request<Misfit.Listing> {
    public ListMisfits(DatabaseId branch, int limit, @Nullable SchemaChange merge) {
      this(branch, limit, Integer.MAX_VALUE, merge, null);
    }

    public ListMisfits with(Map<Long, Set<Bytes>> parents) {
      return new ListMisfits(branch, limit, bytes, merge, parents.isEmpty() ? null : parents);
    }

    public Set<Bytes> seededUnder(ForeignKey key) {
      return seeded == null ? Set.of() : seeded.getOrDefault(key.id(), Set.of());
    }

    public ListMisfits(DatabaseId branch, int limit) {
      this(branch, limit, null);
    }
  }

  /**
   * Starts the verification with this id if it is new, and reports when it ends or after the wait.
   */
  public record Verify(DatabaseId branch, long verificationId, int waitMillis)
      implements Request<Verification> {}

  /**
   * How a branch is being fed on one shard. CATCHING_UP stands still until its tables are rebuilt.
   */
  public enum Feeding {
    @WireTag(0xab1692)
    AWAITING_CUT,
    @WireTag(0x95a35c)
    LIVE,
    @WireTag(0x57ee36)
    CATCHING_UP,
    @WireTag(0xdce35a)
    PAUSED,
    @WireTag(0xcdc19a)
    NEEDS_REBASE;

    /** Returns whether no pause is in force or on its way. */
    public boolean knowsNoPause() {
      return this != PAUSED && this != AWAITING_CUT;
    }
  }

  /** The mirror of one shard. */
  public record MirrorReport(
      boolean seeded,
      long bytesCopied,
      long bytesTotal,
      long appliedPosition,
      long productionPosition,
      @Nullable String problem,
      @Nullable ToCome toCome) {}

  /**
   * The tables that a shard's leader still lacks, in the order of their coming.
   *
   * @param secondsLeft null while the copy shows no progress
   */
  public record ToCome(List<String> tables, @Nullable Long secondsLeft) {}

  /**
   * One branch on one shard.
   *
   * @param cutId that of the last marker that it acted on
   * @param mirrorVersion the version of production's schema that the shard has come to
   * @param misfitsTrail whether their count is in part that of an earlier search
   * @param shedBecause a clause that says why it is not fed, if that is for its cost
   */
  public record BranchReport(
      DatabaseId branch,
      Feeding feeding,
      long cutId,
      long schemaVersion,
      long mirrorVersion,
      long startPosition,
      long appliedPosition,
      long productionPosition,
      long lagMillis,
      long misfitRows,
      boolean misfitsTrail,
      long ownRows,
      Building building,
      @Nullable String shedBecause) {
    /** Returns the reason of the first shard that has shed the branch. */
    public static Optional<String> firstShed(List<BranchReport> shards) {
      return shards.stream().map(BranchReport::shedBecause).filter(Objects::nonNull).findFirst();
    }
  }

  /**
   * A branch's builds on the replica that serves a shard.
   *
   * @param underWay whether any of its trees is not yet built and verified there
   * @param failure why a build failed, until it is tried again
   * @param rowsPerSecond the speed of the last large copy that this leader saw, or 0
   */
  public record Building(boolean underWay, @Nullable String failure, long rowsPerSecond) {
    public static final Building NONE = new Building(false, null, 0);
  }

  /** Everything on one branch shard. */
  public record ShardReport(MirrorReport mirror, List<BranchReport> branches, long diskBytes) {}

  /**
   * A verification's progress or result.
   *
   * @param direct whether the branch was compared with production at P; if not, production's log no
   *     longer reaches P, and the mirror was compared with production and the branch with the
   *     mirror
   */
  public record Verification(
      boolean finished,
      long position,
      long rowsChecked,
      boolean direct,
      long differenceCount,
      List<Difference> differences) {}

  /** A row that is not what production's rows give. */
  public record Difference(String table, List<Misfit.KeyPart> key, Kind kind) {
    /** How the branch is wrong. */
    public enum Kind {
      @WireTag(0x966d00)
      MISSING,
      @WireTag(0x952d07)
      EXTRA,
      @WireTag(0x3783a8)
      CHANGED
    }
  }
}
