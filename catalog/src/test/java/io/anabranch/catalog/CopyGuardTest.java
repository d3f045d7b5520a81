package io.anabranch.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The catalog's disks start on other machines while a backup runs. */
class CopyGuardTest extends CatalogFixture {
  @TempDir private Path store;

  @Test
  void aCopyIsNoticedByALeaderWhoseGateIsBehindTheLog() {
    admin.startBackup(store.toString(), null);

    catalog.restartAllOn("second");

    catalog.await(this::isTakenForACopy);
  }

  @Test
  void aCopyIsNoticedThoughTheBackupWasStartedAgainJustBefore() {
    finishUpgrade();
    admin.startBackup(store.toString(), null);
    catalog.restartAllOn("second");
    catalog.await(this::isTakenForACopy);

    admin.startBackup(store.toString(), Duration.ofHours(2));
    assertThat(isTakenForACopy()).isFalse();
    catalog.restartAllOn("third");

    catalog.await(this::isTakenForACopy);
  }

  @Test
  void aCatalogThatMovesWithoutProductionGoesOn() {
    finishUpgrade();
    catalog.production.runAt("first");
    admin.startBackup(store.toString(), null);

    catalog.restartAllOn("second");

    // The fake shards fix no moment, which only a backup that was let in finds out.
    catalog.await(() -> admin.backupStatus().problem() != null);
    assertThat(isTakenForACopy()).isFalse();
  }

  private boolean isTakenForACopy() {
    String problem = admin.backupStatus().problem();
    return problem != null && problem.contains("may be a copy");
  }
}
