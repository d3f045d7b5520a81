package io.anabranch.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.databind.annotation.JsonDeserialize;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The API's small requests and answers. */
public final class Messages {
  private Messages() {}

  /** A request or an answer with nothing to say. */
  public record Empty() {
    public static final Empty EMPTY = new Empty();
  }

  /** Creates a branch, which is dropped by itself if it has an expiry. */
  public record CreateBranch(
      boolean paused,
      @Nullable Long expiresInSeconds,
      @Nullable String at,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean unmasked) {
    public CreateBranch(boolean paused, @Nullable Long expiresInSeconds, @Nullable String at) {
      this(paused, expiresInSeconds, at, false);
    }

    public CreateBranch(boolean paused, @Nullable Long expiresInSeconds) {
      this(paused, expiresInSeconds, null);
    }
  }

  /**
   * Asks for the URL of migration sessions, whose tool has these tables if they have unusual names.
   */
  public record Migrate(@Nullable List<String> historyTables) {}

  /** Discards a branch's own writes in these tables, or without a list in all. */
  public record Reset(@Nullable List<String> tables) {}

  /** Waits for a branch to reach these positions, one a shard, or else production's newest. */
  public record WaitFor(@Nullable List<Long> positions) {}

  /** If the positions were not reached yet, ask again with them. */
  public record Waited(boolean reached, List<Long> positions) {}

  /**
   * Opens a merge, setting aside the checks that {@link Waiver} describes.
   *
   * @param historyTables a migration tool's own tables, if they have unusual names
   * @param allowBreaking not sent while it is false, since an older catalog would refuse it
   * @param overlap likewise
   */
  public record RequestMerge(
      boolean withoutRows,
      boolean repeat,
      @Nullable List<String> historyTables,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean allowBreaking,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean overlap) {
    public static final RequestMerge CHECKED = new RequestMerge(false, false);

    public RequestMerge(boolean withoutRows, boolean repeat) {
      this(withoutRows, repeat, null);
    }

    public RequestMerge(boolean withoutRows, boolean repeat, @Nullable List<String> historyTables) {
      this(withoutRows, repeat, historyTables, false, false);
    }

    public RequestMerge allowingBreaking() {
      return new RequestMerge(withoutRows, repeat, historyTables, true, overlap);
    }

    public RequestMerge overlapping() {
      return new RequestMerge(withoutRows, repeat, historyTables, allowBreaking, true);
    }
  }

  /**
   * Gives up a merge's revert, and ends its overlap.
   *
   * @param id as in {@link Target}
   * @param allowBreaking even if statements still rely on the overlap; not sent while it is false
   */
  public record Finish(
      @JsonDeserialize(using = NamingNumber.class) @Nullable Long id,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean allowBreaking) {
    public static final Finish LATEST = new Finish(null, false);
  }

  /** Approves the diff that has this revision, or without one the diff that was requested. */
  public record Approve(@JsonDeserialize(using = NamingNumber.class) @Nullable Long revision) {}

  /** Names the merge that a command is meant for. Without an id, that is the branch's latest. */
  public record Target(@JsonDeserialize(using = NamingNumber.class) @Nullable Long id) {
    public static final Target LATEST = new Target(null);
  }

  /**
   * Starts a merge, or carries a blocked one on.
   *
   * @param keepSeconds for how long after the swap it can be reverted; null for 30 minutes
   * @param id as in {@link Target}
   * @param revision if given, the merge is applied only while it has the diff that showed this
   */
  public record Apply(
      boolean postponeSwap,
      @Nullable Long keepSeconds,
      @JsonDeserialize(using = NamingNumber.class) @Nullable Long id,
      @JsonDeserialize(using = NamingNumber.class) @Nullable Long revision) {

    public Apply(boolean postponeSwap, @Nullable Long keepSeconds) {
      this(postponeSwap, keepSeconds, null, null);
    }

    public Apply(boolean postponeSwap) {
      this(postponeSwap, null);
    }
  }

  /**
   * Undoes a merge.
   *
   * @param fill each a {@code column = expression}, for the rows that have no old value
   * @param discardNewData whether what was written to added columns and tables may be lost
   * @param id as in {@link Target}
   */
  public record Revert(
      @Nullable List<String> fill,
      boolean discardNewData,
      @JsonDeserialize(using = NamingNumber.class) @Nullable Long id) {
    public static final Revert PLAIN = new Revert(null, false);

    public Revert(@Nullable List<String> fill, boolean discardNewData) {
      this(fill, discardNewData, null);
    }
  }

  /** A user's roles. */
  public record Roles(@Nullable List<Role> roles) {}

  /** Where to connect, with the caller's password for that cluster. */
  public record DatabaseUrl(String url) {
    @Override
    public String toString() {
      return "DatabaseUrl[...]";
    }
  }

  /** A database's schema, as DDL that PostgreSQL loads. */
  public record SchemaText(long version, String sql) {}

  /** Production's writes in the last second, as the slowest gateway saw them. */
  public record WriteLatency(long writes, double p50Ms, double p99Ms, double maxMs) {}
}
