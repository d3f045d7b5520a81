package io.anabranch.shard.exec;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import io.anabranch.base.Bytes;
import io.anabranch.model.row.RowChange;
import io.anabranch.shard.keys.Link;
import io.anabranch.shard.txn.WriteSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Finds the children of one key among the writes that a transaction has in memory. It is for one
 * step.
 */
final class OwnChildren {
  private final SetMultimap<Bytes, Bytes> keysByValue = LinkedHashMultimap.create();
  private final Function<RowChange, @Nullable Bytes> image;
  private int seen;
  private WriteSet.@Nullable Write lastSeen;

  /** Takes which image of a write it goes by. */
  OwnChildren(Function<RowChange, @Nullable Bytes> image) {
    this.image = image;
  }

  /** Returns the keys of the rows that have wanted a value, and may still. */
  Set<Bytes> of(Link link, Bytes value, WriteSet writes) {
    List<WriteSet.Write> all = writes.inOrderMade();
    if (seen > all.size() || (seen > 0 && !all.get(seen - 1).equals(lastSeen))) {
      // They have been staged.
      keysByValue.clear();
      seen = 0;
    }
    for (; seen < all.size(); seen++) {
      lastSeen = all.get(seen);
      RowChange change = lastSeen.change();
      Bytes wanted =
          change.table().equals(link.child()) ? link.wantedBy(image.apply(change)) : null;
      if (wanted != null) {
        keysByValue.put(wanted, change.key());
      }
    }
    return keysByValue.get(value);
  }
}
