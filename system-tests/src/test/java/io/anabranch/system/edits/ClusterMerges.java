package io.anabranch.system.edits;

import static io.anabranch.testkit.cluster.TestCluster.PRODUCTION;
import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.api.Diff;
import io.anabranch.model.schema.Table;
import io.anabranch.testkit.cluster.TestCluster;
import java.io.IOException;
import java.sql.SQLException;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** A real cluster, with one more branch that only looks on at each merge. */
final class ClusterMerges implements MergeSubject, AutoCloseable {
  private static final String OLDER = "older";

  private final TestCluster cluster;
  private final Control control;
  private final Map<String, Session> sessions = new HashMap<>();
  private boolean olderGoesOn;

  ClusterMerges(TestCluster cluster) throws IOException, SQLException {
    this.cluster = cluster;
    this.control = new Control(cluster);
    sessions.put(PRODUCTION, new Session(cluster, PRODUCTION));
    // Dropping the last branch would delete the mirror, which takes a while to copy again.
    control.create("idle");
  }

  @Override
  public void start(List<String> statements) {
    Session production = sessions.get(PRODUCTION);
    if (production.attempt("DELETE FROM t").equals(Session.SUCCESS)) {
      production.execute("DROP TABLE t");
    }
    production.execute(statements.toArray(String[]::new));
  }

  @Override
  public void createBranch(String branch) throws SQLException {
    dropBranch(branch);
    control.create(branch);
    sessions.put(branch, new Session(cluster, branch));
  }

  @Override
  public void dropBranch(String branch) throws SQLException {
    try (Session session = sessions.remove(branch)) {
      if (session != null) {
        control.drop(branch);
      }
    }
  }

  @Override
  public boolean edit(String branch, List<String> statements, String zone) {
    Session session = sessions.get(branch);
    session.execute("SET TIME ZONE '" + zone + "'");
    String state = session.attempt(String.join("; ", statements));
    session.execute("SET TIME ZONE 'UTC'");
    assertThat(state).as("%s", statements).matches("(00|0A|2[23B]|42|55)...");
    return state.equals(Session.SUCCESS);
  }

  @Override
  public void write(String database, Timeline.RowWrite write) {
    sessions.get(database).execute(write.sql());
  }

  @Override
  public Outcome merge(String branch) throws SQLException {
    Diff diff = control.diff(branch);
    if (!diff.conflicts().isEmpty()) {
      return Outcome.CONFLICT;
    }
    createBranch(OLDER);
    // A branch without edits might be rebased for it, and so not be older any more.
    sessions.get(OLDER).execute("CREATE INDEX ON t (z)");
    if (diff.changes().isEmpty()) {
      control.rebase(branch);
    } else if (!control.merge(branch)) {
      return Outcome.MISFIT;
    }
    sessions.get(PRODUCTION).execute("UPDATE t SET z = z + 1", "UPDATE t SET z = z - 1");
    olderGoesOn = control.catchUp(OLDER);
    control.verify(OLDER);
    return Outcome.DONE;
  }

  @Override
  public Outcome rebase(String branch) {
    if (control.rebase(branch)) {
      control.verify(branch);
      return Outcome.DONE;
    }
    return control.diff(branch).conflicts().isEmpty() ? Outcome.MISFIT : Outcome.CONFLICT;
  }

  @Override
  public boolean rebasedItself(String branch) {
    return control.rebasedItself(branch);
  }

  @Override
  public Table table(String database) {
    TrackedSchema printed = new TrackedSchema();
    printed.apply(control.schema(database));
    return printed.schema().table("t");
  }

  @Override
  public List<String> rows(String database, Collection<String> columns) {
    int first = List.of(PRODUCTION, OLDER).contains(database) ? 0 : FIRST_OWN_ROW;
    return sessions
        .get(database)
        .query(
            "SELECT %s FROM t WHERE n >= %d ORDER BY n"
                .formatted(String.join(", ", columns), first));
  }

  @Override
  public Optional<List<String>> olderRows(Collection<String> columns) {
    return olderGoesOn ? Optional.of(rows(OLDER, columns)) : Optional.empty();
  }

  @Override
  public void close() throws SQLException {
    for (Session session : sessions.values()) {
      session.close();
    }
  }
}
