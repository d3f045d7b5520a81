package io.anabranch.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** The branch cluster was put back to before a lock. */
class LostLockTest extends CatalogFixture {
  @Test
  void theBranchIsLockedAgainAndNoOther() {
    catalog.createBranch(admin, "kept");
    catalog.createBranch(admin, "open");
    admin.await(admin.lockBranch("kept"), _ -> {});
    catalog.branches.locked.clear();
    catalog.await(() -> !catalog.branches.locked.isEmpty());
    assertThat(catalog.branches.locked).hasSize(1);
  }
}
