package io.anabranch.system.clients;

import static io.anabranch.testkit.cluster.TestCluster.PRODUCTION;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.anabranch.api.ApiClient;
import io.anabranch.api.ApiException;
import io.anabranch.api.Diff;
import io.anabranch.api.MergeStatus;
import io.anabranch.api.Messages;
import io.anabranch.api.Problem;
import io.anabranch.system.edits.Control;
import io.anabranch.testkit.cluster.TestCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.TestInstance;

/** A cluster that each test finds empty, and the steps of a release. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
abstract class MigrationCase {
  static final String INVOICES = "CREATE TABLE invoices (id int PRIMARY KEY)";

  @AutoClose final TestCluster cluster;
  final ApiClient api;
  final List<String> branches = new ArrayList<>();

  MigrationCase(int shards, int replicas) {
    cluster = TestCluster.start(shards, replicas);
    try {
      api = Control.client(cluster);
    } catch (IOException e) {
      cluster.close();
      throw new UncheckedIOException(e);
    }
  }

  /** Gives the next tool an empty database, as Flyway and the comparison of schemas need. */
  @AfterEach
  void dropEverything() throws Exception {
    branches.forEach(branch -> api.await(api.dropBranch(branch), _ -> {}));
    branches.clear();
    for (String table :
        cluster.query(
            PRODUCTION,
            "SELECT table_schema || '.' || quote_ident(table_name) FROM information_schema.tables")) {
      cluster.execute(PRODUCTION, "DELETE FROM " + table, "DROP TABLE " + table);
    }
    cluster.execute(PRODUCTION, "DROP SCHEMA IF EXISTS drizzle; DROP TYPE IF EXISTS kind");
  }

  String branch(String name) {
    branches.add(name);
    api.await(api.createBranch(name, false, null), _ -> {});
    api.waitForBranch(name);
    return name;
  }

  URI migrationUrl(String branch) {
    return URI.create(cluster.ok("url", branch, "--migration").get("url").asText());
  }

  /** Merges a branch that has run a migration. */
  void release(String branch) {
    assertThat(merge(branch).changes())
        .anyMatch(change -> change.object().startsWith(Diff.HISTORY));
  }

  MergeStatus merge(String branch) {
    api.requestMerge(branch);
    api.approveMerge(branch, null);
    api.applyMerge(branch, false);
    MergeStatus merge = api.awaitMerge(branch, _ -> {});
    assertThat(merge.state()).as("%s", merge).isEqualTo(MergeStatus.State.MERGED);
    return merge;
  }

  void rebase(String branch) {
    api.await(api.rebaseBranch(branch), _ -> {});
  }

  void revert(String branch) {
    api.await(api.revertMerge(branch, Messages.Revert.PLAIN), _ -> {});
  }

  /** Neither a request nor a rebase may go through. */
  void assertNeedsANewBranch(String branch) {
    assertRefused("run it on a new branch", () -> api.requestMerge(branch));
    assertRefused("run it on a new branch", () -> rebase(branch));
    assertThat(api.diff(branch).conflicts())
        .anyMatch(conflict -> conflict.object().startsWith(Diff.HISTORY));
  }

  static void assertRefused(String reason, ThrowingCallable command) {
    assertThatThrownBy(command)
        .hasMessageContaining(reason)
        .isInstanceOfSatisfying(
            ApiException.class,
            refusal -> assertThat(refusal.problem().kind()).isEqualTo(Problem.Kind.REFUSED));
  }
}
