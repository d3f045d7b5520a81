package io.anabranch.store.sst;

import io.anabranch.base.Bytes;
import io.anabranch.model.row.KeyRange;
import io.anabranch.model.row.RowCursor;
import io.anabranch.store.rocks.Keys;
import io.anabranch.store.rocks.Scan;
import io.anabranch.store.rocks.Space;
import io.anabranch.store.rocks.SpaceScan;
import io.anabranch.store.rocks.Span;
import io.anabranch.store.rocks.TableFile;
import io.anabranch.store.rocks.View;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/**
 * A forward scan that turns from RocksDB's iterator to a {@link LayeredScan} once it has proved
 * long, and back whenever that gives up. Reading files directly is several times as fast, but costs
 * far more to start.
 */
public final class LongScan implements Scan {
  private static final int ENTRIES_BEFORE_FILES = 2048;

  /** A run of files has a block as read, unpacked and split into entries, and one open file. */
  private static final Semaphore RUNS =
      new Semaphore(
          Math.clamp(
              Runtime.getRuntime().maxMemory() / 16 / (3 * LayeredScan.MOST_BLOCK_BYTES), 1, 1024));

  private final View view;
  private final Space space;
  private final @Nullable Bytes end;
  private Scan part;
  private @Nullable LayeredScan direct;
  private int runsHeld;
  private long stretch = ENTRIES_BEFORE_FILES;
  private long left = stretch;

  public static Scan open(View view, Space space, KeyRange range, SpaceScan.Order order) {
    return order == SpaceScan.Order.FORWARD
        ? new LongScan(view, space, range)
        : view.scan(space, range, order);
  }

  LongScan(View view, Space space, KeyRange range) {
    this.view = view;
    this.space = space;
    end = range.to();
    part = view.scan(space, range, SpaceScan.Order.FORWARD);
  }

  @Override
  public boolean next() {
    if (direct == null && left-- == 0) {
      tryFiles();
    }
    if (direct == null ? part.next() : direct.next() || goOnFrom(direct.unreadFrom())) {
      return true;
    }
    left = Long.MAX_VALUE;
    return false;
  }

  @Override
  public boolean showReady(RowCursor.Reader reader) {
    return direct == null || direct.showReady(reader);
  }

  boolean readsFiles() {
    return direct != null;
  }

  private void tryFiles() {
    // Tries that keep failing take an ever smaller share of the time.
    stretch += stretch / 2;
    left = stretch;
    var rest = new KeyRange(Keys.after(part.key().copy()), end);
    View.Layers layers = view.layers(space, rest);
    int runs = MergeScan.runs(layers.files(), TableFile::first, TableFile::last).size();
    if (runs == 0 || !RUNS.tryAcquire(runs)) {
      layers.memory().close();
      return;
    }
    runsHeld = runs;
    part.close();
    direct = new LayeredScan(view, layers, space, rest);
    part = direct;
  }

  private boolean goOnFrom(@Nullable Bytes key) {
    close();
    direct = null;
    part =
        view.scan(
            space,
            key == null ? new KeyRange(Bytes.EMPTY, Bytes.EMPTY) : new KeyRange(key, end),
            SpaceScan.Order.FORWARD);
    return part.next();
  }

  @Override
  public Span key() {
    return part.key();
  }

  @Override
  public Span value() {
    return part.value();
  }

  @Override
  public void close() {
    RUNS.release(runsHeld);
    runsHeld = 0;
    part.close();
  }
}
