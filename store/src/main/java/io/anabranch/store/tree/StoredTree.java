package io.anabranch.store.tree;

import com.google.common.primitives.Ints;
import io.anabranch.base.Bytes;
import io.anabranch.base.Wire;
import io.anabranch.model.row.KeyCodec;
import io.anabranch.model.row.KeyRange;
import io.anabranch.model.row.RowCursor;
import io.anabranch.model.row.Slots;
import io.anabranch.store.TreeMisfit;
import io.anabranch.store.TreeReader;
import io.anabranch.store.rocks.Keys;
import io.anabranch.store.rocks.SpaceScan;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Presents the three spaces of a tree, live or frozen, as one tree. */
record StoredTree(Spaces.Form form, Part entries, Part reasons, Part claims, @Nullable Slots slots)
    implements TreeReader {
  private static final int MOST_SAMPLED_RANGES = 32;

  /** One readable space. */
  interface Part {
    @Nullable Bytes get(Bytes key);

    default List<@Nullable Bytes> peek(List<Bytes> keys, boolean near) {
      return Collections.nCopies(keys.size(), null);
    }

    RowCursor scan(KeyRange range, SpaceScan.Order order);

    Tally tally();

    /** Estimates the bytes that a range takes now. */
    long size(KeyRange range);
  }

  @Override
  public @Nullable Bytes get(Bytes key) {
    Bytes value = entries.get(key);
    return value != null && form == Spaces.Form.INDEX ? rowKey(key, value) : value;
  }

  @Override
  public List<@Nullable Bytes> peek(List<Bytes> keys, boolean near) {
    return form == Spaces.Form.INDEX
        ? Collections.nCopies(keys.size(), null)
        : entries.peek(keys, near);
  }

  @Override
  public RowCursor scan(KeyRange range, boolean reverse) {
    RowCursor cursor =
        entries.scan(range, reverse ? SpaceScan.Order.REVERSE : SpaceScan.Order.FORWARD);
    return form == Spaces.Form.INDEX ? new IndexCursor(cursor) : cursor;
  }

  @Override
  public long count() {
    return entries.tally().count();
  }

  @Override
  public long estimate(List<KeyRange> ranges) {
    int samples = Math.min(ranges.size(), MOST_SAMPLED_RANGES);
    double bytes = 0;
    for (int i = 0; i < samples; i++) {
      bytes += entries.size(ranges.get((int) ((long) i * ranges.size() / samples)));
    }
    double share = bytes * ranges.size() / Math.max(1, samples * entries.size(KeyRange.ALL));
    return Math.round(count() * (ranges.contains(KeyRange.ALL) ? 1 : Math.min(1, share)));
  }

  @Override
  public long digest() {
    return slots != null && slots.dropped() > 0 ? count() : entries.tally().digest();
  }

  @Override
  public long misfitCount() {
    return reasons.tally().count();
  }

  @Override
  public boolean isMisfit(Bytes sourceKey) {
    return reasons.get(sourceKey) != null;
  }

  @Override
  public void misfits(Predicate<TreeMisfit> visitor) {
    if (misfitCount() == 0) {
      return;
    }
    try (RowCursor cursor = reasons.scan(KeyRange.ALL, SpaceScan.Order.FORWARD)) {
      while (cursor.next()) {
        Reason reason = Wire.decode(Reason.class, cursor.value());
        if (!visitor.test(new TreeMisfit(cursor.key(), reason.state(), reason.message()))) {
          return;
        }
      }
    }
  }

  @Override
  public List<Bytes> sourceKeys(Bytes key) {
    Bytes value = get(key);
    if (value == null) {
      return List.of();
    }
    return switch (form) {
      case ROWS -> List.of(key);
      case INDEX -> List.of(value);
      case REKEYED_ROWS -> claimants(key);
    };
  }

  private List<Bytes> claimants(Bytes key) {
    List<Bytes> sources = new ArrayList<>();
    try (RowCursor cursor = claims.scan(KeyCodec.startingWith(key), SpaceScan.Order.FORWARD)) {
      while (cursor.next()) {
        sources.add(Keys.suffix(cursor.key(), key.length()));
      }
    }
    return sources;
  }

  private static Bytes rowKey(Bytes entry, Bytes keyLength) {
    return Keys.suffix(entry, entry.length() - Ints.fromByteArray(keyLength.array()));
  }

  private record IndexCursor(RowCursor stored) implements RowCursor {
    @Override
    public boolean next() {
      return stored.next();
    }

    @Override
    public Bytes key() {
      return stored.key();
    }

    @Override
    public Bytes value() {
      return rowKey(stored.key(), stored.value());
    }

    @Override
    public void close() {
      stored.close();
    }
  }
}
