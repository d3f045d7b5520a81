package io.anabranch.protocol.client;

import io.anabranch.protocol.DatabaseId;
import io.anabranch.protocol.KeylessUpdate;
import io.anabranch.protocol.OwnWriteRequests;
import java.util.ArrayList;
import java.util.List;

/**
 * The keyless updates of one open transaction on a branch. A shard logs them just before the
 * commit, so none can be committed and forgotten, and none that was rolled back is remembered.
 */
final class UnsentUpdates {
  private record Noted(int step, int shard, KeylessUpdate update) {}

  private final List<Noted> noted = new ArrayList<>();

  void add(int step, int shard, KeylessUpdate update) {
    if (update.addsTo(updates())) {
      noted.add(new Noted(step, shard, update));
    }
  }

  void rollbackTo(int mark) {
    noted.removeIf(entry -> entry.step() > mark);
  }

  /** Tells a shard that the transaction has used anyway, so that it needs no other to be up. */
  void send(ClusterClient cluster, DatabaseId branch) {
    if (!noted.isEmpty()) {
      var request = new OwnWriteRequests.NoteUpdates(branch, updates());
      cluster.await(cluster.router().call(noted.getFirst().shard(), request));
    }
  }

  private List<KeylessUpdate> updates() {
    return noted.stream().map(Noted::update).toList();
  }
}
