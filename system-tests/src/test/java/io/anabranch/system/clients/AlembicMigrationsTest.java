package io.anabranch.system.clients;

import org.junit.jupiter.api.Test;

/** Alembic on branches. */
class AlembicMigrationsTest extends MigrationToolCase {
  AlembicMigrationsTest() {
    super(Migrator.ALEMBIC);
  }

  @Test
  void aMigrationThatTwoBranchesShareRunsOnce() throws Exception {
    assertASharedMigrationRunsOnce(Migrator.ALEMBIC);
  }

  @Test
  void seedRowsMergeAndRevert() throws Exception {
    assertSeedRowsMergeAndRevert(Migrator.ALEMBIC, "revisions/versions");
  }

  @Test
  void aDataMigrationIsNotMergedUnasked() throws Exception {
    assertADataMigrationIsNotMergedUnasked(Migrator.ALEMBIC, "revisions/versions");
  }
}
