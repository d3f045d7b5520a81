package io.anabranch.protocol.control;

import io.anabranch.net.Request;
import io.anabranch.protocol.DatabaseId;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Who may open SQL sessions on one cluster. The catalog leaves it with every shard of that cluster
 * as its notice, so that gateways need no catalog. A user has a different password on each cluster.
 *
 * @param version rises with each change
 */
public record SqlUsers(long version, List<SqlUser> users, @Nullable Restriction restriction) {
  public SqlUsers(long version, List<SqlUser> users) {
    this(version, users, null);
  }

  /**
   * The branches that show real values, and the only users who may connect to them. From version 7.
   */
  public record Restriction(Set<DatabaseId> branches, Set<String> users) {}

  public boolean restricts(DatabaseId database) {
    return restriction != null && restriction.branches().contains(database);
  }

  public boolean bars(String user, DatabaseId database) {
    return restricts(database) && !Objects.requireNonNull(restriction).users().contains(user);
  }

  /**
   * A user whose roles allow SQL on this cluster.
   *
   * @param onlyReads true or null, so that version 6 can read all others
   */
  public record SqlUser(
      String name, boolean administrator, ScramVerifier verifier, @Nullable Boolean onlyReads) {
    public SqlUser(String name, boolean administrator, ScramVerifier verifier) {
      this(name, administrator, verifier, null);
    }

    public boolean mayWrite() {
      return onlyReads == null;
    }
  }

  /** Asks the catalog for the version of its own users. */
  public record ReadVersion() implements Request<Long> {}

  public Optional<SqlUser> find(String name) {
    return users.stream().filter(user -> user.name().equals(name)).findFirst();
  }
}
