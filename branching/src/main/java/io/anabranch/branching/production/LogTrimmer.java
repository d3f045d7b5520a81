package io.anabranch.branching.production;

import io.anabranch.base.Futures;
import io.anabranch.base.Wire;
import io.anabranch.shard.role.ShardHost;
import io.anabranch.store.Store;
import io.anabranch.store.StoreException;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the change log within its retention, for one term as leader. Finding where to cut reads old
 * entries, which may be large and far down on a busy disk, so writes on the loop do not wait for
 * it.
 */
final class LogTrimmer {
  private static final Logger LOG = LoggerFactory.getLogger(LogTrimmer.class);
  private static final Duration INTERVAL = Duration.ofSeconds(1);

  /** A command in the shard's log, so that every replica keeps the same log. */
  record Trim(long through) {}

  private final ShardHost host;
  private final long mostBytes;
  private final AgeLimit age;
  private boolean stopped;

  LogTrimmer(ShardHost host, long mostBytes, AgeLimit age) {
    this.host = host;
    this.mostBytes = mostBytes;
    this.age = age;
  }

  void start() {
    host.loop().schedule(INTERVAL, this::search);
  }

  void stop() {
    stopped = true;
  }

  private void search() {
    if (stopped) {
      return;
    }
    Store store = host.store();
    long first = store.logExtent().first();
    long oldest = age.oldest().toEpochMilli();
    host.scheduler()
        .offload(() -> store.trimPoint(mostBytes, oldest))
        .whenCompleteAsync(
            (through, failure) -> {
              // An earlier trim may have taken entries from under the search.
              if (!stopped && host.store().logExtent().first() == first) {
                if (failure != null) {
                  failed(Futures.cause(failure));
                } else if (through >= first) {
                  host.propose(Wire.encode(Trim.class, new Trim(through)));
                }
              }
              start();
            },
            host.loop());
  }

  private void failed(Throwable cause) {
    if (cause instanceof StoreException fault && fault.kind() == StoreException.Kind.DAMAGED) {
      host.refetch("the change log is damaged: " + fault.getMessage());
    } else {
      LOG.error("Shard {} could not trim its change log", host.shard(), cause);
    }
  }
}
