package io.anabranch.net;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** What a group has committed, as its member tells a {@link Witness}. Any thread may ask. */
public interface History {
  /** Returns a mark that covers all that this member has answered as leader. */
  Mark latest();

  /** Returns why a caller that has seen the mark is not served, or nothing if it is. */
  Optional<CompletableFuture<CallException>> objection(Mark seen);
}
