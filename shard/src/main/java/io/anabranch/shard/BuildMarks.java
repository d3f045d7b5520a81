package io.anabranch.shard;

import io.anabranch.shard.term.PeerRequests;
import io.anabranch.store.Store;
import io.anabranch.store.TreeId;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/**
 * How much a store had built at each of the last entries that needed trees. That tells a peer which
 * has stalled at one of them what awaits it. It belongs to the loop.
 */
final class BuildMarks {
  private static final int KEPT = 1024;

  private record Mark(long builtBytes, long neededBytes) {}

  private final Store store;
  private final NavigableMap<Long, Mark> byIndex = new TreeMap<>();

  BuildMarks(Store store) {
    this.store = store;
  }

  /** Notes an entry that is about to be applied, and the trees that it needs. */
  void note(long index, Set<TreeId> trees) {
    if (trees.isEmpty()) {
      return;
    }
    long needed =
        trees.stream().mapToLong(tree -> store.progress(tree).bytesDone()).max().orElse(0);
    byIndex.put(index, new Mark(store.builtBytes(), needed));
    if (byIndex.size() > KEPT) {
      byIndex.pollFirstEntry();
    }
  }

  /** Returns what is left to build for a replica that has applied the log so far. */
  PeerRequests.Backlog after(long appliedIndex) {
    Map.Entry<Long, Mark> next = byIndex.higherEntry(appliedIndex);
    if (store.appliedIndex() <= appliedIndex) {
      return PeerRequests.Backlog.NONE;
    }
    return next == null
        ? new PeerRequests.Backlog(0, 0, store.fileBytes())
        : new PeerRequests.Backlog(
            next.getValue().neededBytes(),
            store.builtBytes() - next.getValue().builtBytes(),
            store.fileBytes());
  }
}
