package io.anabranch.shard.state;

import io.anabranch.store.BuildProgress;
import io.anabranch.store.Store;
import io.anabranch.store.TreeDef;
import io.anabranch.store.TreeId;
import java.util.Collection;
import org.jspecify.annotations.Nullable;

/**
 * How far one replica is with some trees. A row counts as copied in step with all the trees that it
 * goes into.
 *
 * @param ready whether each tree is complete or staged
 * @param copying whether any tree has yet to start being read back
 * @param failed whether a build has failed, and has yet to be tried again
 * @param done the share of all the work, reading back included
 * @param lack what a build waits for, such as free disk
 */
public record TreeProgress(
    boolean ready,
    boolean copying,
    boolean failed,
    long rowsCopied,
    long rowsTotal,
    long bytes,
    double done,
    @Nullable String lack) {
  /** Reading back takes about this share of a build's processor time (journal/builder.md). */
  private static final double READ_BACK_SHARE = 1.0 / 6;

  /** Returns this progress with the size that another replica has found. */
  public TreeProgress sizedLike(TreeProgress other) {
    return new TreeProgress(ready, copying, failed, rowsCopied, other.rowsTotal, bytes, done, lack);
  }

  public static TreeProgress of(Store store, Collection<TreeId> trees) {
    long copied = 0;
    long verified = 0;
    long total = 0;
    long tableRows = 0;
    long largest = 0;
    long bytes = 0;
    String lack = null;
    boolean copying = false;
    boolean complete = true;
    for (TreeId tree : trees) {
      BuildProgress build = store.progress(tree);
      copied += build.rowsDone();
      verified += build.rowsVerified();
      total += build.rowsTotal();
      bytes += build.bytesDone();
      copying |= build.phase() == BuildProgress.Phase.BUILDING;
      lack = lack == null ? build.lack() : lack;
      largest = Math.max(largest, build.rowsTotal());
      TreeDef definition = store.forest().trees().get(tree);
      complete &= definition != null && build.phase() == BuildProgress.Phase.COMPLETE;
      tableRows += definition instanceof TreeDef.Rows ? build.rowsTotal() : 0;
    }
    long rows = Math.max(tableRows, largest);
    boolean ready = complete || Trees.ready(store, trees);
    double work = copied * (1 - READ_BACK_SHARE) + verified * READ_BACK_SHARE;
    return new TreeProgress(
        ready,
        copying && !ready,
        !complete && Trees.failure(store, trees).isPresent(),
        copied >= total ? rows : (long) ((double) rows * copied / total),
        rows,
        bytes,
        ready ? 1 : work / Math.max(1, total),
        lack);
  }
}
