package io.anabranch.gateway.activity;

import io.anabranch.net.NodeId;
import io.anabranch.protocol.control.RecordLogins;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Records logins: each in the gateway's own log, and afterwards in the catalog's audit log, for
 * which no login waits. An application may log in for every request, so while a user's logins keep
 * coming, each entry sums those of twice as long as the last.
 */
public final class LoginLog {
  private static final Logger LOG = LoggerFactory.getLogger("logins");
  private static final Duration FIRST_GAP = Duration.ofSeconds(1);
  private static final Duration LONGEST_GAP = Duration.ofHours(1);
  private static final int ADDRESSES = 10;

  /** Users times databases. Past it, which takes a long outage, only the gateway's log has them. */
  private static final int TALLIES = 50_000;

  private record Key(String user, String database) {}

  private static final class Tally {
    final Set<String> addresses = new TreeSet<>();
    long count;
    long firstMillis;
    long lastMillis;
    long dueNanos;
    long gapNanos = FIRST_GAP.toNanos();
  }

  private final NodeId gateway;
  private final LongSupplier nanos;
  private final LongSupplier epochMillis;
  private final Map<Key, Tally> tallies = new LinkedHashMap<>();

  /** Only the thread that reports uses it. */
  private List<RecordLogins.Logins> unsent = List.of();

  public LoginLog(NodeId gateway, LongSupplier nanos, LongSupplier epochMillis) {
    this.gateway = gateway;
    this.nanos = nanos;
    this.epochMillis = epochMillis;
  }

  public void note(String user, String database, String address) {
    LOG.info("{} logged in to {} from {}", user, database, address);
    count(new Key(user, database), address);
  }

  private synchronized void count(Key key, String address) {
    Tally tally = tallies.get(key);
    if (tally == null) {
      if (tallies.size() >= TALLIES) {
        return;
      }
      tally = new Tally();
      tally.dueNanos = nanos.getAsLong();
      tallies.put(key, tally);
    }
    tally.lastMillis = epochMillis.getAsLong();
    if (tally.count++ == 0) {
      tally.firstMillis = tally.lastMillis;
    }
    if (tally.addresses.size() <= ADDRESSES) {
      tally.addresses.add(address);
    }
  }

  /** Sends what is due. If the catalog throws, the next call sends the same again. */
  public void report(Consumer<RecordLogins> catalog) {
    if (unsent.isEmpty()) {
      unsent = takeDue();
    }
    if (!unsent.isEmpty()) {
      catalog.accept(new RecordLogins(unsent));
      unsent = List.of();
    }
  }

  private synchronized List<RecordLogins.Logins> takeDue() {
    long now = nanos.getAsLong();
    tallies.values().removeIf(tally -> tally.count == 0 && now - tally.dueNanos >= 0);
    var due = new ArrayList<RecordLogins.Logins>();
    tallies.forEach((key, tally) -> {
      if (now - tally.dueNanos >= 0 && due.size() < RecordLogins.LIMIT) {
        due.add(new RecordLogins.Logins(key.user(), key.database(), describe(tally)));
        tally.count = 0;
        tally.addresses.clear();
        tally.dueNanos = now + tally.gapNanos;
        tally.gapNanos = Math.min(2 * tally.gapNanos, LONGEST_GAP.toNanos());
      }
    });
    return due;
  }

  private String describe(Tally tally) {
    Instant first = Instant.ofEpochMilli(tally.firstMillis);
    return "%s on %s, from %s%s"
        .formatted(
            tally.count == 1
                ? "at " + first
                : tally.count
                    + " times between "
                    + first
                    + " and "
                    + Instant.ofEpochMilli(tally.lastMillis),
            gateway,
            String.join(", ", tally.addresses),
            tally.addresses.size() > ADDRESSES ? " and perhaps others" : "");
  }
}
