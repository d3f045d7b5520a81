package io.anabranch.store.tree;

import com.google.common.collect.Sets;
import io.anabranch.base.Bytes;
import io.anabranch.model.row.SlotCodec;
import io.anabranch.store.rocks.Rocks;
import io.anabranch.store.rocks.Space;
import io.anabranch.store.rocks.Span;
import io.anabranch.store.rocks.Writes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A few rows without their dropped values, worked out off the loop. The loop only hands them to
 * RocksDB, and does again those that were written since.
 */
public final class PurgeDraft {
  private static final int MOST_ROWS = 256;
  private static final int MOST_BYTES = 64 << 10;

  private final Space space;
  private final SlotCodec codec;
  private final Writes ahead;
  private final Map<Bytes, Tally> changes = new HashMap<>();
  private final List<Bytes> leftToTheLoop = new ArrayList<>();
  private Tally change = Tally.ZERO;
  private int bytes;
  private Writes.@Nullable Encoded encoded;

  public PurgeDraft(Rocks rocks, Space space, SlotCodec codec) {
    this.space = space;
    this.codec = codec;
    ahead = Writes.ahead(rocks);
  }

  /** Takes a row as it is stored, if that holds a dropped value. */
  public void add(Span rowKey, Bytes row) {
    Bytes purged = codec.purged(row);
    if (purged.equals(row)) {
      return;
    }
    Bytes key = rowKey.copy();
    bytes += key.length() + purged.length();
    if (purged.length() > MOST_BYTES) {
      leftToTheLoop.add(key);
      return;
    }
    Tally one = Tally.ZERO.change(key, row, purged);
    changes.put(key, one);
    change = change.plus(one);
    ahead.set(space, key, purged);
  }

  public boolean isEmpty() {
    return changes.isEmpty() && leftToTheLoop.isEmpty();
  }

  public boolean isFull() {
    return changes.size() >= MOST_ROWS || bytes >= MOST_BYTES;
  }

  /** Ends the adding. The view that the rows came from must still be open. */
  public PurgeDraft seal() {
    encoded = ahead.encode();
    ahead.clear();
    return this;
  }

  /** Adds it to an empty batch, given the keys that were written since the rows were read. */
  void addTo(Writer writer, Set<Bytes> written) {
    writer.writes().addFirst(Objects.requireNonNull(encoded));
    writer.setTally(space, writer.tally(space).plus(change));
    for (Bytes key : Sets.intersection(changes.keySet(), written)) {
      writer.setTally(space, writer.tally(space).minus(Objects.requireNonNull(changes.get(key))));
      purgeNow(writer, key);
    }
    leftToTheLoop.forEach(key -> purgeNow(writer, key));
  }

  /** It writes even a row that stays as it is, which takes back the draft's write. */
  private void purgeNow(Writer writer, Bytes key) {
    Bytes row = writer.get(space, key);
    Bytes purged = row == null ? null : codec.purged(row);
    writer.writes().set(space, key, purged);
    writer.count(space, key, row, purged);
  }
}
