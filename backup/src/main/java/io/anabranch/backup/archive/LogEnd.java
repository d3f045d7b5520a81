package io.anabranch.backup.archive;

import org.jspecify.annotations.Nullable;

/**
 * How far a shard's log has been saved.
 *
 * @param checksum of the entry there; null until the run has saved one
 */
public record LogEnd(long position, @Nullable Long checksum) {}
