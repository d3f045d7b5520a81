package io.anabranch.system.clients;

import org.junit.jupiter.api.Test;

/** Django on branches. */
class DjangoMigrationsTest extends MigrationToolCase {
  DjangoMigrationsTest() {
    super(Migrator.DJANGO);
  }

  @Test
  void aMigrationThatTwoBranchesShareRunsOnce() throws Exception {
    assertASharedMigrationRunsOnce(Migrator.DJANGO);
  }

  @Test
  void seedRowsMergeAndRevert() throws Exception {
    assertSeedRowsMergeAndRevert(Migrator.DJANGO, "shop/migrations");
  }

  @Test
  void aDataMigrationIsNotMergedUnasked() throws Exception {
    assertADataMigrationIsNotMergedUnasked(Migrator.DJANGO, "shop/migrations");
  }
}
