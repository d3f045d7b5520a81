package io.anabranch.shard.state;

import io.anabranch.protocol.sql.StampRequests.Writers;
import io.anabranch.protocol.sql.TransactionId;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Where in the log each gateway last prepared or committed, and the shard's stamp there. Every
 * replica keeps it, only in memory. It belongs to the loop.
 */
public final class RecentWriters {
  static final int MAX_GATEWAYS = 1024;

  private record Place(long logIndex, long stamp) {}

  private final LinkedHashMap<Long, Place> byClient = new LinkedHashMap<>();

  /** Who wrote up to here is not known. */
  private Place forgotten = new Place(0, 0);

  /** Starts afresh, because the store shows another place in the log. */
  public void startAt(long logIndex, long stamp) {
    byClient.clear();
    forgotten = new Place(logIndex, stamp);
  }

  void wrote(TransactionId id, long logIndex, long stamp) {
    byClient.putLast(id.slot().client(), new Place(logIndex, stamp));
    if (byClient.size() > MAX_GATEWAYS) {
      forgotten = byClient.pollFirstEntry().getValue();
    }
  }

  public Writers after(long logIndex, long appliedIndex) {
    return matching(place -> place.logIndex() > logIndex, appliedIndex);
  }

  public Writers above(long stamp, long appliedIndex) {
    return matching(place -> place.stamp() > stamp, appliedIndex);
  }

  private Writers matching(Predicate<Place> isRecent, long appliedIndex) {
    return new Writers(
        byClient.reversed().entrySet().stream()
            .takeWhile(entry -> isRecent.test(entry.getValue()))
            .map(Map.Entry::getKey)
            .toList(),
        !isRecent.test(forgotten),
        appliedIndex);
  }
}
