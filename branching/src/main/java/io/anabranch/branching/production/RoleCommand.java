package io.anabranch.branching.production;

import io.anabranch.backup.BackupRequests;
import org.jspecify.annotations.Nullable;

/**
 * A command of production's role. It begins as {@link LogTrimmer.Trim} does, so it reads those too.
 *
 * @param restored the tables that the shard takes, if the command is no trim
 * @param note a moment that it keeps, if the command is neither
 * @param pastMarkers true if the tables are taken also after log entries that made no table
 */
record RoleCommand(
    long trimThrough,
    BackupRequests.@Nullable TakeTables restored,
    MomentServer.@Nullable Note note,
    @Nullable Boolean pastMarkers) {
  static RoleCommand taking(BackupRequests.TakeTables restored) {
    return new RoleCommand(0, restored, null, true);
  }
}
