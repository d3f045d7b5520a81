package io.anabranch.catalog.state;

import io.anabranch.backup.archive.BackupId;
import io.anabranch.base.WireTag;
import io.anabranch.net.NodeId;
import java.time.Duration;
import java.util.Map;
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
   * @param places where some of the cluster's nodes have run since then, as far as is known
   * @param damage the first thing that the last reading found
   */
  public record Backup(
      long number,
      BackupId id,
      Duration keep,
      Stage stage,
      @Nullable Map<NodeId, String> places,
      @Nullable String damage) {
    public Backup with(Stage next) {
      return new Backup(number, id, keep, next, places, damage);
    }

    public Backup withPlaces(Map<NodeId, String> next) {
      return new Backup(number, id, keep, stage, next, damage);
    }

    public Backup withDamage(@Nullable String next) {
      return new Backup(number, id, keep, stage, places, next);
    }

    private boolean running() {
      return stage == Stage.RUNNING || stage == Stage.STOPPING;
    }
  }

  /** Where a backup is in its life. */
  public enum Stage {
    @WireTag(0xbac030)
    RUNNING,

    /** It runs until it has saved one more moment. */
    @WireTag(0xbac031)
    STOPPING,

    @WireTag(0xbac032)
    STOPPED,

    /** It stopped without that moment. */
    @WireTag(0xbac033)
    CUT_SHORT
  }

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
