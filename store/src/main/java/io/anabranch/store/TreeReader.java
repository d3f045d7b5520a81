package io.anabranch.store;

import io.anabranch.base.Bytes;
import io.anabranch.model.row.KeyRange;
import io.anabranch.model.row.RowCursor;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Reads one complete tree. */
public interface TreeReader {
  @Nullable Bytes get(Bytes key);

  /**
   * Has the disk read several keys at once, if reads go there just now. Returns the values that are
   * at hand. A null says nothing, and that key is left to {@link #get}.
   *
   * @param near whether they are likely to lie side by side, so that one pass would find them
   */
  List<@Nullable Bytes> peek(List<Bytes> keys, boolean near);

  RowCursor scan(KeyRange range, boolean reverse);

  /** Returns the number of entries, in constant time. */
  long count();

  /** Guesses the number of entries in some disjoint ranges, from the room that they take. */
  long estimate(List<KeyRange> ranges);

  /**
   * Returns an order-free hash of all entries, in constant time. Replicas agree on it, so for rows
   * that have lost a column in place, which each replica purges in its own time, it is their count.
   */
  long digest();

  /** Returns the number of misfits, in constant time. */
  long misfitCount();

  /** Returns whether the source row with this key is a misfit. */
  boolean isMisfit(Bytes sourceKey);

  /** Gives each misfit to the visitor until it returns false. */
  void misfits(Predicate<TreeMisfit> visitor);

  /** Returns, lowest first, the keys of the source rows that translate to this key. */
  List<Bytes> sourceKeys(Bytes key);
}
