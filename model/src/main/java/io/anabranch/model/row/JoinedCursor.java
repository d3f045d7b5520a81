package io.anabranch.model.row;

import io.anabranch.base.Bytes;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/**
 * Walks two cursors in step, over the keys of either. Where both have a key, the left value shows.
 */
public final class JoinedCursor implements RowCursor {
  private final RowCursor left;
  private final RowCursor right;
  private final Comparator<Bytes> order;
  private boolean leftOpen = true;
  private boolean rightOpen = true;
  private boolean onLeft = true;
  private boolean onRight = true;

  public JoinedCursor(RowCursor left, RowCursor right, boolean reverse) {
    this.left = left;
    this.right = right;
    order = reverse ? Comparator.reverseOrder() : Comparator.naturalOrder();
  }

  @Override
  public void expect(long entries) {
    left.expect(entries);
    right.expect(entries);
  }

  @Override
  public boolean next() {
    if (onLeft) {
      leftOpen = left.next();
    }
    if (onRight) {
      rightOpen = right.next();
    }
    int first = leftOpen && rightOpen ? order.compare(left.key(), right.key()) : 0;
    onLeft = leftOpen && first <= 0;
    onRight = rightOpen && first >= 0;
    return onLeft || onRight;
  }

  public @Nullable Bytes left() {
    return onLeft ? left.value() : null;
  }

  public @Nullable Bytes right() {
    return onRight ? right.value() : null;
  }

  @Override
  public Bytes key() {
    return onLeft ? left.key() : right.key();
  }

  @Override
  public Bytes value() {
    return onLeft ? left.value() : right.value();
  }

  @Override
  public void close() {
    try (left;
        right) {
      leftOpen = false;
      rightOpen = false;
    }
  }
}
