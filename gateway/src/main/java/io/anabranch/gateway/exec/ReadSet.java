package io.anabranch.gateway.exec;

import io.anabranch.protocol.client.ReadPoint;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** The reads of a statement that goes to the shards more than once, which must show one instant. */
public record ReadSet(long schemaVersion, List<Access> reads) {
  /** Chooses the instant, among the shards that these reads can reach in this run. */
  ReadPoint choose(Execution execution) {
    var needed = new TreeSet<Integer>();
    boolean mayReadAny = false;
    for (Access read : reads) {
      Set<Integer> shards = read.shardsKnownAtStart(execution);
      if (shards == null) {
        mayReadAny = true;
      } else {
        needed.addAll(shards);
      }
    }
    return execution.session().isolation().readPoint(schemaVersion, needed, mayReadAny);
  }
}
