package io.anabranch.catalog.drive;

import io.anabranch.api.Role;
import io.anabranch.base.Wire;
import io.anabranch.catalog.state.CatalogState;
import io.anabranch.catalog.state.User;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.protocol.ShardRequests;
import io.anabranch.protocol.control.ScramVerifier;
import io.anabranch.protocol.control.SqlUsers;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Leaves each cluster's SQL users with its shards, where gateways read them. */
public final class UserPublisher {
  private static final Duration PATIENCE = Duration.ofSeconds(1);

  /** A shard that was emptied or put back from a copy lets the users of then log in. */
  private static final Duration CHECK = Duration.ofSeconds(1);

  private static final Duration RETRY_PAUSE = Duration.ofMillis(100);

  private final Leader leader;
  private final Shards shards;
  private final Function<User, Optional<ScramVerifier>> verifier;

  private UserPublisher(
      Leader leader, Shards shards, Function<User, Optional<ScramVerifier>> verifier) {
    this.leader = leader;
    this.shards = shards;
    this.verifier = verifier;
  }

  /** Returns one publisher for each cluster, since either may be down without the other. */
  public static List<UserPublisher> forBothClusters(Leader leader) {
    return List.of(
        new UserPublisher(
            leader,
            leader.production(),
            user -> Optional.of(user.production()).filter(_ -> user.mayReadProduction())),
        forBranches(leader));
  }

  public static UserPublisher forBranches(Leader leader) {
    return new UserPublisher(
        leader,
        leader.branches(),
        user -> Optional.of(user.branch()).filter(_ -> user.may(Role.DEVELOPER)));
  }

  /** Keeps the shards up to date until the term ends. */
  public void run() {
    while (leader.term().isActive()) {
      CatalogState state = leader.term().state();
      if (publish(state)) {
        awaitNeed(state.usersVersion());
      } else {
        leader.scheduler().sleep(RETRY_PAUSE);
      }
    }
  }

  /** Returns once the users have changed, or a shard has lost them. */
  private void awaitNeed(long version) {
    var read = new ShardRequests.ReadNotice(/* withContent= */ false);
    while (leader.term().awaitUntil(next -> next.usersVersion() != version, CHECK).usersVersion()
        == version) {
      if (shards.askWhoever(read, PATIENCE).stream()
          .anyMatch(held -> isToBeReplaced(held, version))) {
        return;
      }
    }
  }

  private boolean isToBeReplaced(ShardRequests.Notice held, long version) {
    return held.version() < version
        && (!keepsOtherHistories() || leader.term().state().hadUsers(held.version()));
  }

  /** Users of another history stay with production, where they show that the catalog is wrong. */
  private boolean keepsOtherHistories() {
    return !shards.equals(leader.branches());
  }

  /** Returns whether every shard answered within a second. */
  public boolean publish(CatalogState state) {
    var post =
        new ShardRequests.PostNotice(
            notice(state), keepsOtherHistories() ? state.histories() : null);
    return shards.askWhoever(post, PATIENCE).size() == shards.count();
  }

  private boolean onlyReads(User user) {
    return !shards.equals(leader.branches()) && !user.may(Role.APPLICATION);
  }

  ShardRequests.Notice notice(CatalogState state) {
    List<SqlUsers.SqlUser> users =
        state.users().values().stream()
            .flatMap(user ->
                verifier
                    .apply(user)
                    .map(scram ->
                        new SqlUsers.SqlUser(
                            user.name(),
                            user.may(Role.ADMINISTRATOR),
                            scram,
                            onlyReads(user) ? true : null))
                    .stream())
            .toList();
    return new ShardRequests.Notice(
        state.usersVersion(),
        Wire.encode(SqlUsers.class, new SqlUsers(state.usersVersion(), users, restriction(state))));
  }

  private SqlUsers.@Nullable Restriction restriction(CatalogState state) {
    Set<DatabaseId> branches = state.restrictedBranches();
    return branches.isEmpty() || !shards.equals(leader.branches())
        ? null
        : new SqlUsers.Restriction(
            branches,
            state.users().values().stream()
                .filter(User::mayReadProduction)
                .map(User::name)
                .collect(Collectors.toSet()));
  }
}
