package io.anabranch.catalog.drive;

import io.anabranch.api.Role;
import io.anabranch.base.Wire;
import io.anabranch.catalog.state.CatalogState;
import io.anabranch.catalog.state.User;
import io.anabranch.protocol.ShardRequests;
import io.anabranch.protocol.control.ScramVerifier;
import io.anabranch.protocol.control.SqlUsers;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/** Leaves each cluster's SQL users with its shards, where gateways read them. */
public final class UserPublisher {
  private static final Duration PATIENCE = Duration.ofSeconds(1);

  /** A group that was founded again has no notice, so it is posted now and then regardless. */
  private static final Duration REFRESH = Duration.ofMinutes(1);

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
            user -> Optional.of(user.production()).filter(_ -> user.may(Role.APPLICATION))),
        new UserPublisher(
            leader,
            leader.branches(),
            user -> Optional.of(user.branch()).filter(_ -> user.may(Role.DEVELOPER))));
  }

  /** Keeps the shards up to date until the term ends. */
  public void run() {
    while (leader.term().isActive()) {
      CatalogState state = leader.term().state();
      if (publish(state)) {
        leader.term().awaitUntil(next -> next.usersVersion() != state.usersVersion(), REFRESH);
      } else {
        leader.scheduler().sleep(RETRY_PAUSE);
      }
    }
  }

  /** Returns whether every shard took the users within a second. */
  public boolean publish(CatalogState state) {
    List<SqlUsers.SqlUser> users =
        state.users().values().stream()
            .flatMap(user ->
                verifier
                    .apply(user)
                    .map(scram ->
                        new SqlUsers.SqlUser(user.name(), user.may(Role.ADMINISTRATOR), scram))
                    .stream())
            .toList();
    var notice =
        new ShardRequests.Notice(
            state.usersVersion(),
            Wire.encode(SqlUsers.class, new SqlUsers(state.usersVersion(), users)));
    return shards.askWhoever(new ShardRequests.PostNotice(notice), PATIENCE).size()
        == shards.count();
  }
}
