package io.anabranch.gateway.session;

import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.protocol.BranchRequests;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.protocol.client.ClusterClient;
import io.anabranch.protocol.client.DatabaseClient;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** Finds the database that a client names. A gateway serves either production or the branches. */
public final class Databases {
  public static final String PRODUCTION = "production";

  private final ClusterClient cluster;
  private final boolean servesBranches;

  public Databases(ClusterClient cluster, boolean servesBranches) {
    this.cluster = cluster;
    this.servesBranches = servesBranches;
  }

  public DatabaseClient open(String name) {
    return cluster.database(resolve(name));
  }

  private DatabaseId resolve(String name) {
    if (name.equals(PRODUCTION) == servesBranches) {
      throw new SqlException(
          SqlState.INVALID_CATALOG_NAME,
          "database \"" + name + "\" does not exist",
          "This gateway serves " + (servesBranches ? "branches." : "production."),
          "Run `anabranch url` with the database's name for its address.");
    }
    return servesBranches
        ? cluster.askAny(new BranchRequests.Resolve(name))
        : DatabaseId.PRODUCTION;
  }

  /** Returns those of some branches that have had to give their names up. */
  public Set<DatabaseId> forgottenAmong(Set<DatabaseId> open) {
    if (!servesBranches || open.isEmpty()) {
      return Set.of();
    }
    Set<String> names = Set.copyOf(names());
    return open.stream()
        .filter(id -> {
          String name = BranchRequests.Rename.forgottenName(id);
          return names.contains(name) && resolve(name).equals(id);
        })
        .collect(Collectors.toSet());
  }

  /** Returns the databases that this gateway serves. */
  public List<String> names() {
    return servesBranches
        ? cluster.askAny(new BranchRequests.ListNames()).names()
        : List.of(PRODUCTION);
  }
}
