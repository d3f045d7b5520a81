package io.anabranch.backup.archive;

import io.anabranch.backup.store.Location;
import java.util.UUID;

/**
 * Names one backup.
 *
 * @param owner drawn by the cluster that writes it. A restore does not pass it on.
 */
public record BackupId(Location location, UUID owner) {}
