package io.anabranch.catalog.state;

import io.anabranch.backup.archive.BackupId;
import java.time.Duration;
import java.util.Optional;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * What the catalog knows of backups.
 *
 * @param owner marks the backups that this cluster may write; null until it has tried to make one
 * @param backup the last one that was started
 * @param restore the last one that was asked for
 */
public record BackupState(
    @Nullable UUID owner, @Nullable Backup backup, @Nullable Restore restore) {
  static final BackupState NONE = new BackupState(null, null, null);

  /**
   * One backup.
   *
   * @param number the catalog's when it was started
   */
  public record Backup(long number, BackupId id, Duration keep, boolean running) {}

  public BackupState with(Backup next) {
    return new BackupState(owner, next, restore);
  }

  public BackupState with(Restore next) {
    return new BackupState(owner, backup, next);
  }

  public Optional<Backup> running() {
    return Optional.ofNullable(backup).filter(Backup::running);
  }

  public Optional<Restore> restoring() {
    return Optional.ofNullable(restore).filter(Restore::isUnderWay);
  }
}
