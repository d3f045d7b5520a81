package io.anabranch.gateway.session;

import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.protocol.BranchRequests;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.protocol.client.ClusterClient;
import io.anabranch.protocol.client.DatabaseClient;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Finds the database that a client names. A gateway serves either production or the branches. */
public final class Databases {
  public static final String PRODUCTION = "production";

  private static final Pattern ONE_SHARD = Pattern.compile(PRODUCTION + "_shard_([0-9]{1,4})");

  private final ClusterClient cluster;
  private final boolean servesBranches;

  public Databases(ClusterClient cluster, boolean servesBranches) {
    this.cluster = cluster;
    this.servesBranches = servesBranches;
  }

  public DatabaseClient open(String name) {
    Matcher shard = ONE_SHARD.matcher(name);
    if (servesBranches || !shard.matches()) {
      return cluster.database(resolve(name));
    }
    return cluster
        .restoredShard(Integer.parseInt(shard.group(1)))
        .orElseThrow(() ->
            new SqlException(
                SqlState.INVALID_CATALOG_NAME,
                "database \"" + name + "\" does not exist",
                "A shard is a database only while one of its nodes runs with --accept-data-loss.",
                null));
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

  /** Returns the databases that this gateway serves. */
  public List<String> names() {
    return servesBranches
        ? cluster.askAny(new BranchRequests.ListNames()).names()
        : List.of(PRODUCTION);
  }
}
