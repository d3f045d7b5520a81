package io.anabranch.store.rocks;

import com.google.common.collect.EvictingQueue;
import com.google.common.collect.ImmutableList;
import io.anabranch.base.Bytes;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;

/** The keys that were last looked up in one space, until this is closed. Any thread. */
public final class RecentKeys implements AutoCloseable {
  private static final int MOST_KEYS = 8192;
  private static final int MOST_KEY_BYTES = 128;

  private final Space space;
  private final Consumer<RecentKeys> onClose;
  private final Queue<Bytes> keys = EvictingQueue.create(MOST_KEYS);

  RecentKeys(Space space, Consumer<RecentKeys> onClose) {
    this.space = space;
    this.onClose = onClose;
  }

  void note(Space in, Bytes key) {
    if (in.equals(space) && key.length() <= MOST_KEY_BYTES) {
      synchronized (this) {
        keys.add(key);
      }
    }
  }

  /** Returns each key once, the latest first. */
  public synchronized List<Bytes> latestFirst() {
    return ImmutableList.copyOf(keys).reverse().stream().distinct().toList();
  }

  @Override
  public void close() {
    onClose.accept(this);
  }
}
