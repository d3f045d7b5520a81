package io.anabranch.branching.seed;

import io.anabranch.net.NodeId;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One lender's part in a leader's copy. It fetches one piece at a time, for the copy's task. */
final class Lane {
  /** These take about two seconds. */
  private static final int MOST_FAILURES = 3;

  /** A piece that is on its way, and the bytes that it lacked at first. */
  record Fetch(Piece piece, CompletableFuture<Void> done, long bytesLeft) {}

  final Loan loan;
  private @Nullable Fetch fetch;
  private @Nullable Fetch failed;
  private boolean hasHead;
  private int failures;

  Lane(Loan loan) {
    this.loan = loan;
  }

  NodeId lender() {
    return loan.checkpoint().holder();
  }

  @Nullable Fetch fetch() {
    return fetch;
  }

  /** Returns whether the records are here, without which no other piece can be read. */
  boolean hasHead() {
    return hasHead;
  }

  void begin(Piece piece, CompletableFuture<Void> done) {
    fetch = new Fetch(piece, done, piece.bytesLeft());
  }

  /** What has come stays, in case it is wanted again. */
  void rest() {
    if (fetch != null) {
      fetch.done().cancel(false);
      fetch = null;
    }
  }

  void succeeded(Fetch ended) {
    failed = null;
    hasHead |= ended.piece().equals(loan.head());
  }

  void failed(Fetch ended) {
    failed = new Fetch(ended.piece(), ended.done(), ended.piece().bytesLeft());
    failures = ended.piece().bytesLeft() < ended.bytesLeft() ? 1 : failures + 1;
  }

  /** Returns whether its last fetch failed, and that piece has not grown since. */
  boolean isFailing() {
    return failed != null && failed.piece().bytesLeft() >= failed.bytesLeft();
  }

  void spoil() {
    failures = MOST_FAILURES;
  }

  boolean isLost() {
    return failures >= MOST_FAILURES;
  }
}
