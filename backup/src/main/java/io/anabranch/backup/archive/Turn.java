package io.anabranch.backup.archive;

import java.util.List;

/**
 * The right to write one round of a backup, and what that round will save. Only one cluster can
 * create the turn of a number.
 *
 * @param writer a number that the writer's catalog gave, and that of no other history does
 * @param since the first turn of this writer's, which has taken all from there
 * @param ends by shard, how far the round takes the run's log
 */
public record Turn(long number, long writer, long since, long run, List<LogEnd> ends) {}
