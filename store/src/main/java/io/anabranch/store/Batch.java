package io.anabranch.store;

import io.anabranch.base.Bytes;
import io.anabranch.store.tree.Draft;
import java.util.Map;

/**
 * One atomic step. Readers, and a restart, see all of it or none. Its writes to trees take bounded
 * memory, however many they are, so until it commits a tree that it writes may be read only through
 * {@link #get} or a cursor that was opened before.
 */
public interface Batch extends RootEditor {

  /**
   * Makes a draft's changes, which must be the only rows that this batch reads or writes. Returns
   * false, and does nothing, if the draft no longer holds.
   */
  boolean tryWrite(Draft draft);

  /**
   * Returns what changes the rows that a freeze holds, and no live tree. The trees that it holds
   * follow their sources. Nothing may have been built from the freeze, and the batch may neither
   * write other rows nor reshape.
   *
   * @param trees all that the freeze holds, as they were defined when it was made
   */
  RootWriter amend(FreezeId freeze, Map<TreeId, TreeDef> trees);

  void putMeta(Bytes key, Bytes value);

  void deleteMeta(Bytes key);

  /**
   * Sets entries of a scratch, and makes the scratch if it is new. The caller picks the id. It is
   * quickest if they are in order.
   */
  void putScratch(long scratch, PackedEntries entries);

  /** Removes a whole scratch in constant time. Its disk is freed in the background. */
  void dropScratch(long scratch);

  /** Adds to the change log. Positions must be contiguous, unless the log is empty. */
  void appendLog(long position, long epochMillis, Bytes entry);

  /** Removes the change log up to and including a position. */
  void trimLog(long through);

  /**
   * Replaces the forest when this batch commits; no row may be written after it in the same batch.
   * A new tree is built in the background (at once, if its source is empty and complete), and one
   * left out is deleted slowly. A complete tree whose definition changes keeps its entries and
   * misfits, except that one which becomes a root loses its misfits: the caller vouches that both
   * definitions give the same entries. A root that becomes translated rows may leave columns out. A
   * new freeze holds its trees, which must be complete, as they are now.
   */
  void reshape(Forest forest);

  /**
   * Vouches that a derived tree of this batch's reshape has no entry and no misfit, so that it is
   * complete without a build.
   */
  void vouchEmpty(TreeId tree);

  /**
   * Withholds the vouching for translated rows that this batch's reshape defines anew: some may
   * differ from what the new definition gives. Each write to them then costs a read.
   */
  void doubt(TreeId tree);

  /** Makes the batch visible. It is durable once {@link Store#durableIndex} reaches the index. */
  void commit(long appliedIndex);
}
