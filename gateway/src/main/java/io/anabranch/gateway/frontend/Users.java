package io.anabranch.gateway.frontend;

import io.anabranch.base.Bytes;
import io.anabranch.base.Scheduler;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.base.Wire;
import io.anabranch.protocol.ShardRequests;
import io.anabranch.protocol.client.ClusterClient;
import io.anabranch.protocol.control.ScramVerifier;
import io.anabranch.protocol.control.SqlUsers;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Who may connect, as the catalog last told this cluster's shards. */
final class Users {
  private final ClusterClient cluster;
  private final Scheduler scheduler;
  private final NewestUsers newest;
  private final Bytes decoyKey = Bytes.wrap(new SecureRandom().generateSeed(32));
  private @Nullable CompletableFuture<SqlUsers> fetching;
  private long knownVersion;
  private volatile long answeredAtNanos;
  private SqlUsers known = new SqlUsers(0, List.of());

  Users(ClusterClient cluster, Scheduler scheduler, NewestUsers newest) {
    this.newest = newest;
    this.cluster = cluster;
    this.scheduler = scheduler;
  }

  /** Every login asks, so the list travels only when it has changed, and then once for all. */
  SqlUsers refresh() {
    long posted = cluster.noticeVersion();
    answeredAtNanos = scheduler.nanos();
    // A fetch that was under way may bring an older list, and the one after it cannot.
    for (int fetches = 0; fetches < 2 && !knows(posted); fetches++) {
      scheduler.await(sharedFetch());
    }
    synchronized (this) {
      return newest.admit(known);
    }
  }

  private synchronized boolean knows(long version) {
    return knownVersion >= version;
  }

  private synchronized CompletableFuture<SqlUsers> sharedFetch() {
    if (fetching == null || fetching.isDone()) {
      fetching = scheduler.spawn("sql-users-fetch", this::fetch);
    }
    return fetching;
  }

  private SqlUsers fetch() {
    ShardRequests.Notice notice = cluster.notice();
    synchronized (this) {
      if (notice.version() > knownVersion) {
        known = Wire.decode(SqlUsers.class, notice.content());
        knownVersion = notice.version();
      }
      return known;
    }
  }

  /** Returns how long ago any shard last answered, once the list is loaded. */
  Duration sinceLastAnswer() {
    return Duration.ofNanos(scheduler.nanos() - answeredAtNanos);
  }

  synchronized boolean isAdministrator(String name) {
    return known.find(name).filter(SqlUsers.SqlUser::administrator).isPresent();
  }

  synchronized boolean mayWrite(String name) {
    return newest.admit(known).find(name).filter(SqlUsers.SqlUser::mayWrite).isPresent();
  }

  synchronized boolean isLoaded() {
    return knownVersion > 0;
  }

  /**
   * Returns a user's verifier. An unknown name gets one that no password matches, so that it cannot
   * be told from a wrong password.
   */
  ScramVerifier verifier(String name) {
    SqlUsers users = refresh();
    if (!isLoaded()) {
      throw new SqlException(SqlState.CANNOT_CONNECT_NOW, "the database system is starting up");
    }
    return users
        .find(name)
        .map(SqlUsers.SqlUser::verifier)
        .orElseGet(() ->
            new ScramVerifier(
                Bytes.wrap(Arrays.copyOf(ScramVerifier.hmac(decoyKey, "salt " + name).array(), 16)),
                4096,
                decoyKey,
                decoyKey));
  }
}
