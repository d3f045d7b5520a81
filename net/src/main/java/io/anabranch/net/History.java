package io.anabranch.net;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** What a group has committed, as its member tells a {@link Witness}. Any thread may ask. */
public interface History {
  /** Returns a mark that covers all that this member has answered as leader. */
  Mark latest();

  /** Returns whether a leader that has committed in its term has the entry behind it. */
  boolean holds(Mark mark);

  /**
   * Returns whether such a leader is shown to hold every commit of a log that ends at the mark,
   * which need not be committed itself. An ordinary election loses no commit.
   */
  default boolean covers(Mark end) {
    long start = startTerm();
    return holds(end) || (start > 0 && start <= end.term() && end.term() < latest().term());
  }

  /**
   * Returns, on such a leader, the term in which the group last started from its disks alone, or by
   * an override. Only there can it have left an earlier history. It is 0 if that is forgotten.
   */
  long startTerm();

  /** Returns why a caller that has seen the mark is not served, or nothing if it is. */
  Optional<CompletableFuture<CallException>> objection(Mark seen);
}
