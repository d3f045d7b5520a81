package io.anabranch.gateway.frontend;

import com.google.common.hash.Hashing;
import io.anabranch.base.Bytes;
import io.anabranch.base.DurableFiles;
import io.anabranch.base.Wire;
import io.anabranch.base.WireException;
import io.anabranch.protocol.control.SqlUsers;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Remembers the newest list of users that a gateway has seen, also across its restarts. Shards that
 * are put back have an older one until the catalog reaches them, and only the users on both lists
 * get in meanwhile.
 */
final class NewestUsers {
  private static final Logger LOG = LoggerFactory.getLogger(NewestUsers.class);

  /** It holds only a hash of each user, so it opens nothing. */
  private record Seen(long version, Set<Long> hashes) {
    static Seen of(SqlUsers list) {
      return new Seen(
          list.version(), list.users().stream().map(NewestUsers::hash).collect(Collectors.toSet()));
    }
  }

  private final @Nullable Path file;
  private volatile Seen newest = new Seen(0, Set.of());
  private @Nullable Seen saved;
  private CompletableFuture<?> settling = CompletableFuture.completedFuture(null);

  /** Without a file it remembers only while it runs. */
  NewestUsers(@Nullable Path file) {
    this.file = file;
    if (file != null && Files.exists(file)) {
      try {
        newest = Wire.decode(Seen.class, Bytes.wrap(Files.readAllBytes(file)));
      } catch (IOException | WireException e) {
        LOG.warn("Going on without {}: {}", file, e.toString());
      }
    }
  }

  /** Returns those of the shards' users who may get in. */
  synchronized SqlUsers admit(SqlUsers posted) {
    Seen seen = newest;
    if (posted.version() > seen.version()) {
      newest = Seen.of(posted);
    } else if (posted.version() < seen.version()) {
      return new SqlUsers(
          posted.version(),
          posted.users().stream().filter(user -> seen.hashes().contains(hash(user))).toList(),
          posted.restriction());
    }
    return posted;
  }

  /**
   * Saves the list, and forgets it if the catalog was put back as far as the shards. The disk and
   * the catalog may hang, so it does that on another thread, unless the last is still at it.
   */
  synchronized CompletableFuture<?> settle(long posted, LongSupplier ofCatalog, Executor apart) {
    if (settling.isDone()) {
      settling = CompletableFuture.runAsync(() -> settleNow(posted, ofCatalog), apart);
    }
    return settling;
  }

  private void settleNow(long posted, LongSupplier ofCatalog) {
    Seen seen = newest;
    if (posted < seen.version() && ofCatalog.getAsLong() <= posted) {
      forget(seen);
    }
    save(newest);
  }

  private synchronized void forget(Seen seen) {
    if (newest.equals(seen)) {
      newest = new Seen(0, Set.of());
    }
  }

  private void save(Seen seen) {
    if (file != null && !seen.equals(saved)) {
      try {
        DurableFiles.write(file, Wire.encode(Seen.class, seen).array());
        saved = seen;
      } catch (IOException e) {
        LOG.warn("Could not save {}: {}", file, e.toString());
      }
    }
  }

  private static long hash(SqlUsers.SqlUser user) {
    return Hashing.sha256().hashBytes(Wire.encode(SqlUsers.SqlUser.class, user).array()).asLong();
  }
}
