package io.anabranch.store.tree;

import io.anabranch.base.Bytes;
import io.anabranch.model.row.KeyRange;
import io.anabranch.store.rocks.Keys;
import io.anabranch.store.rocks.Scan;
import io.anabranch.store.rocks.Space;
import io.anabranch.store.rocks.SpaceScan;
import io.anabranch.store.rocks.Span;
import io.anabranch.store.rocks.View;
import io.anabranch.store.sst.LongScan;
import io.anabranch.store.sst.MergeScan;
import org.jspecify.annotations.Nullable;

/**
 * A space as it was at one moment: its live entries, overlaid by the earlier value of each key that
 * was written since. Unlike a RocksDB snapshot this survives a restart, and costs only the changed
 * keys.
 */
public record Frozen(Space live, Space images, Tally tally) {
  private static final Bytes ABSENT = Bytes.wrap(new byte[] {0});
  private static final Bytes PRESENT = Bytes.wrap(new byte[] {1});

  /** Most spaces are empty, and a start would otherwise decode a tally for each. */
  public Frozen {
    tally = tally.equals(Tally.ZERO) ? Tally.ZERO : tally;
  }

  /** Returns what is stored of a key's earlier value, or of its absence. */
  public static Bytes image(@Nullable Bytes value) {
    return value == null ? ABSENT : Keys.join(PRESENT, value);
  }

  static @Nullable Bytes valueOf(Bytes image) {
    return image.equals(ABSENT) ? null : Keys.suffix(image, 1);
  }

  /** Shows the value that an image holds, or returns false if the key was absent. */
  private static boolean unwrap(Span image, Span into) {
    into.set(image.array(), image.from() + 1, image.length() - 1);
    return image.startsWith(Span.of(PRESENT));
  }

  public Scan scan(View view, KeyRange range, SpaceScan.Order order) {
    return new Overlay(
        LongScan.open(view, live, range, order),
        view.scan(images, range, order),
        order == SpaceScan.Order.REVERSE ? -1 : 1);
  }

  /**
   * Turns a scan of the live entries' files into one of the frozen. They may show any moment from
   * the freeze to that of the images.
   */
  public static MergeScan over(MergeScan files, Scan images) {
    return files.under(images, Frozen::unwrap);
  }

  private static final class Overlay implements Scan {
    private final Scan live;
    private final Scan images;
    private final int direction;
    private final Span earlier = new Span();
    private boolean hasLive;
    private boolean hasImage;

    /** Below zero while at a live entry, above while at an image, and zero while at both. */
    private int side;

    Overlay(Scan live, Scan images, int direction) {
      this.live = live;
      this.images = images;
      this.direction = direction;
    }

    @Override
    public boolean next() {
      while (true) {
        if (side <= 0) {
          hasLive = live.next();
        }
        if (side >= 0) {
          hasImage = images.next();
        }
        if (!hasImage) {
          side = -1;
          return hasLive;
        }
        side = hasLive ? direction * Integer.signum(live.key().compareTo(images.key())) : 1;
        if (side < 0) {
          return true;
        }
        if (unwrap(images.value(), earlier)) {
          return true;
        }
      }
    }

    @Override
    public Span key() {
      return side < 0 ? live.key() : images.key();
    }

    @Override
    public Span value() {
      return side < 0 ? live.value() : earlier;
    }

    @Override
    public void close() {
      live.close();
      images.close();
    }
  }
}
