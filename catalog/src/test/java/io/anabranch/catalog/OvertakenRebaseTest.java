package io.anabranch.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.api.Problem.Kind;
import io.anabranch.base.Failpoints;
import io.anabranch.protocol.DatabaseId;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Production rewrites a table while a rebase is bringing it to a branch. */
class OvertakenRebaseTest extends CatalogFixture {
  @BeforeEach
  void branchLacksATable() {
    catalog.createBranch(admin, "b");
    catalog.production.rowsPerTable = 0;
    catalog.ddl("production", "CREATE TABLE later (id int PRIMARY KEY, v int)");
  }

  private void rewriteAt(String point, boolean shardsLoseTheRows) {
    rewriteAt(point, 1, shardsLoseTheRows);
  }

  private void rewriteAt(String point, int visit, boolean shardsLoseTheRows) {
    var visits = new AtomicInteger();
    Failpoints.listen(reached -> {
      if (reached.equals(point) && visits.incrementAndGet() == visit) {
        catalog.ddl("production", "ALTER TABLE later ALTER v TYPE bigint USING v * 100");
        if (shardsLoseTheRows) {
          catalog.branches.oldestAnchor = productionVersion();
        }
      }
    });
  }

  private long productionVersion() {
    return catalog.production.schemas(DatabaseId.PRODUCTION).iterator().next().version();
  }

  private boolean hasProductionsTable() {
    return catalog.branches.schemas(catalog.id("b")).stream()
        .allMatch(schema ->
            schema
                .tables()
                .containsAll(
                    catalog.production.schemas(DatabaseId.PRODUCTION).iterator().next().tables()));
  }

  @Test
  void aRebaseThatTheShardsCanNoLongerComputeIsPlannedAgain() {
    rewriteAt("catalog.switch.planned", true);
    admin.await(admin.rebaseBranch("b"), _ -> {});
    assertThat(hasProductionsTable()).isTrue();
    assertThat(catalog.branches.hasShadows()).isFalse();
  }

  @Test
  void aMergedBranchStillGetsProductionsSchema() {
    catalog.ddl("b", "ALTER TABLE t ADD a int");
    admin.requestMerge("b");
    admin.approveMerge("b", null);
    rewriteAt("catalog.switch.planned", 2, true);
    catalog.merge("b", false);
    catalog.await(() -> catalog.branches.oldestAnchor > 0 && hasProductionsTable());
  }

  @Test
  void aRebaseThatNothingOvertookStillFails() {
    catalog.branches.oldestAnchor = Long.MAX_VALUE;
    assertProblem(Kind.FAILED, "too large", () -> admin.await(admin.rebaseBranch("b"), _ -> {}));
  }

  @Test
  void aRewriteJustBeforeTheSwapIsFollowed() {
    rewriteAt("catalog.switch.decided", false);
    admin.await(admin.rebaseBranch("b"), _ -> {});
    catalog.await(() -> admin.branchStatus("b").rebased() != null);
    assertThat(hasProductionsTable()).isTrue();
  }
}
