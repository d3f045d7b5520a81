package io.anabranch.branching.production;

import io.anabranch.backup.BackupRequests;
import org.jspecify.annotations.Nullable;

/**
 * A command of production's role. It begins as {@link LogTrimmer.Trim} does, so it reads those too.
 *
 * @param restored the tables that the shard takes, if the command is no trim
 * @param note a moment that it keeps, if the command is neither
 */
record RoleCommand(
    long trimThrough,
    BackupRequests.@Nullable TakeTables restored,
    MomentServer.@Nullable Note note) {}
