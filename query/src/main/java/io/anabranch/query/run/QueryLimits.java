package io.anabranch.query.run;

/** The sizes past which a query spills or is refused. docs/limits.md lists them for users. */
public final class QueryLimits {
  public static final int RESULT_COLUMNS = 1664;

  /** What one sort holds in memory before it spills to disk. */
  public static final int SORT_MEMORY_BYTES = 32 << 20;

  /** What one sort may spill. */
  public static final long SORT_DISK_BYTES = 16L << 30;

  /** What spills leave free: more than a shard on the same disk needs to take writes. */
  public static final long FREE_DISK_BYTES = 512L << 20;

  /** What one statement may hold for groups, distinct values or returned rows. */
  public static final long STATEMENT_MEMORY_BYTES = 256L << 20;

  /**
   * The key ranges that IN lists may multiply into. Past it, a wider range is scanned and filtered.
   */
  public static final int KEY_RANGES = 100_000;

  public static final int COMPUTED_ROW_BYTES = 32 << 20;

  /** How often one statement may name tables. */
  public static final int TABLES = 10_000;

  /** The columns and computed values of all levels of one statement. */
  public static final int VARIABLES = 500_000;

  /** A FULL JOIN keeps a bit for each row of its right side. */
  public static final int FULL_JOIN_ROWS = 100_000_000;

  private QueryLimits() {}
}
