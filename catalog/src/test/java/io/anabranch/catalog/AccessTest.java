package io.anabranch.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.api.ApiClient;
import io.anabranch.api.BranchList;
import io.anabranch.api.ClusterStatus;
import io.anabranch.api.Endpoint;
import io.anabranch.api.MergeStatus;
import io.anabranch.api.Problem.Kind;
import io.anabranch.api.Role;
import io.anabranch.protocol.control.ScramVerifier;
import io.anabranch.protocol.control.SqlUsers;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Roles, tokens, the audit log, and bad HTTP requests. */
class AccessTest extends CatalogFixture {
  @Test
  void onlyAnAdministratorApprovesTheirOwnMerge() {
    ApiClient owner = catalog.user("owner", Role.DEVELOPER, Role.APPROVER);
    ApiClient editor = catalog.user("editor", Role.DEVELOPER, Role.APPROVER);
    ApiClient requester = catalog.user("requester", Role.DEVELOPER, Role.APPROVER);
    ApiClient colleague = catalog.user("colleague", Role.DEVELOPER);
    catalog.createBranch(owner, "b");
    catalog.finish(
        catalog.branchGateway, catalog.request("b", "editor", "ALTER TABLE t ADD a int"));
    requester.requestMerge("b");
    for (ApiClient author : List.of(owner, editor, requester)) {
      assertProblem(Kind.FORBIDDEN, "cannot approve", () -> author.approveMerge("b", null));
    }
    assertProblem(Kind.FORBIDDEN, "lacks the role", () -> colleague.approveMerge("b", null));
    assertProblem(Kind.FORBIDDEN, "only owner", () -> colleague.dropBranch("b"));
    assertProblem(Kind.FORBIDDEN, "only owner", () -> editor.lockBranch("b"));
    assertProblem(Kind.FORBIDDEN, "only owner", () -> editor.unlockBranch("b"));
    assertThat(catalog.user("reviewer", Role.APPROVER).approveMerge("b", null).approvedBy())
        .isEqualTo("reviewer");
    assertThat(admin.audit().entries())
        .filteredOn(entry -> entry.subject().equals("b"))
        .map(entry -> entry.user() + " " + entry.action())
        .containsExactly(
            "reviewer merge.approve",
            "requester merge.request",
            "editor ddl",
            "owner branch.create");
  }

  @Test
  void aDeveloperCannotUndoOrFinishAnothersWork() {
    ApiClient owner = catalog.user("owner", Role.DEVELOPER);
    ApiClient colleague = catalog.user("colleague", Role.DEVELOPER);
    ApiClient approver = catalog.user("approver", Role.APPROVER);
    catalog.createBranch(owner, "b");
    catalog.ddl("b", "ALTER TABLE t ADD a int");
    owner.await(owner.pauseBranch("b"), _ -> {});
    owner.requestMerge("b");
    approver.approveMerge("b", null);
    owner.applyMerge("b", true);
    catalog.settle("b");

    for (Runnable command :
        List.<Runnable>of(
            () -> colleague.pauseBranch("b"),
            () -> colleague.resumeBranch("b"),
            () -> colleague.rebaseBranch("b"),
            () -> colleague.applyMerge("b", false),
            () -> colleague.swapMerge("b"),
            () -> colleague.cancelMerge("b"))) {
      assertProblem(Kind.FORBIDDEN, "only owner, an approver or an administrator", command);
    }
    assertThat(colleague.requestMerge("b").state()).isEqualTo(MergeStatus.State.READY);
    approver.await(approver.resumeBranch("b"), _ -> {});
    approver.swapMerge("b");
    assertThat(catalog.settle("b").state()).isEqualTo(MergeStatus.State.MERGED);
  }

  @Test
  void eachClusterLearnsOnlyItsOwnUsersAndPasswords() {
    ApiClient application = catalog.user("app", Role.APPLICATION);
    ApiClient developer = catalog.user("dev", Role.DEVELOPER);
    catalog.createBranch(developer, "b");
    assertThat(catalog.production.users().users())
        .map(SqlUsers.SqlUser::name)
        .containsExactly("admin", "app");
    assertThat(catalog.branches.users().users())
        .map(SqlUsers.SqlUser::name)
        .containsExactly("admin", "dev");
    assertProblem(Kind.FORBIDDEN, "application", () -> developer.url("production"));
    assertProblem(Kind.FORBIDDEN, "developer", () -> application.url("b"));
    assertProblem(Kind.FORBIDDEN, "developer", () -> application.createBranch("c", false, null));
    assertProblem(Kind.FORBIDDEN, "administrator", developer::audit);
    assertProblem(Kind.FORBIDDEN, "administrator", () -> developer.replaceToken("app"));

    ScramVerifier onProduction = catalog.production.users().find("admin").orElseThrow().verifier();
    assertThat(ScramVerifier.of(password("production"), onProduction.salt()))
        .isEqualTo(onProduction);
    assertThat(ScramVerifier.of(password("b"), onProduction.salt())).isNotEqualTo(onProduction);
    assertProblem(Kind.UNAUTHENTICATED, "token", catalog.client(password("b"))::me);

    ApiClient renewed = catalog.client(developer.replaceToken("dev").token());
    assertProblem(Kind.UNAUTHENTICATED, "token", developer::me);
    admin.setRoles("dev", List.of(Role.APPROVER));
    assertThat(catalog.branches.users().find("dev")).isEmpty();
    admin.removeUser("dev");
    assertProblem(Kind.UNAUTHENTICATED, "token", renewed::me);
    assertProblem(Kind.REFUSED, "fixed", () -> admin.removeUser("admin"));
  }

  @Test
  void aClusterFileMayBeFarLargerThanOtherBodies() throws Exception {
    assertThat(post("/config/apply", " ".repeat(1 << 20) + "{}").body())
        .contains("must hold the cluster file");
    assertThat(post("/config/apply", " ".repeat((4 << 20) - 1) + "{}").body())
        .contains("at most 4194304 bytes");
  }

  @Test
  void badRequestsAreRefusedAndRepeatedOnesRunOnce() throws Exception {
    for (String body :
        List.of(
            "{",
            "null",
            "[]",
            "{\"pause\":true}",
            "{\"expires_in_seconds\":0}",
            "{} {}",
            " ".repeat(70_000))) {
      assertThat(post("/branches/b", body).statusCode()).as(body.strip()).isEqualTo(400);
    }
    assertThat(post("/users/u", "{\"roles\":[\"king\"]}").statusCode()).isEqualTo(400);
    assertThat(post("/branches/b?paused=true", "").statusCode()).isEqualTo(400);
    assertThat(post("/nothing", "").statusCode()).isEqualTo(404);
    assertThat(post("/branches/b", "").statusCode()).isEqualTo(200);
    assertThat(post("/branches/b", "").statusCode()).isEqualTo(200);
    assertThat(admin.branches().branches()).hasSize(1);
  }

  @Test
  void statusNeedsNoLeader() {
    catalog.network.lose(
        (_, to) -> catalog.ids.contains(to) || to.equals(catalog.productionGateway.self()));
    catalog.await(() -> catalog.leader().isEmpty());
    assertProblem(
        Kind.UNAVAILABLE, "no catalog leader", admin.withPatience(Duration.ZERO)::branches);
    assertThat(admin.status().nodes())
        .extracting(ClusterStatus.Node::id)
        .containsExactly("production-gateway", "branch-gateway");
  }

  @Test
  void aKeyThatIsUsedAgainRepeatsOnlyTheSameCommand() throws Exception {
    for (String name : List.of("first", "second", "first")) {
      assertThat(post("/branches/" + name, "").statusCode()).isEqualTo(200);
    }
    assertThat(admin.branches().branches())
        .extracting(BranchList.Entry::name)
        .containsExactlyInAnyOrder("first", "second");
  }

  private String password(String database) {
    return URI.create(admin.url(database).url()).getUserInfo().split(":")[1];
  }

  private HttpResponse<String> post(String path, String body) throws Exception {
    try (HttpClient http = HttpClient.newHttpClient()) {
      return http.send(
          HttpRequest.newBuilder(catalog.addresses().getLast().resolve(Endpoint.PREFIX + path))
              .header("Authorization", "Bearer " + TestCatalog.ADMIN_TOKEN)
              .header(Endpoint.REQUEST_ID, "the-same")
              .POST(HttpRequest.BodyPublishers.ofString(body))
              .build(),
          HttpResponse.BodyHandlers.ofString());
    }
  }
}
