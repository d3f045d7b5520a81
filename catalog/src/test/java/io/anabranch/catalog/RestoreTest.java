package io.anabranch.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.api.BranchList;
import io.anabranch.api.MergeStatus;
import io.anabranch.api.Problem.Kind;
import io.anabranch.api.Role;
import io.anabranch.base.SqlState;
import io.anabranch.net.NodeKind;
import io.anabranch.net.Topology;
import io.anabranch.protocol.control.HealthRequests;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** One part of a cluster has lost its disks or its machine, and the others have not. */
class RestoreTest extends CatalogFixture {
  @Test
  void aCatalogThatIsOlderThanProductionChangesNothing() {
    catalog.restartAllEmpty();
    assertSqlError(
        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
        "older than production",
        () -> catalog.ddl("production", "CREATE TABLE t (id int PRIMARY KEY)"));
    assertProblem(
        Kind.REFUSED, "older than production", () -> admin.addUser("ana", List.of(Role.DEVELOPER)));
    assertThat(admin.url("production").url()).startsWith("postgresql://admin:");
  }

  @Test
  void aBranchThatItsShardsHaveLostIsReportedAndCanStillBeMerged() {
    catalog.approved("b", "ALTER TABLE t ADD COLUMN n int");
    catalog.branches.loseBranches();
    BranchList.Entry listed = admin.branches().branches().getFirst();
    assertThat(listed.problem()).contains("lost");
    assertThat(listed.lagMs()).isNull();
    assertThat(admin.branchStatus("b").problem()).contains("lost");
    assertProblem(Kind.FAILED, "lost", () -> admin.await(admin.pauseBranch("b"), _ -> {}));
    assertThat(catalog.merge("b", false).state()).isEqualTo(MergeStatus.State.MERGED);
    assertThat(catalog.columns("production")).contains("n");
  }

  @Test
  void aUrlNamesTheAddressThatTheGatewayGives() {
    try (var _ =
        catalog.productionGateway.serve(
            Topology.NODE_GROUP,
            HealthRequests.ReadSqlAddress.class,
            Set.of(NodeKind.CATALOG),
            (_, _) ->
                CompletableFuture.completedFuture(new HealthRequests.SqlAddress("new:5", true)))) {
      assertThat(admin.url("production").url()).endsWith("@new:5/production?sslmode=verify-full");
    }
  }
}
